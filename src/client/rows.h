// Gathers an application's values into a batch.
#pragma once

#include "client/feed.h"
#include "format/parse.h"
#include "format/readers/local_times.h"
#include "partition/table/table.h"

namespace millrace::client {

class Rows {
 public:
  explicit Rows(const partition::TableDef& table);

  // Throws Error, naming the column, and then has added nothing.
  void add(std::span<const Value> record);
  bool empty() const { return batch_.size() == 0; }
  bool full() const;
  Batch take();
  // A key that comes again after this is a resend. See format::UnzonedTimes.
  void end_load() { unzoned_keys_.reset(); }

 private:
  void append(size_t column, const Value& value, ColumnBuilder& out);
  void check_unzoned_key(std::span<const Value> record);

  Schema schema_;
  std::vector<uint32_t> key_;
  size_t event_time_;
  format::Options values_;
  std::optional<format::KeySample> unzoned_keys_;
  std::vector<format::ValueParser> parsers_;
  BatchBuilder batch_;
  size_t text_bytes_ = 0;
};

}  // namespace millrace::client
