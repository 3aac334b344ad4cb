#include "partition/table/hashed_rows.h"

#include "column/bit_pack.h"
#include "lsm/rows/keys.h"

namespace millrace::partition {
namespace {

using TimePacking = BitPacking<uint64_t>;

constexpr size_t kProbesAhead = 32;
constexpr size_t kGroupRows = 64;  // So many rows take each step of a lookup together.
constexpr unsigned kEraShift = PackedValues::kBits;

bool is_one_integer(const Batch& series) {
  const auto is_integer = [](const Column& column) {
    return column.type.layout() == Layout::kInt32 || column.type.layout() == Layout::kInt64;
  };
  return series.columns.size() == 1 && is_integer(series.columns.front());
}

Bytes words_of(const Batch& series) {
  const bool is_exact = is_one_integer(series);
  if (is_exact && series.columns.front().type.layout() == Layout::kInt64)
    return series.columns.front().values;
  Buffer buffer;
  uint64_t* const words = buffer.extend<uint64_t>(series.rows);
  if (is_exact) {
    std::ranges::copy(series.columns.front().as<int32_t>(), words);
  } else {
    std::fill_n(words, series.rows, 0);
    for (const Column& column : series.columns) mix_hashes(column, {words, series.rows});
  }
  return buffer.share();
}

}  // namespace

Batch series_of(const Batch& rows, std::span<const uint32_t> key) {
  return lsm::project(rows, key.first(key.size() - 1));
}

Probes::Probes(const Batch& series, std::span<const int64_t> times)
    : series(series), times(times), words(words_of(series)) {}

HashedRows::HashedRows(std::vector<uint32_t> key, const Batch& rows, bool keeps_rows)
    : key_(std::move(key)),
      has_exact_words_(key_.size() == 1 || is_one_integer(series_of(rows, key_))),
      is_empty_(rows.rows == 0) {
  Rows columns = lsm::consecutive(rows.columns.size());
  std::erase_if(columns, [&](uint32_t column) {
    return column == key_.back() || (has_exact_words_ && column == key_.front());
  });
  std::vector<uint64_t> values;
  using enum PackedValues::Sharing;
  values_ =
      PackedValues(rows, std::move(columns), has_exact_words_ && !keeps_rows ? kShared : kByRow, values);
  if (!is_empty_) fill(words_of(series_of(rows, key_)).as<uint64_t>(), rows.columns[key_.back()], values);
}

void HashedRows::fill(std::span<const uint64_t> words, const Column& times,
                      std::span<const uint64_t> values) {
  invariant(words.size() < INT32_MAX, "an index has fewer than 2^31 rows");
  const Column word_column{{TypeId::kBigint},
                           {nullptr, {reinterpret_cast<const char*>(words.data()), words.size_bytes()}}};
  Rows last_rows = lsm::sorted_by({{word_column, times}, words.size()}, std::array{0U, 1U});
  Rows earlier_rows;
  std::vector<uint64_t> distinct;
  distinct.reserve(words.size());
  for (size_t i = 0; i < words.size(); ++i) {
    const uint32_t row = last_rows[i];
    if (i + 1 < words.size() && words[last_rows[i + 1]] == words[row]) {
      earlier_rows.push_back(row);
    } else {
      last_rows[distinct.size()] = row;
      distinct.push_back(words[row]);
    }
  }
  last_rows.resize(distinct.size());
  hash_ = PerfectHash(distinct);
  const auto since = times.as<int64_t>();
  choose_eras(since, last_rows);

  slots_ = std::vector<Slot>(hash_.places());
  for (Slot& slot : slots_) slot.word = distinct.front();
  Rows places(distinct.size());
  hash_.places_of(distinct, places.data());
  home_of_spare_word_ = places.front();
  std::vector<int64_t> by_slot(slots_.size(), since[last_rows.front()]);
  for (size_t i = 0; const uint32_t row : last_rows) {
    const uint64_t era = std::ranges::lower_bound(era_ends_, since[row]) - era_ends_.begin();
    Slot& slot = slots_[places[i]];
    slot.word = words[row];
    slot.values.store(values[row] | era << kEraShift, std::memory_order_relaxed);
    by_slot[places[i++]] = since[row];
  }
  pack_valid_from(by_slot);
  if (earlier_rows.empty()) return;

  Rows starts(slots_.size() + 1);
  for (const uint32_t row : earlier_rows) ++starts[hash_.place_of(words[row])];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  earlier_.resize(earlier_rows.size());
  for (const uint32_t row : std::views::reverse(earlier_rows)) {
    const uint32_t slot = hash_.place_of(words[row]);
    earlier_[--starts[slot]] = {slot, since[row], values[row]};
  }
  for (size_t slot = 0; slot < slots_.size(); slot += kSlotsPerStart) earlier_starts_.push_back(starts[slot]);
  earlier_starts_.push_back(earlier_.size());
}

// Each has about as many series as the next, so few records are after their row's valid_from and yet before
// its era's end.
void HashedRows::choose_eras(std::span<const int64_t> times, RowSpan last_rows) {
  constexpr size_t kSampled = 8 * kFlaggedEra;
  std::vector<int64_t> sample;
  for (size_t i = 0; i < last_rows.size(); i += last_rows.size() / kSampled + 1)
    sample.push_back(times[last_rows[i]]);
  std::ranges::sort(sample);
  for (size_t era = 1; era < kFlaggedEra; ++era)
    era_ends_.push_back(sample[sample.size() * era / kFlaggedEra]);
  int64_t latest = sample.back();
  for (const uint32_t row : last_rows) latest = std::max(latest, times[row]);
  era_ends_.push_back(latest);
  era_ends_.push_back(INT64_MAX);
}

void HashedRows::pack_valid_from(std::span<const int64_t> by_slot) {
  const Frame<int64_t> frame = frame_of(by_slot);
  least_valid_from_ = frame.low;
  valid_from_bits_ = frame.width();
  if (valid_from_bits_ == 0) return;
  TimePacking::pack({reinterpret_cast<const uint64_t*>(by_slot.data()), by_slot.size()}, frame.low,
                    valid_from_bits_,
                    valid_from_.extend(TimePacking::bytes(by_slot.size(), valid_from_bits_)));
}

size_t HashedRows::memory_bytes() const {
  return slots_.size() * sizeof(Slot) + hash_.memory_bytes() + era_ends_.size() * sizeof(int64_t) +
         valid_from_.size() + earlier_.size() * sizeof(Earlier) + earlier_starts_.size() * sizeof(uint32_t) +
         values_.memory_bytes();
}

int64_t HashedRows::valid_from(uint32_t id) const {
  if (id >= slots_.size()) return earlier_[id - slots_.size()].valid_from;
  return static_cast<int64_t>(TimePacking::at(valid_from_.data(), least_valid_from_, valid_from_bits_, id));
}

uint64_t HashedRows::values_of(uint32_t id) const {
  return id < slots_.size() ? slots_[id].values.load(std::memory_order_relaxed)
                            : earlier_[id - slots_.size()].values;
}

Column HashedRows::read(DimensionColumn column, const Found& found) const {
  if (is_empty_ || column.number != key_.back())
    return values_.read(column.number, column.type, found.values);
  ColumnBuilder times(column.type);
  std::ranges::transform(found.ids, times.extend<int64_t>(found.ids.size()),
                         [this](uint32_t id) { return valid_from(id); });
  return times.view();
}

Column HashedRows::read_words(Type type, RowSpan ids) const {
  const auto word_of = [this](uint32_t id) {
    return slots_[id < slots_.size() ? id : earlier_[id - slots_.size()].slot].word;
  };
  ColumnBuilder words(type);
  if (type.layout() == Layout::kInt32) {
    std::ranges::transform(ids, words.extend<int32_t>(ids.size()), word_of);
  } else {
    std::ranges::transform(ids, words.extend<int64_t>(ids.size()), word_of);
  }
  return words.view();
}

Batch HashedRows::read_all(uint32_t first_id, uint32_t end_id,
                           std::span<const DimensionColumn> columns) const {
  Found found{Rows(end_id - first_id), std::vector<uint64_t>(end_id - first_id)};
  size_t count = 0;
  for (uint32_t id = first_id; id < end_id; ++id) {
    found.ids[count] = id;
    found.values[count] = values_of(id);
    const bool is_free = id < slots_.size() && slots_[id].word == slots_[home_of_spare_word_].word &&
                         id != home_of_spare_word_;
    count += is_free ? 0 : 1;
  }
  found.ids.resize(count);
  found.values.resize(count);
  Batch rows{.rows = count};
  for (const DimensionColumn column : columns) {
    const bool is_word = has_exact_words_ && key_.size() > 1 && column.number == key_.front();
    rows.columns.push_back(is_word ? read_words(column.type, found.ids) : read(column, found));
  }
  return rows;
}

void HashedRows::flag(const Batch& series) const {
  if (is_empty_) return;
  const Bytes words = words_of(series);
  for (const uint64_t word : words.as<uint64_t>()) {
    Slot& slot = slots_[hash_.place_of(word)];
    if (slot.word == word) slot.values.fetch_or(kFlaggedEra << kEraShift, std::memory_order_relaxed);
  }
}

// Several series may have one hash. They then share a slot and its earlier rows.
bool HashedRows::is_of_series(uint32_t id, const Probes& probes, size_t probe) const {
  return has_exact_words_ || std::ranges::all_of(std::views::iota(size_t{0}, key_.size() - 1), [&](size_t i) {
           return compare_values(probes.series.columns[i], probe, values_.apart().columns[key_[i]],
                                 number_of(id)) == 0;
         });
}

uint32_t HashedRows::find(const Probes& probes, size_t probe, int64_t time) const {
  const uint64_t word = probes.words.as<uint64_t>()[probe];
  const uint32_t slot = hash_.place_of(word);
  return !is_empty_ && slots_[slot].word == word ? find_in(slot, probes, probe, time) : kNone;
}

uint32_t HashedRows::find_in(uint32_t slot, const Probes& probes, size_t probe, int64_t time) const {
  if (valid_from(slot) <= time && is_of_series(slot, probes, probe)) return slot;
  if (earlier_.empty()) return kNone;
  const Earlier* const first = earlier_.data() + earlier_starts_[slot / kSlotsPerStart];
  const Earlier* row = std::ranges::upper_bound(
      first, earlier_.data() + earlier_starts_[slot / kSlotsPerStart + 1], std::pair(slot, time), {},
      [](const Earlier& one) { return std::pair(+one.slot, +one.valid_from); });
  for (; row != first && row[-1].slot == slot; --row) {
    const uint32_t id = slots_.size() + (row - 1 - earlier_.data());
    if (is_of_series(id, probes, probe)) return id;
  }
  return kNone;
}

HashedRows::Found HashedRows::find_all(const Probes& probes, Rows& unsure) const {
  const auto words = probes.words.as<uint64_t>();
  Found found{Rows(words.size() + kProbesAhead), std::vector<uint64_t>(words.size())};
  if (is_empty_) {
    unsure = lsm::consecutive(words.size());
    found.ids.resize(words.size());
    return found;
  }
  hash_.places_of(words, found.ids.data());
  const uint32_t* const places = found.ids.data();
  const Slot* const slots = slots_.data();
  const int64_t* const times = probes.times.data();
  const int64_t* const era_ends = era_ends_.data();
  uint64_t* const values = found.values.data();
  Rows early;
  for (size_t i = 0; i < kProbesAhead; ++i) __builtin_prefetch(&slots[places[i]]);
  for (size_t i = 0; i < words.size(); ++i) {
    __builtin_prefetch(&slots[places[i + kProbesAhead]]);
    const Slot& slot = slots[places[i]];
    const uint64_t held = values[i] = slot.values.load(std::memory_order_relaxed);
    if (slot.word != words[i] || times[i] < era_ends[held >> kEraShift] || held >> kEraShift == kFlaggedEra)
        [[unlikely]]
      (slot.word != words[i] || held >> kEraShift == kFlaggedEra ? unsure : early).push_back(i);
  }
  found.ids.resize(words.size());
  for (size_t first = 0; first < early.size(); first += kGroupRows)
    find_earlier(probes, RowSpan(early).subspan(first, std::min(kGroupRows, early.size() - first)), found,
                 unsure);
  if (!has_exact_words_) confirm_series(probes, found, unsure);
  return found;
}

void HashedRows::find_earlier(const Probes& probes, RowSpan some, Found& found, Rows& unsure) const {
  for (const uint32_t probe : some) {
    const uint32_t slot = found.ids[probe];
    if (valid_from_bits_ > 0)
      __builtin_prefetch(valid_from_.data() + TimePacking::offset_of(slot, valid_from_bits_));
    if (earlier_.empty()) continue;
    const uint32_t* const starts = &earlier_starts_[slot / kSlotsPerStart];
    __builtin_prefetch(earlier_.data() + starts[0]);
    __builtin_prefetch(earlier_.data() + std::midpoint(starts[0], starts[1]));
  }
  for (const uint32_t probe : some) {
    const uint32_t id = find_in(found.ids[probe], probes, probe, probes.times[probe]);
    if (id == kNone) {
      unsure.push_back(probe);
    } else {
      found.ids[probe] = id;
      found.values[probe] = values_of(id);
    }
  }
}

void HashedRows::confirm_series(const Probes& probes, const Found& found, Rows& unsure) const {
  Rows numbers;
  for (size_t first = 0; first < found.ids.size(); first += kGroupRows) {
    const size_t end = std::min(first + kGroupRows, found.ids.size());
    numbers.clear();
    for (size_t probe = first; probe < end; ++probe)
      numbers.push_back(values_.number_in(found.values[probe]));
    for (const uint32_t column : std::span(key_).first(key_.size() - 1)) {
      const Column some = values_.apart().columns[column].take(numbers);
      if (some.type.layout() != Layout::kString) continue;
      for (size_t row = 0; row < numbers.size(); ++row) __builtin_prefetch(some.string(row).data());
    }
    for (size_t probe = first; probe < end; ++probe) {
      if (!is_of_series(found.ids[probe], probes, probe)) unsure.push_back(probe);
    }
  }
  std::ranges::sort(unsure);
  unsure.erase(std::ranges::unique(unsure).begin(), unsure.end());
}

}  // namespace millrace::partition
