#include "publication/view_format.h"

#include <fmt/ranges.h>

#include "expr/key_words.h"
#include "format/print.h"
#include "window/definition/end_set.h"
#include "window/export/published_keys.h"

namespace millrace::publication {

ViewFormat::ViewFormat(window::ViewPtr view, const window::ViewPlan& plan)
    : view_(std::move(view)), windows_(plan.window), rows_(view_->columns, plan) {
  for (const uint32_t column : window::published_keys(*view_)) {
    const Field& field = view_->columns[column];
    const bool is_taken = field.name == "window_start" || field.name == "window_end";
    has_renamed_key_ |= is_taken;
    key_.push_back(
        {fmt::format(",{}:", format::to_json_string((is_taken ? "millrace.group." : "") + field.name)),
         column, format::ValueWriter(field.type, format::Style::kJson), expr::is_spelled(field.type)});
  }
}

std::string ViewFormat::bounds_of(TimeRange window) {
  return fmt::format(R"("window_start":"{}","window_end":"{}")", format::to_rfc3339(micros(window.begin)),
                     format::to_rfc3339(micros(window.end)));
}

std::string ViewFormat::around(TimeRange ends) {
  const auto bound = [](Timestamp time) {
    return window::kUsableTime.contains(time) ? format::to_json_string(format::to_rfc3339(micros(time)))
                                              : "null";
  };
  return fmt::format(R"("after":{},"before":{})", bound(ends.begin - 1us), bound(ends.end));
}

void ViewFormat::write_key(Buffer& out, std::string_view bounds, const Batch& rows, size_t row) const {
  out.put('{');
  out.append(bounds);
  for (const KeyPart& part : key_) {
    out.append(part.prefix);
    const size_t begin = out.size();
    part.writer.write(out, rows.columns[part.column], row);
    if (!part.is_spelled) continue;
    const std::string value = without_trailing_zeros(out.view().substr(begin));
    out.truncate(begin);
    out.append(value);
  }
  rows_.write_json_nulls(out, rows, row);
  out.put('}');
}

std::string json_array_of(std::span<const std::string> texts) {
  return fmt::format("[{}]", fmt::join(std::views::transform(texts, format::to_json_string), ","));
}

std::string without_trailing_zeros(std::string_view json) {
  std::string out;
  bool is_quoted = false;
  for (size_t at = 0; at < json.size();) {
    if (json[at] == '.' && !is_quoted) {
      const std::string_view fraction = json.substr(at, json.find_first_not_of("0123456789", at + 1) - at);
      out += fraction.substr(0, fraction.find_last_not_of(".0") + 1);
      at += fraction.size();
    } else {
      const size_t size = json[at] == '\\' ? 2 : 1;
      is_quoted ^= json[at] == '"';
      out += json.substr(at, size);
      at += size;
    }
  }
  return out;
}

}  // namespace millrace::publication
