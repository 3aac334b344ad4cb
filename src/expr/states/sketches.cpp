// Approximate aggregates. Each sketch is a function of the set or multiset of its values alone.
#include <algorithm>
#include <numbers>

#include "expr/states/cells.h"
#include "expr/value_hash.h"

namespace millrace::expr {
namespace {

// HyperLogLog, which keeps the hashes themselves while they take less room than its registers.
struct DistinctSketch {
  static constexpr int kIndexBits = 12;
  static constexpr size_t kRegisters = size_t{1} << kIndexBits;
  static constexpr int kRankMax = 64 - kIndexBits + 1;

  std::vector<uint64_t> hashes;  // Sorted.
  std::vector<uint8_t> registers;

  size_t heap_bytes() const { return hashes.capacity() * sizeof(uint64_t) + registers.capacity(); }

  void add(uint64_t hash) {
    if (registers.empty()) {
      // Hashes are spread evenly, so its place is near its share of them.
      auto at = hashes.begin() + static_cast<ptrdiff_t>(UInt128{hash} * hashes.size() >> 64);
      while (at != hashes.end() && *at < hash) ++at;
      while (at != hashes.begin() && at[-1] >= hash) --at;
      if (at == hashes.end() || *at != hash) hashes.insert(at, hash);
      if (hashes.size() * sizeof(uint64_t) > kRegisters) use_registers();
    } else {
      uint8_t& rank = registers[hash >> (64 - kIndexBits)];
      rank = std::max<int>(rank, std::min(std::countl_zero(hash << kIndexBits) + 1, kRankMax));
    }
  }

  void merge(const DistinctSketch& other) {
    if (registers.empty() && other.hashes.size() > 8) {
      std::vector<uint64_t> both;
      both.reserve(hashes.size() + other.hashes.size());
      std::ranges::set_union(hashes, other.hashes, std::back_inserter(both));
      hashes = std::move(both);
      if (hashes.size() * sizeof(uint64_t) > kRegisters) use_registers();
      return;
    }
    for (const uint64_t hash : other.hashes) add(hash);
    if (other.registers.empty()) return;
    use_registers();
    std::ranges::transform(registers, other.registers, registers.begin(), std::ranges::max);
  }

  void use_registers() {
    registers.resize(kRegisters);
    for (const uint64_t hash : std::exchange(hashes, {})) add(hash);
  }

  // Ertl's improved raw estimator, which needs no tables of bias.
  int64_t estimate() const {
    if (registers.empty()) return std::ssize(hashes);
    std::array<std::array<uint16_t, kRankMax + 1>, 4> counts{};  // Several, so that additions overlap.
    for (size_t i = 0; i < kRegisters; ++i) ++counts[i % 4][std::min<int>(registers[i], kRankMax)];
    std::array<double, kRankMax + 1> shares{};
    for (int rank = 0; rank <= kRankMax; ++rank) {
      for (const auto& some : counts) shares[rank] += some[rank] / double{kRegisters};
    }
    double sum = 0;
    for (int rank = kRankMax; rank >= 1; --rank) sum = (sum + shares[rank]) / 2;
    double empty = shares[0];
    sum += empty;
    for (int step = 0; step < 32; ++step) sum += std::ldexp(empty *= empty, step);
    return std::llround(kRegisters / (2 * std::numbers::ln2 * sum));
  }
};

class DistinctSketches final : public ObjectCells<DistinctSketch> {
 public:
  void load(Reader& in) override {
    ObjectCells::load(in);
    for (const auto& sketch : cells())
      check_saved(sketch.registers.empty() || sketch.registers.size() == DistinctSketch::kRegisters);
  }

  void update(const Batch& inputs, RowSpan groups) override {
    std::vector<uint64_t> hashes(inputs.rows);
    mix_value_hashes(inputs.columns[0], hashes);
    for_each_value(inputs.columns[0], [&](size_t row) {
      change(groups[row], [&](DistinctSketch& sketch) { sketch.add(hashes[row]); });
    });
  }

  Column finish() const override {
    Buffer out;
    for (const DistinctSketch& sketch : cells()) out.put(sketch.estimate());
    return {kBigint, out.share()};
  }

 private:
  void merge_cell(DistinctSketch& sketch, const DistinctSketch& other, Direction) const override {
    sketch.merge(other);
  }
};

// A histogram with logarithmic buckets, as in DDSketch. A value's bucket is the value rounded to 7 bits after
// its leading one, so it is within 0.4% of it.
struct QuantileSketch {
  static constexpr int kDroppedBits = 52 - 7;

  struct Bucket {
    int64_t key;
    int64_t count;
  };

  std::vector<Bucket> buckets;  // Sorted, and none empty.

  static int64_t key_of(double value) {
    const auto size = std::bit_cast<int64_t>(value != value ? double{NAN} : std::abs(value));
    int64_t key = (size + (int64_t{1} << (kDroppedBits - 1))) >> kDroppedBits;
    if (std::isfinite(value) && std::isinf(value_of(key))) --key;
    return value < 0 ? -key : key;
  }
  static double value_of(int64_t key) {
    return std::copysign(std::bit_cast<double>(std::abs(key) << kDroppedBits), key);
  }

  size_t heap_bytes() const { return buckets.capacity() * sizeof(Bucket); }

  void add(int64_t key, int64_t count) {
    // Where values are dense no bucket is missing, so the distance from the last one finds the place.
    const auto from_last = static_cast<size_t>(buckets.empty() ? 0 : buckets.back().key - key);
    const bool is_dense = from_last < buckets.size() && buckets.end()[-1 - from_last].key == key;
    const auto at =
        is_dense ? buckets.end() - 1 - from_last : std::ranges::lower_bound(buckets, key, {}, &Bucket::key);
    if (at == buckets.end() || at->key != key) {
      buckets.insert(at, {key, count});
    } else if (at->count += count; at->count == 0) {
      buckets.erase(at);
    }
  }
};

class QuantileSketches final : public ObjectCells<QuantileSketch> {
 public:
  void update(const Batch& inputs, RowSpan groups) override {
    const auto values = inputs.columns[0].as<double>();
    for_each_value(inputs.columns[0], [&](size_t row) {
      change(groups[row],
             [&](QuantileSketch& sketch) { sketch.add(QuantileSketch::key_of(values[row]), 1); });
    });
  }

  Column finish() const override {
    StringsWriter out(size());
    for (const QuantileSketch& sketch : cells()) {
      encode(out.chars(), sketch);
      out.end_value();
    }
    return out.finish(kBytes);
  }

 private:
  void merge_cell(QuantileSketch& sketch, const QuantileSketch& other, Direction direction) const override {
    for (const auto [key, count] : other.buckets) sketch.add(key, count * static_cast<int>(direction));
  }
};

}  // namespace

std::optional<double> sketch_quantile(std::string_view sketch, double fraction) {
  const auto buckets = from_bytes<QuantileSketch>(Bytes(nullptr, sketch)).buckets;
  int64_t total = 0;
  for (const auto& bucket : buckets) total += bucket.count;
  auto rank = static_cast<int64_t>(std::ceil(checked_fraction(fraction) * static_cast<double>(total)));
  for (const auto [key, count] : buckets) {
    if (rank <= count) return QuantileSketch::value_of(key);
    rank -= count;
  }
  return std::nullopt;
}

std::unique_ptr<Cells> make_distinct_sketches() { return std::make_unique<DistinctSketches>(); }
std::unique_ptr<Cells> make_quantile_sketches() { return std::make_unique<QuantileSketches>(); }

}  // namespace millrace::expr
