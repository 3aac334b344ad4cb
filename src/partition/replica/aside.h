// The records of a partition that were set aside.
//
// They are appended to a tree of their own, in order of arrival and without identity, so that setting a row
// aside never waits for a search. A row that is sent twice is stored twice, and AsideReader shows it once.
#pragma once

#include "column/builder.h"
#include "format/readers/moved_fields.h"
#include "lsm/rows/shape.h"
#include "partition/replica/repeats.h"
#include "partition/routing/snapshot.h"

namespace millrace::partition {

lsm::Shape aside_shape(const TableDef& table);

// Gathers the rows that one log entry sets aside, as they are stored.
class AsideWriter {
 public:
  // Rows get times from `now` on, all after `last_aside_at`, which is kept up to date.
  AsideWriter(const TableDef& table, Timestamp now, Timestamp& last_aside_at);

  void add_record(const Batch& records, uint32_t row, Outcome reason, std::string_view feed,
                  const Bytes& reading, std::string_view spellings,
                  std::optional<std::string_view> restored_matching = {});
  // Values that were kReplaced or kDeleted. They are shown each time that they were.
  void add_former(const Batch& records, uint32_t row, Outcome reason, std::string_view feed) {
    add_record(records, row, reason, feed, {}, {}, "");
  }
  // `cause` may end in the row's key, as format/readers/invalid_key.h says.
  void add_unparsed(std::string_view raw, std::string_view feed, std::string_view cause = {});
  bool empty() const { return rows_.size() == 0; }
  Batch finish() const { return rows_.view(); }

 private:
  void add_heading(Outcome reason, std::string_view feed, const Buffer& content);

  const TableDef& table_;
  Timestamp now_;
  Timestamp& last_aside_at_;
  BatchBuilder rows_;
};

// Reads <table>_aside for one partition, on a worker. It first reads the rows to find the repeats: the more
// often, the more they exceed its memory.
class AsideReader : public lsm::Cursor {
 public:
  // Batches have the columns of aside_schema(table).
  AsideReader(const TableDef& table, const Snapshot& view, size_t bytes_max = size_t{16} << 20);

  TimeRange extent() const override { return {}; }
  std::optional<Batch> next() override;
  size_t memory_bytes() const { return repeats_.memory_bytes(); }

 private:
  void start_pass();
  std::optional<Batch> next_stored();
  void note_repeats(const Batch& stored);

  Schema columns_;
  uint32_t event_time_;
  std::optional<format::MovedFields> moved_fields_;
  Snapshot view_;
  lsm::ScanSpec spec_;
  std::vector<std::unique_ptr<lsm::Cursor>> cursors_;
  uint64_t rows_read_ = 0;  // In this pass.
  Repeats repeats_;
  bool knows_repeats_ = false;
};

struct InvalidRow {
  Timestamp aside_at;
  std::string_view raw;
  std::string_view cause;
  std::optional<Batch> key;  // One row with the columns of the hash key, if that could be parsed.
};

// Visits the invalid rows of a tree of set-aside rows that have their text, expired ones too. It is for a
// worker.
void for_each_invalid(const TableDef& table, const lsm::Snapshot& aside,
                      const std::function<void(const InvalidRow&)>& visit);

// The cause of an invalid row that has lost its text.
inline constexpr std::string_view kTextLeftOut =
    "a restore has left out its text, since keys were erased after the backup";

// Given an InvalidRow::key.
using JudgeKey = std::function<bool(const std::optional<Batch>&)>;
// Rows of that tree, with all its columns. The invalid ones that are erased keep only their feed and the time
// of their arrival.
Batch without_invalid_texts(const TableDef& table, const Batch& stored, const JudgeKey& is_erased);

// Some of a period's late records, in order of arrival. One that was sent twice is there twice.
struct LateRecords {
  Batch records;
  Column feeds;
  Column matchings;
  Timestamp rest_from;  // The aside_at from which there may be more, or kEndOfTime.
  Column arrivals;      // Their aside_at.
};

// The records as `table` would have read them. `matchings` are as in LateRecords.
Batch with_fields_moved(const TableDef& table, const Batch& records, const Column& matchings);

// Those that were set aside first from `from` on, up to about `bytes_max`. It takes four times that
// meanwhile.
LateRecords read_late_records(const TableDef& table, const Snapshot& view, TimeRange period, Timestamp from,
                              size_t bytes_max);

// The longest period around `period` that has no other late records than that has.
TimeRange widened_to_late_records(const TableDef& table, const Snapshot& view, TimeRange period);

}  // namespace millrace::partition
