#include "query/bind/interval_ends.h"

#include <ranges>
#include <vector>

#include "query/parse/errors.h"

namespace millrace::query {

void IntervalEnds::note_alias(const std::string& alias, const std::string& column) {
  if (alias != column) aliases_.emplace(alias, column);
}

void IntervalEnds::note_window(const std::string& column) {
  windows_.merge(names_of(column));
  check();
}

void IntervalEnds::note_join(const std::string& dimension, const std::string& column) {
  for (const std::string& name : names_of(column)) joins_.try_emplace(name, dimension, column);
  check();
}

// The column's name, and those that it had further inside.
std::set<std::string> IntervalEnds::names_of(const std::string& column) const {
  std::set<std::string> names;
  for (std::vector left{column}; !left.empty();) {
    const std::string name = std::move(left.back());
    left.pop_back();
    if (!names.insert(name).second) continue;
    const auto [first, last] = aliases_.equal_range(name);
    for (const auto& [alias, inner] : std::ranges::subrange(first, last)) left.push_back(inner);
  }
  return names;
}

void IntervalEnds::check() const {
  for (const std::string& name : windows_) {
    const auto join = joins_.find(name);
    if (join == joins_.end()) continue;
    throw Error(sqlstate::kInvalidParameter,
                "beside a window with closed => 'right', AS_OF must say which row a record at the end of an "
                "interval joins; write AS_OF({0}, {1}, closed => 'right') for the row that was in force "
                "during that interval, or AS_OF({0}, {1}, closed => 'left') for one that starts at its end",
                join->second.first, join->second.second);
  }
}

}  // namespace millrace::query
