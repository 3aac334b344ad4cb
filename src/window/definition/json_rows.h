// A view's rows as JSON objects, in which no two groups look alike.
#pragma once

#include "format/writer.h"
#include "window/definition/plan.h"

namespace millrace::window {

// A key of type jsonb can be SQL's NULL or JSON's null. A row that has the latter names those columns in a
// last member, "millrace.json_null".
class JsonRows {
 public:
  JsonRows(const Schema& columns, const ViewPlan& plan);

  bool has_jsonb_key() const { return !jsonb_keys_.empty(); }
  void write_row(Buffer& out, const Batch& rows, size_t row) const;
  // With commas between them.
  void write_rows(Buffer& out, const Batch& rows) const;
  // Just that member, after a comma, if the row has it.
  void write_json_nulls(Buffer& out, const Batch& rows, size_t row) const;

 private:
  format::RowWriter writer_;
  std::vector<std::pair<uint32_t, std::string>> jsonb_keys_;  // Their columns, and their names in JSON.
};

}  // namespace millrace::window
