// to_char of times, and the to_timestamp and to_date that read by a template.
#include <absl/strings/ascii.h>

#include <algorithm>

#include "expr/functions/calendar.h"
#include "expr/functions/utf8.h"
#include "format/readers/local_times.h"
#include "format/scan.h"

namespace millrace::expr {
namespace {

using Text = std::string_view;

constexpr Text kMonths[] = {"January", "February", "March",     "April",   "May",      "June",
                            "July",    "August",   "September", "October", "November", "December"};
constexpr Text kWeekdays[] = {"Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"};

// Longer names come before those that they begin with.
constexpr Text kKeywords[] = {"A.M.",  "P.M.", "A.D.", "B.C.", "AM",    "PM",  "AD",  "BC",   "CC",  "DAY",
                              "DDD",   "DD",   "DY",   "D",    "FF1",   "FF2", "FF3", "FF4",  "FF5", "FF6",
                              "FX",    "HH24", "HH12", "HH",   "IDDD",  "ID",  "IW",  "IYYY", "IYY", "IY",
                              "I",     "J",    "MI",   "MM",   "MONTH", "MON", "MS",  "OF",   "Q",   "RM",
                              "SSSSS", "SSSS", "SS",   "TM",   "TZH",   "TZM", "TZ",  "US",   "WW",  "W",
                              "Y,YYY", "YYYY", "YYY",  "YY",   "Y"};

[[noreturn]] void refuse(Text keyword) {
  throw Error(sqlstate::kUnsupported, "the template pattern \"{}\" is not supported here", keyword);
}

std::string lower(Text text) { return absl::AsciiStrToLower({text.data(), text.size()}); }
std::string upper(Text text) { return absl::AsciiStrToUpper({text.data(), text.size()}); }

bool consume(Text& text, Text keyword) {
  if (!text.starts_with(keyword) && !text.starts_with(lower(keyword))) return false;
  text.remove_prefix(keyword.size());
  return true;
}

struct TimeTemplate {
  struct Item {
    Text keyword;  // Empty for text that stands for itself.
    std::string written;
    bool unpadded = false;
    bool quoted = false;
    std::string ordinal;  // "TH" or "th", if the number gets a suffix.
  };

  static constexpr size_t kBytesMax = 4096;

  explicit TimeTemplate(Text text) {
    if (text.size() > kBytesMax)
      throw Error(sqlstate::kLimitExceeded, "a template for times is longer than {} bytes", kBytesMax);
    note_work(text.size() * std::size(kKeywords));
    while (!text.empty()) {
      Item item{.unpadded = consume(text, "FM")};
      const auto* keyword = std::ranges::find_if(kKeywords, [&](Text name) {
        const bool is_name = name == "DAY" || name == "DY" || name.starts_with("MON");
        return text.starts_with(name) || text.starts_with(lower(name)) ||
               (is_name && text.starts_with(name[0] + lower(name.substr(1))));
      });
      if (keyword != std::end(kKeywords)) {
        item.keyword = *keyword;
        item.written = text.substr(0, keyword->size());
        text.remove_prefix(keyword->size());
        if (const Text suffix = text.substr(0, 2); consume(text, "TH")) item.ordinal = suffix;
      } else if (!text.empty()) {
        item.quoted = text[0] == '"';
        item.written = take_literal(text);
      }
      items.push_back(std::move(item));
    }
  }

  static std::string take_literal(Text& text) {
    std::string literal;
    size_t at = 1;
    if (text[0] == '"') {
      for (; at < text.size() && text[at] != '"'; ++at)
        literal += text[text[at] == '\\' && at + 1 < text.size() ? ++at : at];
      ++at;
    } else {
      if (text.starts_with("\\\"")) text.remove_prefix(1);
      at = utf8::offset(text, 1);
      literal = text.substr(0, at);
    }
    text.remove_prefix(std::min(at, text.size()));
    return literal;
  }

  bool names_zone() const { return std::ranges::count(items, Text("TZ"), &Item::keyword) > 0; }

