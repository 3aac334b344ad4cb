// JSON text to the form in which PostgreSQL prints jsonb.
#include <simdjson.h>

#include <algorithm>
#include <vector>

#include "format/jsonb_size.h"
#include "format/parse.h"
#include "format/print.h"
#include "format/scan.h"

namespace millrace::format {
namespace {

namespace ondemand = simdjson::ondemand;

// A short number such as 1e100000 has many digits, so the result needs a limit of its own.
constexpr size_t kResultBytesMax = size_t{64} << 20;
// A parser keeps its buffers, so only texts up to this size use the thread's.
constexpr size_t kKeptParserBytes = size_t{256} << 10;
// The Buffer that a result is written to, the one that it has outgrown, and a copy.
constexpr size_t kResultCopies = 3;

bool is_json_number(std::string_view token) {
  Scanner in(token);
  in.take('-');
  const std::string_view whole = in.take_digits();
  if (whole.empty() || (whole.size() > 1 && whole.front() == '0')) return false;
  if (in.take('.') && in.take_digits().empty()) return false;
  if (in.take('e') || in.take('E')) {
    in.take_minus();
    if (in.take_digits().empty()) return false;
  }
  return in.done();
}

enum class RepeatedField : uint8_t { kLastCounts, kRefused };

class Normalizer {
 public:
  Normalizer(std::string_view text, RepeatedField repeated, size_t bytes_max)
      : repeated_(repeated), bytes_max_(bytes_max), has_escapes_(text.contains('\\')) {
    constexpr size_t kFewMembers = 16;
    out_.reserve(text.size() + text.size() / 4 + kFewMembers);
    members_.reserve(kFewMembers);
  }

  std::string take() const { return std::string(out_.view()); }

  void add_value(ondemand::value value, size_t depth) {
    const ondemand::json_type type = value.type();
    const bool nests = type == ondemand::json_type::object || type == ondemand::json_type::array;
    if (nests && depth == kJsonDepthMax) {
      throw Error(sqlstate::kLimitExceeded, "JSON is nested more than {} levels deep", kJsonDepthMax);
    }
    if (out_.size() > kResultBytesMax)
      throw Error(sqlstate::kLimitExceeded, "a jsonb value is limited to 64 MiB");
    if (out_.size() > bytes_max_) throw_overgrown();
    if (type == ondemand::json_type::object) return add_object(value.get_object(), depth + 1);
    if (type == ondemand::json_type::array) return add_array(value.get_array(), depth + 1);
    if (type == ondemand::json_type::string) return add_string(value.get_string());
    add_atom(trim(value.raw_json_token()));
  }

 private:
  // Where `"key": value` lies in the output, counted from the object's first member.
  struct Member {
    std::string_view key;
    size_t begin;
    size_t end;
  };

  void add_atom(std::string_view token) {
    if (token == "true" || token == "false" || token == "null") return out_.append(token);
    if (!is_json_number(token)) throw simdjson::simdjson_error(simdjson::TAPE_ERROR);
    const auto is_plain = [](char c) { return is_digit(c) || c == '.'; };
    std::ranges::all_of(token, is_plain) ? out_.append(token) : out_.append(normalize_numeric(token));
  }

  void add_string(std::string_view text) {
    if (!has_escapes_) {  // Then the parser has checked it as it is.
      out_.put('"');
      out_.append(text);
      return out_.put('"');
    }
    if (text.contains('\0'))
      throw Error("22P05", "unsupported Unicode escape sequence: \\u0000 cannot be text");
    if (!simdjson::validate_utf8(text.data(), text.size()))
      throw simdjson::simdjson_error(simdjson::STRING_ERROR);
    print_json_string(out_, text);
  }

  void add_array(ondemand::array array, size_t depth) {
    out_.put('[');
    std::string_view separator;
    for (auto element : array) {
      out_.append(std::exchange(separator, ", "));
      add_value(element.value(), depth);
    }
    out_.put(']');
  }

  void add_object(ondemand::object object, size_t depth) {
    out_.put('{');
    const size_t start = out_.size();
    const size_t first = members_.size();
    for (auto field : object) {
      if (members_.size() > first) out_.append(", ");
      const size_t begin = out_.size() - start;
      const std::string_view key = field.unescaped_key();
      add_string(key);
      out_.append(": ");
      add_value(field.value().value(), depth);
      members_.push_back({key, begin, out_.size() - start});
    }
    put_in_order(std::span(members_).subspan(first), start, depth);
    members_.resize(first);
    out_.put('}');
  }

