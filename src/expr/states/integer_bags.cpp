#include "expr/states/integer_bags.h"

#include <algorithm>
#include <bit>
#include <boost/sort/spreadsort/integer_sort.hpp>
#include <numeric>

#include "expr/columns.h"

namespace millrace::expr {
namespace {

constexpr size_t kChunkValues = 256;
constexpr size_t kPageBytes = size_t{256} << 10;
// Of each set, this many values are merged at a time, so that the work stays in the processor's cache.
constexpr size_t kSliceValues = 512;
// What it costs to read a change, in values: for each of its sets, and before the first.
constexpr size_t kSetCost = 2;
constexpr size_t kChangeCost = 64;
// Changes take eight bytes a value. So many may wait even where little is packed, so that the parts of a sum
// are merged in one pass.
constexpr size_t kWaitingValuesFree = size_t{1} << 21;

uint64_t distance(int64_t from, int64_t to) {
  return static_cast<uint64_t>(to) - static_cast<uint64_t>(from);
}

// Sorts them and drops repeats. Returns how many are left.
size_t sort_unique(std::span<int64_t> values, std::vector<uint64_t>& bitmap) {
  const auto [least, greatest] = std::ranges::minmax(values);
  if (distance(least, greatest) / 64 >= 2 * values.size()) {
    // By distances, since the sort subtracts the least value from the greatest, which could overflow.
    const auto shifted = [least](int64_t value, unsigned bits) { return distance(least, value) >> bits; };
    boost::sort::spreadsort::integer_sort(values.begin(), values.end(), shifted, std::less<>());
    return values.size() - std::ranges::unique(values).size();
  }
  bitmap.assign(distance(least, greatest) / 64 + 1, 0);
  for (const int64_t value : values)
    bitmap[distance(least, value) / 64] |= uint64_t{1} << distance(least, value) % 64;
  size_t count = 0;
  for (size_t word = 0; word < bitmap.size(); ++word) {
    for (uint64_t bits = bitmap[word]; bits != 0; bits &= bits - 1)
      values[count++] = least + static_cast<int64_t>(64 * word + std::countr_zero(bits));
  }
  return count;
}

// Nothing unless the pairs ascend.
std::optional<IntegerSets> sets_if_sorted(RowSpan groups, const Bytes& values) {
  IntegerSets all{values};
  const int64_t* const value = values.as<int64_t>().data();
  for (uint32_t begin = 0, end = 0; begin < groups.size(); begin = end) {
    const uint32_t group = groups[begin];
    for (++end; end < groups.size() && groups[end] == group; ++end) {
      if (value[end] <= value[end - 1]) return std::nullopt;
    }
    if (!all.sets.empty() && group < all.sets.back().group) return std::nullopt;
    all.sets.push_back({group, begin, end});
  }
  return all;
}

// Integers of one width, one after the other. A width is at most 56 bits, or else 64, so that each is within
// one word that starts at a byte.
struct Bits {
  static uint8_t width_for(uint64_t any_bits) {
    const int width = std::bit_width(any_bits);
    return width > 56 ? 64 : width;
  }
  static size_t bytes(size_t count, unsigned width) { return (count * width + 7) / 8; }

  template <class ValueAt>
  static void put(size_t count, unsigned width, ValueAt value_at, Buffer& out) {
    if (width == 0) return;
    char* to = out.extend(bytes(count, width) + sizeof(uint64_t));
    uint64_t word = 0;
    for (size_t i = 0, used = 0; i < count; ++i) {
      word |= value_at(i) << used;
      std::memcpy(to, &word, sizeof word);
      used += width;
      to += used / 8;
      word = used == 64 ? 0 : word >> (used & 56);
      used %= 8;
    }
    out.truncate(out.size() - sizeof(uint64_t));
  }

  Bits(const char* first, unsigned bits)
      : data(first), width(bits), mask(bits == 0 ? 0 : ~uint64_t{0} >> (64 - bits)) {}

  uint64_t operator[](size_t i) const {
    uint64_t word;
    std::memcpy(&word, data + i * width / 8, sizeof word);
    return word >> (i * width % 8) & mask;
  }

  const char* data;
  size_t width;
  uint64_t mask;
};

// Some neighbouring values of one group. Their gaps follow the head, and then their counts, each less one.
struct Chunk {
  struct Head {
    int64_t last = INT64_MAX;
    uint32_t group = 0;
    uint16_t size = 0;
    uint8_t gap_width = 0;
    uint8_t count_width = 0;
  };

