#include "publication/options.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>
#include <re2/re2.h>

#include <algorithm>

#include "base/finalized.h"
#include "publication/lake/options.h"

namespace millrace::publication {
namespace {

using catalog::PublicationDef;

constexpr const char* kConnection = "connection";
constexpr const char* kMode = "mode";
constexpr const char* kModeByTopic = "by topic";  // Stored if none is given.
constexpr const char* kUrl = "url";
constexpr const char* kSecret = "secret";
constexpr const char* kAuthorities = "ca";
constexpr size_t kValueBytesMax = size_t{64} << 10;

template <class... Args>
[[noreturn]] void refuse(fmt::format_string<Args...> format, Args&&... args) {
  throw Error(sqlstate::kInvalidParameter, format, std::forward<Args>(args)...);
}

// The rest of a webhook's URL often is its password.
std::string origin_of(const std::string& url) {
  static const RE2 kPattern(
      R"((?i)(https?://)(?:[\w.~%:!$&'()*+,;=\-]*@)?((?:[\w.\-]+|\[[\da-f:.]+\])(?::(\d{1,5}))?)(?:[/?][!-~]*)?)");
  std::string scheme;
  std::string host;
  std::string port;
  if (!RE2::FullMatch(url, kPattern, &scheme, &host, &port) || std::stoi("0" + port) > UINT16_MAX)
    refuse("url must be one http or https URL in ASCII, such as 'https://HOST/PATH'");
  return scheme + host;
}

// As in Standard Webhooks.
std::string signing_key(const std::string& secret) {
  constexpr std::string_view kEncoded = "whsec_";
  std::string key = secret;
  if (secret.starts_with(kEncoded) && !absl::Base64Unescape(secret.substr(kEncoded.size()), &key))
    refuse("a secret that begins with {} must go on in base64", kEncoded);
  if (key.empty()) refuse("secret cannot be empty");
  return key;
}

void check_topic(const std::string& topic) {
  static const RE2 kPattern(R"([\w.\-]{1,249})");
  if (!RE2::FullMatch(topic, kPattern) || topic == "." || topic == "..")
    refuse("\"{}\" cannot name a topic", topic);
}

void set_connector(PublicationDef& def, const std::map<std::string, std::string>& given) {
  const auto connector = given.find(kConnector);
  if (def.options.contains(kConnector)) {
    if (connector != given.end() && connector->second != def.options.at(kConnector))
      refuse("a publication's connector cannot be changed; create another publication");
  } else if (connector != given.end() && (connector->second == "kafka" || connector->second == "webhook" ||
                                          connector->second == "parquet")) {
    def.options.insert(*connector);
  } else {
    refuse("a publication needs WITH (connector = 'kafka'), or 'webhook' or 'parquet'");
  }
}

// A log's removals cannot become tombstones, so a publication that may have written one keeps its mode.
void check_mode(const PublicationDef& def, const std::string& mode) {
  refuse_before_layout_8("a publication's mode");
  if (mode != "upsert" && mode != "append") refuse("mode must be 'upsert' or 'append'");
  if (mode == "upsert" && (mode_of(def) == Mode::kAppend || mode_of(def) == Mode::kByTopic))
    refuse("a publication's mode can be changed only to 'append'; create another publication");
}

// Empty if it has none.
std::string secret_of(const PublicationDef& def, const std::string& name, const std::optional<Vault>& vault) {
  const auto found = def.secrets.find(name);
  if (found == def.secrets.end()) return "";
  const auto& [bytes, is_encrypted] = found->second;
  if (!is_encrypted) return bytes;
  const std::optional<std::string> text = vault ? vault->decrypt(bytes, purpose_of(name)) : std::nullopt;
  if (!text)
    refuse("its {} was encrypted under another --secret-file; set it again with ALTER PUBLICATION", name);
  return *text;
}

}  // namespace

void set_destination(PublicationDef& def, const std::map<std::string, std::string>& given,
                     const Connectors& connectors, const std::optional<Vault>& vault) {
  set_connector(def, given);
  if (def.options.at(kConnector) == "parquet") return set_lake_options(def, given);
  using Names = std::vector<std::string>;
  const Names allowed =
      goes_to_kafka(def) ? Names{kConnection, kTopic, kMode} : Names{kUrl, kSecret, kAuthorities};
  for (const auto& [name, value] : given) {
    if (name == kConnector) continue;
    if (std::ranges::count(allowed, name) == 0) {
      refuse("unrecognized option \"{}\" of a {} publication; there are {}, enabled, from and hold_retention",
             name, def.options.at(kConnector), fmt::join(allowed, ", "));
    }
    if (value.size() > kValueBytesMax) refuse("{} can have {} bytes", name, kValueBytesMax);
    if (name == kTopic) check_topic(value);
    if (name == kMode) check_mode(def, value);
    if (name == kSecret) signing_key(value);
    if (name == kUrl) def.options[kHosts] = origin_of(value);
    if (name == kConnection) def.options[kHosts] = connectors.check_connection(value);
    if (name == kTopic || name == kMode || name == kAuthorities) {
      def.options[name] = value;
    } else {
      def.secrets[name] = {vault ? vault->encrypt(value, purpose_of(name)) : value, vault.has_value()};
    }
  }
  if (goes_to_kafka(def) && def.id == 0 && has_layout_8()) def.options.emplace(kMode, kModeByTopic);
  for (const std::string& name : goes_to_kafka(def) ? Names{kConnection, kTopic} : Names{kUrl}) {
    if (!def.options.contains(name) && !def.secrets.contains(name))
      refuse("a {} publication needs the option {}", def.options.at(kConnector), name);
  }
}

Mode mode_of(const PublicationDef& def) {
  const auto mode = def.options.find(kMode);
  if (mode == def.options.end()) return Mode::kUnstated;
  if (mode->second == kModeByTopic) return Mode::kByTopic;
  return mode->second == "append" ? Mode::kAppend : Mode::kUpsert;
}

std::string purpose_of(std::string_view option) { return fmt::format("publication {}", option); }

std::string connection_of(const PublicationDef& def, const std::optional<Vault>& vault) {
  return secret_of(def, kConnection, vault);
}

WebhookAddress webhook_of(const PublicationDef& def, const std::optional<Vault>& vault) {
  return {secret_of(def, kUrl, vault),
          def.secrets.contains(kSecret) ? signing_key(secret_of(def, kSecret, vault)) : "",
          def.options.contains(kAuthorities) ? def.options.at(kAuthorities) : ""};
}

}  // namespace millrace::publication
