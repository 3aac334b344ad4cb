#include "lsm/snapshot.h"

#include "lsm/keys.h"
#include "lsm/snapshot_state.h"

namespace millrace::lsm {
namespace {

// What the cursors of one scan share.
struct Scan {
  Shape shape;
  ScanSpec spec;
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

class SliceCursor final : public Cursor {
 public:
  SliceCursor(std::shared_ptr<const Scan> scan, SliceView slice, size_t first, TimeRange extent)
      : scan_(std::move(scan)), slice_(std::move(slice)), done_(first), extent_(extent) {}

  TimeRange extent() const override { return extent_; }

  std::optional<Batch> next() override {
    const PackedRows::View& rows = slice_.rows;
    while (done_ < rows.size()) {
      const size_t begin = std::exchange(done_, rows.chunk_end(done_));
      if (covers(scan_->spec.time, slice_.time)) return rows.read(scan_->spec.columns, begin, done_);
      const Rows selected = rows_within(rows.read(scan_->shape.time, begin, done_), extent_);
      if (selected.empty()) continue;
      Batch batch = rows.read(scan_->spec.columns, begin, done_);
      return selected.size() == batch.rows ? batch : batch.take(selected);
    }
    return std::nullopt;
  }

 private:
  std::shared_ptr<const Scan> scan_;
  SliceView slice_;
  size_t done_;
  TimeRange extent_;
};

class ComponentCursor final : public Cursor {
 public:
  ComponentCursor(std::shared_ptr<const Scan> scan, ComponentPtr component)
      : scan_(std::move(scan)),
        extent_(intersection(component->info.extent, spec().time)),
        reader_(std::move(component)) {}

  TimeRange extent() const override { return extent_; }

  std::optional<Batch> next() override {
    if (!reader_) return std::nullopt;
    if (!root_) root_ = reader_->root();
    if (page_ && !seek(*page_, block_)) page_ = nullptr;
    if (!page_) {
      if (!seek(*root_, page_number_)) {
        reader_.reset();  // Closes the file, since a query may hold thousands of finished cursors.
        return std::nullopt;
      }
      page_ = reader_->page(*root_, page_number_);
      ++page_number_;
      block_ = 0;
      if (!seek(*page_, block_)) return no_rows();
    }
    Batch batch = read_block();
    ++block_;
    return batch;
  }

  void narrow(Bound bound) override { narrowed_ = {std::move(bound)}; }

 private:
  const ScanSpec& spec() const { return scan_->spec; }

  bool seek(const Index& index, size_t& entry) const {
    for (; entry < index.size(); ++entry) {
      if (index.extent(entry, scan_->shape.time).overlaps(extent_) && index.may_match(entry, spec().bounds) &&
          index.may_match(entry, narrowed_))
        return true;
    }
    return false;
  }

  Batch no_rows() const {
    Batch batch;
    for (const uint32_t column : spec().columns) batch.columns.push_back({scan_->shape.types[column]});
    return batch;
  }

  Batch read_block() {
    const Shape& shape = scan_->shape;
    if (covers(extent_, page_->extent(block_, shape.time)))
      return reader_->read(*page_, block_, spec().columns, shape.types, spec().fields);
    std::vector<uint32_t> columns = spec().columns;
    const size_t time_at = std::ranges::find(columns, shape.time) - columns.begin();
    if (time_at == columns.size()) columns.push_back(shape.time);
    Batch batch = reader_->read(*page_, block_, columns, shape.types, spec().fields);
    const Rows selected = rows_within(batch.columns[time_at], extent_);
    batch.columns.resize(spec().columns.size());
    return batch.take(selected);
  }

  std::shared_ptr<const Scan> scan_;
  TimeRange extent_;
  std::vector<Bound> narrowed_;
  std::optional<ComponentReader> reader_;
  std::shared_ptr<const Index> root_;
  std::shared_ptr<const Index> page_;
  size_t page_number_ = 0;  // The next to consider.
  size_t block_ = 0;
};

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
  return position >= state_->positions_known_after &&
         std::ranges::none_of(*state_->components, [&](const ComponentPtr& component) {
           return component->info.last_position > position && component->info.extent.overlaps(time);
         });
}

std::vector<std::unique_ptr<Cursor>> Snapshot::scan(const ScanSpec& spec) const {
  std::vector<std::unique_ptr<Cursor>> cursors;
  if (state_->slices.empty() && state_->components->empty()) return cursors;
  if (std::ranges::any_of(spec.columns,
                          [this](uint32_t column) { return column >= state_->shape.types.size(); })) {
    throw Error(sqlstate::kUnavailable, "a new column has not reached every partition yet");
  }
  invariant(!spec.after || can_scan_after(*spec.after, spec.time), "the rows after a position are in memory");
  const TimeRange time = intersection(spec.time, {state_->cutoff});
  const auto scan = std::make_shared<Scan>(Scan{state_->shape, spec});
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

}  // namespace millrace::lsm
