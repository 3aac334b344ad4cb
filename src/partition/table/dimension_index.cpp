#include "partition/table/dimension_index.h"

#include <algorithm>
#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "lsm/rows/keys.h"

namespace millrace::partition {
namespace {

// Layers are joined on the event loop.
constexpr size_t kJoinedRowsMax = 4096;
constexpr size_t kSharedValuesMax = 1 << 20;
// Most buckets have at most this many slots, which are then searched without a branch.
constexpr uint32_t kShortBucket = 3;
constexpr size_t kGroupRows = 64;
constexpr size_t kProbesAhead = 24;

struct [[gnu::packed]] Slot {
  uint64_t word;
  int64_t valid_from;
  uint32_t values;  // A row of HashedRows::values().
};

bool is_one_integer(const Batch& series) {
  const auto is_integer = [](const Column& column) {
    return column.type.layout() == Layout::kInt32 || column.type.layout() == Layout::kInt64;
  };
  return series.columns.size() == 1 && is_integer(series.columns.front());
}

// A series is known by a word: its one integer, or else its hash.
std::vector<uint64_t> words_of(const Batch& series) {
  if (!is_one_integer(series)) return hash_rows(series, lsm::consecutive(series.columns.size()));
  const Column& column = series.columns.front();
  if (column.type.layout() == Layout::kInt32)
    return {column.as<int32_t>().begin(), column.as<int32_t>().end()};
  return {column.as<int64_t>().begin(), column.as<int64_t>().end()};
}

Batch series_of(const Batch& rows, std::span<const uint32_t> key) {
  return lsm::project(rows, key.first(key.size() - 1));
}

// The rows that are looked up.
struct Probes {
  const Batch& series;
  std::span<const int64_t> times;
  std::vector<uint64_t> words = words_of(series);
};

// Numbers the rows, most of those that are alike with the same number, and gives the first of each number.
Rows share_values(const Batch& rows, std::span<const uint32_t> columns, Rows& numbers) {
  const std::vector<uint64_t> hashes = hash_rows(rows, columns);
  boost::unordered_flat_map<uint64_t, uint32_t> known;
  Rows firsts;
  for (uint32_t row = 0; row < rows.rows; ++row) {
    const auto found = known.find(hashes[row]);
    const auto is_alike = [&](uint32_t column) {
      return identical_values(rows.columns[column], row, rows.columns[column], firsts[found->second]);
    };
    if (found != known.end() && std::ranges::all_of(columns, is_alike)) {
      numbers[row] = found->second;
      continue;
    }
    if (known.size() < kSharedValuesMax) known.emplace(hashes[row], firsts.size());
    numbers[row] = firsts.size();
    firsts.push_back(row);
  }
  return firsts;
}

// Slots lie by bucket, and within one in order of word, valid_from and row. Slot zero stands for none.
class HashedRows {
 public:
  // With `keeps_rows`, Slot::values is the number of the row.
  HashedRows(std::vector<uint32_t> key, const Batch& rows, bool keeps_rows)
      : key_(std::move(key)),
        has_exact_words_(key_.size() == 1 || is_one_integer(series_of(rows, key_))),
        bucket_count_(rows.rows * 3 / 4 + 1),
        starts_(bucket_count_ + 1) {
    Rows columns = lsm::consecutive(rows.columns.size());
    std::erase_if(columns, [&](uint32_t column) {
      return column == key_.back() || (has_exact_words_ && column == key_.front());
    });
    Rows numbers = lsm::consecutive(rows.rows);
    const Rows kept = has_exact_words_ && !keeps_rows ? share_values(rows, columns, numbers) : numbers;
    values_ = {std::vector<Column>(rows.columns.size()), kept.size()};
    for (const uint32_t column : columns)
      values_.columns[column] =
          kept.size() == rows.rows ? rows.columns[column] : rows.columns[column].take(kept);
    fill_slots(words_of(series_of(rows, key_)), rows.columns[key_.back()].as<int64_t>(), numbers);
  }

