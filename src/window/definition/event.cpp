#include "window/definition/event.h"

#include <algorithm>

#include "catalog/access/login.h"
#include "column/kernels.h"
#include "format/print.h"

namespace millrace::window {

std::string_view name_of(Status status) {
  constexpr std::string_view kNames[] = {"provisional", "incomplete", "final", "restated", "failed"};
  return kNames[static_cast<size_t>(status)];
}

Emit parse_emit(std::string_view name) {
  if (name == "all") return Emit::kAll;
  if (name == "final") return Emit::kFinal;
  if (name == "changes") return Emit::kChanges;
  throw Error(sqlstate::kInvalidParameter, R"(emit must be "all", "final" or "changes", not "{}")", name);
}

Rows order_of(const Batch& keys) {
  std::vector<SortKey> columns;
  columns.reserve(keys.columns.size());
  for (uint32_t column = 0; column < keys.columns.size(); ++column) columns.push_back({column});
  return sorted_rows(keys, columns);
}

// The cursor is a message's last field.
std::array<std::string_view, 3> json_pieces(const Event& event, std::string_view suffix) {
  constexpr std::string_view kEnd = "\"}\n";
  const std::string_view json = event.json.view();
  if (suffix.empty() || event.type == Event::Type::kProgress || json.empty()) return {json};
  return {json.substr(0, json.size() - kEnd.size()), suffix, kEnd};
}

std::string json_of(const Error& error) {
  return fmt::format(R"({{"code":{},"message":{}}})", format::to_json_string(error.code()),
                     format::to_json_string(error.message()));
}

bool may_quote_a_record(const Error& error) {
  constexpr std::string_view kAboutTheCluster[] = {"08", "40", sqlstate::kUndefinedTable, "53", "55", "57",
                                                   "58", "XX"};
  return std::ranges::none_of(kAboutTheCluster,
                              [&](std::string_view start) { return error.code().starts_with(start); });
}

bool may_see_records(const catalog::ReadRights& rights, const catalog::ViewDef& view) {
  const auto may_read = [&](uint32_t table) { return rights.may_read_all(table); };
  return !rights.is_restricted(view.id) && may_read(view.table) &&
         std::ranges::all_of(view.dimensions, may_read);
}

Error without_records(const Error& error, const catalog::ViewDef& view) {
  if (!may_quote_a_record(error)) return error;
  return {error.code(), "a window of view \"{}\" has failed; a user who may read its table is told why",
          view.name};
}

void hide_records(std::span<EventPtr> events, const catalog::ReadRights& rights) {
  for (EventPtr& event : events) {
    if (!event->error || may_see_records(rights, *event->view)) continue;
    const auto own = std::make_shared<Event>(*event);
    own->error = without_records(*event->error, *event->view);
    if (!event->json.empty()) {
      std::string json(event->json.view());
      const std::string whole = json_of(*event->error);  // No value of a row follows it.
      own->json = Bytes::copy_of(json.replace(json.rfind(whole), whole.size(), json_of(*own->error)));
    }
    event = own;
  }
}

}  // namespace millrace::window
