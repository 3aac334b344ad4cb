#include "window/merging/open_time.h"

#include <xxhash.h>

#include "base/finalized.h"

namespace millrace::window {

Timestamp read_mark_of(const partition::ClockReading& clock, Duration lateness) {
  // A feed's progress goes by the median of its last second, so about half of those records are earlier.
  constexpr Duration kMargin = 1s;
  // Behind the fastest feed. Or one that is silent would leave all the others' records to the next seal.
  constexpr Duration kLagMax = 10s;
  // A partition's leader of the last release would log no open changes.
  if (!is_finalized() || clock.marks.seal() == kBeginningOfTime || !clock.event_time) return kBeginningOfTime;
  // Stated progress has no lateness taken off, and may be just behind the records.
  const Timestamp fastest = *clock.event_time;
  return floor_to(std::clamp(clock.marks.seal() + lateness, fastest - kLagMax, fastest) - kMargin, kReadStep);
}

TimeRange open_pane_at(const PaneSet& set, Timestamp time) {
  const Timestamp start = floor_to(time, kLivePaneMax);
  return intersection(set.between_edges(time), {start, start + kLivePaneMax});
}

OpenVersion OpenStatus::version_of(TimeRange window) const {
  std::optional<OpenVersion> all;
  for (const auto& [range, version] : versions) {
    if (!range.overlaps(window) || version == all) continue;
    if (!all) {
      all = version;
      continue;
    }
    all->is_torn |= version.is_torn || version.joined != all->joined;
    // Another shard has the same records only if its panes pass from one version to the other at this time.
    const std::array<uint64_t, 3> step{all->corrections, version.corrections,
                                       static_cast<uint64_t>(micros(range.begin))};
    all->corrections = XXH3_64bits(step.data(), sizeof step);
  }
  return all.value_or(OpenVersion{.is_torn = false});
}

OpenTime::OpenTime(OpenPanes current) : current_{current.range, {std::move(current.cut)}} {}

uint32_t OpenTime::restated() const {
  uint32_t least = tail_ ? tail_->source.restated : UINT32_MAX;
  for (const Part& slice : slices_) least = std::min(least, slice.source.restated);
  return least;
}

bool OpenTime::has_one_version() const {
  return std::ranges::all_of(
      slices_, [this](const Part& slice) { return slice.source.version == current_.source.version; });
}

OpenStatus OpenTime::status() const {
  OpenStatus status{{current_.range, is_empty(current_.range) ? Cut() : current_.source.cut}};
  if (current_.range.end > kBeginningOfTime)
    status.versions.emplace_back(TimeRange{.end = current_.range.end}, current_.source.version);
  for (const Part& slice : slices_) status.versions.emplace_back(slice.range, slice.source.version);
  if (tail_) status.versions.emplace_back(tail_->range, tail_->source.version);
  return status;
}

std::vector<OpenPanes> OpenTime::held() const {
  std::vector<OpenPanes> held;
  if (!is_empty(current_.range)) held.push_back({current_.range, current_.source.cut});
  for (const Part& slice : slices_) held.push_back({slice.range, slice.source.cut});
  return held;
}

TimeRange OpenTime::bring_up(const PaneSet& set, Timestamp seal, Timestamp through, Source source) {
  const Timestamp end_before = end();
  current_ = {{seal, std::max(seal, through)}, std::move(source)};
  std::erase_if(slices_, [&](const Part& slice) { return slice.range.end <= current_.range.end; });
  invariant(slices_.empty() || slices_.front().range.begin == current_.range.end, "open panes leave no gap");
  return shorten_tail(set, end_before);
}

TimeRange OpenTime::add_slice(const PaneSet& set, Timestamp through, Source source) {
  const Timestamp end_before = end();
  slices_.push_back({{end_before, through}, std::move(source)});
  return shorten_tail(set, end_before);
}

// Its panes are cut only at edges.
TimeRange OpenTime::shorten_tail(const PaneSet& set, Timestamp begin_before) {
  if (end() == begin_before) return kNothing;
  if (set.between_edges(end()).begin != end()) {
    tail_.reset();
    return {.begin = begin_before};
  }
  if (tail_) tail_->range.begin = end();
  return {begin_before, end()};
}

TimeRange OpenTime::add_tail(bool is_whole, Source source) {
  if (is_whole) {
    tail_ = {{.begin = end()}, std::move(source)};
    return tail_->range;
  }
  // The partitions that have not answered stay where they were.
  const size_t answered = source.cut.size();
  source.cut.merge(tail_.value().source.cut);
  if (source.cut.size() > answered) source.restated = tail_->source.restated;
  tail_->source = std::move(source);
  return kNothing;
}

TimeRange OpenTime::drop_from(Timestamp time) {
  time = std::clamp(time, current_.range.begin, end());
  tail_.reset();
  std::erase_if(slices_, [&](const Part& slice) { return slice.range.begin >= time; });
  (slices_.empty() ? current_ : slices_.back()).range.end = time;
  return {.begin = time};
}

}  // namespace millrace::window
