// A field that a stored struct no longer has.
#pragma once

#include "base/codec.h"

namespace millrace {

// Stands for a default `T` in layouts before `kFirstWithout`, and takes no bytes in the others.
template <class T, uint32_t kFirstWithout>
struct Retired {
  void encode(Buffer& out) const {
    if constexpr (kFirstWithout > kUnmarkedLayout) {
      if (!has_reached(out, kFirstWithout)) millrace::encode(out, T());
    }
  }
  static Retired decode(Reader& in) {
    if (in.layout() < kFirstWithout) millrace::decode<T>(in);
    return {};
  }
  auto operator<=>(const Retired&) const = default;
};

}  // namespace millrace
