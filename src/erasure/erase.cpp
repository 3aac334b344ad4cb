#include "erasure/erase.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <list>

#include "base/finalized.h"
#include "catalog/model/lakes.h"
#include "catalog/model/rollups.h"
#include "catalog/model/stacked_views.h"
#include "catalog/replication/receipts.h"
#include "erasure/lakes.h"
#include "erasure/protocol.h"
#include "format/print.h"
#include "lsm/rows/keys.h"
#include "partition/clock/erasure_hold.h"
#include "partition/clock/retention_hold.h"
#include "window/definition/erasures.h"
#include "window/definition/marks.h"
#include "window/definition/stacking.h"
#include "window/export/compaction.h"
#include "window/export/frozen_windows.h"

namespace millrace::erasure {
namespace {

using partition::DoubtfulRows;
using partition::ErasureCommand;
using partition::TableDef;
using Erase = ErasureCommand::Erase;

constexpr size_t kChunkBytesMax = 1 << 20;
constexpr Duration kNoticePatience = 1s;
constexpr Duration kHoldRetryDelay = 200ms;

// Sorted, so that each of a partition's searches is for keys that lie together.
Batch distinct(const Batch& keys) {
  Rows rows = lsm::sorted_by(keys, lsm::consecutive(keys.columns.size()));
  const auto are_equal = [&](uint32_t a, uint32_t b) { return lsm::compare_keys(keys, a, keys, b) == 0; };
  rows.erase(std::ranges::unique(rows, are_equal).begin(), rows.end());
  return keys.take(rows);
}

// As in ErasureCommand::Answer.
struct Found {
  Timestamp earliest = kEndOfTime;
  uint64_t rows = 0;
  Timestamp before = kBeginningOfTime;
  Positions last_rules;
  std::set<std::string> causes_of_parts;
  uint64_t doubtful_rows = 0;
};

// Sends each partition an Action with its keys, and then `others`. Saved windows and invalid rows are not
// partitioned by the key.
template <class Action>
Task<Found> send_keys(Context context, const TableDef& table, Erase all, auto... others) {
  constexpr bool kIsOfInvalid = std::is_same_v<Action, ErasureCommand::EraseInvalid>;
  const bool goes_everywhere = kIsOfInvalid || table.rollup;
  const Rows all_rows = lsm::consecutive(all.keys.rows);
  std::vector<Rows> rows_of(table.partitions.size());
  if (!goes_everywhere) {
    for (uint32_t row = 0; const uint64_t hash : hash_rows(all.keys, lsm::consecutive(all.columns.size())))
      rows_of[table.partition_of(hash)].push_back(row++);
  }
  Found found;
  co_await for_each_index(
      context.runtime(), rows_of.size(), kPartitionsAtOnce, [&](partition::PartitionId partition) -> Task<> {
        for (RowSpan left = goes_everywhere ? all_rows : rows_of[partition]; !left.empty();) {
          const size_t count_max = kIsOfInvalid ? left.size() : std::min(left.size(), Erase::kKeysMax);
          size_t count = 0;
          for (size_t bytes = 0; count < count_max && bytes < kChunkBytesMax;)
            bytes += lsm::bytes_of_row(all.keys, left[count++]);
          Erase some = all;
          some.keys = all.keys.take(left.first(count));
          left = left.subspan(count);
          const ErasureCommand::Answer answer = co_await send(
              context.router, ErasureCommand{table.id, partition, Action{std::move(some), others...}});
          found.earliest = std::min(found.earliest, answer.earliest);
          found.rows += answer.rows;
          found.doubtful_rows += answer.doubtful_rows;
          found.causes_of_parts.insert(answer.causes_of_parts.begin(), answer.causes_of_parts.end());
          found.before = std::max(found.before, answer.found_before);
          found.last_rules[{table.id, partition}] = answer.progress.last_rule;
        }
      });
  co_return found;
}

std::string as_text(Timestamp time) { return format::to_rfc3339(micros(time)); }

// For work on one roll-up's table, which nobody needs any more if that is gone.
Task<> unless_dropped(Task<> work) {
  try {
    co_await work;
  } catch (const Error& error) {
    if (!error.is(sqlstate::kUndefinedTable)) throw;
  }
}

// One call. The table's retention stands still meanwhile, so each saved window is judged once: either it has
// all its records and is restated, or the keys' rows are blanked in it.
class Erasure {
 public:
  Erasure(Context context, partition::TablePtr table, Erase erase, DoubtfulRows doubtful)
      : context_(context),
        router_(context.router),
        table_(std::move(table)),
        erase_(std::move(erase)),
        doubtful_(doubtful) {}

