// Searching components for keys.
#include "lsm/keys.h"
#include "lsm/snapshot_state.h"

namespace millrace::lsm {
namespace {

// The rows that are sought, in key order.
struct Sought {
  const Shape& shape;
  const Batch& records;
  Rows places;  // In `records`.
  Batch keys;
  std::vector<Verdict>& verdicts;  // By place.
};

// How many of the first `count` numbers `holds` for, given that they come first. Quick if they are few.
size_t gallop(size_t count, auto holds) {
  size_t low = 0;
  size_t step = 1;
  for (; low + step <= count && holds(low + step - 1); step *= 2) low += step;
  for (size_t high = std::min(low + step - 1, count); low < high;) {
    const size_t middle = (low + high) / 2;
    holds(middle) ? low = middle + 1 : high = middle;
  }
  return low;
}

// Joins sought keys with one component's. Both are in order, so each page and block is read once.
class Search {
 public:
  Search(const ComponentPtr& component, std::span<const uint32_t> order, const Sought& sought)
      : reader_(component), order_(order), sought_(sought) {}

  // The keys are within the component's range.
  void run(RowSpan keys) {
    if (keys.empty()) return;
    const std::shared_ptr<const Index> root = reader_.root();
    for_each_entry(*root, keys, [&](size_t entry, RowSpan in_page) {
      const std::shared_ptr<const Index> page = reader_.page(*root, entry);
      for_each_entry(*page, in_page, [&](size_t block, RowSpan in_block) { search(*page, block, in_block); });
    });
  }

 private:
  // With fewer matches in a block, decoding all of it costs more than it saves the next search.
  static constexpr size_t kMatchesWorthDecoding = 4;

  struct Match {
    uint32_t place;
    uint32_t row;
  };

  // Visits the entries of an index that any of `keys` fall into, each with those keys.
  void for_each_entry(const Index& index, RowSpan keys, auto visit) const {
    while (!keys.empty()) {
      const size_t next = count_through(index.first_keys, sought_.keys, keys.front());
      const size_t count = next == index.size() ? keys.size() : count_before(keys, index.first_keys, next);
      visit(next - 1, keys.first(count));
      keys = keys.subspan(count);
    }
  }

  size_t count_before(RowSpan keys, const Batch& stored, size_t row) const {
    return gallop(keys.size(),
                  [&](size_t i) { return compare_keys(sought_.keys, keys[i], stored, row) < 0; });
  }

  void search(const Index& page, size_t block, RowSpan keys) {
    const TimeRange extent = page.extent(block, order_.back());
    const auto times = sought_.keys.columns.back().as<int64_t>();
    if (std::ranges::none_of(keys, [&](uint32_t key) { return extent.contains(timestamp(times[key])); }))
      return;
    Batch stored{.rows = page.rows[block]};
    for (const uint32_t column : order_) stored.columns.push_back(*reader_.read_cached(page, block, column));

    // Each side skips ahead in turn: a load of history seeks long runs of keys that all fall into one gap.
    matches_.clear();
    for (uint32_t row = 0; !keys.empty();) {
      row += gallop(stored.rows - row,
                    [&](size_t i) { return compare_keys(stored, row + i, sought_.keys, keys.front()) < 0; });
      if (row == stored.rows) break;
      const size_t absent = count_before(keys, stored, row);
      if (absent == 0) matches_.push_back({sought_.places[keys.front()], row});
      keys = keys.subspan(std::max<size_t>(absent, 1));
    }
    if (matches_.empty()) return;
    compare(page, block);
    if (sought_.shape.same_record) compare_whole_records(page, block);
  }

  // A column that either side lacks is NULL there.
  void compare(const Index& page, size_t block) {
    for (const Match match : matches_) sought_.verdicts[match.place] = Verdict::kSame;
    const std::vector<Column>& offered = sought_.records.columns;
    const size_t stored_columns = page.zones.columns.size();
    for (uint32_t column = 0; column < std::max(offered.size(), stored_columns); ++column) {
      const auto judge = [&](Match match, const Column& stored, size_t row) {
        if (column < offered.size() ? equal_values(offered[column], match.place, stored, row)
                                    : stored.is_null(row))
          return;
        sought_.verdicts[match.place] = Verdict::kDifferent;
      };
      if (column < stored_columns && matches_.size() >= kMatchesWorthDecoding) {
        const std::shared_ptr<const Column> stored = reader_.read_cached(page, block, column);
        for (const Match match : matches_) judge(match, *stored, match.row);
      } else {
        const Type type = (column < stored_columns ? page.zones.columns : offered)[column].type;
        const EncodedColumn stored = reader_.open(page, block, column, type);
        for (const Match match : matches_) judge(match, stored.slice(match.row, match.row + 1), 0);
      }
    }
  }

  // For the matches whose values differ.
  void compare_whole_records(const Index& page, size_t block) {
    Batch stored{.rows = page.rows[block]};
    for (const Match match : matches_) {
      Verdict& verdict = sought_.verdicts[match.place];
      if (verdict == Verdict::kSame) continue;
      while (stored.columns.size() < page.zones.columns.size())
        stored.columns.push_back(*reader_.read_cached(page, block, stored.columns.size()));
      verdict = compare_records(sought_.shape, sought_.records, match.place, stored, match.row);
    }
  }

  ComponentReader reader_;
  std::span<const uint32_t> order_;
  const Sought& sought_;
  std::vector<Match> matches_;  // In one block.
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
      sought.emplace(Sought{state_->shape, batch, places, project(batch, order).take(places), verdicts});
    }
    Search(component, order, *sought).run(keys_in_range(sought->keys, component->info));
  }
  return verdicts;
}

}  // namespace millrace::lsm