  std::vector<Item> items;
};

// What a template prints from.
struct Moment {
  Date date;
  int64_t time_micros;
  int64_t offset_seconds = 0;
  std::string zone;
};

struct Number {
  int64_t value;
  int width;
};

std::optional<Number> numeric_field(Text keyword, const Moment& moment) {
  const int64_t seconds = moment.time_micros / kMicrosPerSecond;
  const int64_t fraction = moment.time_micros % kMicrosPerSecond;
  const auto size = static_cast<int>(keyword.size());
  const auto year = [size](int64_t astronomical) {
    const int64_t counted = astronomical > 0 ? astronomical : 1 - astronomical;
    return Number{size == 4 ? counted : counted % static_cast<int64_t>(kPowersOfTen[size]), size};
  };
  if (keyword == "HH24") return Number{seconds / 3600, 2};
  if (keyword.starts_with("HH")) return Number{(seconds / 3600 + 11) % 12 + 1, 2};
  if (keyword == "MI") return Number{seconds / 60 % 60, 2};
  if (keyword == "SS") return Number{seconds % 60, 2};
  if (keyword.starts_with("SSSS")) return Number{seconds, 1};
  if (keyword == "MS" || keyword == "US" || keyword.starts_with("FF")) {
    const int digits = keyword == "MS" ? 3 : keyword == "US" ? 6 : keyword[2] - '0';
    return Number{fraction / static_cast<int64_t>(kPowersOfTen[6 - digits]), -digits};
  }
  const absl::CivilDay day = civil(moment.date);
  if (keyword == "DD") return Number{day.day(), 2};
  if (keyword == "MM") return Number{day.month(), 2};
  if (Text("YYYY").starts_with(keyword)) return year(day.year());
  if (Text("IYYY").starts_with(keyword)) return year(thursday_of_week(moment.date).year());
  if (keyword == "DDD") return Number{absl::GetYearDay(day), 3};
  if (keyword == "D") return Number{iso_weekday(moment.date) % 7 + 1, 1};
  if (keyword == "ID") return Number{iso_weekday(moment.date), 1};
  if (keyword == "IW") return Number{iso_week(moment.date), 2};
  if (keyword == "IDDD") return Number{(iso_week(moment.date) - 1) * 7 + iso_weekday(moment.date), 3};
  if (keyword == "WW") return Number{(absl::GetYearDay(day) - 1) / 7 + 1, 2};
  if (keyword == "W") return Number{(day.day() - 1) / 7 + 1, 1};
  if (keyword == "Q") return Number{(day.month() - 1) / 3 + 1, 1};
  if (keyword == "J") return Number{moment.date.days + kEpochJulianDay, 1};
  if (keyword == "CC" && day.year() > 0) return Number{(day.year() - 1) / 100 + 1, 2};
  return std::nullopt;
}

std::string text_field(const TimeTemplate::Item& item, const Moment& moment) {
  const Text keyword = item.keyword;
  const auto cased = [&](Text name) {
    return item.written == keyword         ? upper(name)
           : item.written[0] == keyword[0] ? std::string(name)
                                           : lower(name);
  };
  const auto padded = [&](Text name) { return fmt::format("{:{}}", cased(name), item.unpadded ? 1 : 9); };
  const Text month = kMonths[civil(moment.date).month() - 1];
  const Text weekday = kWeekdays[iso_weekday(moment.date) - 1];
  const char sign = moment.offset_seconds < 0 ? '-' : '+';
  const int64_t offset_minutes = std::abs(moment.offset_seconds) / 60;
  if (keyword == "MONTH") return padded(month);
  if (keyword == "MON") return cased(month.substr(0, 3));
  if (keyword == "DAY") return padded(weekday);
  if (keyword == "DY") return cased(weekday.substr(0, 3));
  if (keyword == "AM" || keyword == "PM")
    return cased(moment.time_micros < 12 * kMicrosPerHour ? "AM" : "PM");
  if (keyword == "A.M." || keyword == "P.M.")
    return cased(moment.time_micros < 12 * kMicrosPerHour ? "A.M." : "P.M.");
  if (keyword == "AD" || keyword == "BC") return cased(civil(moment.date).year() > 0 ? "AD" : "BC");
  if (keyword == "TZ") return item.written[0] == 'T' ? std::string(moment.zone) : lower(moment.zone);
  if (keyword == "TZH") return fmt::format("{}{:02}", sign, offset_minutes / 60);
  if (keyword == "TZM") return fmt::format("{:02}", offset_minutes % 60);
  if (keyword != "OF") refuse(item.written);
  const std::string hours = fmt::format("{}{:0{}}", sign, offset_minutes / 60, item.unpadded ? 1 : 2);
  return moment.offset_seconds % 3600 == 0 ? hours : fmt::format("{}:{:02}", hours, offset_minutes % 60);
}

Text ordinal_suffix(int64_t value) {
  const int64_t last = value % 100 / 10 == 1 ? 0 : value % 10;
  return last == 1 ? "st" : last == 2 ? "nd" : last == 3 ? "rd" : "th";
}

// `number_of(keyword)` gives the fields that are numbers, and `text_of(item)` the others.
std::optional<std::string> print(const TimeTemplate& pattern, const auto& number_of, const auto& text_of) {
  if (pattern.items.empty()) return std::nullopt;
  std::string out;
  for (const TimeTemplate::Item& item : pattern.items) {
    if (item.keyword.empty()) {
      for (const char c : item.written) out += c;
    } else if (const auto number = number_of(item.keyword)) {
      // A fraction's width is negative, and always kept.
      const size_t width = item.unpadded ? std::max(-number->width, 1) : std::abs(number->width);
      const fmt::format_int digits(number->value);
      for (size_t size = digits.size(); size < width; ++size) out += '0';
      for (const char digit : Text(digits.data(), digits.size())) out += digit;
      if (!item.ordinal.empty())
        out += item.ordinal == "TH" ? upper(ordinal_suffix(number->value)) : ordinal_suffix(number->value);
    } else {
      out += text_of(item);
    }
  }
  return out;
}

std::optional<std::string> print_time(const Moment& moment, const TimeTemplate& pattern) {
  return print(
      pattern, [&](Text keyword) { return numeric_field(keyword, moment); },
      [&](const TimeTemplate::Item& item) { return text_field(item, moment); });
}

std::optional<std::string> print_interval(Interval value, const TimeTemplate& pattern) {
  if (value.months < 0 || value.days < 0 || value.micros < 0)
    throw Error(sqlstate::kUnsupported, "to_char of a negative interval is not supported");
  const auto number_of = [&](Text keyword) -> std::optional<Number> {
    if (keyword == "YYYY") return Number{value.months / 12, 4};
    if (keyword == "MM") return Number{value.months % 12, 2};
    if (keyword == "DD") return Number{value.days, 2};
    const bool of_clock = keyword == "MI" || keyword == "MS" || keyword == "US" ||
                          keyword.starts_with("HH") || keyword.starts_with("SS") || keyword.starts_with("FF");
    return of_clock ? numeric_field(keyword, {{}, value.micros}) : std::nullopt;
  };
  return print(pattern, number_of, [&](const TimeTemplate::Item& item) {
    if (item.keyword != "AM" && item.keyword != "PM") refuse(item.written);
    return text_field(item, {{}, value.micros % kMicrosPerDay});
  });
}

bool is_separator(char c) { return absl::ascii_isspace(c) || absl::ascii_ispunct(c); }

// Reads a time by a template. Spaces and separators in either need not match.
class TimeReader {
 public:
  TimeReader(Text text, const TimeTemplate& pattern) : text_(text), rest_(text) {
    for (std::span items = pattern.items; !items.empty() && !rest_.empty(); items = items.subspan(1)) {
      const TimeTemplate::Item& item = items.front();
      if (!item.keyword.empty() || items.size() == pattern.items.size()) skip_spaces();
      if (item.keyword.empty()) {
        skip(item);
        continue;
      }
      is_fixed_width_ =
          !item.unpadded && item.ordinal.empty() && items.size() > 1 && starts_with_digit(items[1]);
      read(item.keyword);
      if (!item.ordinal.empty() && !is_name(item.keyword)) skip_characters(2);
      surplus_ = 0;
      skip_spaces();
    }
    check_ranges();
  }

