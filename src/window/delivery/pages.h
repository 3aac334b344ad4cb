// Reads a window that is too large to be sent at once, a few pages of each shard at a time.
#pragma once

#include "window/context.h"
#include "window/merging/edition.h"
#include "window/view.h"

namespace millrace::window {

class PageReader {
 public:
  // `edition` is decoded and paged.
  PageReader(const Context& context, SharedView view, SharedEdition edition);

  bool has_more() const;
  // The next rows. Those of a closed window come in the order of their keys. Throws
  // kUnavailable if the window is no longer to be had.
  Task<WindowResult> next() { return needs_ranking() ? whole() : next_part(); }
  // Instead, all rows at once. Also throws if they do not fit in memory.
  Task<WindowResult> whole();

 private:
  struct Part {
    WindowResult rows;  // Fetched, and not yet given.
    uint32_t next_page = 0;
  };

  bool needs_ranking() const { return view_->ranking && edition_->saved.count == 0 && !edition_->spool; }
  bool has_pages_left(size_t index) const;
  Task<> fetch(uint32_t index);
  Task<WindowResult> next_part();

  const Context& context_;
  SharedView view_;
  SharedEdition edition_;
  std::vector<Part> shards_;
  uint32_t saved_pages_read_ = 0;
};

}  // namespace millrace::window
