// Looking inside jsonb values. They are held as PostgreSQL prints them, so they are known to be well formed
// and spaced one way, and a part of one is itself such a value: nothing is parsed or copied to find it.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace millrace::expr::json {

// As jsonb_typeof: "object", "array", "string", "number", "boolean" or "null".
std::string_view type_of(std::string_view value);

// The members of an object or the elements of an array. A scalar has none.
class Items {
 public:
  explicit Items(std::string_view value)
      : rest_(value.starts_with('{') || value.starts_with('[') ? value : "") {}

  // Moves to the next item, or at first to the first. False if there is none.
  bool next();
  // Quoted and escaped. Empty in an array.
  std::string_view key() const { return key_; }
  std::string_view value() const { return value_; }

 private:
  std::string_view rest_;
  std::string_view key_;
  std::string_view value_;
  bool in_object_ = rest_.starts_with('{');
};

size_t count_items(std::string_view value);

// `key` is quoted and escaped.
std::optional<std::string_view> member(std::string_view value, std::string_view key);
// A negative index counts from the end.
std::optional<std::string_view> element(std::string_view value, int64_t index);

// The contents of a string, and the text of anything else.
void append_text(std::string& out, std::string_view value);

// As the operator @>.
bool contains(std::string_view value, std::string_view part);

// Text that is equal exactly when the values are: 1.0 becomes 1.
std::string comparable(std::string_view value);

}  // namespace millrace::expr::json
