// Which column a CSV heading or a JSON key means.
#pragma once

#include <map>

#include "column/type.h"
#include "format/readers/conventions.h"

namespace millrace::format {

// With nothing set, the field is undeclared.
struct FieldUse {
  std::optional<size_t> column;  // That it fills alone.
  std::optional<size_t> part;  // Its place among the conventions' sources, if it fills a column with others.
  bool ignored = false;
  bool is_of_dropped_column = false;  // Which is why it is ignored.

  bool is_undeclared() const { return !column && !part && !ignored; }
};

class FieldNames {
 public:
  // Throws kInvalidParameter if the conventions name a column that is not there, or use a field twice.
  explicit FieldNames(const Schema& schema, const Conventions& conventions = {});

  // The column so named, or else the first whose name is spelt alike: but for case, Unicode's other forms of
  // the same letters, space around it, underscores for spaces and hyphens, and what SQL cuts off a long name.
  std::optional<size_t> column_of(std::string_view field) const;
  // Likewise, but what the conventions say comes first. A field is ignored if only a dropped column had its
  // name, since senders that have yet to hear of that must go on loading.
  FieldUse use_of(std::string_view field) const;
  // For each of the conventions' sources.
  const std::vector<size_t>& source_columns() const { return source_columns_; }

 private:
  std::optional<size_t> find(std::string_view field, bool among_dropped) const;

  const Schema& schema_;
  bool has_dropped_;
  std::vector<std::string> folded_;         // By column.
  std::map<std::string, FieldUse> stated_;  // By folded name.
  std::vector<size_t> source_columns_;
};

}  // namespace millrace::format
