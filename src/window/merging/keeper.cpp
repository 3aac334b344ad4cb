#include "window/merging/keeper.h"

#include "window/marks.h"

namespace millrace::window {
namespace {

// Panes are kept at least this long after their last window, for a merger that takes over a little behind.
constexpr Duration kGrace = 20s;
// Open panes are narrow only this near the seal, or a load of old records would make a great many.
constexpr Duration kLiveSpan = 20min;
constexpr Duration kSealSpanMin = 250ms;
// A backlog is pulled a stretch at a time, so that it swamps no node. Stretches grow while the answers are
// small.
constexpr Duration kFirstSealSpan = 1min;
constexpr size_t kSmallPullBytes = size_t{16} << 20;
constexpr size_t kCopyBytesMax = size_t{16} << 20;

Error outgrown() { return Error(sqlstate::kOutOfMemory, "it has outgrown its memory"); }

// Where the sealed panes should start: with all from `needed_from`, and as much history as `spare_bytes`
// holds.
Timestamp keep_from(const Panes& panes, TimeRange sealed, Timestamp needed_from, size_t spare_bytes) {
  const std::span<const SharedPane> history = panes.within({.end = needed_from});
  size_t bytes = 0;
  for (size_t i = history.size(); i-- > 0;) {
    bytes += history[i]->memory_bytes;
    if (bytes > spare_bytes) return std::clamp(history[i]->range.end, sealed.begin, sealed.end);
  }
  return sealed.begin;
}

}  // namespace

Timestamp held_from(const PaneSet& set, Timestamp sealed) { return set.needed_from(sealed - kGrace); }

PaneCopy copy_panes(const Holding& holding, Timestamp through, uint32_t restated) {
  const Panes& panes = *holding.panes;
  const TimeRange sealed = holding.sealed;
  PaneCopy copy{.restated = holding.restated,
                .continues = restated == holding.restated && through >= sealed.begin};
  const Timestamp from = copy.continues ? through : std::max(sealed.begin, held_from(*panes.set, sealed.end));
  copy.range = {panes.across(from).value_or(from), sealed.end};
  size_t bytes = 0;
  Timestamp reached = copy.range.begin;
  for (const SharedPane& pane : panes.within(copy.range)) {
    copy.has_more = bytes > kCopyBytesMax && pane->range.begin >= reached;
    if (copy.has_more) {
      copy.range.end = pane->range.begin;
      break;
    }
    bytes += copy.panes.emplace_back(panes.packed(*pane)).cells.size();
    reached = std::max(reached, pane->range.end);
  }
  return copy;
}

Keeper::Keeper(const Context& context, SharedPaneSet set)
    : context_(context),
      set_(std::move(set)),
      store_(std::make_shared<PaneStore>(set_)),
      holding_{store_->snapshot()},
      charge_(context) {}

template <class Change>
Task<> Keeper::update(TimeRange sealed, uint32_t restated, Change change) {
  SharedPanes panes = co_await offload(context_.runtime, Priority::kPane,
                                       [store = store_, sealed, change = std::move(change)] {
                                         change(*store);
                                         store->erase({.end = sealed.begin});
                                         store->collect_garbage();
                                         return store->snapshot();
                                       });
  holding_ = {std::move(panes), sealed, restated};
  charge_also(other_bytes_);
}

void Keeper::charge_also(size_t bytes) {
  other_bytes_ = bytes;
  charge_.set(holding_.panes->memory_bytes + other_bytes_);
}

Task<> Keeper::start_at(Timestamp time, uint32_t restated) {
  missing_.clear();
  seal_span_ = kFirstSealSpan;
  co_await update({time, time}, restated, [](PaneStore& store) {
    store.erase({});
    store.start_new_generation();
  });
  forget_positions();
}

Task<> Keeper::drop_from(Timestamp time, uint32_t restated) {
  const TimeRange sealed = holding_.sealed;
  time = std::min(time, sealed.end);
  while (const std::optional<Timestamp> start = holding_.panes->across(time)) time = *start;
  time = std::max(time, sealed.begin);
  co_await update({sealed.begin, time}, restated, [time, sealed](PaneStore& store) {
    store.erase({.begin = time});
    if (time < sealed.end) store.start_new_generation();
  });
  forget_positions();
}

Task<> Keeper::follow_restatements(const partition::Marks& marks) {
  const uint32_t done = marks.restatements_done();
  if (done <= holding_.restated) co_return;
  Timestamp changed_from = kEndOfTime;
  for (uint32_t number = holding_.restated; number < done; number = marks.restatement_after(number).number) {
    for (const TimeRange changed : marks.restatement_after(number).changed) {
      if (changed.overlaps(holding_.sealed)) changed_from = std::min(changed_from, changed.begin);
    }
  }
  co_await drop_from(changed_from, done);
}

Timestamp Keeper::sealable(Timestamp watermark) const {
  if (watermark == kBeginningOfTime) return watermark;
  return std::max(set_->between_edges(watermark).begin, floor_to(watermark, kLivePaneMax));
}

void Keeper::forget_positions() {
  positions_.clear();
  ++epoch_;
}

// The records that the open panes lack. Fails with kTooMuch or kPositionLost.
Task<Result<Pulled>> Keeper::pull_new(Pull request) {
  request.set = set_;
  request.after = positions_;
  try {
    Pulled pulled = co_await pull(context_, std::move(request));
    missing_ = pulled.missing;
    co_return pulled;
  } catch (const Error& error) {
    if (!error.is(kTooMuch) && !error.is(kPositionLost)) throw;
    if (error.is(kPositionLost)) ++context_.runtime.metrics()["window_panes_pulled_again_total"];
    co_return std::unexpected(error);
  }
}

void Keeper::suspect_all() { missing_ = context_.router.table(set_->def.table)->partition_ids(); }

// Asking first spares the other partitions a scan that would be thrown away.
Task<> Keeper::check_missing() {
  if (missing_.empty()) co_return;
  const std::vector<partition::PartitionId> others =
      partitions_except(*context_.router.table(set_->def.table), missing_);
  const Pulled nothing = co_await pull(context_, {.set = set_,
                                                  .range = {kEndOfTime - 1us, kEndOfTime},
                                                  .level = {.confirmed = true},
                                                  .left_out = others,
                                                  .patience = 500ms});
  missing_.clear();
  std::ranges::set_difference(nothing.missing, others, std::back_inserter(missing_));
}

Task<bool> Keeper::seal(Timestamp target, Priority priority) {
  co_await check_missing();
  if (!missing_.empty()) co_return false;
  const Timestamp from = holding_.sealed.end;
  const TimeRange range{from, std::min(target, from + seal_span_)};
  if (holding_.panes->across(range.end)) co_await drop_open_panes();

  Result<Pulled> pulled =
      co_await pull_new({.range = range,
                         .level = {.sealed_through = range.end, .restated = holding_.restated},
                         .priority = priority});
  if (!pulled && pulled.error().is(kPositionLost)) {
    co_await drop_open_panes();
    co_return true;
  }
  if (!pulled) {
    seal_span_ = (range.end - range.begin) / 4;
    if (seal_span_ >= kSealSpanMin) co_return true;
    seal_span_ = WindowSpec::kSizeMax;
    throw outgrown();
  }
  if (!pulled->missing.empty() || !pulled->is_consistent) co_return false;
  size_t bytes = 0;
  for (const PackedPane& pane : pulled->panes) bytes += pane.cells.size();
  if (bytes < kSmallPullBytes && range.end < target)
    seal_span_ = std::min(seal_span_ * 4, WindowSpec::kSizeMax);

  const Timestamp whole_from =
      pulled->cutoff > from ? std::min(pulled->cutoff, range.end) : holding_.sealed.begin;
  co_await add_sealed(std::move(pulled->panes), {whole_from, range.end});
  co_return true;
}

Task<> Keeper::add_sealed(std::vector<PackedPane> panes, TimeRange sealed) {
  const Ledger& memory = *context_.memory;
  const size_t spare_bytes = memory.used_bytes < memory.limit_bytes / 2 ? memory.limit_bytes / 16 : 0;
  // The windows that end among the new panes have yet to be published.
  sealed.begin = keep_from(*holding_.panes, sealed, held_from(*set_, holding_.sealed.end), spare_bytes);
  const TimeRange added{holding_.sealed.end, sealed.end};
  const TimeRange before{set_->between_edges(added.begin - 1us).begin, added.begin};
  co_await update(sealed, holding_.restated, [panes = std::move(panes), added, before](PaneStore& store) {
    store.add(panes);
    // The new panes stay apart from older ones until the next seal, so that a standby copies just them.
    store.compact(before, {.only_like_sizes = true});
    store.compact(added, {});
  });
  if (charge_.is_excessive()) throw outgrown();
}

Task<Keeper::Refresh> Keeper::pull_open_panes(Priority priority, bool can_wait) {
  const uint64_t epoch = epoch_;
  const Timestamp from = holding_.sealed.end;
  // Confirmed even for revisions: a leader that has lost its majority must not pass for a whole partition.
  co_return {epoch, co_await pull_new({.range = {.begin = from},
                                       .live = {from, floor_to(from + kLiveSpan, kLivePaneMax)},
                                       .level = {.confirmed = true},
                                       .left_out = missing_,
                                       .priority = priority,
                                       .can_wait = can_wait})};
}

Task<Keeper::Outcome> Keeper::absorb(Refresh refresh) {
  if (refresh.epoch != epoch_) co_return Outcome::kOutdated;
  Result<Pulled>& pulled = refresh.pulled;
  if (!pulled) {
    co_await drop_open_panes();
    co_return pulled.error().is(kTooMuch) ? Outcome::kTooLarge : Outcome::kOutdated;
  }
  // Panes that have been sealed meanwhile pulled their own records, from the same positions.
  const Timestamp from = holding_.sealed.end;
  std::erase_if(pulled->panes, [&](const PackedPane& pane) { return pane.range.end <= from; });
  if (std::ranges::any_of(pulled->panes, [&](const PackedPane& pane) { return pane.range.begin < from; })) {
    co_return Outcome::kOutdated;
  }
  if (!pulled->panes.empty()) {
    co_await update(holding_.sealed, holding_.restated,
                    [panes = std::move(pulled->panes), from](PaneStore& store) {
                      store.add(panes);
                      store.compact({.begin = from}, {.only_like_sizes = true, .only_overlapping = true});
                    });
  }
  positions_ = std::move(pulled->positions);
  if (!charge_.is_excessive()) co_return Outcome::kRefreshed;
  co_await drop_open_panes();
  co_return Outcome::kTooLarge;
}

Task<> Keeper::absorb(PaneCopy copy) {
  if (!copy.continues) co_await start_at(copy.range.begin, copy.restated);
  if (copy.range.end <= holding_.sealed.end) co_return;
  if (copy.range.begin < holding_.sealed.begin) co_await start_at(copy.range.begin, copy.restated);
  if (copy.range.begin < holding_.sealed.end || has_open_panes())
    co_await drop_from(copy.range.begin, copy.restated);
  // One of this keeper's panes reached further back. The next copy will start there.
  if (holding_.sealed.end != copy.range.begin) co_return;
  co_await add_sealed(std::move(copy.panes), {holding_.sealed.begin, copy.range.end});
}

}  // namespace millrace::window
