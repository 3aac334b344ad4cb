#include "lsm/disk/key_filter.h"

#include <cmath>
#include <deque>

#include "lsm/rows/arrival.h"
#include "lsm/rows/keys.h"

namespace millrace::lsm {
namespace {

constexpr size_t kPrefetchRows = 24;

// The keys of one block, in order.
struct BlockKeys {
  BlockKeys(ComponentReader& reader, const Index& page, size_t block, const Shape& shape) {
    Batch keys{.rows = page.rows[block]};
    for (const uint32_t column : shape.order()) keys.columns.push_back(reader.read(page, block, column));
    time_column = keys.columns.back();
    hashed = identity_hashes(keys, consecutive(keys.columns.size()), keys.columns.size() - 1);
  }

  std::span<const int64_t> times() const { return time_column.as<int64_t>(); }
  std::span<const uint32_t> hashes() const { return hashed.as<uint32_t>(); }
  uint32_t series(size_t row) const { return hashes()[row] ^ hash_of_time(times()[row]); }

  Column time_column;
  Bytes hashed;
};

// Each key's bits are in one line of the cache.
class BloomFilter final : public KeyFilter {
 public:
  explicit BloomFilter(size_t keys) : buckets_(keys * kBloomBytesPerKey / sizeof(Bucket) + 1) {}

  void add(const BlockKeys& keys) {
    vectorized([this, hashes = keys.hashes(), times = keys.times()] {
      for (size_t row = 0; row < hashes.size(); ++row) {
        __builtin_prefetch(&buckets_[bucket_of(hashes[std::min(row + kPrefetchRows, hashes.size() - 1)])]);
        Bucket& bucket = buckets_[bucket_of(hashes[row])];
        const Bucket bits = bits_of(times[row], hashes[row]);
        for (size_t i = 0; i < bits.words.size(); ++i) bucket.words[i] |= bits.words[i];
      }
    });
  }

  void sift(std::span<const int64_t> times, std::span<const uint32_t> hashes, Rows& all) const override {
    all.resize(vectorized([=, this, rows = std::span(all)] {
      const auto prefetch = [&](size_t i) { __builtin_prefetch(&buckets_[bucket_of(hashes[rows[i]])]); };
      for (size_t i = 0; i < std::min(kPrefetchRows, rows.size()); ++i) prefetch(i);
      size_t kept = 0;
      for (size_t i = 0; i < rows.size(); ++i) {
        prefetch(std::min(i + kPrefetchRows, rows.size() - 1));
        const uint32_t row = rows[i];
        const Bucket& bucket = buckets_[bucket_of(hashes[row])];
        const Bucket bits = bits_of(times[row], hashes[row]);
        uint32_t missing = 0;
        for (size_t word = 0; word < bits.words.size(); ++word)
          missing |= bits.words[word] & ~bucket.words[word];
        if (missing == 0) rows[kept++] = row;
      }
      return kept;
    }));
  }

  bool is_bloom() const override { return true; }
  size_t memory_bytes() const override { return buckets_.size() * sizeof(Bucket); }

 private:
  struct alignas(32) Bucket {
    std::array<uint32_t, 8> words{};
  };

  // The hash has mostly been spent on choosing the bucket, so the time helps to choose the bits.
  [[gnu::always_inline]] static Bucket bits_of(int64_t time, uint32_t hash) {
    const uint64_t mixed = (static_cast<uint64_t>(time) * 0x9e3779b97f4a7c15 ^ hash) * 0xbf58476d1ce4e5b9;
    Bucket bits;
    for (size_t i = 0; i < bits.words.size(); ++i) bits.words[i] = 1U << (mixed >> (24 + 5 * i) & 31);
    return bits;
  }
  size_t bucket_of(uint32_t hash) const { return hash * buckets_.size() >> 32; }

  std::vector<Bucket> buckets_;
};

// Cuts a component's time into cells, each about half as long as the gap between a series' records.
class Cells {
 public:
  static constexpr uint64_t kPerEntry = 64;

  // Nothing unless the series of `sample` have many records each, and hardly two in one cell.
  static std::optional<Cells> suiting(const BlockKeys& sample, TimeRange extent) {
    const auto times = sample.times();
    std::vector<double> gaps;
    for (size_t row = 1; row < times.size(); ++row) {
      if (sample.series(row) == sample.series(row - 1))
        gaps.push_back(1.0 * times[row] - 1.0 * times[row - 1]);
    }
    if (gaps.size() <= times.size() * 3 / 4) return std::nullopt;
    std::ranges::sort(gaps);
    const double length = 1.0 * micros(extent.end) - 1.0 * micros(extent.begin);
    const double entries = std::ceil(length / (kPerEntry * 0.6 * std::max(gaps[gaps.size() / 2], 2.0)));
    const double width = std::max(length / (kPerEntry * entries), 2.0);
    if (gaps[gaps.size() / 32] < width) return std::nullopt;
    return Cells(extent.begin, static_cast<uint64_t>(0x1p64 / (width + 0.001)));
  }

