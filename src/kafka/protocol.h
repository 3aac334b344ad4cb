// How one node asks another about a reader.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "base/rpc.h"

namespace millrace::kafka {

// The counts start when the reader does.
struct ReaderStatus {
  std::string state = "starting";  // Then "running" or "failing".
  uint64_t partitions = 0;
  uint64_t saved = 0;
  uint64_t duplicate = 0;
  uint64_t set_aside = 0;
  std::optional<uint64_t> lag;  // Offsets that Kafka has and the table has not acknowledged, if known.
  std::string error;
  std::string last_invalid;
  bool sets_most_aside = false;  // Of its latest records.
};

struct AskReader {
  static constexpr std::string_view kName = "kafka.ask_reader";
  using Reply = std::optional<ReaderStatus>;  // Nothing if it does not run there.

  uint32_t source = 0;
  uint32_t reader = 0;
};

// For `millrace status`.
struct ListSettingAside {
  static constexpr std::string_view kName = "kafka.list_setting_aside";
  using Reply = std::set<std::string>;  // The subscriptions that have such a reader on the node.

  Permission permission() const { return {.needs_confirmation = true}; }
};

}  // namespace millrace::kafka
