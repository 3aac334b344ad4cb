// The active layout belongs to the process, as long as that has to do with one cluster. An application may
// feed several, of different releases, so each of the library's feeds has one of its own.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/layout.h"

namespace millrace {

class OwnLayout {
 public:
  // While it lives, the calls of layout.h on this thread read and raise that one, and not the process's.
  class Scope {
   public:
    explicit Scope(OwnLayout& layout);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();

   private:
    std::atomic<uint32_t>* outer_;
  };

 private:
  std::atomic<uint32_t> active_ = kOldestLayout;
};

}  // namespace millrace
