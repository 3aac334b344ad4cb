#include "window/event.h"

#include "column/kernels.h"

namespace millrace::window {

std::string_view name_of(Status status) {
  constexpr std::string_view kNames[] = {"provisional", "incomplete", "final", "restated", "failed"};
  return kNames[static_cast<size_t>(status)];
}

Rows order_of(const Batch& keys) {
  std::vector<SortKey> columns;
  columns.reserve(keys.columns.size());
  for (uint32_t column = 0; column < keys.columns.size(); ++column) columns.push_back({column});
  return sorted_rows(keys, columns);
}

}  // namespace millrace::window
