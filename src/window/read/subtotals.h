// Adds up a stacked view's open windows as their source's windows close, so that a final has only the last
// few to read. Whoever follows or saves the view keeps them. They are never needed for a right result.
#pragma once

#include "window/definition/context.h"
#include "window/panes/pane_store.h"

namespace millrace::window {

class Subtotals {
 public:
  // Of the source's windows in `range`.
  struct Subtotal {
    TimeRange range;
    uint32_t restated = 0;  // It has the changes through this one.
    std::vector<PackedPane> panes;
    std::vector<std::string> missing_feeds;
  };

  // Null unless the view is stacked.
  static std::shared_ptr<const Subtotals> keep(const Context& context, const SharedView& view);
  Subtotals(const Context& context, SharedView view);

  // Those of `set` inside `part`, in order. They lack no change that was acknowledged before the call, or
  // logged before `seal` was.
  Task<std::vector<Subtotal>> within(TimeRange part, PaneSetId set, Timestamp seal,
                                     const partition::ClockState& marks) const;
  const std::shared_ptr<const Subtotals>& of_source() const { return of_source_; }

 private:
  Task<> run();
  void drop_outdated(const partition::ClockState& marks);
  Task<> add_closed(partition::ClockState marks);
  Task<> add(TimeRange range, const partition::ClockState& marks);
  bool is_outdated(const Subtotal& subtotal, const partition::ClockState& marks) const;
  size_t memory_bytes() const;

  const Context& context_;
  SharedView view_;
  bool needs_records_ = true;  // Since only those would tell that one of its groups was erased.
  SharedPaneSet set_;          // Null until it is needed.
  std::shared_ptr<const Subtotals> of_source_;
  std::map<Timestamp, Subtotal> by_start_;
  // By start, the watermark from which a stretch may be read again.
  std::map<Timestamp, Timestamp> due_at_;
  Charge charge_;
  TaskScope tasks_;
};

}  // namespace millrace::window
