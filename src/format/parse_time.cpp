// Timestamps, dates and times of day from text.
#include <absl/time/civil_time.h>

#include <algorithm>
#include <chrono>
#include <cmath>

#include "format/parse.h"
#include "format/scan.h"
#include "format/time_tokens.h"

namespace millrace::format {
namespace {

constexpr int64_t kYearMin = -4712;
constexpr int64_t kYearMax = 99'999;
constexpr int64_t kEpochJulianDay = 2'440'588;
constexpr absl::CivilDay kEpochDay(1970);
constexpr std::string_view kTimeOfDayType = "time";

// The first and last days that PostgreSQL has.
constexpr absl::CivilDay kFirstDay = kEpochDay - kEpochJulianDay;
constexpr absl::CivilDay kLastDate(5'874'897, 12, 31);
constexpr absl::CivilDay kLastTimestampDay(294'276, 12, 31);

int64_t local_to_utc(int64_t local_seconds, const absl::TimeZone& zone) {
  if (zone == absl::UTCTimeZone()) return local_seconds;
  // Like PostgreSQL, prefer standard time for an hour that is skipped or repeated.
  const absl::TimeZone::TimeInfo info = zone.At(absl::CivilSecond(1970) + local_seconds);
  return absl::ToUnixSeconds(info.kind == absl::TimeZone::TimeInfo::REPEATED ? info.post : info.pre);
}

bool has_one_offset(const absl::TimeZone& zone) {
  absl::TimeZone::CivilTransition first;
  return !zone.NextTransition(absl::InfinitePast(), &first);
}

// Any other spelling, token by token. Each token gives some parts, and no part may be given twice.
class DateTimeText {
 public:
  DateTimeText(std::string_view text, std::string_view type, DateOrder order)
      : original_(text), type_(type), order_(order), tokens_(trim(text)) {
    if (!tokens_.valid()) refuse();
    const bool is_undated = is_time_of_day() && !begins_with_date();
    if (is_undated) set_epoch_day();
    for (const TimeToken& token : tokens_.all()) read(token);
    if (is_time_of_day() && !has(kTime)) refuse();
    if (is_undated && zone_ && abbreviation_.empty() && !has_one_offset(*zone_)) refuse();
    if (label_ != Label::kNone || !has(kDate)) refuse();
    if (order_ == DateOrder::kNone && (has_short_year_ || (begins_short_ && !has_month_name_))) {
      throw Error(kInvalidDatetime,
                  "the date in \"{}\" is ambiguous: write it as YYYY-MM-DD, or give a date order",
                  excerpt(original_));
    }
    if (has(kMeridiem)) {
      if (time_ >= 13 * kMicrosPerHour) out_of_range();
      time_ = time_ % (12 * kMicrosPerHour) + (is_afternoon_ ? 12 * kMicrosPerHour : 0);
    }
  }

  int64_t days() const {
    const absl::CivilDay date = julian_day_ ? kFirstDay + *julian_day_ : calendar_day();
    if (date < kFirstDay || date > (type_ == "date" ? kLastDate : kLastTimestampDay)) out_of_range();
    if (date.year() < kYearMin || date.year() > kYearMax) {
      throw Error(sqlstate::kUnsupported, "a year before 4713 BC or after {}, as in \"{}\", is not supported",
                  kYearMax, excerpt(original_));
    }
    return date - kEpochDay;
  }

  const std::optional<absl::TimeZone>& zone() const { return zone_; }
  bool says_where() const { return offset_ || zone_; }
  bool has_time() const { return has(kTime); }
  int64_t local_micros() const { return days() * kMicrosPerDay + time_ + fraction_; }

  int64_t time_of_day() const {
    days();  // The date is ignored, but must be one.
    return time_ + fraction_;
  }

  int64_t micros(const absl::TimeZone& default_zone) const {
    const int64_t local = days() * 86400 + time_ / kMicrosPerSecond;
    const int64_t utc = offset_ ? local - *offset_ : local_to_utc(local, zone_.value_or(default_zone));
    return utc * kMicrosPerSecond + time_ % kMicrosPerSecond + fraction_;
  }

  // Throws if PostgreSQL's reading, `time`, is probably not what the writer of a file meant.
  void refuse_if_mistakable(int64_t time, const absl::TimeZone& load_zone) const {
    const auto doubt = [&](std::string_view cause) {
      throw Error(kInvalidDatetime, "\"{}\" is unclear, since {}; write it as in 2027-01-05T10:00:00+01:00",
                  excerpt(original_), cause);
    };
    const absl::Time instant = absl::FromUnixMicros(time);
    if (has_dash_ && !has(kTime)) doubt("what follows the dash may be a time of day or an offset");
    if (has_joined_date_ && has_short_year_ && order_ != DateOrder::kYmd)
      doubt("a date without separators must begin with its year");
    if (has_posix_zone_ && zone_->At(instant).offset != 0)
      doubt("an offset after a word counts westwards in PostgreSQL, and eastwards elsewhere");
    if (abbreviation_.empty()) return;
    // The zone may have the abbreviation in its other season, where a misread time can fall.
    for (const int days : {0, -120, 120}) {
      const absl::Time then = instant + absl::Hours(24 * days);
      const absl::TimeZone::CivilInfo own = load_zone.At(then);
      if (own.offset == (offset_ ? *offset_ : zone_->At(then).offset)) continue;
      if (lower(own.zone_abbr) == abbreviation_)
        doubt("its abbreviation stands for both the load's zone and another");
      // The time zone database has only a number for many zones that other programs abbreviate.
      if (days == 0 && !is_letter(own.zone_abbr[0]) &&
          !is_among(abbreviation_, " utc uct ut gmt z zulu wet cet cest mez mesz eet eest "))
        doubt("its abbreviation may stand for the load's zone, and has another offset in PostgreSQL");
    }
  }

 private:
  using Kind = TimeToken::Kind;

  enum Part : uint8_t {
    kYear = 1,
    kMonth = 2,
    kDay = 4,
    kDate = kYear | kMonth | kDay,
    kTime = 8,
    kZone = 16,
    kMeridiem = 32,
    kEra = 64,
    kWeekday = 128,
  };

  // What a "T" or "J" has said of the next token.
  enum class Label : uint8_t { kNone, kTime, kJulianDay };

  [[noreturn]] void refuse() const { throw_syntax(type_, original_, kInvalidDatetime); }
  [[noreturn]] void out_of_range() const {
    throw Error(kDatetimeOverflow, "date/time field value out of range: \"{}\"", excerpt(original_));
  }

  bool is_time_of_day() const { return type_ == kTimeOfDayType; }

  // PostgreSQL takes a date before a time of day only if a time with colons follows, or a zone's name ends
  // it.
  bool begins_with_date() const {
    const std::span<const TimeToken> all = tokens_.all();
    if (all.size() < 2) return false;
    const bool ends_with_zone = all.back().kind == Kind::kCompound;
    if (all[0].kind == Kind::kNumber) return all[0].text.contains('.') && ends_with_zone;
    return all[0].kind == Kind::kCompound && (all[1].kind == Kind::kClock || ends_with_zone);
  }

  void set_epoch_day() {
    give(kDate);
    julian_day_ = kEpochJulianDay;
  }

  bool has(int parts) const { return (given_ & parts) == parts; }
  void give(int parts) {
    if ((given_ & parts) != 0) refuse();
    given_ |= parts;
  }

  int64_t value_of(std::string_view digits) const {
    if (digits.empty() || !std::ranges::all_of(digits, [](char c) { return is_digit(c); })) refuse();
    const int64_t value = digits_value(digits);
    if (value > INT32_MAX) out_of_range();
    return value;
  }

  // Takes a fraction off the end of a number.
  std::optional<double> take_fraction(std::string_view& number) const {
    const size_t point = number.find('.');
    if (point == std::string_view::npos) return std::nullopt;
    const std::string_view digits = number.substr(point + 1);
    if (!std::ranges::all_of(digits, is_digit)) refuse();
    number = number.substr(0, point);
    return fraction_value(digits);
  }

  absl::CivilDay calendar_day() const {
    if (year_ == 0 && (before_christ_ || !has_short_year_)) out_of_range();
    const int64_t century = !has_short_year_ ? 0 : year_ < 70 ? 2000 : 1900;
    const int64_t year = before_christ_ ? 1 - year_ : century + year_;
    if (day_of_year_ != 0) return absl::CivilDay(year) + (day_of_year_ - 1);
    const absl::CivilDay date(year, month_, day_);
    if (date.month() != month_ || date.day() != day_) out_of_range();
    return date;
  }

  void read(const TimeToken& token) {
    const Label label = std::exchange(label_, Label::kNone);
    if (label == Label::kJulianDay) return read_julian_day(token.text);
    if (label == Label::kTime && token.kind != Kind::kClock) return read_joined_time(token.text);
    switch (token.kind) {
      case Kind::kNumber:
        return read_number(token.text);
      case Kind::kClock:
        return read_clock(token.text);
      case Kind::kSigned:
        return read_offset(token.text);
      case Kind::kWord:
        return read_word(token.text);
      case Kind::kCompound:
        if (!has(kMonth | kDay)) return read_date(token.text);
        if (is_digit(token.text.front())) return read_joined_time(token.text);
        has_posix_zone_ = !token.text.contains('/') &&
                          token.text.find_first_of("+-") != std::string_view::npos &&
                          is_digit(token.text.back());
        return set_zone(find_zone(token.text));
    }
  }

  // "2027-01-05", "5/jan/27" or "2027.005". The month's name is placed first, and the numbers around it.
  void read_date(std::string_view text) {
    const bool was_named_before = std::exchange(has_month_name_, false);
    for (const bool names : {true, false}) {
      if (names && std::ranges::none_of(text, [](char c) { return is_letter(c); })) continue;
      for (Scanner in(text); !in.done();) {
        in.take_while([](char c) { return !is_digit(c) && !is_letter(c); });
        const bool is_name = is_letter(in.peek());
        const std::string_view field = is_name ? in.take_while(is_letter) : in.take_digits();
        if (field.empty() || is_digit(in.peek()) || is_letter(in.peek())) refuse();
        if (is_name != names) continue;
        if (is_name && has(kMonth)) refuse();
        is_name ? set_month_name(month_named(field)) : place_number(field);
      }
    }
    if ((given_ & ~kZone) != kDate) refuse();
    // PostgreSQL takes no other abbreviation before such a date.
    if (!abbreviation_.empty() && !find_abbreviation(abbreviation_)->is_standard) refuse();
    has_month_name_ |= was_named_before;
  }

  void read_number(std::string_view text) {
    if (text.contains('.')) return (given_ & kDate) == 0 ? read_date(text) : read_joined_time(text);
    if (text.size() < 6 || has(kDate)) return place_number(text);
    // As in 20270105.
    has_joined_date_ = true;
    give(kDate);
    set_year(text.substr(0, text.size() - 4));
    month_ = value_of(text.substr(text.size() - 4, 2));
    day_ = value_of(text.substr(text.size() - 2));
  }

  // A number that stands alone is whichever part comes next in the date order.
  void place_number(std::string_view digits) {
    const int64_t value = value_of(digits);
    const int known = given_ & kDate;
    if (known == kDate) return read_joined_time(digits);
    if (known == kYear && digits.size() == 3 && value >= 1 && value <= 366) {
      day_of_year_ = value;
      return give(kMonth | kDay);
    }
    begins_short_ |= known == 0 && digits.size() < 3;
    const Part part = next_part(digits.size() >= 3);
    give(part);
    if (part == kYear) return set_year(digits);
    (part == kMonth ? month_ : day_) = value;
    if (known == (kYear | kMonth) && has_month_name_ && has_short_year_ && digits.size() >= 3) {
      day_ = year_;  // What seemed the year of 5-Jan-2027 was its day.
      set_year(digits);
    }
  }

  Part next_part(bool is_long) const {
    const bool may_be_year = is_long || order_ == DateOrder::kYmd;
    switch (given_ & kDate) {
      case 0:
        return may_be_year ? kYear : order_ == DateOrder::kDmy ? kDay : kMonth;
      case kMonth:
        return may_be_year && has_month_name_ ? kYear : kDay;
      case kYear | kMonth:
        return kDay;
      case kMonth | kDay:
        return kYear;
      default:
        return kMonth;
    }
  }

  void set_year(std::string_view digits) {
    year_ = value_of(digits);
    has_short_year_ = digits.size() <= 2;
  }

  void set_month_name(int month) {
    if (month == 0) refuse();
    // What seemed the month of "5 Jan" was its day.
    const bool follows_day =
        (given_ & (kMonth | kDay)) == kMonth && !has_month_name_ && month_ >= 1 && month_ <= 31;
    give(follows_day ? kDay : kMonth);
    if (follows_day) day_ = month_;
    month_ = month;
    has_month_name_ = true;
  }

  // "2461411" or "2461411.5".
  void read_julian_day(std::string_view text) {
    const std::optional<double> fraction = take_fraction(text);
    give(fraction ? kDate | kTime : kDate);
    julian_day_ = value_of(text);
    if (fraction) time_ = static_cast<int64_t>(*fraction * kMicrosPerDay);
  }

  // "1300", "130000.5" or "130000-08".
  void read_joined_time(std::string_view text) {
    if (const size_t minus = text.find('-'); minus != std::string_view::npos) {
      read_offset(text.substr(minus));
      text = text.substr(0, minus);
    }
    const std::optional<double> fraction = take_fraction(text);
    if (text.size() != 4 && text.size() != 6) refuse();
    set_time(text.substr(0, 2), text.substr(2, 2), text.size() == 6 ? text.substr(4) : "0", fraction);
  }

  // "13:00", "13:00:00.5", or minutes and seconds as in "30:00.5".
  void read_clock(std::string_view text) {
    const std::optional<double> fraction = take_fraction(text);
    Scanner in(text);
    const std::string_view first = in.take_digits();
    in.take(':');
    const std::string_view second = in.take_digits();
    if (in.take(':')) return set_time(first, second, in.rest(), fraction);
    fraction ? set_time("0", first, second, fraction) : set_time(first, second, "0", fraction);
  }

  void set_time(std::string_view hour, std::string_view minute, std::string_view second,
                std::optional<double> fraction) {
    time_ = (value_of(hour) * 3600 + value_of(minute) * 60 + value_of(second));
    if (time_ > 86400 || value_of(minute) > 59 || value_of(second) > 60) out_of_range();
    time_ *= kMicrosPerSecond;
    fraction_ = std::llrint(fraction.value_or(0) * kMicrosPerSecond);
    if (time_ + fraction_ > kMicrosPerDay) out_of_range();
    give(kTime);
  }

  void read_offset(std::string_view text) {
    if (text == "-infinity") unsupported_word(text);
    offset_ = parse_utc_offset(text);
    if (!offset_) refuse();
    has_dash_ = text.starts_with('-');
    give(kZone);
  }

  void set_abbreviation(const Abbreviation& known) {
    offset_ = known.offset;
    offset_ ? give(kZone) : set_zone(find_zone(known.zone));
  }

  void set_zone(const absl::TimeZone& zone) {
    give(kZone);
    zone_ = zone;
  }

  [[noreturn]] static void unsupported_word(std::string_view word) {
    throw Error(sqlstate::kUnsupported, "the date/time value \"{}\" is not supported", word);
  }

  void read_word(std::string_view word) {
    if (word == "t") {
      if (!has(kDate)) refuse();
      label_ = Label::kTime;
    } else if (const Abbreviation* known = find_abbreviation(word)) {
      set_abbreviation(*known);
      abbreviation_ = word;
    } else if (const int month = month_named(word)) {
      set_month_name(month);
    } else if (word == "am" || word == "pm") {
      give(kMeridiem);
      is_afternoon_ = word == "pm";
    } else if (word == "bc" || word == "ad") {
      give(kEra);
      before_christ_ = word == "bc";
    } else if (word == "j" || word == "jd" || word == "julian") {
      label_ = Label::kJulianDay;
    } else if (word == "epoch") {
      if (tokens_.all().size() > 1) refuse();
      set_epoch_day();
      offset_ = 0;
    } else if (word == "allballs" && is_time_of_day()) {
      give(kTime | kZone);
    } else if (is_weekday(word)) {
      if (is_time_of_day()) refuse();
      give(kWeekday);
    } else if (is_among(word, " now today yesterday tomorrow infinity allballs dst ")) {
      unsupported_word(word);
    } else if (word != "at" && word != "on") {
      const std::optional<absl::TimeZone> zone = try_find_zone(word);
      zone ? set_zone(*zone) : refuse();
    }
  }

  std::string_view original_;
  std::string_view type_;
  DateOrder order_;
  TimeTokens tokens_;

  int given_ = 0;  // Parts.
  Label label_ = Label::kNone;
  int64_t year_ = 0, month_ = 0, day_ = 0, day_of_year_ = 0;
  std::optional<int64_t> julian_day_;
  bool begins_short_ = false;
  bool has_short_year_ = false;
  bool has_month_name_ = false;
  bool has_joined_date_ = false;
  bool has_dash_ = false;  // Before an offset.
  bool has_posix_zone_ = false;
  std::string_view abbreviation_;
  bool before_christ_ = false;
  bool is_afternoon_ = false;
  int64_t time_ = 0;           // Microseconds since midnight,
  int64_t fraction_ = 0;       // and those that follow the seconds' point.
  std::optional<int> offset_;  // Seconds east of Greenwich.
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

namespace {

int64_t read_timestamp(std::string_view text, const Options& options, bool is_of_load) {
  if (const auto micros = parse_iso_timestamp(text, options.zone)) return *micros;
  if (const std::string_view bare = trim(text); is_number(bare)) {
    if (options.epoch != EpochUnit::kNone) return parse_epoch(bare, options.epoch);
    if (bare.size() != std::string_view("YYYYMMDD").size()) {
      throw Error(kInvalidDatetime,
                  "the timestamp \"{}\" is a number: say what it counts with epoch=s, ms or us",
                  excerpt(text));
    }
  }
  const DateTimeText read(text, "timestamp with time zone", options.date_order);
  const int64_t time = read.micros(options.zone);
  if (is_of_load) read.refuse_if_mistakable(time, options.zone);
  return time;
}

}  // namespace

int64_t parse_timestamp(std::string_view text, const Options& options) {
  return read_timestamp(text, options, false);
}

int64_t parse_loaded_timestamp(std::string_view text, const Options& options) {
  return read_timestamp(text, options, true);
}

std::optional<absl::TimeZone> zone_named_in(std::string_view text, DateOrder order) {
  if (std::ranges::none_of(text, [](char c) { return is_letter(c); }) ||
      parse_iso_timestamp(text, absl::UTCTimeZone()) || is_number(trim(text)))
    return std::nullopt;
  return DateTimeText(text, "timestamp with time zone", order).zone();
}

bool needs_zone(std::string_view text, const Options& options) {
  constexpr size_t kSecondsEnd = 19;
  if (parse_iso_timestamp(text, absl::UTCTimeZone()))
    return text.find_first_of("Z+-", kSecondsEnd) == std::string_view::npos;
  if (options.epoch != EpochUnit::kNone && is_number(trim(text))) return false;
  return !DateTimeText(text, "timestamp with time zone", options.date_order).says_where();
}

bool has_time_of_day(std::string_view text, DateOrder order) {
  return DateTimeText(text, "timestamp with time zone", order).has_time();
}

int64_t parse_local_timestamp(std::string_view text, DateOrder order) {
  return DateTimeText(text, "timestamp", order).local_micros();
}

int64_t parse_time_of_day(std::string_view text, DateOrder order) {
  return DateTimeText(text, kTimeOfDayType, order).time_of_day();
}

int64_t parse_loaded_time_of_day(std::string_view text, DateOrder order) {
  const auto doubt = [&](std::string_view cause) {
    throw Error(kInvalidDatetime, "the time \"{}\" is unclear, since {}; write it as in 14:30:00",
                excerpt(text), cause);
  };
  if (is_number(trim(text))) doubt("a number may count any unit");
  const DateTimeText read(text, kTimeOfDayType, order);
  if (read.says_where()) doubt("the column keeps no zone, and what follows a dash may be the end of a span");
  return read.time_of_day();
}

int32_t parse_date(std::string_view text, DateOrder order) {
  return static_cast<int32_t>(DateTimeText(text, "date", order).days());
}

}  // namespace millrace::format
