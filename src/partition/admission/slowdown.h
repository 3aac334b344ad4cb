// What an operator is told of a feed that is kept waiting.
#pragma once

#include <array>

#include "base/network.h"
#include "base/time.h"

namespace millrace::partition {

struct Slowdown {
  enum class Cause : uint8_t {
    kLoad,           // The node saves as fast as its processors, disks and replicas allow.
    kMemory,         // Rows that are not flushed, or are being worked on, fill their share.
    kDiskSpace,      // The disk is nearly full.
    kEarlierWrites,  // The feed's own are overdue.
    kFinals,         // It moves through event time, or changes the past, faster than the views follow.
    kFlushes,        // Flushes are behind, and writes go at their pace.
  };

  std::string feed;  // Empty for unnamed writes.
  Cause cause = Cause::kLoad;
  Duration waited{};  // So far, by its oldest request.
  Address node;
};

inline std::string_view name_of(Slowdown::Cause cause) {
  constexpr std::array<std::string_view, 6> kNames = {"load",           "memory", "disk space",
                                                      "earlier writes", "finals", "flushes"};
  return kNames.at(std::to_underlying(cause));
}

}  // namespace millrace::partition
