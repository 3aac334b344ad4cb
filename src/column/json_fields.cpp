#include "column/json_fields.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "column/builder.h"
#include "column/integers.h"

namespace millrace {
namespace {

constexpr size_t kRowsMin = 64;
constexpr size_t kSampleRows = 64;
// A field is frequent if one row in this many has it, and so is a whole value.
constexpr size_t kFrequentShare = 8;

// Where the string that starts at `at` ends.
size_t skip_string(std::string_view json, size_t at) {
  for (++at; at < json.size() && json[at] != '"'; ++at) at += json[at] == '\\' ? 1 : 0;
  return std::min(at + 1, json.size());
}

// Where the value that starts at `at`, within an object, ends.
size_t skip_value(std::string_view json, size_t at) {
  for (int depth = 0; at < json.size();) {
    const char next = json[at];
    if (depth == 0 && (next == ',' || next == '}')) break;
    depth += (next == '{' || next == '[') - (next == '}' || next == ']');
    at = next == '"' ? skip_string(json, at) : at + 1;
  }
  return at;
}

// Calls `visit(key, value)` for each field, if `json` is an object. It is as PostgreSQL prints it.
template <class Visit>
void for_each_field(std::string_view json, Visit visit) {
  for (size_t at = 1; json.starts_with('{') && at < json.size() && json[at] == '"';) {
    const size_t key_end = skip_string(json, at);
    const size_t value_begin = std::min(key_end + 2, json.size());
    const size_t value_end = skip_value(json, value_begin);
    visit(json.substr(at, key_end - at), json.substr(value_begin, value_end - value_begin));
    at = value_end + 2;
  }
}

std::vector<std::string> frequent_keys(const Column& jsonb) {
  boost::unordered_flat_map<std::string_view, size_t, std::hash<std::string_view>> counts;
  std::vector<std::string> keys;
  for (size_t i = 0; i < kSampleRows; ++i) {
    // Multiples of the golden ratio fall into step with no period in the data.
    const size_t row = uint64_t{static_cast<uint32_t>(i * 0x9e3779b9U)} * jsonb.size() >> 32;
    for_each_field(jsonb.string(row), [&](std::string_view key, std::string_view) {
      if (++counts[key] == kSampleRows / kFrequentShare && keys.size() < JsonFields::kFieldsMax)
        keys.emplace_back(key);
    });
  }
  return keys;
}

bool is_mark(char c) { return static_cast<uint8_t>(c) <= JsonFields::kFieldsMax; }

// Makes a column's entries one after another.
class Entries {
 public:
  Entries() { offsets_.put(uint32_t{0}); }

  void append(std::string_view text) { chars_.append(text); }
  void end() {
    check_encoding(chars_.size() <= UINT32_MAX);
    offsets_.put(static_cast<uint32_t>(chars_.size()));
  }
  Strings finish() const { return {offsets_.share(), chars_.share()}; }

 private:
  Buffer offsets_;
  Buffer chars_;
};

}  // namespace

std::optional<JsonFields> JsonFields::split(const Column& jsonb) {
  const size_t rows = jsonb.size();
  if (rows < kRowsMin || jsonb.strings.size() * kFrequentShare <= rows) return std::nullopt;
  JsonFields fields{frequent_keys(jsonb)};
  if (fields.keys.empty() || std::ranges::any_of(jsonb.strings.chars.view(), is_mark)) return std::nullopt;

  BatchBuilder columns(std::vector<Type>(fields.keys.size() + 1, jsonb.type));
  std::string rest;
  for (size_t row = 0; row < rows; ++row) {
    const std::string_view json = jsonb.string(row);
    const char* copied = json.data();
    rest.clear();
    for_each_field(json, [&](std::string_view key, std::string_view value) {
      const size_t field = std::ranges::find(fields.keys, key) - fields.keys.begin();
      if (field == fields.keys.size() || columns[field].size() > row) return;
      columns[field].add_string(value);
      rest.append(copied, value.data()).push_back(static_cast<char>(field + 1));
      copied = value.data() + value.size();
    });
    columns[fields.keys.size()].add_string(rest.append(copied, json.data() + json.size()));
    for (size_t field = 0; field < fields.keys.size(); ++field) {
      if (columns[field].size() == row) columns[field].add_string("");
    }
  }
  fields.values = columns.view().columns;
  fields.rest = std::move(fields.values.back());
  fields.values.pop_back();
  return fields;
}

Column JsonFields::join() const {
  Entries whole;
  Buffer codes;
  for (uint32_t row = 0; row < rest.size(); ++row) {
    std::string_view left = rest.string(row);
    for (size_t marks = 0;; ++marks) {
      const size_t plain = std::ranges::find_if(left, is_mark) - left.begin();
      whole.append(left.substr(0, plain));
      if (plain == left.size()) break;
      const size_t field = left[plain] - 1;
      check_encoding(field < values.size() && marks < values.size());
      whole.append(values[field].string(row));
      left.remove_prefix(plain + 1);
    }
    whole.end();
    codes.put(row);
  }
  return {rest.type, codes.share(), {}, whole.finish()};
}

Column objects_with(std::string_view key, Column values) {
  Entries objects;
  for (size_t code = 0; code < values.strings.size(); ++code) {
    objects.append("{");
    if (const std::string_view value = values.strings[code]; !value.empty()) {
      for (const std::string_view part : {key, std::string_view(": "), value}) objects.append(part);
    }
    objects.append("}");
    objects.end();
  }
  values.strings = objects.finish();
  return values;
}

}  // namespace millrace
