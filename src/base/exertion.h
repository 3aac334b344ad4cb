// Computation whose length a client decides reports its work as it goes, so that it can be limited, stopped
// or kept out of others' way. All of this is for the calling thread.
#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <optional>

#include "base/time.h"

namespace millrace {

namespace exertion_detail {

inline constinit thread_local int64_t units_until_check = 0;
void check(size_t units);

}  // namespace exertion_detail

// A unit is about what it takes to touch one byte or value. Throws Interrupted if a WorkLimit is reached.
inline void note_work(size_t units) {
  exertion_detail::units_until_check -= static_cast<int64_t>(units);
  if (exertion_detail::units_until_check < 0) [[unlikely]]
    exertion_detail::check(units);
}

// Interrupts the work that is noted while it lives. Limits nest.
class WorkLimit {
 public:
  explicit WorkLimit(size_t units_max) : WorkLimit(static_cast<int64_t>(units_max), nullptr) {}
  explicit WorkLimit(const std::atomic<bool>& stop) : WorkLimit(INT64_MAX, &stop) {}
  WorkLimit(const WorkLimit&) = delete;
  ~WorkLimit();

  // Negative once it has been exceeded.
  int64_t units_left() const {
    settle();
    return units_left_;
  }

 private:
  friend void exertion_detail::check(size_t units);

  WorkLimit(int64_t units_max, const std::atomic<bool>* stop);
  static void settle();

  WorkLimit* outer_ = nullptr;
  int64_t units_left_;
  const std::atomic<bool>* stop_;
};

// It is no Error, because it says nothing about the data and must not be kept as an answer.
class Interrupted : public std::exception {
 public:
  explicit Interrupted(const WorkLimit& by) : by_(&by) {}

  bool is_by(const WorkLimit& limit) const { return by_ == &limit; }
  const char* what() const noexcept override { return "the work was interrupted"; }

 private:
  const WorkLimit* by_;
};

// The result of `work`, or nothing if that takes more than `units_max`.
template <class Work>
auto within_units(size_t units_max, Work&& work) -> std::optional<decltype(work())> {
  const WorkLimit limit(units_max);
  try {
    return work();
  } catch (const Interrupted& interrupted) {
    if (!interrupted.is_by(limit)) throw;
    return std::nullopt;
  }
}

// Watches the job that a real worker runs, for as long as it lives.
class Supervisor {
 public:
  // Null on any other thread, and in a simulation.
  static Supervisor* current();

  Supervisor();
  Supervisor(const Supervisor&) = delete;
  virtual ~Supervisor();

  // Called now and then while work is noted. The last `units` may be still to do.
  virtual void note_progress(size_t units) = 0;
  // Whether a job of several steps should end after this one.
  virtual bool has_had_its_turn() const = 0;
  virtual Duration processor_time() const = 0;
  // Sets the memory that the job holds for values that it computes. False if there is not that much.
  virtual bool set_scratch(size_t bytes) = 0;
};

// What this thread has used. In a simulation it stands still.
inline Duration processor_time() {
  const Supervisor* supervisor = Supervisor::current();
  return supervisor != nullptr ? supervisor->processor_time() : Duration();
}

inline bool has_had_its_turn() {
  const Supervisor* supervisor = Supervisor::current();
  return supervisor != nullptr && supervisor->has_had_its_turn();
}

}  // namespace millrace