  Date date() const { return date_of(day()); }

  Timestamp instant(const Zone& zone, bool refuses_unclear = false) const {
    const int64_t hour = is_twelve_hour_ ? hour_ % 12 + afternoon_ * 12 : hour_;
    const LocalTimestamp local =
        midnight(date()) + Duration(((hour * 60 + minute_) * 60 + second_) * kMicrosPerSecond + fraction());
    if (offset_sign_ == 0 && refuses_unclear)
      format::refuse_unclear_time(absl::FromUnixMicros(micros(local)), zone.rules());
    if (offset_sign_ == 0) return zone.instant(local);
    return timestamp(micros(local) -
                     offset_sign_ * (offset_hours_ * 60 + offset_minutes_) * kMicrosPerMinute);
  }

 private:
  static bool is_name(Text keyword) {
    return keyword.starts_with("MON") || keyword == "DAY" || keyword == "DY" || keyword == "AM" ||
           keyword == "PM";
  }

  static bool starts_with_digit(const TimeTemplate::Item& item) {
    if (item.keyword.empty()) return absl::ascii_isdigit(item.written[0]);
    return !is_name(item.keyword) && item.keyword != "TZH";
  }

  [[noreturn]] void invalid(Text keyword) const {
    throw Error(errors::kBadDatetimeFormat, "invalid value \"{}\" for \"{}\"",
                rest_.substr(0, utf8::offset(rest_, 8)), keyword);
  }
  [[noreturn]] static void out_of_range() {
    throw Error(errors::kDatetimeOverflow, "date/time field value out of range");
  }