  uint64_t of(int64_t time) const {
    return (static_cast<unsigned __int128>(static_cast<uint64_t>(time) - begin_) * scale_) >> 64;
  }

 private:
  Cells(Timestamp begin, uint64_t scale) : begin_(micros(begin)), scale_(scale) {}

  uint64_t begin_;
  uint64_t scale_;
};

// A hash table from a series and a run of cells to the bits of those that have a record. Entries whose hashes
// are alike only let more keys through.
class SeriesFilter final : public KeyFilter {
 public:
  struct Run {
    uint32_t hash;
    uint64_t cells;
  };
  static constexpr size_t kBytesPerRun = 11;

  static Run run_of(uint32_t series, uint64_t cell) {
    return {series ^ hash_of_time(static_cast<int64_t>(cell / Cells::kPerEntry)),
            uint64_t{1} << cell % Cells::kPerEntry};
  }

  SeriesFilter(Cells cells, const std::deque<Run>& runs)
      : cells_(cells), starts_(runs.size() / 4 + 2), entries_(runs.size()) {
    for (const Run& run : runs) ++starts_[bucket_of(run.hash)];
    std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
    for (const Run& run : runs)
      entries_[--starts_[bucket_of(run.hash)]] = {static_cast<uint16_t>(run.hash), run.cells};
  }

  void sift(std::span<const int64_t> times, std::span<const uint32_t> hashes, Rows& rows) const override {
    // A series' rows often come together, and then share the search for its entries.
    std::optional<Run> found;
    std::erase_if(rows, [&](uint32_t row) {
      const Run sought = run_of(hashes[row] ^ hash_of_time(times[row]), cells_.of(times[row]));
      if (!found || found->hash != sought.hash) found = {sought.hash, cells_at(sought.hash)};
      return (found->cells & sought.cells) == 0;
    });
  }

  bool is_bloom() const override { return false; }
  size_t memory_bytes() const override { return entries_.size() * kBytesPerRun; }

 private:
  struct [[gnu::packed]] Entry {
    uint16_t tag;
    uint64_t cells;
  };

  size_t bucket_of(uint32_t hash) const { return hash * (starts_.size() - 1) >> 32; }
  uint64_t cells_at(uint32_t hash) const {
    uint64_t cells = 0;
    const size_t bucket = bucket_of(hash);
    for (size_t i = starts_[bucket]; i < starts_[bucket + 1]; ++i)
      cells |= entries_[i].tag == static_cast<uint16_t>(hash) ? entries_[i].cells : 0;
    return cells;
  }

  Cells cells_;
  std::vector<uint32_t> starts_;  // Of each bucket's entries, and then their end.
  std::vector<Entry> entries_;
};

}  // namespace

KeyFilter::Pointer KeyFilter::bloom(const ComponentPtr& component, const Shape& shape) {
  const auto filter = std::make_shared<BloomFilter>(component->info.rows);
  ComponentReader reader(component);
  reader.for_each_block([&](const Index& page, size_t block) { filter->add({reader, page, block, shape}); });
  return filter;
}

KeyFilter::Pointer KeyFilter::by_series(const ComponentPtr& component, const Shape& shape, size_t bytes_max) {
  ComponentReader reader(component);
  const std::optional<Cells> cells =
      Cells::suiting({reader, *reader.page(*reader.root(), 0), 0, shape}, component->info.extent);
  if (!cells) return nullptr;
  const size_t runs_max =
      std::min<size_t>(bytes_max, component->info.rows * kBloomBytesPerKey) / SeriesFilter::kBytesPerRun;
  std::deque<SeriesFilter::Run> runs;
  reader.for_each_block([&](const Index& page, size_t block) {
    if (runs.size() > runs_max) return;
    const BlockKeys keys(reader, page, block, shape);
    const auto run_at = [&](size_t row) {
      return SeriesFilter::run_of(keys.series(row), cells->of(keys.times()[row]));
    };
    SeriesFilter::Run run = run_at(0);
    for (size_t row = 1; row < keys.times().size(); ++row) {
      const SeriesFilter::Run next = run_at(row);
      if (next.hash != run.hash) runs.push_back(std::exchange(run, next));
      run.cells |= next.cells;
    }
    runs.push_back(run);
  });
  return runs.size() > runs_max ? nullptr : std::make_shared<SeriesFilter>(*cells, runs);
}

KeyFilter::Pointer KeyFilter::of(const Component& component) {
  return component.folder->storage().search_aids.find<KeyFilter>(place_of(component));
}

}  // namespace millrace::lsm