  Task<std::vector<std::string>> run() {
    if (!has_layout_8()) co_await check_safe_in_layout_7();
    co_await step([this] { return check_edge(); });
    if (doubtful_ != DoubtfulRows::kErase && is_finalized())
      co_await step([this] { return look_for_doubtful(); });
    if (!rollups_of(*state_, table_->id).empty()) {
      co_await step([this] { return hold_saved_windows(); });
      judge_by(co_await hold(table_->id));
      co_await step([this] { return judge_rollups(); });
    } else if (table_->options.retention && is_published()) {
      co_await hold(table_->id);
    }
    const Found records = co_await erase_in<Erase>(*table_, erase_);
    co_await step([this] { return erase_in_dimensions(); });
    co_await step([this] { return erase_invalid(); });
    if (invalid_rows_ > 0)
      warnings_.push_back(
          fmt::format("invalid rows that have or mention an erased key were erased too: {}", invalid_rows_));
    std::ranges::move(co_await warnings_of_lakes(context_, table_->id, erase_.before),
                      std::back_inserter(warnings_));
    if (table_->valid_from) co_await follow_in_joins(records.earliest);
    if (state_->views.has_any_of(table_->id)) co_await finish_in_views(records.earliest);
    co_await tell_nodes();
    // A DROP TABLE may have collected the receipts before these, and a restore would then bring the keys
    // back.
    co_await catalog::confirm_receipts(router_.rpc(), context_.catalog, table_->id);
    co_return warnings_;
  }

 private:
  // Somebody may drop a roll-up or a dimension meanwhile. The step then begins again without it.
  Task<> step(std::function<Task<>()> work) {
    return despite_drops(context_, table_->id, [this, work = std::move(work)] {
      state_ = context_.catalog.state();
      return work();
    });
  }

  template <class Action>
  Task<Found> erase_in(const TableDef& table, Erase erase, auto... others) {
    Found found = co_await send_keys<Action>(context_, table, std::move(erase), others...);
    for (const auto& [group, rule] : found.last_rules) last_rules_[group] = rule;
    co_return found;
  }

  // What the rules of 0.5.1 would get wrong.
  Task<> check_safe_in_layout_7() {
    // A row in force starts again in an entry of its own, so a next leader could undo a correction of it.
    if (!erase_.is_whole() && !colocated_with(*state_, table_->id).empty())
      throw not_finalized(R"(an erasure with "before" in a table that has a colocated dimension)");
    // Under a catalog's leader of that release this fails, so it had better do so before anything is erased.
    co_await catalog::confirm_receipts(router_.rpc(), context_.catalog, table_->id);
  }

  // Under a join that is closed on the right, a record at exactly `before` would stay and lose its row.
  Task<> check_edge() {
    if (erase_.is_whole()) co_return;
    for (const auto& [id, sides] : state_->views.joins_of(table_->id)) {
      const partition::TablePtr dimension = catalog::find(state_->tables, id);
      if (!sides.right || !dimension || dimension->colocate_with != table_->id) continue;
      const TimeRange edge{erase_.before, erase_.before + 1us};
      const Found found = co_await send_keys<ErasureCommand::Find>(context_, *table_, erase_, edge);
      if (found.earliest == kEndOfTime) co_return;
      throw Error(
          sqlstate::kInvalidParameter,
          R"(a record at exactly "before" would stay, and lose the row of "{}" that views join it to under )"
          "closed => 'right'; nothing was erased: give {} to erase that record too",
          dimension->name, as_text(edge.end));
    }
  }

  Task<> judge_rollups() {
    const std::vector<Rollup> rollups = rollups_of(*state_, table_->id);
    for (const Rollup& rollup : rollups) co_await check_cut(rollup);
    for (const Rollup& rollup : rollups) co_await judge_total(rollup);
  }

