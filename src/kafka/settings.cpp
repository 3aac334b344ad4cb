#include "kafka/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "format/parse.h"
#include "format/scan.h"
#include "partition/clock/client.h"

namespace millrace::kafka {
namespace {

constexpr int64_t kReadersMax = 64;

// librdkafka can also load plugins, run kinit and read key files, so its properties are allowed one by one.
constexpr std::string_view kAllowedProperties[] = {"auto.offset.reset",
                                                   "bootstrap.servers",
                                                   "client.id",
                                                   "client.rack",
                                                   "enable.ssl.certificate.verification",
                                                   "group.id",
                                                   "isolation.level",
                                                   "sasl.mechanism",
                                                   "sasl.password",
                                                   "sasl.username",
                                                   "security.protocol",
                                                   "ssl.ca.pem",
                                                   "ssl.certificate.pem",
                                                   "ssl.endpoint.identification.algorithm",
                                                   "ssl.key.password",
                                                   "ssl.key.pem"};

template <class... Args>
[[noreturn]] void refuse(fmt::format_string<Args...> format, Args&&... args) {
  throw Error(sqlstate::kInvalidParameter, format, std::forward<Args>(args)...);
}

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

Properties parse_properties(std::string_view text) {
  Properties properties;
  for (size_t number = 1; !(text = format::trim(text)).empty(); ++number) {
    const std::string_view name = text.substr(0, text.find('='));
    // What is not a known name may be the second half of a password, so it is told by its place.
    if (name == text || std::ranges::count(kAllowedProperties, name) == 0) {
      refuse("item {} of CONNECTION is not name=value with one of these names: {}", number,
             fmt::join(kAllowedProperties, ", "));
    }
    text.remove_prefix(name.size() + 1);
    if (!properties.emplace(name, take_value(text)).second) refuse("CONNECTION has {} twice", name);
  }
  return properties;
}

// The first choice is the default.
void choose(Properties& properties, const std::string& name,
            std::initializer_list<std::string_view> choices) {
  const std::string& chosen = properties.try_emplace(name, *choices.begin()).first->second;
  if (std::ranges::count(choices, chosen) == 0)
    refuse("{} must be one of: {}", name, fmt::join(choices, ", "));
}

Properties connection_of(std::string_view text) {
  Properties properties = parse_properties(text);
  if (properties["bootstrap.servers"].empty()) refuse("CONNECTION needs bootstrap.servers=HOST:PORT");
  std::string& protocol = properties.try_emplace("security.protocol", "plaintext").first->second;
  protocol = format::lower(protocol);
  choose(properties, "security.protocol", {"plaintext", "ssl", "sasl_plaintext", "sasl_ssl"});
  // librdkafka's own defaults are Kerberos, which runs a command; to skip what a topic already holds; and
  // to accept a certificate for any host.
  if (properties.contains("sasl.mechanism") || protocol.starts_with("sasl"))
    choose(properties, "sasl.mechanism", {"PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"});
  choose(properties, "auto.offset.reset", {"earliest", "latest"});
  choose(properties, "ssl.endpoint.identification.algorithm", {"https", "none"});
  return properties;
}

std::vector<std::string> topics_of(const std::string& subscription, const std::string& list) {
  const auto is_legal = [](char c) { return absl::ascii_isalnum(c) || c == '.' || c == '_' || c == '-'; };
  std::vector<std::string> topics = absl::StrSplit(list, ',');
  for (const std::string& topic : topics) {
    if (topic.empty() || !std::ranges::all_of(topic, is_legal)) refuse("\"{}\" cannot name a topic", topic);
    if (std::ranges::count(topics, topic) > 1) refuse("the topic \"{}\" is named twice", topic);
    partition::check_feed_name(feed_prefix(subscription) + topic + "/999999");
  }
  return topics;
}

uint32_t readers_of(std::string_view text) {
  const int64_t readers = format::parse_integer(text);
  if (readers < 1 || readers > kReadersMax) refuse("readers must be from 1 to {}", kReadersMax);
  return readers;
}

std::optional<Duration> idle_after_of(std::string_view text) {
  if (text == "never") return std::nullopt;
  const auto [micros, days, months] = format::parse_interval(text);
  if (months != 0 || days != 0 || Duration(micros) < 1s || Duration(micros) > 24h)
    refuse("idle_after must be from 1 second to 24 hours, or 'never'");
  return Duration(micros);
}

}  // namespace

Settings settings_of(const catalog::SourceDef& source, const catalog::State& state) {
  if (source.name.contains('/')) refuse("a subscription's name cannot hold a slash");
  Settings settings;
  for (const auto& [name, value] : source.options) {
    if (name == "connection") {
      settings.properties = connection_of(value);
    } else if (name == "topics") {
      settings.topics = topics_of(source.name, value);
    } else if (name == "readers") {
      settings.readers = readers_of(value);
    } else if (name == "idle_after") {
      settings.idle_after = idle_after_of(value);
    } else if (name == "epoch") {
      settings.values.epoch = format::parse_epoch_unit(value);
    } else {
      refuse("unrecognized subscription option \"{}\"; there are table, readers, idle_after and epoch", name);
    }
  }
  settings.readers =
      std::min<size_t>(settings.readers, catalog::find(state.tables, source.table)->partitions.size());
  // Offsets say what one table holds. So a new table or cluster starts afresh, and a subscription that is
  // only made again carries on.
  settings.properties.try_emplace(
      "group.id", fmt::format("millrace-{:016x}-{}-{}", state.cluster, source.table, source.name));
  return settings;
}

}  // namespace millrace::kafka