  // A field that was not given, or is zero, counts as the first.
  absl::CivilDay day() const {
    return absl::CivilDay(year_ < 0 ? year_ + 1 : year_, month_ == 0 ? 1 : month_, day_ == 0 ? 1 : day_);
  }
  int64_t fraction() const { return millis_ * 1000 + micros_; }

  void check_ranges() const {
    if (is_twelve_hour_ && (hour_ < 1 || hour_ > 12))
      throw Error(errors::kBadDatetimeFormat, "hour \"{}\" is invalid for the 12-hour clock", hour_);
    if (std::min({hour_, minute_, second_, fraction()}) < 0 || hour_ > 23 || minute_ > 59 || second_ > 59 ||
        fraction() >= kMicrosPerSecond || (month_ != 0 && day().month() != month_) ||
        (day_ != 0 && day().day() != day_)) {
      out_of_range();
    }
    if (std::min(offset_hours_, offset_minutes_) < 0 || offset_hours_ > 15 || offset_minutes_ > 59)
      throw Error(format::kZoneOverflow, "time zone displacement out of range");
  }

  void skip_spaces() {
    for (; !rest_.empty() && absl::ascii_isspace(rest_[0]); ++surplus_) rest_.remove_prefix(1);
  }

  void skip_characters(size_t count) { rest_.remove_prefix(utf8::offset(rest_, count)); }

  // A separator passes over one separator, if there is one, and any other character over any one.
  void skip(const TimeTemplate::Item& literal) {
    if (!literal.quoted && is_separator(literal.written[0])) {
      !rest_.empty() && is_separator(rest_[0]) ? skip_characters(1) : void(--surplus_);
      return;
    }
    for (size_t left = utf8::length(literal.written); left > 0; --left)
      surplus_ > 0 ? void(--surplus_) : skip_characters(1);
  }

  static void set(int64_t& field, int64_t value, Text keyword) {
    if (field != 0 && field != value)
      throw Error(errors::kBadDatetimeFormat, "conflicting values for \"{}\" in the template", keyword);
    field = value;
  }

  // Returns how many characters the number had.
  size_t read_number(int64_t& field, Text keyword, size_t width) {
    const size_t before = rest_.size();
    format::Scanner in(is_fixed_width_ ? rest_.substr(0, width) : rest_);
    const bool negative = in.take_minus();
    const Text digits = in.take_digits();
    if (digits.empty() || (is_fixed_width_ && (before < width || !in.done()))) invalid(keyword);
    if (format::digits_value(digits) > INT32_MAX) out_of_range();
    set(field, format::digits_value(digits) * (negative ? -1 : 1), keyword);
    rest_.remove_prefix(digits.end() - rest_.begin());
    return before - rest_.size();
  }

  void read_fraction(int64_t& field, Text keyword, size_t width) {
    const size_t digits = read_number(field, keyword, width);
    if (digits < width) field *= static_cast<int64_t>(kPowersOfTen[width - digits]);
  }

  // The place of the name that comes next, from 0.
  int64_t read_name(Text keyword, std::span<const Text> names, size_t length) {
    for (size_t i = 0; i < names.size(); ++i) {
      const std::string wanted = lower(names[i].substr(0, length));
      if (lower(rest_.substr(0, wanted.size())) != wanted) continue;
      rest_.remove_prefix(wanted.size());
      return static_cast<int64_t>(i);
    }
    invalid(keyword);
  }

