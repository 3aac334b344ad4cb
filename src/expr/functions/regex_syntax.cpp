#include "expr/functions/regex_syntax.h"

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "expr/errors.h"

namespace millrace::expr {
namespace {

using Text = std::string_view;

[[noreturn]] void refuse(Text construct) {
  throw Error(sqlstate::kUnsupported, "{} in regular expressions is not supported", construct);
}

[[noreturn]] void invalid(Text cause) {
  throw Error(errors::kBadRegex, "invalid regular expression: {}", cause);
}

// The rules of greed are those of section 9.7.3.5 of PostgreSQL's manual.
class Translator {
 public:
  explicit Translator(Text pattern) : rest_(pattern) {}

  TranslatedRegex translate() && {
    if (rest_.starts_with("***")) refuse("the prefix ***");
    static const RE2 kOptions(R"(\(\?[a-z]+\))");
    while (const size_t bytes = match(kOptions)) read_options(take(bytes).substr(2, bytes - 3));
    while (!rest_.empty()) read_piece();
    if (groups_.size() > 1) invalid("parentheses () not balanced");
    return {std::move(out_), groups_[0] == Greed::kLazy ? std::optional(std::move(lazy_)) : std::nullopt};
  }

 private:
  enum class Greed : uint8_t { kNone, kGreedy, kLazy };

  bool skip(Text prefix) {
    if (!rest_.starts_with(prefix)) return false;
    rest_.remove_prefix(prefix.size());
    return true;
  }
  Text take(size_t bytes) { return std::exchange(rest_, rest_.substr(bytes)).substr(0, bytes); }
  // The length of what the rest starts with, or zero.
  size_t match(const RE2& syntax) const {
    re2::StringPiece found;
    return syntax.Match(rest_, 0, rest_.size(), RE2::ANCHOR_START, &found, 1) ? found.size() : 0;
  }
  void put(Text text) {
    out_ += text;
    lazy_ += text;
  }

  void read_options(Text options) {
    for (const char option : options) {
      if (option == 'i' || option == 'c') {
        put(option == 'i' ? "(?i)" : "(?-i)");
      } else if (Text("mnpsw").contains(option)) {
        stops_at_newline_ = option != 's' && option != 'w';
        put(option != 's' && option != 'p' ? "(?m)" : "(?-m)");
      } else if (Text("beqx").contains(option)) {
        refuse(fmt::format("the option (?{})", option));
      } else if (option != 't') {
        invalid("invalid embedded option");
      }
    }
  }

  void read_piece() {
    if (quantifier_bytes() > 0) invalid("quantifier operand invalid");
    if (skip("|")) {
      groups_.back() = Greed::kGreedy;
      put("|");
    } else if (rest_.starts_with('(')) {
      open_group();
    } else if (skip(")")) {
      if (groups_.size() == 1) invalid("parentheses () not balanced");
      const Greed inside = groups_.back();
      groups_.pop_back();
      put(")");
      end_atom(inside);
    } else if (!read_constraint()) {
      read_atom();
      end_atom(Greed::kNone);
    }
  }

  void open_group() {
    if (skip("(?=") || skip("(?!") || skip("(?<=") || skip("(?<!")) refuse("lookaround");
    if (skip("(?#")) refuse("a comment");
    // Stored views may have RE2's own forms, such as (?i:a), which mean nothing to PostgreSQL.
    static const RE2 kOpening(R"(\((\?([imsU-]*[:)]|P<\w+>))?)");
    const Text opening = take(match(kOpening));
    put(opening);
    if (!opening.ends_with(')')) groups_.push_back(Greed::kNone);
  }

  // These match no character, and take no quantifier.
  bool read_constraint() {
    constexpr std::pair<Text, Text> kConstraints[] = {{"^", "^"},     {"$", "$"},     {"\\A", "\\A"},
                                                      {"\\Z", "\\z"}, {"\\y", "\\b"}, {"\\Y", "\\B"}};
    if (skip("[[:<:]]") || skip("[[:>:]]")) refuse("[[:<:]] or [[:>:]]");
    const auto* found =
        std::ranges::find_if(kConstraints, [&](const auto& each) { return skip(each.first); });
    if (found != std::end(kConstraints)) put(found->second);
    return found != std::end(kConstraints);
  }

  void read_atom() {
    if (skip("[")) {
      read_brackets();
    } else if (skip(".")) {
      put(stops_at_newline_ ? "[^\\n]" : ".");
    } else if (rest_.starts_with('\\')) {
      put("[" + read_escape() + "]");
    } else {
      put(take(1));
    }
  }

  // In the form that it has between brackets. RE2's own \s leaves out the vertical tab.
  std::string read_escape() {
    if (rest_.size() == 1) invalid("invalid escape \\ sequence");
    const char escape = take(2)[1];
    if (escape == 's' || escape == 'S') return escape == 's' ? "[:space:]" : "[:^space:]";
    if (!absl::ascii_isascii(escape)) refuse("an escaped character beyond ASCII");
    if (Text("AZyY").contains(escape)) invalid("invalid escape \\ sequence");
    if (absl::ascii_isalnum(escape) && !Text("dDwWafnrtv").contains(escape))
      refuse(fmt::format("\\{}", escape));
    return {'\\', escape};
  }

  void read_brackets() {
    put(!skip("^") ? "[" : stops_at_newline_ ? "[^\\n-\\n" : "[^");
    if (skip("]")) put("\\]");
    while (!skip("]")) {
      if (rest_.empty()) invalid("brackets [] not balanced");
      if (skip("[.") || skip("[=")) refuse("a collating element or an equivalence class");
      if (rest_.starts_with("[:")) {
        const size_t end = rest_.find(":]", 2);
        // Stored views may have RE2's [:^digit:].
        if (end == Text::npos) invalid("invalid character class");
        put(take(end + 2));
      } else {
        put(rest_.starts_with('\\') ? read_escape() : std::string(take(1)));
      }
    }
    put("]");
  }

  size_t quantifier_bytes() const {
    static const RE2 kBounds(R"(\{\d+(,\d*)?\})");
    if (rest_.starts_with('{')) return match(kBounds);
    return !rest_.empty() && Text("*+?").contains(rest_[0]) ? 1 : 0;
  }

  // Reads the quantifier, if there is one.
  void end_atom(Greed greed) {
    if (const size_t bytes = quantifier_bytes()) {
      static const RE2 kLeadingZeros(R"(\b0+(\d))");
      std::string quantifier(take(bytes));
      if (bytes > 1) RE2::GlobalReplace(&quantifier, kLeadingZeros, "\\1");
      const bool is_lazy = skip("?");
      out_ += quantifier + (is_lazy ? "?" : "");
      lazy_ += quantifier + "?";
      if (quantifier == "{0}" || quantifier == "{0,0}") {
        greed = Greed::kNone;
      } else if (quantifier[0] != '{' || quantifier.contains(',')) {
        greed = is_lazy ? Greed::kLazy : Greed::kGreedy;
      }
    }
    if (groups_.back() == Greed::kNone) groups_.back() = greed;
  }

  Text rest_;
  std::string out_;
  std::string lazy_;
  std::vector<Greed> groups_{Greed::kNone};  // The whole pattern, then those that are open.
  bool stops_at_newline_ = false;
};

}  // namespace

TranslatedRegex translate_regex(std::string_view pattern) { return Translator(pattern).translate(); }

}  // namespace millrace::expr