  Task<> erase_in_dimensions() {
    for (const partition::TablePtr& dimension : colocated_with(*state_, table_->id))
      co_await erase_in<Erase>(*dimension, {erase_.keys, erase_.before, erase_.made_at, dimension->hash_key});
  }

  Task<> look_for_doubtful() {
    for (const partition::TablePtr& table : tables_with_invalid_rows(*state_, table_)) {
      const Found found = co_await send_keys<ErasureCommand::EraseInvalid>(
          context_, *table, erase_, Since<9>(), false, std::set<std::string>(), DoubtfulRows::kAsk);
      if (found.doubtful_rows == 0) continue;
      if (doubtful_ == DoubtfulRows::kAsk) throw undecided(*table, found.doubtful_rows);
      warnings_.push_back(fmt::format("invalid rows of {} that mention an erased key were kept: {}",
                                      table->name, found.doubtful_rows));
    }
  }

  Task<> erase_invalid() {
    for (const partition::TablePtr& table : tables_with_invalid_rows(*state_, table_)) {
      const std::set<std::string> causes = co_await erase_invalid_in(*table, is_finalized(), {});
      if (causes.empty()) continue;
      co_await erase_invalid_in(*table, true, causes);
      co_await erase_invalid_in(*table, false, {});
    }
  }

  // The arguments and the result are as in ErasureCommand::EraseInvalid.
  Task<std::set<std::string>> erase_invalid_in(const TableDef& table, bool spares_parts,
                                               std::set<std::string> causes_of_parts) {
    // One that has come since look_for_doubtful() is later than the call.
    const DoubtfulRows doubtful = doubtful_ == DoubtfulRows::kAsk ? DoubtfulRows::kKeep : doubtful_;
    Found found = co_await erase_in<ErasureCommand::EraseInvalid>(table, erase_, Since<9>(), spares_parts,
                                                                  std::move(causes_of_parts), doubtful);
    invalid_rows_ += found.rows;
    co_return std::move(found.causes_of_parts);
  }

  // The views that join a small dimension follow its erasure as they do a DELETE.
  Task<> follow_in_joins(Timestamp earliest) {
    std::string warning = co_await window::warning_of_frozen_windows(router_, state_, table_->id, earliest);
    if (!warning.empty()) warnings_.push_back(std::move(warning));
  }

  // This lets a VACUUM spare the cursors that are opened from now on. On a node that misses it, that ends
  // them.
  Task<> tell_nodes() {
    if (!has_layout_8()) co_return;
    const std::shared_ptr<const catalog::State> state = context_.catalog.state();
    const NoteErased notice{last_rules_};
    co_await for_each_index(
        context_.runtime(), state->nodes.size(), state->nodes.size(), [&](size_t i) -> Task<> {
          const catalog::NodeDef& node = state->nodes[i];
          if (!node.is_given_up && !router_.rpc().suspects(node.address))
            std::ignore = co_await router_.rpc().call(node.address, notice, kNoticePatience);
        });
  }

  Task<> finish_in_views(Timestamp earliest) {
    co_await step([this] { return follow_in_views(); });
    const bool was_held = co_await release();
    if (!was_held && !rollups_of(*state_, table_->id).empty()) co_await judge_again();
    co_await release_saved_windows();
    warn_of_frozen(earliest);
    if (!lowered_.empty()) {
      warnings_.push_back(
          fmt::format("totals whose records have expired lose the erased keys' shares, in: {}",
                      fmt::join(lowered_, ", ")));
    }
    if (!unchanged_.empty()) {
      warnings_.push_back(fmt::format("saved windows whose records have expired stay as they are, in: {}",
                                      fmt::join(unchanged_, ", ")));
    }
  }

  bool is_published() const {
    return std::ranges::any_of(state_->publications, [&](const auto& entry) {
      return catalog::table_of(*state_, *entry.second) == table_->id;
    });
  }

  Task<partition::ClockState> hold(partition::TableId table) {
    return holds_.emplace_back(router_, table, "an erasure").take();
  }

