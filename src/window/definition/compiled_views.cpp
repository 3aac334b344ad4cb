#include "window/definition/compiled_views.h"

#include <spdlog/spdlog.h>

#include "base/bugs.h"
#include "catalog/model/room.h"

namespace millrace::window {

// Views that were made by an earlier release, or with more memory, may be past the limit on plans. They run
// while they leave the node a quarter of its memory.
std::set<ViewId> too_large_for(const catalog::State& state, uint64_t memory_bytes) {
  const size_t bytes_max = catalog::kRunningPlansPerLimit * catalog::plan_bytes_max(memory_bytes);
  if (state.views.plan_bytes() <= bytes_max) return {};
  std::set<std::pair<size_t, ViewId>> by_size;
  for (const auto& [name, def] : state.views) by_size.emplace(def->plan.size(), ViewId{def->plan_id()});
  std::set<ViewId> left_out;
  for (size_t bytes = 0; const auto& [size, id] : by_size) {
    bytes += size;
    if (bytes > bytes_max) left_out.insert(id);
  }
  return left_out;
}

void CompiledViews::follow_catalog() {
  if (state_ && state_->version == catalog_.state()->version) return;
  const std::shared_ptr<const catalog::State> before = std::exchange(state_, catalog_.state());
  state_->views.for_each_change_since(before ? before->views : catalog::Views(),
                                      [&](const catalog::Views::Ptr& old, const catalog::Views::Ptr& def) {
                                        if (old && def && old->plan_id() == def->plan_id() &&
                                            old->name == def->name && old->plan == def->plan)
                                          return;
                                        if (old) slots_.erase(ViewId{old->plan_id()});
                                        if (def) slots_[ViewId{def->plan_id()}] = {def};
                                      });
  if (before) check_again(*before);
  for (const ViewId id : std::exchange(too_large_, too_large_for(*state_, runtime_.memory().limit_bytes()))) {
    if (!too_large_.contains(id) && slots_.contains(id)) slots_.at(id).view.reset();
  }
  std::erase_if(left_out_, [&](ViewId id) { return !slots_.contains(id) || !slots_.at(id).view; });
}

void CompiledViews::check_again(const catalog::State& before) {
  for (const catalog::Views::Ptr& def : views_bound_anew(before, *state_)) {
    Slot& slot = slots_.at(ViewId{def->plan_id()});
    if (!slot.is_checked) continue;
    const bool had_fault = slot.fault.has_value();
    check(slot);
    if (had_fault == slot.fault.has_value()) continue;
    slot.view.reset();
    faults_changed_in_[ViewId{def->plan_id()}] = state_->version;
  }
}

void CompiledViews::check(Slot& slot) const {
  slot.is_checked = true;
  slot.fault.reset();
  try {
    check_bindings(*state_, *slot.def);
    if (disowns_) check_column_names(*state_, *slot.def, disowns_);
  } catch (const std::exception& thrown) {
    const Error error = as_error(runtime_, thrown);
    slot.fault = error;
  }
}

const std::optional<Error>& CompiledViews::fault_of(ViewId id) {
  static const std::optional<Error> kNone;
  // Even reading a plan that is too large may take too much memory.
  if (!exists(id) || too_large_.contains(id)) return kNone;
  Slot& slot = slots_.at(id);
  if (!slot.is_checked) check(slot);
  return slot.fault;
}

std::set<ViewId> CompiledViews::take_changes(partition::TableId table, Known& known) {
  follow_catalog();
  std::set<ViewId> changed;
  state_->views.for_each_change_since(known.views, [&](const auto& old, const auto& present) {
    for (const catalog::Views::Ptr& def : {old, present}) {
      if (def && def->table == table) changed.insert(ViewId{def->plan_id()});
    }
  });
  for (const ViewId id : known.too_large) {
    if (!too_large_.contains(id) && slots_.contains(id) && slots_.at(id).def->table == table)
      changed.insert(id);
  }
  for (const auto& [id, version] : faults_changed_in_) {
    if (version > known.version && slots_.contains(id) && slots_.at(id).def->table == table)
      changed.insert(id);
  }
  known = {state_->views, too_large_, state_->version};
  return changed;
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
  } catch (const std::exception& thrown) {
    const Error error = as_error(runtime_, thrown);
    spdlog::error("view {} cannot run on this node: {}", slot.def->name, error.message());
    slot.view = nullptr;
    left_out_.insert(id);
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

SharedView CompiledViews::compile_now(const std::shared_ptr<const catalog::ViewDef>& def) {
  const partition::TablePtr table = catalog::find(state_->tables, def->table);
  if (!table) throw Error(sqlstate::kUndefinedTable, "the table of view \"{}\" has been dropped", def->name);
  if (too_large_.contains(ViewId{def->plan_id()})) {
    throw Error(
        sqlstate::kOutOfMemory,
        "view \"{}\" does not fit this node's --memory beside the others; shorten the views' lists of "
        "constants, drop some, or give the nodes more memory",
        def->name);
  }
  if (const std::optional<Error>& fault = fault_of(ViewId{def->plan_id()})) throw Error(*fault);
  return compile(def, *table);
}

}  // namespace millrace::window
