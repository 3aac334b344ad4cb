// What the options of CREATE SUBSCRIPTION mean.
#pragma once

#include "format/readers/conventions.h"
#include "kafka/bookmark.h"
#include "kafka/connection.h"
#include "kafka/contents.h"

namespace millrace::kafka {

struct Settings {
  std::vector<std::string> topics;
  uint32_t readers = 0;
  // How long a partition that has been read to its end waits before it follows the other feeds.
  // By default it never does, and times out as any silent feed.
  std::optional<Duration> idle_after;
  bool is_enabled = true;
  Formats formats;
  std::string transform;  // Empty if there is none.
  format::Options values;
  format::Conventions conventions;
};

// Checks a subscription, and gives the options of a new one the form that the catalog stores. Throws
// kInvalidParameter, with a message that repeats nothing of a secret.
void prepare(catalog::SourceDef& source, const catalog::State& state, const std::optional<Vault>& vault);

Settings settings_of(const std::map<std::string, std::string>& options);
// `state` has the source's table.
Settings settings_of(const catalog::SourceDef& source, const catalog::State& state);

// The feed of one of a topic's partitions is named by this and the partition's number.
std::string feed_prefix(std::string_view subscription, std::string_view topic);
// Whether it is the feed of one of the topic's partitions. Other senders' names may start in the same way.
bool is_feed_of(std::string_view feed, std::string_view subscription, const std::string& topic);

// The partition that has this feed, if it is of one of the topics.
std::optional<TopicPartition> partition_of_feed(std::string_view feed, std::string_view subscription,
                                                const Settings& settings);
// The number of the reader that has the partition.
uint32_t reader_of(const TopicPartition& partition, const Settings& settings);

}  // namespace millrace::kafka
