// Gathers an application's values into a batch.
#pragma once

#include "client/feed.h"
#include "format/parse.h"
#include "format/readers/conventions.h"
#include "partition/table/table.h"

namespace millrace::client {

class Rows {
 public:
  // `zone` and `repeated_hour` are as in Options.
  Rows(const partition::TableDef& table, std::string_view zone, std::string_view repeated_hour = "");

  // Throws Error, naming the column, and then has added nothing.
  void add(std::span<const Value> record);
  bool empty() const { return batch_.size() == 0; }
  bool full() const;
  Batch take();

 private:
  void parse(size_t column, std::string_view text, ColumnBuilder& out);
  void append(size_t column, const Value& value, ColumnBuilder& out);

  Schema schema_;
  size_t width_;  // How many of its columns have not been dropped.
  ColumnRules rules_;
  std::optional<size_t> needs_offset_;  // The event time, if no zone has been given.
  format::Options values_;
  format::HourPass pass_ = format::HourPass::kUnstated;
  std::vector<format::ValueParser> parsers_;
  BatchBuilder batch_;
  size_t text_bytes_ = 0;
};

}  // namespace millrace::client
