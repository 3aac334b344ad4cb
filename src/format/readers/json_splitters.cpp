// JSON objects as records: one a line, or in an array.

#include <simdjson.h>

#include <algorithm>

#include "format/parse.h"
#include "format/readers/splitter.h"

namespace millrace::format {
namespace {

namespace json = simdjson::ondemand;

static_assert(Buffer::kPadding >= simdjson::SIMDJSON_PADDING);

struct Extent {
  size_t size = 0;  // Zero if it does not end within the text.
  size_t depth = 0;
};

// Of the object or array that `text` starts with. Looks only at quotes and brackets.
Extent measure(std::string_view text) {
  Extent extent;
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

// Not JSON, but what Python's json module writes.
bool is_not_finite(std::string_view token) {
  return token == "NaN" || token == "Infinity" || token == "-Infinity";
}

// Both are padded like a Buffer. A call to memcmp for every key took a tenth of the time.
bool starts_with(std::string_view text, const Bytes& prefix) {
  if (prefix.size() > kBlockBytes || prefix.size() > text.size()) return text.starts_with(prefix.view());
  const uint16_t equal = bits_of(load_block(text.data()) == load_block(prefix.data()));
  return static_cast<size_t>(std::countr_one(equal)) >= prefix.size();
}

class ObjectSplitter : public Splitter {
 public:
  using Splitter::Splitter;

 protected:
  // `text` has no space around it.
  void add_record(std::string_view text) {
    record_ = cells_.begin_record();
    try {
      if (!text.starts_with('{')) throw Error(kBadRecord, "a record must be a JSON object");
      if (text.size() <= kRecordBytesMax) read_object(text);
    } catch (const simdjson::simdjson_error& error) {
      cells_.reject(Error(sqlstate::kInvalidText, "invalid JSON: {}", error.what()));
    } catch (const Error& error) {
      cells_.reject(error);
    }
    cells_.end_record(line_, text);
  }

 private:
  // What the last record had in one position. Most senders keep to one order, which saves searching.
  struct Key {
    Bytes quoted_tail;  // As it was written, after its opening quote.
    std::string name;
    std::optional<size_t> column;
  };

  [[gnu::flatten]] void read_object(std::string_view text) {
    ++serial_;
    json::document document = parser_.iterate(text, text.size() + Buffer::kPadding);
    size_t position = 0;
    for (json::field field : document.get_object()) {
      const Key& key = key_at(position++, field, text);
      if (!key.column) {
        cells_.add_undeclared(key.name, raw_json(field.value()));
      } else if (std::exchange(filled_in_[*key.column], serial_) == serial_) {
        throw Error("42701", "field \"{}\" is given twice", key.name);
      } else {
        record_[*key.column] = cell_of(field.value(), options_.schema[*key.column]);
      }
    }
    if (document.current_location().error() == simdjson::SUCCESS) {
      throw Error(sqlstate::kInvalidText, "invalid JSON: there is more after the object");
    }
  }

  const Key& key_at(size_t position, json::field& field, std::string_view text) {
    const std::string_view rest(field.key().raw(), text.end());
    if (position < keys_.size() && starts_with(rest, keys_[position].quoted_tail)) return keys_[position];
    return learn_key(position, field, rest);
  }

  [[gnu::noinline]] const Key& learn_key(size_t position, json::field& field, std::string_view rest) {
    size_t end = 0;
    while (rest[end] != '"') end += rest[end] == '\\' ? 2 : 1;
    const std::string_view name = field.unescaped_key();
    if (position == keys_.size()) keys_.emplace_back();
    return keys_[position] = {Bytes::copy_of(rest.substr(0, end + 1)), std::string(name),
                              find_column(options_.schema, name)};
  }

  std::string_view cell_of(json::value& value, const Field& field) {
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
        return field.type.layout() == Layout::kDouble && is_not_finite(token) ? token : checked_scalar(token);
    }
  }

  static std::string_view token_of(json::value& value) {
    std::string_view token = value.raw_json_token();
    while (!token.empty() && static_cast<uint8_t>(token.back()) <= ' ') token.remove_suffix(1);
    return token;
  }

  static std::string_view checked_scalar(std::string_view token) {
    if (is_json_number(token) || token == "true" || token == "false" || token == "null") return token;
    throw Error(sqlstate::kInvalidText, "invalid JSON: \"{}\" is not a value", printable(token, 40));
  }

  static std::string_view raw_json(json::value& value) {
    const std::string_view token = token_of(value);
    if (token.starts_with('"')) return value.get_raw_json_string().value(), token;
    if (token != "{" && token != "[") return checked_scalar(token);
    const std::string_view text = simdjson::to_json_string(value);
    const Extent extent = measure(text);
    if (extent.depth >= kJsonDepthMax) {
      throw Error(sqlstate::kLimitExceeded, "the record is nested more than {} levels deep", kJsonDepthMax);
    }
    return text.substr(0, extent.size);
  }

  json::parser parser_;
  std::vector<Key> keys_;
  std::span<std::string_view> record_;
  uint64_t serial_ = 0;
  std::vector<uint64_t> filled_in_ = std::vector<uint64_t>(options_.schema.size());  // A serial per column.
};

class NdjsonSplitter final : public ObjectSplitter {
 public:
  using ObjectSplitter::ObjectSplitter;

