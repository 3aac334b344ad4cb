// What becomes of the rows of which an erasure or a restore cannot tell whether they are an erased key's.
#pragma once

#include <cstdint>

namespace millrace::partition {

enum class DoubtfulRows : uint8_t {
  kAsk,  // The operator has not said, so nothing may be done to them.
  kErase,
  kKeep,
};

}  // namespace millrace::partition
