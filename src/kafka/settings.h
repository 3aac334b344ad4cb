// What the options of CREATE SUBSCRIPTION mean.
#pragma once

#include "catalog/state.h"
#include "format/options.h"

namespace millrace::kafka {

using Properties = std::map<std::string, std::string, std::less<>>;

struct Settings {
  // For librdkafka. Only properties that name no file, library or command get here. Some are secrets.
  Properties properties;
  std::vector<std::string> topics;
  uint32_t readers = 3;
  // How long a partition that has been read to its end waits before it follows the other feeds.
  std::optional<Duration> idle_after = 5s;
  format::Options values;
};

// Throws kInvalidParameter, with a message that repeats nothing of a secret. `state` has the source's table.
Settings settings_of(const catalog::SourceDef& source, const catalog::State& state);

// All of a subscription's feeds have names that start with this.
inline std::string feed_prefix(std::string_view subscription) { return std::string(subscription) + '/'; }

}  // namespace millrace::kafka