  size_t split(std::string_view text, bool last) override {
    const size_t end = text.find('\n');
    if (end == std::string_view::npos && !last) return 0;
    const std::string_view record = trim(text.substr(0, end));
    if (!record.empty()) add_record(record);
    ++line_;
    return end == std::string_view::npos ? text.size() : end + 1;
  }
};

class JsonSplitter final : public ObjectSplitter {
 public:
  using ObjectSplitter::ObjectSplitter;

  size_t split(std::string_view text, bool last) override {
    const char c = text.front();
    if (is_space(c)) {
      line_ += c == '\n' ? 1 : 0;
    } else if (place_ == Place::kOutside && c == '[') {
      place_ = Place::kOpened;
    } else if (place_ == Place::kAfterElement && c == ',') {
      place_ = Place::kAfterComma;
    } else if ((place_ == Place::kOpened || place_ == Place::kAfterElement) && c == ']') {
      place_ = Place::kOutside;
    } else if (place_ == Place::kAfterElement) {
      throw Error(sqlstate::kInvalidText, "line {}: invalid JSON: expected , or ] after a record", line_);
    } else {
      return split_element(text, last);
    }
    return 1;
  }

  void check_end() const override {
    if (place_ == Place::kOutside) return;
    throw Error(sqlstate::kInvalidText, "line {}: invalid JSON: the array is never closed", line_);
  }

  bool has_lines() const override { return false; }

 private:
  enum class Place : uint8_t { kOutside, kOpened, kAfterElement, kAfterComma };

  size_t split_element(std::string_view text, bool last) {
    const size_t size = element_size(text);
    if (size == 0 && !last) return 0;
    if (size == 0) throw Error(sqlstate::kInvalidText, "line {}: invalid JSON: the record never ends", line_);
    const std::string_view record = text.substr(0, size);
    add_record(record);
    if (record.contains('\n')) line_ += std::ranges::count(record, '\n');
    if (place_ != Place::kOutside) place_ = Place::kAfterElement;
    return size;
  }

  // An element that is not an object is an invalid record, and has to be stepped over too.
  size_t element_size(std::string_view text) const {
    if (text.starts_with('{') || text.starts_with('[')) return measure(text).size;
    if (place_ == Place::kOutside || text.starts_with(',') || text.starts_with(']')) {
      throw Error(sqlstate::kInvalidText, "line {}: invalid JSON: expected an object, found \"{}\"", line_,
                  printable(text.substr(0, text.find('\n')), 20));
    }
    if (!text.starts_with('"')) return find_any(text, 0, ',', ']') % text.size();
    size_t at = 1;
    while ((at = find_any(text, at, '"', '\\')) < text.size() && text[at] == '\\') at += 2;
    return at < text.size() ? at + 1 : 0;
  }

  Place place_ = Place::kOutside;
};

}  // namespace

std::unique_ptr<Splitter> make_ndjson_splitter(const ReadOptions& options, Cells& cells) {
  return std::make_unique<NdjsonSplitter>(options, cells);
}

std::unique_ptr<Splitter> make_json_splitter(const ReadOptions& options, Cells& cells) {
  return std::make_unique<JsonSplitter>(options, cells);
}

}  // namespace millrace::format