  // All the windows that it can change. Every call takes them in one order, since one may wait for another.
  Task<> hold_saved_windows() {
    if (!has_layout_8()) co_return;
    std::set<partition::TableId> tables;
    for (const auto& [view, saved_in] : rollups_of(*state_, table_->id)) {
      if (window::shows_erasable_windows(*state_, *view)) tables.insert(saved_in->id);
    }
    TaskScope urging;
    for (const partition::TableId id : tables) {
      if (saved_holds_.contains(id)) continue;
      auto hold = std::make_unique<partition::ErasureHold>(router_, id);
      while (!co_await hold->try_take()) {
        if (urging.size() == 0) urging.spawn(urge_savers(tables));
        co_await sleep(context_.runtime(), jittered(context_.runtime(), kHoldRetryDelay));
      }
      saved_holds_[id] = std::move(hold);
    }
  }

  // They may be pausing, with an earlier erasure unsaved.
  Task<> urge_savers(std::set<partition::TableId> tables) {
    try {
      const uint32_t done = (co_await partition::read_clock(router_, table_->id)).marks.restatements_done();
      for (const partition::TableId id : tables)
        co_await window::await_rewriting(router_, context_.catalog, id, {.saved = done, .is_urgent = true});
    } catch (const Error& error) {
      spdlog::debug("an erasure cannot urge the roll-ups on for now: {}", error.message());
    }
  }

  // A total follows its source for as long as that has the windows, whether or not the records have expired.
  Task<> judge_total(const Rollup& rollup) {
    const auto& [view, saved_in] = rollup;
    const Timestamp expired_before = std::min(view->whole_from(restated_from_), erase_.before);
    if (expired_before <= window::kUsableTime.begin || !window::is_total(*state_, *view)) co_return;
    const Timestamp computable_from = co_await first_computable_start(*view);
    Timestamp from = computable_from;
    for (const catalog::Views::Ptr& source : catalog::views_under(*state_, *view)) {
      if (window::is_total(*state_, *source)) from = std::max(from, co_await first_computable_start(*source));
    }
    // A window is lowered even if a total under it is so only in the window's later part.
    const window::Windows windows(window::window_of(view->plan));
    lowered_from_[view->id] =
        from > computable_from ? std::max(computable_from, windows.first_ending_after(from).begin) : from;
    if (from >= expired_before) co_return;
    refuse_before_layout_8(fmt::format(R"(an erasure that lowers the saved totals of "{}")", view->name));
    for (const catalog::Views::Ptr& source : catalog::views_under(*state_, *view)) {
      if (co_await end_of_saved_rows(*source) > from + 1us) lowered_.insert(view->name);
    }
  }

  // Of the view's windows that have all their input. It keeps that so.
  Task<Timestamp> first_computable_start(const catalog::ViewDef& view) {
    const Timestamp from = co_await hold_input(view);
    if (from <= window::kUsableTime.begin) co_return from;
    co_return window::Windows(window::window_of(view.plan)).first_starting_from(from).begin;
  }

  // Just past the last of the view's saved windows in which the keys have rows whose records have expired.
  Task<Timestamp> end_of_saved_rows(const catalog::ViewDef& view) {
    if (const auto known = ends_of_saved_rows_.find(view.id); known != ends_of_saved_rows_.end())
      co_return known->second;
    const partition::TablePtr saved_in = catalog::saved_windows_of(*state_, view.id);
    const std::optional<Rows> columns = window::saved_columns_of_hash_key(*state_, view);
    if (!saved_in || !columns) co_return kBeginningOfTime;
    const Timestamp end = end_of_blanked(view);
    const Found found = co_await send_keys<ErasureCommand::Find>(context_, *saved_in, of_saved(*columns, end),
                                                                 TimeRange{.end = end});
    co_return ends_of_saved_rows_[view.id] = found.before;
  }

  // The keys' rows are blanked in the saved windows that end before this.
  Timestamp end_of_blanked(const catalog::ViewDef& view) const {
    const window::Windows windows(window::window_of(view.plan));
    return std::min(erase_.before + 1us, window::first_whole_end(windows, view.whole_from(restated_from_)));
  }

