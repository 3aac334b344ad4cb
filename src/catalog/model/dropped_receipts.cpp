#include "catalog/model/dropped_receipts.h"

#include <algorithm>
#include <ranges>

namespace millrace::catalog {
namespace {

// Before layout 8 a drop pushed out the entry of the oldest, and a logged drop must do what it did then.
constexpr size_t kDroppedTablesMax = 1000;
// An entry without receipts tells a restore that it was not 0.5.0, which kept none, that dropped the table.
constexpr ptrdiff_t kEmptyEntriesMax = 100;

bool is_empty(const TableReceipts& receipts) { return receipts.is_complete && receipts.by_partition.empty(); }

}  // namespace

TableReceipts fitted(TableReceipts receipts, size_t& room) {
  for (auto& [partition, some] : std::exchange(receipts.by_partition, {})) {
    receipts.is_complete &= some.rows <= room;
    if (some.rows > room) continue;
    room -= some.rows;
    receipts.by_partition[partition] = std::move(some);
  }
  return receipts;
}

void keep_receipts(State& state, TableReceipts receipts) {
  auto& all = state.dropped_receipts;
  if (is_empty(receipts)) {
    if (state.layout < 8) return;
    const auto has_none = [](const auto& kept) { return is_empty(*kept); };
    if (std::ranges::count_if(all, has_none) >= kEmptyEntriesMax)
      all.erase(std::ranges::find_if(all, has_none));
  }
  if (state.layout < 8 && all.size() == kDroppedTablesMax) all.erase(all.begin());
  all.push_back(std::make_shared<const TableReceipts>(std::move(receipts)));
  for (size_t room = kDroppedReceiptsMax; auto& kept : std::views::reverse(all))
    if (!kept->by_partition.empty()) kept = std::make_shared<const TableReceipts>(fitted(*kept, room));
}

}  // namespace millrace::catalog
