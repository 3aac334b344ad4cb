#include "lsm/background/upkeep.h"

#include <spdlog/spdlog.h>

#include "base/handle.h"
#include "lsm/background/tombstone_upkeep.h"
#include "lsm/disk/key_filter.h"
#include "lsm/disk/summary_writer.h"
#include "lsm/rows/receipts.h"

namespace millrace::lsm {
namespace {

constexpr Duration kRetryDelay = 1s;
constexpr Duration kRoomCheckInterval = 5ms;
// How long a slice must go to be flushed: with only a trickle after the owner's hint, and with no rows
// without one.
constexpr Duration kHintedQuietMin = 500ms;
constexpr Duration kQuietMin = 40s;
// And to go before the others when memory is short. Longer than a flush holds up writes.
constexpr Duration kLeftAfter = 5s;
// A follower that must persist goes this long without a leader to rely on, which is enough for an election.
constexpr Duration kLeaderWaitMax = 500ms;
// A merged bucket cannot be read in part, so it waits until queries for the latest minute have passed it.
constexpr Duration kRecentMax = 20s;
// After this long without a flush, all buckets count as closed.
constexpr Duration kIdleMin = 2min;
constexpr size_t kSliceBytesMax = size_t{1} << 30;  // Well within what a column can hold.
constexpr size_t kStrayBytesMax = size_t{64} << 20;
constexpr size_t kIdleBytesMax = 1 << 20;
constexpr size_t kFlushSlicesMax = 16;
constexpr size_t kTombstoneBytesMax = size_t{16} << 20;

}  // namespace

struct Upkeep::FlushPlan {
  Commit at;
  Shape shape;
  std::vector<SliceView> slices;
  SliceView strays;
  size_t carried_rows_max;
  Checkpoint checkpoint;
  std::shared_ptr<const TombstoneView> tombstones;
};

Upkeep::Upkeep(Scheduler& scheduler, Contents& contents)
    : scheduler_(scheduler),
      runtime_(scheduler.storage()->runtime),
      tuning_(scheduler.storage()->tuning),
      contents_(contents),
      last_flush_(runtime_.now()),
      enrolment_(scheduler.enrol(*this)),
      scrubbing_(scheduler.scrubber().enrol(contents.store())) {}

std::shared_ptr<void> Upkeep::pause() {
  scope_.cancel();
  flushing_ = merging_ = false;
  ++pauses_;
  return on_release([this] { --pauses_; });
}

void Upkeep::set_following(bool following) {
  if (following_ && !following) last_flush_ = runtime_.now();
  following_ = following;
  leader_merges_ &= following;
}

void Upkeep::leave_merges_to_leader() {
  leader_merges_ = true;
  due_merges_.clear();  // It would pin files.
  planned_components_.reset();
}

bool Upkeep::must_persist() const {
  return contents_.store().checkpoint().durable.position < persist_through_;
}

void Upkeep::persist_through(Position position) {
  if (!must_persist()) relied_on_leader_at_ = runtime_.now();
  persist_through_ = std::max(persist_through_, std::min(position, contents_.latest().position));
  if (!must_persist()) return;
  scheduler_.wake(*this);
  if (flush_due()) scheduler_.poke();
}

std::shared_ptr<void> Upkeep::rely_on_leader(std::function<bool()> ask_leader) {
  ask_leader_ = std::move(ask_leader);
  return on_release([this] { ask_leader_ = nullptr; });
}

Position Upkeep::wanted_of_leader() const {
  return must_persist() ? std::max(persist_through_, contents_.applied().position) : 0;
}

// A follower's shortage is no reason to flush a slice that is being filled: its further rows would all be
// searched for.
bool Upkeep::persist_for_follower(Position position) {
  if (position <= contents_.store().checkpoint().durable.position) return true;
  if (following_ || has_failed_ || scheduler_.is_stuck()) return false;
  const auto is_in_the_way = [&](const auto& slice) {
    return slice->preceding().position < position && runtime_.now() - slice->filled < kLeftAfter &&
           slice->committed() > 0 && slice->time().end > flush_before_;
  };
  if (std::ranges::none_of(contents_.memory().slices(), is_in_the_way)) persist_through(position);
  return flushing_ || must_persist() || flush_due();
}

void Upkeep::check_strays() {
  scheduler_.wake(*this);
  if ((strays_overflow() || tombstones_overflow()) && can_flush()) scheduler_.poke();
}

Task<> Upkeep::await_room() {
  while (scheduler_.is_too_full_to_replay()) {
    scheduler_.poke();
    co_await sleep(runtime_, kRoomCheckInterval);
    if (!scheduler_.is_flushing()) break;
  }
}

// A checkpoint must not go back, so none is made until the log has been given up to the last one.
bool Upkeep::can_flush() const {
  return pauses_ == 0 && !flushing_ && contents_.latest().position >= contents_.store().checkpoint().through;
}

// A slice that the watermark is yet to reach may be owed rows by a feed that is behind, each of which would
// have to be searched for. So it stays while any rows come, unless memory or the log is short.
bool Upkeep::is_quiet(const Slice& slice) const {
  if (slice.time().end <= std::max(flush_before_, contents_.cutoff()))
    return runtime_.now() - slice.filled >= kHintedQuietMin;
  if (runtime_.now() - slice.touched < kQuietMin) return false;
  return slice.time().end > flush_before_ + kLeadMax ||
         std::ranges::all_of(contents_.memory().slices(),
                             [&](const auto& other) { return runtime_.now() - other->touched >= kQuietMin; });
}

bool Upkeep::is_due(const Slice& slice) const {
  if (slice.committed() == 0 && slice.size() > 0) return false;
  return is_quiet(slice) || slice.memory_bytes() > kSliceBytesMax ||
         (slice.size() > 0 && slice.preceding().position < persist_through_);
}

// In a large partition, fast clocks alone open the slice after the last one.
bool Upkeep::is_streaming() const {
  return std::ranges::any_of(contents_.memory().slices(),
                             [&](const auto& slice) { return slice->size() >= tuning_.slice_rows_min / 16; });
}

bool Upkeep::strays_overflow() const {
  const Slice& strays = contents_.memory().strays();
  // A stream that is too thin for slices, but whose watermark moves, is flushed in smaller steps than a load.
  const bool settling = flush_before_ > strays_settled_before_;
  return strays.committed() >=
             (settling ? strays_carried_ + 2 * tuning_.carried_rows_max : tuning_.stray_rows_max) ||
         (strays.memory_bytes() > kStrayBytesMax && strays.committed() > strays.size() / 2);
}

// Strays may be carried with half as many, so a flush always ends this.
bool Upkeep::tombstones_overflow() const {
  const RecentTombstones& tombstones = contents_.memory().tombstones();
  const size_t committed = tombstones.view()->size();
  return committed > 8 * tuning_.carried_rows_max ||
         (tombstones.memory_bytes() > kTombstoneBytesMax &&
          tombstones.view()->logged > contents_.store().checkpoint().tombstones_logged);
}

bool Upkeep::is_busy() {
  return flushing_ || merging_ || must_persist() || !contents_.memory().slices().empty() ||
         memory_bytes() > kIdleBytesMax || next_merge_bytes() != 0 || flush_due();
}

bool Upkeep::flush_due() {
  if (!can_flush()) return false;
  if (can_end_sweep()) return true;
  if (following_) {
    if (!must_persist()) return false;
    if (ask_leader_ && ask_leader_()) relied_on_leader_at_ = runtime_.now();
    return runtime_.now() - relied_on_leader_at_ >= kLeaderWaitMax;
  }
  persist_for_sweep();
  return must_persist() || strays_overflow() || tombstones_overflow() ||
         std::ranges::any_of(contents_.memory().slices(),
                             [this](const auto& slice) { return is_due(*slice); });
}

size_t Upkeep::flushable_bytes() const {
  const MemoryTable& memory = contents_.memory();
  const bool has_any = memory.committed_rows() > 0 || contents_.deferred_bytes() > 0 ||
                       !memory.tombstones().view()->runs.empty();
  if (!can_flush() || !has_any) return 0;
  // A follower would first decode what it has deferred, and so take more memory than it frees.
  if (following_ && contents_.memory().slices().empty() && scheduler_.is_flushing()) return 0;
  return contents_.memory_bytes();
}

Upkeep::FlushPlan Upkeep::plan_flush(bool to_free_memory) const {
  const MemoryTable& memory = contents_.memory();
  FlushPlan plan{contents_.applied(), memory.shape(), {}, memory.strays().view(), tuning_.carried_rows_max};
  plan.checkpoint = {.durable = plan.at, .through = plan.at.position, .types = plan.shape.types};

  // The oldest slices are the least likely to get more rows, unless a backlog is filling them. Then those go
  // first that live feeds have left and it has yet to reach.
  const auto is_left = [&](const auto& slice) {
    return slice->committed() >= tuning_.slice_rows_min && runtime_.now() - slice->filled >= kLeftAfter;
  };
  const bool any_is_left = std::ranges::any_of(memory.slices(), is_left);
  const auto is_due_for_tombstones = [&, &tombstones = memory.tombstones().view()](const Slice& slice) {
    if (slice.committed() == 0 || !tombstones->extent.overlaps(slice.time()) ||
        tombstones->last_within(slice.time()) == 0)
      return false;
    return tombstones_overflow() || !can_stay_unsaved(slice, *contents_.store().records(), *tombstones);
  };
  const size_t bytes_wanted = to_free_memory ? memory.memory_bytes() / 8 + 1 : 0;
  size_t bytes_freed = plan.strays.size() > tuning_.carried_rows_max ? memory.strays().memory_bytes() / 2 : 0;
  for (const auto& slice : memory.slices()) {
    const bool wanted = bytes_freed < bytes_wanted && (any_is_left ? is_left(slice) : slice->committed() > 0);
    if (((wanted || is_due(*slice)) && plan.slices.size() < kFlushSlicesMax) ||
        is_due_for_tombstones(*slice)) {
      plan.slices.push_back(slice->view());
      bytes_freed += slice->memory_bytes();
    } else if (slice->committed() > 0) {
      plan.checkpoint.unsaved.push_back({slice->time(), slice->first_position()});
      plan.checkpoint.unflushed_rows += slice->committed();
      if (slice->preceding().position < plan.checkpoint.durable.position)
        plan.checkpoint.durable = slice->preceding();
    }
  }
  if (bytes_freed < bytes_wanted && !any_is_left) plan.carried_rows_max = 0;
  return plan;
}

// The replay has yet to reach the last checkpoint, which alone says which rows of the entries up to there are
// unsaved. So that part of it stays, and all that has been replayed is saved.
Upkeep::FlushPlan Upkeep::plan_flush_in_replay() const {
  ++runtime_.metrics()["lsm_replay_flushes_total"];
  const MemoryTable& memory = contents_.memory();
  FlushPlan plan{contents_.applied(),    memory.shape(),           {},
                 memory.strays().view(), tuning_.carried_rows_max, contents_.store().checkpoint()};
  plan.checkpoint.durable = plan.at;
  plan.checkpoint.types = plan.shape.types;
  plan.checkpoint.unflushed_rows -=
      std::min<uint64_t>(plan.checkpoint.unflushed_rows, memory.committed_rows());
  for (const auto& slice : memory.slices()) plan.slices.push_back(slice->view());
  return plan;
}

void Upkeep::flush(Scheduler::Turn turn, bool to_free_memory) {
  ++runtime_.metrics()["lsm_flushes_started_total"];
  if (following_) ++runtime_.metrics()["lsm_follower_flushes_total"];
  flush_moved_at_ = runtime_.now();
  scheduler_.wake(*this);
  scope_.spawn(run_guarded(run_flush(to_free_memory), std::move(turn), flushing_));
}

Task<ComponentPtr> Upkeep::write(FlushPart part, const FlushPlan& plan) {
  const Store& store = contents_.store();
  const Shape& shape = plan.shape;
  auto output = store.new_component(store.generation() + 1, part.last_position(), false);
  output->info.tombstones_applied = plan.checkpoint.earlier_positions + plan.checkpoint.through;
  auto writer = std::make_shared<ComponentWriter>(std::move(output), shape);
  // It covers much time, so without one nearly every request that is waiting for the beat would miss it.
  const bool needs_filter = part.has_only_strays() && part.rows() <= 2 * tuning_.carried_rows_max &&
                            std::exchange(expects_late_rows_, false);
  return offload(runtime_, Priority::kFlush,
                 [writer = std::move(writer), rows = std::move(part).source(), needs_filter, shape,
                  rules = plan.tombstones->rules] mutable {
                   if (rules->blanks()) rows = rules->blanked(std::move(rows));
                   writer->add(rows);
                   const ComponentPtr component = writer->finish();
                   if (needs_filter) {
                     component->folder->storage().search_aids.put_shared(KeyFilter::place_of(*component),
                                                                         KeyFilter::bloom(component, shape));
                   }
                   return component;
                 });
}

Task<> Upkeep::drop_hidden_rows(FlushPlan& plan, Store::Edit& edit) {
  if (plan.tombstones->runs.empty() && plan.tombstones->rules->empty()) co_return;
  std::tie(plan, edit.hidden_rows_dropped) = co_await offload(runtime_, Priority::kFlush, [plan] mutable {
    size_t count = drop_hidden(plan.strays, plan.tombstones, plan.shape);
    for (SliceView& slice : plan.slices) count += drop_hidden(slice, plan.tombstones, plan.shape);
    return std::pair(std::move(plan), count);
  });
}

Task<Batch> Upkeep::save_tombstones(FlushPlan& plan, Rows carried_strays, Position swept, Store::Edit& edit) {
  plan.checkpoint.tombstones_logged = plan.tombstones->logged;
  plan.checkpoint.last_tombstones = plan.tombstones->last;
  if (plan.tombstones->runs.empty()) co_return {};
  const Store& store = contents_.store();
  const NeededTombstones needed(*store.records(), edit.cutoff);
  const auto [split, carried] =
      co_await offload(runtime_, Priority::kFlush, [plan, carried_strays, needed, swept] {
        TombstoneSplit split =
            split_tombstones(*plan.tombstones, plan.checkpoint.unsaved, plan.strays, carried_strays,
                             plan.shape, needed, swept, plan.carried_rows_max / 4);
        Bytes carried = split.carried.rows > 0 ? to_bytes(split.carried) : Bytes();
        return std::pair(std::move(split), std::move(carried));
      });
  plan.checkpoint.carried_tombstones = carried;
  for (const auto& [kind, rows] : {std::pair(ComponentKind::kReplacedKeys, split.replaced),
                                   std::pair(ComponentKind::kDeletedKeys, split.deleted)}) {
    if (rows.rows == 0) continue;
    auto output =
        store.new_component(store.generation() + 1, std::ranges::max(TombstoneRun(rows).positions()), false);
    output->info.kind = kind;
    output->info.tombstones_applied = applied_to_tombstones(plan.checkpoint, swept);
    auto writer = std::make_shared<ComponentWriter>(std::move(output), tombstone_shape(plan.shape));
    edit.added.push_back(co_await offload(runtime_, Priority::kFlush, [writer, rows] {
      writer->add(RowSource::of(rows));
      return writer->finish();
    }));
    runtime_.metrics()["lsm_tombstones_flushed_total"] += rows.rows;
  }
  co_return split.carried;
}

Task<> Upkeep::run_flush(bool to_free_memory) {
  for (const Position latest = contents_.latest().position; contents_.applied().position < latest;) {
    if (scheduler_.is_too_full_to_replay() && contents_.memory().committed_rows() > 0) {
      to_free_memory = true;
      break;
    }
    co_await contents_.fetch_and_replay_some();
    co_await sleep(runtime_, 0us);
    note_flush_step();
  }
  leader_merges_ = false;
  contents_.memory().fill_slices();
  FlushPlan plan = contents_.applied().position < contents_.store().checkpoint().through
                       ? plan_flush_in_replay()
                       : plan_flush(to_free_memory);
  plan.tombstones = contents_.memory().tombstones().view();
  plan.checkpoint.earlier_positions = plan.tombstones->earlier_positions;
  const bool ends_sweep = can_end_sweep();
  const Position swept = records_swept();
  // Rows are blanked only on their way into a component.
  if (sweeps().is_running() && plan.tombstones->rules->blanks()) plan.carried_rows_max = 0;
  Store::Edit edit{.cutoff = contents_.cutoff()};
  co_await drop_hidden_rows(plan, edit);

  std::vector<SliceView> written = plan.slices;
  std::erase_if(written,
                [&](const SliceView& slice) { return slice.size() == 0 || slice.time.end <= edit.cutoff; });
  StrayRules rules{edit.cutoff, flush_before_, plan.carried_rows_max, {}, plan.checkpoint.through};
  for (const SliceView& slice : written) rules.slices.push_back(slice.time);
  StraySplit strays = co_await offload(
      runtime_, Priority::kFlush,
      [strays = plan.strays, shape = plan.shape, rules] { return split_strays(strays, shape, rules); });
  for (FlushPart& part : cut_into_parts(written, strays, scheduler_.flush_rows_max(plan.shape),
                                        scheduler_.flushed_text_bytes_max(), rules.settled_before)) {
    if (part.rows() > 0) edit.added.push_back(co_await write(std::move(part), plan));
    note_flush_step();
  }
  const Components records = edit.added;
  const TombstoneRun carried_tombstones(co_await save_tombstones(plan, strays.carried, swept, edit));
  co_await save_rules(plan.tombstones, ends_sweep, plan.checkpoint, edit);
  plan.checkpoint.carried = strays.carried_bytes;
  plan.checkpoint.unflushed_rows += strays.carried.size();
  edit.checkpoint = plan.checkpoint;
  co_await contents_.store().apply(edit);

  strays_carried_ = strays.carried.size();
  strays_settled_before_ = rules.settled_before;
  contents_.memory().release_strays(plan.strays.size(), std::move(strays.carried));
  for (const SliceView& slice : plan.slices)
    contents_.memory().release(slice.time, slice.size(), plan.at, slice.time.end <= flush_before_);
  contents_.memory().tombstones().release(plan.checkpoint.through, carried_tombstones);
  if (ends_sweep) contents_.memory().tombstones().end_sweep(plan.checkpoint.sweeps.ended);
  contents_.account_memory();
  note_flush(plan, records);
}

void Upkeep::note_flush_step() {
  flush_moved_at_ = runtime_.now();
  scheduler_.note_flush_step();
}

void Upkeep::note_flush(const FlushPlan& plan, const Components& written) {
  note_flush_step();
  ++runtime_.metrics()["lsm_flushes_total"];
  if (written.empty()) return;
  runtime_.metrics()["lsm_flushed_bytes_total"] += bytes_of(written);
  for (const ComponentPtr& component : written) scheduler_.merge_pace().note_flushed(component->info.rows);
  last_flush_ = runtime_.now();
  const auto [begin, end] = written.back()->info.extent;
  if (plan.slices.empty()) {
    // Strays reach far back, and say nothing of how far any slices have got.
    if (contents_.memory().slices().empty()) closed_through_ = begin;
  } else if (!is_streaming()) {
    closed_through_ = floor_to(begin, kBucketWidths[0]) + kBucketWidths[0];  // The stream has stopped.
  } else {
    closed_through_ = std::max(begin, end - kSliceWidth) - kRecentMax;
  }
}

const std::vector<Components>& Upkeep::due_merges() {
  const Timestamp closed_through = runtime_.now() - last_flush_ >= kIdleMin ? kEndOfTime : closed_through_;
  const bool may_wait = closed_through != kEndOfTime && has_watermark() && is_streaming();
  const Store& store = contents_.store();
  const MergeMarks marks{
      closed_through,
      may_wait && flush_before_ != kEndOfTime ? floor_to(flush_before_, kBucketWidths[0]) : kEndOfTime,
      store.tombstones()->empty() ? kBeginningOfTime : contents_.cutoff()};
  const auto& components = store.records();
  if (planned_components_.lock() != components || planned_marks_ != marks) {
    Tuning tuning = tuning_;
    tuning.merge_inputs_max = scheduler_.merge_inputs_max(contents_.memory().shape());
    due_merges_ = contents_.memory().shape().ignores_time ? plan_merges_by_size(*components, tuning)
                                                          : plan_merges(*components, marks, tuning);
    plan_for_tombstones(*components, *store.tombstones(), marks, tuning, due_merges_);
    std::ranges::sort(due_merges_, {}, bytes_of);
    planned_components_ = components;
    planned_marks_ = marks;
  }
  return due_merges_;
}

size_t Upkeep::merges_due() { return pauses_ > 0 || leader_merges_ ? 0 : due_merges().size(); }

uint64_t Upkeep::merge_backlog_bytes() {
  if (leader_merges_) return 0;
  uint64_t bytes = 0;
  for (const Components& inputs : due_merges()) bytes += bytes_of(inputs);
  return bytes;
}

bool Upkeep::has_expired_component() const {
  for (const ComponentPtr& component : *contents_.store().records()) {
    if (component->info.extent.begin >= contents_.cutoff()) break;
    if (component->info.extent.end <= contents_.cutoff()) return true;
  }
  return false;
}

// Dropping what has expired takes a merge's turn, as the smallest of merges.
uint64_t Upkeep::next_merge_bytes() {
  if (merging_ || pauses_ > 0) return 0;
  // A full disk may be unable to copy the leader's components, and so never take its manifest.
  if ((!leader_merges_ || !scheduler_.has_disk_room()) && has_expired_component()) return 1;
  if (leader_merges_) return 0;
  if (!due_merges().empty()) return bytes_of(due_merges().front());
  if (const Components unswept = next_to_sweep(); !unswept.empty()) return bytes_of(unswept);
  const ComponentPtr old = next_to_summarize();
  return old ? old->info.bytes : 0;
}

// What earlier releases merged is written again, newest first, while the node has nothing else to merge.
ComponentPtr Upkeep::next_to_summarize() const {
  if (following_ || scheduler_.has_merges_due() || contents_.memory().shape().key.empty()) return nullptr;
  for (const ComponentPtr& component : std::views::reverse(*contents_.store().records())) {
    if (component->info.merged && !component->info.summary && !component->gains_no_summary) return component;
  }
  return nullptr;
}

Task<> Upkeep::summarize(ComponentPtr component) {
  component->gains_no_summary = !co_await offload(
      runtime_, Priority::kMerge,
      [component, shape = contents_.memory().shape()] { return is_worth_summarizing(component, shape); });
  if (!component->gains_no_summary) co_await run_merge({component});
}

void Upkeep::merge(Scheduler::Turn turn) {
  Store::Edit drop{.cutoff = contents_.cutoff()};
  std::ranges::copy_if(
      *contents_.store().records(), std::back_inserter(drop.removed),
      [&](const ComponentPtr& component) { return component->info.extent.end <= drop.cutoff; });
  runtime_.metrics()["lsm_expired_components_total"] += drop.removed.size();
  Task<> work = !drop.removed.empty()      ? drop_expired(std::move(drop))
                : !due_merges().empty()    ? run_merge(due_merges().front())
                : !next_to_sweep().empty() ? sweep(next_to_sweep())
                                           : summarize(next_to_summarize());
  scope_.spawn(run_guarded(std::move(work), std::move(turn), merging_));
}

Task<> Upkeep::drop_expired(Store::Edit drop) {
  const Tombstones tombstones = contents_.tombstones();
  for (const ComponentPtr& component : drop.removed) {
    if (!tombstones.may_hide(component->info)) continue;
    drop.hidden_rows_dropped += co_await offload(
        runtime_, Priority::kScan, [tombstones, component, shape = contents_.memory().shape()] {
          ComponentReader reader(component);
          return HiddenInComponent(tombstones, component->info).count(reader, shape);
        });
  }
  co_await contents_.store().apply(std::move(drop));
}

std::shared_ptr<Merge> Upkeep::start_merge(const Components& inputs, Timestamp cutoff) const {
  uint64_t generation = 0;
  Position last_position = 0;
  for (const ComponentPtr& input : inputs) {
    generation = std::max(generation, input->generation);
    last_position = std::max(last_position, input->info.last_position);
  }
  const Store& store = contents_.store();
  const Shape& shape = contents_.memory().shape();
  auto output = store.new_component(generation, last_position, true);
  output->info.kind = inputs.front()->info.kind;
  output->info.tombstones_applied = store.checkpoint().earlier_positions + store.checkpoint().through;
  if (output->info.kind == ComponentKind::kReceipts)
    return std::make_shared<Merge>(inputs, std::move(output), receipt_shape(), kBeginningOfTime);
  if (output->info.kind != ComponentKind::kRecords) {
    const Position swept = records_swept();
    output->info.tombstones_applied = applied_to_tombstones(store.checkpoint(), swept);
    return std::make_shared<Merge>(
        inputs, std::move(output), tombstone_shape(shape), kBeginningOfTime,
        unneeded_tombstones({*store.records(), cutoff}, swept, store.checkpoint(), shape));
  }
  return std::make_shared<Merge>(inputs, std::move(output), shape, cutoff,
                                 hidden_rows(store.checkpoint(), store.tombstones()));
}

Task<> Upkeep::run_merge(Components inputs) {
  ++runtime_.metrics()["lsm_merges_started_total"];
  Store::Edit edit{.removed = inputs, .cutoff = contents_.cutoff()};
  const std::shared_ptr<Merge> job = start_merge(inputs, edit.cutoff);
  while (!job->is_done()) {
    const size_t rows =
        co_await offload(runtime_, scheduler_.merge_priority(), [job, wanted = scheduler_.merge_job_rows()] {
          size_t merged = job->step();
          while (merged < wanted && !job->is_done()) merged += job->step();
          return merged;
        });
    // A tree that gets no rows has no acknowledgements to delay, and nothing to set a pace by.
    if (!is_streaming()) continue;
    if (const Duration pause = scheduler_.merge_pace().pause_after(rows, runtime_.now()); pause > 0us)
      co_await sleep(runtime_, pause);
  }
  const ComponentPtr output =
      co_await offload(runtime_, scheduler_.merge_priority(), [job] { return job->finish(); });
  if (output) edit.added.push_back(output);  // Unless no row is left.
  if (inputs.front()->info.kind == ComponentKind::kRecords) edit.hidden_rows_dropped = job->rows_dropped();
  runtime_.metrics()["lsm_hidden_rows_merged_total"] += edit.hidden_rows_dropped;
  co_await contents_.store().apply(std::move(edit));
  ++runtime_.metrics()["lsm_merges_total"];
  if (output && output->info.has_summary()) ++runtime_.metrics()["lsm_summaries_total"];
  runtime_.metrics()["lsm_merged_bytes_total"] += bytes_of(inputs);
}

// Failed work leaves nothing behind but a file that is then deleted, so it can simply be tried again.
Task<> Upkeep::run_guarded(Task<> work, Scheduler::Turn turn, bool& running) {
  running = true;
  try {
    co_await work;
    running = has_failed_ = false;
    co_return;
  } catch (const Error& error) {
    spdlog::warn("a flush or merge failed, and will be tried again: {}", error.message());
    ++runtime_.metrics()["lsm_failed_writes_total"];
    scheduler_.note_failure();
    has_failed_ = true;
  }
  turn = nullptr;
  co_await sleep(runtime_, kRetryDelay);
  running = false;
}

}  // namespace millrace::lsm
