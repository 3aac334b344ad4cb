#include "feed/pending_rows.h"

#include <algorithm>

namespace millrace::feed {
namespace {

constexpr TimeRange kNone{kEndOfTime, kBeginningOfTime};

// A time too late to be saved counts as the last that a range can hold.
TimeRange span_of(std::span<const int64_t> times, Timestamp from) {
  int64_t earliest = micros(kEndOfTime);
  int64_t latest = micros(kBeginningOfTime);
  for (const int64_t time : times) {
    if (time >= micros(from)) earliest = std::min(earliest, time);
    latest = std::max(latest, time);
  }
  latest = std::min(latest, micros(kEndOfTime) - 2);
  return earliest <= latest ? TimeRange{timestamp(earliest), timestamp(latest + 1)} : kNone;
}

}  // namespace

std::shared_ptr<void> PendingRows::add(Column event_times) { return keep({std::move(event_times)}); }

std::shared_ptr<void> PendingRows::add(TimeRange times) {
  times.end = std::min(times.end, kEndOfTime - 1us);
  return keep({.span = times, .has_only_span = true});
}

std::shared_ptr<void> PendingRows::keep(Part part) {
  std::erase_if(parts_, [](const std::weak_ptr<Part>& known) { return known.expired(); });
  auto kept = std::make_shared<Part>(std::move(part));
  parts_.push_back(kept);
  return kept;
}

std::optional<TimeRange> PendingRows::span_from(Timestamp watermark) {
  TimeRange all = kNone;
  for (const std::weak_ptr<Part>& known : parts_) {
    const std::shared_ptr<Part> part = known.lock();
    if (!part) continue;
    if (part->has_only_span) {
      part->span->begin = std::max(part->span->begin, watermark);
    } else if (!part->span || part->span->begin < watermark) {
      part->span = span_of(part->event_times.as<int64_t>(), watermark);
    }
    if (part->span->begin >= part->span->end) continue;
    all = {std::min(all.begin, part->span->begin), std::max(all.end, part->span->end)};
  }
  return all == kNone ? std::nullopt : std::optional(all);
}

}  // namespace millrace::feed
