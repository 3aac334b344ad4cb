#include "window/source/stretches.h"

#include <numeric>

#include "lsm/background/merge_policy.h"

namespace millrace::window {
namespace {

// Each divides the next, so a stretch lies within one file or has whole ones.
constexpr auto kSpans = std::to_array<Duration>({250ms, 1s, 5s, 15s, 1min, 5min, lsm::kBucketWidths[0], 30min,
                                                 lsm::kBucketWidths[1], 6h, lsm::kBucketWidths[2], 4 * 24h,
                                                 16 * 24h, 64 * 24h, 256 * 24h, 1024 * 24h, 4096 * 24h});
static_assert(std::ranges::adjacent_find(kSpans, [](Duration a, Duration b) { return b % a != 0s; }) ==
              kSpans.end());

// A busy partition's files are no longer than this, so records limit only longer stretches.
constexpr Duration kBusyFileSpan = lsm::kBucketWidths[1];
constexpr Duration kFirstSpanMin = 1min;
constexpr int kFirstPanes = 6;
constexpr size_t kWaitMax = 16;
// Of one reply.
constexpr double kBytesMax = 64 << 20;
constexpr double kPanesMax = 7200;
constexpr double kRecordsPerPartitionMax = 1 << 24;

Duration span_within(Duration most) {
  return *(std::upper_bound(kSpans.begin() + 1, kSpans.end(), most) - 1);
}

Duration pane_width_of(const PaneSet& set) {
  int64_t width = 0;
  for (const WindowSpec& window : set.def.windows) width = std::gcd(width, window.grain().count());
  return width > 0 ? Duration(width) : kSpans.back();
}

}  // namespace

Stretches::Stretches(const PaneSet& set)
    : pane_width_(pane_width_of(set)),
      span_(span_within(std::clamp<Duration>(kFirstPanes * pane_width_, kFirstSpanMin, kBusyFileSpan))) {}

TimeRange Stretches::first_of(TimeRange range) const {
  return range.end - span_ <= range.begin ? range
                                          : TimeRange{range.begin, floor_to(range.begin + span_, span_)};
}

void Stretches::note_reply(TimeRange stretch, const PanesFound& found, size_t partitions) {
  if (replies_to_wait_ > 0) --replies_to_wait_;
  if (replies_to_wait_ > 0) return;
  double records = 0;
  std::set<Timestamp> starts;
  for (const PackedPane& pane : found.panes) {
    records += static_cast<double>(pane.records) / static_cast<double>(std::max<size_t>(partitions, 1));
    starts.insert(pane.range.begin);
  }
  const std::chrono::duration<double> length = stretch.end - stretch.begin;
  const auto fits = [&](Duration span) {
    const double more_panes = span / std::max<std::chrono::duration<double>>(length, pane_width_);
    return more_panes * static_cast<double>(found.bytes()) <= kBytesMax &&
           more_panes * static_cast<double>(starts.size()) <= kPanesMax &&
           (span <= kBusyFileSpan || span / length * records <= kRecordsPerPartitionMax);
  };
  // Little can be told from an empty stretch, or of a far longer one.
  const bool may_leap = records > 0 && next_wait_ == 1;
  const Duration reach = std::max<Duration>(5 * std::min(span_, 2 * (stretch.end - stretch.begin)),
                                            may_leap ? kBusyFileSpan : 0s);
  for (const Duration span : kSpans) {
    if (span > span_ && span <= reach && fits(span)) span_ = span;
  }
}

bool Stretches::note_too_much(TimeRange stretch) {
  const Duration length = std::min(stretch.end - stretch.begin, span_);
  replies_to_wait_ = std::exchange(next_wait_, std::min(2 * next_wait_, kWaitMax));
  span_ = span_within(length / 3);
  return length / 3 >= kSpans[0];
}

}  // namespace millrace::window
