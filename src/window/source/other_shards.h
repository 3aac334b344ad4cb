// A shard pulls only the pane sets that it holds, and a scan costs much the same for a few sets as for all.
// So a leader remembers who has asked for which, and the first pull of a round has it scan for the others
// too. Likewise each step of a backlog is read for the sets that are a few steps behind, or they would stay
// so, and share nothing.
//
// It only guesses what they are about to ask. A wrong guess costs a scan, and changes no answer.
#pragma once

#include "window/source/recent_scans.h"

namespace millrace::window {

struct KnownSet {
  SharedPaneSet set;
  SharedCompiledPaneSet compiled_set;
};

class OtherShards {
 public:
  struct Guess {
    KnownSet known;
    PanesWanted wanted;
  };

  // The request is being answered from `origin`. `sets` are its own.
  void note(const PullPanes& request, std::span<const KnownSet> sets,
            const std::shared_ptr<const Origin>& origin, Instant now);
  // What this round wants of the sets that have this PaneSet::joined, and that the request's shard does not
  // hold.
  // No set's deltas are guessed at twice in a round.
  std::vector<Guess> foresee(const PullPanes& request, const std::set<partition::TableId>& joined,
                             const Context& context);

 private:
  // As far as any of its shards has come.
  struct Set {
    KnownSet known;
    bool is_unprivileged = false;
    uint32_t part_count = 0;
    bool is_by_value = false;
    boost::container::flat_set<uint32_t> shards;
    Instant asked_at;
    Timestamp read_through = kBeginningOfTime;
    Timestamp updated_for =
        kBeginningOfTime;                   // The seal of the last round of deltas that was asked or guessed.
    std::shared_ptr<const Origin> open_at;  // Where its first open panes stand, if a delta has brought them.
    // The restatements of the last such rounds that sealed nothing: of the sealed panes, and of all.
    uint32_t restated_for = 0;
    uint32_t refreshed_for = 0;
    TimeRange sealed{kBeginningOfTime, kBeginningOfTime};
    std::shared_ptr<const Origin> sealed_at;
  };

  // A set that reads its backlog in steps.
  struct Backlog {
    Guess last_step;
    Priority priority;
    Instant asked_at;
  };

  void note_backlogs(const PullPanes& request, std::span<const KnownSet> sets, Instant now);
  std::vector<Guess> foresee_backlogs(const PullPanes& request, const std::set<partition::TableId>& joined,
                                      const Context& context) const;
  static const PanesWanted* model_for(const Set& set, std::span<const PanesWanted* const> models);
  static PanesWanted sealed_panes_of(const Set& set);
  static std::optional<PanesWanted> update_of(Set& set, const PullPanes& request);
  static std::optional<PanesWanted> seal_of(const Set& set, const PullTerms& terms, const PanesWanted& model);

  std::map<partition::TableId, std::map<PaneSetId, Set>> tables_;
  std::map<std::pair<partition::TableId, PaneSetId>, Backlog> backlogs_;
  Instant trimmed_at_;
};

}  // namespace millrace::window
