#include "grid/load/pace.h"

#include <span>

namespace millrace::grid {

RequestPlan::RequestPlan(const Workload& workload, const Pace& pace, int feed,
                         std::span<const Scheduled> owed)
    : pace_(pace),
      queue_(workload, feed, static_cast<int64_t>(pace.options.speed * pace.options.tick_ms * kMillisecond),
             owed),
      stagger_(pace.options.tick_ms * kMillisecond * feed / workload.options().feeds),
      taken_{.feed = feed} {}

std::optional<RequestPlan::Request> RequestPlan::next() {
  constexpr size_t kCatchUpRows = 20'000;
  std::vector<Delivery>& rows = taken_.deliveries;
  if (handed_out_ == rows.size()) {
    rows.clear();
    handed_out_ = 0;
    while (rows.empty() && !queue_.done()) {
      queue_.take_tick(rows);
      taken_.due = due();
    }
    const Duration tick(pace_.options.tick_ms * kMillisecond);
    while (!queue_.done() && rows.size() < kCatchUpRows && due() + tick <= now()) queue_.take_tick(rows);
    if (rows.empty()) return std::nullopt;
  }
  const auto part = std::span(rows)
                        .subspan(handed_out_)
                        .first(std::min(rows.size() - handed_out_, pace_.options.request_rows_max));
  handed_out_ += part.size();
  return Request{{part.begin(), part.end()}, taken_.due, taken_.feed, past_outage(taken_.due)};
}

Instant RequestPlan::past_outage(Instant due) const {
  const PaceOptions& options = pace_.options;
  if (!options.has_outage(taken_.feed) || due < pace_.after(options.outage_at_seconds)) return due;
  return std::max(due, pace_.after(options.outage_at_seconds + options.outage_seconds));
}

}  // namespace millrace::grid
