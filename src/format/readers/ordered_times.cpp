#include "format/readers/ordered_times.h"

#include "format/parse.h"
#include "format/scan.h"

namespace millrace::format {

void OrderedTimes::note_side(ClockChange change, int64_t micros, absl::FunctionRef<uint64_t()> series) {
  if (micros < change.at - change.back_by) {
    if (!past_.empty()) past_.erase(series() ^ change.at);
  } else if (micros > change.at + change.back_by && micros <= change.at + 6 * change.back_by &&
             past_.size() < RepeatedHour::kSeriesMax) {
    past_.insert(series() ^ change.at);
  }
}

// A local time that is one of two has been parsed as the later.
std::optional<Doubt> OrderedTimes::observe(uint64_t row, absl::FunctionRef<std::string_view()> line,
                                           std::string_view text, int64_t micros,
                                           absl::FunctionRef<uint64_t()> series) {
  const std::optional<ClockChange>& near = changes_.near(micros);
  if (near && near->back_by > 0) note_side(*near, micros, series);
  if (near && near->back_by > 0 && (!open_ || open_->change.at != near->at) &&
      micros <= near->at + near->back_by &&
      RepeatedHour::is_close_before(micros - near->at + near->back_by, near->back_by)) {
    settle();
    open_ = {*near, {near->back_by, row}};
  }
  if (!open_) return std::nullopt;
  const auto [at, length] = open_->change;
  if (micros < at - length) {
    open_->rows.add_before(series(), micros - at + length);
  } else if (micros > at + length) {
    open_->rows.add_after(series(), micros - at);
    if (!open_->rows.is_open()) settle();
  } else if (micros >= at && is_local_time(text, values_)) {
    Doubt doubt{.row = row, .series = series(), .stretch = settled_stretches()};
    open_->rows.add_within(row, doubt.series, checksum(trim(line())), micros - at,
                           past_.contains(doubt.series ^ at));
    return doubt;
  }
  return std::nullopt;
}

void OrderedTimes::add_doubt(Doubt doubt) {
  open_->has_doubts = true;
  doubts_.push_back(std::move(doubt));
}

void OrderedTimes::settle() {
  if (open_ && open_->has_doubts) {
    open_->rows.settle(habits_);
    settled_bytes_ += open_->rows.memory_bytes();
    settled_.push_back(std::move(*open_));
  }
  open_.reset();
}

void OrderedTimes::forget_before(uint64_t stretch) {
  for (; forgotten_ < stretch; ++forgotten_) {
    settled_bytes_ -= settled_.front().rows.memory_bytes();
    settled_.pop_front();
  }
}

Result<int64_t> OrderedTimes::place(const Doubt& doubt, int64_t micros) {
  forget_before(doubt.stretch);
  const Stretch& stretch = settled_.front();
  if (const std::optional<Pass> pass =
          stretch.rows.pass_of(doubt.row, doubt.series, micros - stretch.change.at))
    return pass == Pass::kFirst ? micros - stretch.change.back_by : micros;
  return fail(kInvalidDatetime,
              "{} comes twice in {}, and the rows do not show which is meant: send both passes of the hour "
              "together, in order and without repeats, or write its times with their offsets{}",
              absl::FormatTime("%Y-%m-%d %H:%M:%E*S", absl::FromUnixMicros(micros), values_.zone),
              zone_name(values_.zone),
              conventions_.advise("for one of the two alone", "repeated_hour", "first or second"));
}

}  // namespace millrace::format
