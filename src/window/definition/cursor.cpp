#include "window/definition/cursor.h"

#include <absl/strings/str_split.h>

#include <charconv>

#include "base/error.h"
#include "window/definition/end_set.h"

namespace millrace::window {
namespace {

constexpr std::string_view kChosen = "f";

template <class T>
bool read_number(std::string_view text, T& value, int base = 10) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc() && end == text.end();
}

bool read_time(std::string_view text, Timestamp& time) {
  int64_t count = 0;
  if (text.empty()) return true;
  if (!read_number(text, count)) return false;
  time = timestamp(count);
  return TimeRange().contains(time);
}

bool read_origin(std::string_view text, Cursor& cursor) {
  // What 0.5.1 added from these marks on says more about the windows with other edges.
  text = text.substr(0, std::min(text.find(".bridged"), text.find('p')));
  const std::vector<std::string> parts = absl::StrSplit(std::string(text.substr(0, 100)), '.');
  if (!read_number(parts[0], cursor.cluster, 16) ||
      (parts.size() > 1 && !read_number(parts[1], cursor.clock_term, 16)))
    return false;
  return parts.size() <= 2 ||
         (parts.size() == 5 && read_number(parts[2], cursor.replacement) &&
          read_time(parts[3], cursor.former_rows_through) && read_time(parts[4], cursor.old_edges_through) &&
          cursor.old_edges_through <= cursor.former_rows_through &&
          cursor.former_rows_through <= std::min(cursor.through, kUsableTime.end) + 1us);
}

bool read_suffix(std::string_view text, Cursor& cursor) {
  cursor.chose_beginning = text.size() > 1 && text.ends_with(kChosen);
  return read_time(text.substr(0, text.size() - (cursor.chose_beginning ? 1 : 0)), cursor.began_after);
}

std::string time_text(Timestamp time) { return time == kBeginningOfTime ? "" : std::to_string(micros(time)); }

}  // namespace

Cursor Cursor::parse(std::string_view whole) {
  const std::string_view text = whole.substr(0, whole.find('~'));
  const size_t mark = text.find('_');
  const std::vector<std::string> parts =
      absl::StrSplit(std::string(text.substr(0, std::min<size_t>(mark, 100))), '.');
  Cursor cursor;
  const bool is_valid = parts.size() >= 3 && parts.size() <= 6 && read_number(parts[0], cursor.view) &&
                        read_time(parts[1], cursor.through) && read_number(parts[2], cursor.restated) &&
                        (parts.size() == 3 || read_time(parts[3], cursor.restating_through)) &&
                        (parts.size() < 5 || read_time(parts[4], cursor.claims_from)) &&
                        (parts.size() < 6 || read_number(parts[5], cursor.restating)) &&
                        (mark == std::string_view::npos || read_origin(text.substr(mark + 1), cursor)) &&
                        (text == whole || read_suffix(whole.substr(text.size() + 1), cursor));
  if (!is_valid) throw Error(sqlstate::kInvalidParameter, "\"{}\" is not a cursor", whole.substr(0, 100));
  if (mark == std::string_view::npos) {
    throw Error(sqlstate::kInvalidParameter,
                "cursor \"{}\" is from before 0.4.0, and does not say which cluster it belongs to; subscribe "
                "from the end of its last window instead",
                whole.substr(0, 100));
  }
  // A cursor of 0.4.0 does not say which restatement it was in, so that one is sent again from its start.
  if (cursor.restating <= cursor.restated) {
    cursor.restating = 0;
    cursor.restating_through = kBeginningOfTime;
  }
  return cursor;
}

std::string Cursor::to_string() const {
  std::string text = fmt::format("{}.{}.{}", view, time_text(through), restated);
  if (restating != 0 || claims_from != kBeginningOfTime)
    text += fmt::format(".{}.{}", time_text(restating_through), time_text(claims_from));
  if (restating != 0) text += fmt::format(".{}", restating);
  text += fmt::format("_{:x}", cluster);
  const bool tells_of_query = replacement != 0 || former_rows_through != kBeginningOfTime;
  if (clock_term != 0 || tells_of_query) text += fmt::format(".{:x}", clock_term);
  if (tells_of_query)
    text +=
        fmt::format(".{}.{}.{}", replacement, time_text(former_rows_through), time_text(old_edges_through));
  return began_after == kBeginningOfTime ? text : text + suffix_for(began_after, chose_beginning);
}

std::string Cursor::suffix_for(Timestamp began_after, bool chose_beginning) {
  return fmt::format("~{}{}", time_text(began_after),
                     chose_beginning && began_after != kBeginningOfTime ? kChosen : "");
}

}  // namespace millrace::window
