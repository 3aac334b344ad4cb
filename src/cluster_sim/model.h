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
  Timestamp kept_from(const ViewSpec& view) const { return view.is_rollup ? kBeginningOfTime : kept_from(); }

  // False if the key is taken.
  bool offer(const Reading& reading, bool may_be_late);
  // A reading that has had an outcome, or that is known to be saved, near `time`.
  std::optional<Reading> answered_near(Timestamp time, bool saved) const;
  void on_outcome(const Reading& reading, partition::Outcome outcome);

  // The late records of `period` may now move into the table. False if some outcome there is still unknown.
  bool begin_restatement(TimeRange period);
  void end_restatement();

  // Rows of the table from `from` on, read by a query that began at `began`.
  void check_scan(const std::vector<Reading>& rows, Timestamp from, Moment began);
  // After a last scan of the whole table: what that did not find was never stored.
  void close();

  // These need close().
  enum class WindowVersion : uint8_t { kFirst, kRestated };
  // Empty if retention has made it unknowable.
  std::optional<WindowRows> window(const ViewSpec& view, Timestamp end, WindowVersion window_version) const;
  // Of the records known to be saved at `moment`.
  WindowRows window_as_of(const ViewSpec& view, Timestamp end, Moment moment) const;

 private:
  struct Record {
    int32_t load = 0;
    bool may_be_late = false;
    std::optional<Moment> saved_at;
    bool late = false;
    bool restating = false;
  };

  void note_saved(const Key& key, Record& record);
  template <class Counts>
  WindowRows aggregate(const ViewSpec& view, Timestamp end, Counts counts) const;

  const Scenario& scenario_;
  const sim::World& world_;
  std::map<Key, Record> records_;
  Moment moment_ = 0;
  Timestamp known_from_ = kEndOfTime;
};

}  // namespace millrace::simulation