  void put_in_order(std::span<Member> members, size_t start, size_t depth) {
    const auto place_of = [](const Member& m) { return std::pair(m.key.size(), m.key); };
    if (std::ranges::adjacent_find(members, std::greater_equal(), place_of) == members.end()) return;
    written_.assign(out_.view().substr(start));
    out_.truncate(start);
    std::ranges::sort(members, {}, [&](const Member& m) { return std::pair(place_of(m), m.begin); });
    const auto text_of = [&](const Member& m) {
      return std::string_view(written_).substr(m.begin, m.end - m.begin);
    };
    std::string_view separator;
    for (size_t i = 0; i < members.size(); ++i) {
      if (i + 1 == members.size() || members[i + 1].key != members[i].key) {
        out_.append(std::exchange(separator, ", "));
        out_.append(text_of(members[i]));
      } else if (repeated_ == RepeatedField::kRefused && depth == 1 &&
                 text_of(members[i]) != text_of(members[i + 1])) {
        throw Error("42701", "field \"{}\" is given twice", excerpt(members[i].key));
      }
    }
  }

  RepeatedField repeated_;
  size_t bytes_max_;
  bool has_escapes_;
  Buffer out_;
  std::vector<Member> members_;  // Of the objects that are open.
  std::string written_;
};

std::string normalize(std::string_view text, RepeatedField repeated, size_t bytes_max) {
  thread_local ondemand::parser kept_parser;
  std::optional<ondemand::parser> own_parser;
  ondemand::parser& parser = text.size() > kKeptParserBytes ? own_parser.emplace() : kept_parser;
  // Inside an array, a lone scalar is a value like any other.
  std::string wrapped;
  wrapped.reserve(text.size() + 2 + simdjson::SIMDJSON_PADDING);
  wrapped.append("[").append(text).append("]");
  try {
    ondemand::document document = parser.iterate(wrapped.data(), wrapped.size(), wrapped.capacity());
    Normalizer normalizer(text, repeated, bytes_max);
    size_t values = 0;
    for (auto value : document.get_array()) {
      if (++values > 1) break;
      normalizer.add_value(value.value(), 0);
    }
    const bool read_all = document.current_location().error() == simdjson::OUT_OF_BOUNDS;
    if (values != 1 || !read_all) throw_syntax("json", text);
    return normalizer.take();
  } catch (const simdjson::simdjson_error&) {
    throw_syntax("json", text);
  }
}

// The text's size if there is none.
size_t closing_quote(std::string_view text, size_t opening) {
  for (size_t at = text.find('"', opening + 1); at != std::string_view::npos; at = text.find('"', at + 1)) {
    const size_t backslashes = at - 1 - text.find_last_not_of('\\', at - 1);
    if (backslashes % 2 == 0) return at;
  }
  return text.size();
}

// The digits that an exponent may stand for. `text` follows its `e`.
size_t digits_of_exponent(std::string_view text) {
  constexpr size_t kDigitsMax = 150'000;  // More than a numeric can have.
  Scanner in(text);
  in.take_minus();
  size_t digits = 0;
  for (const char digit : in.take_digits()) digits = std::min(10 * digits + (digit - '0'), kDigitsMax);
  return digits;
}

}  // namespace

size_t bytes_to_normalize_jsonb(std::string_view text) {
  constexpr size_t kMemberBytes = 48;
  size_t marks = 0;
  size_t members = 0;
  size_t digits = 0;
  for (size_t at = 0; at < text.size(); ++at) {
    const char c = text[at];
    if (c == '"') {
      at = closing_quote(text, at);
    } else if (c == 'e' || c == 'E') {
      digits += digits_of_exponent(text.substr(at + 1));
    } else {
      marks += c == ',' || c == ':' || c == '[' || c == '{' ? 1 : 0;
      members += c == ':' ? 1 : 0;
    }
  }
  // The parser has a copy of the text, one of its strings, and the places of each mark and of what follows
  // it.
  const size_t parser_bytes = 2 * text.size() + 2 * marks * sizeof(uint32_t);
  const size_t result_bytes = text.size() + std::min(marks + digits, kResultBytesMax);
  return parser_bytes + members * kMemberBytes + kResultCopies * result_bytes;
}

size_t bytes_to_quote_json(std::string_view text) {
  constexpr size_t kEscapeBytes = 5;
  const auto is_escaped = [](char c) { return static_cast<uint8_t>(c) < ' ' || c == '"' || c == '\\'; };
  return kResultCopies * (text.size() + kEscapeBytes * std::ranges::count_if(text, is_escaped));
}

std::string normalize_jsonb(std::string_view text) {
  return normalize(text, RepeatedField::kLastCounts, SIZE_MAX);
}

std::string normalize_loaded_jsonb(std::string_view text, bool has_fields) {
  return normalize(text, has_fields ? RepeatedField::kRefused : RepeatedField::kLastCounts,
                   2 * text.size() + kGrowthBytesMax);
}

void throw_overgrown() {
  throw Error(sqlstate::kLimitExceeded,
              "written out without exponents, the record's numbers would add over {} KiB",
              kGrowthBytesMax >> 10);
}

}  // namespace millrace::format
