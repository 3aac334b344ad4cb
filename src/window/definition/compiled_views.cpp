#include "window/definition/compiled_views.h"

#include <spdlog/spdlog.h>

#include "catalog/model/room.h"

namespace millrace::window {

// Views that were made by an earlier release, or with more memory, may be past the limit on plans. They run
// while they leave the node a quarter of its memory.
std::set<ViewId> too_large_for(const catalog::State& state, uint64_t memory_bytes) {
  std::set<std::pair<size_t, ViewId>> by_size;
  for (const auto& [name, def] : state.views) by_size.emplace(def->plan.size(), ViewId{def->plan_id()});
  std::set<ViewId> left_out;
  for (size_t bytes = 0; const auto& [size, id] : by_size) {
    bytes += size;
    if (bytes > 3 * catalog::plan_bytes_max(memory_bytes)) left_out.insert(id);
  }
  return left_out;
}

void CompiledViews::follow_catalog() {
  if (state_ && state_->version == catalog_.state()->version) return;
  state_ = catalog_.state();
  std::map<ViewId, Slot> before = std::exchange(slots_, {});
  for (const ViewId id : std::exchange(too_large_, too_large_for(*state_, memory_.limit_bytes()))) {
    if (!too_large_.contains(id)) before.erase(id);
  }
  for (const auto& [name, def] : state_->views) {
    Slot& known = before[ViewId{def->plan_id()}];
    const bool is_same = known.def && known.def->name == def->name && known.def->plan == def->plan;
    slots_[ViewId{def->plan_id()}] = is_same ? std::move(known) : Slot{def};
  }
}

bool CompiledViews::exists(ViewId id) {
  follow_catalog();
  return slots_.contains(id);
}

SharedView CompiledViews::find(ViewId id) {
  if (!exists(id)) return nullptr;
  Slot& slot = slots_.at(id);
  try {
    if (!slot.view) slot.view = compile_now(slot.def);
  } catch (const Error& error) {
    spdlog::error("view {} cannot run on this node: {}", slot.def->name, error.message());
    slot.view = nullptr;
  }
  return *slot.view;
}

std::optional<Windows> CompiledViews::windows_if_left_out(ViewId id) {
  if (!exists(id) || find(id)) return std::nullopt;
  try {
    return Windows(window_of(slots_.at(id).def->plan));
  } catch (const Error&) {
    return std::nullopt;
  }
}

SharedView CompiledViews::successor_of(const View& view) {
  const auto def = exists(view.id()) ? nullptr : catalog::find(state_->views, view.def->id);
  return def ? find(ViewId{def->plan_id()}) : nullptr;
}

std::vector<SharedView> CompiledViews::of_table(partition::TableId table) {
  follow_catalog();
  std::vector<SharedView> views;
  for (const auto& [id, slot] : slots_) {
    if (SharedView view = slot.def->table == table ? find(id) : nullptr) views.push_back(std::move(view));
  }
  return views;
}

SharedView CompiledViews::compiled(const std::shared_ptr<const catalog::ViewDef>& def) {
  const SharedView known = find(ViewId{def->plan_id()});
  return known ? known : compile_now(def);
}

SharedView CompiledViews::compile_now(const std::shared_ptr<const catalog::ViewDef>& def) const {
  const partition::TablePtr table = catalog::find(state_->tables, def->table);
  if (!table) throw Error(sqlstate::kUndefinedTable, "the table of view \"{}\" has been dropped", def->name);
  if (too_large_.contains(ViewId{def->plan_id()})) {
    throw Error(
        sqlstate::kOutOfMemory,
        "view \"{}\" does not fit this node's --memory beside the others; shorten the views' lists of "
        "constants, drop some, or give the nodes more memory",
        def->name);
  }
  return compile(def, *table);
}

}  // namespace millrace::window
