// Each key column is first reduced to 64-bit words that are equal exactly when the values are. While the
// words' ranges are narrow enough, a row's words are packed into one integer, which indexes an array or else
// a hash table. Otherwise rows are hashed, and compared word by word.
//
// Often one column all but decides the others, as a store does its region. Then that column alone indexes an
// array, whose entries hold the rest of the first key seen, and only the exceptions are hashed.
#include "expr/group_table.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "column/flags.h"
#include "expr/columns.h"
#include "expr/key_words.h"
#include "expr/types.h"

namespace millrace::expr {
namespace {

// Rows are taken this many at a time, so that the intermediate arrays stay in the first-level cache.
constexpr size_t kChunkRows = 1024;
constexpr size_t kPrefetchDistance = 32;

// An array is used while it has at most this many slots for each group, or this many in all.
constexpr size_t kArraySlotsPerGroup = 32;
constexpr size_t kArraySlotsFree = size_t{1} << 10;
// An array this small is quicker than any alternative.
constexpr int kSmallArrayBits = 15;

// A table stops being led by one column when more than one row in this many is an exception, for a while.
constexpr size_t kRowsPerException = 3;
constexpr int64_t kPatienceRows = 1 << 14;

constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

uint64_t scramble(uint64_t value) {
  value *= kGoldenRatio;
  return (value ^ (value >> 32)) * 0xd6e8feb86659fd93;
}

// Where one word goes in a packed key. Its values' codes take `bits` bits; NULL is all ones.
//
// A code counts the steps from `base`, so that values such as whole hours take few bits. Multiplying by the
// inverse of the step's odd part, and rotating out its twos, divides exactly. That maps all integers one to
// one, so a value between two steps shares no code.
struct Packing {
  uint64_t base = 0;
  uint64_t inverse = 1;
  int twos = 0;
  int bits = 0;
  int shift = 0;

  uint64_t null_code() const { return (uint64_t{1} << bits) - 1; }
  bool has_steps() const { return inverse != 1 || twos != 0; }
  uint64_t code(uint64_t value) const { return std::rotr((value - base) * inverse, twos); }

  void set_step(uint64_t step) {
    twos = std::countr_zero(step);
    const uint64_t odd = step >> twos;
    for (inverse = odd; inverse * odd != 1;) inverse *= 2 - odd * inverse;  // Newton's method.
  }
};

// Adds one word to packed keys. False if some value is outside the packing's range.
template <class T>
bool pack_word(const T* values, const char* nulls, Packing packing, size_t rows, uint64_t* keys) {
  return with_null_test(nulls, [&](auto is_null) {
    const auto pack = [&](auto code_of) {
      return vectorized([=] {
        uint64_t* __restrict const out = keys;
        const uint64_t null_code = packing.null_code();
        uint64_t greatest = 0;
        for (size_t row = 0; row < rows; ++row) {
          const uint64_t code = code_of(static_cast<uint64_t>(values[row]));
          greatest = greater(greatest, is_null(row) ? 0 : code);
          out[row] |= (is_null(row) ? null_code : lesser(code, null_code)) << packing.shift;
        }
        return greatest < null_code;
      });
    };
    return packing.has_steps() ? pack([packing](uint64_t value) { return packing.code(value); })
                               : pack([packing](uint64_t value) { return value - packing.base; });
  });
}

// Whether `test` holds for all values that are not NULL.
template <class Test>
bool all_values(const Word& word, Test test) {
  const size_t rows = word.values.size() / word.width;
  return word.visit(0, [&](const auto* values, const char* nulls) {
    for (size_t row = 0; row < rows; ++row) {
      if ((nulls == nullptr || nulls[row] == 0) && !test(static_cast<uint64_t>(values[row]))) return false;
    }
    return true;
  });
}

// Nothing if their values are too far apart.
std::optional<Packing> packing_for(const Word& stored, const Word& added) {
  int64_t least = INT64_MAX;
  int64_t greatest = INT64_MIN;
  stored.extend_range(least, greatest);
  added.extend_range(least, greatest);
  if (least > greatest) least = greatest = 0;
  const auto origin = static_cast<uint64_t>(least);
  const uint64_t width = static_cast<uint64_t>(greatest) - origin;
  uint64_t step = std::max<uint64_t>(width, 1);
  const auto keeps_steps = [&](uint64_t value) {
    if (const uint64_t rest = (value - origin) % step; rest != 0) step = std::gcd(step, rest);
    return step > 1;
  };
  if (all_values(added, keeps_steps)) all_values(stored, keeps_steps);

  const UInt128 span = UInt128{width / step} + 1;
  // Room on both sides makes each later change of range at least a fixed fraction larger.
  const UInt128 wanted = span + span / 4;
  if (wanted >> 63 != 0) return std::nullopt;
  Packing packing;
  packing.bits = std::bit_width(static_cast<uint64_t>(wanted));
  packing.set_step(step);
  packing.base = origin - static_cast<uint64_t>(packing.null_code() - span) / 2 * step;
  return packing;
}

// Calls `look_up(keys, groups)` with one row of each run, if equal keys come in runs.
template <class LookUp>
std::optional<Runs> look_up_runs(const Batch& keys, LookUp look_up) {
  if (keys.rows == 0) return std::nullopt;
  std::optional<Rows> ends = keys.columns.empty() ? Rows(1, keys.rows - 1) : long_run_ends(keys.columns);
  if (!ends) return std::nullopt;
  Runs runs{.ends = std::move(*ends)};
  look_up(keys.take(runs.ends), runs.values);
  return runs;
}

}  // namespace

class GroupTable::Impl {
 public:
  explicit Impl(std::vector<Type> types) : types_(std::move(types)), keys_(types_) {}

