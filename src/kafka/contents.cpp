#include "kafka/contents.h"

#include "expr/json.h"
#include "format/bytea.h"
#include "format/parse.h"

namespace millrace::kafka {
namespace {

// As Confluent's serializers name them.
std::string subject_of_values(const std::string& topic) { return topic + "-value"; }
std::string subject_of_keys(const std::string& topic) { return topic + "-key"; }

SchemasOfSubject schemas_of(const Schemas& schemas, const std::string& subject) {
  return schemas.contains(subject) ? schemas.at(subject) : SchemasOfSubject();
}

}  // namespace

void add_schemas_used(const MessageList& messages, const std::string& topic, Formats formats,
                      SchemaIds& ids) {
  const auto add = [&](std::set<uint32_t>& used, auto bytes_of) {
    std::optional<uint32_t> last;
    for (size_t i = 0; i < messages.size(); ++i) {
      if (const std::optional<Framed> framed = Framed::in(bytes_of(messages[i]));
          framed && last != framed->schema)
        used.insert(last.emplace(framed->schema));
    }
  };
  if (formats.value == Format::kRegistered)
    add(ids[subject_of_values(topic)], [](const Message& message) { return message.value; });
  if (formats.key == Format::kRegistered)
    add(ids[subject_of_keys(topic)], [](const Message& message) { return message.key.value_or(""); });
}

Contents::Contents(Formats formats, const Schemas& schemas, const std::string& topic)
    : formats_(formats),
      value_schemas_(schemas_of(schemas, subject_of_values(topic))),
      key_schemas_(schemas_of(schemas, subject_of_keys(topic))) {}

std::string_view Contents::json_of(std::string_view bytes, Format format, const SchemasOfSubject& schemas,
                                   const Wanted& wanted) {
  const std::optional<Framed> framed = Framed::in(bytes);
  if (format == Format::kJson) return framed && !framed->body.empty() ? framed->body : bytes;
  if (!framed)
    throw Error(sqlstate::kInvalidText, "it does not start with a zero byte and the id of a schema");
  const Result<SchemaPtr>& schema = schemas.at(framed->schema);
  if (!schema) throw Error(schema.error());
  json_.truncate(0);
  (*schema)->print_json(framed->body, json_, wanted);
  return json_.view();
}

const MessageSchema* Contents::schema_of_values(uint32_t id) const {
  const auto found = value_schemas_.find(id);
  return formats_.value == Format::kRegistered && found != value_schemas_.end() && found->second
             ? found->second->get()
             : nullptr;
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
  expr::json::append_text(
      key_, format::normalize_loaded_jsonb(json_of(key, formats_.key, key_schemas_, {}), false));
  return key_;
} catch (const Error& error) {
  throw Error(error.code(), "the key is not as key_format says: {}", error.message());
}

std::string Contents::raw_form_of(std::string_view value) const {
  return formats_.value == Format::kJson ? std::string(value) : format::print_bytea(value);
}

}  // namespace millrace::kafka
