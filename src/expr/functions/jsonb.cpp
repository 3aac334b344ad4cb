// Operators and functions on jsonb.
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "expr/functions/define.h"
#include "expr/json.h"
#include "expr/resolve.h"
#include "expr/scratch.h"
#include "format/array.h"
#include "format/jsonb_size.h"
#include "format/parse.h"
#include "format/print.h"

namespace millrace::expr {
namespace {

using Text = std::string_view;

struct Json {
  static constexpr TypeId kId = TypeId::kJsonb;
  Text text;

  explicit operator Text() const { return text; }
};

struct BuiltJson {
  static constexpr TypeId kId = TypeId::kJsonb;
  std::string text;

  explicit operator Text() const { return text; }
};

// A value as ->> gives it.
struct JsonText {
  Text value;

  void print(Buffer& out) const {
    if (!value.starts_with('"')) return out.append(value);
    if (!value.contains('\\')) return out.append(value.substr(1, value.size() - 2));
    std::string unescaped;
    json::append_text(unescaped, value);
    out.append(unescaped);
  }
};

std::optional<Json> as_json(std::optional<Text> value) {
  return value ? std::optional(Json{*value}) : std::nullopt;
}
std::optional<JsonText> as_text(std::optional<Text> value) {
  return value && *value != "null" ? std::optional(JsonText{*value}) : std::nullopt;
}

struct Key {
  explicit Key(Text name) : quoted(format::to_json_string(name)) {}
  std::string quoted;
};

// A list of text, written as PostgreSQL writes arrays: {a,"b c",0}.
class TextList {
 public:
  explicit TextList(Text literal) {
    for (const format::ArrayElement& item : format::parse_array(literal))
      item ? add(*item) : void(has_null_ = true);
  }

  std::optional<Text> follow(Text value) const {
    std::optional<Text> found = has_null_ ? std::nullopt : std::optional(value);
    for (const Item& step : items_) {
      if (!found) break;
      found = found->starts_with('[') && step.index ? json::element(*found, *step.index)
                                                    : json::member(*found, step.key.quoted);
    }
    return found;
  }

  size_t size() const { return items_.size(); }
  size_t count_in(Text value) const;

 private:
  struct Item {
    Key key;
    std::optional<int32_t> index;
  };

  void add(Text item) {
    int32_t index = 0;
    // Spaces may come before the number, but not after it.
    const bool is_number = absl::SimpleAtoi(std::string(item), &index) && absl::ascii_isdigit(item.back());
    items_.push_back({Key(item), is_number ? std::optional(index) : std::nullopt});
  }

  std::vector<Item> items_;
  bool has_null_ = false;
};

bool is_named(const json::Items& item, const Key& key) {
  return (item.key().empty() ? item.value() : item.key()) == key.quoted;
}

// As a key, as an element, or as the value itself.
bool has_string(Text value, const Key& key) {
  for (json::Items items(value); items.next();) {
    if (is_named(items, key)) return true;
  }
  return value == key.quoted;
}

size_t TextList::count_in(Text value) const {
  return std::ranges::count_if(items_, [&](const Item& item) { return has_string(value, item.key); });
}

// A scalar acts as an array of one here.
std::optional<Text> subscript(Text value, int32_t index) {
  if (value.starts_with('[') || value.starts_with('{')) return json::element(value, index);
  return index == 0 || index == -1 ? std::optional(value) : std::nullopt;
}

BuiltJson concatenate(Json a, Json b) {
  const bool objects = a.text.starts_with('{') && b.text.starts_with('{');
  const auto inside = [&](Text value) {
    return objects || value.starts_with('[') ? value.substr(1, value.size() - 2) : value;
  };
  const Text comma = inside(a.text).empty() || inside(b.text).empty() ? "" : ",";
  reserve_scratch(format::bytes_to_normalize_jsonb(a.text) + format::bytes_to_normalize_jsonb(b.text) +
                  a.text.size() + b.text.size());
  return {format::normalize_jsonb(fmt::format("{}{}{}{}{}", objects ? '{' : '[', inside(a.text), comma,
                                              inside(b.text), objects ? '}' : ']'))};
}

template <class Drops>
BuiltJson without(Json value, Drops drops) {
  if (!value.text.starts_with('{') && !value.text.starts_with('['))
    throw Error(sqlstate::kInvalidParameter, "cannot delete from scalar");
  constexpr size_t kCopies = 4;
  reserve_scratch(kCopies * value.text.size());
  std::string kept;
  for (json::Items items(value.text); items.next();) {
    if (drops(items)) continue;
    kept += fmt::format("{}{}{}{}", kept.empty() ? "" : ", ", items.key(), items.key().empty() ? "" : ": ",
                        items.value());
  }
  return {value.text.front() + kept + value.text.back()};
}

BuiltJson without_element(Json value, int32_t index) {
  if (value.text.starts_with('{'))
    throw Error(sqlstate::kInvalidParameter, "cannot delete from object using integer index");
  const std::optional<Text> dropped = json::element(value.text, index);
  return without(
      value, [&](const json::Items& item) { return dropped && item.value().begin() == dropped->begin(); });
}

int32_t array_length(Json value) {
  if (!value.text.starts_with('['))
    throw Error(sqlstate::kInvalidParameter, "cannot get array length of a non-array");
  return static_cast<int32_t>(json::count_items(value.text));
}

}  // namespace

void add_jsonb(Registry& registry) {
  define(registry, "->", [](Json value, const Key& key) {
    return as_json(json::member(value.text, key.quoted));
  }).never_fails();
  define(registry, "->>", [](Json value, const Key& key) {
    return as_text(json::member(value.text, key.quoted));
  }).never_fails();
  define(registry, "->", [](Json value, int32_t index) {
    return as_json(subscript(value.text, index));
  }).never_fails();
  define(registry, "->>", [](Json value, int32_t index) {
    return as_text(subscript(value.text, index));
  }).never_fails();
  define(registry, "#>", [](Json value, const TextList& path) { return as_json(path.follow(value.text)); });
  define(registry, "#>>", [](Json value, const TextList& path) { return as_text(path.follow(value.text)); });
  define(registry, "?", [](Json value, const Key& key) { return has_string(value.text, key); }).never_fails();
  define(registry, "?|", [](Json value, const TextList& keys) { return keys.count_in(value.text) > 0; });
  define(registry, "?&",
         [](Json value, const TextList& keys) { return keys.count_in(value.text) == keys.size(); });
  define(registry, "@>", [](Json value, Json part) {
    return json::contains(value.text, part.text);
  }).never_fails();
  define(registry, "<@", [](Json part, Json value) {
    return json::contains(value.text, part.text);
  }).never_fails();
  define(registry, "||", concatenate);
  define(registry, "-", [](Json value, const Key& key) {
    return without(value, [&](const json::Items& item) { return is_named(item, key); });
  });
  define(registry, "-", without_element);
  define(registry, "jsonb_typeof", [](Json value) { return json::type_of(value.text); }).never_fails();
  define(registry, "jsonb by value", [](Json value) { return json::comparable(value.text); }).never_fails();
  define(registry, "jsonb_array_length", array_length);
}

}  // namespace millrace::expr
