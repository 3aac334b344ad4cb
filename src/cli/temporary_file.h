// Where a command keeps input that has to wait.
#pragma once

#include "format/readers/spool.h"
#include "runtime/descriptor.h"

namespace millrace::cli {

// In $TMPDIR. It has no name, so its space comes back however the process ends.
class TemporaryFile final : public format::SpoolFile {
 public:
  TemporaryFile();

  uint64_t append(std::string_view bytes) override;
  Bytes read(uint64_t offset, size_t size) const override;

 private:
  Descriptor descriptor_;
  uint64_t size_ = 0;
};

// Throws unless all of it is there.
Bytes read_at(int descriptor, uint64_t offset, size_t size);

}  // namespace millrace::cli
