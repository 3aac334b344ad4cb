#include "lsm/snapshot.h"

#include "lsm/parts.h"
#include "lsm/read/block_filter.h"
#include "lsm/read/snapshot_state.h"
#include "lsm/read/summary_reader.h"
#include "lsm/rows/keys.h"

namespace millrace::lsm {
namespace {

constexpr int kHitsNeeded = 3;
// A column is prefetched if so many blocks of a page were read, and one in so many of those needed it.
constexpr size_t kPrefetchedBlocksMin = 8;
constexpr size_t kPrefetchedShare = 3;
// More than a block takes as it was stored. One is read in parts only if many columns have been added since.
constexpr size_t kBatchBytesMax = size_t{4} << 20;

size_t batch_rows_max(const Shape& shape, const ScanSpec& spec) {
  size_t row_bytes = 1;
  for (const uint32_t column : spec.columns) row_bytes += shape.types[column].width();
  return kBatchBytesMax / row_bytes + 1;
}

void check_columns(const Shape& shape, const ScanSpec& spec) {
  if (std::ranges::any_of(spec.columns, [&](uint32_t column) { return column >= shape.types.size(); }))
    throw Error(sqlstate::kUnavailable, "a new column has not reached every partition yet");
}

// What the cursors of one scan share.
struct Scan {
  Shape shape;
  ScanSpec spec;
  Tombstones tombstones;
  size_t rows_max = batch_rows_max(shape, spec);
  Sieve sieve;
};

// Covers the times in `within` of the slice's rows from `first` on.
TimeRange extent_within(const SliceView& slice, size_t first, uint32_t time_column, TimeRange within) {
  if (!slice.has_strays()) return intersection(slice.time, within);
  TimeRange extent = kNoTime;
  for (size_t end; first < slice.size(); first = end) {
    end = slice.rows.chunk_end(first);
    extent = hull(extent, extent_of(slice.rows.read(time_column, first, end), within));
  }
  return extent;
}

template <class T>
bool has_any(const Column& values, const Column& wanted) {
  return std::ranges::any_of(wanted.as<T>(), [all = values.as<T>()](T one) {
    return vectorized([all, one] {
      T found = 0;
      for (const T value : all) found |= value == one;
      return found != 0;
    });
  });
}

class SievingCursor : public Cursor, protected Block {
 public:
  SievingCursor(std::shared_ptr<const Scan> scan, TimeRange extent)
      : scan_(std::move(scan)), extent_(extent), block_filter_(scan_->shape, scan_->spec, scan_->sieve) {}

  TimeRange extent() const final { return extent_; }
  void narrow(Bound bound) final { block_filter_.narrow(std::move(bound)); }

 protected:
  virtual Column read_stored(uint32_t column, const FieldPick* pick, size_t begin, size_t end) = 0;

  Column read(uint32_t column, const FieldPick* pick, size_t begin, size_t end) final {
    Column values = read_stored(column, pick, begin, end);
    if (blank_rows_.empty() || column < rules().shape().blanked_from) return values;
    return with_nulls_at(std::move(values), blank_rows_, begin);
  }

  const ErasureRules& rules() const { return *scan_->tombstones.recent->rules; }

  std::shared_ptr<const Scan> scan_;
  TimeRange extent_;
  BlockFilter block_filter_;
  Rows blank_rows_;  // Of those that are being read.
};

class SliceCursor final : public SievingCursor {
 public:
  SliceCursor(std::shared_ptr<const Scan> scan, SliceView slice, size_t first, TimeRange extent)
      : SievingCursor(std::move(scan), extent), slice_(std::move(slice)), end_(first) {
    const TombstoneView& tombstones = *scan_->tombstones.recent;
    may_be_hidden_ =
        (tombstones.extent.overlaps(extent) || rules().may_cover(extent)) &&
        tombstones.last_within(extent) > tombstones.earlier_positions + slice_.position_of(first);
  }

  void keep_to(const Part& part) {
    end_ = slice_.size() * part.number / part.count;
    stop_ = slice_.size() * (part.number + 1) / part.count;
  }

