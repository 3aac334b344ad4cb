// Sorting reads each key as a series of 64-bit words whose unsigned order is the key's order. Each row's word
// and number are packed into one integer for a vectorised sort, and only rows that tie go on to the next
// word.
#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "column/bit_pack.h"
#include "column/flags.h"
#include "column/integers.h"
#include "column/kernels.h"

namespace millrace {
namespace {

constexpr uint64_t kSignBit = uint64_t{1} << 63;
constexpr size_t kInsertionRowsMax = 24;
constexpr size_t kShortTieRowsMax = 16;
constexpr size_t kCharsPerWord = 7;  // The last byte says how many there are, or that more follow.
constexpr int kStringWordsMax = 8;   // Longer common prefixes are left to comparison.
constexpr size_t kDealtRowsMin = 2048;
constexpr size_t kDealtRowsMax = 1 << 18;
constexpr size_t kDealtRunRowsMin = 32;
constexpr int kBucketBitsMax = 15;
constexpr int kCachedWords = 2;
constexpr int kNullWord = -1;

uint64_t ordered_word(double value) {
  if (value != value) return ~uint64_t{0};
  const auto bits = std::bit_cast<uint64_t>(value + 0.0);
  return (bits & kSignBit) != 0 ? ~bits : bits | kSignBit;
}

uint64_t ordered_word(std::string_view text, size_t index) {
  text.remove_prefix(std::min(text.size(), index * kCharsPerWord));
  uint64_t word = 0;
  if (text.size() > kCharsPerWord) {
    std::memcpy(&word, text.data(), sizeof(word));
    return (std::byteswap(word) & ~uint64_t{0xff}) | (kCharsPerWord + 1);
  }
  for (size_t i = 0; i < text.size(); ++i) word |= uint64_t{static_cast<uint8_t>(text[i])} << (56 - 8 * i);
  return word | text.size();
}

void sort_integers(std::span<uint64_t> items) {
  thread_local const hwy::Sorter sorter;
  sorter(items.data(), items.size(), hwy::SortAscending());
}

// Whether they are a few long ascending runs, as those of a merge are.
bool comes_in_runs(std::span<const uint64_t> items) {
  if (items.size() < kDealtRowsMin || items.size() > kDealtRowsMax) return false;
  const size_t descents = vectorized([sample = items.first(kDealtRowsMin)] {
    size_t found = 0;
    for (size_t i = 1; i < sample.size(); ++i) found += sample[i] < sample[i - 1] ? 1 : 0;
    return found;
  });
  return descents * kDealtRunRowsMin <= kDealtRowsMin;
}

// Returns the items in order. Dealing them into buckets by their leading bits keeps the order of those with
// one word, so only a bucket that gets several words is left to sort.
Buffer deal(std::span<const uint64_t> items, int item_bits, int row_bits) {
  const int shift =
      std::max(row_bits, item_bits - std::min<int>(kBucketBitsMax, std::bit_width(items.size())));
  Rows edges((size_t{1} << (item_bits - shift)) + 1);
  uint32_t* const ends = edges.data() + 1;
  for (const uint64_t item : items) ++ends[item >> shift];
  std::exclusive_scan(edges.begin(), edges.end(), edges.begin(), 0U);
  Buffer buffer;
  uint64_t* const dealt = buffer.extend<uint64_t>(items.size());
  for (const uint64_t item : items) dealt[ends[item >> shift]++] = item;

  const Rows descents = rows_where(items.size() - 1, [dealt](size_t i) { return dealt[i] > dealt[i + 1]; });
  for (size_t sorted = 0; const uint32_t i : descents) {
    if (i < sorted) continue;
    const size_t bucket = dealt[i] >> shift;
    sorted = ends[bucket];
    if (sorted - edges[bucket] > kInsertionRowsMax) {
      sort_integers({dealt + edges[bucket], dealt + sorted});
      continue;
    }
    for (size_t next = i + 1; next < sorted; ++next) {
      const uint64_t item = dealt[next];
      size_t at = next;
      for (; at > edges[bucket] && item < dealt[at - 1]; --at) dealt[at] = dealt[at - 1];
      dealt[at] = item;
    }
  }
  return buffer;
}

class Sorter {
 public:
  Sorter(const Batch& batch, std::span<const SortKey> keys)
      : batch_(batch),
        keys_(keys),
        rows_(batch.rows),
        scratch_(std::make_unique_for_overwrite<uint64_t[]>(batch.rows)),
        row_bits_(std::bit_width(batch.rows)) {}

