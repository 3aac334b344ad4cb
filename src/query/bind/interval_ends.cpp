#include "query/bind/interval_ends.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "query/parse/errors.h"

namespace millrace::query {

std::optional<std::string> column_under_casts(const Node& value) {
  if (is(&value, PG_QUERY__NODE__NODE_TYPE_CAST)) return column_under_casts(*value.type_cast->arg);
  if (!is(&value, PG_QUERY__NODE__NODE_COLUMN_REF)) return std::nullopt;
  const Node* last = MILLRACE_LIST(*value.column_ref, fields).back();
  return is(last, PG_QUERY__NODE__NODE_STRING) ? std::optional<std::string>(last->string->sval)
                                               : std::nullopt;
}

void IntervalEnds::note_alias(const std::string& alias, const std::string& column) {
  if (alias != column) aliases_.emplace(alias, column);
}

void IntervalEnds::note_aliases(std::span<const std::string> aliases, std::span<const std::string> columns) {
  for (size_t i = 0; i < std::min(aliases.size(), columns.size()); ++i) note_alias(aliases[i], columns[i]);
}

void IntervalEnds::note_window(const std::string& column, bool is_stored) {
  for (const std::string& name : names_of(column)) {
    if (const auto use = rival(name, is_stored); use && joins_.contains(*use)) refuse(joins_.at(*use));
    windows_.emplace(name, is_in_replaced_view);
  }
}

void IntervalEnds::note_join(const std::string& dimension, const std::string& column, bool is_stored) {
  const Join join{dimension, column, is_stored};
  for (const std::string& name : names_of(column)) {
    if (const auto use = rival(name, is_stored); use && windows_.contains(*use)) refuse(join);
    joins_.try_emplace({name, is_in_replaced_view}, join);
  }
}

std::optional<IntervalEnds::Use> IntervalEnds::rival(const std::string& name, bool is_stored) const {
  if (replaced_view != 0) return Use(name, !is_in_replaced_view);
  return is_stored ? std::nullopt : std::optional(Use(name, false));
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

void IntervalEnds::refuse(const Join& join) {
  throw Unsided(
      Error(sqlstate::kInvalidParameter,
            "beside a window with closed => 'right', AS_OF must say which row a record at the end of an "
            "interval joins; {2}write AS_OF({0}, {1}, closed => 'right') for the row that was in force "
            "during that interval, or AS_OF({0}, {1}, closed => 'left') for one that starts at its end",
            join.dimension, join.column, join.is_stored ? "in the view that has this join, " : ""));
}

}  // namespace millrace::query