  size_t gap_bytes() const { return head.size == 0 ? 0 : Bits::bytes(head.size - 1, head.gap_width); }
  size_t bytes() const { return sizeof head + gap_bytes() + Bits::bytes(head.size, head.count_width); }
  Bits counts_less_one() const { return {data + gap_bytes(), head.count_width}; }

  void read_values(int64_t* values) const {
    if (head.size == 0) return;
    const Bits gaps(data, head.gap_width);
    uint64_t value = values[head.size - 1] = head.last;
    for (size_t i = head.size - 1; i-- > 0;) values[i] = static_cast<int64_t>(value -= gaps[i] + 1);
  }

  Head head;
  const char* data = nullptr;
};

// It lets go of each page that it has passed.
class ChunkReader {
 public:
  explicit ChunkReader(std::vector<Bytes> pages) : pages_(std::move(pages)) { read(); }

  bool at_end() const { return page_ == pages_.size(); }
  const Chunk& chunk() const { return chunk_; }
  void next() {
    if (offset_ += chunk_.bytes(); offset_ == pages_[page_].size()) {
      pages_[page_++] = {};
      offset_ = 0;
    }
    read();
  }

 private:
  void read() {
    if (at_end()) return;
    std::memcpy(&chunk_.head, pages_[page_].data() + offset_, sizeof chunk_.head);
    chunk_.data = pages_[page_].data() + offset_ + sizeof chunk_.head;
  }

  std::vector<Bytes> pages_;
  size_t page_ = 0;
  size_t offset_ = 0;
  Chunk chunk_;
};

// What is left of one set that is added or taken away.
struct Cursor {
  const int64_t* next;
  const int64_t* end;
  uint32_t group;
  int32_t sign;
};

struct Term {
  int64_t value;
  int64_t times;
};

// Adds up the sets of one group, a slice of their values at a time.
class Adder {
 public:
  void start(std::span<Cursor> cursors) {
    cursors_ = cursors;
    drop_ended();
  }

  bool has_any_through(int64_t last) const { return !cursors_.empty() && least_ <= last; }

  // The next terms up to `last`, in order. There must be some.
  std::span<const Term> take_through(int64_t last) {
    for (const Cursor& cursor : cursors_) {
      if (std::cmp_greater(cursor.end - cursor.next, kSliceValues))
        last = std::min(last, cursor.next[kSliceValues - 1]);
    }
    slices_.clear();
    size_t total = 0;
    int64_t greatest = least_;
    for (Cursor& cursor : cursors_) {
      if (*cursor.next > last) continue;
      const int64_t* end = cursor.next + std::min<size_t>(cursor.end - cursor.next, kSliceValues);
      if (end[-1] > last) end = std::upper_bound(cursor.next, end, last);
      total += end - cursor.next;
      greatest = std::max(greatest, end[-1]);
      slices_.push_back({std::exchange(cursor.next, end), end, cursor.group, cursor.sign});
    }
    if (terms_.size() < total + 1) terms_.resize(2 * total);
    const uint64_t span = distance(least_, greatest);
    const size_t count = slices_.size() > 1 && span < 4 * total ? add_in_array(span + 1) : add_by_merging();
    drop_ended();
    return {terms_.data(), count};
  }

 private:
  void drop_ended() {
    least_ = INT64_MAX;
    size_t left = 0;
    for (const Cursor& cursor : cursors_) {
      if (cursor.next != cursor.end) least_ = std::min(least_, *(cursors_[left++] = cursor).next);
    }
    cursors_ = cursors_.first(left);
  }

  size_t add_in_array(size_t span) {
    times_.assign(span, 0);
    int32_t* const times = times_.data();
    const int64_t least = least_;
    for (const Cursor slice : slices_) {
      for (const int64_t value : std::span(slice.next, slice.end)) times[value - least] += slice.sign;
    }
    Term* out = terms_.data();
    for (size_t i = 0; i < span; ++i) {
      *out = {least + static_cast<int64_t>(i), times[i]};
      out += times[i] != 0 ? 1 : 0;
    }
    return out - terms_.data();
  }

