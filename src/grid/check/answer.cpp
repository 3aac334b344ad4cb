#include "grid/check/answer.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <utility>

#include "base/error.h"

namespace millrace::grid {
namespace {

int64_t key_value(Col column, simdjson::dom::element cell) {
  if (cell.is_null()) return kNull;
  if (!cell.is_string()) return cell.get_int64();
  const std::string_view text = cell;
  if (column == kTs) return time_of(text);
  if (column == kMeter) return std::stoll(std::string(text.substr(kMeterPrefix.size())));
  if (column == kTariff) return std::ranges::find(kTariffs, text) - kTariffs.begin();
  return std::ranges::find(kStatuses, text) - kStatuses.begin();
}

bool agree(double a, double b) {
  return std::isnan(a) ? std::isnan(b) : std::abs(a - b) <= 1e-14 * std::abs(b);
}

std::string key_text(GroupKey key) {
  return fmt::format("{} (as two keys: {}, {})", static_cast<int64_t>(key) - 1,
                     static_cast<int64_t>(key >> 23) - 1, static_cast<int64_t>(key % (1 << 23)) - 1);
}

using Row = std::span<const double>;
using RowsByKey = boost::unordered_flat_map<GroupKey, Row>;

Row row_of(const Answer& answer, size_t i, size_t width) {
  return Row(answer.values).subspan(i * width, width);
}

RowsByKey rows_of(const Answer& answer, size_t width) {
  RowsByKey rows(answer.keys.size());
  for (size_t i = 0; i < answer.keys.size(); ++i) rows.emplace(answer.keys[i], row_of(answer, i, width));
  return rows;
}

std::string stray(GroupKey key) {
  return fmt::format("group {} is repeated or should not be there", key_text(key));
}

std::string missing(const RowsByKey& rows) {
  if (rows.empty()) return {};
  return fmt::format("{} groups are missing, such as {}", rows.size(), key_text(rows.begin()->first));
}

// As records are added, NULL becomes a value, and all but averages move one way, since no value is negative.
bool is_between(Aggregate::Function function, double first, double value, double last) {
  if (agree(value, first) || agree(value, last)) return true;
  if (std::isnan(value) || std::isnan(last)) return false;
  if (function == Aggregate::kAvg) return first != last;
  return function == Aggregate::kMin ? value > last && !(value > first) : value < last && !(value < first);
}

}  // namespace

GroupKey key_of(const Query& query, std::span<const simdjson::dom::element> cells) {
  if (cells.size() < query.keys.size()) throw Error(sqlstate::kInternal, "a row lacks a key");
  GroupKey key = 0;
  for (size_t i = 0; i < query.keys.size(); ++i)
    key = extend_key(key, key_value(query.keys[i].column, cells[i]));
  return key;
}

void Answer::patch(const Answer& changed, std::span<const GroupKey> removed, size_t values_per_row) {
  RowsByKey gone = rows_of(changed, values_per_row);
  for (const GroupKey key : removed) gone[key] = {};
  const Answer old = std::exchange(*this, changed);
  for (size_t i = 0; i < old.keys.size(); ++i) {
    if (gone.contains(old.keys[i])) continue;
    keys.push_back(old.keys[i]);
    std::ranges::copy(row_of(old, i, values_per_row), std::back_inserter(values));
  }
}

void Answer::add_row(const Query& query, std::span<const simdjson::dom::element> cells) {
  if (cells.size() != query.keys.size() + query.aggregates.size()) {
    throw Error(sqlstate::kInternal, "a row has {} columns after its window", cells.size());
  }
  keys.push_back(key_of(query, cells));
  for (const simdjson::dom::element cell : cells.subspan(query.keys.size())) {
    values.push_back(cell.is_null() ? std::nan("") : cell.get_double().value());
  }
}

std::string difference(const Answer& received, const Answer& expected, size_t values_per_row) {
  RowsByKey unmatched = rows_of(expected, values_per_row);
  for (size_t i = 0; i < received.keys.size(); ++i) {
    const Row row = row_of(received, i, values_per_row);
    const auto found = unmatched.find(received.keys[i]);
    if (found == unmatched.end()) return stray(received.keys[i]);
    if (!std::ranges::equal(row, found->second, agree)) {
      return fmt::format("group {} is {} and should be {}", key_text(received.keys[i]), row, found->second);
    }
    unmatched.erase(found);
  }
  return missing(unmatched);
}

std::string excess(const Answer& received, const Question& question, const Answer& surely,
                   const Answer& possibly) {
  const std::vector<Aggregate>& aggregates = question.query.aggregates;
  RowsByKey required = rows_of(surely, aggregates.size());
  RowsByKey allowed = rows_of(possibly, aggregates.size());
  const std::vector<double> nothing(aggregates.size(), std::nan(""));
  for (size_t i = 0; i < received.keys.size(); ++i) {
    const GroupKey key = received.keys[i];
    if (!allowed.contains(key)) return stray(key);
    const Row row = row_of(received, i, aggregates.size());
    const Row first = required.contains(key) ? required[key] : nothing;
    for (size_t value = 0; value < row.size(); ++value) {
      if (is_between(aggregates[value].function, first[value], row[value], allowed[key][value])) continue;
      return fmt::format("group {} is {} and should be between {} and {}", key_text(key), row, first,
                         allowed[key]);
    }
    required.erase(key);
    allowed.erase(key);
  }
  if (received.keys.size() == question.rows_max) {  // The rest lost to its last row.
    const double last = row_of(received, question.rows_max - 1, aggregates.size()).front();
    erase_if(required, [&](const auto& group) { return !(group.second.front() > last); });
  }
  return missing(required);
}

}  // namespace millrace::grid
