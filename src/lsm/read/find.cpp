// Searching components for keys.
#include "base/unexpected.h"
#include "lsm/disk/excerpt.h"
#include "lsm/disk/key_filter.h"
#include "lsm/read/snapshot_state.h"
#include "lsm/rows/arrival.h"
#include "lsm/rows/findings.h"

namespace millrace::lsm {
namespace {

// The rows that are sought, in key order.
struct Sought {
  const Shape& shape;
  Rows places;  // In the probe.
  Batch keys;
  std::span<const Finding> findings;  // By place.
  FindingWriter& writer;
  Position tombstones_applied = 0;  // By the component that is being searched.
  Bytes hashes;                     // Of `keys`, once a filter has needed them.
  size_t keys_read = 0;             // That no aid could answer, once for each component.

  std::span<const int64_t> times() const { return keys.columns.back().as<int64_t>(); }

  bool is_found(uint32_t key) const { return findings[places[key]].verdict != Verdict::kAbsent; }

  void judge(uint32_t key, const Batch& stored, size_t row) const {
    if (!is_found(key)) writer.note_held(places[key], stored, row, tombstones_applied);
  }
};

// One block, of which only the values that are compared get decoded. A column is read when it is first
// needed.
class BlockCells {
 public:
  BlockCells(ComponentReader& reader, const Index& page, size_t block)
      : reader_(reader), page_(page), block_(block), columns_(page.zones.columns.size()) {
    reader.expect_cells(page, block);
  }

  // As compare_keys(). `order` has the block's sort columns.
  int compare(std::span<const uint32_t> order, size_t row, const Batch& keys, size_t key) {
    for (size_t i = 0; i < order.size(); ++i) {
      const Cell cell = at(order[i], row);
      const Column& sought = keys.columns[i];
      if (sought.type.layout() == Layout::kInt64) {
        const auto stored = static_cast<int64_t>(cell.slot);
        if (stored != sought.as<int64_t>()[key]) return stored < sought.as<int64_t>()[key] ? -1 : 1;
        continue;
      }
      record_.cells.assign(1, cell);
      const int sign = compare_values(record_.as_batch({&sought.type, 1}).columns[0], 0, sought, key);
      if (sign != 0) return sign;
    }
    return 0;
  }

  // Valid until the next call.
  const Batch& load(size_t row, std::span<const Type> types) {
    record_.cells.resize(std::min(columns_.size(), types.size()));
    for (uint32_t column = 0; Cell& cell : record_.cells) cell = at(column++, row);
    return record_.as_batch(types);
  }

 private:
  Cell at(uint32_t column, size_t row) {
    if (!columns_[column])
      columns_[column] = std::make_unique<EncodedCells>(reader_.open_cells(page_, block_, column));
    return columns_[column]->at(row);
  }

  ComponentReader& reader_;
  const Index& page_;
  size_t block_;
  std::vector<std::unique_ptr<EncodedCells>> columns_;
  BorrowedRow record_;
};

// Joins sought keys with one component's. Both are in order, so each page and block is read once.
class BlockSearch {
 public:
  BlockSearch(const ComponentPtr& component, std::span<const uint32_t> order, const Sought& sought)
      : reader_(component),
        order_(order),
        sought_(sought),
        keys_worth_decoding_(std::max<size_t>(component->folder->storage().tuning.block_rows / 256, 4)) {}

  // The keys are within the component's range. Returns how many it has.
  size_t run(RowSpan keys) && {
    if (keys.empty()) return 0;
    const std::shared_ptr<const Index> root = reader_.root();
    for_each_entry(*root, keys, [&](size_t entry, RowSpan in_page) {
      const std::shared_ptr<const Index> page = reader_.page(*root, entry);
      for_each_entry(*page, in_page, [&](size_t block, RowSpan in_block) { search(*page, block, in_block); });
    });
    return found_;
  }

 private:
  struct Match {
    uint32_t key;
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
    const auto times = sought_.times();
    if (std::ranges::none_of(keys, [&](uint32_t key) { return extent.contains(timestamp(times[key])); }))
      return;
    keys.size() < keys_worth_decoding_ ? look_up_each(page, block, keys) : join(page, block, keys);
  }

  void look_up_each(const Index& page, size_t block, RowSpan keys) {
    BlockCells cells(reader_, page, block);
    for (size_t row = 0; const uint32_t key : keys) {
      const auto rest = std::views::iota(row, size_t{page.rows[block]});
      const auto compare = [&](size_t at) { return cells.compare(order_, at, sought_.keys, key); };
      row += std::ranges::partition_point(rest, [&](size_t at) { return compare(at) < 0; }) - rest.begin();
      if (row == page.rows[block]) return;
      if (compare(row) != 0) continue;
      ++found_;
      sought_.judge(key, cells.load(row, sought_.shape.types), 0);
    }
  }