  // In pairs, and then the pairs in pairs.
  size_t add_by_merging() {
    ends_.clear();
    Term* out = terms_.data();
    for (const Cursor slice : slices_) {
      for (const int64_t value : std::span(slice.next, slice.end)) *out++ = {value, slice.sign};
      ends_.push_back(out - terms_.data());
    }
    while (ends_.size() > 1) {
      if (merged_.size() < terms_.size()) merged_.resize(terms_.size());
      out = merged_.data();
      const Term* const terms = terms_.data();
      size_t lists = 0;
      for (size_t i = 0, begin = 0; i < ends_.size(); i += 2) {
        const size_t middle = ends_[i];
        const size_t end = ends_[std::min(i + 1, ends_.size() - 1)];
        out = merge({terms + begin, terms + middle}, {terms + middle, terms + end}, out);
        ends_[lists++] = out - merged_.data();
        begin = end;
      }
      ends_.resize(lists);
      terms_.swap(merged_);
    }
    return ends_[0];
  }

  // Which comes next cannot be foreseen, so there is no branch.
  static Term* merge(std::span<const Term> one, std::span<const Term> other, Term* out) {
    size_t i = 0;
    size_t j = 0;
    while (i < one.size() && j < other.size()) {
      const int64_t takes_one = one[i].value <= other[j].value ? 1 : 0;
      const int64_t takes_other = other[j].value <= one[i].value ? 1 : 0;
      *out++ = {lesser(one[i].value, other[j].value),
                (one[i].times & -takes_one) + (other[j].times & -takes_other)};
      i += takes_one;
      j += takes_other;
    }
    return std::ranges::copy(other.subspan(j), std::ranges::copy(one.subspan(i), out).out).out;
  }

  std::span<Cursor> cursors_;  // None has ended.
  int64_t least_ = 0;          // Of what they have left.
  std::vector<Cursor> slices_;
  std::vector<int32_t> times_;
  std::vector<Term> terms_;
  std::vector<Term> merged_;
  std::vector<size_t> ends_;
};

// The visitors of a sweep get each chunk of the groups that they want, and take the terms through its last
// value. A group's last chunk is an empty one, which reaches to the greatest value.
class Counter {
 public:
  explicit Counter(std::span<int64_t> counts) : counts_(counts) {}

  static bool wants(uint32_t /*group*/) { return true; }

  void visit(const Chunk& chunk, Adder& adder) {
    const size_t size = chunk.head.size;
    int64_t count = chunk.head.size;
    if (adder.has_any_through(chunk.head.last)) chunk.read_values(values_.data());
    const Bits counts = chunk.counts_less_one();
    for (size_t i = 0; adder.has_any_through(chunk.head.last);) {
      for (const auto [value, times] : adder.take_through(chunk.head.last)) {
        while (i < size && values_[i] < value) ++i;
        const int64_t before = i < size && values_[i] == value ? static_cast<int64_t>(counts[i]) + 1 : 0;
        count += (before + times != 0 ? 1 : 0) - (before != 0 ? 1 : 0);
      }
    }
    counts_[chunk.head.group] += count;
  }

 private:
  std::span<int64_t> counts_;
  std::array<int64_t, kChunkValues> values_;
};

// Gives `output` the values that are left, with their counts.
template <class Output>
class Merger {
 public:
  explicit Merger(Output& output) : output_(output) {}

  bool wants(uint32_t group) const { return output_.wants(group); }

  void visit(const Chunk& chunk, Adder& adder) {
    const size_t size = chunk.head.size;
    chunk.read_values(values_.data());
    const Bits packed_counts = chunk.counts_less_one();
    for (size_t i = 0; i < size; ++i) counts_[i] = packed_counts[i] + 1;
    size_t i = 0;
    while (adder.has_any_through(chunk.head.last)) {
      const std::span<const Term> terms = adder.take_through(chunk.head.last);
      if (new_values_.size() < size + terms.size()) {
        new_values_.resize(2 * (size + terms.size()));
        new_counts_.resize(new_values_.size());
      }
      int64_t* const values = new_values_.data();
      uint32_t* const counts = new_counts_.data();
      size_t made = 0;
      for (const auto [value, times] : terms) {
        for (; i < size && values_[i] < value; ++i, ++made) {
          values[made] = values_[i];
          counts[made] = counts_[i];
        }
        const bool is_there = i < size && values_[i] == value;
        values[made] = value;
        counts[made] = (is_there ? counts_[i] : 0) + static_cast<uint32_t>(times);
        i += is_there ? 1 : 0;
        made += counts[made] != 0 ? 1 : 0;
      }
      if (made > 0) output_.add(chunk.head.group, {values, made}, counts);
    }
    if (i < size) output_.add(chunk.head.group, {values_.data() + i, size - i}, counts_.data() + i);
  }