  const std::vector<Type>& types() const { return types_; }
  size_t size() const { return size_; }
  Batch keys() const { return keys_.view(size_); }

  size_t memory_bytes() const {
    return keys_.memory_bytes() + array_.capacity() * sizeof(uint32_t) + slots_.capacity() * sizeof(Slot) +
           wide_keys_.capacity() * sizeof(uint64_t) + leaders_.capacity() * sizeof(Leader);
  }

  void assign(const Batch& keys, Rows& groups) {
    groups.resize(keys.rows);
    if (keys.rows == 0) return;
    if (types_.empty()) {
      size_ = 1;
      std::ranges::fill(groups, 0);
      return;
    }
    const Words words = keys_.learn_words(keys);
    Rows added;
    for (size_t begin = 0; begin < keys.rows; begin += kChunkRows) {
      const size_t rows = std::min(kChunkRows, keys.rows - begin);
      Chunk chunk;
      if (mode_ == Mode::kNone || !prepare(words, begin, rows, chunk) || has_better_mode(size_ + rows)) {
        keys_.append(keys, words, added);
        added.clear();
        reorganize(words, rows);
        prepare(words, begin, rows, chunk);
      }
      // If most keys so far were new, the rest of the batch probably is too.
      if (begin == kChunkRows && mode_ >= Mode::kPacked && 2 * added.size() > kChunkRows)
        reserve_slots(size_ + (keys.rows - begin) / 2);
      const size_t exceptions = assign_chunk(chunk, rows, &groups[begin], [&](size_t row) {
        added.push_back(static_cast<uint32_t>(begin + row));
      });
      patience_ += static_cast<int64_t>(rows - kRowsPerException * exceptions);
      patience_ = std::min(patience_, kPatienceRows);
      has_no_leader_ |= patience_ < 0;
    }
    keys_.append(keys, words, added);
    keys_.choose_spellings(keys, groups);
  }

  void find(const Batch& keys, Rows& groups) const {
    groups.assign(keys.rows, size_ == 0 ? kNoGroup : 0);
    if (size_ == 0 || types_.empty()) return;
    const Words words = keys_.known_words(keys);
    for (size_t begin = 0; begin < keys.rows; begin += kChunkRows) {
      const size_t rows = std::min(kChunkRows, keys.rows - begin);
      Chunk chunk;
      const bool all_in_range = prepare(words, begin, rows, chunk);
      probe(chunk, rows, &groups[begin], [](size_t, Place) { return kNoGroup; });
      if (!all_in_range) forget_out_of_range(words, begin, rows, groups);
    }
  }