  // Unlike scattered keys, these are likely to come back to the block.
  void join(const Index& page, size_t block, RowSpan keys) {
    const auto read = [&](uint32_t column) { return *reader_.read_cached(page, block, column); };
    Batch stored{.columns = {read(order_[0])}, .rows = page.rows[block]};
    // The other columns are not read for keys whose first value the block lacks.
    const auto may_be_there = [&](uint32_t key) {
      const size_t row =
          gallop(stored.rows, [&](size_t i) { return compare_keys(stored, i, sought_.keys, key) < 0; });
      return row < stored.rows && compare_keys(stored, row, sought_.keys, key) == 0;
    };
    if (std::ranges::none_of(keys, may_be_there)) return;
    for (const uint32_t column : order_.subspan(1)) stored.columns.push_back(read(column));

    // Each side skips ahead in turn: a load of history seeks long runs of keys that all fall into one gap.
    matches_.clear();
    for (uint32_t row = 0; !keys.empty();) {
      row += gallop(stored.rows - row,
                    [&](size_t i) { return compare_keys(stored, row + i, sought_.keys, keys.front()) < 0; });
      if (row == stored.rows) break;
      const size_t absent = count_before(keys, stored, row);
      if (absent == 0) matches_.push_back({keys.front(), row});
      keys = keys.subspan(std::max<size_t>(absent, 1));
    }
    found_ += matches_.size();
    if (!matches_.empty()) compare(page, block, stored);
  }

  void compare(const Index& page, size_t block, const Batch& keys) {
    Batch stored{.rows = keys.rows};
    for (uint32_t column = 0; column < page.zones.columns.size(); ++column) {
      const size_t in_key = std::ranges::find(order_, column) - order_.begin();
      stored.columns.push_back(in_key < order_.size() ? keys.columns[in_key]
                                                      : reader_.read(page, block, column));
    }
    for (const Match match : matches_) sought_.judge(match.key, stored, match.row);
  }

  ComponentReader reader_;
  std::span<const uint32_t> order_;
  const Sought& sought_;
  size_t keys_worth_decoding_;  // A block whole.
  std::vector<Match> matches_;  // In one block.
  size_t found_ = 0;
};

// All the keys are halved in on side by side, so that their waits for memory overlap.
void search_excerpt(const Excerpt& excerpt, const Sought& sought, Rows keys) {
  if (excerpt.keys.rows == 0) return;
  const char* const leading = excerpt.keys.columns[0].values.data();
  const size_t width = excerpt.keys.columns[0].type.width();
  Rows rows(keys.size());
  for (size_t left = excerpt.keys.rows; left > 1; left -= left / 2) {
    for (size_t i = 0; i < keys.size(); ++i) {
      const bool beyond = compare_keys(excerpt.keys, rows[i] + left / 2, sought.keys, keys[i]) <= 0;
      rows[i] += beyond * (left / 2);
      __builtin_prefetch(leading + (rows[i] + (left - left / 2) / 2) * width);
    }
  }
  size_t found = 0;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (compare_keys(excerpt.keys, rows[i], sought.keys, keys[i]) != 0) continue;
    keys[found] = keys[i];
    rows[found++] = rows[i];
  }
  const Batch stored = excerpt.take(RowSpan(rows).first(found));
  for (size_t i = 0; i < found; ++i) sought.judge(keys[i], stored, i);
}

// A filter by series that lets many new keys through gives way to a Bloom filter. Null if none fits.
KeyFilter::Pointer add_filter(const ComponentPtr& component, const Shape& shape) {
  Storage& storage = component->folder->storage();
  const size_t bytes_max = storage.search_aids.bytes_max() / 4;
  KeyFilter::Pointer filter;
  if (!KeyFilter::of(*component) && !component->needs_bloom) {
    filter = KeyFilter::by_series(component, shape, bytes_max);
    component->needs_bloom = !filter;
  }
  if (!filter && component->info.rows * KeyFilter::kBloomBytesPerKey <= bytes_max)
    filter = KeyFilter::bloom(component, shape);
  if (!filter) return nullptr;
  ++storage.runtime.metrics()["lsm_filters_total"];
  storage.search_aids.forget(KeyFilter::place_of(*component));
  storage.search_aids.put_shared(KeyFilter::place_of(*component), filter);
  component->keys_sought = component->keys_found = 0;
  return filter;
}

// Files that are in use do not make way, or they would be read in turn without end.
bool has_room_for_file(const Component& component) {
  Cache& files = component.folder->storage().fresh_files;
  return component.info.bytes <= files.bytes_max() / 2 && !files.is_too_busy_for(component.info.bytes);
}

// A key's row takes a read of each column of its block, which is most of what a search by the file costs.
void hold_file(const ComponentPtr& component) {
  if (!has_room_for_file(*component)) return;
  Storage& storage = component->folder->storage();
  const size_t size = component->info.bytes;
  storage.fresh_files.put({component->info.file, Component::kSearchedPlace},
                          export_file(component)->read(0, size), size);
  ++storage.runtime.metrics()["lsm_files_held_total"];
}

void add_aid_later(const ComponentPtr& component, std::function<void(const ComponentPtr&)> make) {
  if (component->awaits_aid.exchange(true)) return;
  auto add = [weak = std::weak_ptr(component), make = std::move(make)] {
    const ComponentPtr component = weak.lock();
    if (!component) return;
    try {
      make(component);
    } catch (const Error& error) {
      // The searches go on without it, and the tree has been told of any damage.
      note_if_unexpected(component->folder->storage().runtime.metrics(), error,
                         {sqlstate::kDamaged, sqlstate::kIo});
    }
    component->awaits_aid = false;
  };
  Runtime& runtime = component->folder->storage().runtime;
  runtime.post([&runtime, add = std::move(add)] { runtime.submit(Priority::kScan, add, [] {}); });
}

// Searches one component in the cheapest way that is at hand. When looking in its blocks has cost as much as
// reading them all, it is read to make an aid: a filter if the keys are mostly new, and otherwise an excerpt.
// If they are too few or too scattered for that, the file itself is kept in memory.
class Search {
 public:
  Search(const ComponentPtr& component, std::span<const uint32_t> order, Sought& sought, Rows keys)
      : component_(component),
        storage_(component->folder->storage()),
        aids_(storage_.search_aids),
        order_(order),
        sought_(sought),
        keys_(std::move(keys)) {}

