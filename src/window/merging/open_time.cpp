#include "window/merging/open_time.h"

#include <xxhash.h>

#include "base/finalized.h"

namespace millrace::window {

ReadMarks ReadMarks::of(const partition::ClockReading& clock, Duration lateness) {
  // A feed's progress goes by the median of its last second, so about half of those records are earlier.
  constexpr Duration kMargin = 1s;
  // Behind the fastest feed. Or one that is silent would leave all the others' records to the next seal.
  constexpr Duration kLagMax = 10s;
  // A partition's leader of the last release would log no open changes.
  if (!is_finalized() || clock.marks.seal() == kBeginningOfTime || !clock.event_time) return {};
  // Stated progress has no lateness taken off, and may be just behind the records.
  const Timestamp fastest = *clock.event_time;
  const Timestamp slowest = std::min(clock.marks.seal() + lateness, fastest);
  return {floor_to(std::max(slowest, fastest - kLagMax) - kMargin, kReadStep),
          floor_to(slowest - kMargin, kReadStep)};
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

uint64_t OpenStatus::cuts_of(TimeRange window) const {
  uint64_t digest = 0;
  const Cut* last = nullptr;
  Timestamp end = window.begin;  // A shard may have dropped the later ones.
  const auto add = [&](const OpenPiece& piece) {
    end = std::clamp(piece.range.end, end, window.end);
    if (!piece.range.overlaps(window) || (last != nullptr && *last == piece.source.cut)) return;
    last = &piece.source.cut;
    const auto from = static_cast<uint64_t>(micros(std::max(piece.range.begin, window.begin)));
    for (const auto& [partition, place] : *last) {
      const std::array<uint64_t, 4> words{from, partition, place.doubted_in, place.index};
      digest = XXH3_64bits_withSeed(words.data(), sizeof words, digest);
    }
  };
  if (pieces) std::ranges::for_each(*pieces, add);
  if (tail) add(*tail);
  return digest + static_cast<uint64_t>(micros(end));
}

uint32_t OpenTime::restated() const {
  uint32_t least = tail_ ? tail_->source.restated : UINT32_MAX;
  for (const Part& piece : pieces_) least = std::min(least, piece.source.restated);
  return least;
}

bool OpenTime::has_one_cut() const {
  return std::ranges::all_of(pieces_,
                             [this](const Part& piece) { return piece.source.cut == sealed_.source.cut; });
}

bool OpenTime::has_one_version() const {
  return std::ranges::all_of(
      pieces_, [this](const Part& piece) { return piece.source.version == sealed_.source.version; });
}

OpenStatus OpenTime::status() const {
  OpenStatus status{pieces_.empty() ? OpenPanes{{end(), end()}}
                                    : OpenPanes{pieces_[0].range, pieces_[0].source.cut}};
  const auto add = [&versions = status.versions](const Part& part) {
    if (versions.empty() || versions.back().second != part.source.version)
      versions.emplace_back(part.range, part.source.version);
    versions.back().first.end = part.range.end;
  };
  if (!is_empty(sealed_.range)) add(sealed_);
  std::ranges::for_each(pieces_, add);
  if (tail_) add(*tail_);
  const auto pieces = std::make_shared<std::vector<Part>>(1, sealed_);
  pieces->insert(pieces->end(), pieces_.begin(), pieces_.end());
  status.pieces = pieces;
  if (tail_) status.tail = std::make_shared<Part>(*tail_);
  return status;
}

std::vector<OpenTime::Part> OpenTime::pieces_within(TimeRange time) const {
  std::vector<Part> some;
  for (const Part& piece : pieces_) {
    if (const TimeRange both = intersection(piece.range, time); !is_empty(both))
      some.push_back({both, piece.source});
  }
  return some;
}

std::vector<OpenPanes> OpenTime::held(TimeRange time) const {
  std::vector<OpenPanes> held;
  for (Part& piece : pieces_within(time)) held.push_back({piece.range, std::move(piece.source.cut)});
  return held;
}

TimeRange OpenTime::bring_up(const PaneSet& set, Timestamp seal, Timestamp through, Source source) {
  const Timestamp end_before = end();
  pieces_ = pieces_within({.begin = seal});
  if (through > seal) bring_up({seal, through}, source);
  sealed_ = {{.end = seal}, std::move(source)};
  return shorten_tail(set, end_before);
}

void OpenTime::bring_up(TimeRange time, Source source) {
  invariant(!pieces_.empty() && pieces_[0].range.begin <= time.begin && time.end <= end(),
            "a delta is of panes that are held");
  std::vector<Part> all = pieces_within({.end = time.begin});
  all.push_back({time, std::move(source)});
  std::ranges::move(pieces_within({.begin = time.end}), std::back_inserter(all));
  pieces_ = std::move(all);
}

TimeRange OpenTime::add_slice(const PaneSet& set, Timestamp through, Source source) {
  const Timestamp end_before = end();
  pieces_.push_back({{end_before, through}, std::move(source)});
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
  time = std::clamp(time, sealed_.range.end, end());
  tail_.reset();
  pieces_ = pieces_within({.end = time});
  return {.begin = time};
}

}  // namespace millrace::window
