#include "grid/check/answer.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>

#include "base/error.h"

namespace millrace::grid {
namespace {

int64_t key_value(Col column, simdjson::dom::element cell) {
  if (cell.is_null()) return kNull;
  if (!cell.is_string()) return cell.get_int64();
  const std::string_view text = cell;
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

}  // namespace

void Answer::add_row(const Query& query, std::span<const simdjson::dom::element> cells) {
  if (cells.size() != query.keys.size() + query.aggregates.size()) {
    throw Error(sqlstate::kInternal, "a row has {} columns after its window", cells.size());
  }
  GroupKey key = 0;
  for (size_t i = 0; i < query.keys.size(); ++i)
    key = extend_key(key, key_value(query.keys[i].column, cells[i]));
  keys.push_back(key);
  for (const simdjson::dom::element cell : cells.subspan(query.keys.size())) {
    values.push_back(cell.is_null() ? std::nan("") : cell.get_double().value());
  }
}

std::string difference(const Answer& received, const Answer& expected, size_t values_per_row) {
  const auto row = [&](const Answer& answer, size_t i) {
    return std::span(answer.values).subspan(i * values_per_row, values_per_row);
  };
  boost::unordered_flat_map<GroupKey, size_t> unmatched(expected.keys.size());
  for (size_t i = 0; i < expected.keys.size(); ++i) unmatched.emplace(expected.keys[i], i);
  for (size_t i = 0; i < received.keys.size(); ++i) {
    const auto found = unmatched.find(received.keys[i]);
    if (found == unmatched.end())
      return fmt::format("group {} is repeated or should not be there", key_text(received.keys[i]));
    if (!std::ranges::equal(row(received, i), row(expected, found->second), agree)) {
      return fmt::format("group {} is {} and should be {}", key_text(received.keys[i]), row(received, i),
                         row(expected, found->second));
    }
    unmatched.erase(found);
  }
  if (unmatched.empty()) return {};
  return fmt::format("{} of {} groups are missing, such as {}", unmatched.size(), expected.keys.size(),
                     key_text(unmatched.begin()->first));
}

}  // namespace millrace::grid
