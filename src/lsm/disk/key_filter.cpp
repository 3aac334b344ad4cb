#include "lsm/disk/key_filter.h"

#include "column/bit_pack.h"
#include "lsm/rows/arrival.h"
#include "lsm/rows/keys.h"

namespace millrace::lsm {
namespace {

constexpr size_t kPrefetchRows = 24;

}  // namespace

// The hash has mostly been spent on choosing the bucket, so the time helps to choose the bits.
KeyFilter::Bucket KeyFilter::bits_of(int64_t time, uint32_t hash) {
  const uint64_t mixed = (static_cast<uint64_t>(time) * 0x9e3779b97f4a7c15 ^ hash) * 0xbf58476d1ce4e5b9;
  Bucket bits;
  for (size_t i = 0; i < bits.words.size(); ++i) bits.words[i] = 1U << (mixed >> (24 + 5 * i) & 31);
  return bits;
}

KeyFilter::KeyFilter(const ComponentPtr& component, const Shape& shape)
    : buckets_(component->info.rows * kBytesPerKey / sizeof(Bucket) + 1) {
  const Rows key_columns = consecutive(shape.key.size());
  const size_t time_in_key = std::ranges::find(shape.key, shape.time) - shape.key.begin();
  ComponentReader reader(component);
  reader.for_each_block([&](const Index& page, size_t block) {
    Batch keys{.rows = page.rows[block]};
    for (const uint32_t column : shape.key) keys.columns.push_back(reader.read(page, block, column));
    const Bytes hashed = identity_hashes(keys, key_columns);
    vectorized([this, hashes = hashed.as<uint32_t>(), times = keys.columns[time_in_key].as<int64_t>()] {
      for (size_t row = 0; row < hashes.size(); ++row) {
        __builtin_prefetch(&buckets_[bucket_of(hashes[std::min(row + kPrefetchRows, hashes.size() - 1)])]);
        Bucket& bucket = buckets_[bucket_of(hashes[row])];
        const Bucket bits = bits_of(times[row], hashes[row]);
        for (size_t i = 0; i < bits.words.size(); ++i) bucket.words[i] |= bits.words[i];
      }
    });
  });
}

std::shared_ptr<const KeyFilter> KeyFilter::of(const Component& component) {
  return component.folder->storage().search_aids.find<KeyFilter>(place_of(component));
}

void KeyFilter::sift(std::span<const int64_t> times, std::span<const uint32_t> hashes, Rows& rows) const {
  rows.resize(vectorized([=, this, rows = std::span(rows)] {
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

Rows rows_maybe_stored(const Components& components, uint64_t generation, std::span<const int64_t> times,
                       std::span<const uint32_t> hashes) {
  Rows found;
  const Frame<int64_t> all = frame_of(times);
  for (const ComponentPtr& component : components) {
    const TimeRange extent = component->info.extent;
    if (micros(extent.begin) > all.high) break;
    if (micros(extent.end) <= all.low || component->generation <= generation) continue;
    Rows rows = rows_within(times, extent);
    if (rows.empty()) continue;
    if (const auto filter = KeyFilter::of(*component)) filter->sift(times, hashes, rows);
    found.insert(found.end(), rows.begin(), rows.end());
  }
  return found;
}

}  // namespace millrace::lsm
