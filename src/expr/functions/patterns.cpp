// LIKE and regular expressions.
#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <ranges>

#include "expr/functions/define.h"
#include "expr/functions/regex_syntax.h"
#include "expr/functions/text_search.h"
#include "expr/functions/utf8.h"
#include "expr/resolve.h"

namespace millrace::expr {
namespace {

using Text = std::string_view;

template <bool kIgnoreCase>
class LikePattern {
 public:
  explicit LikePattern(Text pattern) : pieces_(1) {
    for (size_t at = 0; at < pattern.size(); ++at) {
      if (pattern[at] == '%') {
        pieces_.emplace_back();
      } else if (pattern[at] == '_') {
        pieces_.back().push_back(kAnyCharacter);
      } else {
        at += pattern[at] == '\\' ? 1 : 0;
        if (at == pattern.size())
          throw Error(errors::kBadEscape, "LIKE pattern must not end with escape character");
        pieces_.back().push_back(folded(pattern[at]));
      }
    }
  }

  // Taking the first place where each middle piece fits is never wrong, so nothing is tried twice.
  bool matches(Text text) const {
    if (!consume(text, pieces_.front())) return false;
    if (pieces_.size() == 1) return text.empty();
    for (size_t i = 1; i + 1 < pieces_.size(); ++i) {
      const Text start = Text(pieces_[i]).substr(0, pieces_[i].find(kAnyCharacter));
      while (true) {
        const size_t at = find(text, start, 0);
        if (at == Text::npos) return false;
        text.remove_prefix(at);
        if (consume(text, pieces_[i])) break;
        if (text.empty()) return false;
        text.remove_prefix(utf8::offset(text, 1));
      }
    }
    Text ahead = text;
    for (int32_t left = utf8::length(pieces_.back()); left > 0 && !ahead.empty(); --left)
      ahead.remove_suffix(utf8::last(ahead).size());
    text.remove_prefix(ahead.size());
    return consume(text, pieces_.back());
  }

  // A flag for each entry. They are searched as one text, for something that every match has.
  Bytes matches(const Strings& entries) const {
    Buffer flags;
    std::memset(flags.extend(entries.size()), 0, entries.size());
    const auto offsets = entries.offsets.as<uint32_t>();
    const Text all = entries.chars.view().substr(0, offsets.back());
    const Text sign = longest_literal();
    note_work(all.size());
    for (size_t code = 0; code < entries.size(); ++code) {
      const size_t at = find(all, sign, offsets[code]);
      if (at == Text::npos) break;
      while (!sign.empty() && offsets[code + 1] <= at) ++code;
      flags.data()[code] = matches(entries[code]) ? 1 : 0;
    }
    return flags.share();
  }

 private:
  // Text has no zero byte.
  static constexpr char kAnyCharacter = '\0';

  static char folded(char c) { return kIgnoreCase ? absl::ascii_tolower(c) : c; }

  static size_t find(Text text, Text wanted, size_t from) {
    return kIgnoreCase ? find_folded_text(text, wanted, from) : find_text(text, wanted, from);
  }

  // Of the middle pieces, since the others take no search.
  Text longest_literal() const {
    Text longest;
    for (size_t i = 1; i + 1 < pieces_.size(); ++i) {
      for (const auto part : std::views::split(pieces_[i], kAnyCharacter))
        longest = std::ranges::max(longest, Text(part), {}, &Text::size);
    }
    return longest;
  }

  static bool consume(Text& text, Text piece) {
    Text rest = text;
    for (const char wanted : piece) {
      if (rest.empty() || (wanted != kAnyCharacter && wanted != folded(rest[0]))) {
        if (rest.size() < text.size()) note_work(text.size() - rest.size());
        return false;
      }
      rest.remove_prefix(wanted == kAnyCharacter ? utf8::offset(rest, 1) : 1);
    }
    text = rest;
    return true;
  }