  // Whether retention has stood still.
  Task<bool> release() {
    if (!recomputed_.empty()) {
      const uint32_t done = (co_await partition::read_clock(router_, table_->id)).marks.restatements_done();
      for (const partition::TableId saved_in : recomputed_)
        co_await unless_dropped(
            window::await_rewriting(router_, context_.catalog, saved_in, {.saved = done, .is_urgent = true}));
    }
    bool has_lasted = !holds_.empty();
    const auto release_one = [&](partition::RetentionHold& one) -> Task<> {
      has_lasted &= co_await one.release();
    };
    for (partition::RetentionHold& one : holds_) co_await unless_dropped(release_one(one));
    co_return has_lasted;
  }

  Task<> release_saved_windows() {
    if (saved_holds_.empty()) co_return;
    const partition::RestatementLog log =
        (co_await partition::read_clock(router_, table_->id)).marks.restatements;
    bool have_lasted = true;
    const auto release_one = [&](partition::TableId id, partition::ErasureHold& hold) -> Task<> {
      have_lasted &= (co_await partition::read_clock(router_, id)).marks.cutoff <= hold.cutoff();
      co_await hold.release(std::min(log.last_erasure, log.done));
    };
    for (const auto& [id, hold] : saved_holds_) co_await unless_dropped(release_one(id, *hold));
    // Nobody knows any more which of them the totals and the publications have followed.
    if (!have_lasted) {
      throw Error(sqlstate::kUnavailable,
                  "the call was held up for over a minute, and saved windows have expired meanwhile; make it "
                  "again, which tells what stays as it is");
    }
  }

  void judge_by(partition::ClockState marks) {
    marks_ = std::move(marks);
    restated_from_ = marks_.retained_from();
  }

  Task<> judge_again() {
    const Timestamp judged_by = restated_from_;
    judge_by((co_await partition::read_clock(router_, table_->id)).marks);
    if (restated_from_ == judged_by) co_return;
    for (const auto& [view, saved_in] : rollups_of(*state_, table_->id)) {
      if (!window::is_empty(cut_ends(*view, view->whole_from(marks_.retained_from()))))
        unchanged_.insert(view->name);
    }
    co_await step([this] { return follow_in_views(); });
  }

  Erase of_saved(Rows columns, Timestamp ends_before) const {
    return {erase_.keys, ends_before, erase_.made_at, std::move(columns), window::SavedColumn::kFirstOfRow};
  }

  // Of the windows that `before` cuts in two, those that start before `from`.
  TimeRange cut_ends(const catalog::ViewDef& view, Timestamp from) const {
    from = std::min(from, erase_.before);
    if (from <= window::kUsableTime.begin) return lsm::kNoTime;
    const window::Windows windows(window::window_of(view.plan));
    return windows.trimmed({erase_.before + 1us, window::first_whole_end(windows, from)});
  }

  // The view's windows that start from this time on can be computed. It keeps that so.
  Task<Timestamp> hold_input(const catalog::ViewDef& view) {
    const catalog::Views::Ptr source = state_->views.find(view.source);
    if (!source) co_return view.whole_from(marks_.retained_from());
    const Timestamp computed_from = co_await hold_input(*source);
    const partition::RollupMark* rollup = marks_.rollups.of_view(source->plan_id());
    if (rollup == nullptr) co_return computed_from;
    const auto held = saved_holds_.find(rollup->saved_in);
    Timestamp first_end = held != saved_holds_.end() ? held->second->cutoff() : kEndOfTime;
    if (first_end == kEndOfTime) first_end = (co_await hold(rollup->saved_in)).retained_from();
    const window::Windows windows(window::window_of(source->plan));
    co_return std::min(computed_from, window::saved_from(windows, *rollup, first_end));
  }

  // A roll-up saves no restatement before those under it have, and they may be pausing.
  void note_recomputed(const catalog::ViewDef& view) {
    if (const catalog::Views::Ptr source = state_->views.find(view.source)) note_recomputed(*source);
    if (const partition::TablePtr saved_in = catalog::saved_windows_of(*state_, view.id))
      recomputed_.push_back(saved_in->id);
  }

