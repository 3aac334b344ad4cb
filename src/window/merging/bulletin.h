// A view's latest results. A merger keeps one for each view that is followed, and following nodes keep
// copies.
#pragma once

#include <deque>
#include <map>

#include "window/event.h"
#include "window/view.h"

namespace millrace::window {

// What a provisional result was computed from. Records are only ever added, so their count tells.
struct Basis {
  uint64_t records = 0;
  Status status = Status::kProvisional;

  bool operator==(const Basis&) const = default;
};

struct Edition {
  WindowResult result;
  Basis basis;
};

using SharedEdition = std::shared_ptr<const Edition>;

// How far a copy has come.
struct Seen {
  ViewId view = 0;
  Timestamp through;
  uint32_t restated = 0;
  std::optional<std::map<Timestamp, Basis>> provisional;  // By end. Nothing if none are wanted.
  std::vector<partition::PartitionId> missing;
};

// What a copy lacks.
struct News {
  ViewId view = 0;
  // `finals` has every window that has records and ends after `from` and by `through`.
  Timestamp from;
  Timestamp through;
  uint32_t restated = 0;
  std::vector<SharedEdition> finals;
  std::vector<SharedEdition> provisional;
  Timestamp revised_from = kBeginningOfTime;  // Windows that end before this are no longer revised.
  std::vector<partition::PartitionId> missing;
};

// Should the watermark be far behind, only this many of the newest provisional windows are revised.
inline constexpr size_t kRevisedWindowsMax = 128;

class Bulletin {
 public:
  // It has the finals that end after from() and by through(), as they are after restated() restatements.
  Timestamp from() const { return from_; }
  Timestamp through() const { return through_; }
  uint32_t restated() const { return restated_; }
  // The partitions that the last revision could not reach.
  const std::vector<partition::PartitionId>& missing() const { return missing_; }
  Timestamp revised_from() const { return revised_from_; }
  // Null if there is none.
  SharedEdition final_after(Timestamp end) const;
  const std::map<Timestamp, SharedEdition>& provisional() const { return provisional_; }

  // Drops the finals, and goes on from `through` if that is later.
  void skip_to(Timestamp through, uint32_t restated);
  // No window between through() and this one has records. An edition that is already passed is ignored.
  void add_final(SharedEdition edition, Instant now);
  // No window between through() and `through` has records.
  void advance(Timestamp through);
  void revise(SharedEdition edition);
  void stop_revising_before(Timestamp end);
  // Any makes every provisional window incomplete, even one of which the merger could get no records.
  void set_missing(std::vector<partition::PartitionId> missing);
  void drop_provisional() {
    provisional_.clear();
    missing_.clear();
  }
  // Drops the finals that every follower that keeps up has had, except the newest.
  void trim(Instant now);

  Seen seen(ViewId view, bool wants_provisional) const;
  std::optional<News> news_for(const Seen& seen) const;
  void apply(News news, Instant now);

 private:
  struct Final {
    SharedEdition edition;
    Instant added;
  };

  Timestamp from_ = kBeginningOfTime;
  Timestamp through_ = kBeginningOfTime;
  Timestamp revised_from_ = kBeginningOfTime;
  uint32_t restated_ = 0;
  std::deque<Final> finals_;
  size_t final_rows_ = 0;
  std::vector<partition::PartitionId> missing_;
  std::map<Timestamp, SharedEdition> provisional_;  // By end.
};

}  // namespace millrace::window