  // What lies between the percent signs.
  std::vector<std::string> pieces_;
};

template <bool kIgnoreCase>
void define_like(Registry& registry, const std::string& name) {
  Overload& like = define(registry, name, [](Text text, const LikePattern<kIgnoreCase>& pattern) {
    return pattern.matches(text);
  });
  like.can_fail = [](const Expr& call) { return !call.args[1].is_constant(); };
  like.prepare = [prepare_by_row = like.prepare](const Expr& call) -> Kernel {
    if (!call.args[1].is_constant() || call.args[1].is_null()) return prepare_by_row(call);
    return [by_row = prepare_by_row(call), pattern = LikePattern<kIgnoreCase>(*call.args[1].value)](
               Operands operands, size_t rows) {
      const Column& texts = operands[0].column;
      if (operands[0].constant || texts.strings.size() > 2 * rows) return by_row(operands, rows);
      return with_nulls(Column{kBoolean, pattern.matches(texts.strings)}.take(texts.as<uint32_t>()),
                        texts.nulls);
    };
  };
}

// Rewrites `LIKE pattern ESCAPE escape` to use a backslash.
std::string like_escape(Text pattern, Text escape) {
  if (utf8::length(escape) > 1) throw Error(errors::kBadEscape, "invalid escape string");
  std::string out;
  for (bool escaped = false; !pattern.empty();) {
    const Text character = pattern.substr(0, utf8::offset(pattern, 1));
    pattern.remove_prefix(character.size());
    const bool escapes = !escaped && character == escape;
    out += escapes ? "\\" : character == "\\" && !escaped ? "\\\\" : character;
    escaped = escapes;
  }
  return out;
}

std::shared_ptr<const RE2> compile_regex(const std::string& pattern, bool longest) {
  RE2::Options options(RE2::Quiet);
  options.set_dot_nl(true);
  options.set_longest_match(longest);
  auto compiled = std::make_shared<const RE2>(pattern, options);
  if (!compiled->ok()) throw Error(errors::kBadRegex, "invalid regular expression: {}", compiled->error());
  return compiled;
}

class Regex {
 public:
  explicit Regex(Text pattern) {
    note_work(kCompileUnits * pattern.size());
    const TranslatedRegex translated = translate_regex(pattern);
    compiled_ = compile_regex(translated.pattern, !translated.all_lazy);
    if (translated.all_lazy == translated.pattern) {
      all_lazy_ = compiled_;
    } else if (translated.all_lazy) {
      all_lazy_ = compile_regex(*translated.all_lazy, false);
    }
    note_work(kCompileUnits * compiled_->ProgramSize());
  }

  bool matches(Text text) const {
    note_search(text.size());
    return RE2::PartialMatch(text, *compiled_);
  }

  // The first group, if the pattern has one, or else the whole match.
  std::optional<Text> extract(Text text) const {
    Groups groups;
    if (!find(text, 0, groups)) return std::nullopt;
    const re2::StringPiece found = groups[compiled_->NumberOfCapturingGroups() > 0 ? 1 : 0];
    return found.data() == nullptr ? std::nullopt : std::optional(Text(found.data(), found.size()));
  }

  std::string replace(Text text, Text replacement, bool all) const {
    std::string out;
    size_t copied = 0;
    Workspace workspace;
    for_each_match(text, [&](const Groups& groups) {
      const auto start = static_cast<size_t>(groups[0].data() - text.data());
      substitute(out.append(text.substr(copied, start - copied)), replacement, groups);
      copied = start + groups[0].size();
      return all;
    });
    workspace.keep(0);
    return out.append(text.substr(copied));
  }

  int32_t count(Text text) const {
    int32_t found = 0;
    for_each_match(text, [&](const Groups&) { return ++found > 0; });
    return found;
  }

 private:
  using Groups = std::array<re2::StringPiece, 10>;

  static constexpr size_t kCompileUnits = 256;
  static constexpr size_t kSearchUnitsMax = size_t{1} << 33;

  // At worst a search takes each instruction to each byte, and nothing can interrupt it.
  void note_search(size_t bytes) const {
    const size_t units = bytes * compiled_->ProgramSize();
    if (units > kSearchUnitsMax)
      throw Error(sqlstate::kLimitExceeded, "the regular expression is too large for a text of {} bytes",
                  bytes);
    note_work(units);
  }

  bool find(Text text, size_t from, Groups& groups) const {
    note_search(text.size() - from);
    const int wanted = std::min<int>(compiled_->NumberOfCapturingGroups() + 1, groups.size());
    if (!all_lazy_) return compiled_->Match(text, from, text.size(), RE2::UNANCHORED, groups.data(), wanted);
    if (!all_lazy_->Match(text, from, text.size(), RE2::UNANCHORED, groups.data(), 1)) return false;
    const size_t begin = groups[0].data() - text.data();
    const size_t end = shortest_end(text, begin, begin + groups[0].size());
    return compiled_->Match(text, begin, end, RE2::ANCHOR_BOTH, groups.data(), wanted);
  }

  // A lazy search gives the first match that it tries, here [begin, end). That is seldom not the shortest.
  size_t shortest_end(Text text, size_t begin, size_t end) const {
    const auto too_early = [&](size_t limit) {
      note_search(limit - begin);
      return !all_lazy_->Match(text, begin, limit, RE2::ANCHOR_START, nullptr, 0);
    };
    if (begin == end || too_early(end - 1)) return end;
    return *std::ranges::partition_point(std::views::iota(begin, end), too_early);
  }

  // Goes on while `visit` returns true.
  template <class Visit>
  void for_each_match(Text text, Visit visit) const {
    Groups groups;
    for (size_t from = 0; from <= text.size() && find(text, from, groups) && visit(groups);) {
      from = groups[0].end() - text.data();
      if (groups[0].empty()) from += std::max<size_t>(utf8::offset(text.substr(from), 1), 1);
    }
  }

