#include "window/definition/former_edges.h"

#include "window/definition/demands.h"

namespace millrace::window {
namespace {

constexpr size_t kSpecsMax = 64;
// Windows that have no common edge within this many steps count as having none.
constexpr int kStepsMax = 256;

FormerWindows former_windows_of(const catalog::ViewDef& view, const WindowSpec& present) {
  if (view.replacement == 0) return {};
  if (!view.former_windows.empty()) {
    auto former = from_stored<FormerWindows>(view.former_windows);
    former.until = std::min(former.until, view.replacement - 1);  // It may be a draft's id.
    return former;
  }
  if (view.former_size == 0s || view.former_size == present.longest()) return {};
  const Duration size = std::min(view.former_size, WindowSpec::kSizeMax);
  return {{{size, size}}, view.replacement - 1, true};
}

bool tumbles(const Windows& windows) { return windows.spec().size == windows.spec().slide; }

// The nearest, which may be `time` itself.
std::optional<Timestamp> common_edge(std::span<const Windows> tiles, Timestamp time, bool goes_back) {
  for (int step = 0; step < kStepsMax && kUsableTime.contains(time); ++step) {
    const Timestamp tried = time;
    for (const Windows& windows : tiles) {
      time = goes_back ? std::min(time, windows.last_ending_by(tried).end)
                       : std::max(time, windows.first_ending_after(tried - 1us).end);
    }
    if (time == tried) return time;
  }
  return std::nullopt;
}

}  // namespace

void note_replaced(catalog::ViewDef& view, const catalog::ViewDef& old) {
  view.former_size = former_size_after(old);
  const WindowSpec before = window_of(old.plan);
  const bool differs = before != window_of(view.plan);
  FormerWindows former = former_windows_of(old, before);
  if (differs) {
    if (former.by_replacement.size() == kSpecsMax) former.by_replacement.erase(former.by_replacement.begin());
    former.by_replacement[former.specs.empty() ? 0 : former.until + 1] = before;
    std::erase(former.specs, before);
    if (former.specs.size() == kSpecsMax) former.specs.erase(former.specs.begin());
    former.specs.push_back(before);
    former.until = old.replacement;
    former.is_guessed = false;
  }
  view.former_windows = to_stored(former);
  view.replacement = old.replacement;  // So that the catalog can tell if another came between them.
}

FormerEdges::FormerEdges(const View& view) {
  const FormerWindows former = former_windows_of(*view.def, view.plan.window);
  if (former.specs.empty()) return;
  for (const WindowSpec& spec : former.specs) all_.emplace_back(spec);
  all_.push_back(view.windows);
  if (tumbles(view.windows)) std::ranges::copy_if(all_, std::back_inserter(tiles_), tumbles);
  by_replacement_ = former.by_replacement;
  until_ = former.until;
  is_guessed_ = former.is_guessed;
}

TimeRange FormerEdges::altered_by(partition::Change change) const {
  if (is_guessed_) change.times.end = std::min(change.times.end, kUsableTime.end) + all_[0].spec().size;
  TimeRange ends{kEndOfTime, kBeginningOfTime};
  for (const Windows& windows : all_) {
    const TimeRange shown = windows.spec().shown(ends_altered_by(change, windows));
    const Duration lag = all_.back().spec().lag();
    if (!is_empty(shown)) ends = hull(ends, {shown.begin + lag, shown.end + lag});
  }
  if (is_empty(ends)) return ends;
  return {common_edge(tiles_, ends.begin - 1us, true).value_or(kUsableTime.begin) + 1us,
          common_edge(tiles_, ends.end - 1us, false).value_or(kUsableTime.end) + 1us};
}

TimeRange FormerEdges::seam_at(Timestamp through) const {
  if (!tumble()) return {kEndOfTime, kEndOfTime};
  return {common_edge(tiles_, through, true).value_or(kUsableTime.begin) + 1us, through + 1us};
}

Timestamp FormerEdges::cut_by(Timestamp cutoff) const {
  if (cutoff <= kUsableTime.begin) return kBeginningOfTime;
  const Timestamp present = all_.back().last_starting_by(cutoff - 1us).end;
  if (is_guessed_) return present;
  const Timestamp either = std::max(present, all_[all_.size() - 2].last_starting_by(cutoff - 1us).end);
  return common_edge(tiles_, either, false).value_or(either);
}

std::optional<Timestamp> FormerEdges::first_former_edge(Timestamp cutoff, const Cursor& cursor) const {
  if (cutoff <= kUsableTime.begin || !tumble()) return std::nullopt;
  std::optional<Timestamp> edge = edge_in_periods(cutoff, cursor.former_periods);
  if (!edge) {
    const Timestamp end = all_[all_.size() - 2].last_starting_by(cutoff - 1us).end;
    edge = common_edge(std::span(tiles_).first(tiles_.size() - 1), std::max(end, cutoff), false);
  }
  return edge <= cursor.former_edges_through ? edge : std::nullopt;
}

// Nothing unless the windows from the cutoff on are all known, and tumble.
std::optional<Timestamp> FormerEdges::edge_in_periods(Timestamp cutoff,
                                                      std::span<const FormerPeriod> periods) const {
  std::optional<Timestamp> edge;
  for (const auto& [replacement, through] : std::views::reverse(periods)) {
    if (through < cutoff) break;
    const auto later = by_replacement_.upper_bound(replacement);
    if (later == by_replacement_.begin()) return std::nullopt;
    const Windows windows(std::prev(later)->second);
    if (!tumbles(windows)) return std::nullopt;
    if (const Timestamp end = windows.last_starting_by(cutoff - 1us).end; end <= through) edge = end;
  }
  return edge;
}

TimeRange FormerEdges::covered_by(TimeRange ends) const {
  TimeRange period{ends.begin - 1us, ends.end - 1us};
  for (const Windows& windows : all_) period.begin = std::min(period.begin, windows.covered_by(ends).begin);
  return period;
}

}  // namespace millrace::window
