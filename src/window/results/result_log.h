// A view's latest results. A merger keeps one for its shard of each view that is followed. Combiners keep
// copies of those, and one of the whole, of which subscribers' nodes keep copies in turn.
#pragma once

#include <deque>
#include <map>

#include "window/definition/shard.h"
#include "window/definition/view.h"
#include "window/results/row_changes.h"

namespace millrace::window {

// A result log numbers its provisional window versions and its row changes as it gets them, so that what a
// copy lacks is found at once. Each starts at a random number, and so knows another's for foreign.
using Stamp = uint64_t;

// How far a copy has come.
struct Seen {
  ViewId view{};
  Timestamp through;
  uint32_t restated = 0;
  uint32_t last_loss = 0;
  std::optional<Stamp> provisional;  // The last that it got. Nothing if none are wanted.
  int64_t subscribers = 0;           // That depend on the copy.
  bool wants_changes = false;
  Stamp changes = 0;  // The last that it got.
  bool is_suspended = false;
  Since<9> since_9;
  Spread spread;  // Of which the copy is a part.
  // Some subscriber has yet to be sent the finals after this, though the copy may have them.
  Timestamp delivered = kEndOfTime;
  bool is_full = false;  // It takes no more finals until it has passed some on.
  std::optional<partition::TableId> lacked_dimension;
};

// Which restatements and windows a log's row changes tell all about. The others must be read again.
struct Cover {
  void narrow(const Cover& other) {
    exact_after = std::max(exact_after, other.exact_after);
    covered_after = std::max(covered_after, other.covered_after);
  }

  uint32_t exact_after = 0;
  Timestamp covered_after = kBeginningOfTime;
};

// What a copy lacks.
struct ResultDelta {
  size_t bytes() const;

  ViewId view{};
  // `finals` has every window that has records and ends after `from` and by `through`.
  Timestamp from;
  Timestamp through;
  uint32_t restated = 0;
  uint32_t last_loss = 0;
  std::vector<SharedWindowVersion> finals;
  std::vector<SharedWindowVersion> provisional;
  Timestamp revised_from = kBeginningOfTime;  // Windows that end before this are no longer revised.
  std::optional<Stamp> stamp;                 // Of the last of `provisional`, or a later one.
  std::vector<SharedRowChanges> changes;      // All that it lacks through `restated`.
  Stamp changes_stamp = 0;
  Cover cover;
  bool is_suspended = false;
  Since<9> since_9;
  Spread spread;  // If that is not the copy's, the rest means nothing.
  std::optional<partition::TableId> lacked_dimension;
};

// Should the watermark be far behind, only this many of the newest provisional windows are revised.
inline constexpr size_t kRevisedWindowsMax = 128;

class ResultLog {
 public:
  explicit ResultLog(Timestamp through = kBeginningOfTime, uint32_t restated = 0, uint32_t last_loss = 0,
                     Stamp first_stamp = 0)
      : from_(through),
        through_(through),
        skipped_through_(through),
        restated_(restated),
        last_loss_(last_loss),
        first_stamp_(first_stamp),
        last_stamp_(first_stamp),
        last_changes_stamp_(first_stamp),
        cover_{.exact_after = restated} {}

  // It has the finals that end after from() and by through(), each as of its own Basis::restated.
  Timestamp from() const { return from_; }
  Timestamp through() const { return through_; }
  // It has never had the finals that end by this.
  Timestamp skipped_through() const { return skipped_through_; }
  uint32_t last_loss() const { return last_loss_; }
  Timestamp revised_from() const { return revised_from_; }
  // Whether the view gets no further, for lack of processors.
  bool is_suspended() const { return is_suspended_; }
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }
  // A small dimension that the view joins, and waits for.
  std::optional<partition::TableId> lacked_dimension() const { return lacked_dimension_; }
  void set_lacked_dimension(std::optional<partition::TableId> dimension) { lacked_dimension_ = dimension; }
  // Null if there is none.
  SharedWindowVersion final_after(Timestamp end) const;
  const std::map<Timestamp, SharedWindowVersion>& provisional() const { return provisional_; }
  size_t final_bytes() const { return final_bytes_; }
  size_t memory_bytes() const { return final_bytes_ + provisional_bytes_ + changes_bytes_; }

