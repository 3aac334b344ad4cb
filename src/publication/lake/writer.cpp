#include "publication/lake/writer.h"

#include "column/dropped.h"
#include "format/parquet/file_writer.h"
#include "lsm/rows/keys.h"
#include "partition/host/host.h"

namespace millrace::publication {
namespace {

using partition::PartitionId;
using partition::Snapshot;
using Cursors = std::deque<std::unique_ptr<lsm::Cursor>>;

constexpr size_t kFilesAtOnce = 4;  // Of one lake.
constexpr size_t kSmallFileBytesMax = size_t{256} << 10;
constexpr size_t kMemoryForEachLargeFile = size_t{512} << 20;
constexpr size_t kStepBytes = size_t{4} << 20;  // That one job of a worker reads.
constexpr size_t kStepReadsMax = 64;
// DuckDB reads a file's footer, and opens the file again for its pages. If it was replaced in between, pages
// that lie where the old ones did would give rows of neither version. After a gap of random length they do
// not, so the reader fails and can try again.
constexpr size_t kGapBytesMax = size_t{16} << 10;

size_t row_group_bytes(const MemoryBudget& memory) {
  return std::clamp(memory.limit_bytes() / 128, size_t{1} << 20, size_t{32} << 20);
}

// Finds the first periods that have records. It reads only times, and of most components only one block's.
class PeriodSearch {
 public:
  PeriodSearch(catalog::Lake lake, Cursors cursors, std::set<Timestamp> found)
      : lake_(std::move(lake)), cursors_(std::move(cursors)), found_(std::move(found)) {}

  bool is_done() const { return cursors_.empty(); }
  const std::set<Timestamp>& found() const { return found_; }

  void step() {
    for (size_t reads = 0; reads < kStepReadsMax && !is_done(); ++reads) {
      lsm::Cursor& cursor = *cursors_.front();
      const std::optional<Batch> batch = may_add(cursor.extent()) ? cursor.next() : std::nullopt;
      if (!batch) cursors_.pop_front();
      if (batch && batch->rows > 0) add(batch->columns.front().as<int64_t>());
    }
  }

 private:
  bool may_add(TimeRange extent) const {
    Timestamp period = lake_.edge_by(extent.begin);
    while (found_.contains(period)) period += lake_.period;
    return period < extent.end && (found_.size() < FindPeriods::kPeriodsMax || period < *found_.rbegin());
  }

  void add(std::span<const int64_t> times) {
    TimeRange last{kEndOfTime, kEndOfTime};
    for (const int64_t time : times) {
      if (last.contains(timestamp(time))) continue;
      last.begin = lake_.edge_by(timestamp(time));
      last.end = last.begin + lake_.period;
      found_.insert(last.begin);
      if (found_.size() > FindPeriods::kPeriodsMax) found_.erase(std::prev(found_.end()));
    }
  }

  catalog::Lake lake_;
  Cursors cursors_;
  std::set<Timestamp> found_;
};

Schema live_fields(Schema columns) {
  std::erase_if(columns, [](const Field& column) { return is_dropped(column); });
  return columns;
}

// Turns one snapshot's records of a period into a file, piece by piece.
class Encoder {
 public:
  Encoder(Runtime& runtime, const Schema& columns, const lsm::Snapshot& records, TimeRange period)
      : file_(live_fields(columns), row_group_bytes(runtime.memory())),
        // It keeps a file from ever having the contents of an earlier one, which the fence relies on.
        notes_{{"millrace.write", fmt::format("{:016x}", runtime.random())}},
        charge_(runtime.memory()) {
    file_.set_gap(runtime.random() % kGapBytesMax);
    std::ranges::move(records.scan({.time = period, .columns = live_columns(columns)}),
                      std::back_inserter(cursors_));
  }

  bool is_done() const { return is_done_; }
  uint64_t rows() const { return rows_; }
  size_t bytes_read() const { return bytes_read_; }

  // It stops reading once it has read `bytes_max`. The result may be empty.
  Bytes step(size_t bytes_max) {
    const size_t enough = bytes_read_ + bytes_max;
    Bytes piece;
    for (size_t reads = 0; reads < kStepReadsMax && bytes_read_ < enough && piece.empty() && !is_done_;) {
      if (std::optional<Bytes> next = file_.next()) {
        piece = std::move(*next);
      } else if (!cursors_.empty()) {
        read();
        ++reads;
      } else if (!notes_.empty()) {
        file_.finish(std::exchange(notes_, {}));
      } else {
        is_done_ = true;
      }
    }
    charge_.set(file_.memory_bytes());
    return piece;
  }

 private:
  void read() {
    std::optional<Batch> batch = cursors_.front()->next();
    if (!batch) return cursors_.pop_front();
    rows_ += batch->rows;
    bytes_read_ += batch->memory_bytes();
    file_.add(std::move(*batch));
  }

