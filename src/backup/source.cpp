#include "backup/source.h"

#include <numeric>

#include "partition/replica/aside.h"

namespace millrace::backup {
namespace {

constexpr size_t kChunkBytes = size_t{4} << 20;
constexpr int kStepsPerChunkMax = 64;
// A reading pins files, so one whose caller has gone is not kept long.
constexpr Duration kRestMax = 60s;

}  // namespace

// Used on one worker at a time.
class Source::Reading {
 public:
  Reading(const partition::TableDef& table, uint32_t columns, const partition::Snapshot& view,
          size_t bytes_max)
      : header_(view.header) {
    if (columns != table.schema.size()) {
      throw Error(sqlstate::kCancelled, "table {} was altered during the backup", table.name);
    }
    lsm::ScanSpec spec{.time = {.begin = header_.cutoff}, .columns = std::vector<uint32_t>(columns)};
    std::iota(spec.columns.begin(), spec.columns.end(), 0);
    cursors_ = view.records.scan(spec);
    // One from before 0.4.0 does not say which columns it was sent with, and a restore takes it for all.
    cursors_.push_back(std::make_unique<partition::AsideReader>(table, view, bytes_max,
                                                                partition::AsideReader::OpenFields::kMoved));
  }

  ReadChunk::Reply next_chunk() {
    ReadChunk::Reply chunk{.header = header_, .aside = at_aside()};
    Buffer batches;
    for (int step = 0; step < kStepsPerChunkMax && batches.size() < kChunkBytes; ++step) {
      const std::optional<Batch> batch = cursors_[next_]->next();
      if (!batch) {
        cursors_[next_++].reset();
        if (chunk.aside || at_aside()) break;
      } else if (batch->rows > 0) {
        batch->encode(batches);
        chunk.rows += batch->rows;
      }
    }
    chunk.batches = batches.share();
    chunk.last = next_ == cursors_.size();
    return chunk;
  }

 private:
  bool at_aside() const { return next_ + 1 == cursors_.size(); }

  partition::PartitionState header_;
  std::vector<std::unique_ptr<lsm::Cursor>> cursors_;
  size_t next_ = 0;
};

Source::Source(partition::Router& router, partition::Host& partitions)
    : router_(router),
      partitions_(partitions),
      serving_(router.rpc().serve<ReadChunk>(std::bind_front(&Source::read, this))) {}

Task<ReadChunk::Reply> Source::read(Caller caller, ReadChunk request) {
  std::shared_ptr<Reading> reading;
  if (request.step == 0) {
    const partition::Views views =
        co_await partitions_.read(request.table, {request.partition}, request.level);
    if (views.served.empty()) co_return ReadChunk::Reply{.redirected = views.redirected};
    reading = std::make_shared<Reading>(*router_.table(request.table), request.columns, views.served.front(),
                                        router_.runtime().memory().limit_bytes() / 32);
  } else if (const auto found = resting_.extract(request.reading);
             found && found.mapped().next_step == request.step) {
    reading = found.mapped().reading;
  } else {
    throw Error(sqlstate::kUnavailable, "the reading of partition {} was interrupted", request.partition);
  }

  Runtime& runtime = router_.runtime();
  ReadChunk::Reply chunk =
      co_await offload(runtime, Priority::kScan, [reading] { return reading->next_chunk(); });
  if (!chunk.last) {
    resting_[request.reading] = {
        reading, request.step + 1,
        lapse_after(runtime, caller.address, kRestMax, [this, id = request.reading] { resting_.erase(id); })};
  }
  co_return chunk;
}

}  // namespace millrace::backup
