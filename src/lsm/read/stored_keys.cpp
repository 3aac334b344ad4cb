#include "lsm/read/stored_keys.h"

#include "lsm/disk/key_filter.h"
#include "lsm/rows/keys.h"

namespace millrace::lsm {

StoredKeys::StoredKeys(const Components& components) {
  entries_.reserve(components.size());
  for (const ComponentPtr& component : components) {
    if (component->info.kind == ComponentKind::kReceipts) continue;
    // The rows that replaced those are in components of their own.
    if (component->info.kind == ComponentKind::kReplacedKeys) continue;
    entries_.push_back({component->info.extent, component->generation, component.get()});
    end_ = std::max(end_, component->info.extent.end);
  }
}

Rows StoredKeys::maybe_among(Rows rows, std::span<const int64_t> times, std::span<const uint32_t> hashes,
                             uint64_t generation) const {
  std::erase_if(rows, [&](uint32_t row) { return times[row] >= micros(end_); });
  if (rows.empty()) return rows;
  std::vector<int64_t> early(rows.size());
  std::ranges::transform(rows, early.begin(), [&](uint32_t row) { return times[row]; });
  const auto [first, last] = std::ranges::minmax(early);

  Rows found;
  for (const Entry& entry : entries_) {
    if (micros(entry.extent.begin) > last) break;
    if (micros(entry.extent.end) <= first || entry.generation <= generation) continue;
    const auto is_within = [&](int64_t time) { return entry.extent.contains(timestamp(time)); };
    if (std::ranges::none_of(early, is_within)) continue;
    Rows within = rows_within(early, entry.extent);
    for (uint32_t& row : within) row = rows[row];
    if (const KeyFilter::Pointer filter = KeyFilter::of(*entry.component))
      filter->sift(times, hashes, within);
    found.insert(found.end(), within.begin(), within.end());
  }
  return found;
}

}  // namespace millrace::lsm
