#include "window/subscribe/channel.h"

#include "base/bugs.h"
#include "base/handle.h"
#include "base/unexpected.h"
#include "window/definition/marks.h"
#include "window/read/subtotals.h"
#include "window/source/survey.h"

namespace millrace::window {
namespace {

// Every final is on its way for a moment, which is not worth a report.
constexpr Duration kLatenessMin = 1s;
constexpr Duration kHeartbeat = 1500ms;
// Revisions that this node computes by itself leave most of its time to other work.
constexpr int kRestPerRevision = 2;
// After an erasure they are due within this, whatever their period.
constexpr Duration kErasureCheck = 1s;
// Subscribers that have lost one node come back to another at about the same time.
constexpr Duration kHistoryKeptFor = 5s;
// Mergers keep the finals of the last seconds, which span this much event time while a backlog drains.
constexpr Duration kResumedSpanMax = 10min;
// A final that is this near is waited for, since it could not overtake a large revision on its way out.
constexpr Duration kFinalAwaitedFor = 5s;
// A revision's JSON is made all at once, and takes about this many times as much as its rows.
constexpr size_t kRenderedPerRowByte = 3;

Task<std::optional<Timestamp>> find_records_end(const Context& context,
                                                std::pair<partition::TableId, Timestamp> before) {
  const partition::TablePtr table = context.router.table(before.first);
  const Survey found =
      co_await survey(context, {table->id, table->partition_ids(), {.end = before.second}, {}}, 1s);
  co_return found.extent&& found.missing.empty() ? std::optional(found.extent->end) : std::nullopt;
}

Task<std::vector<partition::Change>> find_changes(const Context& context,
                                                  std::pair<partition::TableId, uint32_t> after) {
  const Survey found = co_await survey_changes(context, after.first, {.joins = true}, after.second, 1s);
  if (!found.missing.empty()) throw partition::unreachable(*context.router.table(after.first), found.missing);
  co_return found.changes;
}

}  // namespace

Channel::Channel(const Context& context, SharedView view, std::shared_ptr<ShardCombiner> combiner,
                 const partition::ClockState& marks, const std::optional<Cursor>& cursor)
    : context_(context),
      view_(std::move(view)),
      combiner_(std::move(combiner)),
      clock_(context.partitions.clock(view_->table())),
      restated_(context.runtime),
      subtotals_(Subtotals::keep(context, view_)),
      use_(Readers::of(context).use_of(view_)) {
  const Timestamp closed = closed_through(view_->windows, marks.seal());
  Timestamp before = closed_through(view_->windows, std::max(closed - 1us, kBeginningOfTime));
  // Whoever asks for earlier windows does not make the view late.
  use_->final_through = std::max(use_->final_through, before);
  began_after_ = before;
  if (cursor && marks.restatements.losses_after(cursor->restated).empty() &&
      cursor->through >= before - kResumedSpanMax)
    before = std::min(before, cursor->through);
  delivered_ = before;
  const uint32_t restated = marks.restatements_done();
  outlet_ = combiner_->log_set().follow({}, {view_->id(), before, restated, last_loss(restated, marks)},
                                        Instant::max());
  tasks_.spawn(keep_running(context_.runtime, [this] { return follow_log(); }));
  tasks_.spawn(keep_running(context_.runtime, [this] { return follow_clock(); }));
  tasks_.spawn(keep_running(context_.runtime,
                            [this] { return view_->has_panes() ? fetch_revisions() : revise_here(); }));
}

std::shared_ptr<Channel> Channel::join(std::shared_ptr<Channel> channel, Emit emit, Place place) {
  const auto entry = channel->places_.insert(channel->places_.end(), std::move(place));
  ++channel->subscribers_[emit];
  channel->note_audience();
  const auto leave = [channel, emit, entry] {
    channel->places_.erase(entry);
    --channel->subscribers_[emit];
    if (channel->places_.empty()) channel->use_->sending_behind = {};
    channel->note_audience();
  };
  return {on_release(leave), channel.get()};
}

void Channel::note_audience() {
  Seen seen{.view = view_->id(), .through = delivered_, .wants_changes = subscribers_[Emit::kChanges] > 0};
  for (const int some : std::views::values(subscribers_)) seen.subscribers += some;
  if (subscribers_[Emit::kAll] > 0) seen.provisional.emplace();
  combiner_->log_set().follow({}, seen, seen.subscribers > 0 ? Instant::max() : context_.runtime.now());
}

Task<> Channel::follow_log() {
  for (uint32_t known = result_log().restated();;) {
    co_await changed().wait();
    if (std::exchange(known, result_log().restated()) != known) restated_.notify();
  }
}

Task<> Channel::follow_clock() {
  for (uint32_t known = marks().restatements.done;;) {
    co_await clock_->changed().wait();
    const uint32_t before = std::exchange(known, marks().restatements.done);
    if (known != before) restated_.notify();
    if (last_loss(known, marks()) > before) changed().notify();
  }
}

// It goes by the subscriber that has come furthest, so one that reads slowly, or has asked for earlier
// windows, does not make the view late for the others.
Duration Channel::sending_behind() const {
  std::optional<Timestamp> sent;
  for (const Place& place : places_) {
    if (const Timestamp through = place(); through < kEndOfTime)
      sent = std::max(sent, std::optional(through));
  }
  const Timestamp furthest = std::max(began_after_, sent.value_or(result_log().through()));
  if (places_.empty() || furthest == kBeginningOfTime || marks().seal() == kBeginningOfTime) return {};
  const Duration behind = marks().seal() - view_->windows.first_ending_after(furthest).end;
  return behind >= kLatenessMin ? behind : Duration();
}

void Channel::tick() {
  const Instant now = context_.runtime.now();
  delivered_ = result_log().through();
  for (const Place& place : places_) {
    // One that reads old history would have the mergers keep their panes for long, and in vain.
    if (const Timestamp through = place(); through >= result_log().through() - kAwaitedSpanMax)
      delivered_ = std::min(delivered_, through);
  }
  note_audience();
  use_->sending_behind = sending_behind();
  std::erase_if(pages_, [](const auto& pages) { return pages.second.expired(); });
  std::erase_if(renderers_, [](const auto& renderer) { return renderer.second.expired(); });
  for (const auto& [key, renderer] : renderers_) renderer.lock()->tick();
  for (auto& [history, used_at] : histories_) used_at = history.use_count() > 1 ? now : used_at;
  const Duration kept_for = context_.memory->is_short() ? 0us : kHistoryKeptFor;
  std::erase_if(histories_, [&](const auto& history) { return now - history.second > kept_for; });
}

std::shared_ptr<History> Channel::history(Timestamp after, Timestamp through, const History::Terms& terms) {
  // One from before an erasure may have its rows.
  History::Terms wanted = terms;
  wanted.restated = std::max(terms.restated, last_erasure(marks()));
  for (const auto& [history, used_at] : histories_) {
    if (history->can_go_on_from(after, wanted)) return history;
  }
  // Each holds a reader's panes, so only one waits for a subscriber that may never come.
  std::erase_if(histories_, [](const auto& history) { return history.first.use_count() == 1; });
  return histories_
      .emplace_back(std::make_shared<History>(context_, view_, after, through, wanted, subtotals_),
                    context_.runtime.now())
      .first;
}

std::shared_ptr<Renderer> Channel::renderer(Backlog& backlog, const SharedView& view,
                                            const std::optional<expr::Expr>& filter) {
  std::weak_ptr<Renderer>& known = renderers_[{view->def->name, filter}];
  std::shared_ptr<Renderer> renderer = known.lock();
  if (!renderer) known = renderer = std::make_shared<Renderer>(context_, backlog, view, filter);
  return renderer;
}

std::shared_ptr<SharedPages> Channel::pages(const SharedWindowVersion& window_version, size_t row,
                                            Priority priority) {
  std::weak_ptr<SharedPages>& known = pages_[window_version.get()];
  std::shared_ptr<SharedPages> pages = known.lock();
  if (pages && pages->can_go_on_from(row)) return pages;
  ++context_.runtime.metrics()["window_page_reads_total"];
  known = pages = std::make_shared<SharedPages>(context_, view_, window_version, priority,
                                                places_.size() > 1 ? context_.memory->limit_bytes / 8 : 0);
  return pages;
}

// A revision that comes in pages is fetched whole, and is then like any other.
Task<> Channel::fetch_revisions() {
  while (true) {
    while (!outlet_->paged_revision) co_await changed().wait();
    const Timestamp through = result_log().through();
    if (view_->windows.first_ending_after(std::max(through, kUsableTime.begin)).end <=
        marks().seal() + kFinalAwaitedFor) {
      const Instant deadline = context_.runtime.now() + kFinalAwaitedFor;
      while (result_log().through() == through && co_await changed().wait_until(deadline)) continue;
    }
    try {
      if (SharedWindowVersion paged = std::exchange(outlet_->paged_revision, nullptr))
        co_await fetch_revision(std::move(paged));
    } catch (const Error& error) {
      note_if_unexpected(context_.runtime.metrics(), error,
                         {sqlstate::kUndefinedTable, sqlstate::kUnavailable, sqlstate::kOutOfMemory});
      ++context_.runtime.metrics()["window_revisions_paused_total"];
    }
  }
}

Task<> Channel::fetch_revision(SharedWindowVersion paged) {
  const Timestamp end = paged->result.window.end;
  const auto standing = [&] {
    const auto found = result_log().provisional().find(end);
    return std::pair(result_log().last_loss(),
                     found == result_log().provisional().end() ? nullptr : found->second);
  };
  if (end <= result_log().through()) co_return;
  const auto before = standing();
  const auto whole = std::make_shared<WindowVersion>(
      co_await PageReader(context_, view_, paged, Priority::kRevision).whole(), paged->basis);
  if (!context_.memory->has_room_for((1 + kRenderedPerRowByte) * whole->memory_bytes()))
    throw too_large(*view_);
  // It must not replace what has come meanwhile, nor show what has been erased.
  if (standing() == before && paged->basis.restated >= last_erasure(marks()) &&
      end >= result_log().revised_from())
    combiner_->revise(*outlet_, whole);
}

// A view that has no panes has no merger to revise it.
Task<> Channel::revise_here() {
  ResultLog& result_log = outlet_->result_log;
  // A roll-up's can change, and the view can be dropped.
  const auto period = [this] {
    const SharedView current = context_.views.find(view_->id());
    return (current ? current : view_)->revise_every();
  };
  Instant began = context_.runtime.now();
  uint32_t erased = 0;  // As of the last revisions.
  for (bool is_first = true;; is_first = false) {
    const Instant since = context_.runtime.now();
    const Duration rest = kRestPerRevision * (since - began);
    const auto due = [&] {
      return since +
             (is_first ? 100ms : std::max(erased == last_erasure(marks()) ? period() : kErasureCheck, rest));
    };
    while (context_.runtime.now() < due())
      co_await context_.catalog.changes().wait_until(std::min(due(), context_.runtime.now() + kErasureCheck));
    began = context_.runtime.now();
    const uint32_t erasure = last_erasure(marks());
    if (subscribers_[Emit::kAll] == 0) continue;
    std::optional<WindowReader> reader;
    std::vector<SharedWindowVersion> newest;
    try {
      reader.emplace(context_, view_,
                     ReadRequest{view_->def, {.begin = result_log.through() + 1us}, true, false, true});
      reader->use(subtotals_);
      while (newest.size() < kRevisedWindowsMax) {
        const SharedWindowVersion window_version = co_await reader->next_window_version();
        if (!window_version || is_closed(window_version->result.status)) break;
        // One that is too large has no revisions.
        const std::optional<Error>& error = window_version->result.error;
        if (error && error->is(sqlstate::kOutOfMemory)) throw Error(*error);
        newest.push_back(std::make_shared<WindowVersion>(
            window_version->result,
            Basis{.restated = erasure, .is_whole = window_version->result.status != Status::kIncomplete}));
      }
    } catch (const Error& error) {
      note_if_unexpected(context_.runtime.metrics(), error,
                         {sqlstate::kUndefinedTable, sqlstate::kUnavailable, sqlstate::kOutOfMemory});
      continue;
    }
    erased = erasure;
    if (newest.size() == kRevisedWindowsMax)
      result_log.stop_revising_before(newest.back()->result.window.end);
    for (const auto& [end, before] : result_log.provisional()) {
      const auto is_it = [&](const SharedWindowVersion& one) { return one->result.window.end == end; };
      if (end > reader->seal() && before->result.rows.rows > 0 && std::ranges::none_of(newest, is_it)) {
        const bool is_whole = !reader->is_incomplete();
        newest.push_back(std::make_shared<WindowVersion>(
            WindowResult{before->result.window, is_whole ? Status::kProvisional : Status::kIncomplete},
            Basis{.restated = erasure, .is_whole = is_whole}));
      }
    }
    for (SharedWindowVersion& window_version : newest) result_log.revise(std::move(window_version));
    changed().notify();
  }
}

Channels::Channels(const Context& context)
    : context_(context),
      surveys_(context.runtime, [&context](auto before) { return find_records_end(context, before); }),
      change_surveys_(context.runtime, [&context](auto after) { return find_changes(context, after); }),
      heartbeat_(context.runtime) {
  tasks_.spawn(keep_running(context_.runtime, [this] { return beat(); }));
}

Channels::~Channels() {
  for (const auto& [key, combiner] : combiners_) combiner->stop();
}

std::shared_ptr<ShardCombiner> Channels::combiner(partition::TableId table, ShardCombiner::For audience) {
  std::shared_ptr<ShardCombiner>& combiner = combiners_[{table, audience}];
  if (!combiner) combiner = std::make_shared<ShardCombiner>(context_, table, audience);
  return combiner;
}

std::shared_ptr<Channel> Channels::join(const SharedView& view, Emit emit, const partition::ClockState& marks,
                                        const std::optional<Cursor>& cursor, Channel::Place place) {
  std::shared_ptr<Channel> channel = channels_[view->id()].lock();
  if (!channel)
    channel = std::make_shared<Channel>(
        context_, view, combiner(view->table(), ShardCombiner::For::kThisNode), marks, cursor);
  channels_[view->id()] = channel;
  return Channel::join(std::move(channel), emit, std::move(place));
}

Task<> Channels::beat() {
  while (true) {
    co_await sleep(context_.runtime, kHeartbeat);
    heartbeat_.notify();
    std::erase_if(channels_, [](const auto& channel) { return channel.second.expired(); });
    for (const auto& [id, channel] : channels_) channel.lock()->tick();
    std::erase_if(combiners_, [](const auto& combiner) {
      return combiner.second.use_count() == 1 && combiner.second->log_set().outlets().empty();
    });
  }
}

}  // namespace millrace::window