 private:
  enum class Mode : uint8_t { kNone, kArray, kLed, kPacked, kWide };

  // `key` is the packed key, or in kWide its hash.
  struct [[gnu::packed]] Slot {
    uint64_t key = 0;
    uint32_t group = kNoGroup;

    // kNoGroup is all ones, so two of these combine with AND, into no more than the lesser.
    uint32_t group_if(uint64_t wanted) const { return group | -static_cast<uint32_t>(key != wanted); }
  };

  // In kLed: the first key that had some value of the leading word, which is a packed key's low bits.
  // The rest of the key is in the upper bits, and its group in the lower group_bits().
  using Leader = uint32_t;
  static constexpr Leader kNoLeader = kNoGroup;

  int group_bits() const { return 32 - (bits_ - leading_bits_); }

  struct Chunk {
    std::array<uint64_t, kChunkRows> keys;
    // In kWide: each row's words, and then its NULLs as bits.
    std::vector<uint64_t> wide;
  };

  // The index of a free element of array_ or slots_, or else kAsLeader.
  using Place = size_t;
  static constexpr Place kAsLeader = SIZE_MAX;

  // Calls `on_added(row)` for each row that makes a group. Returns the exceptions, as probe() does.
  template <class OnAdded>
  size_t assign_chunk(const Chunk& chunk, size_t rows, uint32_t* groups, OnAdded on_added) {
    if (mode_ != Mode::kArray) reserve_slots(size_ - leader_count_ + rows);
    return probe(chunk, rows, groups, [&](size_t row, Place place) {
      on_added(row);
      return insert(chunk, row, place);
    });
  }

  // False if some word is outside its range.
  bool prepare(const Words& words, size_t begin, size_t rows, Chunk& chunk) const {
    std::fill_n(chunk.keys.begin(), rows, 0);
    if (mode_ == Mode::kWide) {
      prepare_wide(words, begin, rows, chunk);
      return true;
    }
    bool in_range = true;
    for (size_t i = 0; i < words.size(); ++i) {
      in_range &= words[i].visit(begin, [&](const auto* values, const char* nulls) {
        return pack_word(values, nulls, packings_[i], rows, chunk.keys.data());
      });
    }
    return in_range;
  }

  void prepare_wide(const Words& words, size_t begin, size_t rows, Chunk& chunk) const {
    chunk.wide.assign(rows * width_, 0);
    for (size_t i = 0; i < words.size(); ++i) {
      words[i].visit(begin, [&](const auto* values, const char* nulls) {
        for (size_t row = 0; row < rows; ++row) {
          chunk.keys[row] = scramble(std::rotl(chunk.keys[row], 32) + static_cast<uint64_t>(values[row]));
          chunk.wide[row * width_ + i] = values[row];
        }
        for (size_t row = 0; nulls != nullptr && row < rows; ++row) {
          chunk.wide[row * width_ + words.size() + i / 64] |= static_cast<uint64_t>(nulls[row]) << (i % 64);
        }
      });
    }
  }

  void forget_out_of_range(const Words& words, size_t begin, size_t rows, Rows& groups) const {
    for (size_t i = 0; i < words.size(); ++i) {
      words[i].visit(begin, [&](const auto* values, const char* nulls) {
        for (size_t row = 0; row < rows; ++row) {
          const uint64_t code = packings_[i].code(static_cast<uint64_t>(values[row]));
          if (code >= packings_[i].null_code() && (nulls == nullptr || nulls[row] == 0))
            groups[begin + row] = kNoGroup;
        }
      });
    }
  }

