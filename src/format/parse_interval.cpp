// Intervals from text.
#include <algorithm>
#include <cmath>
#include <ranges>

#include "format/parse.h"
#include "format/scan.h"
#include "format/time_tokens.h"

namespace millrace::format {
namespace {

// Exactly one of the three sizes is set.
struct Unit {
  std::string_view names;
  int64_t months = 0;
  int64_t days = 0;
  int64_t micros = 0;
};

constexpr Unit kUnits[] = {
    {.names = " us usec usecs usecond useconds microsecon ", .micros = 1},
    {.names = " ms msec msecs msecond mseconds millisecon ", .micros = 1000},
    {.names = " s sec secs second seconds ", .micros = kMicrosPerSecond},
    {.names = " m min mins minute minutes ", .micros = kMicrosPerMinute},
    {.names = " h hr hrs hour hours ", .micros = kMicrosPerHour},
    {.names = " d day days ", .days = 1},
    {.names = " w week weeks ", .days = 7},
    {.names = " mon mons month months ", .months = 1},
    {.names = " y yr yrs year years ", .months = 12},
    {.names = " dec decs decade decades ", .months = 120},
    {.names = " c cent century centuries ", .months = 1200},
    {.names = " mil mils millennium millennia ", .months = 12000},
};

struct Amount {
  int64_t whole = 0;
  double fraction = 0;  // Has the sign of the amount too.
};

class IntervalText {
 public:
  explicit IntervalText(std::string_view text) : original_(text) {
    if (text.starts_with('P') && text.size() > 1) {
      read_iso(Scanner(text.substr(1)));
      return;
    }
    const TimeTokens tokens(trim(text));
    if (!tokens.valid()) refuse();
    for (const TimeToken& token : std::views::reverse(tokens.all())) read(token);
    if (units_used_ == 0) refuse();
  }

  Interval value() const {
    const int sign = ago_ ? -1 : 1;
    return {narrow<int64_t>(sign * micros_), narrow<int32_t>(sign * days_), narrow<int32_t>(sign * months_)};
  }

 private:
  [[noreturn]] void refuse() const { throw_syntax("interval", original_, kInvalidDatetime); }
  [[noreturn]] void out_of_range() const {
    throw Error("22015", "interval field value out of range: \"{}\"", excerpt(original_));
  }

  template <class T>
  T narrow(Int128 value) const {
    if (static_cast<T>(value) != value) out_of_range();
    return static_cast<T>(value);
  }

  int64_t read_whole(Scanner& in) const {
    const std::string_view digits = in.take_digits();
    if (digits.size() > 18) out_of_range();
    return digits_value(digits);
  }

  Amount read_amount(Scanner& in, int sign) const {
    if (!is_digit(in.peek()) && (in.peek() != '.' || !is_digit(in.peek(1)))) refuse();
    const int64_t whole = read_whole(in);
    return {sign * whole, in.take('.') ? sign * fraction_value(in.take_digits()) : 0};
  }

  const Unit& unit_named(std::string_view name) const {
    const Unit* unit = std::ranges::find_if(
        kUnits, [&](const Unit& each) { return is_among(name.substr(0, 10), each.names); });
    if (unit == std::end(kUnits)) refuse();
    return *unit;
  }

  // "1Y2M3DT4H5M6S", after the P.
  void read_iso(Scanner in) {
    bool in_time = false;
    for (bool is_first = true; !in.done();) {
      if (in.take('T')) {
        in_time = is_first = true;
        continue;
      }
      const Amount amount = read_amount(in, in.take('-') ? -1 : 1);
      const char letter = in.peek();
      if (std::exchange(is_first, false) &&
          (in.done() || std::string_view(in_time ? ":" : "-T").contains(letter))) {
        throw Error(sqlstate::kUnsupported,
                    "the alternative ISO 8601 form of an interval, as in \"{}\", is not supported",
                    excerpt(original_));
      }
      if (!std::string_view(in_time ? "HMS" : "YMWD").contains(letter)) refuse();
      in.take(letter);
      add(amount, unit_named(letter == 'M' && !in_time ? "mon" : lower({&letter, 1})));
    }
  }

