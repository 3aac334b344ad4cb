// Rows as DataRow or CopyData messages.
#pragma once

#include "format/writer.h"
#include "query/execution.h"

namespace millrace::server::pg {

// Which values are binary: none said, one word for all, or one for each.
class Formats {
 public:
  Formats() = default;
  // Throws unless they fit `values`.
  Formats(std::vector<int16_t> codes, size_t values);

  bool binary(size_t value) const { return !codes_.empty() && codes_[codes_.size() == 1 ? 0 : value] == 1; }

 private:
  std::vector<int16_t> codes_;
};

void write_row_description(Buffer& out, const Schema& columns, const Formats& formats);
// CopyInResponse ('G') or CopyOutResponse ('H').
void write_copy_response(Buffer& out, char type, const query::Execution& copy);

// Immutable, so any thread may use it.
class RowEncoder {
 public:
  RowEncoder(const query::Execution& execution, const Formats& formats, const format::Options& options);

  // What a COPY has before and after its rows.
  void write_start(Buffer& out) const;
  void write_rows(Buffer& out, const Batch& batch) const;
  void write_end(Buffer& out) const;
  // Call once, after the first write_rows() or else write_end(), with where in `out` that began.
  void join_binary_header(Buffer& out, size_t message_at) const;

 private:
  void write_counted_fields(Buffer& out, const Batch& batch, size_t row) const;
  void write_line(Buffer& out, const Batch& batch, size_t row) const;

  std::optional<query::CopyOptions> copy_;
  bool in_lines_ = false;
  std::string header_;
  std::vector<std::optional<format::ValueWriter>> writers_;  // Empty for a binary column.
};

}  // namespace millrace::server::pg
