// Reading the windows that a roll-up has saved.
#pragma once

#include "window/read/saved_scans.h"

namespace millrace::window {

// A saved window whose rows are yet to be fetched.
struct SavedPages {
  partition::TableId table = 0;
  SavedWindow window;
  std::shared_ptr<const GroupTerms> groups;  // Other rows may be left out, or be out of date.
  // Its patches as one: see SavedLayout::newest(). Nothing if a loss has taken part of them.
  std::optional<Batch> patch;
};

SharedWindowVersion as_window_version(SavedPages pages);

// Use it for one pass through the windows, in one direction. It throws kUnavailable for want of a majority.
class HeadReader {
 public:
  struct Stretch {
    std::vector<SavedWindow> windows;
    TimeRange rest;
  };

  HeadReader(partition::Router& router, const WindowSpec& window, bool descending)
      : router_(router), descending_(descending), span_(4 * window.slide) {}

  // Some windows from one end of `ends`, or none if that raises cutoff() into them. From then on the table
  // takes no head that lacks restatement `fence`.
  Task<Stretch> list(partition::TableId saved_in, TimeRange ends, uint32_t fence = 0);

  // As far as is known, the windows that end before this are past the roll-up's retention.
  Timestamp cutoff() const { return cutoff_; }
  // The last term in which the partition that gave the latest stretch had given replicas up, or 0.
  consensus::Term last_loss() const { return last_loss_; }

 private:
  partition::Router& router_;
  bool descending_;
  Duration span_;  // It grows for as long as the stretches stay small.
  Timestamp cutoff_ = kBeginningOfTime;
  consensus::Term last_loss_ = 0;
};

// The table's clock may know of the roll-up before this node's catalog does.
Task<partition::TablePtr> find_saved_table(const Context& context, partition::TableId id);

// As HeadReader, and for their rows too.
class SavedReader {
 public:
  using Stretch = HeadReader::Stretch;

  SavedReader(const Context& context, SharedView view, bool descending);

  Task<Stretch> list(partition::TableId saved_in, TimeRange ends, uint32_t fence = 0);
  // Their rows, or at least those of `groups`. A window with many comes paged. None come if that raises
  // cutoff() into them.
  Task<std::vector<SharedWindowVersion>> load(partition::TableId saved_in, std::vector<SavedWindow> windows,
                                              GroupTerms groups);
  // Just their patches.
  Task<std::vector<SavedPages>> open(partition::TableId saved_in, std::vector<SavedWindow> windows,
                                     GroupTerms groups);

  Timestamp cutoff() const { return cutoff_; }
  consensus::Term last_loss() const { return heads_.last_loss(); }

 private:
  const Context& context_;
  SharedView view_;
  HeadReader heads_;
  Timestamp cutoff_ = kBeginningOfTime;
  bool seeks_large_windows_ = true;  // Until the groups turn out to be many.
};

// Reads one saved window in order, a part at a time.
class SavedPageReader {
 public:
  SavedPageReader(const Context& context, SharedView view, SharedWindowVersion window_version)
      : context_(context), view_(std::move(view)), window_version_(std::move(window_version)) {}

  bool has_more() const { return has_more_; }
  // It may have no rows.
  Task<WindowResult> next();

 private:
  Task<WindowResult> next_old();

  const Context& context_;
  SharedView view_;
  SharedWindowVersion window_version_;
  uint64_t records_read_ = 0;
  size_t patch_rows_placed_ = 0;
  bool has_more_ = true;
};

}  // namespace millrace::window
