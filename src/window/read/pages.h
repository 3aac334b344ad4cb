// Reads a window that is too large to be sent at once, a few pages of each shard at a time.
#pragma once

#include "window/read/saved.h"

namespace millrace::window {

// The rows of a closed window whose keys come after the one row of `key`.
WindowResult after_key(const WindowResult& result, const Batch& key);

class PageReader {
 public:
  // `window version` is decoded and paged.
  PageReader(const Context& context, SharedView view, SharedWindowVersion window_version,
             Priority priority = Priority::kScan);

  bool has_more() const;
  // The next rows. Those of a closed window come in the order of their keys. Throws
  // kUnavailable if the window is no longer to be had.
  Task<WindowResult> next() { return needs_ranking() ? whole() : next_part(); }
  // Instead, all rows at once. Also throws if they do not fit in memory.
  Task<WindowResult> whole();
  // Or the same window, with all its pages on this node's disk. As it was, if the disk cannot take them.
  Task<SharedWindowVersion> spooled();

 private:
  struct Part {
    size_t row_count() const;

    std::vector<WindowResult> rows;  // Fetched, and not yet given.
    uint32_t next_page = 0;
    std::optional<Future<Result<Bytes>>> ahead;  // That page, if its merger has been asked for it.
  };

  bool needs_ranking() const { return view_->ranking && !saved_ && !window_version_->spool; }
  bool has_pages_left(size_t index) const;
  void ask_ahead(uint32_t index);
  Task<Bytes> page_from_merger(uint32_t index);
  Task<> fetch(uint32_t index);
  Task<WindowResult> next_part();
  Task<SharedWindowVersion> copy_to_disk();

  const Context& context_;
  SharedView view_;
  SharedWindowVersion window_version_;
  Priority priority_;
  std::vector<Part> shards_;
  std::optional<SavedPageReader> saved_;  // In their stead.
  std::unique_ptr<TaskScope> asking_ = std::make_unique<TaskScope>();
};

}  // namespace millrace::window
