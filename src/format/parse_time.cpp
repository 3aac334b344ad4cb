// Timestamps and dates from text.
#include <absl/time/civil_time.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <vector>

#include "format/parse.h"
#include "format/scan.h"

namespace millrace::format {
namespace {

constexpr int64_t kYearMin = -4712;
constexpr int64_t kYearMax = 99'999;
constexpr size_t kTextBytesMax = 128;

constexpr std::string_view kMonths[] = {"january",   "february", "march",    "april",
                                        "may",       "june",     "july",     "august",
                                        "september", "october",  "november", "december"};
constexpr std::string_view kWeekdays[] = {"sunday",   "monday", "tuesday", "wednesday",
                                          "thursday", "friday", "saturday"};

// Counted from 1; 0 if `word` is not at least the first three letters of one of the names.
int position_of(std::string_view word, std::span<const std::string_view> names) {
  const auto found =
      std::ranges::find_if(names, [&](std::string_view name) { return name.starts_with(word); });
  return word.size() < 3 || found == names.end() ? 0 : static_cast<int>(found - names.begin()) + 1;
}

int64_t local_to_utc(int64_t local_seconds, const absl::TimeZone& zone) {
  if (zone == absl::UTCTimeZone()) return local_seconds;
  // Like PostgreSQL, prefer standard time for an hour that is skipped or repeated.
  const absl::TimeZone::TimeInfo info = zone.At(absl::CivilSecond(1970) + local_seconds);
  return absl::ToUnixSeconds(info.kind == absl::TimeZone::TimeInfo::REPEATED ? info.post : info.pre);
}

// Any other spelling, piece by piece.
class DateTimeText {
 public:
  DateTimeText(std::string_view text, std::string_view type)
      : original_(text), type_(type), text_(lower(trim(text).substr(0, kTextBytesMax))), in_(text_) {
    if (trim(text).size() > kTextBytesMax) refuse();
    if (text_ == "epoch") in_ = Scanner("1970-01-01 00:00z");
    while (true) {
      in_.take_while([](char c) { return is_space(c) || c == ','; });
      if (in_.done()) break;
      read_piece();
    }
  }

  int64_t days() const {
    int64_t year = 0;
    int64_t month = month_name_;
    int64_t day = 0;
    if (numbers_.size() != (month_name_ != 0 ? 2 : 3)) refuse();
    if (numbers_.front().size() > 2) {
      year = digits_value(numbers_.front());
      if (month_name_ == 0) month = digits_value(numbers_[1]);
      day = digits_value(numbers_.back());
    } else if (month_name_ != 0 && numbers_.back().size() > 2) {
      year = digits_value(numbers_.back());
      day = digits_value(numbers_.front());
    } else {
      throw Error(kInvalidDatetime, "the date in \"{}\" is ambiguous: write it as YYYY-MM-DD",
                  excerpt(original_));
    }
    if (year == 0) out_of_range();
    if (before_christ_) year = 1 - year;
    if (year < kYearMin || year > kYearMax || month > 12 || day > 31) out_of_range();
    const absl::CivilDay date(year, month, day);
    if (date.month() != month || date.day() != day) out_of_range();
    return date - absl::CivilDay(1970);
  }

  int64_t local_micros() const { return days() * kMicrosPerDay + time_.value_or(0); }

  int64_t micros(const absl::TimeZone& default_zone) const {
    const int64_t time = time_.value_or(0);
    const int64_t local = days() * 86400 + time / kMicrosPerSecond;
    const int64_t utc = offset_ ? local - *offset_ : local_to_utc(local, zone_.value_or(default_zone));
    return utc * kMicrosPerSecond + time % kMicrosPerSecond;
  }

 private:
  [[noreturn]] void refuse() const { throw_syntax(type_, original_, kInvalidDatetime); }
  [[noreturn]] void out_of_range() const {
    throw Error(kDatetimeOverflow, "date/time field value out of range: \"{}\"", excerpt(original_));
  }

  bool has_date() const { return numbers_.size() >= (month_name_ != 0 ? 2 : 3); }

  void read_piece() {
    const char next = in_.peek();
    if (is_digit(next)) return read_number();
    if (is_letter(next)) return read_word();
    if (next == '+' || (next == '-' && (has_date() || time_))) return read_offset();
    if (has_date() || !(in_.take('-') || in_.take('/') || in_.take('.'))) refuse();
  }

