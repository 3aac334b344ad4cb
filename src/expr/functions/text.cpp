// Functions on text. Positions count characters, and case is ASCII's, as under the C collation.
#include <absl/strings/ascii.h>

#include <algorithm>

#include "expr/functions/define.h"
#include "expr/functions/text_search.h"
#include "expr/functions/utf8.h"
#include "expr/resolve.h"
#include "expr/scratch.h"
#include "format/identifiers.h"

namespace millrace::expr {
namespace {

using Text = std::string_view;

constexpr int64_t kValueBytesMax = int64_t{16} << 20;

void check_size(int64_t bytes) {
  if (bytes > kValueBytesMax)
    throw Error(sqlstate::kLimitExceeded, "requested length too large: the limit is 16 MiB");
}

Text first_chars(Text text, int64_t count) { return text.substr(0, utf8::offset(text, count)); }
Text after_chars(Text text, int64_t count) { return text.substr(utf8::offset(text, count)); }

Text substring(Text text, int32_t start, int32_t count) {
  if (count < 0) throw Error(errors::kBadSubstring, "negative substring length not allowed");
  return after_chars(first_chars(text, int64_t{start} - 1 + count), int64_t{start} - 1);
}

// A whole character is found in UTF-8 only where that character is.
size_t find_character(Text characters, Text character) {
  note_work(characters.size());
  return characters.find(character);
}

Text trim_left(Text text, Text characters) {
  while (!text.empty() && find_character(characters, first_chars(text, 1)) != Text::npos)
    text = after_chars(text, 1);
  return text;
}

Text trim_right(Text text, Text characters) {
  while (!text.empty() && find_character(characters, utf8::last(text)) != Text::npos)
    text.remove_suffix(utf8::last(text).size());
  return text;
}

Text trim_both(Text text, Text characters) { return trim_left(trim_right(text, characters), characters); }

std::string repeated(Text text, int64_t times) {
  check_size(times * std::ssize(text));
  const size_t bytes = std::max<int64_t>(times, 0) * text.size();
  note_work(bytes);
  reserve_scratch(bytes);
  std::string out(text.substr(0, bytes));
  out.reserve(bytes);
  while (out.size() < bytes) out.append(out, 0, bytes - out.size());
  return out;
}

template <bool kOnLeft>
std::string pad(Text text, int32_t length, Text fill) {
  const int64_t missing = int64_t{length} - utf8::length(text);
  if (missing <= 0 || fill.empty()) return std::string(first_chars(text, length));
  const int32_t fill_length = utf8::length(fill);
  std::string padding = repeated(fill, missing / fill_length + 1);
  padding.resize(padding.size() - after_chars(fill, missing % fill_length).size());
  return kOnLeft ? padding + std::string(text) : std::string(text) + padding;
}

std::string replace(Text text, Text from, Text to) {
  std::string out;
  for (size_t at = 0; !from.empty() && (at = find_text(text, from)) != Text::npos;
       text.remove_prefix(at + from.size())) {
    note_work(to.size());
    check_size(std::ssize(out.append(text.substr(0, at)).append(to)));
  }
  return out.append(text);
}

std::string translate(Text text, Text from, Text to) {
  std::string out;
  for (; !text.empty(); text = after_chars(text, 1)) {
    const Text character = first_chars(text, 1);
    const size_t at = find_character(from, character);
    out += at == Text::npos ? character : first_chars(after_chars(to, utf8::length(from.substr(0, at))), 1);
  }
  return out;
}

Text split_part(Text text, Text separator, int32_t position) {
  if (position == 0) throw Error(sqlstate::kInvalidParameter, "field position must not be zero");
  const auto find = [&](size_t from) {
    return separator.empty() ? Text::npos : find_text(text, separator, from);
  };
  int64_t skipped = int64_t{position} - 1;
  if (position < 0) {
    skipped = position + 1;
    for (size_t at = find(0); at != Text::npos; at = find(at + separator.size())) ++skipped;
  }
  for (; skipped > 0 && find(0) != Text::npos; --skipped) text.remove_prefix(find(0) + separator.size());
  return skipped == 0 ? text.substr(0, find(0)) : Text();
}

std::string initcap(Text text) {
  std::string out(text);
  bool in_word = false;
  for (char& c : out) {
    c = in_word ? absl::ascii_tolower(c) : absl::ascii_toupper(c);
    in_word = absl::ascii_isalnum(c);
  }
  return out;
}

std::string reverse(Text text) {
  if (utf8::is_ascii(text)) return {text.rbegin(), text.rend()};
  std::string out;
  for (; !text.empty(); text.remove_suffix(utf8::last(text).size())) out += utf8::last(text);
  return out;
}

int32_t position(Text text, Text wanted) {
  const size_t at = find_text(text, wanted);
  return at == Text::npos ? 0 : utf8::length(text.substr(0, at)) + 1;
}

std::string character(int32_t code) {
  if (code < 0) throw Error(sqlstate::kInvalidParameter, "character number must be positive");
  if (code == 0 || code > 0x10ffff || (code >= 0xd800 && code <= 0xdfff)) {
    throw Error(sqlstate::kLimitExceeded, "requested character not valid for encoding: {}", code);
  }
  return utf8::encode(code);
}

std::string enclose(Text text, char quote) {
  return quote + replace(text, {&quote, 1}, std::string(2, quote)) + quote;
}

std::string quote_ident(Text name) {
  // PostgreSQL's keywords, except those that it lets stand as any name.
  constexpr Text kKeywords =
      " all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean "
      "both case cast"
      " char character check coalesce collate collation column concurrently constraint create cross "
      "current_catalog"
      " current_date current_role current_schema current_time current_timestamp current_user dec decimal "
      "default"
      " deferrable desc distinct do else end except exists extract false fetch float for foreign freeze from "
      "full grant"
      " greatest group grouping having ilike in initially inner inout int integer intersect interval into is "
      "isnull join"
      " lateral leading least left like limit localtime localtimestamp national natural nchar none normalize "
      "not notnull"
      " null nullif numeric offset on only or order out outer overlaps overlay placing position precision "
      "primary real"
      " references returning right row select session_user setof similar smallint some substring symmetric "
      "table"
      " tablesample then time timestamp to trailing treat trim true union unique user using values varchar "
      "variadic"
      " verbose when where window with xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces "
      "xmlparse"
      " xmlpi xmlroot xmlserialize xmltable ";
  const auto is_plain = [](char c) { return absl::ascii_islower(c) || absl::ascii_isdigit(c) || c == '_'; };
  const bool is_name = !name.empty() && !absl::ascii_isdigit(name[0]) && std::ranges::all_of(name, is_plain);
  return is_name && !kKeywords.contains(fmt::format(" {} ", name)) ? std::string(name) : enclose(name, '"');
}

// The one spelling of a name such as `Grid."load"`, without its database.
std::string quoted_parts(Text name) {
  std::optional<std::vector<std::string>> parts = format::parse_identifiers(name, '.');
  if (!parts || parts->empty()) throw Error("42602", "invalid name syntax");
  if (parts->size() == 3 && parts->front() == "millrace") parts->erase(parts->begin());
  std::string text;
  for (const std::string& part : *parts) text += (text.empty() ? "" : ".") + quote_ident(part);
  return text;
}

std::string quote_literal(Text text) {
  return (text.contains('\\') ? "E" : "") + enclose(replace(text, "\\", "\\\\"), '\'');
}

// Where all characters are ASCII's, the offsets tell.
Kernel prepare_length(const Expr& call) {
  return [by_row = row_kernel(call, [](Text text) { return utf8::length(text); })](Operands operands,
                                                                                   size_t rows) {
    const Column& column = operands[0].column;
    if (operands[0].constant || column.strings.size() > 4 * rows ||
        !utf8::is_ascii(column.strings.chars.view()))
      return by_row(operands, rows);
    note_work(column.strings.chars.size() / 8);
    const auto length = [codes = column.as<uint32_t>().data(),
                         offsets = column.strings.offsets.as<uint32_t>().data()](size_t row) {
      return offsets[codes[row] + 1] - offsets[codes[row]];
    };
    return with_nulls({kInteger, generate<uint32_t>(rows, length)}, column.nulls);
  };
}

// Defines the signature without the last parameter too, which is then a space.
template <class Function>
void define_with_spaces(Registry& registry, const std::string& name, Function function) {
  std::vector<TypeId> parameters = define(registry, name, function).parameters;
  parameters.pop_back();
  define_rewrite(registry, name, parameters, [name](std::vector<Expr> args, const Context&) {
    args.push_back(text(" "));
    return call(name, std::move(args));
  });
}

}  // namespace

void add_text(Registry& registry) {
  define(registry, "||", [](Text a, Text b) { return std::string(a).append(b); });
  define(registry, "length", [](Text text) { return utf8::length(text); }).never_fails().prepare =
      prepare_length;
  define(registry, "octet_length", [](Text text) { return static_cast<int32_t>(text.size()); }).never_fails();
  define(registry, "lower", [](Text text) {
    return absl::AsciiStrToLower({text.data(), text.size()});
  }).never_fails();
  define(registry, "upper", [](Text text) {
    return absl::AsciiStrToUpper({text.data(), text.size()});
  }).never_fails();
  define(registry, "initcap", initcap).never_fails();
  define(registry, "substr", substring);
  define(registry, "substr", [](Text text, int32_t start) {
    return after_chars(text, int64_t{start} - 1);
  }).never_fails();
  define(registry, "left", [](Text text, int32_t n) {
    return first_chars(text, n >= 0 ? n : int64_t{utf8::length(text)} + n);
  }).never_fails();
  define(registry, "right", [](Text text, int32_t n) {
    return after_chars(text, (n >= 0 ? utf8::length(text) : 0) - int64_t{n});
  }).never_fails();
  define_with_spaces(registry, "btrim", trim_both);
  define_with_spaces(registry, "ltrim", trim_left);
  define_with_spaces(registry, "rtrim", trim_right);
  define_with_spaces(registry, "lpad", pad<true>);
  define_with_spaces(registry, "rpad", pad<false>);
  define(registry, "repeat", [](Text text, int32_t times) { return repeated(text, times); });
  define(registry, "replace", replace);
  define(registry, "translate", translate);
  define(registry, "split_part", split_part);
  define(registry, "reverse", reverse).never_fails();
  define(registry, "strpos", position).never_fails();
  define(registry, "starts_with", [](Text text, Text prefix) {
    return text.starts_with(prefix);
  }).never_fails();
  define(registry, "ascii", [](Text text) { return utf8::first_code(text); }).never_fails();
  define(registry, "chr", character);
  define(registry, "to_hex", [](int32_t value) { return fmt::format("{:x}", static_cast<uint32_t>(value)); });
  define(registry, "to_hex", [](int64_t value) { return fmt::format("{:x}", static_cast<uint64_t>(value)); });
  define(registry, "quote_ident", quote_ident);
  define(registry, "quoted parts", quoted_parts);
  define(registry, "quote_literal", quote_literal);

  registry.add_alias("char_length", "length");
  registry.add_alias("character_length", "length");
  registry.add_alias("substring", "substr");
  registry.add_alias("position", "strpos");
  registry.add_alias("^@", "starts_with");
}

}  // namespace millrace::expr
