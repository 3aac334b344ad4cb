// What nodes ask each other about their copies of the audit log.
#pragma once

#include "audit/store.h"

namespace millrace::audit {

// For a disk that hangs. A silent node fails a call sooner.
inline constexpr Duration kPatience = 5s;

struct ListSegments {
  static constexpr std::string_view kName = "audit.list";
  using Reply = Inventory;

  bool is_for_reader = false;  // Then the node first writes the counts that it has folded.
};

// As Store::append().
struct AppendEvents {
  static constexpr std::string_view kName = "audit.append";
  using Reply = uint64_t;

  SegmentId segment;
  uint64_t offset = 0;
  Bytes events;
};

// As Store::read().
struct ReadSegment {
  static constexpr std::string_view kName = "audit.read";
  using Reply = Bytes;

  SegmentId segment;
  uint64_t offset = 0;
};

}  // namespace millrace::audit
