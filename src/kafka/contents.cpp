#include "kafka/contents.h"

#include <absl/strings/escaping.h>

#include "expr/json.h"
#include "format/parse.h"

namespace millrace::kafka {

void add_schemas_used(const MessageList& messages, Formats formats, std::set<uint32_t>& ids) {
  std::optional<uint32_t> last;
  const auto add = [&](std::string_view bytes) {
    if (const std::optional<Framed> framed = Framed::in(bytes); framed && last != framed->schema)
      ids.insert(last.emplace(framed->schema));
  };
  for (size_t i = 0; formats.value == Format::kRegistered && i < messages.size(); ++i) add(messages[i].value);
  for (size_t i = 0; formats.key == Format::kRegistered && i < messages.size(); ++i)
    add(messages[i].key.value_or(""));
}

std::string_view Contents::json_of(std::string_view bytes, Format format, const Wanted& wanted) {
  const std::optional<Framed> framed = Framed::in(bytes);
  if (format == Format::kJson) return framed && !framed->body.empty() ? framed->body : bytes;
  if (!framed)
    throw Error(sqlstate::kInvalidText, "it does not start with a zero byte and the id of a schema");
  const Result<SchemaPtr>& schema = schemas_.at(framed->schema);
  if (!schema) throw Error(schema.error());
  json_.truncate(0);
  (*schema)->print_json(framed->body, json_, wanted);
  return json_.view();
}

std::string_view Contents::text_of(std::string_view key) try {
  if (formats_.key == Format::kText) {
    format::check_utf8(key);
    return key;
  }
  if (formats_.key == Format::kInteger) {
    if (key.empty() || key.size() > sizeof(int64_t))
      throw Error(sqlstate::kInvalidText, "an integer cannot have {} bytes", key.size());
    uint64_t bits = static_cast<int8_t>(key[0]) < 0 ? UINT64_MAX : 0;
    for (const char byte : key) bits = bits << 8 | static_cast<uint8_t>(byte);
    return key_ = std::to_string(static_cast<int64_t>(bits));
  }
  key_.clear();
  expr::json::append_text(key_, format::normalize_loaded_jsonb(json_of(key, formats_.key, {}), false));
  return key_;
} catch (const Error& error) {
  throw Error(error.code(), "the key is not as key_format says: {}", error.message());
}

std::string Contents::raw_form_of(std::string_view value) const {
  return formats_.value == Format::kJson ? std::string(value) : to_hex(value);
}

std::string to_hex(std::string_view bytes) {
  return "\\x" + absl::BytesToHexString({bytes.data(), bytes.size()});
}

}  // namespace millrace::kafka
