// Which column a CSV heading or a JSON key means.
#pragma once

#include "column/type.h"

namespace millrace::format {

class FieldNames {
 public:
  explicit FieldNames(const Schema& schema);

  // The column so named, or else the first whose name is spelt alike: but for case, Unicode's other forms of
  // the same letters, space around it, underscores for spaces and hyphens, and what SQL cuts off a long name.
  std::optional<size_t> column_of(std::string_view field) const;

 private:
  const Schema& schema_;
  std::vector<std::string> folded_;  // By column.
};

}  // namespace millrace::format
