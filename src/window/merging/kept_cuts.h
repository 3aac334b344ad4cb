// A set's sealed panes as they stood at its last few seals and restatements. A reader whose shards have come
// differently far names one that they all have, or will have.
#pragma once

#include <deque>

#include "window/merging/merged_panes.h"

namespace millrace::window {

class KeptCuts {
 public:
  explicit KeptCuts(const Context& context) : context_(context), charge_(context) {}

  // After each edit of the sealed panes. Only the first panes of each name stand at its cut.
  void note(const PaneSnapshot& holding, Timestamp cutoff);
  // When the panes start anew, or must forget erased records.
  void clear();
  // The first that has come that far. Null if none has.
  const PaneSnapshot* find(CutName least) const;

 private:
  struct Kept {
    PaneSnapshot holding;
    size_t own_bytes = 0;  // Of the panes that the next, or the store, no longer has.
  };

  const Context& context_;
  std::deque<Kept> kept_;
  CutName last_;
  Charge charge_;
};

}  // namespace millrace::window
