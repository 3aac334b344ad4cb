// The second half of the backstop behind the pools of memory: before a node passes its limit, the largest of
// the requests that are computing fails. See also memory_gate.h.
#pragma once

#include <boost/intrusive/list_hook.hpp>
#include <new>

#include "base/exertion.h"

namespace millrace {

// A request's job, on the calling thread. Jobs do not nest.
class Refusable : public boost::intrusive::list_base_hook<> {
 public:
  // Only buffers and tables ask for so much. Smaller allocations are also made where nothing may throw.
  static constexpr size_t kRefusedBytesMin = size_t{256} << 10;

  // Work that waits for a turn before each job makes no crowd, and need not fail.
  enum class AtBrink : uint8_t { kFails, kGoesOn };

  // Calls `work`, and throws kOutOfMemory if that is stopped: at any large allocation, where it notes its
  // work, or at its end. So nobody else may rely on what it changes. Its request has `held_bytes` already.
  template <class Work>
  static auto run(size_t held_bytes, Work&& work, AtBrink at_brink = AtBrink::kFails) {
    Refusable job(held_bytes, at_brink);
    try {
      if constexpr (std::is_void_v<decltype(work())>) {
        work();
        job.check_end();
      } else {
        auto result = work();
        job.check_end();
        return result;
      }
    } catch (const Interrupted& interrupted) {
      if (!interrupted.is_by(job.limit_)) throw;
      throw_out_of_memory();
    } catch (const Refused&) {
      throw_out_of_memory();
    }
  }

  // Counts the queries that are open, to tell a crowd.
  static void add_requests(int count);

  // The rest is for the allocator, and allocates nothing.

  // `meter` gives all that the calling thread has allocated, less what it has freed.
  static void measure_with(int64_t (*meter)());
  // A crowd of small requests has no largest one. So while this is set, any job in a crowd that keeps memory
  // fails.
  static void set_at_brink(bool is_at_brink);
  // The calling thread is about to take `bytes`. Returns what all jobs may have allocated and not touched
  // yet, with that.
  static size_t note_allocation(size_t bytes);
  // Unless that fits in `free_bytes`, this stops the largest job, if it has `bytes_min`. If it `may_throw`, a
  // job that asks for much is then refused, or waits for the larger one to end. True if it has waited, so
  // that there may be room now.
  static bool make_room(int64_t free_bytes, size_t bytes_min, bool may_throw);
  static int64_t stopped_count();

 private:
  class Refused : public std::bad_alloc {};

  Refusable(size_t held_bytes, AtBrink at_brink);
  ~Refusable();

  [[noreturn]] static void throw_out_of_memory();
  size_t bytes() const { return held_bytes_ + taken_bytes_; }
  size_t kept_bytes() const;
  void stop();
  bool may_not_grow() const;
  void check_end();

  size_t held_bytes_;
  AtBrink at_brink_;
  int64_t thread_bytes_before_;
  std::atomic<size_t> taken_bytes_ = 0;
  size_t asked_bytes_ = 0;  // By its latest allocation that was noted.
  std::atomic<bool> is_stopped_ = false;
  WorkLimit limit_{is_stopped_};
};

}  // namespace millrace
