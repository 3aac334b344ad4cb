#include "format/readers/repeated_hour.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.h"

namespace millrace::format {
namespace {

// Meters' clocks jitter.
bool are_alike(float a, float b) { return std::min(a, b) > 0 && std::max(a, b) <= 1.2F * std::min(a, b); }

void count_up(uint8_t& rows) { rows = std::min(rows + 1, 3); }

}  // namespace

void RepeatedHour::note_series(uint64_t series, bool is_new) {
  order_.interleaved |= std::exchange(order_.last_series, series) != series && !is_new;
  rows_far_after_ = 0;
}

void RepeatedHour::add_before(uint64_t series, int64_t position) {
  order_.broken |= order_.last.has_value();
  const auto known = series_.find(series);
  if (known != series_.end() && known->second.first_rows > 0) {
    known->second.flawed = true;
    ++disorders_;
  } else if (is_close_before(position, length_) && series_.size() < kSeriesMax) {
    note_series(series, known == series_.end());
    series_[series].last = position;
  }
}

void RepeatedHour::add_within(uint64_t row, uint64_t series, uint32_t line, int64_t position,
                              bool comes_from_after) {
  const auto [entry, is_new] = series_.try_emplace(series);
  if (series_.size() > kSeriesMax) {
    throw Error(sqlstate::kLimitExceeded,
                "over {} series pass through an hour that comes twice; split the input by key", kSeriesMax);
  }
  const auto number = static_cast<uint32_t>(row - first_row_);
  follow_order(number, series, position);
  note_series(series, is_new);
  Series& known = entry->second;
  known.has_inner_row |= position < length_;
  known.went_back |=
      known.first_rows > 0 && position < known.last && is_quick(position + length_ - known.last);
  known.went_back &= !known.has_end_row;
  known.has_end_row |= position == length_;
  if (known.closed) {
    known.flawed = true;
    disorders_ += position < length_ ? 1 : 0;
    return;
  }
  disorders_ += comes_from_after && !known.flawed ? 1 : 0;
  known.flawed |= comes_from_after;
  if (known.first_rows > 0) {
    step(known, number, position);
    known.turns_at_a_copy |= known.turn_row == number && line == known.last_line;
  } else {
    ++open_series_;
    known.first_rows = 1;
    known.peak_row = number;
    if (!is_new) known.step_in = static_cast<float>(position - known.last);
  }
  known.last = position;
  known.last_line = line;
  if (known.second_rows > 0 && position == length_) close(known);
}

void RepeatedHour::follow_order(uint32_t row, uint64_t series, int64_t position) {
  order_.broken |= order_.has_left;
  const int64_t last = std::exchange(order_.last, position).value_or(position);
  if (position < last) {
    ++order_.turns;
    order_.turn_row = row;
    order_.turns_quickly = is_quick(position + length_ - last);
  } else if (position > last && series != order_.last_series) {
    ++order_.handovers[order_.turns > 0 ? 1 : 0];
  }
}

void RepeatedHour::step(Series& series, uint32_t row, int64_t position) {
  int64_t distance = position - series.last;
  if (series.second_rows > 0) {
    series.flawed |= distance <= 0;
    disorders_ += distance < 0 ? 1 : 0;
    if (series.second_rows == 1) series.overlaps &= position <= series.peak;
    count_up(series.second_rows);
  } else if (distance > 0) {
    series.peak = series.last;  // Until the turn, it is the one before the last.
    series.peak_row = row;
    count_up(series.first_rows);
  } else {
    distance += length_;
    series.flawed |= distance == 0;
    series.overlaps = series.first_rows > 1 && position <= series.peak;
    series.turns_quickly = is_quick(distance);
    series.peak = series.last;
    series.turn_row = row;
    series.second_rows = 1;
  }
  const auto size = static_cast<float>(distance);
  series.step_min = series.step_max == 0 ? size : std::min(series.step_min, size);
  series.step_max = std::max(series.step_max, size);
}

void RepeatedHour::add_after(uint64_t series, int64_t position) {
  order_.has_left |= order_.last.has_value();
  rows_far_after_ = position > 2 * length_ ? rows_far_after_ + 1 : 0;
  const auto known = series_.find(series);
  if (known == series_.end() || known->second.first_rows == 0 || known->second.closed) return;
  Series& left = known->second;
  left.leaves_in_step = are_alike(static_cast<float>(position - left.last), left.step_max);
  close(left);
}

void RepeatedHour::close(Series& series) {
  series.closed = true;
  --open_series_;
}

bool RepeatedHour::is_proven(const Series& series) const {
  if (series.flawed || series.second_rows == 0 || !series.has_inner_row) return false;
  // No row could be taken out to leave a single pass.
  if (series.overlaps && series.second_rows > 1 && series.turns_quickly) return half_in_order_;
  if (!mostly_in_order_ || (series.peak == length_ && series.last != length_)) return false;
  // Otherwise the rows must be evenly spaced, for at least two steps.
  const bool has_two_steps = series.first_rows + series.second_rows > 2 || series.leaves_in_step ||
                             are_alike(series.step_in, series.step_min);
  if (!has_two_steps || !are_alike(series.step_min, series.step_max)) return false;
  // Three half-hourly times read the same backwards, so only a row outside the hour shows their direction.
  const bool is_symmetric = series.first_rows + series.second_rows == 3 &&
                            are_alike(series.step_min, static_cast<float>(length_) / 2);
  if (series.turns_quickly) return !is_symmetric || series.step_in > 0 || series.closed;
  // Two hourly rows differ only in their place, and look like one that was repeated. If their values are
  // equal too, the other series must show that the hour comes twice between them.
  const bool are_neighbours = series.turn_row == series.peak_row + 1;
  const bool is_repeat =
      series.turns_at_a_copy ? are_neighbours || !has_unlike_passes_ : are_neighbours && order_.interleaved;
  return are_alike(series.step_min, static_cast<float>(length_)) && !is_repeat;
}

void RepeatedHour::settle(Habits& habits) {
  constexpr uint32_t kHandoversMin = 5;
  habits.series += series_.size();
  habits.disorders += disorders_;
  mostly_in_order_ = habits.disorders * 10 <= habits.series;
  half_in_order_ = habits.disorders * 2 <= habits.series;
  has_unlike_passes_ = std::ranges::any_of(series_ | std::views::values, [this](const Series& series) {
    return !series.turns_at_a_copy && is_proven(series);
  });
  uint32_t first_until = 0;
  uint32_t second_from = UINT32_MAX;
  for (const Series& series : series_ | std::views::values) {
    if (!is_proven(series)) continue;
    habits.has_interval_ends |= series.peak == length_;
    first_until = std::max(first_until, series.peak_row);
    second_from = std::min(second_from, series.turn_row);
  }
  has_interval_ends_ = habits.has_interval_ends;
  // Input in the order of its series can look like input in the order of time, unless they take turns.
  const bool is_witnessed = second_from != UINT32_MAX && order_.interleaved;
  if (order_.broken || order_.turns > 1 || first_until >= second_from) return;
  if (order_.turns == 0) {
    if (is_witnessed) change_between_ = {first_until, second_from};
  } else if (first_until < order_.turn_row && order_.turn_row <= second_from &&
             (is_witnessed ||
              (order_.turns_quickly && std::ranges::min(order_.handovers) >= kHandoversMin))) {
    change_between_ = {order_.turn_row - 1, order_.turn_row};
  }
}

std::optional<Pass> RepeatedHour::pass_of(uint64_t row, uint64_t series, int64_t position) const {
  const Series& known = series_.at(series);
  const auto number = static_cast<uint32_t>(row - first_row_);
  if (is_proven(known)) return number < known.turn_row ? Pass::kFirst : Pass::kSecond;
  if (change_between_ && !known.flawed) {
    const auto [first_until, second_from] = *change_between_;
    if (known.second_rows > 0 && (known.peak_row > first_until || known.turn_row < second_from))
      return std::nullopt;
    if (number <= first_until) return Pass::kFirst;
    if (number >= second_from) return Pass::kSecond;
  }
  if (position == length_ && known.went_back && !has_interval_ends_) return Pass::kSecond;
  // The end of the hour is an ordinary time in a series that skips the hour, unless something says that it
  // may be the end of an interval. But the input must show that its second pass is not still to come.
  const bool is_ordinary = !known.has_inner_row && known.second_rows == 0 && !has_interval_ends_ &&
                           (order_.has_left || has_unlike_passes_);
  return is_ordinary ? std::optional(Pass::kSecond) : std::nullopt;
}

}  // namespace millrace::format
