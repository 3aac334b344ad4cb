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

// By id. An error says why no message with that id can be read.
using Schemas = std::map<uint32_t, Result<SchemaPtr>>;

// Use it on one thread at a time.
class Registry {
 public:
  explicit Registry(RegistryAccess access) : access_(std::move(access)) {}

  // Waits for those that it has not met lately. Throws unless the registry gives each, or says that it has
  // none such.
  Schemas find(const std::set<uint32_t>& ids);

 private:
  Result<SchemaPtr> fetch(uint32_t id);

  RegistryAccess access_;
  Schemas known_;
  size_t known_bytes_ = 0;  // Of their texts.
};

}  // namespace millrace::kafka
