#include "window/scan/pairing_cursor.h"

#include "lsm/parts.h"
#include "lsm/rows/keys.h"

namespace millrace::window {
namespace {

constexpr size_t kBatchRows = 16384;
constexpr Duration kLongSpan = kEndOfTime - Timestamp();

// What a cursor and its searches read.
struct Records {
  CursorChain scan(TimeRange time, std::vector<lsm::Bound> more = {}) const {
    more.insert(more.end(), bounds.begin(), bounds.end());
    return CursorChain(stored.scan({time, columns.read, std::move(more)}));
  }

  lsm::Snapshot stored;
  PairColumns columns;
  std::vector<lsm::Bound> bounds;  // Of the series alone, since nothing else may choose a predecessor.
  size_t rows_per_seek;
  std::atomic<uint64_t>& read_back;
};

// Finds the last records in `time` of some series that have none later. It goes back a stretch at a time.
class Lookback {
 public:
  Lookback(const Records& records, LastRecords& last, Rows series, TimeRange time)
      : records_(records),
        last_(last),
        series_(std::move(series)),
        left_(time),
        stretch_{time.end, time.end} {}

  // False once it is done.
  bool step() {
    if (const std::optional<Batch> batch = cursors_.next()) {
      records_.read_back += batch->rows;
      if (batch->rows > 0) last_.take_in(*batch, reads_all_ ? last_.number(*batch) : sought_among(*batch));
      return true;
    }
    if (reads_all_) last_.note_known(stretch_);
    std::erase_if(series_, [this](uint32_t series) { return last_.has_record(series); });
    if (series_.empty() || is_empty(left_)) return false;
    begin_stretch();
    return true;
  }

 private:
  // A stretch has at least the latest file, since part of one costs as much as all of it.
  void begin_stretch() {
    const std::vector<lsm::Part> parts = lsm::parts_of(records_.stored, left_);
    Timestamp begin = left_.begin;
    for (const lsm::Part& part : parts) begin = std::max(begin, part.extent.begin);
    stretch_ = {left_.end - std::clamp(gone_back_, left_.end - begin, left_.end - left_.begin), left_.end};
    gone_back_ += stretch_.end - stretch_.begin;
    left_.end = stretch_.begin;

    uint64_t rows = 0;
    for (const lsm::Part& part : parts) rows += part.extent.overlaps(stretch_) ? part.rows : 0;
    // Reading all series is paid for once, and seeking some is paid for by every scan that meets new ones.
    reads_all_ = stretch_.end == last_.known().begin &&
                 (last_.sought + series_.size()) * records_.rows_per_seek >= rows;
    if (reads_all_) {
      cursors_ = records_.scan(stretch_);
      return;
    }
    if (!std::exchange(has_sought_, true)) last_.sought += series_.size();
    cursors_ = records_.scan(stretch_, records_.columns.bounds_for(last_.series(series_)));
  }

  // Of other series, such a scan gives only some records.
  Rows sought_among(const Batch& batch) const {
    Rows numbers = last_.find(batch);
    for (uint32_t& number : numbers) {
      if (!std::ranges::binary_search(series_, number)) number = expr::GroupTable::kNoGroup;
    }
    return numbers;
  }

  const Records& records_;
  LastRecords& last_;
  Rows series_;  // In order.
  TimeRange left_;
  TimeRange stretch_;
  Duration gone_back_{};
  bool reads_all_ = false;
  bool has_sought_ = false;
  CursorChain cursors_;
};

// All the records from some time on, as far as they fit in memory.
class Chunk {
 public:
  Chunk(const Records& records, TimeRange time, size_t bytes_max)
      : columns_(records.columns),
        time_(time),
        bytes_max_(bytes_max),
        cursors_(records.scan(time)),
        rows_(columns_.types) {}

  // False once it has them all.
  bool step() {
    const std::optional<Batch> batch = cursors_.next(time_.end);
    if (!batch) return false;
    if (batch->rows == 0) return true;
    is_cut_ ? rows_.append(*batch, lsm::rows_within(columns_.times_of(*batch), time_)) : rows_.append(*batch);
    if (rows_.size() > 2 * rows_after_cut_ + 1 && rows_.memory_bytes() > bytes_max_) keep_earlier_half();
    return true;
  }

