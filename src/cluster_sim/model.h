// A naive account of what clients sent and were told, and the promises checked against it. It shares no code
// with the product. Each check throws Error when a promise is broken.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "cluster_sim/scenario.h"
#include "partition/table/table.h"

namespace millrace::simulation {

struct Key {
  Timestamp time;
  int32_t meter = 0;

  auto operator<=>(const Key&) const = default;
};

struct Reading {
  Key key;
  int32_t load = 0;

  int32_t feeder() const { return key.meter % Scenario::kFeeders; }
};

struct Totals {
  int64_t count = 0;
  int64_t total = 0;
  int32_t top = 0;

  bool operator==(const Totals&) const = default;
};

// A window's rows, by group.
using WindowRows = std::map<int32_t, Totals>;

// What one answer must count of a group's records, and the loads of those that it may count too.
struct Bounds {
  // Whether `row` is an aggregate of all the former and some of the latter.
  bool admits(const Totals& row) const;

  Totals required;
  std::vector<int32_t> optional;
  std::vector<int32_t> expiring;  // Oldest first. If it counts one of these, it must count the later ones.
};

// A time as seconds of the scenario's event time.
std::string show(Timestamp time);

template <class... Args>
void require(bool holds, fmt::format_string<Args...> format, Args&&... args) {
  if (!holds) throw Error(sqlstate::kInternal, format, std::forward<Args>(args)...);
}

class Model {
 public:
  // Counts what clients have been told, so that a read can be held to all that came before it.
  using Moment = uint64_t;

  Model(const Scenario& scenario, const sim::World& world) : scenario_(scenario), world_(world) {}

  Moment now() const { return moment_; }
  Timestamp kept_from() const { return scenario_.kept_from(world_.elapsed()); }
  // The view still has all windows that start from here on.
  Timestamp kept_from(const ViewSpec& view) const;
  // Some node has the view in its catalog.
  void note_created(const ViewSpec& view);

  // False if the key is taken.
  bool offer(const Reading& reading, bool may_be_late);
  // A reading that has had an outcome, or that is known to be saved, near `time`.
  std::optional<Reading> answered_near(Timestamp time, bool saved) const;
  // The watermark cannot be beyond this, until the next call.
  void limit_watermark(Timestamp limit) { watermark_max_ = limit; }
  void on_outcome(const Reading& reading, partition::Outcome outcome);

  // The late records of `period` may now move into the table. False if some outcome there is still unknown.
  bool begin_restatement(TimeRange period);
  void end_restatement();

  // Rows of the table from `from` on, read by a query that began at `began`.
  void check_scan(const std::vector<Reading>& rows, Timestamp from, Moment began);
  // After a last scan of the whole table: what that did not find was never stored.
  void close();

  // These need close(). Each is empty if retention has made the window unknowable.
  std::optional<WindowRows> window(const ViewSpec& view, Timestamp end) const;
  // By group, before HAVING, for an answer that came at `seen_at`. A closed window must count what was saved
  // before the watermark passed its end, and a read what was saved before it began.
  std::optional<std::map<int32_t, Bounds>> bounds(const ViewSpec& view, Timestamp end, bool is_closed,
                                                  std::optional<Moment> read_at, Duration seen_at) const;
  // Whether a record of the window may have been saved after the watermark had passed its end.
  bool may_have_changed(const ViewSpec& view, Timestamp end) const;

 private:
  struct Record {
    int32_t load = 0;
    bool may_be_late = false;
    Duration possible_at{};  // It cannot have been saved earlier.
    std::optional<Moment> saved_at;
    Timestamp saved_before = kEndOfTime;  // The watermark had not passed this when it was saved.
    bool late = false;
    bool restating = false;
  };

  void note_saved(const Key& key, Record& record);
  auto within(TimeRange times) const {
    return std::ranges::subrange(records_.lower_bound({times.begin}), records_.lower_bound({times.end}));
  }

  const Scenario& scenario_;
  const sim::World& world_;
  std::map<Key, Record> records_;
  Moment moment_ = 0;
  Timestamp watermark_max_ = kEndOfTime;
  Timestamp known_from_ = kEndOfTime;
  std::map<std::string, Duration> created_at_;  // By the view's name.
};

}  // namespace millrace::simulation
