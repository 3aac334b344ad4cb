#include "kafka/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>

#include "base/finalized.h"
#include "catalog/model/source_rules.h"
#include "format/parse.h"
#include "kafka/handle.h"
#include "kafka/refuse.h"
#include "kafka/transform.h"
#include "partition/clock/client.h"

namespace millrace::kafka {
namespace {

constexpr int64_t kReadersMax = 64;
constexpr size_t kTopicBytesMax = 249;
constexpr std::string_view kOptions[] = {"format",     "key_format",    "schema_registry", "transform",
                                         "zone",       "repeated_hour", "epoch",           "readers",
                                         "idle_after", "enabled"};

Format format_of(std::string_view text, bool of_key) {
  if (text == "json") return Format::kJson;
  if (text == "avro" || text == "protobuf") return Format::kRegistered;
  if (!of_key) refuse("format must be json, avro or protobuf");
  if (text == "integer") return Format::kInteger;
  if (text != "text") refuse("key_format must be text, integer, json, avro or protobuf");
  return Format::kText;
}

std::vector<std::string> topics_of(const std::string& list) {
  const auto is_legal = [](char c) { return absl::ascii_isalnum(c) || c == '.' || c == '_' || c == '-'; };
  std::vector<std::string> topics = absl::StrSplit(list, ',');
  for (const std::string& topic : topics) {
    if (topic.empty() || topic.size() > kTopicBytesMax || !std::ranges::all_of(topic, is_legal))
      refuse("\"{}\" cannot name a topic", topic);
    if (std::ranges::count(topics, topic) > 1) refuse("the topic \"{}\" is named twice", topic);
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

void prepare(catalog::SourceDef& source, const catalog::State& state, const std::optional<Vault>& vault) {
  if (source.name.contains('/')) refuse("a subscription's name cannot hold a slash");
  partition::check_feed_name(source.name);
  const auto connection = source.options.extract(catalog::SourceDef::kConnection);
  Properties registry = connection ? take_registry_options(source) : Properties();
  for (const auto& [name, value] : source.options) {
    if (connection && name != "topics" && std::ranges::count(kOptions, name) == 0)
      refuse("unrecognized subscription option \"{}\"; there are table, topic, {}", name,
             fmt::join(kOptions, ", "));
  }
  const Settings settings = settings_of(source, state);
  if (source.options.contains("repeated_hour")) refuse_before_layout_8("a subscription's repeated_hour");
  if (settings.formats.needs_registry() && registry.empty() && !source.options.contains(kRegistryUrl))
    refuse("Avro and Protobuf need the option schema_registry");
  if (!settings.transform.empty()) {
    if (connection && source.options.contains("epoch"))
      refuse("a transform takes no epoch; use to_timestamp() in it");
    if (connection && source.options.contains("repeated_hour"))
      refuse("a transform takes no repeated_hour; have it add the offset to such a time");
    bind_transform(settings, *catalog::find(state.tables, source.table));
  }
  if (!connection) return;
  Properties properties = parse_connection(connection.mapped());
  Handle::check(properties);
  properties.merge(registry);
  store_connection(std::move(properties), vault, source);
}

// A topic's name may be longer than a feed's. Then its end gives way to a checksum, after a character that no
// topic has.
std::string feed_prefix(std::string_view subscription, std::string_view topic) {
  constexpr size_t kBytesMax = partition::kFeedNameBytesMax - std::string_view("/999999").size();
  std::string name = fmt::format("{}/{}", subscription, topic);
  if (name.size() > kBytesMax) {
    const std::string end = fmt::format("~{:08x}", checksum(topic));
    name = name.substr(0, kBytesMax - end.size()) + end;
  }
  return name + '/';
}

bool is_feed_of(std::string_view feed, std::string_view subscription, const std::string& topic) {
  const std::string prefix = feed_prefix(subscription, topic);
  constexpr uint32_t kPartitionsMax = 100'000;  // librdkafka takes no topic with more.
  uint32_t number = 0;
  if (feed.starts_with(prefix))
    std::from_chars(feed.data() + prefix.size(), feed.data() + feed.size(), number);
  return number < kPartitionsMax && feed == prefix + std::to_string(number);
}

std::optional<TopicPartition> partition_of_feed(std::string_view feed, std::string_view subscription,
                                                const Settings& settings) {
  for (const std::string& topic : settings.topics) {
    if (is_feed_of(feed, subscription, topic))
      return TopicPartition{topic,
                            static_cast<int32_t>(format::parse_integer(feed.substr(feed.rfind('/') + 1)))};
  }
  return std::nullopt;
}

uint32_t reader_of(const TopicPartition& partition, const Settings& settings) {
  const size_t topic = std::ranges::find(settings.topics, partition.topic) - settings.topics.begin();
  return (topic + partition.number) % settings.readers;
}

Settings settings_of(const std::map<std::string, std::string>& options) {
  Settings settings{.conventions = {.names_zone = options.contains("zone")}};
  for (const auto& [name, value] : options) {
    if (name == "topics") settings.topics = topics_of(value);
    if (name == "enabled") settings.is_enabled = format::parse_boolean(value);
    if (name == "format") settings.formats.value = format_of(value, false);
    if (name == "key_format") settings.formats.key = format_of(value, true);
    if (name == "transform") settings.transform = value;
    if (name == "readers") settings.readers = readers_of(value);
    if (name == "idle_after") settings.idle_after = idle_after_of(value);
    if (name == "epoch") settings.values.epoch = format::parse_epoch_unit(value);
    if (name == "repeated_hour")
      settings.conventions.repeated_hour = format::parse_hour_pass_of_stream(value);
    if (name == "zone") settings.values.zone = format::parse_load_zone(value);
  }
  return settings;
}

Settings settings_of(const catalog::SourceDef& source, const catalog::State& state) {
  Settings settings = settings_of(source.options);
  settings.readers = reader_count(source, *catalog::find(state.tables, source.table));
  return settings;
}

}  // namespace millrace::kafka
