// Intervals from text.
#include <algorithm>
#include <cmath>

#include "format/parse.h"
#include "format/scan.h"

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
  explicit IntervalText(std::string_view text) : original_(text), text_(lower(trim(text))), in_(text_) {
    if (in_.take('p')) {
      read_iso();
    } else {
      in_.take('@');
      while (skip_spaces(), !in_.done()) read_piece();
    }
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

  void skip_spaces() {
    in_.take_while([](char c) { return is_space(c) || c == ','; });
  }

  int64_t read_whole() {
    const std::string_view digits = in_.take_digits();
    if (digits.size() > 18) out_of_range();
    return digits_value(digits);
  }

  Amount read_amount(int sign) {
    if (!is_digit(in_.peek()) && (in_.peek() != '.' || !is_digit(in_.peek(1)))) refuse();
    const int64_t whole = read_whole();
    return {sign * whole, in_.take('.') ? sign * fraction_value(in_.take_digits()) : 0};
  }

  // "1y2m3dt4h5m6s", after the P.
  void read_iso() {
    bool in_time = false;
    while (!in_.done()) {
      if (!in_time && in_.take('t')) in_time = true;
      const Amount amount = read_amount(in_.take_minus() ? -1 : 1);
      const char letter = in_.peek();
      if (!std::string_view(in_time ? "hms" : "ymwd").contains(letter)) refuse();
      in_.take(letter);
      add(amount, letter == 'm' && !in_time ? "mon" : std::string_view(&letter, 1));
    }
  }

  void read_piece() {
    if (is_letter(in_.peek())) {
      if (in_.take_while(is_letter) != "ago") refuse();
      ago_ = true;
      return;
    }
    const int sign = in_.take_minus() ? -1 : 1;
    skip_spaces();
    const Amount amount = read_amount(sign);
    if (amount.fraction == 0 && in_.take(':')) return read_clock(amount, sign);
    if (amount.fraction == 0 && is_digit(in_.peek(1)) && in_.take('-')) {
      const int64_t months = read_whole();
      if (months > 11) out_of_range();
      add(amount, "y");
      return add({sign * months}, "mon");
    }
    skip_spaces();
    const std::string_view unit = in_.take_while(is_letter);
    // A bare number counts seconds at the end, and days before a time of day.
    add(amount, !unit.empty() ? unit : in_.done() ? "s" : "d");
  }

  // "1:02", "1:02:03.5", or minutes and seconds as in "1:02.5".
  void read_clock(Amount first, int sign) {
    Amount hours = first;
    Amount minutes = read_amount(sign);
    Amount seconds;
    if (minutes.fraction != 0) {
      seconds = std::exchange(minutes, std::exchange(hours, {}));
    } else if (in_.take(':')) {
      seconds = read_amount(sign);
    }
    if (std::abs(minutes.whole) > 59 || std::abs(seconds.whole) > 60) out_of_range();
    add(hours, "h");
    add(minutes, "m");
    add(seconds, "s");
  }

  // A fraction spills into smaller fields as in PostgreSQL: of years into months only, of a month into 30
  // days.
  void add(Amount amount, std::string_view unit_name) {
    const std::string key = fmt::format(" {} ", unit_name.substr(0, 10));
    const Unit* unit =
        std::ranges::find_if(kUnits, [&](const Unit& each) { return each.names.contains(key); });
    const unsigned bit = 1U << (unit - kUnits);
    if (unit == std::end(kUnits) || (units_used_ & bit) != 0) refuse();
    units_used_ |= bit;

    months_ += Int128{amount.whole} * unit->months;
    days_ += Int128{amount.whole} * unit->days;
    micros_ += Int128{amount.whole} * unit->micros;
    if (unit->months > 1) {
      months_ += std::llrint(amount.fraction * static_cast<double>(unit->months));
    } else if (unit->micros == 0) {
      const double days = amount.fraction * static_cast<double>(unit->months * 30 + unit->days);
      days_ += static_cast<int64_t>(days);
      add_micros((days - std::trunc(days)) * kMicrosPerDay);
    } else {
      add_micros(amount.fraction * static_cast<double>(unit->micros));
    }
  }

  void add_micros(double micros) {
    micros_ += static_cast<int64_t>(micros) + std::llrint(micros - std::trunc(micros));
  }

  std::string_view original_;
  std::string text_;
  Scanner in_;
  Int128 months_ = 0;
  Int128 days_ = 0;
  Int128 micros_ = 0;
  unsigned units_used_ = 0;
  bool ago_ = false;
};

}  // namespace

Interval parse_interval(std::string_view text) { return IntervalText(text).value(); }

}  // namespace millrace::format
