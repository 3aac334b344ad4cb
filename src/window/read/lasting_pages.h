// Reads a large window to its end, even if its pages are lost on the way.
//
// A merger that takes over may have only a later version of the window, and a disk may fail. The window is
// then read again, and its rows go on behind the last key that was given. That is right only if no record can
// have moved between the two parts. Any other window must be on this node's disk before a row is given.
#pragma once

#include "window/read/pages.h"

namespace millrace::window {

class WindowReader;

// Whether work that has failed so may succeed if it is done again.
bool may_pass(const Error& error);

// Whether the mergers have its pages, and no later version could stand in for the rest of them.
bool needs_spooling(const Context& context, const View& view, const WindowVersion& window_version);

class LastingPages {
 public:
  // Gives a new reader of the windows that end in `ends`, with the demands that the first had to meet.
  using MakeReader = std::function<std::unique_ptr<WindowReader>(TimeRange ends)>;

  // `window_version` is decoded.
  LastingPages(const Context& context, SharedView view, SharedWindowVersion window_version,
               MakeReader make_reader);

  // These three are as in PageReader. A part may have no rows.
  bool has_more() const { return pages_ ? pages_->has_more() : unpaged_.has_value(); }
  Task<WindowResult> next();
  Task<WindowResult> whole();

  // For a caller that has had the rows through `given` from elsewhere, until `loss`. Throws that if it
  // cannot go on.
  Task<> go_on_after(const WindowResult& given, Error loss);

 private:
  void take(SharedWindowVersion window_version);
  void note_given(const WindowResult& part);
  Task<> read_again(Error loss);

  const Context& context_;
  SharedView view_;
  MakeReader make_reader_;
  TimeRange window_;
  Status status_;  // Of the first version.
  std::optional<PageReader> pages_;
  std::optional<WindowResult> unpaged_;  // In their stead, until it is given.
  Batch last_key_;                       // Empty until a row is given.
  int losses_ = 0;                       // Since then.
};

}  // namespace millrace::window