  // Looks up each row. `on_missing(row, place)` gives the group of one that is not there. Returns how many
  // were exceptions in kLed.
  template <class OnMissing>
  size_t probe(const Chunk& chunk, size_t rows, uint32_t* groups, OnMissing on_missing) const {
    if (mode_ == Mode::kLed) return probe_leaders(chunk, rows, groups, on_missing);
    if (mode_ == Mode::kArray) {
      const uint32_t* const array = array_.data();
      for (size_t row = 0; row < rows; ++row) {
        const uint32_t group = array[chunk.keys[row]];
        groups[row] = group;
        if (group == kNoGroup) [[unlikely]]
          groups[row] = on_missing(row, chunk.keys[row]);
      }
    } else if (mode_ == Mode::kPacked) {
      probe_slots(chunk, rows, groups, on_missing, [](size_t, uint32_t) { return true; });
    } else {
      probe_slots(chunk, rows, groups, on_missing, [&](size_t row, uint32_t group) {
        uint64_t difference = 0;
        for (size_t i = 0; i < width_; ++i)
          difference |= chunk.wide[row * width_ + i] ^ wide_keys_[group * width_ + i];
        return difference == 0;
      });
    }
    return 0;
  }

  template <class OnMissing>
  size_t probe_leaders(const Chunk& chunk, size_t rows, uint32_t* groups, OnMissing on_missing) const {
    const Leader* const leaders = leaders_.data();
    const uint64_t* const keys = chunk.keys.data();
    const uint64_t mask = leaders_.size() - 1;
    const auto group_of = [bits = leading_bits_, shift = group_bits()](Leader leader, uint64_t key) {
      const uint32_t group = leader ^ static_cast<uint32_t>(key >> bits) << shift;
      return group < kNoLeader >> (32 - shift) ? group : uint32_t{kNoGroup};
    };
    // A loop that only loads has many cache misses under way at once.
    std::array<Leader, kChunkRows> found;
#pragma clang loop vectorize(disable) unroll_count(8)
    for (size_t row = 0; row < rows; ++row) found[row] = leaders[keys[row] & mask];
    vectorized([=, found = found.data()] {
      uint32_t* __restrict const out = groups;
      for (size_t row = 0, end = rows; row < end; ++row) out[row] = group_of(found[row], keys[row]);
    });
    const Rows missed = rows_where(rows, [groups](size_t row) { return groups[row] == kNoGroup; });
    for (const size_t row : missed) {
      if (found[row] != kNoLeader) __builtin_prefetch(&slots_[home_of(keys[row], slot_mask_)]);
    }
    size_t exceptions = 0;
    for (const size_t row : missed) {
      const Leader leader = leaders[keys[row] & mask];
      groups[row] = leader == kNoLeader ? on_missing(row, kAsLeader) : group_of(leader, keys[row]);
      if (groups[row] == kNoGroup && leader != kNoLeader) {
        ++exceptions;
        size_t at = home_of(keys[row], slot_mask_);
        while (slots_[at].group != kNoGroup && slots_[at].key != keys[row]) at = (at + 1) & slot_mask_;
        groups[row] = slots_[at].group == kNoGroup ? on_missing(row, at) : slots_[at].group;
      }
    }
    return exceptions;
  }

  template <class OnMissing, class Confirm>
  void probe_slots(const Chunk& chunk, size_t rows, uint32_t* groups, OnMissing on_missing,
                   Confirm confirm) const {
    const Slot* const slots = slots_.data();
    const uint64_t* const keys = chunk.keys.data();
    std::array<uint32_t, kChunkRows + kPrefetchDistance> homes;
    vectorized([rows, keys, out = homes.data(), mask = slot_mask_] {
      for (size_t row = 0; row < rows; ++row) out[row] = home_of(keys[row], mask);
    });
    std::fill_n(&homes[rows], kPrefetchDistance, 0);

    // Most keys are in their home slot or the next, where they are found without a branch to mispredict.
    for (size_t row = 0; row < rows; ++row) {
      __builtin_prefetch(&slots[homes[row + kPrefetchDistance]]);
      const Slot* const home = &slots[homes[row]];
      groups[row] = home[0].group_if(keys[row]) & home[1].group_if(keys[row]);
    }
    std::array<uint16_t, kChunkRows> missed;
    size_t misses = 0;
    for (size_t row = 0; row < rows; ++row) {
      missed[misses] = static_cast<uint16_t>(row);
      misses += groups[row] == kNoGroup || !confirm(row, groups[row]) ? 1 : 0;
    }
    for (const size_t row : std::span(missed).first(misses)) {
      size_t at = homes[row];
      while (slots[at].group != kNoGroup && (slots[at].key != keys[row] || !confirm(row, slots[at].group))) {
        at = (at + 1) & slot_mask_;
      }
      groups[row] = slots[at].group == kNoGroup ? on_missing(row, at) : slots[at].group;
    }
  }

