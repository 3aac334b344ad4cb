#include "base/error.h"

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>

#include "base/bugs.h"

namespace millrace {
namespace {

// These layers only compute, so what they hold can be made again. An invariant of any other is about the log,
// stored data or the process itself.
bool only_computes(std::string_view file) {
  static constexpr std::array kLayers{"src/column/", "src/format/", "src/expr/",
                                      "src/window/", "src/query/",  "src/publication/"};
  return std::ranges::any_of(kLayers, [&](const char* layer) { return file.contains(layer); });
}

}  // namespace

void panic(std::string_view why, std::source_location where) {
  if (survives_bugs() && only_computes(where.file_name())) {
    fmt::print(stderr, "millrace: survived a broken invariant at {}:{}: {}\n", where.file_name(),
               where.line(), why);
    throw std::logic_error(fmt::format("an invariant is broken: {}", why));
  }
  fmt::print(stderr, "millrace: invariant broken at {}:{}: {}\n", where.file_name(), where.line(), why);
  std::abort();
}

}  // namespace millrace
