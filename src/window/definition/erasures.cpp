#include "window/definition/erasures.h"

#include "catalog/model/rollups.h"
#include "catalog/model/stacked_views.h"
#include "window/definition/marks.h"
#include "window/definition/stacking.h"

namespace millrace::window {
namespace {

bool any_in_stack(const catalog::State& state, const catalog::ViewDef& view,
                  const std::function<bool(const catalog::ViewDef&)>& test) {
  return test(view) || std::ranges::any_of(catalog::views_under(state, view),
                                           [&](const catalog::Views::Ptr& source) { return test(*source); });
}

std::optional<Timestamp> settled_in(const View& view, const partition::ClockState& marks) {
  const partition::RollupMark* rollup = marks.rollups.of_view(view.def->plan_id());
  return rollup == nullptr ? std::nullopt : rollup->settled;
}

}  // namespace

bool shows_erasable_windows(const catalog::State& state, const catalog::ViewDef& view) {
  return any_in_stack(state, view, [&](const catalog::ViewDef& one) {
    return catalog::saved_windows_of(state, one.id) && is_grouped_by_hash_key(state, one);
  });
}

bool keeps_erased_shares(const catalog::State& state, const catalog::ViewDef& view) {
  return view.source != 0 && shows_erasable_windows(state, view) && !is_grouped_by_hash_key(state, view);
}

TimeRange unsettled_ends(const Context& context, const View& view, const partition::ClockState& marks) {
  const std::optional<Timestamp> settled = settled_in(view, marks);
  if (settled <= kBeginningOfTime || !keeps_erased_shares(*context.catalog.state(), *view.def)) return {};
  return {.begin = *settled + 1us};
}

EndSet unsettled_by(std::span<const partition::Change> pending, const Context& context, const View& view,
                    const partition::ClockState& marks) {
  const std::optional<partition::Change> refill = marks.restatements.refilling(pending, marks.cutoff);
  if (!refill || !keeps_erased_shares(*context.catalog.state(), *view.def)) return {};
  return outdated_by({&*refill, 1}, view);
}

EndSet outdated_by_erasures(const Context& context, const View& view, const partition::ClockState& marks,
                            uint32_t number) {
  const partition::RestatementLog& log = marks.restatements;
  const std::shared_ptr<const catalog::State> state = context.catalog.state();
  if (log.erased_windows.last() <= number || !shows_erasable_windows(*state, *view.def)) return {};
  EndSet erased = outdated_by(log.erased_windows.after(number), view);
  if (!is_grouped_by_hash_key(*state, *view.def)) {
    // Before layout 7, nothing tells whether a total that has lost records has any left.
    const std::optional<Timestamp> settled = settled_in(view, marks);
    return erased.within({.begin = settled ? *settled + 1us : first_whole_end(view.windows, marks.cutoff)});
  }
  // In a top, another key takes the erased one's place.
  const auto has_stacked_top = [](const catalog::ViewDef& one) {
    return one.source != 0 && parse_plan(one.plan).top;
  };
  if (any_in_stack(*state, *view.def, has_stacked_top)) return erased;
  return outdated_by(log.cut_windows.after(number), view);
}

Error without_values(const Error& error) {
  return {error.code(), "a saved window has failed, and an erasure has removed the details"};
}

}  // namespace millrace::window
