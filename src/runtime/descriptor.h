// Open files of the operating system.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <system_error>

#include "base/error.h"

namespace millrace {

// Reports errno, as in "cannot open x: No such file or directory".
[[noreturn]] inline void throw_io_error(std::string_view action, std::string_view path) {
  throw Error(sqlstate::kIo, "cannot {} {}: {}", action, path, std::generic_category().message(errno));
}

class Descriptor {
 public:
  Descriptor(const std::string& path, int flags) : number_(::open(path.c_str(), flags | O_CLOEXEC, 0600)) {
    if (number_ < 0) throw_io_error("open", path);
  }
  explicit Descriptor(int number) : number_(number) {
    if (number_ < 0) throw_io_error("open", "a descriptor");
  }
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor() { ::close(number_); }

  int number() const { return number_; }

 private:
  int number_;
};

}  // namespace millrace
