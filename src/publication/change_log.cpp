#include "publication/change_log.h"

#include "publication/view_format.h"

namespace millrace::publication {

void to_change(TopicMessage& message) {
  message.value = message.value.empty()
                      ? fmt::format(R"({{"op":"remove","key":{}}})", message.key)
                      : fmt::format(R"({{"op":"{}","key":{},"row":{}}})",
                                    message.replaces ? "replace" : "add", message.key, message.value);
}

void from_change(TopicMessage& message) {
  constexpr std::string_view kBeforeRow = R"(,"row":)";
  const std::string& value = message.value;
  const size_t row = value.find('{', 1) + message.key.size() + kBeforeRow.size();
  message.value = row < value.size() ? value.substr(row, value.size() - 1 - row) : "";
}

TopicMessage clearing(TimeRange ends) {
  const std::string bounds = ViewFormat::around(ends);
  return {fmt::format("{{{}}}", bounds), fmt::format(R"({{"op":"clear",{}}})", bounds)};
}

}  // namespace millrace::publication
