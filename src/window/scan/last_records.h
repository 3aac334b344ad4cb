// Each series' last record before some time, in one partition. With these, a scan of the time that follows
// finds its predecessors without reading back.
#pragma once

#include <mutex>

#include "column/builder.h"
#include "expr/group_table.h"
#include "partition/routing/snapshot.h"
#include "window/scan/pair_columns.h"

namespace millrace::window {

// A series that has a record here has its very last one before known().end, if that is within the reach. Any
// other series has none in known(). All batches have the columns of PairColumns::read.
class LastRecords {
 public:
  // It knows nothing before `end`.
  LastRecords(PairColumns columns, Duration reach, Timestamp end);
  LastRecords copy() const;
  // For the next scan, which needs the same of predecessors.
  void read_as(PairColumns columns);

  TimeRange known() const { return known_; }
  // The caller has given it all the records of that time, which touches known().
  void note_known(TimeRange time) { known_ = hull(known_, time); }

  // The number of each record's series. It holds until the next tidy().
  Rows number(const Batch& records);
  // The same, with GroupTable::kNoGroup for those that have none yet.
  Rows find(const Batch& records) const;
  Batch series(RowSpan numbers) const { return series_.keys().take(numbers); }
  size_t series_count() const { return last_.size(); }
  bool has_record(uint32_t series) const { return last_[series] != kNone; }

  // Keeps those that are later than their series' last, in whatever order they come. `numbers` may have
  // kNoGroup for some that are to be left out.
  void take_in(const Batch& records, RowSpan numbers);
  // For all the records of some time that follows known(). Returns the row of each one's predecessor in
  // rows(), which is all NULL if there is none.
  Rows link(const Batch& records, RowSpan numbers);
  // With the columns of PairColumns::of_previous.
  Batch rows() const { return rows_.view(); }

  // Applies changes of the records before known().end, and returns the series that have lost their last one.
  // The caller must then take in the one before that. `changed` has no marks.
  Rows follow(const partition::ChangedRows& changed, std::span<const Type> table);

  // Frees what has been replaced, or is beyond the reach, if that is worth the copying.
  void tidy();
  size_t memory_bytes() const;

  // How many series have been sought one by one. Once they are many, reading all of them costs less.
  size_t sought = 0;

 private:
  static constexpr uint32_t kNone = 0;

  void drop_replaced();

  PairColumns columns_;
  Rows places_;  // Of PairColumns::of_previous, in a record.
  Duration reach_;
  TimeRange known_;
  expr::GroupTable series_;
  Rows last_;          // By series: its row.
  BatchBuilder rows_;  // The first is all NULL. Others may have been replaced.
  size_t rows_when_tidied_ = 0;
};

// The LastRecords that a node's scans have left for the next ones. They are never saved or sent, and losing
// any costs only some reading. Safe on any thread, but only memory_bytes() is quick enough for the event
// loop.
class LastRecordCache {
 public:
  // Scans that agree in these can use each other's.
  struct Kind {
    partition::TableId table;
    partition::PartitionId partition;
    Duration reach;
    Rows columns;  // As PairColumns::of_previous.

    auto operator<=>(const Kind&) const = default;
  };

  struct Found {
    LastRecords records;
    partition::ChangedRows changed;  // What they lack of the snapshot.
  };

  // The best for a scan of `view` from `begin` on, if the change log can bring any up to that. Unless it
  // `takes` them, they are copied.
  std::optional<Found> find(const Kind& kind, const partition::Snapshot& view, Timestamp begin, bool takes);
  // They are those of `view`, and end at or before its seal. So its change log will have all that alters
  // them.
  void put(const Kind& kind, const partition::Snapshot& view, LastRecords records);

  size_t memory_bytes() const { return bytes_; }
  // Counts one more period for all, and drops those that have then been unused for more than so many.
  void age(int periods_max);
  void drop_oldest();

  // The stored records that scans have read from before their time, for lack of last ones.
  std::atomic<uint64_t> records_read_back = 0;

 private:
  // Under another, the same count of changes may stand for other ones.
  using Lineage = std::array<uint64_t, 4>;

  struct Entry {
    LastRecords records;
    Lineage lineage;
    uint64_t change_count;
    size_t bytes;
    int periods = 0;
  };

  static Lineage lineage_of(const partition::Snapshot& view);

  std::mutex mutex_;
  std::multimap<Kind, Entry> entries_;
  std::atomic<size_t> bytes_ = 0;
};

}  // namespace millrace::window
