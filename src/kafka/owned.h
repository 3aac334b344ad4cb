// Objects of C libraries.
#pragma once

#include <memory>

namespace millrace::kafka {

template <auto kDestroy>
struct Destroy {
  void operator()(auto* object) const { kDestroy(object); }
};

template <class T, auto kDestroy>
using Owned = std::unique_ptr<T, Destroy<kDestroy>>;

}  // namespace millrace::kafka
