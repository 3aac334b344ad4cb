// JSON as tokens and providers send it, read by the library that cjose uses too.
#pragma once

#include <jansson.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace millrace::server::oidc {

class Json {
 public:
  // Nothing unless it is an object. Readers disagree about one that has a name twice, so that is none.
  static std::optional<Json> object_in(std::string_view text) {
    const Json parsed(
        json_loadb(text.data(), text.size(), JSON_REJECT_DUPLICATES | JSON_DECODE_INT_AS_REAL, nullptr));
    return json_is_object(parsed.value_.get()) ? std::optional(parsed) : std::nullopt;
  }

  // A member. If there is none, that is false and has no type.
  Json operator[](const std::string& name) const {
    return Json(json_incref(json_object_get(value_.get(), name.c_str())));
  }
  explicit operator bool() const { return value_ != nullptr; }

  bool is_array() const { return json_is_array(value_.get()); }
  bool is_true() const { return json_is_true(value_.get()); }
  // Empty unless it is a string.
  std::string text() const { return json_is_string(value_.get()) ? json_string_value(value_.get()) : ""; }
  std::optional<double> number() const {
    return json_is_number(value_.get()) ? std::optional(json_number_value(value_.get())) : std::nullopt;
  }
  // Empty unless it is an array.
  std::vector<Json> elements() const {
    std::vector<Json> all;
    all.reserve(json_array_size(value_.get()));
    for (size_t at = 0; at < json_array_size(value_.get()); ++at)
      all.push_back(Json(json_incref(json_array_get(value_.get(), at))));
    return all;
  }

 private:
  explicit Json(json_t* owned) : value_(owned, json_decref) {}

  std::shared_ptr<json_t> value_;
};

}  // namespace millrace::server::oidc