  uint32_t insert(const Chunk& chunk, size_t row, Place place) {
    if (size_ == kGroupsMax)
      throw Error(sqlstate::kLimitExceeded, "a grouping has more than {} groups", kGroupsMax);
    const auto group = static_cast<uint32_t>(size_++);
    if (mode_ == Mode::kArray) return array_[place] = group;
    if (place == kAsLeader) {
      ++leader_count_;
      leaders_[chunk.keys[row] & (leaders_.size() - 1)] =
          chunk.keys[row] >> leading_bits_ << group_bits() | group;
      return group;
    }
    slots_[place] = {chunk.keys[row], group};
    if (mode_ == Mode::kWide) {
      if (wide_keys_.size() < size_ * width_)
        wide_keys_.resize((size_ + std::min(size_ / 4, kChunkRows)) * width_);
#pragma clang loop vectorize(disable) unroll(disable)
      for (size_t i = 0; i < width_; ++i) wide_keys_[group * width_ + i] = chunk.wide[row * width_ + i];
    }
    return group;
  }

  // The hash's top bits, so that growing moves the keys in order.
  static uint32_t home_of(uint64_t key, uint64_t mask) {
    return static_cast<uint32_t>(scramble(key) >> __builtin_clzll(mask));
  }

  // Keeps the slots at most half full. One more at the end stays empty, to be read as the last one's next.
  void reserve_slots(size_t groups) {
    if (2 * groups <= slot_mask_) return;
    slot_mask_ = std::bit_ceil(2 * groups + 1) - 1;
    std::vector<Slot> old = std::exchange(slots_, std::vector<Slot>(slot_mask_ + 2));
    // Without a branch, which would mostly be mispredicted.
    size_t used = 0;
    for (const Slot slot : old) {
      old[used] = slot;
      used += slot.group != kNoGroup ? 1 : 0;
    }
    for (const Slot slot : std::span(old).first(used)) {
      size_t at = home_of(slot.key, slot_mask_);
      while (slots_[at].group != kNoGroup) at = (at + 1) & slot_mask_;
      slots_[at] = slot;
    }
  }

  static bool suits_array(int bits, size_t groups) {
    return bits < 32 && size_t{1} << bits <= std::max(kArraySlotsFree, groups * kArraySlotsPerGroup);
  }

  bool fits_leader(size_t groups) const { return std::cmp_less(std::bit_width(groups), group_bits()); }

  Mode mode_for(size_t groups) const {
    // kWide has no ranges, so a table never leaves it.
    if (bits_ > 64) return Mode::kWide;
    const bool may_be_led = !has_no_leader_ && bits_ > std::max(leading_bits_, kSmallArrayBits);
    if (may_be_led && fits_leader(2 * groups) && suits_array(leading_bits_, groups)) return Mode::kLed;
    return suits_array(bits_, groups) ? Mode::kArray : Mode::kPacked;
  }

  bool has_better_mode(size_t groups) const {
    if (mode_ == Mode::kLed) return has_no_leader_ || !fits_leader(groups);
    return mode_ == Mode::kPacked && mode_for(groups) != mode_;
  }

