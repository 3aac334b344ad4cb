#include <algorithm>
#include <numeric>

#include "column/integer_format.h"
#include "column/prefetch.h"

namespace millrace {
namespace {

using namespace integer_format;

constexpr size_t kFilledRunVectorsMin = 3;

template <class T>
std::span<Unsigned<T>> as_unsigned(const Buffer& buffer) {
  return elements<Unsigned<T>>(buffer);
}

template <class T>
Buffer get_as(Encoding encoding, size_t count, Reader& in);

template <class T>
Buffer get(size_t count, Encoding most, Reader& in) {
  if (count == 0) return {};
  const auto encoding = in.get<Encoding>();
  check_encoding(encoding <= most);
  return get_as<T>(encoding, count, in);
}

// Buffer's padding takes what BitPacking writes past the end.
template <class T>
Buffer uninitialised(size_t count) {
  Buffer values;
  values.extend<T>(count);
  return values;
}

// The lanes, their width and their base.
template <class U>
std::tuple<const char*, unsigned, U> get_lanes(size_t count, Reader& in) {
  const unsigned width = in.get<uint8_t>();
  const auto base = in.get<U>();
  check_encoding(width <= BitPacking<U>::kBits);
  return {in.view(BitPacking<U>::bytes(count, width)).data(), width, base};
}

template <class U>
void scale(std::span<U> values, U factor, U low) {
  vectorized([=] {
    for (U& value : values) value = value * factor + low;
  });
}

template <class T>
Buffer get_packed(size_t count, Reader& in) {
  const auto [lanes, width, base] = get_lanes<Unsigned<T>>(count, in);
  prefetch(lanes, BitPacking<Unsigned<T>>::bytes(count, width));
  Buffer values = uninitialised<T>(count);
  BitPacking<Unsigned<T>>::unpack(lanes, base, width, as_unsigned<T>(values));
  return values;
}

template <class T>
Buffer get_patched(size_t count, Reader& in) {
  Buffer values = get<T>(count, Encoding::kPacked, in);
  const Buffer numbers = decode_row_numbers(count, in);
  const auto rows = elements<uint32_t>(numbers);
  const Buffer patches = get<T>(rows.size(), Encoding::kPacked, in);
  for (size_t i = 0; i < rows.size(); ++i) elements<T>(values)[rows[i]] = elements<T>(patches)[i];
  return values;
}

// Turns each word of differences that it is given into their running sums.
template <class U>
class RunningSum {
 public:
  using Word = BitPacking<U>::Word;

  explicit RunningSum(U start) : carried_(start) {}

  [[gnu::always_inline]] void operator()(Word& word) {
    add_earlier<1>(word, Lanes());
    const Word total = word[kLanes - 1];
    word += carried_;
    carried_ += total;
  }

  // The last word may reach into the padding.
  static void apply(U start, std::span<U> values) {
    vectorized([=] {
      RunningSum sum(start);
      for (size_t done = 0; done < values.size(); done += kLanes) {
        Word word;
        std::memcpy(&word, values.data() + done, sizeof(word));
        sum(word);
        std::memcpy(values.data() + done, &word, sizeof(word));
      }
    });
  }

 private:
  static constexpr size_t kLanes = BitPacking<U>::kLanes;
  using Lanes = std::make_index_sequence<kLanes>;

  template <size_t kDistance, size_t... kLane>
  [[gnu::always_inline]] static void add_earlier(Word& word, std::index_sequence<kLane...> lanes) {
    word += __builtin_shufflevector(Word(0), word, (kLanes - kDistance + kLane)...);
    if constexpr (2 * kDistance < kLanes) add_earlier<2 * kDistance>(word, lanes);
  }