  const std::vector<uint32_t>& key() const { return key_; }
  const Batch& values() const { return values_; }
  const Slot& operator[](uint32_t slot) const { return slots_[slot]; }
  Rows values_of(RowSpan slots) const {
    Rows rows(slots.size());
    std::ranges::transform(slots, rows.begin(), [this](uint32_t slot) { return slots_[slot].values; });
    return rows;
  }
  size_t memory_bytes() const {
    return slots_.size() * sizeof(Slot) + starts_.size() * sizeof(uint32_t) + values_.memory_bytes();
  }

  // The slot of the last row of the probe's series that is not after `time`.
  uint32_t find(const Probes& probes, size_t row, int64_t time) const {
    const uint64_t word = probes.words[row];
    const uint32_t bucket = bucket_of(word);
    return confirm(probes, row, search(start_of(bucket), start_of(bucket + 1), word, time));
  }

  // The same for each probe at its own time. `unsure` gets those that have none or another series', or whose
  // bucket is flagged.
  Rows find_all(const Probes& probes, Rows& unsure) const {
    const size_t count = probes.words.size();
    const uint64_t* const words = probes.words.data();
    const int64_t* const times = probes.times.data();
    // It has each probe's bucket at first, and some after the last to look ahead to.
    Rows found(count + 2 * kProbesAhead);
    uint32_t* const places = found.data();
    vectorized([=, this] {
      for (size_t i = 0; i < count; ++i) places[i] = bucket_of(words[i]);
    });
    for (size_t i = 0; i < count; ++i) {
      __builtin_prefetch(&starts_[places[i + 2 * kProbesAhead]]);
      const uint32_t soon = places[i + kProbesAhead];
      __builtin_prefetch(slots_.data() + start_of(soon));
      __builtin_prefetch(reinterpret_cast<const char*>(slots_.data() + start_of(soon) + kShortBucket) - 1);
      const uint32_t start = starts_[places[i]].load(std::memory_order_relaxed);
      places[i] = search(start & ~kFlag, start_of(places[i] + 1), words[i], times[i]);
      if (places[i] == 0 || start >= kFlag) [[unlikely]]
        unsure.push_back(i);
    }
    found.resize(count);
    for (size_t first = 0; first < count && !has_exact_words_; first += kGroupRows) {
      const RowSpan group = RowSpan(found).subspan(first, std::min(kGroupRows, count - first));
      prefetch_series(group);
      for (size_t i = 0; i < group.size(); ++i) {
        if (confirm(probes, first + i, group[i]) != group[i]) unsure.push_back(first + i);
      }
    }
    return found;
  }

  // It is only a hint, so older states may see it too.
  void flag(uint64_t word) const { starts_[bucket_of(word)].fetch_or(kFlag, std::memory_order_relaxed); }

 private:
  static constexpr uint32_t kFlag = 1U << 31;

  uint32_t bucket_of(uint64_t word) const {
    word *= 0x9e3779b97f4a7c15;
    return (((word ^ word >> 32) * 0xbf58476d1ce4e5b9 >> 32) * bucket_count_) >> 32;
  }

  uint32_t start_of(uint32_t bucket) const {
    return starts_[bucket].load(std::memory_order_relaxed) & ~kFlag;
  }

  static std::pair<uint64_t, int64_t> order_of(const Slot& slot) { return {+slot.word, +slot.valid_from}; }

  void fill_slots(std::span<const uint64_t> words, std::span<const int64_t> times, RowSpan values) {
    invariant(words.size() + 1 < kFlag, "an index has fewer than 2^31 rows");
    Rows ends(bucket_count_ + 1);
    for (const uint64_t word : words) ++ends[bucket_of(word)];
    std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), 1U);
    for (size_t bucket = 0; bucket < ends.size(); ++bucket)
      starts_[bucket].store(ends[bucket], std::memory_order_relaxed);
    slots_.resize(1 + words.size() + kShortBucket, {.valid_from = INT64_MAX});
    for (size_t row = 0; row < words.size(); ++row)
      slots_[ends[bucket_of(words[row])]++] = {words[row], times[row], values[row]};
    for (uint32_t bucket = 0; bucket < bucket_count_; ++bucket)
      std::ranges::sort(std::span(slots_).subspan(start_of(bucket), ends[bucket] - start_of(bucket)), {},
                        [](const Slot& slot) { return std::pair(order_of(slot), +slot.values); });
  }

