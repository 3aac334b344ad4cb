// What the bytes of a message's key and value mean.
#pragma once

#include "kafka/message.h"
#include "kafka/schemas/registry.h"

namespace millrace::kafka {

enum class Format : uint8_t {
  kText,        // Only of keys.
  kInteger,     // Likewise. In two's complement, with the highest byte first.
  kJson,        // With or without a registry's framing.
  kRegistered,  // With it. The registry says whether a schema is Avro's or Protobuf's.
};

struct Formats {
  bool needs_registry() const { return value == Format::kRegistered || key == Format::kRegistered; }

  Format value = Format::kJson;
  Format key = Format::kText;
};

// Adds the ids of those that it takes to read these.
void add_schemas_used(const MessageList& messages, const std::string& topic, Formats formats, SchemaIds& ids);

// What it gives is valid until its next call. It throws if a message cannot be read.
class Contents {
 public:
  explicit Contents(Formats formats = {}, const Schemas& schemas = {}, const std::string& topic = {});

  // JSON as it was sent is not checked.
  std::string_view json_of(std::string_view value, const Wanted& wanted = {}) {
    return json_of(value, formats_.value, value_schemas_, wanted);
  }
  // Null unless values have schemas, and that one can be used. It lives as long as this does.
  const MessageSchema* schema_of_values(uint32_t id) const;
  std::string_view text_of(std::string_view key);
  // For a value that could not be read: the form in which it is set aside.
  std::string raw_form_of(std::string_view value) const;

 private:
  std::string_view json_of(std::string_view bytes, Format format, const SchemasOfSubject& schemas,
                           const Wanted& wanted);

  Formats formats_;
  SchemasOfSubject value_schemas_;
  SchemasOfSubject key_schemas_;
  Buffer json_;
  std::string key_;
};

}  // namespace millrace::kafka
