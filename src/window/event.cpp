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

// The cursor is a window's last field.
std::array<std::string_view, 3> json_pieces(const Event& event, std::string_view suffix) {
  constexpr std::string_view kEnd = "\"}\n";
  const std::string_view json = event.json.view();
  if (suffix.empty() || event.type != Event::Type::kWindow || json.empty()) return {json};
  return {json.substr(0, json.size() - kEnd.size()), suffix, kEnd};
}

}  // namespace millrace::window