  uint32_t search(uint32_t begin, uint32_t end, uint64_t word, int64_t time) const {
    if (end - begin > kShortBucket) [[unlikely]] {
      const auto bucket = std::span(slots_).subspan(begin, end - begin);
      end = begin + (std::ranges::upper_bound(bucket, std::pair(word, time), {}, order_of) - bucket.begin());
      begin = end - 1;
    }
    // It does no harm to read on into other buckets, since those have other words.
    const Slot* const slots = slots_.data() + begin;
    uint32_t found = 0;
#pragma unroll
    for (uint32_t step = 0; step < kShortBucket; ++step) {
      const uint64_t differs = (slots[step].word ^ word) | uint64_t{slots[step].valid_from > time};
      found = __builtin_unpredictable(differs == 0) ? begin + step : found;
    }
    return found;
  }

  void prefetch_series(RowSpan slots) const {
    if (values_.rows == 0) return;
    const Rows rows = values_of(slots);
    for (const uint32_t column : std::span(key_).first(key_.size() - 1)) {
      const Column some = values_.columns[column].take(rows);
      if (some.type.layout() != Layout::kString) continue;
      for (size_t row = 0; row < rows.size(); ++row) __builtin_prefetch(some.string(row).data());
    }
  }

  // Passes over the slots of other series with the same hash.
  uint32_t confirm(const Probes& probes, size_t row, uint32_t slot) const {
    if (has_exact_words_) return slot;
    const auto is_equal = [&](size_t place) {
      return compare_values(probes.series.columns[place], row, values_.columns[key_[place]],
                            slots_[slot].values) == 0;
    };
    for (; slot != 0 && slots_[slot].word == probes.words[row]; --slot) {
      if (std::ranges::all_of(std::views::iota(size_t{0}, key_.size() - 1), is_equal)) return slot;
    }
    return 0;
  }

  std::vector<uint32_t> key_;
  bool has_exact_words_;
  uint64_t bucket_count_;
  mutable std::vector<std::atomic<uint32_t>> starts_;  // With kFlag.
  std::vector<Slot> slots_;
  Batch values_;  // Columns that the slots have are empty.
};

// Where the rows that answer some probes are. Nearly all are in the base, and the others are patched in.
class Answers {
 public:
  Answers(const Probes& probes, const HashedRows& base, Rows slots)
      : probes_(probes), base_(base), slots_(std::move(slots)) {}

  void set_missing(uint32_t row) { missing_.push_back(row); }
  void set(uint32_t row, const HashedRows& source, uint32_t slot) {
    if (&source == &base_) {
      slots_[row] = slot;
      return;
    }
    auto patch = std::ranges::find(patches_, &source, &Patch::source);
    if (patch == patches_.end()) patch = patches_.insert(patch, {&source});
    patch->rows.push_back(row);
    patch->slots.push_back(slot);
  }

  Batch read(std::span<const DimensionColumn> columns) const {
    const Rows values = base_.values_of(slots_);
    Rows order;
    if (!missing_.empty() || !patches_.empty()) order = lsm::consecutive(slots_.size());
    uint32_t next = slots_.size();
    for (const Patch& patch : patches_) {
      for (const uint32_t row : patch.rows) order[row] = next++;
    }
    for (const uint32_t row : missing_) order[row] = next;
    Batch rows{.rows = slots_.size()};
    rows.columns.reserve(columns.size());
    for (const DimensionColumn column : columns) rows.columns.push_back(read(column, values, order));
    return rows;
  }

 private:
  struct Patch {
    const HashedRows* source;
    Rows rows;
    Rows slots;
  };

  // `order` picks from the base's values, then the patches', and then a NULL. It is empty if the first will
  // do.
  Column read(DimensionColumn wanted, RowSpan in_base, RowSpan order) const {
    const size_t place = std::ranges::find(base_.key(), wanted.number) - base_.key().begin();
    const bool is_of_series = place < probes_.series.columns.size();
    if (is_of_series && missing_.empty()) return probes_.series.columns[place];

    ColumnBuilder values(wanted.type);
    is_of_series ? values.append(probes_.series.columns[place], 0, slots_.size())
                 : append(base_, slots_, in_base, wanted.number, values);
    for (const auto& [source, rows, slots] : patches_) {
      is_of_series ? values.append(probes_.series.columns[place], rows)
                   : append(*source, slots, source->values_of(slots), wanted.number, values);
    }
    if (!missing_.empty()) values.add_null();
    return order.empty() ? values.view() : values.view().take(order);
  }

