// The page in which a hypervisor counts how often it has restored this machine from a snapshot. See the
// VMClock specification (UAPI.13).
#pragma once

#include <cstdint>
#include <string>

namespace millrace {

class VmClock {
 public:
  // A device that is missing, unreadable or without that counter is no error.
  explicit VmClock(const std::string& path = "/dev/vmclock0");
  VmClock(const VmClock&) = delete;
  ~VmClock();

  // Always zero without the counter.
  uint64_t generation() const;

 private:
  struct Page;

  Page* page_ = nullptr;
};

}  // namespace millrace
