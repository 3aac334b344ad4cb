// What the options of CREATE SUBSCRIPTION mean.
#pragma once

#include "format/options.h"
#include "kafka/connection.h"

namespace millrace::kafka {

struct Settings {
  std::vector<std::string> topics;
  uint32_t readers = 3;
  // How long a partition that has been read to its end waits before it follows the other feeds.
  // By default it never does, and times out as any silent feed.
  std::optional<Duration> idle_after;
  format::Options values;
};

// Checks a new subscription, and gives its options the form that the catalog stores. Throws
// kInvalidParameter, with a message that repeats nothing of a secret.
void prepare(catalog::SourceDef& source, const catalog::State& state, const std::optional<Vault>& vault);

// `state` has the source's table.
Settings settings_of(const catalog::SourceDef& source, const catalog::State& state);

// All of a subscription's feeds have names that start with this.
inline std::string feed_prefix(std::string_view subscription) { return std::string(subscription) + '/'; }
// Whether it is the feed of one of the topic's partitions. Other senders' names may start in the same way.
bool is_feed_of(std::string_view feed, std::string_view subscription, const std::string& topic);

}  // namespace millrace::kafka