  // Whoever has windows as of restatement `r` brings them to restated() in two steps. First it applies all
  // of next_changes(), in order. Then it reads again the windows that the table's clock says were altered
  // after `r`: all of them if `r` is below exact_after(), and otherwise those that end by covered_after().
  uint32_t restated() const { return restated_; }
  uint32_t exact_after() const { return cover_.exact_after; }
  Timestamp covered_after() const { return cover_.covered_after; }
  // Moves `place`, which starts at zero, past what it gives. Null if there is no more.
  SharedRowChanges next_changes(uint32_t restated, Stamp& place) const;

  // Drops the finals, and goes on from `through`. Only a new loss can take it back.
  void skip_to(Timestamp through, uint32_t last_loss);
  // Call add_changes() and narrow_cover() first.
  void restate(uint32_t restated) { restated_ = std::max(restated_, restated); }
  void add_changes(SharedRowChanges changes, Instant now);
  void narrow_cover(const Cover& cover) { cover_.narrow(cover); }
  // Takes out the oldest changes, whose numbers go up to `number`.
  std::vector<SharedRowChanges> take_changes(uint32_t number);
  // No window between through() and this one has records. A window version that is already passed is ignored.
  void add_final(SharedWindowVersion window_version, Instant now);
  // No window between through() and `through` has records.
  void advance(Timestamp through);
  void revise(SharedWindowVersion window_version);
  void stop_revising_before(Timestamp end);
  void drop_provisional();
  void drop_finals_through(Timestamp end);
  // Drops finals and changes that were added by `added_by`, oldest first, while either take more than
  // `bytes_max`. The newest final stays, and so do those that end after `kept_after`.
  void trim(Instant added_by, size_t bytes_max = 0, Timestamp kept_after = kEndOfTime);

  // Whether a copy has had news from another log.
  bool is_foreign(const Seen& seen) const {
    return seen.changes != 0 && (seen.changes < first_stamp_ || seen.changes > last_changes_stamp_);
  }
  Seen seen(ViewId view, bool wants_provisional, bool wants_changes) const;
  // If not, the next two would give nothing new.
  bool may_have_news_for(const Seen& seen) const;
  // The finals that a copy lacks, as far as `bytes_max` goes but at least one, and likewise the changes.
  ResultDelta finals_for(const Seen& seen, size_t bytes_max) const;
  // Adds the provisional windows that it lacks, if those were all its finals.
  void add_revisions(const Seen& seen, ResultDelta& news, size_t bytes_max) const;
  void apply(ResultDelta news, Instant now);

 private:
  struct Final {
    SharedWindowVersion window_version;
    Instant added;
    size_t bytes;
  };

  struct Changes {
    SharedRowChanges changes;
    Stamp stamp;
    Instant added;
    size_t bytes;
  };

  void add_changes_for(const Seen& seen, ResultDelta& news, size_t bytes_max) const;
  SharedRowChanges take_oldest_changes();
  void drop_oldest_final();
  void drop_provisional_before(Timestamp end);

  Timestamp from_;
  Timestamp through_;
  Timestamp skipped_through_;
  uint32_t restated_;
  uint32_t last_loss_;
  Timestamp revised_from_ = kBeginningOfTime;
  std::deque<Final> finals_;
  size_t final_bytes_ = 0;
  std::map<Timestamp, SharedWindowVersion> provisional_;  // By end.
  size_t provisional_bytes_ = 0;
  std::map<Timestamp, Stamp> stamps_;  // Of those.
  Stamp first_stamp_;
  Stamp last_stamp_;
  Stamp copied_through_ = 0;  // If it is a copy, its source's.
  std::deque<Changes> changes_;
  size_t changes_bytes_ = 0;
  Stamp last_changes_stamp_;
  Stamp changes_copied_through_ = 0;
  Cover cover_;
  bool is_suspended_ = false;
  std::optional<partition::TableId> lacked_dimension_;
};

// Whether a copy would be any further for it.
bool is_new(const ResultDelta& news, const Seen& seen);

}  // namespace millrace::window