  Rows run() && {
    std::iota(rows_.begin(), rows_.end(), 0);
    cache_leading_words();
    sort(0, rows_.size(), start_of(0));
    return std::move(rows_);
  }

 private:
  struct Level {
    size_t key;
    int word;
  };

  const Column& column_of(size_t key) const { return batch_.columns[keys_[key].column]; }

  // Ties are scattered over the column, where finding a string takes three misses of the processor's cache.
  void cache_leading_words() {
    if (keys_.empty() || column_of(0).type.layout() != Layout::kString) return;
    leading_words_.resize(rows_.size());
    for (size_t row = 0; row < rows_.size(); ++row) {
      for (int word = 0; word < kCachedWords; ++word)
        leading_words_[row][word] = ordered_word(column_of(0).string(row), word);
    }
  }

  bool is_cached(Level level) const {
    return level.key == 0 && level.word < kCachedWords && !leading_words_.empty();
  }

  Level start_of(size_t key) const {
    return {key, key < keys_.size() && !column_of(key).nulls.empty() ? kNullWord : 0};
  }

  // Where to go on among rows that tie with `row` at `level`.
  Level after(Level level, uint32_t row) const {
    const Column& column = column_of(level.key);
    bool more = false;
    if (level.word == kNullWord) {
      more = !column.is_null(row);
    } else if (column.type.layout() == Layout::kString) {
      const uint64_t word =
          is_cached(level) ? leading_words_[row][level.word] : ordered_word(column.string(row), level.word);
      more = (word & 0xff) > kCharsPerWord;
    } else {
      more = column.type.layout() == Layout::kInt128 && level.word == 0;
    }
    return more ? Level{level.key, level.word + 1} : start_of(level.key + 1);
  }

  // Whether its word is all of its key.
  bool is_whole(Level level) const {
    const Layout layout = column_of(level.key).type.layout();
    return level.word == 0 && layout != Layout::kString && layout != Layout::kInt128;
  }

  bool is_last(Level level) const { return level.key + 1 == keys_.size() && is_whole(level); }

  bool has_words(Level level) const {
    const Type type = column_of(level.key).type;
    const bool by_value =
        type.id == TypeId::kInterval || (type.id == TypeId::kNumeric && type.precision == 0);
    return level.word == kNullWord || (!by_value && level.word < kStringWordsMax);
  }

  void load_words(std::span<const uint32_t> rows, Level level, uint64_t* __restrict words) const {
    const Column& column = column_of(level.key);
    if (level.word == kNullWord) {
      for (size_t i = 0; i < rows.size(); ++i)
        words[i] = column.is_null(rows[i]) != keys_[level.key].nulls_first;
      return;
    }
    const uint64_t flip = keys_[level.key].descending ? ~uint64_t{0} : 0;
    if (is_cached(level)) {
      for (size_t i = 0; i < rows.size(); ++i) words[i] = leading_words_[rows[i]][level.word] ^ flip;
      return;
    }
    with_slot_type(column.type.layout(), [&]<class T>(T) {
      const T* slots = column.as<T>().data();
      const auto word_of = [&](T slot) -> uint64_t {
        if constexpr (std::is_same_v<T, uint32_t>) {
          return ordered_word(column.strings[slot], level.word);
        } else if constexpr (std::is_same_v<T, double>) {
          return ordered_word(slot);
        } else if constexpr (std::is_same_v<T, Int128>) {
          return level.word == 0 ? static_cast<uint64_t>(slot >> 64) ^ kSignBit : static_cast<uint64_t>(slot);
        } else {
          return static_cast<uint64_t>(int64_t{slot}) ^ kSignBit;
        }
      };
      if (!in_first_order_) {
        for (size_t i = 0; i < rows.size(); ++i) words[i] = word_of(slots[rows[i]]) ^ flip;
        return;
      }
      vectorized([=, count = rows.size()] {
        for (size_t row = 0; row < count; ++row) words[row] = word_of(slots[row]) ^ flip;
      });
    });
  }

  void sort(size_t begin, size_t count, Level level) {
    if (count < 2 || level.key == keys_.size()) return;
    const std::span<uint32_t> rows(rows_.data() + begin, count);
    if (!has_words(level)) return sort_by_comparing(rows, level.key);
    in_first_order_ &= count == rows_.size();
    load_words(rows, level, scratch_.get() + begin);
    sort_loaded(begin, count, level);
  }

