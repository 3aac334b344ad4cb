#include "sim_runtime/inode.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace millrace::sim {

// Calls `visit(offset, old_bytes)` for the part of the write in each sector.
template <class Visit>
void Inode::for_each_sector(const Undo& undo, Visit visit) {
  const uint64_t end = undo.offset + undo.bytes.size();
  for (uint64_t at = undo.offset; at < end;) {
    const uint64_t size = std::min(end - at, kSectorBytes - at % kSectorBytes);
    visit(at, std::string_view(undo.bytes).substr(at - undo.offset, size));
    at += size;
  }
}

bool Inode::can_read(uint64_t offset, uint64_t size) const {
  const auto bad = unreadable_.lower_bound(offset / kSectorBytes);
  return bad == unreadable_.end() || *bad * kSectorBytes >= offset + size;
}

void Inode::write(uint64_t offset, std::string_view bytes) {
  const uint64_t end = offset + bytes.size();
  for (uint64_t sector = offset / kSectorBytes; sector * kSectorBytes < end; ++sector) {
    unreadable_.erase(sector);
    if (auto old = abandoned_.extract(sector)) unsynced_.push_back({sector * kSectorBytes, old.mapped()});
  }
  if (bytes_.size() < end) bytes_.resize(end);
  unsynced_.push_back({offset, bytes_.substr(offset, bytes.size())});
  bytes_.replace(offset, bytes.size(), bytes);
}

void Inode::sync() {
  unsynced_.clear();
  synced_size_ = bytes_.size();
}

void Inode::fail_sync() {
  for (const Undo& undo : std::exchange(unsynced_, {}) | std::views::reverse) {
    for_each_sector(undo, [&](uint64_t at, std::string_view old) {
      const uint64_t sector = at / kSectorBytes;
      abandoned_.try_emplace(sector, bytes_.substr(sector * kSectorBytes, kSectorBytes))
          .first->second.replace(at % kSectorBytes, old.size(), old);
    });
  }
}

void Inode::make_durable() {
  abandoned_.clear();
  sync();
}

void Inode::lose_power(Random& random) {
  for (const auto& [sector, old] : std::exchange(abandoned_, {}))
    bytes_.replace(sector * kSectorBytes, old.size(), old);
  if (unsynced_.empty()) return;
  const double loss = 0.5 * static_cast<double>(random.below(3));
  const double garbling = random.chance(0.2) ? 0.1 : 0;
  for (const Undo& undo : unsynced_ | std::views::reverse) {
    for_each_sector(undo, [&](uint64_t at, std::string_view old) {
      if (random.chance(loss)) bytes_.replace(at, old.size(), old);
      if (random.chance(garbling))
        bytes_.replace(at, old.size(), old.size(), static_cast<char>(random.next()));
    });
  }
  if (random.chance(loss)) {
    bytes_.resize(synced_size_ + (random.chance(0.5) ? 0 : random.below(bytes_.size() - synced_size_ + 1)));
  }
  sync();
}

void Inode::cut_short(uint64_t size) {
  bytes_.resize(size);
  make_durable();
}

}  // namespace millrace::sim
