#include "kafka/connection.h"

#include <absl/strings/ascii.h>
#include <curl/curl.h>
#include <fmt/ranges.h>
#include <re2/re2.h>

#include <algorithm>

#include "base/codec.h"
#include "format/scan.h"
#include "kafka/owned.h"
#include "kafka/refuse.h"

namespace millrace::kafka {
namespace {

using catalog::SourceDef;

// librdkafka can also load plugins, run kinit and read key files, so its properties are allowed one by one.
constexpr std::string_view kAllowedProperties[] = {"bootstrap.servers",
                                                   "client.id",
                                                   "enable.ssl.certificate.verification",
                                                   "sasl.mechanism",
                                                   "sasl.password",
                                                   "sasl.username",
                                                   "security.protocol",
                                                   "ssl.ca.pem",
                                                   "ssl.certificate.pem",
                                                   "ssl.endpoint.identification.algorithm",
                                                   "ssl.key.password",
                                                   "ssl.key.pem"};
constexpr std::string_view kConsumerProperties[] = {"auto.offset.reset", "client.rack", "fetch.wait.max.ms",
                                                    "group.id", "isolation.level"};
constexpr std::string_view kProducerProperties[] = {"compression.type", "message.max.bytes",
                                                    "transaction.timeout.ms"};

constexpr const char* kRegistryUser = "schema_registry_user";
constexpr const char* kRegistryPassword = "schema_registry_password";
constexpr const char* kRegistryAuthorities = "schema_registry_ca";

constexpr const char* kSecretProperties[] = {"sasl.password", "ssl.key.password", "ssl.key.pem",
                                             kRegistryPassword};

// Takes a word, or a run in single or double quotes, in which a backslash escapes the next character.
std::string take_value(std::string_view& text) {
  const bool quoted = text.starts_with('\'') || text.starts_with('"');
  const auto ends = [&](char c) { return quoted ? c == text.front() : absl::ascii_isspace(c); };
  std::string value;
  size_t at = quoted ? 1 : 0;
  for (; at < text.size() && !ends(text[at]); ++at) {
    if (quoted && text[at] == '\\' && at + 1 < text.size()) ++at;
    value += text[at];
  }
  if (quoted && at++ == text.size()) refuse("CONNECTION has an unclosed quote");
  text.remove_prefix(at);
  return value;
}

std::set<std::string_view> allowed_with(std::span<const std::string_view> more) {
  std::set<std::string_view> allowed(std::begin(kAllowedProperties), std::end(kAllowedProperties));
  allowed.insert(more.begin(), more.end());
  return allowed;
}

Properties parse_properties(std::string_view text, const std::set<std::string_view>& allowed) {
  Properties properties;
  for (size_t number = 1; !(text = format::trim(text)).empty(); ++number) {
    const std::string_view name = text.substr(0, text.find('='));
    // What is not a known name may be the second half of a password, so it is told by its place.
    if (name == text || !allowed.contains(name)) {
      refuse("item {} of CONNECTION is not name=value with one of these names: {}", number,
             fmt::join(allowed, ", "));
    }
    text.remove_prefix(name.size() + 1);
    if (!properties.emplace(name, take_value(text)).second) refuse("CONNECTION has {} twice", name);
  }
  return properties;
}

std::string percent_decoded(const std::string& text) {
  return Owned<char, curl_free>(curl_easy_unescape(nullptr, text.c_str(), 0, nullptr)).get();
}

// The first choice is the default.
void choose(Properties& properties, const std::string& name,
            std::initializer_list<std::string_view> choices) {
  const std::string& chosen = properties.try_emplace(name, *choices.begin()).first->second;
  if (std::ranges::count(choices, chosen) == 0)
    refuse("{} must be one of: {}", name, fmt::join(choices, ", "));
}

// Encrypted secrets are good only for the brokers, and the protection on the way, that they were given for.
std::string purpose_of(Properties shown) {
  shown.erase(SourceDef::kGroup);
  shown.erase(SourceDef::kOffsetReset);
  return std::string(to_bytes(shown).view());
}

// Checks the values, and fills in the defaults.
Properties completed(Properties properties) {
  if (properties["bootstrap.servers"].empty()) refuse("CONNECTION needs bootstrap.servers=HOST:PORT");
  std::string& protocol = properties.try_emplace("security.protocol", "plaintext").first->second;
  protocol = format::lower(protocol);
  choose(properties, "security.protocol", {"plaintext", "ssl", "sasl_plaintext", "sasl_ssl"});
  // librdkafka's own defaults are Kerberos, which runs a command; to skip what a topic already holds; and,
  // before version 2, to accept a certificate for any host.
  if (properties.contains("sasl.mechanism") || protocol.starts_with("sasl"))
    choose(properties, "sasl.mechanism", {"PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"});
  choose(properties, SourceDef::kOffsetReset, {"earliest", "latest"});
  choose(properties, "ssl.endpoint.identification.algorithm", {"https", "none"});
  return properties;
}

}  // namespace

Properties parse_connection(std::string_view text) {
  return completed(parse_properties(text, allowed_with(kConsumerProperties)));
}

Properties parse_producer_connection(std::string_view text) {
  Properties properties = completed(parse_properties(text, allowed_with(kProducerProperties)));
  properties.erase(SourceDef::kOffsetReset);
  return properties;
}

Properties for_consumers(Properties properties) {
  for (const std::string_view name : kProducerProperties) properties.erase(std::string(name));
  properties["isolation.level"] = "read_committed";
  return properties;
}

Properties take_registry_options(SourceDef& source) {
  Properties taken;
  for (const char* name : {kRegistryUrl, kRegistryUser, kRegistryPassword, kRegistryAuthorities}) {
    if (const auto option = source.options.extract(name)) taken[name] = option.mapped();
  }
  if (taken.empty()) return taken;
  std::string& url = taken[kRegistryUrl];
  std::string scheme;
  std::string user;
  std::string password;
  std::string rest;
  static const RE2 kUrl(R"((https?://)(?:([^:/@]+):([^/]*)@)?([\w.\-\[\]:]+(?:/[\w.~%/:\-]*?)??)/*)");
  if (!RE2::FullMatch(url, kUrl, &scheme, &user, &password, &rest))
    refuse("schema_registry must be one URL, such as 'https://HOST:PORT'");
  url = scheme + rest;
  if (!user.empty() && (!taken.emplace(kRegistryUser, percent_decoded(user)).second ||
                        !taken.emplace(kRegistryPassword, percent_decoded(password)).second))
    refuse("the schema registry's login is given twice");
  return taken;
}

RegistryAccess take_registry_access(Properties& properties) {
  const auto take = [&](const char* name) {
    const auto property = properties.extract(name);
    return property ? property.mapped() : "";
  };
  return {take(kRegistryUrl), take(kRegistryUser), take(kRegistryPassword), take(kRegistryAuthorities)};
}

void store_connection(Properties properties, const std::optional<Vault>& vault, SourceDef& source) {
  Properties secrets;
  for (const char* name : kSecretProperties) secrets.insert(properties.extract(name));
  source.options.insert(properties.begin(), properties.end());
  if (secrets.empty()) return;
  const Bytes encoded = to_bytes(secrets);
  if (vault) {
    source.options[SourceDef::kEncryptedSecrets] = vault->encrypt(encoded.view(), purpose_of(properties));
  } else {
    source.options[SourceDef::kPlainSecrets] = encoded.view();
  }
}

uint64_t offsets_owner(const catalog::State& state) {
  uint64_t owner = state.cluster;
  for (const catalog::Incarnation& incarnation : state.incarnations)
    owner ^= incarnation.is_chosen ? incarnation.id : 0;
  return owner;
}

Properties shown_connection(const SourceDef& source, uint64_t cluster) {
  Properties properties;
  for (const auto& [name, value] : source.options) {
    if (name == SourceDef::kConnection) properties.merge(parse_connection(value));
    if (allowed_with(kConsumerProperties).contains(name) || name == kRegistryUrl || name == kRegistryUser ||
        name == kRegistryAuthorities)
      properties[name] = value;
  }
  properties.try_emplace(SourceDef::kOffsetReset, "earliest");
  // Offsets say what one table holds. So a new table or cluster starts afresh, and a subscription that is
  // only made again carries on.
  properties.try_emplace(SourceDef::kGroup,
                         fmt::format("millrace-{:016x}-{}-{}", cluster, source.table, source.name));
  return properties;
}

std::string purpose_of_secrets(const SourceDef& source) { return purpose_of(shown_connection(source, 0)); }

// What is stored may have come from a backup rather than through parse_connection(), so it is checked again.
Properties whole_connection(const SourceDef& source, uint64_t cluster, const std::optional<Vault>& vault) {
  Properties properties = shown_connection(source, cluster);
  for (const auto& [name, value] : source.options) {
    if (name != SourceDef::kPlainSecrets && name != SourceDef::kEncryptedSecrets) continue;
    std::optional<std::string> encoded = value;
    if (name == SourceDef::kEncryptedSecrets)
      encoded = vault ? vault->decrypt(value, purpose_of(properties)) : std::nullopt;
    if (!encoded)
      refuse("its passwords were encrypted under another --secret-file; drop it and create it again");
    auto secrets = from_bytes<Properties>(Bytes::copy_of(*encoded));
    for (const char* secret : kSecretProperties) properties.insert(secrets.extract(secret));
    if (!secrets.empty()) refuse("it has more than passwords among its secrets; drop it and create it again");
  }
  return completed(std::move(properties));
}

}  // namespace millrace::kafka
