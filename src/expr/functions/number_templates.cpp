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

  // `rounded` has places() places.
  std::string print(const Decimal& rounded) const {
    const std::string text = Decimal{abs(rounded.digits), rounded.scale}.to_string();
    std::string digits = text.substr(0, text.find('.'));
    std::string fraction = places() == 0 ? "" : text.substr(digits.size() + 1);
    const size_t room = whole_.size() - std::ranges::count(whole_, ',');
    if (digits.size() > room) {
      digits.assign(room, '#');
      fraction.assign(fraction.size(), '#');
    } else if (unpadded_) {
      fraction.resize(std::max(fraction.find_last_not_of('0') + 1, fraction_.rfind('0') + 1));
    }
    if (digits == "0" && places() > 0 && !fraction.empty()) digits.clear();

    std::string out;
    const size_t first_zero = whole_.find('0');
    for (size_t at = whole_.size(); !digits.empty() || at > first_zero;) {
      --at;
      out.insert(out.begin(), whole_[at] == ',' ? ',' : digits.empty() ? '0' : digits.back());
      if (whole_[at] != ',' && !digits.empty()) digits.pop_back();
    }
    if (rounded.sign() < 0) out.insert(0, "-");
    if (!unpadded_) out.insert(0, whole_.size() + 1 - out.size(), ' ');
    return places() > 0 ? out + "." + fraction : out;
  }

 private:
  bool unpadded_;
  std::string whole_;
  std::string fraction_;
};

}  // namespace

void add_number_templates(Registry& registry) {
  const auto print_number = [](const Decimal& value, const NumberTemplate& pattern) {
    return pattern.print(value.rounded(pattern.places()));
  };
  define(registry, "to_char", print_number);
  define(registry, "to_char",
         [=](int32_t value, const NumberTemplate& pattern) { return print_number({value}, pattern); });
  define(registry, "to_char",
         [=](int64_t value, const NumberTemplate& pattern) { return print_number({value}, pattern); });
  define(registry, "to_char", [](double value, const NumberTemplate& pattern) {
    // PostgreSQL drops places beyond a double's 15 digits, and spells the rest otherwise.
    if (!(std::abs(value) < std::pow(10.0, 15 - pattern.places()))) {
      throw Error(sqlstate::kUnsupported, "to_char of a double precision beyond 15 digits is not supported");
    }
    return pattern.print(Decimal::parse(fmt::format("{:.{}f}", value, pattern.places())));
  });
}

}  // namespace millrace::expr
