#include "format/time_tokens.h"

#include <algorithm>

#include "format/scan.h"

namespace millrace::format {
namespace {

using Kind = TimeToken::Kind;

bool is_alphanumeric(char c) { return is_digit(c) || is_letter(c); }
bool is_date_separator(char c) { return c == '-' || c == '/' || c == '.'; }

// Takes digits, letters too if wanted, and the given punctuation.
void take_run(Scanner& in, bool letters, std::string_view punctuation) {
  in.take_while([&](char c) {
    return is_digit(c) || (letters && is_letter(c)) || std::ranges::count(punctuation, c) > 0;
  });
}

Kind take_from_digit(Scanner& in) {
  in.take_digits();
  if (in.peek() == ':') {
    take_run(in, false, ":.");
    return Kind::kClock;
  }
  const char separator = in.peek();
  if (!is_date_separator(separator)) return Kind::kNumber;
  in.take(separator);
  const bool has_second_number = !in.take_digits().empty();
  if (has_second_number && in.peek() != separator) return separator == '.' ? Kind::kNumber : Kind::kCompound;
  take_run(in, !has_second_number, {&separator, 1});
  return Kind::kCompound;
}

// Whether a number or a plus sign after this word starts another token, as in "t130000" and "1h30m".
bool ends_token(std::string_view word) {
  return is_among(word, " t d h m s y mm j jd julian am pm ad bc at on ") || month_named(word) != 0 ||
         is_weekday(word);
}

Kind take_from_letter(Scanner& in) {
  const std::string_view word = in.take_while(is_letter);
  const char next = in.peek();
  if (!is_date_separator(next) && ((next != '+' && !is_digit(next)) || ends_token(word))) return Kind::kWord;
  take_run(in, true, "+-/_.:");
  return Kind::kCompound;
}

bool ends_with_lone_sign(std::string_view text) {
  return text == "-" || text == "+" || text.ends_with(" -") || text.ends_with(" +");
}

// Nothing if a sign is followed by neither a digit nor a letter.
std::optional<Kind> take_token(Scanner& in) {
  if (is_digit(in.peek())) return take_from_digit(in);
  if (is_letter(in.peek())) return take_from_letter(in);
  if (in.take('.')) {
    in.take_digits();
    return Kind::kNumber;
  }
  in.take_minus();
  if (!is_alphanumeric(in.peek())) return std::nullopt;
  if (in.take_while(is_letter).empty()) take_run(in, false, ":.-");
  return Kind::kSigned;
}

}  // namespace

TimeTokens::TimeTokens(std::string_view text) {
  if (text.size() > kBytesMax) return;
  size_t size = 0;
  for (const char c : text) {
    if (!is_space(c) || !ends_with_lone_sign({text_.data(), size})) text_[size++] = absl::ascii_tolower(c);
  }
  Scanner in({text_.data(), size});
  while (true) {
    in.take_while(
        [](char c) { return is_space(c) || (absl::ascii_ispunct(c) && c != '+' && c != '-' && c != '.'); });
    if (in.done()) break;
    const std::string_view from = in.rest();
    const std::optional<Kind> kind = take_token(in);
    if (!kind || count_ == kTokensMax) return;
    tokens_[count_++] = {*kind, from.substr(0, from.size() - in.rest().size())};
  }
  valid_ = true;
}

bool is_among(std::string_view word, std::string_view words) {
  for (size_t at = words.find(word, 1); at != std::string_view::npos; at = words.find(word, at + 1)) {
    if (words[at - 1] == ' ' && words.substr(at + word.size()).starts_with(' ')) return true;
  }
  return false;
}

int month_named(std::string_view word) {
  static constexpr std::string_view kMonths[] = {"january",   "february", "march",    "april",
                                                 "may",       "june",     "july",     "august",
                                                 "september", "october",  "november", "december"};
  const auto* found = std::ranges::find_if(
      kMonths, [&](std::string_view name) { return word == name || word == name.substr(0, 3); });
  return word == "sept" ? 9 : found == std::end(kMonths) ? 0 : static_cast<int>(found - kMonths) + 1;
}

bool is_weekday(std::string_view word) {
  return is_among(
      word,
      " sun sunday mon monday tue tues tuesday wed weds wednesday thu thur thurs thursday fri friday sat "
      "saturday ");
}

}  // namespace millrace::format