  // A row of a window that is cut has a share that must stay, so it has to be computed again.
  Task<> check_cut(const Rollup& rollup) {
    const auto& [view, saved_in] = rollup;
    const std::optional<Rows> columns = window::saved_columns_of_hash_key(*state_, *view);
    const TimeRange without_records = cut_ends(*view, view->whole_from(marks_.retained_from()));
    if (!columns || window::is_empty(without_records) || without_records.begin > marks_.seal()) co_return;
    const TimeRange ends = cut_ends(*view, co_await hold_input(*view));
    if (ends != without_records) note_recomputed(*view);
    if (window::is_empty(ends)) co_return;

    const Timestamp first_kept = co_await window::first_saved_end(router_, saved_in->id);
    Timestamp end = std::max(ends.begin, first_kept);
    if (end < ends.end) {
      end = (co_await send_keys<ErasureCommand::Find>(context_, *saved_in, of_saved(*columns, ends.end),
                                                      TimeRange{end, ends.end}))
                .earliest;
    }
    if (end >= ends.end) co_return;
    const TimeRange cut = window::Windows(window::window_of(view->plan)).last_ending_by(end);
    const Timestamp safe = co_await end_of_indivisible();
    throw Error(
        sqlstate::kInvalidParameter,
        R"("before" cuts the window of "{}" from {} to {}, whose records have expired, so its rows cannot be divided; )"
        R"(nothing was erased: choose a time that cuts no such window, as any from {} on does, or leave "before" out)",
        view->name, as_text(cut.begin), as_text(cut.end), as_text(safe));
  }

  // Of the last window that check_cut() may refuse. An earlier edge can cut a window that overlaps, or one of
  // another roll-up.
  Task<Timestamp> end_of_indivisible() {
    Timestamp end = kBeginningOfTime;
    for (const auto& [view, saved_in] : rollups_of(*state_, table_->id)) {
      if (!window::saved_columns_of_hash_key(*state_, *view)) continue;
      if (const Timestamp from = co_await hold_input(*view); from > window::kUsableTime.begin)
        end = std::max(end, window::Windows(window::window_of(view->plan)).last_starting_by(from - 1us).end);
    }
    co_return end;
  }

  // A roll-up that is created meanwhile may have copied rows before they were blanked.
  Task<> follow_in_views() {
    TimeRange erased{kEndOfTime, std::min(restated_from_, erase_.before)};
    for (std::set<partition::TableId> seen; erased.end > window::kUsableTime.begin;) {
      std::vector<Rollup> rollups = rollups_of(*state_, table_->id);
      std::erase_if(rollups, [&](const Rollup& rollup) { return !seen.insert(rollup.saved_in->id).second; });
      if (rollups.empty()) break;
      co_await hold_saved_windows();
      for (const auto& [id, hold] : saved_holds_) hold->note_blanking();
      co_await for_each_index(context_.runtime(), rollups.size(), kPartitionsAtOnce, [&](size_t i) -> Task<> {
        const Timestamp first = co_await blank(rollups[i]);
        erased.begin = std::min(erased.begin, first);
        erased.end =
            std::max(erased.end, std::min(rollups[i].view->whole_from(restated_from_), erase_.before));
      });
      std::ignore = co_await context_.catalog.sync();
      state_ = context_.catalog.state();
    }
    const TimeRange cut = window::is_empty(erased) ? erased : TimeRange{erase_.before - 1us, erase_.before};
    co_await partition::note_erased_windows(router_, table_->id, erased, is_cutting_ ? cut : lsm::kNoTime);
    co_await partition::await_restatement(router_, table_->id);
  }