  void sort_loaded(size_t begin, size_t count, Level level) {
    uint32_t* rows = rows_.data() + begin;
    uint64_t* words = scratch_.get() + begin;
    if (std::adjacent_find(words, words + count, std::greater_equal()) == words + count) return;
    if (count > kInsertionRowsMax && !std::is_sorted(words, words + count))
      return sort_packed(begin, count, level);

    for (size_t i = 1; i < count; ++i) {
      for (size_t at = i; at > 0 && words[at] < words[at - 1]; --at) {
        std::swap(words[at], words[at - 1]);
        std::swap(rows[at], rows[at - 1]);
      }
    }
    for (size_t first = 0, end = 1; first < count; first = end++) {
      while (end < count && words[end] == words[first]) ++end;
      if (end - first > 1) sort(begin + first, end - first, after(level, rows[first]));
    }
  }

  // If the words vary in more bits than fit beside a row number, ties in the leading ones are taken up again.
  void sort_packed(size_t begin, size_t count, Level level) {
    uint32_t* rows = rows_.data() + begin;
    uint64_t* items = scratch_.get() + begin;
    const auto [low, high] = frame_of<uint64_t>({items, count});
    const int row_bits = row_bits_;
    const int dropped_bits = std::max(0, row_bits - std::countl_zero(high - low));
    vectorized([=, low = low] {
      for (size_t i = 0; i < count; ++i) items[i] = (items[i] - low) >> dropped_bits << row_bits | rows[i];
    });
    const int item_bits = std::bit_width(high - low) - dropped_bits + row_bits;
    const Buffer dealt = comes_in_runs({items, count}) ? deal({items, count}, item_bits, row_bits) : Buffer();
    dealt.empty() ? sort_integers({items, count}) : void(items = elements<uint64_t>(dealt).data());
    vectorized([=] {
      for (size_t i = 0; i < count; ++i) rows[i] = items[i] & ((uint64_t{1} << row_bits) - 1);
    });
    if (dropped_bits == 0 && is_last(level)) return;

    // Even entries are the first row of a tie, and odd ones its last.
    const auto ties_next = [=](size_t i) { return (items[i] ^ items[i + 1]) >> row_bits == 0; };
    Rows edges = rows_where(count - 2, [=](size_t i) { return ties_next(i) != ties_next(i + 1); });
    for (uint32_t& edge : edges) ++edge;
    if (ties_next(0)) edges.insert(edges.begin(), 0);
    if (ties_next(count - 2)) edges.push_back(count - 1);
    if (dropped_bits == 0 && is_whole(level) && edges.size() * kShortTieRowsMax >= count) {
      if (const Level next = start_of(level.key + 1); has_words(next))
        return sort_short_ties(begin, count, edges, next);
    }
    for (size_t i = 0; i < edges.size(); i += 2) {
      sort(begin + edges[i], edges[i + 1] + 1 - edges[i],
           dropped_bits == 0 ? after(level, rows[edges[i]]) : level);
    }
  }

  // Their next words are scattered. Loaded in one pass, the waits for them overlap.
  void sort_short_ties(size_t begin, size_t count, RowSpan edges, Level level) {
    in_first_order_ = false;
    load_words({rows_.data() + begin, count}, level, scratch_.get() + begin);
    for (size_t i = 0; i < edges.size(); i += 2)
      sort_loaded(begin + edges[i], edges[i + 1] + 1 - edges[i], level);
  }

  void sort_by_comparing(std::span<uint32_t> rows, size_t first_key) const {
    std::ranges::sort(rows, [&](uint32_t a, uint32_t b) {
      for (const SortKey& key : keys_.subspan(first_key)) {
        const Column& column = batch_.columns[key.column];
        if (column.is_null(a) != column.is_null(b)) return column.is_null(a) == key.nulls_first;
        if (const int order = compare_values(column, a, column, b); order != 0)
          return (order > 0) == key.descending;
      }
      return a < b;
    });
  }

  const Batch& batch_;
  std::span<const SortKey> keys_;
  Rows rows_;
  std::unique_ptr<uint64_t[]> scratch_;
  int row_bits_;
  bool in_first_order_ = true;                                     // While all rows tie.
  std::vector<std::array<uint64_t, kCachedWords>> leading_words_;  // Of the first key, if it is a string.
};

}  // namespace

Rows sorted_rows(const Batch& batch, std::span<const SortKey> keys) { return Sorter(batch, keys).run(); }

}  // namespace millrace