  void read_number() {
    const std::string_view digits = in_.take_digits();
    if (digits.size() <= 2 && in_.take(':')) {
      const std::string_view minute = in_.take_digits();
      return set_time(digits, minute, in_.take(':') ? in_.take_digits() : "");
    }
    if (has_date()) {
      if (digits.size() != 4 && digits.size() != 6) refuse();
      return set_time(digits.substr(0, 2), digits.substr(2, 2), digits.substr(4));
    }
    if (digits.size() == 8 && numbers_.empty()) {
      numbers_ = {digits.substr(0, 4), digits.substr(4, 2), digits.substr(6)};
    } else {
      numbers_.push_back(digits);
    }
    if (has_date()) in_.take(':');  // As web servers log it: 05/Jan/2027:13:00:00
  }

  void set_time(std::string_view hour, std::string_view minute, std::string_view second) {
    if (time_ || minute.empty()) refuse();
    if (digits_value(hour) > 24 || digits_value(minute) > 59 || digits_value(second) > 60) out_of_range();
    time_ = (digits_value(hour) * 3600 + digits_value(minute) * 60 + digits_value(second)) * kMicrosPerSecond;
    if (!second.empty() && in_.take('.'))
      *time_ += std::llrint(fraction_value(in_.take_digits()) * kMicrosPerSecond);
    if (*time_ > kMicrosPerDay) out_of_range();
  }

  void read_offset() {
    if (offset_ || zone_) refuse();
    const bool west = in_.take_minus();
    const std::string_view digits = in_.take_digits();
    if (digits.empty()) refuse();
    int64_t hours = digits_value(digits);
    int64_t minutes = 0;
    if (in_.take(':')) {
      minutes = digits_value(in_.take_digits());
    } else if (digits.size() > 2) {
      minutes = hours % 100;
      hours /= 100;
    }
    const int64_t seconds = in_.take(':') ? digits_value(in_.take_digits()) : 0;
    if (hours > 15 || minutes > 59 || seconds > 59) {
      throw Error("22009", "time zone displacement out of range: \"{}\"", excerpt(original_));
    }
    offset_ = (hours * 3600 + minutes * 60 + seconds) * (west ? -1 : 1);
  }

  void read_word() {
    const std::string_view word = in_.take_while(is_letter);
    if (word == "t" && has_date() && !time_ && is_digit(in_.peek())) return;
    if (word == "am" || word == "pm") return set_meridiem(word == "pm");
    if (word == "now" || word == "today" || word == "yesterday" || word == "tomorrow" || word == "infinity") {
      throw Error(sqlstate::kUnsupported, "the date/time value \"{}\" is not supported", word);
    }
    if (word == "bc" || word == "ad") {
      before_christ_ = word == "bc";
    } else if (month_name_ == 0 && position_of(word, kMonths) != 0) {
      month_name_ = position_of(word, kMonths);
    } else if (position_of(word, kWeekdays) == 0) {
      read_zone(word);
    }
  }

  void set_meridiem(bool afternoon) {
    if (!time_) refuse();
    if (*time_ >= 13 * kMicrosPerHour) out_of_range();
    time_ = *time_ % (12 * kMicrosPerHour) + (afternoon ? 12 * kMicrosPerHour : 0);
  }

  void read_zone(std::string_view word) {
    if (offset_ || zone_ || (!has_date() && !time_)) refuse();
    const std::string_view rest = in_.take_while([](char c) { return !is_space(c); });
    if (rest.empty()) offset_ = abbreviation_offset(word);
    if (offset_) return;
    try {
      zone_ = find_zone(std::string(word).append(rest));
    } catch (const Error&) {
      if (rest.empty()) refuse();
      throw;
    }
  }

