// The options of a publication's destination: what they may be, and how the catalog holds them.
#pragma once

#include "catalog/model/publication.h"
#include "publication/destination.h"
#include "runtime/vault.h"

namespace millrace::publication {

inline constexpr const char* kConnector = "connector";
inline constexpr const char* kTopic = "topic";
// Not an option. It is what may be shown of `connection` or `url`.
inline constexpr const char* kHosts = "hosts";

// The form of a Kafka publication's messages, as its definition asks for it.
enum class Mode : uint8_t {
  kByTopic,  // The first sender chooses one of the next two.
  kUpsert,
  kAppend,
  // Made before there were modes. It has upsert's form on any topic, and stops if it needs a deleted message.
  kUnstated,
};

struct WebhookAddress {
  std::string url;
  std::string key;  // To sign with. Empty if there is none.
  std::string authorities;
};

// See query::DestinationSetter. Its errors repeat nothing of a secret.
void set_destination(catalog::PublicationDef& def, const std::map<std::string, std::string>& given,
                     const Connectors& connectors, const std::optional<Vault>& vault);

inline bool goes_to_kafka(const catalog::PublicationDef& def) {
  return def.options.at(kConnector) == "kafka";
}

Mode mode_of(const catalog::PublicationDef& def);

// The purpose for which the vault encrypts a secret option.
std::string purpose_of(std::string_view option);

// Both throw if the secrets cannot be decrypted.
std::string connection_of(const catalog::PublicationDef& def, const std::optional<Vault>& vault);
WebhookAddress webhook_of(const catalog::PublicationDef& def, const std::optional<Vault>& vault);

}  // namespace millrace::publication
