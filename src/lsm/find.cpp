// Searching components for keys.
#include "lsm/keys.h"
#include "lsm/snapshot_state.h"

namespace millrace::lsm {
namespace {

// The rows that are sought, in key order.
struct Sought {
  const Batch& records;
  Rows places;  // In `records`.
  Batch keys;
  std::vector<Verdict>& verdicts;  // By place.
};

// Joins sought keys with one component's. Both are in order, so each page and block is read once.
class Search {
 public:
  Search(const ComponentPtr& component, std::span<const uint32_t> order, const Sought& sought)
      : reader_(component), order_(order), sought_(sought) {}

  // The keys are within the component's range.
  void run(RowSpan keys) {
    while (!keys.empty()) {
      const std::optional<size_t> next_row = look_up(keys.front());
      keys = keys.subspan(1);
      if (!next_row || *next_row == block_keys_.rows) continue;
      // A load of history seeks long runs of keys that all fall into one gap.
      const auto in_gap = [&](uint32_t key) {
        return compare_keys(sought_.keys, key, block_keys_, *next_row) < 0;
      };
      if (!keys.empty() && in_gap(keys.front()))
        keys = {std::ranges::partition_point(keys, in_gap), keys.end()};
    }
  }

 private:
  // If the key is absent from a block that had to be read, returns the row after where it would be.
  std::optional<size_t> look_up(size_t key) {
    const uint32_t place = sought_.places[key];
    if (sought_.verdicts[place] != Verdict::kAbsent || !seek_block(key)) return std::nullopt;
    const size_t row = count_through(block_keys_, sought_.keys, key) - 1;
    if (compare_keys(block_keys_, row, sought_.keys, key) != 0) return row + 1;
    if (!block_records_) block_records_ = read_block(consecutive(page_->zones.columns.size()));
    sought_.verdicts[place] = compare_records(sought_.records, place, *block_records_, row);
    return std::nullopt;
  }

  // False if the index rules the key out.
  bool seek_block(size_t key) {
    if (!root_) root_ = reader_.root();
    const size_t page_number = count_through(root_->first_keys, sought_.keys, key) - 1;
    if (!page_ || page_number != page_number_) {
      page_ = reader_.page(*root_, page_number);
      page_number_ = page_number;
      block_.reset();
    }
    const size_t block = count_through(page_->first_keys, sought_.keys, key) - 1;
    if (block == block_) return true;
    const Timestamp time = timestamp(sought_.keys.columns.back().as<int64_t>()[key]);
    if (!page_->extent(block, order_.back()).contains(time)) return false;
    block_ = block;
    block_keys_ = read_block(order_);
    block_records_.reset();
    return true;
  }

  Batch read_block(std::span<const uint32_t> columns) {
    Batch batch{.rows = page_->rows[*block_]};
    for (const uint32_t column : columns)
      batch.columns.push_back(*reader_.read_cached(*page_, *block_, column));
    return batch;
  }

  ComponentReader reader_;
  std::span<const uint32_t> order_;
  const Sought& sought_;
  std::shared_ptr<const Index> root_;
  std::shared_ptr<const Index> page_;
  size_t page_number_ = 0;
  std::optional<size_t> block_;
  Batch block_keys_;
  std::optional<Batch> block_records_;
};

// The sorted `keys` that are within the component's ranges of key and time.
Rows keys_in_range(const Batch& keys, const ComponentInfo& info) {
  const auto range = from_bytes<Batch>(Bytes(nullptr, info.key_range));
  size_t first = count_through(keys, range, 0);
  while (first > 0 && compare_keys(keys, first - 1, range, 0) == 0) --first;
  Rows rows = rows_within(keys.columns.back().slice(first, count_through(keys, range, 1)), info.extent);
  for (uint32_t& row : rows) row += first;
  return rows;
}

}  // namespace

std::vector<Verdict> Snapshot::find(const Batch& batch) const {
  std::vector<Verdict> verdicts(batch.rows, Verdict::kAbsent);
  if (state_->components->empty()) return verdicts;
  const std::vector<uint32_t> order = state_->shape.order();
  const TimeRange extent = extent_of(batch.columns[state_->shape.time]);
  std::optional<Sought> sought;
  for (const ComponentPtr& component : *state_->components) {
    if (!component->info.extent.overlaps(extent)) continue;
    if (!sought) {
      const Rows places = sorted_by(batch, order);
      sought.emplace(Sought{batch, places, project(batch, order).take(places), verdicts});
    }
    Search(component, order, *sought).run(keys_in_range(sought->keys, component->info));
  }
  return verdicts;
}

}  // namespace millrace::lsm