 private:
  Output& output_;
  std::array<int64_t, kChunkValues> values_;
  std::array<uint32_t, kChunkValues> counts_;
  std::vector<int64_t> new_values_;
  Rows new_counts_;
};

class ChunkWriter {
 public:
  static bool wants(uint32_t /*group*/) { return true; }

  void add(uint32_t group, std::span<const int64_t> values, const uint32_t* counts) {
    if (group != group_) end_chunk();
    group_ = group;
    value_count_ += values.size();
    while (!values.empty()) {
      const size_t taken = std::min(values.size(), kChunkValues - size_);
      std::copy_n(values.data(), taken, &values_[size_]);
      std::copy_n(counts, taken, &counts_[size_]);
      values = values.subspan(taken);
      counts += taken;
      if (size_ += taken; size_ == kChunkValues) end_chunk();
    }
  }

  size_t value_count() const { return value_count_; }
  std::vector<Bytes> finish() {
    end_chunk();
    end_page();
    return std::move(pages_);
  }

 private:
  void end_chunk() {
    const size_t size = std::exchange(size_, 0);
    if (size == 0) return;
    const auto gap = [values = values_.data()](size_t i) { return distance(values[i], values[i + 1]) - 1; };
    const auto count = [counts = counts_.data()](size_t i) -> uint64_t { return counts[i] - 1; };
    uint64_t gap_bits = 0;
    uint32_t count_bits = 0;
    for (size_t i = 0; i + 1 < size; ++i) gap_bits |= gap(i);
    for (size_t i = 0; i < size; ++i) count_bits |= counts_[i] - 1;
    const Chunk::Head head{values_[size - 1], group_, static_cast<uint16_t>(size), Bits::width_for(gap_bits),
                           Bits::width_for(count_bits)};
    page_.put(head);
    Bits::put(size - 1, head.gap_width, gap, page_);
    Bits::put(size, head.count_width, count, page_);
    if (page_.size() >= kPageBytes) end_page();
  }

  void end_page() {
    if (!page_.empty()) pages_.push_back(Bytes::copy_of(page_.view()));
    page_.truncate(0);
  }

  uint32_t group_ = 0;
  size_t size_ = 0;
  std::array<int64_t, kChunkValues> values_;
  std::array<uint32_t, kChunkValues> counts_;
  Buffer page_;
  std::vector<Bytes> pages_;
  size_t value_count_ = 0;
};

class SetWriter {
 public:
  explicit SetWriter(std::span<const uint8_t> wanted) : wanted_(wanted) {}

  bool wants(uint32_t group) const { return wanted_[group] != 0; }
  void reserve(size_t values) { values_.reserve(values * sizeof(int64_t)); }

  void add(uint32_t group, std::span<const int64_t> values, const uint32_t* /*counts*/ = nullptr) {
    const size_t begin = values_.size() / sizeof(int64_t);
    if (begin + values.size() > UINT32_MAX)
      throw Error(sqlstate::kLimitExceeded, "DISTINCT has more than {} values to pass on", UINT32_MAX);
    if (sets_.empty() || sets_.back().group != group) sets_.push_back({group, static_cast<uint32_t>(begin)});
    sets_.back().end = begin + values.size();
    std::ranges::copy(values, values_.extend<int64_t>(values.size()));
  }

  IntegerSets finish() { return {values_.share(), std::move(sets_)}; }