  std::optional<Batch> next() override {
    if (end_ == stop_) return std::nullopt;
    begin_ = std::exchange(end_, std::min({slice_.rows.chunk_end(end_), end_ + scan_->rows_max, stop_}));
    if (end_ < stop_) prefetch_next();
    if (lacks_wanted_keys()) {
      had_rows_ = false;
      return block_filter_.no_rows();
    }
    if (rules().blanks())
      blank_rows_ = rules().among([this](uint32_t column) { return slice_.rows.read(column, begin_, end_); });
    Batch batch = block_filter_.read(*this, slice_.time);
    had_rows_ = batch.rows > 0;
    return batch;
  }

 private:
  // Stands in for a component's index, for a scan of a few series. Few chunks have any of those.
  bool lacks_wanted_keys() const {
    constexpr size_t kValuesMax = 8;
    return std::ranges::any_of(block_filter_.bounds(), [this](const Bound& bound) {
      if (!bound.among || bound.among->size() > kValuesMax || bound.column >= slice_.rows.column_count())
        return false;
      const Layout layout = bound.among->type.layout();
      if (layout != Layout::kInt32 && layout != Layout::kInt64) return false;
      const Column values = slice_.rows.read(bound.column, begin_, end_);
      return layout == Layout::kInt32 ? !has_any<int32_t>(values, *bound.among)
                                      : !has_any<int64_t>(values, *bound.among);
    });
  }

  // Rows in memory are seldom in the processor's cache.
  void prefetch_next() const {
    for (const Bound& bound : block_filter_.bounds()) slice_.rows.prefetch(bound.column, end_);
    for (const uint32_t column : scan_->spec.columns) {
      if (had_rows_ && !block_filter_.sifts(column)) slice_.rows.prefetch(column, end_);
    }
  }

  size_t size() const override { return end_ - begin_; }

  Column read_stored(uint32_t column, const FieldPick* pick, size_t begin, size_t end) override {
    const Column values = slice_.rows.read(column, begin_ + begin, begin_ + end);
    return pick != nullptr ? pick->from(values) : values;
  }

  Rows hidden() override {
    if (!may_be_hidden_) return {};
    if (!hidden_) hidden_.emplace(scan_->tombstones.recent, scan_->shape, slice_, extent_);
    Rows rows = hidden_->among(slice_, begin_, end_);
    for (uint32_t& row : rows) row -= begin_;
    return rows;
  }

  SliceView slice_;
  bool may_be_hidden_ = false;
  std::optional<HiddenInSlice> hidden_;
  bool had_rows_ = false;  // The last chunk.
  size_t begin_ = 0;
  size_t end_;
  size_t stop_ = slice_.size();
};

class ComponentCursor final : public SievingCursor {
 public:
  ComponentCursor(const std::shared_ptr<const Scan>& scan, ComponentPtr component)
      : SievingCursor(scan, intersection(component->info.extent, scan->spec.time)),
        may_be_hidden_(scan->tombstones.may_hide(component->info)),
        reader_(std::move(component)),
        hits_needed_(scan->spec.bounds.empty() ? 0 : kHitsNeeded) {}

  void keep_to(const Part& part) { fraction_ = {part.number, part.count}; }

  bool has_summary() const override { return reader_ && reader_->info().has_summary(); }

  std::optional<Batch> next_summaries(const SummarySpec& spec) override {
    if (!root_ && !rules().blanks()) {
      read_root();
      SummaryReader::Scope scope{extent_};
      for (size_t page = page_number_; seek(*root_, page, page_end_); ++page) scope.pages.push_back(page);
      if (may_be_hidden_)
        scope.hides_rows = [this](size_t page, size_t block) { return !hidden_in(page, block).empty(); };
      summaries_ = std::make_unique<SummaryReader>(*reader_, scan_->shape, spec, std::move(scope));
    }
    return summaries_ ? summaries_->next() : std::nullopt;
  }

  std::optional<Batch> next() override {
    if (!reader_) return std::nullopt;
    if (!root_) read_root();
    if (!ruled_out_) rule_out_blocks();
    if (page_ && end_ < page_->rows[block_]) return read_from(end_);
    if (page_ && !seek(*page_, ++block_, page_->size())) page_ = nullptr;
    if (!page_) {
      if (!seek(*root_, page_number_, page_end_)) {
        reader_.reset();  // Closes the file, since a query may hold thousands of finished cursors.
        hidden_.reset();
        summaries_.reset();
        return std::nullopt;
      }
      page_ = reader_->page(*root_, page_number_++);
      prefetch_next_page();
      block_ = stretch_end_ = 0;
      if (!seek(*page_, block_, page_->size())) {
        page_ = nullptr;
        return block_filter_.no_rows();
      }
    }
    if (stretch_end_ <= block_) {
      for (stretch_end_ = block_ + 1; stretch_end_ < page_->size() && may_match(*page_, stretch_end_);)
        ++stretch_end_;
    }
    return read_from(0);
  }

