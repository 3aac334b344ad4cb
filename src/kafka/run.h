// Consecutive messages of a partition, read as one input, so that their order can place the local times of an
// hour that comes twice.
#pragma once

#include <deque>

#include "format/readers/local_times.h"
#include "kafka/decode.h"

namespace millrace::kafka {

// Use it from one thread at a time.
class Run {
 public:
  Run(format::ReadOptions options, int64_t first_offset);

  // Only unless has_more(). Gives back the messages that are to be read alone: those that might spoil others,
  // and those that show their own passes.
  MessageList add(const MessageList& messages, Contents& contents);
  // Nothing will be added.
  void end();
  // Appends about `bytes` of the records that wait for nothing.
  void take(Decoded& decoded, size_t bytes);

  int64_t first_offset() const { return first_offset_; }
  bool has_more() const { return has_more_; }
  bool is_empty() const { return !has_more_ && !reader_.holds_records(); }
  // Whether a live producer may still be on its way through such an hour.
  bool is_under_way(Timestamp now) const;
  // Only a wrong clock gives a time in an hour that is so far ahead, and no live producer will soon pass it.
  bool is_premature(Timestamp now) const { return reader_.awaited_change() > micros(now + 2h); }

 private:
  // Rows that came of one message, or of one each.
  struct Source {
    uint64_t first_row;
    int64_t first_offset;
    bool is_one_message;
  };

  std::vector<std::string_view> records_in(std::string_view json) const;
  bool needs_others(std::string_view json) const;
  int64_t offset_of(uint64_t row) const;

  format::ReadOptions options_;
  format::RecordReader reader_;
  int64_t first_offset_;
  std::deque<Source> sources_;
  uint64_t next_row_ = 1;
  bool has_more_ = false;
};

// Of one partition, by the numbers of their rules.
using Runs = std::map<uint32_t, std::shared_ptr<Run>>;

}  // namespace millrace::kafka
