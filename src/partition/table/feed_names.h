// Which feed each row of a write came from.
#pragma once

#include "column/column.h"

namespace millrace::partition {

struct FeedNames {
  std::vector<std::string> names = {""};
  std::vector<uint16_t> of_row;  // Places in `names`. Empty if all rows are from the first.

  const std::string& operator[](uint32_t row) const { return names[of_row.empty() ? 0 : of_row[row]]; }

  FeedNames take(RowSpan rows) const;
  FeedNames slice(size_t begin, size_t end) const;
  size_t bytes() const;  // Of the names.
  // Whether there is a name for each of that many rows.
  bool covers(size_t rows) const;
};

}  // namespace millrace::partition