  std::string_view original_;
  std::string_view type_;
  std::string text_;
  Scanner in_;
  std::vector<std::string_view> numbers_;  // The date's, in the order written.
  int month_name_ = 0;
  bool before_christ_ = false;
  std::optional<int64_t> time_;  // Microseconds since midnight.
  std::optional<int> offset_;    // Seconds east of Greenwich.
  std::optional<absl::TimeZone> zone_;
};

bool is_number(std::string_view text) {
  Scanner in(text);
  in.take_minus();
  if (in.take_digits().empty()) return false;
  if (in.take('.')) in.take_digits();
  if (in.take('e') || in.take('E')) {
    in.take_minus();
    in.take_digits();
  }
  return in.done();
}

int64_t parse_epoch(std::string_view text, EpochUnit unit) {
  constexpr int64_t kMicrosMax = 253'402'300'800 * kMicrosPerSecond;  // The end of the year 9999.
  const uint8_t scale = unit == EpochUnit::kSeconds ? 6 : unit == EpochUnit::kMillis ? 3 : 0;
  const Int128 micros = parse_numeric(text, {TypeId::kNumeric, 38, scale});
  if (micros >= kMicrosMax || micros < -kMicrosMax / 2) {
    throw Error(kDatetimeOverflow, "timestamp out of range: \"{}\"; is the epoch unit right?", excerpt(text));
  }
  // A time from 1980 to 2100 that counts a coarser unit than was said lands in the first weeks of 1970.
  const auto is_recent = [&](int64_t per_second) {
    return micros >= 315'532'800 * per_second && micros < 4'102'444'800 * per_second;
  };
  if ((unit != EpochUnit::kSeconds && is_recent(1000)) || (unit == EpochUnit::kMicros && is_recent(1))) {
    throw Error(kDatetimeOverflow, "the timestamp \"{}\" falls in early 1970; is the epoch unit right?",
                excerpt(text));
  }
  return static_cast<int64_t>(micros);
}

}  // namespace

std::optional<int64_t> parse_iso_timestamp(std::string_view text, const absl::TimeZone& zone) {
  if (text.size() < 19) return std::nullopt;
  bool good = text[4] == '-' && text[7] == '-' && (text[10] == 'T' || text[10] == ' ') && text[13] == ':' &&
              text[16] == ':';
  const auto pair = [&](size_t at) {
    const unsigned tens = static_cast<uint8_t>(text[at] - '0');
    const unsigned ones = static_cast<uint8_t>(text[at + 1] - '0');
    good &= std::max(tens, ones) < 10;
    return tens * 10 + ones;
  };
  const int year = static_cast<int>(pair(0) * 100 + pair(2));
  const std::chrono::year_month_day date(std::chrono::year(year), std::chrono::month(pair(5)),
                                         std::chrono::day(pair(8)));
  const unsigned hour = pair(11);
  const unsigned minute = pair(14);
  const unsigned second = pair(17);
  if (!good || year == 0 || !date.ok() || hour > 23 || minute > 59 || second > 59) return std::nullopt;
  int64_t seconds = std::chrono::sys_days(date).time_since_epoch().count() * int64_t{86400} + hour * 3600 +
                    minute * 60 + second;

  size_t at = 19;
  int64_t micros = 0;
  if (at < text.size() && text[at] == '.') {
    static constexpr int kWeights[] = {100'000, 10'000, 1000, 100, 10, 1};
    for (++at; at < std::min<size_t>(text.size(), 26) && is_digit(text[at]); ++at) {
      micros += (text[at] - '0') * kWeights[at - 20];
    }
  }
  const size_t rest = text.size() - at;
  if (rest == 0) {
    seconds = local_to_utc(seconds, zone);
  } else if (rest != 1 || text[at] != 'Z') {
    if ((text[at] != '+' && text[at] != '-') || (rest != 3 && (rest != 6 || text[at + 3] != ':')))
      return std::nullopt;
    const int64_t hours = pair(at + 1);
    const int64_t minutes = rest == 6 ? pair(at + 4) : 0;
    if (!good || hours > 15 || minutes > 59) return std::nullopt;
    seconds -= (hours * 3600 + minutes * 60) * (text[at] == '+' ? 1 : -1);
  }
  return seconds * kMicrosPerSecond + micros;
}

int64_t parse_timestamp(std::string_view text, const Options& options) {
  if (const auto micros = parse_iso_timestamp(text, options.zone)) return *micros;
  if (const std::string_view bare = trim(text); is_number(bare)) {
    if (options.epoch != EpochUnit::kNone) return parse_epoch(bare, options.epoch);
    if (bare.size() != std::string_view("YYYYMMDD").size()) {
      throw Error(kInvalidDatetime,
                  "the timestamp \"{}\" is a number: say what it counts with epoch=s, ms or us",
                  excerpt(text));
    }
  }
  return DateTimeText(text, "timestamp with time zone").micros(options.zone);
}

int64_t parse_local_timestamp(std::string_view text) {
  return DateTimeText(text, "timestamp").local_micros();
}

int32_t parse_date(std::string_view text) { return static_cast<int32_t>(DateTimeText(text, "date").days()); }

}  // namespace millrace::format
