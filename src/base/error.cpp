#include "base/error.h"

#include <cstdio>
#include <cstdlib>

namespace millrace {

void panic(std::string_view why, std::source_location where) {
  fmt::print(stderr, "millrace: invariant broken at {}:{}: {}\n", where.file_name(), where.line(), why);
  std::abort();
}

}  // namespace millrace
