// Revises a layout as views come and go, at a cost that does not grow with their number.
//
// A pane set never changes. A new view that none can serve is planned together with the views of a few sets
// of its family. It gets a new set, to which those move that it serves too, if they have one site.
#pragma once

#include "window/sharing/layout.h"
#include "window/sharing/sharing.h"

namespace millrace::window {

// Use it on one thread at a time, and not on the event loop.
class LayoutPlanner {
 public:
  struct Changes {
    std::map<ViewId, SharedView> views;  // Null for one that has gone.
    bool expects_removals = false;       // New sets then keep runners-up beside their extremes.
    uint32_t first_width = 0;            // Of new sites.
    Widenings widenings;
  };

  // It knows no view yet. Those of the first revise() keep the sets that `layout` gives them.
  explicit LayoutPlanner(const Layout& layout) : inherited_(layout.sets) {}

  // For Layout::revise().
  std::map<PaneSetId, Layout::Set> revise(const Changes& changes);

 private:
  struct Group {
    SharedPaneSet set;
    Site site;
    std::map<ViewId, SharedView> views;
  };

  // The lists may name sets that have gone.
  struct Family {
    std::vector<PaneSetId> sets;  // Oldest first.
    std::map<std::set<expr::Expr>, PaneSetId> newest_by_operands;
  };

  void inherit(const std::map<ViewId, SharedView>& views);
  void place(FamilyId id, const Sharers& views);
  Sharers neighbours_of(const Family& family, const Sharers& views) const;
  void widen(const Widenings& widenings);
  void move_together(Sharers views);
  void move(const SharedView& view, const SharedPaneSet& set, Site site = {});
  void remove(ViewId view);

  std::map<PaneSetId, Layout::Set> inherited_;
  std::map<PaneSetId, Group> groups_;
  std::map<ViewId, PaneSetId> set_of_;
  std::map<FamilyId, Family> families_;
  std::set<PaneSetId> changed_;
  bool expects_removals_ = false;
  uint32_t first_width_ = 0;
};

}  // namespace millrace::window