 private:
  void read_root() {
    root_ = reader_->root();
    const auto [number, count] = fraction_;
    page_number_ = root_->size() * number / count;
    page_end_ = root_->size() * (number + 1) / count;
  }

  void rule_out_blocks() {
    SummaryReader::Scope scope{reader_->info().extent};
    for (size_t page = page_number_; has_summary() && seek(*root_, page, page_end_); ++page)
      scope.pages.push_back(page);
    ruled_out_ = SummaryReader::blocks_outside(*reader_, scan_->shape, scan_->spec.bounds, std::move(scope));
  }

  // The disk then works while this page is read. The next one probably needs what most blocks lately have.
  void prefetch_next_page() {
    const std::map<uint32_t, size_t> reads = std::exchange(reads_by_column_, {});
    const size_t blocks = std::exchange(blocks_read_, 0);
    size_t number = page_number_;
    if (!seek(*root_, number, page_end_)) return;
    if (blocks < kPrefetchedBlocksMin || !ruled_out_->empty())
      return reader_->prefetch(root_->locations[number]);
    const std::shared_ptr<const Index> page = reader_->page(*root_, number);
    for (size_t begin = 0, end; begin < page->size(); begin = end + 1) {
      for (end = begin; end < page->size() && is_of_interest(*page, end);) ++end;
      for (const auto [column, count] : reads) {
        if (count * kPrefetchedShare >= blocks) reader_->prefetch(*page, begin, end, column);
      }
    }
    if (seek(*root_, ++number, page_end_)) reader_->prefetch(root_->locations[number]);
  }

  Batch read_from(size_t row) {
    ++blocks_read_;
    begin_ = row;
    end_ = std::min<size_t>(page_->rows[block_], row + scan_->rows_max);
    if (may_be_hidden_ && rules().blanks())
      blank_rows_ = being_read(hidden_rows().erased_in(*reader_, scan_->shape, *page_, block_));
    Batch batch = block_filter_.read(*this, page_->extent(block_, scan_->shape.time));
    hits_needed_ = batch.rows == 0 ? kHitsNeeded : std::max(hits_needed_ - 1, 0);
    return batch;
  }

  bool may_match(const Index& index, size_t entry) const {
    if (summaries_ && (&index == root_.get() ? summaries_->has_answered(entry)
                                             : summaries_->has_answered(page_number_ - 1, entry)))
      return false;
    if (ruled_out_ &&
        (&index == root_.get() ? ruled_out_->has(entry) : ruled_out_->has(page_number_ - 1, entry)))
      return false;
    return is_of_interest(index, entry);
  }

  bool is_of_interest(const Index& index, size_t entry) const {
    return index.extent(entry, scan_->shape.time).overlaps(extent_) &&
           index.may_match(entry, block_filter_.bounds());
  }

  bool seek(const Index& index, size_t& entry, size_t end) const {
    while (entry < end && !may_match(index, entry)) ++entry;
    return entry < end;
  }

  size_t size() const override { return end_ - begin_; }

  Column read_stored(uint32_t column, const FieldPick* pick, size_t begin, size_t end) override {
    if (column >= page_->zones.columns.size())
      return Column::all_null(pick != nullptr ? pick->type() : scan_->shape.types[column], end - begin);
    begin += begin_;
    end += begin_;
    reader_->read_ahead_to(block_filter_.sifts(column) || hits_needed_ == 0 ? stretch_end_ : 0);
    if (pick != nullptr) return reader_->read_field(*page_, block_, column, *pick).slice(begin, end);
    ++reads_by_column_[column];
    return reader_->open(*page_, block_, column, scan_->shape.types[column]).slice(begin, end);
  }

  bool is_sorted_by(uint32_t column) const override { return column == first_sort_column_; }

  HiddenInComponent& hidden_rows() {
    return hidden_ ? *hidden_ : hidden_.emplace(scan_->tombstones, reader_->info());
  }

