// A few small values in shared memory, which outlast the process but not a reboot.
#pragma once

#include <mutex>
#include <optional>

#include "base/network.h"
#include "runtime/descriptor.h"
#include "runtime/posix_disk.h"

namespace millrace {

class Witness {
 public:
  // Throws unless the directory is in memory. A witness on a disk could be restored together with the data.
  static void check_directory(const std::string& directory);
  // It belongs to the node's address and not to its directory. Otherwise an old copy of the directory could
  // meet the equally old witness of its path, and pass for current.
  static std::string path_for(const Address& node, const std::string& directory = kWitnessDirectory);

  Witness(const Address& node, const std::string& directory);
  ~Witness();

  std::optional<Bytes> read();
  void write(std::string_view bytes);
  std::optional<Bytes> read_notes();
  void write_notes(std::string_view bytes);
  uint64_t boot_id() const;

 private:
  struct Page;

  Descriptor file_;
  Page* page_;
  std::mutex mutex_;
};

}  // namespace millrace
