// A shard's rows of the large windows that it has lately given out, which readers fetch in pages.
#pragma once

#include "window/definition/context.h"
#include "window/merging/protocol.h"

namespace millrace::window {

class KeptPages {
 public:
  static constexpr Duration kKeptFor = 30s;

  explicit KeptPages(const Context& context) : context_(context), charge_(context) {}

  // For each reader that is told of the window version. False if it has no pages.
  bool keep(ViewId view, Spread spread, const SharedWindowVersion& window_version);
  bool has(const ReadPage& request) const { return kept_.contains(key_of(request)); }
  // Keeps the version that `request` is of, if the log has it. That is of the same spread.
  void keep_from(const ResultLog& result_log, const ReadPage& request);
  // Throws kClockMoved unless it has the page.
  Bytes read(const ReadPage& request);
  void trim();

 private:
  // The view, the window's end, whether it is closed, its basis, and which part of it this is.
  using Key = std::tuple<ViewId, Timestamp, bool, Basis, Spread>;

  struct Kept {
    SharedWindowVersion window_version;
    Instant used_at;
    int64_t readers = 0;  // That have been told of it, and have yet to fetch its last page.
  };

  static Key key_of(const ReadPage& request);
  static Key key_of(ViewId view, Spread spread, const WindowVersion& window_version);

  const Context& context_;
  std::map<Key, Kept> kept_;
  Charge charge_;
};

}  // namespace millrace::window