  Cursors cursors_;
  format::parquet::FileWriter file_;
  std::map<std::string, std::string> notes_;  // Until the last row.
  MemoryCharge charge_;
  uint64_t rows_ = 0;
  size_t bytes_read_ = 0;
  bool is_done_ = false;
};

bool has_changed(const Snapshot& snapshot, TimeRange period, uint32_t restated) {
  return std::ranges::any_of(snapshot.header.changes.after(restated), [&](const partition::Change& change) {
    return change.reaches({}) && change.alters_final(period);
  });
}

}  // namespace

LakeWriter::LakeWriter(const Surroundings& surroundings)
    : surroundings_(surroundings),
      runtime_(surroundings.router.runtime()),
      large_files_(runtime_, std::clamp<size_t>(runtime_.memory().limit_bytes() / kMemoryForEachLargeFile, 1,
                                                kFilesAtOnce)) {
  Rpc& rpc = surroundings.router.rpc();
  handlers_ = {rpc.serve<FindPeriods>(
                   [this](const Caller&, FindPeriods request) { return find_periods(std::move(request)); }),
               rpc.serve<WritePeriod>(
                   [this](const Caller&, WritePeriod request) { return write_period(std::move(request)); })};
}

Sender::Def LakeWriter::def_of(uint32_t publication) const {
  Sender::Def def = catalog::find(surroundings_.catalog.state()->publications, publication);
  if (def && catalog::lake_of(*def)) return def;
  throw Error(sqlstate::kUnavailable, "{} does not know the publication", surroundings_.router.rpc().self());
}

Task<FindPeriods::Reply> LakeWriter::find_periods(FindPeriods request) {
  const catalog::Lake lake = catalog::lake_of(*def_of(request.publication)).value();
  const uint32_t event_time = surroundings_.router.table(lake.table)->event_time;
  const partition::Views views = co_await surroundings_.partitions.read(
      lake.table, request.partitions, {.confirmed = true, .sealed_through = request.times.back().end});
  FindPeriods::Reply reply{.redirected = views.redirected};
  for (const Snapshot& snapshot : views.served) {
    reply.cutoff = std::max(reply.cutoff, snapshot.header.cutoff);
    for (const TimeRange times : request.times) {
      Cursors cursors;
      std::ranges::move(snapshot.records.scan({.time = times, .columns = {event_time}}),
                        std::back_inserter(cursors));
      const auto search = std::make_shared<PeriodSearch>(lake, std::move(cursors), std::move(reply.periods));
      while (!search->is_done()) co_await offload(runtime_, Priority::kScan, [search] { search->step(); });
      reply.periods = search->found();
    }
  }
  co_return reply;
}

Task<WritePeriod::Reply> LakeWriter::write_period(WritePeriod request) {
  const Sender::Def def = def_of(request.publication);
  const partition::TableId table = def->view;
  WritePeriod::Reply reply;
  const auto note_failure = [&](const Error& error) {
    reply.failure = Error(error.code(), "on {}: {}", surroundings_.router.rpc().self(), error.message());
  };
  std::optional<LakeFiles> files;
  std::vector<PartitionId> due;
  try {
    files.emplace(surroundings_.open_lake, *surroundings_.catalog.state(), *def);
    const partition::Views views = co_await surroundings_.partitions.read(
        table, request.partitions, {.confirmed = true, .sealed_through = request.sealed_through});
    reply.redirected = views.redirected;
    for (const Snapshot& snapshot : views.served) {
      if (!request.restated || has_changed(snapshot, request.period, *request.restated)) {
        due.push_back(snapshot.partition);
      } else {
        reply.done.insert(snapshot.partition);
      }
    }
  } catch (const Error& error) {
    note_failure(error);
  }
  if (due.empty()) co_return reply;

  std::erase_if(files_by_lake_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Semaphore> turns = files_by_lake_[def->id].lock();
  if (!turns) files_by_lake_[def->id] = turns = std::make_shared<Semaphore>(runtime_, kFilesAtOnce);
  try {
    co_await files->check_location();
    co_await for_each_index(runtime_, due.size(), kFilesAtOnce, [&](size_t i) -> Task<> {
      const Semaphore::Permit turn = co_await turns->acquire();
      co_await write_file(*files, table, request, due[i], reply);
    });
  } catch (const Error& error) {
    note_failure(error);
  }
  co_return reply;
}

Task<> LakeWriter::write_file(LakeFiles& files, partition::TableId table, const WritePeriod& request,
                              PartitionId partition, WritePeriod::Reply& reply) {
  // The snapshot comes second, so it is no older than any that the file has had.
  const std::unique_ptr<backup::Replacement> file =
      co_await files.replace_file(request.period.begin, partition);
  partition::Views views = co_await surroundings_.partitions.read(
      table, {partition}, {.confirmed = true, .sealed_through = request.sealed_through});
  std::ranges::copy(views.redirected, std::back_inserter(reply.redirected));
  if (views.served.empty()) co_return;
  const Snapshot& snapshot = views.served.front();
  if (snapshot.header.cutoff > request.period.begin) {
    reply.is_cut = true;
    reply.done.insert(partition);
    co_return;
  }
  const Schema columns = co_await columns_of(table, snapshot);
  Semaphore::Permit room;
  const auto encoder = std::make_shared<Encoder>(runtime_, columns, snapshot.records, request.period);
  views = {};  // Its cursors keep only the files that they have yet to read.
  while (!encoder->is_done()) {
    if (!room && encoder->bytes_read() >= kSmallFileBytesMax) room = co_await large_files_.acquire();
    const size_t bytes_max = room ? kStepBytes : kSmallFileBytesMax;
    Bytes piece = co_await offload(runtime_, Priority::kScan,
                                   [encoder, bytes_max] { return encoder->step(bytes_max); });
    if (!piece.empty()) co_await file->append(std::move(piece));
  }
  co_await file->commit();
  ++runtime_.metrics()["publication_files_total"];
  reply.rows += encoder->rows();
  reply.done.insert(partition);
}

// An earlier leader may have logged values of a column that this node has yet to hear of.
Task<Schema> LakeWriter::columns_of(partition::TableId table, const Snapshot& snapshot) {
  partition::Router& router = surroundings_.router;
  if (snapshot.header.epoch > router.table(table)->epoch && !co_await router.refresh())
    throw Error(sqlstate::kUnavailable, "the catalog does not tell the table's columns");
  co_return router.table(table)->schema;
}

}  // namespace millrace::publication
