#include "window/source/kept_snapshots.h"

namespace millrace::window {

void KeptSnapshots::keep(partition::TableId table, std::span<const partition::Snapshot> views) {
  for (const partition::Snapshot& view : views) {
    const Key key{table, view.partition, view.header.change_count};
    kept_.insert_or_assign(key,
                           Kept{view, runtime_.after(kKeptFor, [this, key] { kept_.erase(auto(key)); })});
  }
}

bool KeptSnapshots::go_back(partition::TableId table, const ChangePositions& positions,
                            std::span<partition::Snapshot> views) const {
  for (partition::Snapshot& view : views) {
    const auto position = positions.find(view.partition);
    const uint64_t count = position == positions.end() ? 0 : position->second.count;
    if (view.header.change_count == count) continue;
    const auto found = kept_.find({table, view.partition, count});
    if (found == kept_.end()) return false;
    view = found->second.view;
  }
  return true;
}

}  // namespace millrace::window
