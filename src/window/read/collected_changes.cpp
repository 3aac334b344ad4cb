#include "window/read/collected_changes.h"

#include "window/definition/attribute.h"
#include "window/definition/marks.h"
#include "window/definition/stacking.h"
#include "window/definition/variants.h"
#include "window/read/records.h"
#include "window/sharing/sharing.h"
#include "window/source/survey.h"

namespace millrace::window {
namespace {

constexpr Duration kPatience = 4s;
constexpr uint32_t kAll = Head::kNoStates - 1;

// A record keeps its primary key.
bool can_change_groups(const ViewPlan& plan, const partition::TableDef& table) {
  const auto is_fixed = [&](uint32_t column) { return std::ranges::count(table.key, column) > 0; };
  return std::ranges::any_of(plan.keys, [&](const expr::Expr& key) {
    return has_attributes(key) || !std::ranges::all_of(expr::columns_used(key), is_fixed);
  });
}

// Whether the records that join one key's colocated rows can be in several groups, as with a meter's
// channels.
bool divides_hash_keys(const ViewPlan& plan, const partition::TableDef& table) {
  const auto is_hashed = [&](uint32_t column) { return std::ranges::count(table.hash_key, column) > 0; };
  return std::ranges::any_of(plan.keys, [&](const expr::Expr& key) {
    return !std::ranges::all_of(expr::columns_used(key), is_hashed);
  });
}

uint64_t records_in(std::span<const PackedPane> panes, TimeRange window) {
  uint64_t records = 0;
  for (const PackedPane& pane : panes) records += pane.range.overlaps(window) ? pane.records : 0;
  return records;
}

}  // namespace

Task<std::vector<PanesFound>> pull_changes(const Context& context, SharedPaneSet set, TimeRange range,
                                           std::vector<std::optional<ChangesWanted>> kinds,
                                           const partition::ClockState& marks, const PinnedRead* pin) {
  const partition::TablePtr table = context.router.table(set->def.table);
  const partition::ReadLevel level{.confirmed = true, .restated = marks.restatements_done()};
  Pull request{{table->id, PullTerms::Purpose::kOnce, {}, level, Priority::kScan}};
  if (pin != nullptr) pin->apply_to(request.terms);
  for (const std::optional<ChangesWanted>& kind : kinds)
    request.sets.push_back({.set = set, .range = range, .changes = kind});
  Pulled pulled = co_await pull(context, std::move(request), table->partition_ids(), kPatience);
  if (!pulled.missing.empty())
    throw unreachable(context.router, table->id, pulled.missing, pulled.lacked_dimension);
  if (!pulled.is_consistent || set->whole_from(pulled.cutoff) > range.begin)
    throw Error(sqlstate::kUnavailable, "table \"{}\" has lost records meanwhile", table->name);
  co_return std::move(pulled.sets);
}

CollectedChanges::CollectedChanges(const Context& context, SharedView view, uint32_t after,
                                   std::shared_ptr<const PinnedRead> pin)
    : context_(context),
      view_(std::move(view)),
      pin_(std::move(pin)),
      after_(after),
      through_(after),
      charge_(context) {}

Task<> CollectedChanges::collect(partition::ClockState marks) {
  const uint32_t done = marks.restatements_done();
  if (done > through_)
    co_await add(changed_after(through_, marks).ends(ChangedWindows::kLogged), done, marks);
}

Task<> CollectedChanges::collect_all(TimeRange ends, partition::ClockState marks) {
  EndSet altered;
  altered.add(ends);
  co_await add(std::move(altered), kAll, marks);
}

bool CollectedChanges::has_pending() const { return through_ == kAll; }

Task<std::set<TimeRange>> CollectedChanges::find_later_moves(std::vector<TimeRange> windows,
                                                             partition::ClockState marks) const {
  if (windows.empty()) co_return {};
  const partition::TablePtr table = context_.router.table(view_->table());
  const bool can_move = view_->def->reach > 0us || can_change_groups(states_view_->plan, *table);
  if (!can_move && view_->def->dimensions.empty()) co_return {};
  // Pending changes have no number of their own, so only their count tells the later ones apart.
  const std::vector<PanesFound> found = co_await pull_changes(
      context_, set_,
      intersection(hull(windows.front(), windows.back()), {.begin = view_->def->whole_from(marks.cutoff)}),
      {ChangesWanted{.after = has_pending() ? after_ : through_, .removed = true}}, marks, pin_.get());
  const PanesFound& later = found.front();
  // After a change of a key's colocated rows, one of its groups would join the new rows and another the old.
  const bool needs_one_moment =
      can_move || (later.changes.stamp.is_mixed && divides_hash_keys(states_view_->plan, *table));
  std::erase_if(windows, [&](TimeRange window) {
    return !later.is_too_much && !later.changes.marked.overlaps(window) &&
           (!needs_one_moment ||
            records_in(later.panes, window) == (has_pending() ? records_in(removed(), window) : 0));
  });
  co_return {windows.begin(), windows.end()};
}

ChangedWindows CollectedChanges::changed_after(uint32_t restated, const partition::ClockState& marks) const {
  return changed_windows(*context_.catalog.state(), *view_, marks, {restated}, Copy::kSaved);
}

Task<> CollectedChanges::add(EndSet altered, uint32_t through, const partition::ClockState& marks) {
  const Windows& windows = view_->windows;
  const ChangedWindows changed = changed_after(through_, marks);
  const Timestamp first_whole = first_whole_end(windows, input_cutoff(context_, *view_, marks));
  altered = altered.within({.begin = std::max(first_whole, view_->def->whole_from(marks.cutoff) + 1us)});
  unknown_.merge(changed.ends(~ChangedWindows::kLogged));
  bool is_known = !view_->ranking && !view_->depends_on_window && !changed.has_new_meaning;
  if (is_known && !altered.empty() && !set_) {
    states_view_ = view_->is_stacked() ? groups_of_records(context_, *view_)
                                       : only_states(*view_, *context_.router.table(view_->table()));
    is_known = states_view_ != nullptr;
    if (is_known) set_ = unshared(states_view_);
  }
  if (is_known && !altered.empty()) {
    std::vector<PanesFound> found = co_await pull_changes(
        context_, set_,
        intersection(windows.covered_by(altered.hull()), {.begin = view_->def->whole_from(marks.cutoff)}),
        {ChangesWanted{through_, through}, ChangesWanted{through_, through, true}}, marks, pin_.get());
    size_t cells = 0;
    size_t bytes = 0;
    for (size_t kind = 0; kind < panes_.size(); ++kind) {
      std::ranges::copy(panes_[kind], std::back_inserter(found[kind].panes));
      for (const PackedPane& pane : found[kind].panes) {
        cells += pane.cell_count;
        bytes += pane.memory_bytes();
      }
    }
    // They are unpacked to be joined, and again to be applied.
    charge_.set(2 * (bytes + cells * set_->cell_bytes));
    is_known = cells <= kCellsMax && !charge_.is_excessive() &&
               std::ranges::none_of(found, &PanesFound::is_too_much);
    if (is_known) {
      panes_ = co_await offload(context_.runtime, Priority::kScan, [set = set_, found] {
        return std::array{combined(set, found[0].panes), combined(set, found[1].panes)};
      });
      std::vector<partition::Change> unlogged;
      for (const PanesFound& some : found) {
        for (const TimeRange times : some.changes.marked.list) unlogged.push_back({times, marks.seal()});
      }
      unknown_.merge(changed_windows(*view_, unlogged, Copy::kSaved).ends());
    }
  }
  if (!is_known) {
    unknown_ = changed_after(after_, marks).ends();
    unknown_.merge(altered);
    panes_ = {};
    charge_.set(0);
  }
  through_ = through;
}

}  // namespace millrace::window
