// What transports send.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

namespace millrace::lsm {

// Also asks to be sent ManifestChanged.
struct ReadManifest {
  static constexpr std::string_view kName = "lsm.manifest";
  using Reply = std::optional<Bytes>;  // An export's meta. Nothing if the version is the known one.

  std::string directory;
  uint64_t known_version;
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
