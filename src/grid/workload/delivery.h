// Which feed sends each reading, and when: mostly at once, but some late and some twice.
#pragma once

#include <deque>
#include <optional>
#include <span>

#include "grid/workload/topology.h"

namespace millrace::grid {

struct WorkloadOptions {
  uint64_t seed = 1;
  int64_t meters = 30'000'000;
  int feeds = 40;
  int64_t lateness = 30 * kSecond;  // The table's, and how old a delayed reading can get.
  double delayed_percent = 5;
  double resent_percent = 1;
  // These come after the watermark has passed them, up to `late_seconds` more than `lateness` after their
  // time.
  double late_percent = 0;
  int64_t late_seconds = 3600;
  // Whether the table takes the readings of clocks that are days behind, as it does by default.
  bool takes_stale = true;
  bool hot_group = false;
  // One feed in eight has a single meter, which reports as often as all of that feed's meters would have.
  bool hot_keys = false;
  Shape shape;
  // Readings are due in [begin, end) of event time. What would be sent later is never sent.
  int64_t begin = 0;
  int64_t end = 0;
  std::optional<HubOptions> hub;

  // Readings that are due from then until `begin` are history.
  int64_t first_due() const { return begin - (hub ? hub->history_seconds * kSecond : 0); }
  // Whether finals may be restated.
  bool changes_past() const { return late_percent > 0 || hub; }
};

// One reading of one meter.
struct ReadingId {
  int64_t meter;
  int64_t due;

  auto operator<=>(const ReadingId&) const = default;
};

struct Delivery {
  ReadingId id;
  bool resent;
  bool corrects = false;  // It is the reading's second version.
};

struct Scheduled {
  Delivery delivery;
  int64_t at;
};

// Immutable, so any thread may use it.
class Workload {
 public:
  explicit Workload(const WorkloadOptions& options);

  const WorkloadOptions& options() const { return options_; }
  const Fleet& fleet() const { return fleet_; }
  const Topology& topology() const { return topology_; }
  Record record(ReadingId id) const { return record(id, fleet_.traits(id.meter)); }
  // Quicker than one at a time.
  std::vector<Record> records(std::span<const Delivery> deliveries) const;
  int64_t meters_of(int feed) const { return first_meter_of_feed_[feed + 1] - first_meter_of_feed_[feed]; }

  // A feed's readings that are due in [from, to), in order.
  std::vector<ReadingId> due_between(int feed, int64_t from, int64_t to) const;

  struct Sendings {
    int64_t first;
    int64_t again;      // Beyond any end, if it is sent once.
    int64_t corrected;  // Likewise.
  };
  Sendings sendings(ReadingId id) const;
  std::array<Scheduled, 3> schedule(ReadingId id) const;

  // To time restatements, the hub has one more meter in each district, on a feeder of its own. In each round
  // they all send a late reading for the window that ends as the run begins.
  int64_t probe_rounds() const;
  int64_t probed_at(int64_t round) const;
  std::vector<Record> probes(int64_t round) const;

 private:
  Record record(ReadingId id, Fleet::Traits traits) const;

  WorkloadOptions options_;
  Fleet fleet_;
  Topology topology_;
  std::vector<int64_t> first_meter_of_feed_;
  std::vector<int64_t> hot_meters_;  // Of feeds 0, 8, 16...
};

// One feed's deliveries, in ticks of event time.
class FeedQueue {
 public:
  // `owed` is what is left to send of the history.
  FeedQueue(const Workload& workload, int feed, int64_t tick, std::span<const Scheduled> owed = {});

  // All that is sent before this event time has been taken.
  int64_t position() const { return position_; }
  bool done() const { return position_ >= workload_->options().end; }
  void take_tick(std::vector<Delivery>& out);

 private:
  void hold(const Scheduled& later);

  const Workload* workload_;
  int feed_;
  int64_t tick_;
  int64_t position_;
  std::deque<std::vector<Delivery>> held_;  // For this tick, the next, and so on.
};

}  // namespace millrace::grid