  TimeRange time() const { return time_; }
  bool is_cut() const { return is_cut_; }
  Batch records() const { return rows_.view(); }
  size_t memory_bytes() const { return rows_.memory_bytes(); }

 private:
  void keep_earlier_half() {
    const Batch all = rows_.view();
    std::vector<int64_t> times(columns_.times_of(all).begin(), columns_.times_of(all).end());
    const auto middle = times.begin() + std::ssize(times) / 2;
    std::ranges::nth_element(times, middle);
    time_.end = timestamp(std::max(*middle, *std::min_element(times.begin(), middle) + 1));
    is_cut_ = true;
    rows_ = BatchBuilder(columns_.types);
    rows_.append(all, lsm::rows_within(columns_.times_of(all), time_));
    rows_after_cut_ = rows_.size();
  }

  const PairColumns& columns_;
  TimeRange time_;
  size_t bytes_max_;
  CursorChain cursors_;
  BatchBuilder rows_;
  bool is_cut_ = false;
  size_t rows_after_cut_ = 0;
};

bool names_values(const lsm::Bound& bound) {
  return bound.among || (bound.low && bound.high && compare_values(*bound.low, 0, *bound.high, 0) == 0);
}

// The cache must have all series, so a scan that could use it does without unless it needs only a few.
Records records_for(const partition::Snapshot& view, const lsm::ScanSpec& spec, const Pairing& pairing) {
  Records records{view.records,
                  {*pairing.table, spec.columns},
                  spec.bounds,
                  pairing.rows_per_seek,
                  pairing.cache->records_read_back};
  const std::span series = std::span(records.columns.read).first(records.columns.series_size);
  std::erase_if(records.bounds, [&](const lsm::Bound& bound) {
    return std::ranges::count(series, bound.column) == 0 || (pairing.goes_on && !names_values(bound));
  });
  return records;
}

class PairingCursor final : public lsm::Cursor {
 public:
  PairingCursor(const partition::Snapshot& view, lsm::ScanSpec spec, Pairing pairing, size_t& bytes)
      : view_(view),
        pairing_(std::move(pairing)),
        records_(records_for(view, spec, pairing_)),
        time_(spec.time),
        extent_(spec.time),
        kind_{pairing_.table->id, view.partition, pairing_.reach, records_.columns.of_previous},
        is_cached_(pairing_.goes_on && records_.bounds.empty() && time_.end <= view.header.seal),
        bytes_(bytes) {
    Rows own;
    Rows previous;
    for (const uint32_t column : spec.columns)
      (column < kFirstPreviousColumn ? own : previous).push_back(column % kFirstPreviousColumn);
    own_places_ = places_in(records_.columns.read, own);
    previous_places_ = places_in(records_.columns.of_previous, previous);
  }

  TimeRange extent() const override { return extent_; }

  std::optional<Batch> next() override {
    Batch pairs;
    if (lookback_) {
      if (!lookback_->step()) lookback_.reset();
    } else if (given_ < predecessors_.size()) {
      pairs = give();
    } else if (step_ != nullptr) {
      (this->*step_)();
    } else {
      return std::nullopt;
    }
    bytes_ = (last_ ? last_->memory_bytes() : 0) + (chunk_ ? chunk_->memory_bytes() : 0) +
             (numbers_.size() + predecessors_.size()) * sizeof(uint32_t);
    return pairs;
  }

 private:
  // Each of these is a step, and says which comes next.

  void begin() {
    std::optional<LastRecordCache::Found> found;
    if (records_.bounds.empty()) found = pairing_.cache->find(kind_, view_, time_.begin, is_cached_);
    if (!found) {
      last_.emplace(records_.columns, pairing_.reach, time_.begin);
      step_ = &PairingCursor::begin_chunk;
      return;
    }
    last_ = std::move(found->records);
    last_->read_as(records_.columns);
    const Timestamp end = last_->known().end;
    lookback_.emplace(records_, *last_, last_->follow(found->changed, types_of(pairing_.table->schema)),
                      TimeRange{end - pairing_.reach, end});
    gap_ = records_.scan({end, time_.begin});
    step_ = &PairingCursor::read_gap;
  }

