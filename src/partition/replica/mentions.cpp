#include "partition/replica/mentions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <xxhash.h>

#include <algorithm>

#include "expr/json.h"
#include "format/bytea.h"
#include "format/parse.h"
#include "format/print.h"
#include "format/readers/invalid_key.h"
#include "lsm/rows/keys.h"

namespace millrace::partition {
namespace {

bool is_digits(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, absl::ascii_isdigit);
}

bool is_integer_type(TypeId type) {
  return type == TypeId::kSmallint || type == TypeId::kInteger || type == TypeId::kBigint;
}

// "+007.50" gives "7.5".
std::string_view without_padding(std::string_view word) {
  std::string_view number = word.substr(word.starts_with('+') ? 1 : 0);
  const size_t point = number.find('.');
  if (!is_digits(number.substr(0, point))) return word;
  if (point != std::string_view::npos) {
    if (!is_digits(number.substr(point + 1))) return word;
    while (number.ends_with('0')) number.remove_suffix(1);
    if (number.ends_with('.')) number.remove_suffix(1);
  }
  while (number.starts_with('0') && is_digits(number.substr(1, 1))) number.remove_prefix(1);
  return number;
}

// The colons of a time of day part nothing.
bool parts_words(std::string_view text, size_t at) {
  if (text[at] == ':')
    return at == 0 || !is_digits(text.substr(at - 1, 1)) || !is_digits(text.substr(at + 1, 1));
  return static_cast<unsigned char>(text[at]) <= ' ' ||
         std::string_view(R"(,;|="'\{}[]())").contains(text[at]);
}

// Each between two spaces, so that quotes and delimiters make no difference.
std::string words_of(std::string_view text) {
  std::string words = " ";
  for (size_t begin = 0, end = 0; end <= text.size(); ++end) {
    if (end < text.size() && !parts_words(text, end)) continue;
    if (begin < end) words.append(without_padding(text.substr(begin, end - begin))).push_back(' ');
    begin = end + 1;
  }
  return words;
}

// That undoes its needless escapes.
std::optional<std::string> as_json(std::string_view raw) {
  try {
    return raw.contains('{') ? std::optional(format::normalize_jsonb(raw)) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

// The members that are whole, of a JSON object that is cut short.
std::optional<std::string> start_as_json(std::string_view raw) {
  size_t end = 0;
  int depth = 0;
  bool in_string = false;
  for (size_t at = 0; at < raw.size(); ++at) {
    const char c = raw[at];
    in_string ^= c == '"';
    if (in_string) {
      at += c == '\\' ? 1 : 0;
    } else if (c == ',' && depth == 1) {
      end = at;
    } else {
      depth += (c == '{' || c == '[') - (c == '}' || c == ']');
    }
  }
  return as_json(std::string(raw.substr(0, end)) + '}');
}

// The character that an escape at the start of `text` spells in JSON, and the escape's length.
std::optional<std::pair<std::string, size_t>> escape_at(std::string_view text) {
  constexpr size_t kCodeBytes = 6;
  const bool is_code = text.starts_with("\\u");
  const std::string first_byte = is_code ? absl::AsciiStrToLower(std::string(text.substr(2, 2))) : "";
  const bool is_pair = first_byte >= "d8" && first_byte <= "db";
  const size_t size = is_pair ? 2 * kCodeBytes : is_code ? kCodeBytes : 2;
  if (text.size() < size || !std::string_view(R"("\/bfnrtu)").contains(text[1])) return std::nullopt;
  try {
    std::string character;
    expr::json::append_text(character, format::normalize_jsonb(fmt::format("\"{}\"", text.substr(0, size))));
    return std::pair(std::move(character), size);
  } catch (const Error&) {
    return std::nullopt;
  }
}

// Those of `text` as it is, and with its escapes undone one by one, since it may break off anywhere.
std::string words_of_either_spelling(std::string_view text) {
  if (!text.contains('\\')) return words_of(text);
  std::string plain;
  for (std::string_view rest = text; !rest.empty();) {
    const auto escape = rest.front() == '\\' ? escape_at(rest) : std::nullopt;
    plain += escape ? escape->first : rest.substr(0, 1);
    rest.remove_prefix(escape ? escape->second : 1);
  }
  return words_of(text) + words_of(plain);
}

// If an object gives a column its value, the other members do not matter.
std::optional<std::string_view> member_of(std::string_view json, std::string_view column) {
  if (expr::json::type_of(json) != "object") return std::nullopt;
  for (expr::json::Items members(json); members.next();) {
    std::string name;
    expr::json::append_text(name, members.key());
    if (name == column && members.value() != "null") return members.value();
  }
  return std::nullopt;
}

// Normalizing keeps only the last of two members of one name, and a reader ignores the case of names.
bool names_twice(std::string_view raw, std::string_view column) {
  const std::string text = absl::AsciiStrToLower(std::string(raw));
  const std::string name = absl::AsciiStrToLower(fmt::format("\"{}\"", column));
  return text.find(name) != text.rfind(name);
}

// A binary message is kept in hexadecimal, and a long one in several rows.
std::string bytes_of(std::string_view raw, std::string_view cause) {
  if (raw.starts_with("\\x")) {
    raw.remove_prefix(2);
  } else if (!cause.starts_with("offset ")) {
    return {};
  }
  return std::ranges::all_of(raw, absl::ascii_isxdigit) ? absl::HexStringToBytes({raw.data(), raw.size()})
                                                        : "";
}

std::string varint_of(uint64_t value) {
  std::string bytes;
  for (; value >= 0x80; value >>= 7) bytes += static_cast<char>(value | 0x80);
  return bytes + static_cast<char>(value);
}

uint64_t hash_of(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

// A cause has numbers of its own, and quotes the row's values.
std::string_view quoted_in(std::string_view cause) {
  return cause.substr(std::min(cause.find('"'), cause.size()));
}

}  // namespace

bool may_be_unmarked_part(std::string_view cause) {
  return cause.starts_with("offset ") && !format::names_a_part(cause);
}

void Mentions::Patterns::add(std::string_view pattern, uint32_t key) {
  if (pattern.empty()) return;
  keys_[hash_of(pattern)].push_back(key);
  lengths_.insert(pattern.size());
}

void Mentions::Patterns::find(std::string_view text, std::set<uint32_t>& keys) const {
  std::set<const Rows*> found;
  for (const size_t length : lengths_) {
    for (size_t at = 0; at + length <= text.size(); ++at) {
      if (const auto match = keys_.find(hash_of(text.substr(at, length))); match != keys_.end())
        found.insert(&match->second);
    }
  }
  for (const Rows* some : found) keys.insert(some->begin(), some->end());
}

bool Mentions::Patterns::spells(std::string_view text, uint32_t key) const {
  const auto match = keys_.find(hash_of(text));
  return match != keys_.end() && std::ranges::count(match->second, key) > 0;
}

Mentions::Mentions(const TableDef& table, const Batch& keys)
    : keys_(keys), order_(lsm::sorted_by(keys, lsm::consecutive(keys.columns.size()))) {
  for (size_t place = 0; const Column& values : keys.columns) {
    KeyColumn& column = columns_.emplace_back(table.schema[table.hash_key[place++]].name);
    const TypeId type = values.type.id;
    for (uint32_t key = 0; key < keys.rows; ++key) {
      const std::string text = format::to_text(values, key);
      if (const std::string words = words_of(text); words != " ") column.words.add(words, key);
      if (type == TypeId::kUuid) column.words.add(words_of(absl::AsciiStrToUpper(text)), key);
      column.bytes.add(text, key);
      if (type == TypeId::kBytes) {
        const std::string_view bytes = values.string(key);
        column.words.add(words_of("x" + absl::AsciiStrToUpper(format::encode_hex(bytes))), key);
        if (const std::string words = words_of(bytes); words != " ") column.words.add(words, key);
        column.bytes.add(bytes, key);
      }
      if (!is_integer_type(type)) continue;
      const int64_t number = format::parse_integer(text);
      column.bytes.add(varint_of(number), key);
      column.bytes.add(varint_of(static_cast<uint64_t>(number) << 1 ^ static_cast<uint64_t>(number >> 63)),
                       key);
    }
  }
}

std::optional<uint32_t> Mentions::place_of(const Batch& key) const {
  const auto found = std::ranges::partition_point(
      order_, [&](uint32_t row) { return lsm::compare_keys(keys_, row, key, 0) < 0; });
  if (found == order_.end() || lsm::compare_keys(keys_, *found, key, 0) != 0) return std::nullopt;
  return *found;
}

std::optional<Mention> Mentions::key_in(std::string_view raw, std::string_view cause) const {
  // The parts of one message lie in different partitions, and must all share one fate.
  if (format::names_a_part(cause) && keys_.rows > 0) return Mention();
  const bool is_cut = format::may_be_cut(raw);
  const std::optional<std::string> json = is_cut ? start_as_json(raw) : as_json(raw);
  const std::string words = words_of_either_spelling(json ? *json : raw);
  const std::string quoted = words_of(quoted_in(cause));
  const std::string bytes = bytes_of(raw, cause);

  std::optional<std::set<uint32_t>> mentioned;
  std::vector<std::string_view> own_values;  // Of the columns that have one.
  for (const KeyColumn& column : columns_) {
    std::set<uint32_t> keys;
    const bool is_in_doubt = json && names_twice(raw, column.name);
    const std::optional<std::string_view> own = json ? member_of(*json, column.name) : std::nullopt;
    if (own && !is_in_doubt) {
      column.words.find(words_of_either_spelling(own_values.emplace_back(*own)), keys);
    } else if (is_cut) {
      keys.insert(order_.begin(), order_.end());
    } else {
      if (is_in_doubt) column.words.find(words_of_either_spelling(raw), keys);
      column.words.find(words, keys);
      column.words.find(quoted, keys);
      column.bytes.find(bytes, keys);
    }
    if (mentioned) std::erase_if(keys, [&](uint32_t key) { return !mentioned->contains(key); });
    if (keys.empty()) return std::nullopt;
    mentioned = std::move(keys);
  }
  if (!mentioned) return std::nullopt;
  const auto is_given = [&](uint32_t key) {
    const auto spells = [&](uint32_t place, std::string_view value) {
      const Column& keys = keys_.columns[place];
      if (keys.type.id != TypeId::kText) return columns_[place].words.spells(words_of(value), key);
      std::string text;  // "007" is another text than "7".
      expr::json::append_text(text, value);
      return text == keys.string(key);
    };
    return std::ranges::equal(lsm::consecutive(columns_.size()), own_values, spells);
  };
  const auto given = std::ranges::find_if(*mentioned, is_given);
  return given != mentioned->end() ? Mention{*given, false} : Mention{*mentioned->begin()};
}

}  // namespace millrace::partition