  // Returns the start of its first saved window, or kEndOfTime if it is not grouped by the key.
  Task<Timestamp> blank(const Rollup& rollup) {
    const auto& [view, saved_in] = rollup;
    const window::Windows windows(window::window_of(view->plan));
    const std::optional<Rows> columns = window::saved_columns_of_hash_key(*state_, *view);
    if (columns) {
      is_cutting_ |= !window::is_empty(cut_ends(*view, view->whole_from(restated_from_)));
      if (saved_in->rollup->had_pages)
        co_await window::await_rewriting(router_, context_.catalog, saved_in->id, {});
      co_await erase_in<Erase>(*saved_in, of_saved(*columns, end_of_blanked(*view)));
    }
    const Timestamp end = co_await window::first_saved_end(router_, saved_in->id);
    const Timestamp start = end == kEndOfTime ? end : windows.last_ending_by(end).begin;
    const Timestamp lowered_from = lowered_from_.contains(view->id) ? lowered_from_[view->id] : kEndOfTime;
    const Timestamp fixed_before =
        std::min(view->whole_from(restated_from_), view->whole_from(erase_.before));
    if (!columns && start < std::min(fixed_before, lowered_from)) unchanged_.insert(view->name);
    // A row that stays may have had an erased record for a predecessor.
    if (view->reach > 0us && erase_.before < window::kUsableTime.end &&
        std::max(start, windows.first_ending_after(erase_.before).begin) < fixed_before)
      unchanged_.insert(view->name);
    co_return columns ? start : kEndOfTime;
  }

  void warn_of_frozen(Timestamp earliest) {
    const Timestamp frozen_before = table_->options.frozen_before.value_or(kBeginningOfTime);
    if (earliest >= frozen_before) return;
    std::set<std::string> names;
    for (const auto& [name, view] : state_->views) {
      if (view->table == table_->id) names.insert(name);
    }
    warnings_.push_back(
        fmt::format("frozen totals {}before {} lose the erased records, in: {}",
                    earliest > kBeginningOfTime ? fmt::format("from {} and ", as_text(earliest)) : "",
                    as_text(std::min(frozen_before, erase_.before)), fmt::join(names, ", ")));
  }

  Context context_;
  partition::Router& router_;
  partition::TablePtr table_;
  Erase erase_;
  DoubtfulRows doubtful_;
  std::shared_ptr<const catalog::State> state_ = context_.catalog.state();
  std::list<partition::RetentionHold> holds_;
  std::map<partition::TableId, std::unique_ptr<partition::ErasureHold>> saved_holds_;
  partition::ClockState marks_;
  Timestamp restated_from_ = kBeginningOfTime;  // Saved windows that start earlier do not follow the records.
  bool is_cutting_ = false;                     // One of those, in a roll-up by the key.
  // The roll-ups that must be saved while their sources' windows are held, each after those sources.
  std::vector<partition::TableId> recomputed_;
  std::map<uint32_t, Timestamp> lowered_from_;  // By the id of a total: its earlier windows stay as they are.
  std::map<uint32_t, Timestamp> ends_of_saved_rows_;  // By view.
  std::set<std::string> lowered_;
  std::set<std::string> unchanged_;
  uint64_t invalid_rows_ = 0;
  Positions last_rules_;
  std::vector<std::string> warnings_;
};

}  // namespace

Task<std::vector<std::string>> erase(Context context, partition::TablePtr table, Batch keys,
                                     std::optional<Timestamp> before, DoubtfulRows doubtful) {
  const auto [by_clocks, now] = co_await present_time(context, table->id);
  if (before > by_clocks + table->options.max_ahead)
    throw Error(sqlstate::kInvalidParameter, "\"before\" is further ahead than the table's max_ahead");
  if (!before && now < by_clocks) {
    throw Error(
        partition::kTimeInDoubt,
        "the cluster's clock has leapt from {} to {}, or the cluster was down meanwhile, so nothing was "
        R"(erased: give "before", or CALL confirm_time(time) first)",
        as_text(now), as_text(by_clocks));
  }
  if (keys.rows == 0) co_return {};
  keys = co_await offload(context.runtime(), Priority::kScan, [keys] { return distinct(keys); });
  Erasure erasure(context, table,
                  {keys, before.value_or(now), before == now ? now + 1us : now, table->hash_key}, doubtful);
  co_return co_await erasure.run();
}

Error undecided(const TableDef& table, uint64_t doubtful_rows) {
  return {sqlstate::kInvalidParameter,
          "{}_aside has invalid rows without a key that may be of an erased key or of another ({}), so "
          "nothing was "
          "erased: mend and send again those that you need, and add doubtful_rows => 'erase'; or add "
          "doubtful_rows "
          "=> 'keep' if none is of an erased key",
          table.name, doubtful_rows};
}

}  // namespace millrace::erasure
