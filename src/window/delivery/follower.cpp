#include "window/delivery/follower.h"

#include "window/delivery/reader.h"
#include "window/marks.h"
#include "window/panes/survey.h"

namespace millrace::window {
namespace {

constexpr size_t kOutboxEventsMax = 256;
constexpr size_t kOutboxRowsMax = 1 << 15;
constexpr Duration kTurn = 2s;
constexpr Duration kRetryDelay = 200ms;
// Nobody knows which windows had the records that a loss took, so this many are announced even if empty.
constexpr int kEmptyWindowsMax = 10'000;

std::vector<std::string> waiting_for(const partition::ClockFollower& clock, const Channel* channel) {
  std::vector<std::string> causes;
  std::set<partition::PartitionId> partitions;
  if (clock.in_touch()) {
    for (const std::string& feed : clock.reading().holding_feeds) causes.push_back("feed " + feed);
    partitions.insert(clock.reading().unavailable.begin(), clock.reading().unavailable.end());
  } else {
    causes.emplace_back("table clock");
  }
  if (channel != nullptr)
    partitions.insert(channel->bulletin().missing().begin(), channel->bulletin().missing().end());
  for (const partition::PartitionId id : partitions) causes.push_back(fmt::format("partition {}", id));
  return causes;
}

}  // namespace

Outbox::Outbox(Runtime& runtime, Backlog& backlog)
    : backlog_(backlog),
      account_(backlog, [this] { evict(); }),
      evicted_(runtime),
      filled_(runtime),
      emptied_(runtime) {}

void Outbox::evict() {
  events_.clear();
  taken_ = 0;
  rows_ = kOutboxRowsMax;  // So that no follower goes on.
  error_.reset();
  fail(Error(
      sqlstate::kOutOfMemory,
      "the subscriber stopped reading while the node was short of memory: resume from its last cursor"));
  evicted_.set();
}

Task<bool> Outbox::wait_for_room(Instant deadline) {
  while (!has_room()) {
    if (!co_await emptied_.wait_until(deadline)) co_return false;
  }
  co_return true;
}

bool Outbox::has_room() const { return events_.size() < kOutboxEventsMax && rows_ < kOutboxRowsMax; }

Task<> Outbox::wait_for_room() {
  while (!has_room()) co_await emptied_.wait();
}

void Outbox::add(EventPtr event) {
  if (error_) return;
  rows_ += event->rows.rows + event->removed.rows;
  account_.add(event);
  events_.push_back(std::move(event));
  filled_.notify();
}

void Outbox::fail(Error error) {
  if (!error_) error_ = std::move(error);
  filled_.notify();
}

Task<std::vector<EventPtr>> Outbox::take() {
  account_.settle(std::exchange(taken_, 0));
  while (events_.empty()) {
    if (error_) throw Error(*error_);
    co_await filled_.wait();
  }
  rows_ = 0;
  taken_ = events_.size();
  emptied_.notify();
  co_return std::exchange(events_, {});
}

Follower::Follower(const Context& context, Roster& roster, Relay& relay, Outbox& outbox, SharedView view,
                   Options options)
    : context_(context),
      roster_(roster),
      relay_(relay),
      outbox_(outbox),
      view_(std::move(view)),
      options_(options) {}

Task<> Follower::run() {
  while (true) {
    try {
      if (!channel_) co_await start();
      while (true) {
        co_await outbox_.wait_for_room();
        if (co_await step()) continue;
        if (reported_through_ < cursor_.through) report_progress();
        co_await channel_->changed().wait();
      }
    } catch (const Error& error) {
      if (!error.is(sqlstate::kUnavailable)) co_return outbox_.fail(error);
    }
    co_await sleep(context_.runtime, kRetryDelay);
  }
}

Task<> Follower::start() {
  const partition::Marks marks = (co_await latest_clock_reading(context_, view_->table())).marks;
  if (options_.after) {
    cursor_ = *options_.after;
    const bool is_this_tables = cursor_.restated <= marks.restatements_issued();
    if (!is_this_tables && context_.partitions.clock(view_->table())->in_touch()) {
      throw Error(sqlstate::kInvalidParameter, "the cursor is not from view \"{}\"", view_->def->name);
    }
    if (cursor_.through == kBeginningOfTime) retained_from_ = marks.cutoff;
  } else {
    const Timestamp through = options_.from ? *options_.from : co_await before_newest_final(marks.seal());
    cursor_ = {view_->id(), std::clamp(through, kBeginningOfTime, kEndOfTime - 1us),
               marks.restatements_done()};
    retained_from_ = marks.cutoff;
  }
  channel_ = relay_.join(view_, !options_.finals_only, marks);
}

// The newest final is that of the last closed window that has records, which may be long ago.
Task<Timestamp> Follower::before_newest_final(Timestamp watermark) {
  if (watermark == kBeginningOfTime) co_return watermark;
  const Windows& windows = view_->windows;
  Timestamp newest = closed_through(windows, watermark);
  const partition::TablePtr table = context_.router.table(view_->table());
  const Survey found =
      co_await survey(context_, {table->id, table->partition_ids(), {.end = newest}, {}}, 1s);
  if (found.extent && found.missing.empty())
    newest = std::min(newest, windows.last_starting_by(found.extent->end - 1us).end);
  co_return closed_through(windows, newest - 1us);
}

// False if there is nothing to do until the channel changes.
Task<bool> Follower::step() {
  const Bulletin& bulletin = channel_->bulletin();
  if (cursor_.restated < bulletin.restated()) {
    const partition::Marks marks = (co_await latest_clock_reading(context_, view_->table())).marks;
    if (marks.restatements_done() <= cursor_.restated)
      throw Error(sqlstate::kUnavailable, "the table's clock is behind");
    co_await send_restated(marks.restatement_after(cursor_.restated));
    co_return true;
  }
  if (cursor_.restated > bulletin.restated()) co_return false;
  if (cursor_.through >= bulletin.through()) co_return !options_.finals_only && co_await send_revision();

  if (cursor_.through < bulletin.from()) {
    co_await send_history(bulletin.from());
  } else if (const SharedEdition final = bulletin.final_after(cursor_.through)) {
    co_await send_closed(final, {cursor_.view, final->result.window.end, cursor_.restated}, Priority::kPane);
  } else {
    advance(bulletin.through());
  }
  co_return true;
}

Task<> Follower::send_history(Timestamp through) {
  ++context_.runtime.metrics()["window_history_reads_total"];
  WindowReader reader(context_, roster_, view_, {view_->def, {cursor_.through + 1us, through + 1us}});
  reader.require(through, cursor_.restated, retained_from_);
  if (co_await send_all(reader, [&](Timestamp end) { return Cursor{cursor_.view, end, cursor_.restated}; }))
    advance(through);
}

Task<> Follower::send_restated(partition::Restatement restatement) {
  // Where it had got to in a restatement that has since been folded into this one is of no use.
  if (cursor_.restated + 1 < restatement.number)
    cursor_ = {cursor_.view, cursor_.through, restatement.number - 1};
  const bool is_loss = restatement.cause == partition::Restatement::Cause::kLoss;
  const Timestamp last = std::min(cursor_.through, restatement.watermark);
  for (const TimeRange changed : restatement.changed) {
    const TimeRange ends{std::max(changed.begin, cursor_.restating_through) + 1us,
                         std::min(view_->windows.last_starting_by(changed.end - 1us).end, last) + 1us};
    if (is_empty(ends)) continue;
    WindowReader reader(context_, roster_, view_, {view_->def, ends});
    reader.require(last, restatement.number, kEndOfTime);
    if (is_loss) reader.include_empty(worth_announcing(ends));
    const auto cursor_after = [&](Timestamp end) {
      return Cursor{cursor_.view, cursor_.through, cursor_.restated, end};
    };
    if (!co_await send_all(reader, cursor_after)) co_return;
  }
  if (is_loss) co_await withdraw_after(restatement.watermark);
  cursor_ = {cursor_.view, cursor_.through, restatement.number};
}

TimeRange Follower::worth_announcing(TimeRange ends) const {
  const Timestamp newest = ends.end - kEmptyWindowsMax * view_->windows.spec().slide;
  return intersection(ends, {.begin = std::max(newest, options_.from.value_or(kBeginningOfTime) + 1us)});
}

// A table clock that has lost its last states opens windows again. Their finals are void, and will come anew.
Task<> Follower::withdraw_after(Timestamp watermark) {
  if (options_.from >= cursor_.through || cursor_.through <= watermark) co_return;
  const Windows& windows = view_->windows;
  const TimeRange ends = worth_announcing({watermark + 1us, cursor_.through + 1us});
  for (TimeRange window = windows.first_ending_after(ends.begin - 1us); window.end < ends.end;
       window = windows.next(window)) {
    co_await outbox_.wait_for_room();
    co_await send_closed(std::make_shared<Edition>(WindowResult{window, Status::kRestated}), cursor_,
                         Priority::kScan);
  }
  cursor_.through = std::max(watermark, options_.from.value_or(watermark));
}

// False if it gave up its turn early, because the subscriber stalled or others wait. The cursor says where.
Task<bool> Follower::send_all(WindowReader& reader, std::function<Cursor(Timestamp end)> cursor_after) {
  const std::shared_ptr<void> turn = co_await outbox_.backlog().take_turn();
  const Instant turn_ends = context_.runtime.now() + kTurn;
  if (!outbox_.has_room()) co_return false;
  while (std::optional<WindowResult> result = co_await reader.next_with_records()) {
    const Cursor next = cursor_after(result->window.end);
    co_await send_closed(std::make_shared<Edition>(std::move(*result)), next, Priority::kScan);
    while (!co_await outbox_.wait_for_room(context_.runtime.now() + kTurn / 10)) {
      if (outbox_.backlog().has_queue()) co_return false;
    }
    if (outbox_.backlog().has_queue() && context_.runtime.now() >= turn_ends) co_return false;
  }
  co_return true;
}

Task<> Follower::send_closed(SharedEdition edition, Cursor next, Priority priority) {
  const WindowResult& result = edition->result;
  const auto sent = provisional_.find(result.window.end);
  const bool is_restated = result.window.end <= cursor_.through;
  const uint32_t last_revision = is_restated                  ? std::max(revision_max_, 1U)
                                 : sent == provisional_.end() ? 0
                                                              : sent->second.revision;
  // An empty window needs a message only to replace one that had rows.
  if (result.rows.rows > 0 || result.error || last_revision > 0) {
    const Delivery delivery{edition, nullptr, last_revision + 1, next, options_.json};
    for (EventPtr& event : co_await channel_->events_for(delivery, priority)) outbox_.add(std::move(event));
    revision_max_ = std::max(revision_max_, delivery.revision);
  }
  cursor_ = next;
  advance(next.through);
}

void Follower::advance(Timestamp through) {
  cursor_.through = through;
  provisional_.erase(provisional_.begin(), provisional_.upper_bound(through));
}

// Sends the first provisional window that the subscriber has an older edition of. False if there is none.
Task<bool> Follower::send_revision() {
  for (const auto& [end, latest] : channel_->bulletin().provisional()) {
    const SharedEdition edition = latest;  // The bulletin may change meanwhile.
    if (end <= cursor_.through || edition->result.error) continue;
    Sent& sent = provisional_[end];
    if (sent.edition == edition) continue;
    const Delivery delivery{edition, sent.edition, sent.revision + 1, cursor_, options_.json};
    if (sent.edition || edition->result.rows.rows > 0) {
      std::vector<EventPtr> events = co_await channel_->events_for(delivery, Priority::kRevision);
      if (!events.empty()) sent.revision = delivery.revision;
      for (EventPtr& event : events) outbox_.add(std::move(event));
    }
    sent.edition = edition;
    co_return true;
  }
  // Windows that the bulletin has given up revising need only their revision numbers.
  for (auto& [end, sent] : provisional_) {
    if (end < channel_->bulletin().revised_from()) sent.edition = nullptr;
  }
  co_return false;
}

void Follower::report_progress() {
  if (!roster_.find(view_->id())) {
    return outbox_.fail(Error(sqlstate::kUndefinedTable, "view \"{}\" has been dropped", view_->def->name));
  }
  Event progress{.type = Event::Type::kProgress, .view = view_->def, .waiting_for = {"table clock"}};
  try {
    const std::shared_ptr<partition::ClockFollower> clock = context_.partitions.clock(view_->table());
    progress.watermark = clock->reading().marks.watermark;
    progress.waiting_for = waiting_for(*clock, channel_.get());
  } catch (const Error& error) {
    if (!error.is(sqlstate::kUnavailable)) throw;
  }
  if (channel_) {
    reported_through_ = cursor_.through;
    progress.cursor = cursor_.to_string();
    const Timestamp closed = channel_->bulletin().through();
    const Timestamp through = closed_through(view_->windows, std::min(cursor_.through, closed));
    if (through != kBeginningOfTime) progress.final_through = through;
    // This node may hear from the merger before it does from the clock.
    if (closed != kBeginningOfTime)
      progress.watermark = std::max(progress.watermark.value_or(closed), closed);
  }
  outbox_.add(render_progress(std::move(progress), options_.json));
}

}  // namespace millrace::window