  // The time between the cache's end and the scan's beginning.
  void read_gap() {
    if (const std::optional<Batch> batch = gap_.next()) {
      if (batch->rows > 0) last_->take_in(*batch, last_->number(*batch));
      return;
    }
    last_->note_known({time_.begin, time_.begin});
    step_ = &PairingCursor::begin_chunk;
  }

  void begin_chunk() {
    if (chunk_) {
      const Duration length = chunk_->time().end - chunk_->time().begin;
      chunk_span_ = chunk_->is_cut() ? length : 2 * std::min(length, kLongSpan / 2);
    }
    chunk_.reset();
    numbers_ = predecessors_ = Rows();
    given_ = 0;
    const std::optional<TimeRange> left = records_.stored.extent({last_->known().end, time_.end});
    if (left || is_cached_) last_->tidy();
    if (!left) return end();
    chunk_.emplace(records_,
                   TimeRange{left->begin, left->begin + std::min(chunk_span_, left->end - left->begin)},
                   pairing_.chunk_bytes);
    step_ = &PairingCursor::read_chunk;
  }

  void read_chunk() {
    if (chunk_->step()) return;
    const Batch records = chunk_->records();
    numbers_ = last_->number(records);
    step_ = &PairingCursor::link;
    const Timestamp known_from = last_->known().begin;
    if (chunk_->time().begin - pairing_.reach >= known_from) return;
    const std::span<const int64_t> times = records_.columns.times_of(records);
    std::vector<bool> is_lacking(last_->series_count());
    int64_t earliest = micros(known_from);
    for (size_t row = 0; row < records.rows; ++row) {
      if (last_->has_record(numbers_[row])) continue;
      const int64_t from = times[row] - pairing_.reach.count();
      if (from >= micros(known_from)) continue;
      earliest = std::min(earliest, from);
      is_lacking[numbers_[row]] = true;
    }
    if (earliest == micros(known_from)) return;
    lookback_.emplace(records_, *last_,
                      rows_where(is_lacking.size(), [&](size_t one) { return is_lacking[one] == true; }),
                      TimeRange{timestamp(earliest), known_from});
  }

  void link() {
    predecessors_ = last_->link(chunk_->records(), numbers_);
    last_->note_known(extent_ = chunk_->time());
    step_ = &PairingCursor::begin_chunk;
  }

  void end() {
    last_->note_known({time_.end, time_.end});
    if (is_cached_) pairing_.cache->put(kind_, view_, std::move(*last_));
    last_.reset();
    step_ = nullptr;
  }

  Batch give() {
    const size_t begin = std::exchange(given_, std::min(given_ + kBatchRows, predecessors_.size()));
    Batch pairs = lsm::project(chunk_->records(), own_places_).slice(begin, given_);
    Batch previous = lsm::project(last_->rows(), previous_places_)
                         .take(RowSpan(predecessors_).subspan(begin, given_ - begin));
    std::ranges::move(previous.columns, std::back_inserter(pairs.columns));
    return pairs;
  }

  partition::Snapshot view_;
  Pairing pairing_;
  Records records_;
  TimeRange time_;
  TimeRange extent_;
  LastRecordCache::Kind kind_;
  bool is_cached_;  // Whether it takes the cache's records, and leaves its own.
  size_t& bytes_;
  Rows own_places_;
  Rows previous_places_;

  void (PairingCursor::*step_)() = &PairingCursor::begin;
  std::optional<LastRecords> last_;
  std::optional<Lookback> lookback_;  // It comes before the next step.
  CursorChain gap_;
  Duration chunk_span_ = kLongSpan;
  std::optional<Chunk> chunk_;
  Rows numbers_;       // Of the series of the chunk's records.
  Rows predecessors_;  // Of those records, in LastRecords::rows().
  size_t given_ = 0;
};

}  // namespace

std::unique_ptr<lsm::Cursor> scan_pairs(const partition::Snapshot& view, lsm::ScanSpec spec, Pairing pairing,
                                        size_t& bytes) {
  return std::make_unique<PairingCursor>(view, std::move(spec), std::move(pairing), bytes);
}

}  // namespace millrace::window