 private:
  std::span<const uint8_t> wanted_;
  Buffer values_;
  std::vector<IntegerSets::Set> sets_;
};

}  // namespace

IntegerSets IntegerSets::of(RowSpan groups, const Column& values) {
  if (groups.empty()) return {};
  const Bytes wide = values.type.layout() == Layout::kInt64
                         ? values.values
                         : generate<int64_t>(groups.size(), [narrow = values.as<int32_t>().data()](size_t i) {
                             return narrow[i];
                           });
  if (std::optional<IntegerSets> sorted = sets_if_sorted(groups, wide)) return std::move(*sorted);

  Rows places(size_t{std::ranges::max(groups)} + 1);
  for (const uint32_t group : groups) ++places[group];
  IntegerSets all;
  for (uint32_t group = 0, begin = 0; group < places.size(); ++group) {
    const uint32_t count = std::exchange(places[group], begin);
    if (count > 0) all.sets.push_back({group, begin, begin + count});
    begin += count;
  }
  Buffer buffer;
  int64_t* const by_group = buffer.extend<int64_t>(groups.size());
  for (size_t i = 0; const int64_t value : wide.as<int64_t>()) by_group[places[groups[i++]]++] = value;
  std::vector<uint64_t> bitmap;
  for (Set& set : all.sets) {
    if (set.end - set.begin > 1)
      set.end = set.begin + sort_unique({by_group + set.begin, by_group + set.end}, bitmap);
  }
  all.values = buffer.share();
  return all;
}

size_t IntegerSets::value_count() const {
  size_t count = 0;
  for (const Set& set : sets) count += set.end - set.begin;
  return count;
}

template <class Visitor>
void IntegerBags::sweep(std::vector<Bytes> pages, std::span<const Change> changes, Visitor& visitor) {
  std::vector<Cursor> cursors;
  for (const auto& [sets, sign] : changes) {
    for (const IntegerSets::Set& set : sets.sets) {
      const std::span<const int64_t> values = sets.values_of(set);
      if (visitor.wants(set.group))
        cursors.push_back({values.data(), values.data() + values.size(), set.group, sign});
    }
  }
  if (!std::ranges::is_sorted(cursors, {}, &Cursor::group)) {
    Rows places(size_t{std::ranges::max(cursors, {}, &Cursor::group).group} + 1);
    for (const Cursor& cursor : cursors) ++places[cursor.group];
    std::exclusive_scan(places.begin(), places.end(), places.begin(), 0U);
    for (const Cursor& cursor : std::exchange(cursors, std::vector<Cursor>(cursors.size())))
      cursors[places[cursor.group]++] = cursor;
  }

  Adder adder;
  ChunkReader chunks(std::move(pages));
  for (auto next = cursors.begin(); next != cursors.end() || !chunks.at_end();) {
    const uint32_t group = std::min(next == cursors.end() ? UINT32_MAX : next->group,
                                    chunks.at_end() ? UINT32_MAX : chunks.chunk().head.group);
    const auto first = next;
    while (next != cursors.end() && next->group == group) ++next;
    adder.start({first, next});
    for (; !chunks.at_end() && chunks.chunk().head.group == group; chunks.next()) {
      if (visitor.wants(group)) visitor.visit(chunks.chunk(), adder);
    }
    if (adder.has_any_through(INT64_MAX)) visitor.visit({{.group = group}}, adder);
  }
}

void IntegerBags::add(IntegerSets sets, int sign) {
  if (sets.sets.empty()) return;
  changes_cost_ += sets.value_count() + kSetCost * sets.sets.size() + kChangeCost;
  changes_.push_back({std::move(sets), sign});
  if (changes_.size() > 1 && changes_cost_ > std::max(kWaitingValuesFree, packed_count_ / 4)) pack();
}

// Packing reads and writes every value, so this much of a share keeps it to nine times for each that comes.
void IntegerBags::settle() {
  if (!changes_.empty() && changes_cost_ >= packed_count_ / 8) pack();
}

void IntegerBags::pack() {
  ChunkWriter writer;
  Merger merger(writer);
  sweep(std::exchange(pages_, {}), std::exchange(changes_, {}), merger);
  pages_ = writer.finish();
  packed_count_ = writer.value_count();
  changes_cost_ = 0;
}

void IntegerBags::count(std::span<int64_t> counts) const {
  Counter counter(counts);
  sweep(pages_, changes_, counter);
}

IntegerSets IntegerBags::sets(std::span<const uint8_t> wanted) const {
  SetWriter writer(wanted);
  const auto is_not_before = [](const auto& a, const auto& b) { return a.group >= b.group; };
  if (pages_.empty() && changes_.size() == 1 &&
      std::ranges::adjacent_find(changes_[0].sets.sets, is_not_before) == changes_[0].sets.sets.end()) {
    IntegerSets some = changes_[0].sets;
    std::erase_if(some.sets, [&](const IntegerSets::Set& set) { return !writer.wants(set.group); });
    // A few values must not keep all the others in memory.
    if (2 * some.value_count() * sizeof(int64_t) > some.values.size()) return some;
    for (const IntegerSets::Set& set : some.sets) writer.add(set.group, some.values_of(set));
    return writer.finish();
  }
  if (std::ranges::count(wanted, 0) == 0) writer.reserve(packed_count_);
  Merger merger(writer);
  sweep(pages_, changes_, merger);
  return writer.finish();
}

size_t IntegerBags::memory_bytes() const {
  size_t bytes = 0;
  for (const Bytes& page : pages_) bytes += page.size();
  for (const Change& change : changes_) bytes += change.sets.memory_bytes();
  return bytes;
}

}  // namespace millrace::expr
