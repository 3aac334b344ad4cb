// What transports send.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"
#include "lsm/rows/shape.h"

namespace millrace::lsm {

// Also asks to be sent ManifestChanged.
struct ReadManifest {
  static constexpr std::string_view kName = "lsm.manifest";
  struct Reply {
    std::optional<Bytes> meta;  // An export's. Nothing if the version is the known one.
    bool is_worth_waiting;      // The checkpoint has reached `wanted`, or is on its way.
  };

  std::string directory;
  uint64_t known_version;
  Position wanted;  // The sender needs a checkpoint that is durable through here.
};

struct ManifestChanged {
  static constexpr std::string_view kName = "lsm.changed";

  std::string directory;
};

struct ReadComponent {
  static constexpr std::string_view kName = "lsm.read";
  using Reply = Bytes;

  std::string directory;
  uint64_t identity;
  uint64_t offset;
  uint32_t size;
};

// A copy failed its checksum, so the sender should check the original.
struct CheckComponent {
  static constexpr std::string_view kName = "lsm.check";
  using Reply = bool;  // Whether it is whole.

  std::string directory;
  uint64_t identity;
};

}  // namespace millrace::lsm