  static void append(const HashedRows& source, RowSpan slots, RowSpan values, uint32_t column,
                     ColumnBuilder& to) {
    if (column >= source.values().columns.size() || source.values().rows == 0)
      return to.add_nulls(slots.size());
    if (column == source.key().back()) {
      std::ranges::transform(slots, to.extend<int64_t>(slots.size()),
                             [&](uint32_t slot) { return source[slot].valid_from; });
      return;
    }
    to.append(source.values().columns[column], values);
  }

  const Probes& probes_;
  const HashedRows& base_;
  Rows slots_;
  std::vector<Patch> patches_;
  Rows missing_;
};

// `keys` as rows with columns of these types, and NULL in the others.
Batch as_rows(const Batch& keys, std::span<const uint32_t> key, std::span<const Type> types) {
  Batch rows{.rows = keys.rows};
  for (const Type type : types) rows.columns.push_back(Column::all_null(type, keys.rows));
  for (size_t place = 0; place < key.size() && keys.rows > 0; ++place)
    rows.columns[key[place]] = keys.columns[place];
  return rows;
}

}  // namespace

class DimensionIndex::Base {
 public:
  Base(std::vector<uint32_t> key, const Batch& all, const Account& account)
      : rows(std::move(key), all, false), charge_(account ? account(rows.memory_bytes()) : nullptr) {}

  HashedRows rows;

 private:
  std::shared_ptr<void> charge_;
};

// Of two rows with one key, the later counts. It is hashed by the first worker that needs that.
class DimensionIndex::Layer {
 public:
  Layer(Batch rows, std::vector<bool> deletes, const Account& account)
      : rows(std::move(rows)),
        deletes(std::move(deletes)),
        charge_(account ? account(2 * this->rows.memory_bytes() + this->rows.rows * sizeof(uint32_t))
                        : nullptr) {}

  const HashedRows& hashed(const std::vector<uint32_t>& key) const {
    std::call_once(once_, [&] { hashed_.emplace(key, rows, true); });
    return *hashed_;
  }

  // Only the thread that makes states calls this.
  void flag_in(const BasePtr& base) const {
    if (std::exchange(flagged_in_, base).lock() == base) return;
    for (const uint64_t word : words_of(series_of(rows, base->rows.key()))) base->rows.flag(word);
  }

  Batch rows;
  std::vector<bool> deletes;

 private:
  std::shared_ptr<void> charge_;
  mutable std::once_flag once_;
  mutable std::optional<HashedRows> hashed_;
  mutable std::weak_ptr<const Base> flagged_in_;
};

// A lookup that meets a deleted row goes on to the row before it, so a long run of deleted rows would be
// walked once for each record. This remembers, for a sample of them, the time at which their run ends.
class DimensionIndex::Shortcuts {
 public:
  using Deleted = std::pair<size_t, uint32_t>;  // A layer, and a slot in it.

  // One in 16 is.
  static bool is_sampled(Deleted row) { return row.second * 0x9e3779b9U >> 28 == 0; }

  std::optional<int64_t> find(Deleted row) const {
    const std::scoped_lock lock(mutex_);
    const auto found = times_.find(row);
    return found == times_.end() ? std::nullopt : std::optional(found->second);
  }

  void add(std::span<const Deleted> rows, int64_t time) {
    if (rows.empty()) return;
    const std::scoped_lock lock(mutex_);
    for (const Deleted& row : rows) times_.emplace(row, time);
  }

 private:
  mutable std::mutex mutex_;
  boost::unordered_flat_map<Deleted, int64_t> times_;
};

DimensionIndex::BasePtr DimensionIndex::build(std::vector<uint32_t> key, const Batch& rows,
                                              const Account& account) {
  return std::make_shared<Base>(std::move(key), rows, account);
}

