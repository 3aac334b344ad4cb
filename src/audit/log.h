// A node's way into the audit log.
#pragma once

#include "audit/replicator.h"

namespace millrace::audit {

// Nothing here waits or fails, but for saved() and require_saved().
class Log {
 public:
  // What is alike within this time shares a row.
  static constexpr Duration kFoldTime = 1h;
  // While a section has this many such rows open, new ones leave out the client and the object. With twice as
  // many, they leave out the user too.
  static constexpr size_t kFoldsMax = 500;

  Log(Rpc& rpc, catalog::Service& catalog, RunOnDisk run_on_disk, Tuning tuning = {});

  void note_login(Actor actor);
  // These two ignore an error that is no refusal.
  void note_failed_login(Actor claimed, const Error& error);
  void note_refusal(Actor actor, std::string_view action, const Error& error);
  // Counts an event in the row of those that are like it.
  void fold(Section section, Actor actor, Action action, Outcome outcome, std::string_view sqlstate);
  // Writes the row in which successes like this will be counted, before the first is allowed. Until then its
  // outcome is unknown. Returns when the row will be closed.
  Instant announce(Section section, Actor actor, Action action);
  // Otherwise a count is written only now and then.
  void write_counts();

  // Gives a new event its id, time and node. Writing it again replaces its row.
  void write(Section section, Event& event);
  // These two are as in Replicator.
  Task<> saved() { return replicator_.saved(); }
  Task<> require_saved(std::set<Section> sections) { return replicator_.require_saved(std::move(sections)); }

  std::shared_ptr<const catalog::State> state() const { return catalog_.state(); }
  Runtime& runtime() const { return rpc_.runtime(); }

 private:
  using Likeness = std::tuple<Actor, Action, Outcome, std::string>;

  struct Fold {
    Event event;
    uint64_t written_count = 0;
    Instant opened_at;
    bool is_only_announced = false;
  };

  using Folds = std::map<Likeness, Fold>;

  // Also says whether it is new. The caller must then start keep_fold().
  std::pair<Folds::iterator, bool> find_fold(Section section, Actor actor, Action action, Outcome outcome,
                                             std::string_view sqlstate);
  void write_count(Section section, Fold& fold);
  Task<> keep_fold(Section section, Likeness likeness);

  Rpc& rpc_;
  catalog::Service& catalog_;
  std::map<Section, Folds> folds_;
  Replicator replicator_;
  TaskScope tasks_;
};

}  // namespace millrace::audit
