// to_char of numbers.
#include <absl/strings/ascii.h>

#include <algorithm>

#include "expr/functions/define.h"

namespace millrace::expr {
namespace {

using Text = std::string_view;

[[noreturn]] void refuse(Text text) {
  throw Error(sqlstate::kUnsupported, "the number template \"{}\" is not supported", text);
}

// Digits as 9 or 0, group marks and a point, optionally after FM.
class NumberTemplate {
 public:
  explicit NumberTemplate(Text text) : unpadded_(text.starts_with("FM") || text.starts_with("fm")) {
    bool after_point = false;
    for (const char written : text.substr(unpadded_ ? 2 : 0)) {
      const char c = absl::ascii_toupper(written);
      if ((c == '.' || c == 'D') && !after_point) {
        after_point = true;
      } else if (c == '9' || c == '0' || ((c == ',' || c == 'G') && !after_point && !whole_.empty())) {
        (after_point ? fraction_ : whole_) += c == 'G' ? ',' : c;
      } else {
        refuse(text);
      }
    }
    if (whole_.empty()) refuse(text);
  }

  int places() const { return static_cast<int>(fraction_.size()); }

  // `rounded` has at most places() places.
  std::string print(const Decimal& rounded, bool negative) const {
    const std::string text = Decimal{abs(rounded.digits), rounded.scale}.to_string();
    std::string digits = text.substr(0, text.find('.'));
    std::string fraction = rounded.scale == 0 ? "" : text.substr(digits.size() + 1);
    const size_t room = whole_.size() - std::ranges::count(whole_, ',');
    const bool has_point = rounded.scale > 0 || (places() > 0 && digits.size() > room);
    if (digits.size() > room) {
      digits.assign(room, '#');
      fraction.assign(fraction.size(), '#');
    } else if (unpadded_) {
      const size_t wanted = std::min(fraction_.rfind('0') + 1, fraction.size());
      fraction.resize(std::max(fraction.find_last_not_of('0') + 1, wanted));
    }
    if (digits == "0" && !fraction.empty()) digits.clear();

    std::string out;
    const size_t first_zero = whole_.find('0');
    for (size_t at = whole_.size(); !digits.empty() || at > first_zero;) {
      --at;
      out.insert(out.begin(), whole_[at] == ',' ? ',' : digits.empty() ? '0' : digits.back());
      if (whole_[at] != ',' && !digits.empty()) digits.pop_back();
    }
    if (negative) out.insert(0, "-");
    if (!unpadded_) out.insert(0, whole_.size() + 1 - out.size(), ' ');
    return has_point ? out + "." + fraction : out;
  }

 private:
  bool unpadded_;
  std::string whole_;
  std::string fraction_;
};

// Places are dropped beyond the digits that the type can be trusted with.
template <class Float>
std::string print_float(Float value, const NumberTemplate& pattern) {
  if (!std::isfinite(value))
    throw Error(sqlstate::kUnsupported, "to_char of NaN or infinity is not supported");
  const auto whole_digits = static_cast<int>(fmt::formatted_size("{:.0f}", double{std::abs(value)}));
  const int places = std::clamp(std::numeric_limits<Float>::digits10 - whole_digits, 0, pattern.places());
  return pattern.print(Decimal::parse(fmt::format("{:.{}f}", double{std::abs(value)}, places)),
                       std::signbit(value));
}

}  // namespace

void add_number_templates(Registry& registry) {
  const auto print_number = [](const Decimal& value, const NumberTemplate& pattern) {
    const Decimal rounded = value.rounded(pattern.places());
    return pattern.print(rounded, rounded.sign() < 0);
  };
  define(registry, "to_char", print_number);
  define(registry, "to_char",
         [=](int32_t value, const NumberTemplate& pattern) { return print_number({value}, pattern); });
  define(registry, "to_char",
         [=](int64_t value, const NumberTemplate& pattern) { return print_number({value}, pattern); });
  define(registry, "to_char", print_float<float>);
  define(registry, "to_char", print_float<double>);
}

}  // namespace millrace::expr