  void run() {
    if (keys_.empty()) return;
    const auto filter = KeyFilter::of(*component_);
    if (filter) use(*filter);
    if (keys_.empty()) return;
    if (const auto excerpt = aids_.find<Excerpt>(Excerpt::place_of(*component_))) use(*excerpt);
    if (!keys_.empty() && has_paid_for_an_aid()) {
      const bool needs_filter = (!filter || !filter->is_bloom()) && are_mostly_new();
      component_->keys_sought = component_->keys_found = 0;
      const bool is_aided = (needs_filter && make_filter()) || make_excerpt();
      if (!is_aided && !bytes_in_memory(*component_) && has_room_for_file(*component_))
        add_aid_later(component_, hold_file);
    }
    component_->keys_sought += keys_.size();
    component_->keys_found += BlockSearch(component_, order_, sought_).run(keys_);
    sought_.keys_read += keys_.size();
  }

 private:
  static constexpr size_t kSampledKeys = 8;
  // The keys of so many blocks are read in about a millisecond.
  static constexpr size_t kQuickBlocks = 16;

  // If aids that are in use would have to go, it takes far more. Or they would be made in turn without end.
  bool has_paid_for_an_aid() const {
    constexpr uint64_t kPriceIfBusy = 32;
    const uint64_t rows = component_->info.rows;
    const uint64_t paid = (component_->keys_sought + keys_.size()) * storage_.tuning.block_rows;
    return paid > rows * kPriceIfBusy ||
           (paid > rows && !aids_.is_too_busy_for(std::min(rows, aids_.bytes_max() / 4)));
  }

  void use(const KeyFilter& filter) {
    if (sought_.hashes.empty())
      sought_.hashes = identity_hashes(sought_.keys, consecutive(order_.size()), order_.size() - 1);
    filter.sift(sought_.times(), sought_.hashes.as<uint32_t>(), keys_);
  }

  void use(const Excerpt& excerpt) {
    Rows covered;
    for (const uint32_t key : std::exchange(keys_, {}))
      (excerpt.time.contains(timestamp(sought_.times()[key])) ? covered : keys_).push_back(key);
    search_excerpt(excerpt, sought_, std::move(covered));
  }

  bool are_mostly_new() const {
    if (const uint64_t sought = component_->keys_sought; sought > keys_.size())
      return 2 * component_->keys_found < sought;
    Rows sample;
    for (size_t i = 0; i < keys_.size(); i += keys_.size() / kSampledKeys + 1) sample.push_back(keys_[i]);
    return 2 * BlockSearch(component_, order_, sought_).run(sample) < sample.size();
  }

  // The senders of a few keys do not wait while a large component is read. Returns false if no filter fits.
  bool make_filter() {
    if (component_->info.rows / storage_.tuning.block_rows > kQuickBlocks + 4 * keys_.size()) {
      add_aid_later(component_, [shape = sought_.shape](const ComponentPtr& one) { add_filter(one, shape); });
      return true;
    }
    const KeyFilter::Pointer filter = add_filter(component_, sought_.shape);
    if (filter) use(*filter);
    return filter != nullptr;
  }

