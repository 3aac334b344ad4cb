// A client of Confluent's schema registry.
#pragma once

#include <map>
#include <set>

#include "kafka/schemas/schema.h"

namespace millrace::kafka {

struct RegistryAccess {
  std::string url;
  std::string user;
  std::string password;
  std::string authorities;  // In PEM. Empty for the system's.
};

// Each context of a registry numbers its schemas by itself, and the registry finds the context by a subject,
// such as "readings-value". So an id means something only together with its subject.
using SchemaIds = std::map<std::string, std::set<uint32_t>>;
// By id. An error says why no message with that id can be read.
using SchemasOfSubject = std::map<uint32_t, Result<SchemaPtr>>;
using Schemas = std::map<std::string, SchemasOfSubject>;

// Use it on one thread at a time.
class Registry {
 public:
  explicit Registry(RegistryAccess access) : access_(std::move(access)) {}

  // Waits for those that it has not met lately. Throws unless the registry gives each, or says that it has
  // none such.
  Schemas find(const SchemaIds& ids);

 private:
  Result<SchemaPtr> fetch(const std::string& subject, uint32_t id);

  RegistryAccess access_;
  Schemas known_;
  size_t known_bytes_ = 0;  // Of their texts.
};

}  // namespace millrace::kafka
