#include "kafka/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>

#include "format/parse.h"
#include "kafka/consumer.h"
#include "kafka/refuse.h"
#include "partition/clock/client.h"

namespace millrace::kafka {
namespace {

constexpr int64_t kReadersMax = 64;
constexpr size_t kTopicBytesMax = 249;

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
  const std::string connection = source.options.extract(catalog::SourceDef::kConnection).mapped();
  for (const auto& [name, value] : source.options) {
    if (name != "topics" && name != "readers" && name != "idle_after" && name != "epoch" && name != "zone")
      refuse(
          "unrecognized subscription option \"{}\"; there are table, topic, readers, idle_after, epoch and "
          "zone",
          name);
  }
  settings_of(source, state);
  Properties properties = parse_connection(connection);
  Consumer::check(properties);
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

Settings settings_of(const catalog::SourceDef& source, const catalog::State& state) {
  Settings settings{.conventions = {.names_zone = source.options.contains("zone")}};
  for (const auto& [name, value] : source.options) {
    if (name == "topics") settings.topics = topics_of(value);
    if (name == "readers") settings.readers = readers_of(value);
    if (name == "idle_after") settings.idle_after = idle_after_of(value);
    if (name == "epoch") settings.values.epoch = format::parse_epoch_unit(value);
    if (name == "zone") settings.values.zone = format::parse_load_zone(value);
  }
  settings.readers =
      std::min<size_t>(settings.readers, catalog::find(state.tables, source.table)->partitions.size());
  return settings;
}

}  // namespace millrace::kafka