  Rows hidden_in(size_t page, size_t block) {
    reader_->read_ahead_to(0);
    return hidden_rows().in_block(*reader_, scan_->shape, page, block);
  }

  Rows hidden() override {
    if (!may_be_hidden_) return {};
    return being_read(hidden_in(page_number_ - 1, block_));
  }

  Rows being_read(Rows rows) const {
    std::erase_if(rows, [this](uint32_t row) { return row < begin_ || row >= end_; });
    for (uint32_t& row : rows) row -= begin_;
    return rows;
  }

  bool may_be_hidden_;
  uint32_t first_sort_column_ = scan_->shape.order().front();
  std::optional<HiddenInComponent> hidden_;
  std::optional<ComponentReader> reader_;
  std::unique_ptr<SummaryReader> summaries_;
  std::optional<BlockSet> ruled_out_;
  std::shared_ptr<const Index> root_;
  std::shared_ptr<const Index> page_;
  size_t page_number_ = 0;  // The next to consider.
  size_t page_end_ = 0;
  std::pair<size_t, size_t> fraction_{0, 1};  // As in Part.
  size_t block_ = 0;
  size_t begin_ = 0;  // The rows of that block which are being read.
  size_t end_ = 0;
  size_t stretch_end_ = 0;  // The index rules out no block from `block_` up to this.
  // Other columns than those that are sifted are read ahead once this many more blocks have had rows of
  // interest.
  int hits_needed_;
  size_t blocks_read_ = 0;  // Of this page.
  std::map<uint32_t, size_t> reads_by_column_;
};

// Whether ScanSpec::after may be used. It says nothing of earlier rows.
bool is_in_memory_after(const Snapshot& snapshot, Position position, TimeRange time) {
  const Snapshot::State& state = snapshot.state();
  return position >= state.positions_known_after &&
         std::ranges::none_of(*state.components, [&](const ComponentPtr& component) {
           return component->info.last_position > position && component->info.extent.overlaps(time);
         });
}

}  // namespace

Snapshot::Snapshot() : state_(std::make_shared<State>()) {}

Position Snapshot::position() const { return state_->position; }

uint64_t Snapshot::generation() const { return state_->generation; }

std::optional<TimeRange> Snapshot::extent(TimeRange within) const {
  within.begin = std::max(within.begin, state_->cutoff);
  TimeRange all = kNoTime;
  const auto include = [&all](TimeRange part) { all = is_empty(part) ? all : hull(all, part); };
  for (const SliceView& slice : state_->slices) include(extent_within(slice, 0, state_->shape.time, within));
  for (const ComponentPtr& component : *state_->components)
    include(intersection(component->info.extent, within));
  return is_empty(all) ? std::nullopt : std::optional(all);
}

bool Snapshot::can_scan_after(Position position, TimeRange time) const {
  return is_in_memory_after(*this, position, time) &&
         last_tombstone(time) <= state_->tombstones.recent->earlier_positions + position;
}

uint64_t Snapshot::last_tombstone(TimeRange time) const {
  return state_->tombstones.recent->last_within(time);
}

std::vector<std::unique_ptr<Cursor>> Snapshot::scan(const ScanSpec& spec) const {
  std::vector<std::unique_ptr<Cursor>> cursors;
  if (state_->slices.empty() && state_->components->empty()) return cursors;
  check_columns(state_->shape, spec);
  invariant(!spec.after || is_in_memory_after(*this, *spec.after, spec.time),
            "the rows after a position are in memory");
  const TimeRange time = intersection(spec.time, {state_->cutoff});
  const auto scan = std::make_shared<Scan>(Scan{state_->shape, spec, state_->tombstones});
  scan->spec.time = time;

  for (const SliceView& slice : state_->slices) {
    const size_t first = spec.after ? slice.first_after(*spec.after) : 0;
    if (first == slice.size() || !slice.time.overlaps(time)) continue;
    const TimeRange extent = extent_within(slice, first, state_->shape.time, time);
    if (is_empty(extent)) continue;

    cursors.push_back(std::make_unique<SliceCursor>(scan, slice, first, extent));
  }
  if (!spec.after) {
    for (const ComponentPtr& component : *state_->components) {
      if (!is_empty(intersection(component->info.extent, time)))
        cursors.push_back(std::make_unique<ComponentCursor>(scan, component));
    }
  }
  std::ranges::sort(cursors, {}, [](const auto& cursor) { return cursor->extent(); });
  return cursors;
}

struct Part::Source {
  std::shared_ptr<const Scan> scan;  // Without its spec.
  ComponentPtr component;
  std::optional<SliceView> slice;
};

std::vector<Part> parts_of(const Snapshot& snapshot, TimeRange time) {
  const Snapshot::State& state = snapshot.state();
  time = intersection(time, {state.cutoff});
  const auto scan = std::make_shared<Scan>(Scan{state.shape, {}, state.tombstones});
  std::vector<Part> parts;
  for (const SliceView& slice : state.slices) {
    if (slice.size() == 0 || !slice.time.overlaps(time)) continue;
    const TimeRange extent = extent_within(slice, 0, state.shape.time, time);
    if (is_empty(extent)) continue;
    parts.push_back({.source = {std::make_shared<Part::Source>(scan, nullptr, slice)},
                     .in_memory = true,
                     .extent = extent,
                     .rows = slice.size()});
  }
  for (const ComponentPtr& component : *state.components) {
    const ComponentInfo& info = component->info;
    const TimeRange extent = intersection(info.extent, time);
    if (is_empty(extent)) continue;
    parts.push_back(
        {.source = {std::make_shared<Part::Source>(scan, component)},
         .identity = state.tombstones.may_hide(info) ? std::nullopt : std::optional(info.identity),
         .extent = extent,
         .rows = info.rows});
  }
  return parts;
}

Copies copies_in(const Snapshot& snapshot) {
  const auto scan = std::make_shared<Scan>(Scan{.shape = snapshot.state().shape});
  Copies copies;
  for (const ComponentPtr& component : *snapshot.state().components) {
    if (!component->failed_check)
      copies[component->info.identity] = {std::make_shared<Part::Source>(scan, component)};
  }
  return copies;
}

std::vector<std::unique_ptr<Cursor>> scan_parts(ScanSpec spec, std::span<const Part> parts, Sieve sieve) {
  std::vector<std::unique_ptr<Cursor>> cursors;
  if (parts.empty()) return cursors;
  const auto scan = std::make_shared<Scan>(*parts.front().source.value->scan);
  check_columns(scan->shape, spec);
  spec.time = kNoTime;
  for (const Part& part : parts) spec.time = hull(spec.time, part.extent);
  scan->rows_max = batch_rows_max(scan->shape, spec);
  scan->spec = std::move(spec);
  scan->sieve = std::move(sieve);
  for (const Part& part : parts) {
    const auto add = [&](auto cursor) {
      cursor->keep_to(part);
      cursors.push_back(std::move(cursor));
    };
    const Part::Source& source = *part.source.value;
    source.slice ? add(std::make_unique<SliceCursor>(scan, *source.slice, 0, part.extent))
                 : add(std::make_unique<ComponentCursor>(scan, source.component));
  }
  return cursors;
}

void discount_summarized(std::span<Part> parts, const SummarySpec& spec) {
  std::optional<double> share;
  for (Part& part : parts) {
    const auto& [scan, component, slice] = *part.source.value;
    if (!part.identity || !component->info.has_summary() || part.extent != component->info.extent) continue;
    if (!share) {
      ComponentReader reader(component);
      share = SummaryReader(reader, scan->shape, spec, {part.extent, consecutive(reader.root()->size())})
                  .share_of_work();
    }
    part.rows =
        std::min(part.rows, static_cast<uint64_t>(static_cast<double>(component->info.rows) * *share) + 1);
  }
}

std::vector<Column> dividing_keys(const Part& component, size_t count) {
  ComponentReader reader(component.source.value->component);
  const std::shared_ptr<const Index> root = reader.root();
  std::vector<Column> keys;
  for (size_t i = 1; i < count; ++i) {
    uint64_t row = reader.info().rows * i / count;
    const auto entry_of_row = [&row](const Index& index) {
      size_t entry = 0;
      while (entry + 1 < index.size() && row >= index.rows[entry]) row -= index.rows[entry++];
      return entry;
    };
    const std::shared_ptr<const Index> page = reader.page(*root, entry_of_row(*root));
    const size_t block = entry_of_row(*page);
    keys.push_back(page->first_keys.columns.front().slice(block, block + 1));
  }
  return keys;
}

}  // namespace millrace::lsm
