// A few bytes in shared memory, which outlast the process but not a reboot.
#pragma once

#include <mutex>
#include <optional>

#include "base/network.h"
#include "runtime/descriptor.h"

namespace millrace {

class Witness {
 public:
  // It belongs to the node's address and not to its directory. Otherwise an old copy of the directory could
  // meet the equally old witness of its path, and pass for current.
  static std::string path_for(const Address& node);

  explicit Witness(const Address& node);
  ~Witness();

  std::optional<Bytes> read();
  void write(std::string_view bytes);

 private:
  struct Page;

  Descriptor file_;
  Page* page_;
  std::mutex mutex_;
};

}  // namespace millrace
