#include "column/runs.h"

#include "column/bit_pack.h"
#include "column/flags.h"

namespace millrace {
namespace {

constexpr size_t kSampleRows = 256;
constexpr size_t kRunRowsMin = 8;

template <class T>
void flag_slot_changes(const Bytes& slots, std::span<uint8_t> flags) {
  vectorized([from = slots.as<T>().data(), data = flags.data(), count = flags.size()] {
    uint8_t* __restrict const to = data;
    for (size_t row = 0, end = count; row < end; ++row) to[row] |= from[row] != from[row + 1];
  });
}

}  // namespace

void flag_changes(const Column& column, std::span<uint8_t> flags) {
  with_slot_type(column.type.layout(), [&]<class T>(T) {
    flag_slot_changes<std::conditional_t<std::is_same_v<T, double>, int64_t, T>>(column.values, flags);
  });
  if (!column.nulls.empty()) flag_slot_changes<uint8_t>(column.nulls, flags);
}

std::optional<Rows> long_run_ends(std::span<const Column> columns) {
  const size_t rows = columns.front().size();
  if (rows <= kSampleRows) return std::nullopt;
  std::array<uint8_t, kSampleRows> sample{};
  for (const Column& column : columns) flag_changes(column, sample);
  if (std::ranges::count(sample, 1) * kRunRowsMin > kSampleRows) return std::nullopt;

  std::vector<uint8_t> flags(rows);
  for (const Column& column : columns) flag_changes(column, std::span(flags).first(rows - 1));
  flags.back() = 1;
  return rows_where(rows, [flag = flags.data()](size_t row) { return flag[row] != 0; });
}

void Runs::expand(Rows& out) const {
  using Filler = BitPacking<uint32_t>;
  out.resize(ends.back() + 1 + Filler::kLanes);
  vectorized([this, to = out.data()] {
    for_each(
        [to](uint32_t value, size_t begin, size_t end) { Filler::fill(to + begin, end - begin, value); });
  });
  out.resize(ends.back() + 1);
}

}  // namespace millrace