  // Not aligned, since this is passed by value to code for another instruction set, and the two can disagree
  // about the alignment of the stack.
  [[gnu::packed]] Word carried_;
};

template <class T, class Finish>
Buffer get_varied(size_t count, Reader& in, Finish finish) {
  using U = Unsigned<T>;
  using Packing = BitPacking<U>;
  const auto centre = in.get<U>();
  const Buffer buffer = get<int32_t>(Packing::steps(count), Encoding::kPacked, in);
  const auto widths = elements<const int32_t>(buffer);
  const Frame<int32_t> range = frame_of(widths);
  check_encoding(range.low > 0 && range.high <= static_cast<int32_t>(Packing::kBits));
  const size_t lane_bits =
      vectorized([widths] { return std::accumulate(widths.begin(), widths.end(), size_t{0}); });
  const char* packed = in.view(Packing::bytes_for(lane_bits)).data();
  prefetch(packed, Packing::bytes_for(lane_bits));
  Buffer values = uninitialised<T>(count);
  Packing::unpack_varied(
      packed, 0, [widths](size_t step) { return widths[step]; }, as_unsigned<T>(values), 0,
      [centre, finish] [[gnu::always_inline]] (Packing::Word & word) mutable {
        word = (word >> 1 ^ -(word & 1)) + centre;
        finish(word);
      });
  return values;
}

template <class T>
Buffer get_steps(size_t count, Reader& in) {
  using Sum = RunningSum<Unsigned<T>>;
  const auto start = in.get<Unsigned<T>>();
  const auto encoding = in.get<Encoding>();
  if (encoding == Encoding::kVaried) return get_varied<T>(count, in, Sum(start));
  check_encoding(encoding < Encoding::kVaried);
  Buffer values = get_as<T>(encoding, count, in);
  Sum::apply(start, as_unsigned<T>(values));
  return values;
}

template <class T>
Buffer get_scaled(size_t count, Reader& in) {
  const auto low = in.get<Unsigned<T>>();
  const auto factor = in.get<Unsigned<T>>();
  Buffer values = get<T>(count, Encoding::kSteps, in);
  scale(as_unsigned<T>(values), factor, low);
  return values;
}

template <class T>
Buffer get_runs(size_t count, Reader& in) {
  const Buffer numbers = decode_row_numbers(count - 1, in);
  const auto ends = elements<uint32_t>(numbers);
  const Buffer heads = get<T>(ends.size() + 1, Encoding::kScaled, in);
  Buffer values = uninitialised<T>(count);
  // Filling a run costs a mispredicted branch, so for short ones it is quicker to sum their differences.
  if (ends.size() * kFilledRunVectorsMin * BitPacking<Unsigned<T>>::kLanes > count) {
    const auto steps = as_unsigned<T>(values);
    const auto levels = as_unsigned<T>(heads);
    std::ranges::fill(steps, 0);
    for (size_t run = 0; run < ends.size(); ++run) steps[ends[run] + 1] = levels[run + 1] - levels[run];
    RunningSum<Unsigned<T>>::apply(levels[0], steps);
    return values;
  }
  vectorized([=, heads = as_unsigned<T>(heads), to = as_unsigned<T>(values).data()] {
    size_t done = 0;
    for (size_t run = 0; run < ends.size(); done = ends[run++] + 1) {
      BitPacking<Unsigned<T>>::fill(to + done, ends[run] + 1 - done, heads[run]);
    }
    BitPacking<Unsigned<T>>::fill(to + done, count - done, heads.back());
  });
  return values;
}

template <class T>
Buffer get_as(Encoding encoding, size_t count, Reader& in) {
  Buffer values;
  switch (encoding) {
    case Encoding::kPacked:
      return get_packed<T>(count, in);
    case Encoding::kPatched:
      return get_patched<T>(count, in);
    case Encoding::kVaried:
      return get_varied<T>(count, in, [](auto&) {});
    case Encoding::kSteps:
      return get_steps<T>(count, in);
    case Encoding::kScaled:
      return get_scaled<T>(count, in);
    case Encoding::kRuns:
      return get_runs<T>(count, in);
    case Encoding::kPlain:
      values.append(in.view(count * sizeof(T)));
  }
  return values;
}

}  // namespace

template <class T>
Buffer decode_integers(size_t count, Reader& in) {
  return get<T>(count, Encoding::kRuns, in);
}

template Buffer decode_integers<int32_t>(size_t, Reader&);
template Buffer decode_integers<int64_t>(size_t, Reader&);

template <class T>
std::optional<PackedIntegers<T>> PackedIntegers<T>::open(size_t count, Reader& in) {
  PackedIntegers packed;
  auto encoding = in.get<Encoding>();
  if (encoding == Encoding::kScaled) {
    packed.low_ = in.get<U>();
    packed.factor_ = in.get<U>();
    encoding = in.get<Encoding>();
  }
  const bool patched = encoding == Encoding::kPatched;
  if ((patched ? in.get<Encoding>() : encoding) != Encoding::kPacked) return std::nullopt;
  std::tie(packed.lanes_, packed.width_, packed.base_) = get_lanes<U>(count, in);
  if (patched) {
    packed.patched_rows_ = decode_row_numbers(count, in);
    packed.patches_ = get<T>(elements<uint32_t>(packed.patched_rows_).size(), Encoding::kPacked, in);
  }
  return packed;
}

template <class T>
Bytes PackedIntegers<T>::read(size_t begin, size_t end) const {
  constexpr size_t kLanes = BitPacking<U>::kLanes;
  const size_t first = begin / kLanes * kLanes;
  millrace::prefetch(lanes_ + BitPacking<U>::offset_of(first, width_), (end - first) * width_ / 8);
  const Buffer buffer = uninitialised<T>(end - first);
  const std::span<U> values = elements<U>(buffer);
  BitPacking<U>::unpack(lanes_, base_, width_, values, first / kLanes);
  const auto rows = elements<uint32_t>(patched_rows_);
  for (size_t i = std::ranges::lower_bound(rows, begin) - rows.begin(); i < rows.size() && rows[i] < end; ++i)
    values[rows[i] - first] = elements<U>(patches_)[i];
  if (factor_ != 1 || low_ != 0) scale(values, factor_, low_);
  return buffer.share().slice((begin - first) * sizeof(T));
}

template <class T>
void PackedIntegers<T>::prefetch(size_t begin, size_t end) const {
  const size_t offset = BitPacking<U>::offset_of(begin, width_);
  millrace::prefetch(lanes_ + offset, (end - begin) * width_ / 8 + kCacheLineBytes);
  millrace::prefetch(patched_rows_.data(), patched_rows_.size());
  millrace::prefetch(patches_.data(), patches_.size());
}

template class PackedIntegers<int32_t>;
template class PackedIntegers<int64_t>;

Buffer decode_row_numbers(size_t rows, Reader& in) {
  const size_t count = in.get<uint32_t>();
  check_encoding(count <= rows);
  Buffer numbers = get<int32_t>(count, Encoding::kPacked, in);
  if (count == 0) return numbers;
  const uint64_t end = vectorized([gaps = elements<uint32_t>(numbers)] {
    uint64_t sum = gaps.size();
    for (uint32_t& gap : gaps) sum += gap++;
    return sum;
  });
  check_encoding(end <= rows);
  RunningSum<uint32_t>::apply(UINT32_MAX, elements<uint32_t>(numbers));
  return numbers;
}

}  // namespace millrace
