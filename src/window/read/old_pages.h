// Decodes the windows that releases before 0.5.0 saved, each as a head and perhaps pages of packed rows.
// They are read so until the saver has converted them.
#pragma once

#include "window/read/records.h"

namespace millrace::window {

struct OldHead {
  Timestamp window_start;
  Status status = Status::kFinal;
  std::optional<Error> error;
  std::vector<std::string> missing_feeds;
  int64_t pages_number = 0;  // Each page is one record with this number. They count from 1.
  uint32_t pages = 0;
  Bytes rows;  // If it has no pages.
};

// It names no rows.
Head head_of_old(const HeadRecord& record);
// `window` with the rows of a head or a page. Not for the event loop.
WindowResult with_old_rows(const ViewPlan& plan, WindowResult window, const Bytes& rows);

// Where the packed rows have what these columns of the table have now.
Rows old_columns_of(const ViewPlan& plan, Rows saved_columns);
// Given some columns of rows, and their windows' ends, it returns some of the rows in order.
using ChooseRows = std::function<Rows(const Batch& values, const Column& window_ends)>;
// The column kHead of these records of the table, without the packed rows that are chosen.
Column heads_without_old_rows(const Batch& records, RowSpan old_columns, const ChooseRows& choose);

}  // namespace millrace::window
