#include "base/refusable.h"

#include <boost/intrusive/list.hpp>
#include <condition_variable>
#include <mutex>

#include "base/error.h"

namespace millrace {
namespace {

// What a job may keep at the brink: a short answer.
constexpr size_t kKeptBytesMax = size_t{32} << 10;
// Fewer small requests are not what has filled the node, so failing them would not help.
constexpr int kCrowdMin = 8;
// The job that was stopped may need a lock that the waiting one holds.
constexpr Duration kWaitMax = 1s;

// The allocator is the process's, and so are these.
struct Jobs {
  std::mutex mutex;
  std::condition_variable changed;
  boost::intrusive::list<Refusable> running;
  uint64_t changes = 0;
  std::atomic<size_t> asked_bytes = 0;
  std::atomic<int64_t> stopped = 0;
  std::atomic<int> requests = 0;
  std::atomic<bool> is_at_brink = false;
  std::atomic<int64_t (*)()> meter = +[] { return int64_t{0}; };
};

Jobs jobs;
constinit thread_local Refusable* own = nullptr;

void note_change() {
  ++jobs.changes;
  jobs.changed.notify_all();
}

}  // namespace

Refusable::Refusable(size_t held_bytes, AtBrink at_brink)
    : held_bytes_(held_bytes), at_brink_(at_brink), thread_bytes_before_(jobs.meter.load()()) {
  own = this;
  const std::scoped_lock lock(jobs.mutex);
  jobs.running.push_back(*this);
}

Refusable::~Refusable() {
  own = nullptr;
  const std::scoped_lock lock(jobs.mutex);
  jobs.asked_bytes -= asked_bytes_;
  jobs.running.erase(jobs.running.iterator_to(*this));
  if (is_stopped_ || taken_bytes_ > 0) note_change();
}

void Refusable::throw_out_of_memory() {
  throw Error(sqlstate::kOutOfMemory,
              "a node was about to run out of memory, and has stopped its largest requests; try again");
}

void Refusable::stop() {
  if (is_stopped_.exchange(true)) return;
  ++jobs.stopped;
  note_change();
}

size_t Refusable::kept_bytes() const {
  return std::max<int64_t>(jobs.meter.load()() - thread_bytes_before_, 0);
}

bool Refusable::may_not_grow() const {
  return at_brink_ == AtBrink::kFails && jobs.is_at_brink && jobs.requests >= kCrowdMin;
}

void Refusable::check_end() {
  if (may_not_grow() && kept_bytes() > kKeptBytesMax) {
    const std::scoped_lock lock(jobs.mutex);
    stop();
  }
  if (is_stopped_) throw Refused();
}

void Refusable::add_requests(int count) { jobs.requests += count; }
void Refusable::measure_with(int64_t (*meter)()) { jobs.meter = meter; }
void Refusable::set_at_brink(bool is_at_brink) { jobs.is_at_brink = is_at_brink; }
int64_t Refusable::stopped_count() { return jobs.stopped; }

size_t Refusable::note_allocation(size_t bytes) {
  if (own == nullptr) return jobs.asked_bytes;
  own->taken_bytes_ = own->kept_bytes() + bytes;
  return jobs.asked_bytes += bytes - std::exchange(own->asked_bytes_, bytes);
}

bool Refusable::make_room(int64_t free_bytes, size_t bytes_min, bool may_throw) {
  std::unique_lock lock(jobs.mutex);
  if (std::cmp_less(jobs.asked_bytes.load(), free_bytes)) return false;
  const auto largest = std::ranges::max_element(jobs.running, {}, &Refusable::bytes);
  const bool has_largest = largest != jobs.running.end() && largest->bytes() >= bytes_min;
  if (has_largest) largest->stop();
  if (!may_throw || own == nullptr || own->asked_bytes_ < kRefusedBytesMin || std::uncaught_exceptions() > 0)
    return false;
  if (own->may_not_grow()) own->stop();
  // A small job goes on.
  if (!own->is_stopped_ && own->bytes() < bytes_min) return false;
  const auto has_changed = [before = jobs.changes] { return jobs.changes != before; };
  // The loop must not wait.
  if (!own->is_stopped_ && Supervisor::current() != nullptr &&
      jobs.changed.wait_for(lock, kWaitMax, has_changed))
    return true;
  own->stop();
  throw Refused();
}

}  // namespace millrace