  // Returns false for a trickle of repeats, and for keys that are scattered over time.
  bool make_excerpt() {
    if (keys_.size() < storage_.tuning.block_rows / 128) return false;
    std::vector<int64_t> times;
    for (const uint32_t key : keys_) times.push_back(sought_.times()[key]);
    const auto first = times.begin() + times.size() / 64;  // A few stragglers are left to the blocks.
    std::ranges::nth_element(times, first);
    const size_t bytes = aids_.bytes_max() / std::max<size_t>(aids_.size() + 2, 6);
    const TimeRange time = Excerpt::stretch_from(timestamp(*first), component_->info, sought_.shape, bytes);
    if (2 * rows_within(times, time).size() < times.size()) return false;

    aids_.forget(Excerpt::place_of(*component_));
    std::optional<Excerpt> excerpt = Excerpt::read(component_, sought_.shape, time, bytes);
    if (!excerpt) return false;
    ++storage_.runtime.metrics()["lsm_excerpts_total"];
    use(*aids_.get<Excerpt>(Excerpt::place_of(*component_), [&] { return std::move(*excerpt); }));
    return true;
  }

  const ComponentPtr& component_;
  Storage& storage_;
  Cache& aids_;
  std::span<const uint32_t> order_;
  Sought& sought_;
  Rows keys_;  // Those that are still in doubt.
};

// The sorted `keys` that are within the component's ranges of key and time.
Rows keys_in_range(const Batch& keys, const Component& component) {
  const Batch& range = component.key_range();
  size_t first = count_through(keys, range, 0);
  while (first > 0 && compare_keys(keys, first - 1, range, 0) == 0) --first;
  const auto times = keys.columns.back().as<int64_t>().first(count_through(keys, range, 1)).subspan(first);
  Rows rows = rows_within(times, component.info.extent);
  for (uint32_t& row : rows) row += first;
  return rows;
}

// A row that was replaced needs no tombstone here, unless the new row is still in memory. Then so is that.
void apply_tombstones(const Tombstones& tombstones, const Batch& keys, std::span<const Finding> findings,
                      bool wants_versions, FindingWriter& writer) {
  std::vector<TombstoneReader> deleted;
  for (const ComponentPtr& file : *tombstones.stored) {
    if (file->info.kind == ComponentKind::kDeletedKeys) deleted.emplace_back(file);
  }
  if (deleted.empty() && tombstones.recent->runs.empty()) return;
  const Bytes hashes = identity_hashes(keys, consecutive(keys.columns.size()), keys.columns.size() - 1);
  for (size_t row = 0; row < keys.rows; ++row) {
    const KeyRange key = KeyRange::of({&keys, row});
    if (findings[row].verdict == Verdict::kUnknown ||
        (!wants_versions && tombstones.recent->last_within(key.time) <= findings[row].position))
      continue;
    Tombstone latest;
    if (tombstones.recent->may_have(hashes.as<uint32_t>()[row])) {
      for (const TombstoneRun& run : tombstones.recent->runs) run.visit(key, keep_latest(latest));
    }
    for (TombstoneReader& file : deleted) file.visit(key, keep_latest(latest));
    writer.note_tombstone(row, latest);
  }
}

}  // namespace

std::vector<Finding> Snapshot::find(const Probe& probe) const {
  const Shape& shape = state_->shape;
  std::vector<Finding> findings(probe.rows.rows, {.searched = state_->generation});
  FindingWriter writer(shape, probe, findings);
  const std::vector<uint32_t> order = shape.order();
  const Batch keys = project(probe.rows, order);

  const TimeRange extent = extent_of(keys.columns.back());
  Components overlapping;
  std::ranges::copy_if(*state_->components, std::back_inserter(overlapping),
                       [&](const ComponentPtr& c) { return c->info.extent.overlaps(extent); });
  // Of a key's rows, the latest is in the component that has applied the most tombstones.
  std::ranges::sort(overlapping, std::greater(),
                    [](const ComponentPtr& c) { return std::pair(c->info.tombstones_applied, c->place()); });
  if (!overlapping.empty()) {
    const Rows places = sorted_by(probe.rows, order);
    Sought sought{shape, places, keys.take(places), findings, writer};
    for (const ComponentPtr& component : overlapping) {
      Rows in_doubt = keys_in_range(sought.keys, *component);
      std::erase_if(in_doubt, [&](uint32_t key) { return sought.is_found(key); });
      sought.tombstones_applied = component->info.tombstones_applied;
      Search(component, order, sought, std::move(in_doubt)).run();
    }
    overlapping.front()->folder->storage().runtime.metrics()["lsm_keys_read_total"] += sought.keys_read;
  }
  apply_tombstones(state_->tombstones, keys, findings, probe.judges_versions(), writer);
  return findings;
}

}  // namespace millrace::lsm
