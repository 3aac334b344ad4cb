// A subscription's CONNECTION: how it is written, and how the catalog holds it.
#pragma once

#include "catalog/model/state.h"
#include "kafka/schemas/registry.h"
#include "runtime/vault.h"

namespace millrace::kafka {

// For librdkafka. Only properties that name no file, library or command get this far.
using Properties = std::map<std::string, std::string, std::less<>>;

// Errors from these are kInvalidParameter, with a message that repeats nothing of a secret.

// Parses CONNECTION, and fills in the defaults.
Properties parse_connection(std::string_view text);

// The same for a publication's connection.
Properties parse_producer_connection(std::string_view text);
// With that, a consumer reads what the producer has committed.
Properties for_consumers(Properties properties);

// The options of WITH that say how to reach a schema registry. They are stored as properties are.
inline constexpr const char* kRegistryUrl = "schema_registry";
// Checks them, and moves them from `source`.
Properties take_registry_options(catalog::SourceDef& source);
// Takes them out of what was stored, which leaves librdkafka's.
RegistryAccess take_registry_access(Properties& properties);

// Adds the properties to the options of `source`, with the secret ones encrypted if there is a vault.
void store_connection(Properties properties, const std::optional<Vault>& vault, catalog::SourceDef& source);

// What stands for the cluster below. Nodes that had stopped and were recovered may run beside the cluster
// that they came from, and must not move its offsets.
uint64_t offsets_owner(const catalog::State& state);

// What was stored, with the name of the default consumer group. Secrets may be missing.
Properties shown_connection(const catalog::SourceDef& source, uint64_t cluster);
// The purpose for which the vault has encrypted its secrets.
std::string purpose_of_secrets(const catalog::SourceDef& source);
// With the secrets.
Properties whole_connection(const catalog::SourceDef& source, uint64_t cluster,
                            const std::optional<Vault>& vault);

}  // namespace millrace::kafka
