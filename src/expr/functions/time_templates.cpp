// to_char of times, and the to_timestamp and to_date that read by a template.
#include <absl/strings/ascii.h>

#include <algorithm>

#include "expr/functions/calendar.h"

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
    std::string ordinal;  // "TH" or "th", if the number gets a suffix.
  };

  explicit TimeTemplate(Text text) {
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
      literal = text[text.starts_with("\\\"") ? at++ : 0];
    }
    text.remove_prefix(std::min(at, text.size()));
    return literal;
  }

  std::vector<Item> items;
};

// What a template prints from.
struct Moment {
  Date date;
  int64_t time_micros;
  int64_t offset_seconds = 0;
  const char* zone = "";
};

struct Number {
  int64_t value;
  int width;
};

std::optional<Number> numeric_field(Text keyword, const Moment& moment) {
  const absl::CivilDay day = civil(moment.date);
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
  if (keyword == "TZ") return cased(moment.zone);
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

std::optional<std::string> print_time(const Moment& moment, const TimeTemplate& pattern) {
  if (pattern.items.empty()) return std::nullopt;
  std::string out;
  for (const TimeTemplate::Item& item : pattern.items) {
    if (item.keyword.empty()) {
      out += item.written;
    } else if (const auto number = numeric_field(item.keyword, moment)) {
      // A fraction's width is negative, and always kept.
      out += fmt::format("{:0{}}", number->value,
                         item.unpadded ? std::max(-number->width, 1) : std::abs(number->width));
      if (!item.ordinal.empty())
        out += item.ordinal == "TH" ? upper(ordinal_suffix(number->value)) : ordinal_suffix(number->value);
    } else {
      out += text_field(item, moment);
    }
  }
  return out;
}

// Reads a time by a template. Spaces and separators in either need not match.
class TimeReader {
 public:
  TimeReader(Text text, const TimeTemplate& pattern) : rest_(text) {
    for (size_t i = 0; i < pattern.items.size() && !rest_.empty(); ++i) {
      const TimeTemplate::Item& item = pattern.items[i];
      next_is_field_ = i + 1 < pattern.items.size() && !pattern.items[i + 1].keyword.empty();
      item.keyword.empty() ? skip(item.written) : read(item.keyword);
    }
  }

  LocalTimestamp local() const {
    if (is_pm_ && (hour_ < 1 || hour_ > 12))
      throw Error(errors::kBadDatetimeFormat, "hour \"{}\" is invalid for the 12-hour clock", hour_);
    const int64_t hour = is_pm_ ? hour_ % 12 + (*is_pm_ ? 12 : 0) : hour_;
    const int64_t month = std::max<int64_t>(month_, 1);
    const absl::CivilDay day(year_, month, std::max<int64_t>(day_, 1));
    if (day.month() != month || day.year() != year_ || hour > 23 || minute_ > 59 || second_ > 59 ||
        fraction_ >= kMicrosPerSecond) {
      throw Error(errors::kDatetimeOverflow, "date/time field value out of range");
    }
    return midnight(date_of(day)) +
           Duration(((hour * 60 + minute_) * 60 + second_) * kMicrosPerSecond + fraction_);
  }

  Timestamp instant(const Zone& zone) const {
    return offset_sign_ == 0 ? zone.instant(local())
                             : timestamp(micros(local()) - offset_sign_ * offset_minutes_ * kMicrosPerMinute);
  }

 private:
  [[noreturn]] void invalid(Text keyword) const {
    throw Error(errors::kBadDatetimeFormat, "invalid value \"{}\" for \"{}\"", rest_.substr(0, 8), keyword);
  }

  void skip(Text literal) {
    for (const char c : literal) {
      if (rest_.empty() || (!absl::ascii_isalnum(c) && absl::ascii_isalnum(rest_[0]))) continue;
      skipped_minus_ = rest_[0] == '-' && c != '-';
      rest_.remove_prefix(1);
    }
  }

  int64_t number(Text keyword, size_t width) {
    const size_t limit = next_is_field_ ? width : 9;
    int64_t value = 0;
    for (digits_ = 0; digits_ < limit && digits_ < rest_.size() && absl::ascii_isdigit(rest_[digits_]);
         ++digits_) {
      value = value * 10 + (rest_[digits_] - '0');
    }
    if (digits_ == 0) invalid(keyword);
    rest_.remove_prefix(digits_);
    return value;
  }

  // The place of the name that comes next, from 1.
  int64_t name(Text keyword, std::span<const Text> names, size_t length) {
    for (size_t i = 0; i < names.size(); ++i) {
      const std::string wanted = lower(names[i].substr(0, length));
      if (lower(rest_.substr(0, wanted.size())) != wanted) continue;
      rest_.remove_prefix(wanted.size());
      return static_cast<int64_t>(i) + 1;
    }
    invalid(keyword);
  }

  void read(Text keyword) {
    while (rest_.starts_with(' ')) rest_.remove_prefix(1);
    if (keyword == "YYYY") {
      year_ = number(keyword, 4);
    } else if (keyword == "YY") {
      year_ = number(keyword, 2);
      year_ += digits_ >= 4 || year_ >= 1000 ? 0
               : year_ < 70                  ? 2000
               : year_ < 100                 ? 1900
               : year_ < 520                 ? 2000
                                             : 1000;
    } else if (keyword == "MM" || keyword.starts_with("MON")) {
      month_ = keyword == "MM" ? number(keyword, 2) : name(keyword, kMonths, keyword == "MON" ? 3 : 9);
    } else if (keyword == "DAY" || keyword == "DY") {
      name(keyword, kWeekdays, keyword == "DY" ? 3 : 9);
    } else if (keyword == "DD" || keyword == "MI" || keyword == "SS" || keyword.starts_with("HH")) {
      (keyword == "DD"   ? day_
       : keyword == "MI" ? minute_
       : keyword == "SS" ? second_
                         : hour_) = number(keyword, 2);
      if (keyword == "HH" || keyword == "HH12") is_pm_ = is_pm_.value_or(false);
    } else if (keyword == "MS" || keyword == "US") {
      const int64_t value = number(keyword, keyword == "MS" ? 3 : 6);
      const size_t places = std::min<size_t>(digits_, keyword == "MS" ? 3 : 6);
      fraction_ += value * static_cast<int64_t>(kPowersOfTen[6 - places]);
    } else if (keyword == "AM" || keyword == "PM") {
      is_pm_ = name(keyword, std::array<Text, 2>{"AM", "PM"}, 2) == 2;
    } else if (keyword == "TZH") {
      offset_sign_ = consume(rest_, "-") || (!consume(rest_, "+") && skipped_minus_) ? -1 : 1;
      offset_minutes_ += number(keyword, 2) * 60;
    } else if (keyword == "TZM" && offset_sign_ != 0) {
      offset_minutes_ += number(keyword, 2);
    } else {
      refuse(keyword);
    }
  }

  Text rest_;
  bool next_is_field_ = false;
  bool skipped_minus_ = false;
  size_t digits_ = 0;
  int64_t year_ = 0, month_ = 0, day_ = 0, hour_ = 0, minute_ = 0, second_ = 0, fraction_ = 0;
  std::optional<bool> is_pm_;
  int64_t offset_sign_ = 0, offset_minutes_ = 0;
};

}  // namespace

void add_time_templates(Registry& registry) {
  define(registry, "to_char", [](LocalTimestamp time, const TimeTemplate& pattern) {
    return print_time({date_of(time), time_of_day(time)}, pattern);
  });
  define(registry, "to_char", [](Timestamp time, const TimeTemplate& pattern, const SessionZone& zone) {
    const LocalTimestamp local = zone.local(time);
    const auto rules = zone.rules().At(absl::FromUnixMicros(micros(time)));
    return print_time({date_of(local), time_of_day(local), rules.offset, rules.zone_abbr}, pattern);
  });
  define(registry, "to_timestamp", [](Text text, const TimeTemplate& pattern, const SessionZone& zone) {
    return TimeReader(text, pattern).instant(zone);
  });
  define(registry, "to_date",
         [](Text text, const TimeTemplate& pattern) { return date_of(TimeReader(text, pattern).local()); });
}

}  // namespace millrace::expr
