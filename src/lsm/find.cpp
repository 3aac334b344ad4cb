// Searching components for keys.
#include "lsm/keys.h"
#include "lsm/snapshot_state.h"

namespace millrace::lsm {
namespace {

// Looks up keys in one component. They come in order, so each page and block is read once.
class Search {
 public:
  Search(const ComponentPtr& component, std::span<const uint32_t> order)
      : reader_(component), order_(order) {}

  // `key` is a row of both `keys` and `records`, and within the component's range of keys.
  Verdict look_up(const Batch& keys, const Batch& records, size_t key, Timestamp time) {
    if (!root_) root_ = reader_.root();
    const size_t page_number = count_through(root_->first_keys, keys, key) - 1;
    if (!page_ || page_number != page_number_) {
      page_ = reader_.page(*root_, page_number);
      page_number_ = page_number;
      block_.reset();
    }
    const size_t block = count_through(page_->first_keys, keys, key) - 1;
    if (!page_->extent(block, order_.back()).contains(time)) return Verdict::kAbsent;
    if (block != block_) {
      block_ = block;
      block_keys_ = {.rows = page_->rows[block]};
      for (const uint32_t column : order_)
        block_keys_.columns.push_back(*reader_.read_cached(*page_, block, column));
      block_records_.reset();
    }
    const size_t row = count_through(block_keys_, keys, key) - 1;
    if (compare_keys(block_keys_, row, keys, key) != 0) return Verdict::kAbsent;
    return compare_records(records, key, block_records(), row);
  }

 private:
  const Batch& block_records() {
    if (block_records_) return *block_records_;
    Batch records{.rows = block_keys_.rows};
    for (uint32_t column = 0; column < page_->zones.columns.size(); ++column) {
      records.columns.push_back(*reader_.read_cached(*page_, *block_, column));
    }
    return block_records_.emplace(std::move(records));
  }

  ComponentReader reader_;
  std::span<const uint32_t> order_;
  std::shared_ptr<const Index> root_;
  std::shared_ptr<const Index> page_;
  size_t page_number_ = 0;
  std::optional<size_t> block_;
  Batch block_keys_;
  std::optional<Batch> block_records_;
};

}  // namespace

std::vector<Verdict> Snapshot::find(const Batch& batch, RowSpan rows) const {
  std::vector<Verdict> verdicts(rows.size(), Verdict::kAbsent);
  if (state_->components->empty()) return verdicts;
  const std::vector<uint32_t> order = state_->shape.order();
  const Batch given = batch.take(rows);
  const Rows places = sorted_by(given, order);
  const Batch records = given.take(places);
  const Batch keys = project(records, order);
  const Column& times = keys.columns.back();
  const TimeRange extent = extent_of(times);

  for (const ComponentPtr& component : *state_->components) {
    const ComponentInfo& info = component->info;
    if (!info.extent.overlaps(extent)) continue;
    const auto key_range = from_bytes<Batch>(Bytes(nullptr, info.key_range));
    size_t first = count_through(keys, key_range, 0);
    while (first > 0 && compare_keys(keys, first - 1, key_range, 0) == 0) --first;
    Search search(component, order);
    for (const uint32_t offset :
         rows_within(times.slice(first, count_through(keys, key_range, 1)), info.extent)) {
      const size_t key = first + offset;
      Verdict& verdict = verdicts[places[key]];
      if (verdict == Verdict::kAbsent)
        verdict = search.look_up(keys, records, key, timestamp(times.as<int64_t>()[key]));
    }
  }
  return verdicts;
}

}  // namespace millrace::lsm
