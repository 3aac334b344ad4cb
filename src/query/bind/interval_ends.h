// Refuses an AS_OF that does not say which row a record at the end of an interval joins.
//
// A window with closed => 'right' gives a reading of 07:00 to the hour that it ends, while AS_OF would join
// it to the price that starts at 07:00. Either may be meant, so the statement must say which.
#pragma once

#include <map>
#include <set>
#include <string>

namespace millrace::query {

// It goes by the names of columns, so it follows them through subqueries in either direction. Each note may
// throw.
class IntervalEnds {
 public:
  void note_alias(const std::string& alias, const std::string& column);
  // A window that is closed on the right goes by this column.
  void note_window(const std::string& column);
  // An AS_OF without `closed` goes by this column.
  void note_join(const std::string& dimension, const std::string& column);

 private:
  std::set<std::string> names_of(const std::string& column) const;
  void check() const;

  std::multimap<std::string, std::string> aliases_;
  std::set<std::string> windows_;
  std::map<std::string, std::pair<std::string, std::string>>
      joins_;  // By name: the dimension and the column.
};

}  // namespace millrace::query