  // The nearest to 2020.
  void complete_year() {
    year_ += year_ < 70 ? 2000 : year_ < 100 ? 1900 : year_ < 520 ? 2000 : year_ < 1000 ? 1000 : 0;
  }

  void read_offset_hours(Text keyword) {
    // A minus that was passed over is the sign, unless the template needs it as a separator.
    const bool passed_minus = surplus_ > 0 && text_[text_.size() - rest_.size() - 1] == '-';
    offset_sign_ = consume(rest_, "-") || (!consume(rest_, "+") && passed_minus) ? -1 : 1;
    skip_spaces();
    read_number(offset_hours_, keyword, 2);
  }

  void read(Text keyword) {
    if (keyword == "YYYY") {
      read_number(year_, keyword, 4);
    } else if (keyword == "YY") {
      if (read_number(year_, keyword, 2) < 4) complete_year();
    } else if (keyword.starts_with("MON")) {
      set(month_, read_name(keyword, kMonths, keyword == "MON" ? 3 : 9) + 1, keyword);
    } else if (keyword == "DAY" || keyword == "DY") {
      set(weekday_, read_name(keyword, kWeekdays, keyword == "DY" ? 3 : 9) + 1, keyword);
    } else if (keyword == "MM" || keyword == "DD") {
      read_number(keyword == "MM" ? month_ : day_, keyword, 2);
    } else if (keyword == "MI" || keyword == "SS") {
      read_number(keyword == "MI" ? minute_ : second_, keyword, 2);
    } else if (keyword.starts_with("HH")) {
      read_number(hour_, keyword, 2);
      is_twelve_hour_ |= keyword != "HH24";
    } else if (keyword == "MS" || keyword == "US") {
      keyword == "MS" ? read_fraction(millis_, keyword, 3) : read_fraction(micros_, keyword, 6);
    } else if (keyword == "AM" || keyword == "PM") {
      set(afternoon_, read_name(keyword, std::array<Text, 2>{"AM", "PM"}, 2), keyword);
      is_twelve_hour_ = true;
    } else if (keyword == "TZH") {
      read_offset_hours(keyword);
    } else if (keyword == "TZM") {
      if (offset_sign_ == 0) offset_sign_ = 1;
      read_number(offset_minutes_, keyword, 2);
    } else {
      refuse(keyword);
    }
  }

  Text text_;
  Text rest_;
  bool is_fixed_width_ = false;  // Of the field being read, since a number follows at once.
  int surplus_ = 0;              // Characters passed over since the last field, less those in the template.
  bool is_twelve_hour_ = false;
  int64_t year_ = 0, month_ = 0, day_ = 0, weekday_ = 0;
  int64_t afternoon_ = 0, hour_ = 0, minute_ = 0, second_ = 0, millis_ = 0, micros_ = 0;
  int64_t offset_sign_ = 0, offset_hours_ = 0, offset_minutes_ = 0;
};

}  // namespace

void add_time_templates(Registry& registry) {
  define(registry, "to_char", [](LocalTimestamp time, const TimeTemplate& pattern) {
    return print_time({date_of(time), time_of_day(time)}, pattern);
  });
  define(registry, "to_char", [](Timestamp time, const TimeTemplate& pattern, const SessionZone& zone) {
    const LocalTimestamp local = zone.local(time);
    const int64_t offset_seconds = zone.offset_micros(time) / kMicrosPerSecond;
    return print_time({date_of(local), time_of_day(local), offset_seconds,
                       pattern.names_zone() ? zone.abbreviation(time) : ""},
                      pattern);
  });
  define(registry, "to_char", print_interval);
  define(registry, "to_timestamp", [](Text text, const TimeTemplate& pattern, const SessionZone& zone) {
    return TimeReader(text, pattern).instant(zone);
  });
  define(registry, "clear to_timestamp", [](Text text, const TimeTemplate& pattern, const SessionZone& zone) {
    return TimeReader(text, pattern).instant(zone, true);
  });
  define(registry, "to_date",
         [](Text text, const TimeTemplate& pattern) { return TimeReader(text, pattern).date(); });
}

}  // namespace millrace::expr
