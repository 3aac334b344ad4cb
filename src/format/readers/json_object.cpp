#include "format/readers/json_object.h"

#include "format/readers/blocks.h"

namespace millrace::format {
namespace {

namespace json = simdjson::ondemand;

static_assert(Buffer::kPadding >= simdjson::SIMDJSON_PADDING);

// Not JSON, but what Python's json module writes.
bool is_not_finite(std::string_view token) {
  return token == "NaN" || token == "Infinity" || token == "-Infinity";
}

// Just past the quote that closes a string with no escapes and no control characters; or zero.
size_t after_plain_string(std::string_view text, size_t from) {
  const size_t end = find_if(text, from, [](Block c) { return (c == '"') | (c == '\\') | (c < ' '); });
  return end < text.size() && text[end] == '"' ? end + 1 : 0;
}

std::string_view token_of(json::value& value) {
  std::string_view token = value.raw_json_token();
  while (!token.empty() &&
         (token.back() == ' ' || token.back() == '\t' || token.back() == '\r' || token.back() == '\n'))
    token.remove_suffix(1);
  return token;
}

std::string_view checked_scalar(std::string_view token) {
  if (is_json_number(token) || token == "true" || token == "false" || token == "null") return token;
  throw Error(sqlstate::kInvalidText, "invalid JSON: \"{}\" is not a value", printable(token, 40));
}

std::string_view raw_json(json::value& value) {
  const std::string_view token = token_of(value);
  if (token.starts_with('"')) return value.get_raw_json_string().value(), token;
  if (token != "{" && token != "[") return checked_scalar(token);
  const std::string_view text = simdjson::to_json_string(value);
  const JsonExtent extent = measure_json(text);
  if (extent.depth >= kJsonDepthMax) {
    throw Error(sqlstate::kLimitExceeded, "the record is nested more than {} levels deep", kJsonDepthMax);
  }
  return text.substr(0, extent.size);
}

}  // namespace

// simdjson's on-demand interface tells a number by its first character, and leaves the rest to us.
bool is_json_number(std::string_view token) {
  size_t at = token.starts_with('-') ? 1 : 0;
  const auto skip = [&](auto... any) {
    const bool found = at < token.size() && ((token[at] == any) || ...);
    if (found) ++at;
    return found;
  };
  const auto skip_digits = [&] {
    const size_t begin = at;
    while (at < token.size() && is_digit(token[at])) ++at;
    return at > begin;
  };
  if (!skip('0') && !skip_digits()) return false;
  if (skip('.') && !skip_digits()) return false;
  if (skip('e', 'E') && !(skip('+', '-'), skip_digits())) return false;
  return at == token.size();
}

JsonExtent measure_json(std::string_view text) {
  JsonExtent extent;
  size_t depth = 0;
  bool in_string = false;
  for (size_t at = 0; at < text.size(); ++at) {
    // Most blocks have only quotes, and all that matters of those is whether their count is odd.
    while (at + kBlockBytes < text.size() && match_block(&text[at], '\\', '{', '}', '[', ']') == 0) {
      in_string ^= __builtin_parity(match_block(&text[at], '"')) != 0;
      at += kBlockBytes;
    }
    at = find_any(text, at, '"', '\\', '{', '}', '[', ']');
    if (at == text.size()) break;
    const char c = text[at];
    if (c == '\\') {
      ++at;
    } else if (c == '"') {
      in_string = !in_string;
    } else if (!in_string && (c == '{' || c == '[')) {
      extent.depth = std::max(extent.depth, ++depth);
    } else if (!in_string && --depth == 0) {
      extent.size = at + 1;
      break;
    }
  }
  return extent;
}

Error record_too_large() { return {sqlstate::kLimitExceeded, "the record is longer than 1 MiB"}; }

bool is_too_long_to_parse(std::string_view text) {
  constexpr size_t kBytesMax = kRecordBytesMax + kRecordBytesMax / 8;  // With values of a fixed width.
  if (text.size() <= kBytesMax) return false;
  size_t bytes = 0;
  bool in_string = false;
  for (size_t at = 0; at < text.size(); ++at) {
    in_string ^= text[at] == '"';
    if (in_string && text[at] == '\\') ++at;
    if (!in_string && !is_space(text[at])) ++bytes;
  }
  return bytes > kBytesMax;
}

void JsonObjectReader::begin_record() {
  record_ = cells_.begin_record();
  ++serial_;
}

// A call to memcmp for every key took a tenth of the time.
JsonObjectReader::Key* JsonObjectReader::expected_key(const Key& before, std::string_view rest) {
  Key* const key = before.follower;
  if (key == nullptr || key->quoted_tail.size() > rest.size()) return nullptr;
  if (key->quoted_tail.size() > kBlockBytes) return rest.starts_with(key->quoted_tail) ? key : nullptr;
  const size_t equal = std::countr_one(bits_of(load_block(rest.data()) == key->head));
  return equal >= key->quoted_tail.size() ? key : nullptr;
}

[[gnu::noinline]] JsonObjectReader::Key& JsonObjectReader::find_key(std::string_view quoted_tail,
                                                                    std::string_view name, Key& before) {
  constexpr size_t kUndeclaredKeysMax = 1000;
  constexpr size_t kKeptKeyBytesMax = 200;
  auto found = keys_.find(std::string(quoted_tail));
  if (found == keys_.end()) {
    Key key{cells_.use_of(name), std::string(quoted_tail), load_block(quoted_tail.data()), std::string(name)};
    key.is_number = key.column && is_number(options_.schema[*key.column].type);
    key.is_jsonb = key.column ? options_.schema[*key.column].type.id == TypeId::kJsonb : !key.part;
    if (keys_.size() > options_.schema.size() + kUndeclaredKeysMax || quoted_tail.size() > kKeptKeyBytesMax)
      return unkept_ = std::move(key);
    found = keys_.emplace(quoted_tail, std::move(key)).first;
  }
  before.follower = &found->second;
  return found->second;
}

size_t JsonObjectReader::read_flat(std::string_view text) {
  constexpr size_t kPauseRecords = 8;
  if (!text.starts_with('{')) return 0;
  if (flat_pause_ > 0) return --flat_pause_, 0;
  begin_record();
  // A longer one must be measured first, since each of its fields may be kept.
  const size_t size = read_flat_members(text.substr(0, kRecordBytesMax));
  if (size == 0) flat_pause_ = kPauseRecords;
  return size;
}

// It may look a few bytes into the padding, but what ends there is not accepted.
[[gnu::flatten]] size_t JsonObjectReader::read_flat_members(std::string_view text) {
  const char* const bytes = text.data();
  Key* before = &start_;
  for (size_t at = 1;; ++at) {
    if (bytes[at] == ' ') ++at;
    if (bytes[at] != '"' || at + 1 >= text.size()) return 0;
    ++at;
    Key* key = expected_key(*before, text.substr(at));
    if (key == nullptr) {
      const size_t end = after_plain_string(text, at);
      if (end == 0 || !simdjson::validate_utf8(bytes + at, end - at)) return 0;
      key = &find_key(text.substr(at, end - at), text.substr(at, end - at - 1), *before);
    }
    before = key;
    at += key->quoted_tail.size();
    if (bytes[at++] != ':') return 0;
    if (bytes[at] == ' ') [[unlikely]]
      ++at;
    at = read_flat_value(text, at, *key);
    if (at == 0) return 0;
    if (bytes[at] != ',') return bytes[at] == '}' ? at + 1 : 0;
  }
}

// Returns where it ends, which is within the text; or zero.
size_t JsonObjectReader::read_flat_value(std::string_view text, size_t at, const Key& key) {
  const char first = text.data()[at];
  const bool is_word = is_letter(first);
  const size_t end = first == '"' ? after_plain_string(text, at + 1)
                     : is_word    ? at + (first == 'f' ? 5 : 4)
                                  : find_if(text, at, [](Block c) { return c - '-' > '9' - '-'; });
  if (end == 0 || end >= text.size()) return 0;
  std::string_view value(text.data() + at, end - at);
  if (first == '"') {
    if (!key.is_jsonb) value = {value.data() + 1, value.size() - 2};
  } else if (is_word) {
    if (value != "null" && value != "true" && value != "false") return 0;
    if (first == 'n' && !key.is_undeclared()) value = {};
  } else if (!(key.is_number && is_digit(first)) && !is_json_number(value)) {
    return 0;
  }
  if (!key.column) return add_other(key, value), end;
  record_[*key.column] = value;
  return std::exchange(filled_in_[*key.column], serial_) == serial_ ? 0 : end;
}

// For a field that does not fill a column alone.
void JsonObjectReader::add_other(const Key& key, std::string_view value) {
  if (key.part) return cells_.add_part(*key.part, value);
  if (!key.ignored) cells_.add_undeclared(key.name, value);
}

void JsonObjectReader::read(std::string_view text) {
  begin_record();
  try {
    if (!text.starts_with('{')) throw Error(kBadRecord, "a record must be a JSON object");
    if (is_too_long_to_parse(text)) throw record_too_large();
    if (text.size() <= kRecordTextBytesMax) read_object(text);
  } catch (const simdjson::simdjson_error& error) {
    cells_.reject(Error(sqlstate::kInvalidText, "invalid JSON: {}", error.what()));
  } catch (const Error& error) {
    cells_.reject(error);
  }
}

[[gnu::flatten]] void JsonObjectReader::read_object(std::string_view text) {
  // A parser keeps its largest index, which no upload is charged for. The record ends before the next call.
  constexpr size_t kOwnParserBytesMax = size_t{16} << 10;
  thread_local json::parser for_long_records;
  json::parser& parser = text.size() > kOwnParserBytesMax ? for_long_records : parser_;
  json::document document = parser.iterate(text, text.size() + Buffer::kPadding);
  Key* before = &start_;
  for (json::field field : document.get_object()) {
    const std::string_view rest(field.key().raw(), text.end());
    Key* key = expected_key(*before, rest);
    if (key == nullptr) {
      size_t end = 0;
      while (rest[end] != '"') end += rest[end] == '\\' ? 2 : 1;
      key = &find_key(rest.substr(0, end + 1), field.unescaped_key(), *before);
    }
    before = key;
    if (!key->column) {
      add_other(*key, key->part ? cell_of(field.value(), {key->name}) : raw_json(field.value()));
    } else if (std::exchange(filled_in_[*key->column], serial_) == serial_) {
      throw Error(kRepeatedField, "field \"{}\" is given twice", key->name);
    } else {
      record_[*key->column] = cell_of(field.value(), options_.schema[*key->column]);
    }
  }
  if (document.current_location().error() == simdjson::SUCCESS) {
    throw Error(sqlstate::kInvalidText,
                "invalid JSON: there is more after the object; put each on a line that ends with LF");
  }
}

std::string_view JsonObjectReader::cell_of(json::value& value, const Field& field) {
  const std::string_view token = token_of(value);
  // The column's own parser checks these.
  if (is_number(field.type) && !token.empty() && is_digit(token.front())) return token;
  if (token == "null") return {};
  if (field.type.id == TypeId::kJsonb) return raw_json(value);
  switch (token.empty() ? '\0' : token.front()) {
    case '"':
      if (find_any(token, 0, '\\') < token.size()) return cells_.keep(value.get_string());
      value.get_raw_json_string().value();
      return token.substr(1, token.size() - 2);
    case '{':
    case '[':
      throw Error("42804", "field \"{}\" is an object or array, but the column is {}", field.name,
                  field.type.name());
    default:
      return is_number(field.type) && is_not_finite(token) ? token : checked_scalar(token);
  }
}

}  // namespace millrace::format
