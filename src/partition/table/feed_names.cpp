#include "partition/table/feed_names.h"

#include <algorithm>

namespace millrace::partition {

FeedNames FeedNames::take(RowSpan rows) const {
  if (of_row.empty()) return *this;
  FeedNames taken{names, std::vector<uint16_t>(rows.size())};
  std::ranges::transform(rows, taken.of_row.begin(), [&](uint32_t row) { return of_row[row]; });
  return taken;
}

FeedNames FeedNames::slice(size_t begin, size_t end) const {
  if (of_row.empty()) return *this;
  const auto some = std::span(of_row).subspan(begin, end - begin);
  return {names, {some.begin(), some.end()}};
}

size_t FeedNames::bytes() const {
  size_t total = 0;
  for (const std::string& name : names) total += name.size();
  return total;
}

bool FeedNames::covers(size_t rows) const {
  return of_row.empty() ? !names.empty() : of_row.size() == rows && std::ranges::max(of_row) < names.size();
}

}  // namespace millrace::partition