  // Chooses the ranges and the mode afresh, for the stored keys and `words`, and indexes the stored keys.
  void reorganize(const Words& words, size_t more_rows) {
    const Words stored = keys_.stored_words();
    bits_ = choose_packings(stored, words);
    const size_t groups = std::exchange(size_, 0);
    array_ = Rows();
    slots_ = std::vector<Slot>();
    slot_mask_ = 0;
    leaders_ = std::vector<Leader>();
    leader_count_ = 0;
    mode_ = mode_for(groups + more_rows);
    width_ = words.size() + (words.size() + 63) / 64;
    if (mode_ == Mode::kArray) {
      array_.assign(size_t{1} << bits_, kNoGroup);
    } else if (mode_ == Mode::kLed) {
      leaders_.assign(size_t{1} << leading_bits_, kNoLeader);
    } else {
      reserve_slots(groups + more_rows);
    }

    std::array<uint32_t, kChunkRows> ignored;
    for (size_t begin = 0; begin < groups; begin += kChunkRows) {
      const size_t rows = std::min(kChunkRows, groups - begin);
      Chunk chunk;
      prepare(stored, begin, rows, chunk);
      assign_chunk(chunk, rows, ignored.data(), [](size_t) {});
    }
  }

  // Returns the bits of a packed key.
  int choose_packings(const Words& stored, const Words& words) {
    packings_.resize(words.size());
    for (size_t i = 0; i < words.size(); ++i) {
      Packing& packing = packings_[i];
      const auto is_in_range = [&](uint64_t value) { return packing.code(value) < packing.null_code(); };
      if (packing.bits > 0 && all_values(words[i], is_in_range)) continue;
      const std::optional<Packing> wider = packing_for(stored[i], words[i]);
      if (!wider) return INT32_MAX;
      packing = *wider;
    }
    // The widest word leads.
    const Packing& leading = *std::ranges::max_element(packings_, {}, &Packing::bits);
    int bits = leading_bits_ = leading.bits;
    for (Packing& packing : packings_)
      packing.shift = &packing == &leading ? 0 : std::exchange(bits, bits + packing.bits);
    return bits;
  }

  static constexpr size_t kGroupsMax = size_t{1} << 30;

  std::vector<Type> types_;
  KeyStore keys_;
  size_t size_ = 0;

  Mode mode_ = Mode::kNone;
  std::vector<Packing> packings_;
  int bits_ = 0;
  Rows array_;
  int leading_bits_ = 0;
  std::vector<Leader> leaders_;
  size_t leader_count_ = 0;
  int64_t patience_ = kPatienceRows;  // Rows earn it, and exceptions spend it.
  bool has_no_leader_ = false;
  std::vector<Slot> slots_;
  uint64_t slot_mask_ = 0;
  size_t width_ = 0;
  std::vector<uint64_t> wide_keys_;
};

GroupTable::GroupTable(std::vector<Type> key_types) : impl_(std::make_unique<Impl>(std::move(key_types))) {}
GroupTable::GroupTable(const GroupTable& other) : GroupTable(other.impl_->types()) {
  Rows groups;
  assign(other.keys(), groups);
}
GroupTable::GroupTable(GroupTable&&) noexcept = default;
GroupTable& GroupTable::operator=(GroupTable other) noexcept {
  impl_ = std::move(other.impl_);
  return *this;
}
GroupTable::~GroupTable() = default;

size_t GroupTable::size() const { return impl_->size(); }

void GroupTable::assign(const Batch& keys, Rows& groups) {
  if (const std::optional<Runs> runs = assign_by_runs(keys, groups)) runs->expand(groups);
}

std::optional<Runs> GroupTable::assign_by_runs(const Batch& keys, Rows& groups) {
  std::optional<Runs> runs = look_up_runs(keys, std::bind_front(&Impl::assign, impl_.get()));
  if (!runs) impl_->assign(keys, groups);
  return runs;
}

void GroupTable::find(const Batch& keys, Rows& groups) const {
  const std::optional<Runs> runs = look_up_runs(keys, std::bind_front(&Impl::find, impl_.get()));
  runs ? runs->expand(groups) : impl_->find(keys, groups);
}

Batch GroupTable::keys() const { return impl_->keys(); }
size_t GroupTable::memory_bytes() const { return impl_->memory_bytes(); }

}  // namespace millrace::expr
