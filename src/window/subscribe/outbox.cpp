#include "window/subscribe/outbox.h"

#include "window/subscribe/render.h"

namespace millrace::window {
namespace {

constexpr size_t kEventsMax = 256;
constexpr size_t kRowsMax = 1 << 15;
constexpr size_t kPagesAtOnce = 16;
// The event loop writes or encodes what is taken in one go.
constexpr size_t kTakenBytesMax = size_t{4} << 20;

size_t rows_of(const Event& event) { return event.rows.rows + event.removed.rows; }
size_t bytes_of(const Event& event) {
  return event.json.size() + event.json_head.blocks.size() + event.rows.memory_bytes() +
         event.removed.memory_bytes();
}

Error short_of_memory() {
  return {sqlstate::kOutOfMemory,
          "the subscriber stopped reading while the node was short of memory: resume from its last cursor"};
}

// The events exist nowhere else, so the subscription ends.
Bytes read_page(const Spool& spool, size_t page) {
  try {
    return spool.read(page);
  } catch (const Error& error) {
    throw as_resumable(error);
  }
}

}  // namespace

Error as_resumable(const Error& error) {
  if (!error.is(sqlstate::kIo)) return error;
  return {sqlstate::kUnavailable,
          "the node's disk has lost unread messages ({}): resume from the last cursor", error.message()};
}

Outbox::Outbox(Runtime& runtime, Backlog& backlog, ReadingTest is_reading)
    : runtime_(runtime),
      backlog_(backlog),
      is_reading_(std::move(is_reading)),
      account_(
          backlog, [this] { return this->is_reading(); }, [this] { evict(short_of_memory()); }),
      evicted_(runtime),
      filled_(runtime),
      emptied_(runtime) {}

void Outbox::evict(Error error) {
  account_.set_spooled(0);
  account_.settle(SIZE_MAX);
  queue_.clear();
  taken_ = 0;
  rows_ = kRowsMax;  // So that no view goes on.
  error_.reset();
  fail(std::move(error));
  evicted_.set();
}

bool Outbox::has_room() const {
  return !has_spool_ && queue_.size() < kEventsMax && rows_ < kRowsMax &&
         events_bytes_ <= backlog_.share_bytes();
}

Task<bool> Outbox::wait_for_room(Instant deadline) {
  while (!has_room()) {
    filled_.notify();
    if (!co_await emptied_.wait_until(deadline)) co_return false;
  }
  co_return true;
}

Task<> Outbox::wait_for_room() {
  while (!has_room()) {
    filled_.notify();  // Others may have taken the room since it was last added to.
    co_await emptied_.wait();
  }
}

bool Outbox::admits(std::span<const EventPtr> events, bool are_for_all) const {
  if (backlog_.has_room_for(events, are_for_all)) return true;
  size_t bytes = 0;
  for (const EventPtr& event : events) bytes += bytes_of(*event);
  return has_room() && bytes <= backlog_.share_bytes();
}

void Outbox::add(EventPtr event, bool more_follows) {
  if (error_) return;
  rows_ += rows_of(*event);
  events_bytes_ += bytes_of(*event);
  account_.add(event);
  queue_.emplace_back(std::move(event));
  if (!more_follows || !has_room()) filled_.notify();
}

Task<> Outbox::add(Task<SharedSpool> events, ViewPtr view) {
  invariant(!has_spool_, "an outbox has one spool at a time");
  has_spool_ = true;
  filled_.notify();
  SharedSpool spool;
  try {
    spool = co_await std::move(events);
  } catch (const Error&) {
    has_spool_ = false;
    emptied_.notify();
    throw;
  }
  if (error_) co_return;
  ++runtime_.metrics()["window_deliveries_spooled_total"];
  account_.set_spooled(spool->bytes());
  queue_.emplace_back(Spooled{std::move(spool), std::move(view)});
  filled_.notify();
}

void Outbox::fail(Error error) {
  if (!error_) error_ = std::move(error);
  filled_.notify();
}

Task<std::vector<EventPtr>> Outbox::take() {
  account_.settle(std::exchange(taken_, 0));
  delivered_ = removed_;
  if (evicted_.ready()) throw Error(*error_);
  const auto awaiting = std::make_shared<bool>();
  awaiting_ = awaiting;
  while (queue_.empty() && !error_) co_await filled_.wait();
  // All that share a rendering get it at the same moment.
  co_await backlog_.pacer().wait(rows_ > 0 || has_spool_ ? Pacer::For::kResults : Pacer::For::kNotices,
                                 std::min(events_bytes_, kTakenBytesMax));
  if (queue_.empty()) throw Error(*error_);
  std::vector<EventPtr> events;
  for (size_t bytes = 0;
       bytes < kTakenBytesMax && !queue_.empty() && std::holds_alternative<EventPtr>(queue_.front());
       queue_.pop_front()) {
    const Event& event = *events.emplace_back(std::get<EventPtr>(std::move(queue_.front())));
    rows_ -= rows_of(event);
    events_bytes_ -= bytes_of(event);
    bytes += bytes_of(event);
  }
  removed_ += events.size();
  if (events.empty()) events = co_await take_spooled();
  taken_at_ = runtime_.now();
  taken_ = events.size();
  emptied_.notify();
  co_return events;
}

Task<std::vector<EventPtr>> Outbox::take_spooled() {
  auto& spooled = std::get<Spooled>(queue_.front());
  const size_t count =
      std::min(std::clamp<size_t>(backlog_.share_bytes() / kSpooledEventBytes, 1, kPagesAtOnce),
               spooled.spool->pages() - spooled.next);
  std::vector<EventPtr> events = co_await offload(runtime_, Priority::kPane, [spooled, count] {
    std::vector<EventPtr> events;
    for (size_t page = spooled.next; page < spooled.next + count; ++page) {
      auto event = from_bytes<Event>(read_page(*spooled.spool, page), newest_layout());
      event.view = spooled.view;
      events.push_back(std::make_shared<Event>(std::move(event)));
    }
    return events;
  });
  if (evicted_.ready()) throw Error(*error_);  // That has destroyed `spooled`.
  account_.add_first(events);
  spooled.next += count;
  if (spooled.next == spooled.spool->pages()) {
    queue_.pop_front();
    ++removed_;
    account_.set_spooled(0);
    has_spool_ = false;
  }
  co_return events;
}

}  // namespace millrace::window
