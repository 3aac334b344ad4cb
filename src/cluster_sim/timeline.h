// What clients know of the state of `readings` as a whole, and since when: its watermark, its options, how
// far retention has come, and its erasures.
#pragma once

#include <deque>
#include <map>

#include "cluster_sim/scenario.h"

namespace millrace::simulation {

template <class... Args>
void require(bool holds, fmt::format_string<Args...> format, Args&&... args) {
  if (!holds) throw Error(sqlstate::kInternal, format, std::forward<Args>(args)...);
}

// A time as seconds of the scenario's event time.
std::string show(Timestamp time);

// Orders all that clients send and are told, so that a read can be held to what came before it.
struct Moment {
  Duration elapsed{};
  uint64_t order = 0;

  auto operator<=>(const Moment&) const = default;
};

inline constexpr Moment kNever{Duration::max()};

// A change takes effect after it is sent, and before it is known.
struct Timing {
  Moment sent_at = kNever;
  Moment known_at = kNever;
  Timestamp known_before = kEndOfTime;  // The watermark had not passed this when it took effect.
  // Of an erasure or a dimension's change: it will reach the saved windows that had their records then.
  Moment promised_at = kNever;
};

struct Key {
  Timestamp time;
  int32_t id = 0;  // A meter, or in `districts` a feeder.

  auto operator<=>(const Key&) const = default;
};

struct Erasure : Timing {
  int32_t meter = 0;
  Timestamp before;

  bool covers(const Key& key) const { return key.id == meter && key.time < before; }
};

class Timeline {
 public:
  Timeline(const Scenario& scenario, const sim::World& world);

  const Scenario& scenario() const { return scenario_; }
  // Later than any that it has returned before.
  Moment now() const { return {world_.elapsed(), ++moments_}; }
  // The watermark cannot be beyond this, until the next call.
  void limit_watermark(Timestamp limit) { watermark_max_ = limit; }
  void note_known(Timing& change) const;

  // Each is called before the ALTER is first sent, and end_alteration() once it has succeeded.
  void begin_setting_lateness(std::optional<Duration> lateness);
  void begin_setting_retention(bool is_long);
  void end_alteration();
  // Whether allowed_lateness may have closed that time at some moment since then.
  bool may_be_closed(Timestamp time, Moment since) const;
  // The least and the greatest that it may have been since then. Duration::max() is 'forever'.
  std::pair<Duration, Duration> lateness_since(Moment since) const;

  // The table's clock has given these, when it was asked at that moment. Throws if they are ahead of time.
  void note_retention(Moment asked_at, Timestamp off_disk_before, Timestamp cutoff, Timestamp retained_from);
  // By that moment, retention cannot have touched records from here on.
  Timestamp kept_from(Moment at = kNever) const;
  // By that moment, it had taken the records before this out of reads.
  Timestamp gone_before(Moment at) const;
  // By that moment, it had deleted the records before this, and no longer kept them for unsent changes.
  Timestamp off_disk_before(Moment at) const;

  Erasure& begin_erasure(int32_t meter, Timestamp before);
  const std::deque<Erasure>& erasures() const { return erasures_; }

 protected:
  // For a table that goes back to a state between those moments.
  void rewind_retention(Moment earliest, Moment latest);

 private:
  struct Lateness {
    Duration value;
    Moment ended_at = kNever;
  };

  struct Cutoff {
    Moment asked_at;
    Moment answered_at;
    Timestamp off_disk_before;
    Timestamp gone_before;
    Timestamp kept_from;
  };

  const Scenario& scenario_;
  const sim::World& world_;
  mutable uint64_t moments_ = 0;
  Timestamp watermark_max_ = kEndOfTime;
  std::vector<Lateness> latenesses_;
  bool is_lengthening_ = false;
  std::optional<Duration> retention_long_since_;
  std::vector<Cutoff> cutoffs_;
  std::deque<Erasure> erasures_;
};

}  // namespace millrace::simulation
