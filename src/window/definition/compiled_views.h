// The catalog's views, each compiled when this node first needs it.
#pragma once

#include "catalog/service.h"
#include "window/definition/bindings.h"
#include "window/definition/view.h"

namespace millrace::window {

// The views that a node with so much memory cannot run.
std::set<ViewId> too_large_for(const catalog::State& state, uint64_t memory_bytes);

class CompiledViews {
 public:
  // What a caller of take_changes() has been told.
  struct Known {
    catalog::Views views;
    std::set<ViewId> too_large;
    uint64_t version = 0;
  };

  CompiledViews(catalog::Service& catalog, Runtime& runtime, DisownsColumn disowns)
      : catalog_(catalog), runtime_(runtime), disowns_(std::move(disowns)) {}

  // These go by the catalog's present state.
  bool exists(ViewId id);
  // Null if it does not exist, or cannot run on this node.
  SharedView find(ViewId id);
  // Why it can run on no node, if it does not fit what it reads or saves. Only earlier releases made such
  // views.
  const std::optional<Error>& fault_of(ViewId id);
  // Those of a view that exists, but cannot run on this node. It may on others.
  std::optional<Windows> windows_if_left_out(ViewId id);
  // Those of any table that find() has found to be such.
  const std::set<ViewId>& left_out() const { return left_out_; }
  // What has replaced a view, if anything has.
  SharedView successor_of(const View& view);
  // In the order of their ids.
  std::vector<SharedView> of_table(partition::TableId table);
  // Those of the table for which find() may give something else than it did.
  std::set<ViewId> take_changes(partition::TableId table, Known& known);

  // Also for a view that has been dropped or not yet created. Throws if its table is gone.
  SharedView compiled(const std::shared_ptr<const catalog::ViewDef>& def);

 private:
  struct Slot {
    std::shared_ptr<const catalog::ViewDef> def;
    std::optional<SharedView> view;
    bool is_checked = false;
    std::optional<Error> fault;
  };

  void follow_catalog();
  void check_again(const catalog::State& before);
  void check(Slot& slot) const;
  SharedView compile_now(const std::shared_ptr<const catalog::ViewDef>& def);

  catalog::Service& catalog_;
  Runtime& runtime_;
  DisownsColumn disowns_;  // It may be empty.
  std::shared_ptr<const catalog::State> state_;
  std::map<ViewId, Slot> slots_;
  std::set<ViewId> too_large_;
  std::set<ViewId> left_out_;
  std::map<ViewId, uint64_t> faults_changed_in_;  // The catalog's version, for views that gained or lost one.
};

}  // namespace millrace::window