void DimensionIndex::add_change(Layers& layers, size_t fixed, const std::vector<uint32_t>& key,
                                const Batch& deleted, const Batch& added, const Account& account) {
  size_t first = layers.size();
  std::vector<Type> types = types_of(added);
  for (size_t count = deleted.rows + added.rows; first > fixed; --first) {
    const Batch& below = layers[first - 1]->rows;
    if (below.rows > 8 * count || below.rows + count > kJoinedRowsMax) break;
    count += below.rows;
    if (below.columns.size() > types.size()) types = types_of(below);
  }
  BatchBuilder rows(types);
  std::vector<bool> deletes;
  for (const auto& layer : std::span(layers).subspan(first)) {
    rows.append(layer->rows);
    deletes.insert(deletes.end(), layer->deletes.begin(), layer->deletes.end());
  }
  rows.append(as_rows(deleted, key, types));
  deletes.resize(rows.size(), true);
  rows.append(added);
  deletes.resize(rows.size(), false);
  layers.resize(first);
  layers.push_back(std::make_shared<Layer>(rows.view(), std::move(deletes), account));
}

size_t DimensionIndex::rows_of(const Layers& layers) {
  size_t rows = 0;
  for (const auto& layer : layers) rows += layer->rows.rows;
  return rows;
}

DimensionIndex::DimensionIndex(BasePtr base, Layers layers)
    : base_(std::move(base)), layers_(std::move(layers)), shortcuts_(std::make_shared<Shortcuts>()) {
  for (const auto& layer : layers_) layer->flag_in(base_);
}

bool DimensionIndex::add_series_changed(const DimensionIndex& other, std::vector<Batch>& series) const {
  if (base_ != other.base_) return false;
  const size_t shared = std::ranges::mismatch(layers_, other.layers_).in1 - layers_.begin();
  for (const Layers* layers : {&layers_, &other.layers_}) {
    for (const auto& layer : std::span(*layers).subspan(shared))
      series.push_back(series_of(layer->rows, base_->rows.key()));
  }
  return true;
}

Batch DimensionIndex::as_of(const Batch& keys, const Column& times,
                            std::span<const DimensionColumn> columns) const {
  const HashedRows& base = base_->rows;
  const Probes probes{keys, times.as<int64_t>()};
  Rows unsure;
  Answers answers(probes, base, base.find_all(probes, unsure));

  std::vector<const HashedRows*> hashed;
  for (size_t i = 0; i < layers_.size() && !unsure.empty(); ++i)
    hashed.push_back(&layers_[i]->hashed(base.key()));
  std::vector<Shortcuts::Deleted> passed;
  for (const uint32_t row : unsure) {
    const HashedRows* source = nullptr;
    uint32_t slot = 0;
    int64_t time = probes.times[row];
    passed.clear();
    while (true) {
      std::tie(source, slot) = std::tuple(&base, base.find(probes, row, time));
      std::optional<Shortcuts::Deleted> deleted;
      for (size_t i = 0; i < hashed.size(); ++i) {
        const uint32_t found = hashed[i]->find(probes, row, time);
        const Slot& newer = (*hashed[i])[found];
        if (found == 0 || (slot != 0 && newer.valid_from < (*source)[slot].valid_from)) continue;
        std::tie(source, slot) = std::tuple(hashed[i], found);
        deleted = layers_[i]->deletes[newer.values] ? std::optional(std::pair(i, found)) : std::nullopt;
      }
      if (!deleted) break;
      // The row before one that was deleted holds in its stead.
      time = (*source)[slot].valid_from - 1;
      if (!Shortcuts::is_sampled(*deleted)) continue;
      if (const std::optional<int64_t> end_of_run = shortcuts_->find(*deleted)) {
        time = *end_of_run;
      } else {
        passed.push_back(*deleted);
      }
    }
    shortcuts_->add(passed, time);
    slot == 0 ? answers.set_missing(row) : answers.set(row, *source, slot);
  }
  const auto leave_out_nulls = [&](const Column& column) {
    for (const uint32_t row : flagged_rows(column.nulls)) answers.set_missing(row);
  };
  std::ranges::for_each(keys.columns, leave_out_nulls);
  leave_out_nulls(times);
  return answers.read(columns);
}

}  // namespace millrace::partition
