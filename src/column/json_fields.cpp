#include "column/json_fields.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/simd.h"
#include "column/builder.h"
#include "column/flags.h"
#include "column/integers.h"

namespace millrace {
namespace {

constexpr size_t kRowsMin = 64;
constexpr size_t kSampleRows = 64;
constexpr size_t kDepthMax = 8;
constexpr size_t kFrequentShare = 8;  // A field is frequent if one row in this many has it.
constexpr size_t kRepeatsMin = 128;   // Values that repeat this often are left whole.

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

// Calls `visit(path, value)` for each field, and for those within it unless that returns true.
template <class Visit>
void walk_fields(std::string_view json, std::string& path, Visit visit, size_t depth = 1) {
  for_each_field(json, [&](std::string_view key, std::string_view value) {
    path += key;
    if (!visit(path, value) && depth < kDepthMax) walk_fields(value, path, visit, depth + 1);
    path.resize(path.size() - key.size());
  });
}

// Empty if there is none.
std::string_view value_at(std::string_view json, std::string_view path) {
  while (!path.empty()) {
    const std::string_view wanted = path.substr(0, skip_string(path, 0));
    path.remove_prefix(wanted.size());
    for_each_field(std::exchange(json, {}), [&](std::string_view key, std::string_view value) {
      if (key == wanted) json = value;
    });
  }
  return json;
}

std::vector<std::string> frequent_paths(const Column& jsonb) {
  boost::unordered_flat_map<std::string, size_t> counts;
  std::vector<std::string> paths;
  const auto count = [&](const std::string& path, std::string_view value) {
    if (!value.starts_with('{') && ++counts[path] == kSampleRows / kFrequentShare) paths.push_back(path);
    return false;
  };
  std::string path;
  for (size_t i = 0; i < kSampleRows; ++i) {
    // Multiples of the golden ratio fall into step with no period in the data.
    walk_fields(jsonb.string(uint64_t{static_cast<uint32_t>(i * 0x9e3779b9U)} * jsonb.size() >> 32), path,
                count);
  }
  std::vector<std::string> outermost;
  for (const std::string& inner : paths) {
    const auto holds = [&](const std::string& outer) { return inner != outer && inner.starts_with(outer); };
    if (outermost.size() < JsonFields::kFieldsMax && std::ranges::none_of(paths, holds))
      outermost.push_back(inner);
  }
  return outermost;
}

// Makes NULL of each "".
Column without_empties(Column values) {
  Buffer flags;
  for (size_t code = 0; code < values.strings.size(); ++code) flags.put(values.strings[code].empty());
  if (!flags.view().contains('\1')) return values;
  if (!flags.view().contains('\0')) return Column::all_null(values.type, values.size());
  values.nulls = Column{{TypeId::kBoolean}, flags.share()}.take(values.as<uint32_t>()).values;
  Buffer codes;
  vectorized([from = values.as<uint32_t>(), is_null = values.nulls.data(),
              to = codes.extend<uint32_t>(values.size())] {
    for (size_t row = 0; row < from.size(); ++row) to[row] = from[row] & (is_null[row] - 1);
  });
  values.values = codes.share();
  return values;
}

bool is_mark(char c) { return static_cast<uint8_t>(c) <= JsonFields::kFieldsMax; }

}  // namespace

Column FieldPick::from(const Column& jsonb) const {
  if (part == Part::kNumber || jsonb.size() == 0) return Column::all_null(type(), jsonb.size());
  const bool by_entry = jsonb.nulls.empty() && jsonb.strings.size() < jsonb.size();
  ColumnBuilder values(jsonb.type);
  for (size_t i = 0; i < (by_entry ? jsonb.strings.size() : jsonb.size()); ++i) {
    const std::string_view value = value_at(by_entry ? jsonb.strings[i] : jsonb.string(i), path);
    value.empty() || jsonb.is_null(i) ? values.add_null() : values.add_string(value);
  }
  return by_entry ? values.view().take(jsonb.as<uint32_t>()) : values.view();
}

Column FieldPicker::pick(const FieldPick& wanted) {
  const auto& [path, values, numbers] = field_;
  using enum FieldPick::Part;
  if (numbers && wanted.part != kValue && cast_type_ != wanted.number) {
    cast_ = numbers->cast(wanted.number);
    cast_type_ = wanted.number;
  }
  if (wanted.part == kNumber) return cast_ ? *cast_ : Column::all_null(wanted.number, values.size());
  return without_empties(wanted.part == kOther && cast_ ? values : field_.all_values());
}

std::optional<JsonFields> JsonFields::split(const Column& jsonb) {
  const size_t entries = jsonb.strings.size();
  if (jsonb.size() < kRowsMin || entries * kRepeatsMin <= jsonb.size()) return std::nullopt;
  const std::vector<std::string> paths = frequent_paths(jsonb);
  if (paths.empty() || std::ranges::any_of(jsonb.strings.chars.view(), is_mark)) return std::nullopt;

  BatchBuilder columns(std::vector<Type>(paths.size() + 1, jsonb.type));
  std::string rest;
  std::string walked;
  // One more entry, without fields, is for the NULLs.
  for (size_t entry = 0; entry <= entries; ++entry) {
    const std::string_view json = entry < entries ? jsonb.strings[entry] : "";
    const char* copied = json.data();
    rest.clear();
    walk_fields(json, walked, [&](const std::string& path, std::string_view value) {
      const size_t field = std::ranges::find(paths, path) - paths.begin();
      if (field == paths.size() || columns[field].size() > entry) return false;
      columns[field].add_string(value);
      rest.append(copied, value.data()).push_back(static_cast<char>(field + 1));
      copied = value.data() + value.size();
      return true;
    });
    columns[paths.size()].add_string(rest.append(copied, json.data() + json.size()));
    for (size_t field = 0; field < paths.size(); ++field) {
      if (columns[field].size() == entry) columns[field].add_string("");
    }
  }
  Rows codes(jsonb.as<uint32_t>().begin(), jsonb.as<uint32_t>().end());
  for (const uint32_t row : flagged_rows(jsonb.nulls)) codes[row] = entries;
  const Batch rows = columns.view().take(codes);
  JsonFields split{.rest = without_unused_strings(rows.columns.back())};
  for (size_t i = 0; i < paths.size(); ++i) {
    JsonField& field = split.fields.emplace_back(paths[i], without_unused_strings(rows.columns[i]));
    field.numbers = JsonNumbers::extract(field.values);
  }
  return split;
}

Column JsonFields::join() const {
  std::vector<Column> values;
  values.reserve(fields.size());
  for (const JsonField& field : fields) values.push_back(field.all_values());
  // Equal documents must share an entry again, since a block's length was chosen for that.
  ColumnBuilder all(rest.type);
  all.reserve(rest.size());
  std::string whole;
  for (uint32_t row = 0; row < rest.size(); ++row) {
    whole.clear();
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
    all.add_string(whole);
  }
  return all.view();
}

}  // namespace millrace