  // Tokens are read from the last, so that each number finds its unit. One that has none counts seconds at
  // the end and days before hours. Elsewhere it takes the next number's unit, and so is refused as a repeat.
  void read(const TimeToken& token) {
    if (token.kind == TimeToken::Kind::kWord) {
      ago_ |= token.text == "ago";
      unit_ = token.text == "ago" ? nullptr : &unit_named(token.text);
      return;
    }
    Scanner in(token.text);
    const int sign = in.take_minus() ? -1 : 1;
    const Amount amount = read_amount(in, sign);
    if (!token.text.contains('.') && in.take('-')) {
      const int64_t months = read_whole(in);
      if (months > 11) out_of_range();
      add(amount, unit_named("y"));
      unit_ = &unit_named("mon");
      add_once({sign * months}, *unit_);
    } else if (amount.fraction == 0 && in.take(':')) {
      read_clock(in, amount, sign);
      unit_ = &unit_named("d");
    } else {
      if (unit_ == nullptr) refuse();
      add_once(amount, *unit_);
      if (unit_->micros == kMicrosPerSecond && amount.fraction != 0) use_up_subseconds();
      if (unit_->micros == kMicrosPerHour) unit_ = &unit_named("d");
    }
    if (!in.done()) refuse();
  }

  // "1:02", "1:02:03.5", or minutes and seconds as in "1:02.5".
  void read_clock(Scanner& in, Amount first, int sign) {
    const bool lacks_hours = in.rest().contains('.') && !in.rest().contains(':');
    Amount hours = first;
    Amount minutes = read_amount(in, sign);
    Amount seconds;
    if (lacks_hours) {
      seconds = std::exchange(minutes, std::exchange(hours, {}));
    } else if (minutes.fraction != 0) {
      refuse();
    } else if (in.take(':')) {
      seconds = read_amount(in, sign);
    }
    if (std::abs(minutes.whole) > 59 || std::abs(seconds.whole) > 60) out_of_range();
    add_once(hours, unit_named("h"));
    add_once(minutes, unit_named("m"));
    add_once(seconds, unit_named("s"));
    use_up_subseconds();
  }

  void use_up_subseconds() {
    for (const std::string_view name : {"ms", "us"}) add_once({}, unit_named(name));
  }

  void add_once(Amount amount, const Unit& unit) {
    const unsigned bit = 1U << (&unit - kUnits);
    if ((units_used_ & bit) != 0) refuse();
    units_used_ |= bit;
    add(amount, unit);
  }

  // A fraction spills into smaller fields as in PostgreSQL: of years into months only, of a month into 30
  // days.
  void add(Amount amount, const Unit& unit) {
    months_ += Int128{amount.whole} * unit.months;
    days_ += Int128{amount.whole} * unit.days;
    micros_ += Int128{amount.whole} * unit.micros;
    if (unit.months > 1) {
      months_ += std::llrint(amount.fraction * static_cast<double>(unit.months));
    } else if (unit.micros == 0) {
      const double days = amount.fraction * static_cast<double>(unit.months * 30 + unit.days);
      days_ += static_cast<int64_t>(days);
      add_micros((days - std::trunc(days)) * kMicrosPerDay);
    } else {
      add_micros(amount.fraction * static_cast<double>(unit.micros));
    }
  }

  void add_micros(double micros) {
    micros_ += static_cast<int64_t>(micros) + std::llrint(micros - std::trunc(micros));
  }

  std::string_view original_;
  const Unit* unit_ = &unit_named("s");  // Of the next number to be read.
  Int128 months_ = 0;
  Int128 days_ = 0;
  Int128 micros_ = 0;
  unsigned units_used_ = 0;
  bool ago_ = false;
};

}  // namespace

Interval parse_interval(std::string_view text) { return IntervalText(text).value(); }

}  // namespace millrace::format