  static void substitute(std::string& out, Text replacement, const Groups& groups) {
    Workspace::take(replacement.size());
    for (size_t at = 0; at < replacement.size(); ++at) {
      const char next = replacement[at] == '\\' && at + 1 < replacement.size() ? replacement[at + 1] : '\0';
      if (next == '&' || (next >= '1' && next <= '9')) {
        const re2::StringPiece group = groups[next == '&' ? 0 : next - '0'];
        Workspace::take(group.size());
        out.append(group.begin(), group.end());
        ++at;
      } else {
        out += replacement[next == '\\' ? at++ : at];
      }
      if (out.size() > StringsWriter::kBytesMax)
        throw Error(sqlstate::kLimitExceeded, "the replaced text is too long");
    }
  }

  std::shared_ptr<const RE2> compiled_;
  std::shared_ptr<const RE2> all_lazy_;  // If the shortest match is wanted.
};

// RE2 would also fold letters beyond ASCII, which the C collation does not; see docs/reference/functions.md.
Expr ignoring_case(Expr pattern) { return call("||", moved(text("(?i)"), pattern)); }

struct RegexFlags {
  bool global = false;
  bool ignore_case = false;
};

RegexFlags parse_flags(const Expr& flags) {
  if (!flags.is_constant())
    throw Error(sqlstate::kUnsupported, "a regular expression's flags must be constant");
  RegexFlags parsed;
  for (const char flag : flags.value.value_or("")) {
    if (flag == 'g') {
      parsed.global = true;
    } else if (flag == 'i' || flag == 'c') {
      parsed.ignore_case = flag == 'i';
    } else {
      throw Error(sqlstate::kUnsupported, "regular expression option \"{}\" is not supported", flag);
    }
  }
  return parsed;
}

void add_regex_functions(Registry& registry) {
  using Args = std::vector<Expr>;
  constexpr TypeId kTextId = TypeId::kText;
  define(registry, "~", [](Text text, const Regex& regex) { return regex.matches(text); });
  define(registry, "regexp_like", [](Text text, const Regex& regex) { return regex.matches(text); });
  define(registry, "regexp_count", [](Text text, const Regex& regex) { return regex.count(text); });
  define(registry, "substring", [](Text text, const Regex& regex) { return regex.extract(text); });
  define(registry, "regexp_replace",
         [](Text text, const Regex& regex, Text with) { return regex.replace(text, with, false); });
  define(registry, "regexp_replace all",
         [](Text text, const Regex& regex, Text with) { return regex.replace(text, with, true); });
  define_rewrite(registry, "~*", {kTextId, kTextId}, [](Args args, const Context&) {
    return call("~", moved(args[0], ignoring_case(std::move(args[1]))));
  });
  for (const auto& [name, flags_at] : {std::pair{"regexp_like", 2}, std::pair{"regexp_replace", 3}}) {
    define_rewrite(registry, name, std::vector(flags_at + 1, kTextId), [name](Args args, const Context&) {
      const RegexFlags flags = parse_flags(args.back());
      if (args.back().is_null()) args[0] = null(kText);
      args.pop_back();
      if (flags.ignore_case) args[1] = ignoring_case(std::move(args[1]));
      if (flags.global && args.size() == 2)
        throw Error(sqlstate::kInvalidParameter, "{}() does not support the \"global\" option", name);
      return call(std::string(name) + (flags.global ? " all" : ""), std::move(args));
    });
  }
}

void refuse_longer_forms(Registry& registry) {
  using enum TypeId;
  const auto with_start = [&](const std::string& name, std::vector<TypeId> parameters) {
    define_refusal(registry, name, std::move(parameters), name + " with a start position");
  };
  with_start("regexp_count", {kText, kText, kInteger});
  with_start("regexp_count", {kText, kText, kInteger, kText});
  with_start("regexp_replace", {kText, kText, kText, kInteger});
  with_start("regexp_replace", {kText, kText, kText, kInteger, kInteger});
  with_start("regexp_replace", {kText, kText, kText, kInteger, kInteger, kText});
  define_refusal(registry, "substring", {kText, kText, kText}, "substring ... SIMILAR");
}

}  // namespace

void add_patterns(Registry& registry) {
  define_like<false>(registry, "~~");
  define_like<true>(registry, "~~*");
  define(registry, "like_escape", like_escape);
  add_regex_functions(registry);
  refuse_longer_forms(registry);
  for (const std::string name : {"~~", "~~*", "~", "~*"}) {
    define_rewrite(registry, "!" + name, {TypeId::kText, TypeId::kText},
                   [name](std::vector<Expr> args, const Context&) {
                     return call("not", moved(call(name, std::move(args))));
                   });
  }
}

}  // namespace millrace::expr
