// Lets a merger's reads share the blocks of panes that they decode.
#pragma once

#include "window/definition/context.h"
#include "window/panes/block_memo.h"
#include "window/panes/pane_store.h"

namespace millrace::window {

// After a restatement, each of a set's views is read at about the same time, and takes a few cells of the
// same blocks. Use it on the event loop.
class ReadBlocks {
 public:
  explicit ReadBlocks(const Context& context) : context_(context), charge_(context) {}

  // For a read of these panes. Null for the first in a while, and if memory is short.
  std::shared_ptr<BlockMemo> memo_for(const SharedPanes& panes);

 private:
  // A memo knows blocks by their addresses, so none of them may be freed while it lasts.
  struct Kept {
    explicit Kept(size_t bytes_max) : memo(bytes_max) {}

    BlockMemo memo;
    std::set<SharedPanes> panes;
  };

  const Context& context_;
  std::shared_ptr<Kept> kept_;
  Timer forgetting_;
  Charge charge_;
};

}  // namespace millrace::window
