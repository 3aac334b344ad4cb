// Writes some of a roll-up's windows into its table.
#pragma once

#include "feed/client.h"
#include "window/definition/context.h"
#include "window/read/records.h"

namespace millrace::window {

// Any number may write the same windows, side by side or after a failure. Each numbers its rows from a random
// start, and the first head with a number stays. Its calls throw Error, after which it is of no use.
class WindowWriter {
 public:
  struct WaitingHead {
    int64_t number;
    Timestamp end;
    Head head;
    bool may_count_more = false;  // Than its counted_through says.
  };

  static Batch as_records(const Schema& schema, std::span<const WaitingHead> all);

  // All that it writes must include restatement `restated`. It fails once a later one is the table's fence:
  // see SavedReader::list(). Without a number, it may only copy heads that the table has.
  WindowWriter(const Context& context, feed::Client& feeds, SharedView view, partition::TableId saved_in,
               std::optional<uint32_t> restated);

  // For one that replaces saved windows. It then fails rather than replace one whose records have expired,
  // since that must stay as it is.
  void spare_frozen_windows();

  // Writes a closed window's rows. They count for nothing until the result is given to a head.
  Task<Head> add_rows(SharedWindowVersion window_version);
  // Likewise, for saved rows that are to be one of a head's patches.
  Task<RowRun> add_patch(Timestamp end, Batch rows);
  Task<> add_head(int64_t number, Timestamp end, Head head);
  // Both, for a window that was just computed with at least the changes through `restated`.
  Task<> add(SharedWindowVersion window_version, uint32_t restated);

  // On return, all that were added are saved, or are past the roll-up's retention. Storage can then settle
  // as far as `through`.
  Task<> finish(Timestamp through);

 private:
  struct WaitingRows {
    Timestamp end;
    int64_t first;
    int32_t page;
    Batch rows;
    uint32_t fencing_token;
  };

  static Batch as_records(const Schema& schema, std::span<const WaitingRows> all);

  Task<> add_part(const WindowResult& part, Head& head);
  Task<> add_waiting(size_t bytes);
  Task<> find_later_changes();
  Task<> check_cutoff() const;
  Task<> flush();
  template <class Waiting>
  Task<> write(std::vector<Waiting> all);
  Task<> send(Batch records, bool may_conflict);

  const Context& context_;
  SharedView view_;
  uint32_t fencing_token_;
  SavedLayout layout_;
  feed::Request request_;
  int64_t next_number_;
  std::vector<WaitingRows> rows_;
  std::vector<WaitingHead> heads_;
  size_t waiting_bytes_ = 0;
  bool checks_cutoff_ = false;
  Charge charge_;
};

}  // namespace millrace::window
