#include "base/unexpected.h"

#include <algorithm>
#include <bit>
#include <filesystem>

#include "base/log.h"

namespace millrace {

void note_if_unexpected(Metrics& metrics, const Error& error,
                        std::initializer_list<std::string_view> expected, std::source_location where) {
  if (std::ranges::count(expected, error.code()) > 0) return;
  const std::string place = std::filesystem::path(where.file_name()).stem();
  const uint64_t count = ++metrics[fmt::format("unexpected_errors_total{{in=\"{}\"}}", place)];
  // The message is left out, since it may quote a record that is erased later.
  if (std::has_single_bit(count))
    logger().warn("unexpected error {} in {}, line {} ({} so far)", error.code(), place, where.line(), count);
}

}  // namespace millrace
