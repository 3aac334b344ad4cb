// Refuses an AS_OF that does not say which row a record at the end of an interval joins.
//
// A window with closed => 'right' gives a reading of 07:00 to the hour that it ends, while AS_OF would join
// it to the price that starts at 07:00. Either may be meant, so the statement must say which.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "base/error.h"
#include "query/parse/syntax.h"

namespace millrace::query {

// The name of the column that a value is, perhaps under casts. Nothing for any other value.
std::optional<std::string> column_under_casts(const Node& value);

// It goes by the names of columns, so it follows them through subqueries and views in either direction.
class IntervalEnds {
 public:
  struct Unsided : Error {
    explicit Unsided(Error error) : Error(std::move(error)) {}
  };

  void note_alias(const std::string& alias, const std::string& column);
  // The first columns get these names, in order.
  void note_aliases(std::span<const std::string> aliases, std::span<const std::string> columns);

  // Each of the next two throws if it meets the other, unless it `is_stored`. So a stored view keeps its
  // joins, but a statement cannot put such a window over one that names no side.
  // A window that is closed on the right goes by this column.
  void note_window(const std::string& column, bool is_stored);
  // An AS_OF without `closed` goes by this column.
  void note_join(const std::string& dimension, const std::string& column, bool is_stored);

  // For binding a stored view over one that is being replaced. A window and a join then must not meet if just
  // one of them is within that view. Set `is_in_replaced_view` while it is bound.
  uint32_t replaced_view = 0;
  bool is_in_replaced_view = false;

 private:
  struct Join {
    std::string dimension;
    std::string column;
    bool is_stored;
  };

  // A column's name, and whether it is used within the replaced view.
  using Use = std::pair<std::string, bool>;

  // The earlier use of that name which a use here must not meet.
  std::optional<Use> rival(const std::string& name, bool is_stored) const;
  std::set<std::string> names_of(const std::string& column) const;
  [[noreturn]] static void refuse(const Join& join);

  std::multimap<std::string, std::string> aliases_;
  std::set<Use> windows_;
  std::map<Use, Join> joins_;  // By each name of its column.
};

}  // namespace millrace::query
