#include "column/encoded_cells.h"

#include <algorithm>

#include "base/prefetch.h"
#include "column/encoding.h"
#include "column/encoding_parts.h"
#include "column/integer_format.h"

namespace millrace {
namespace {

using integer_format::Encoding;

constexpr size_t kAheadBytes = 1024;  // The bytes are seldom in the processor's caches.

size_t count_before(const Buffer& ascending, size_t number) {
  const auto numbers = elements<uint32_t>(ascending);
  return std::ranges::lower_bound(numbers, number) - numbers.begin();
}

}  // namespace

template <class T>
EncodedIntegers<T>::EncodedIntegers(size_t count, Reader& in) {
  const Reader start = in;
  if (open(count, in)) {
    // A value is the sum of all before it. Their patches are looked for first, all over the lanes.
    if (has_steps_) prefetch_bytes(lanes_, in.view(0).data() - lanes_);
    return;
  }
  *this = EncodedIntegers();
  in = start;
  decoded_ = decode_integers<T>(count, in);
  lanes_ = decoded_.data();
  width_ = BitPacking<U>::kBits;
}

// False for a nesting of encodings that the encoder does not choose.
template <class T>
bool EncodedIntegers<T>::open(size_t count, Reader& in) {
  auto encoding = in.get<Encoding>();
  if (encoding == Encoding::kRuns) {
    has_runs_ = true;
    run_ends_ = decode_row_numbers(count - 1, in);
    count = elements<uint32_t>(run_ends_).size() + 1;
    encoding = in.get<Encoding>();
  }
  if (encoding == Encoding::kScaled) {
    low_ = in.get<U>();
    factor_ = in.get<U>();
    encoding = in.get<Encoding>();
  }
  if (encoding == Encoding::kSteps) {
    has_steps_ = true;
    sum_ = in.get<U>();
    encoding = in.get<Encoding>();
  }
  if (encoding == Encoding::kVaried) return open_varied(count, in), true;
  if (encoding != Encoding::kPatched) return open_lanes(std::to_underlying(encoding), count, in);
  if (!open_lanes(in.get<uint8_t>(), count, in)) return false;
  patched_ = decode_row_numbers(count, in);
  patches_ = decode_integers<T>(elements<uint32_t>(patched_).size(), in);
  return true;
}

// Plain values lie as packed ones of the full width do.
template <class T>
bool EncodedIntegers<T>::open_lanes(uint8_t encoding, size_t count, Reader& in) {
  if (Encoding{encoding} == Encoding::kPlain) {
    width_ = BitPacking<U>::kBits;
    lanes_ = in.view(count * sizeof(T)).data();
    return true;
  }
  if (Encoding{encoding} != Encoding::kPacked) return false;
  width_ = in.get<uint8_t>();
  base_ = in.get<U>();
  check_encoding(width_ <= BitPacking<U>::kBits);
  lanes_ = in.view(BitPacking<U>::bytes(count, width_)).data();
  return true;
}

template <class T>
void EncodedIntegers<T>::open_varied(size_t count, Reader& in) {
  base_ = in.get<U>();
  step_bits_ = decode_integers<int32_t>(BitPacking<U>::steps(count), in);
  const Frame<int32_t> widths = frame_of(elements<const int32_t>(step_bits_));
  check_encoding(widths.low > 0 && widths.high <= static_cast<int32_t>(BitPacking<U>::kBits));
  uint32_t bits = 0;
  for (uint32_t& width : elements<uint32_t>(step_bits_)) bits += std::exchange(width, bits);
  step_bits_.put(bits);
  lanes_ = in.view(BitPacking<U>::bytes_for(bits)).data();
}

// Before its patch, if it has one.
template <class T>
auto EncodedIntegers<T>::in_lanes(size_t index) const -> U {
  using Packing = BitPacking<U>;
  if (step_bits_.empty()) return Packing::at(lanes_, base_, width_, index);
  const uint32_t* const bits = &elements<uint32_t>(step_bits_)[index / Packing::kLanes];
  const unsigned width = bits[1] - bits[0];
  const auto word_with = [&](size_t bit) {
    U word;
    std::memcpy(&word,
                lanes_ + bit / Packing::kBits * Packing::kWordBytes + index % Packing::kLanes * sizeof(U),
                sizeof(U));
    return word;
  };
  const unsigned shift = bits[0] % Packing::kBits;
  const U zigzag =
      (word_with(bits[0]) >> shift | word_with(bits[1] - 1) << 1 << (Packing::kBits - 1 - shift)) &
      ~U{0} >> (Packing::kBits - width);
  return (zigzag >> 1 ^ -(zigzag & 1)) + base_;
}

// Of all the values in those whole vectors, before their patches.
template <class T>
auto EncodedIntegers<T>::sum_of_steps(size_t first, size_t end) const -> U {
  using Packing = BitPacking<U>;
  using Word = Packing::Word;
  const U bases = base_ * static_cast<U>((end - first) * Packing::kLanes);
  const auto add_up = [=, lanes = lanes_](auto bit_of, auto finish) {
    return vectorized([=] {
      Word total = 0;
      for (size_t step = first; step < end; ++step) {
        const size_t bit = bit_of(step);
        const size_t next = bit_of(step + 1);
        __builtin_prefetch(lanes + bit / Packing::kBits * Packing::kWordBytes + kAheadBytes);
        Word low;
        Word high;
        std::memcpy(&low, lanes + bit / Packing::kBits * Packing::kWordBytes, sizeof(Word));
        std::memcpy(&high, lanes + (next - 1) / Packing::kBits * Packing::kWordBytes, sizeof(Word));
        const auto shift = static_cast<U>(bit % Packing::kBits);
        Word values = (low >> shift | high << 1 << static_cast<U>(Packing::kBits - 1 - shift)) &
                      static_cast<U>(~U{0} >> (Packing::kBits - (next - bit)));
        finish(values);
        total += values;
      }
      return __builtin_reduce_add(total);
    });
  };
  if (!step_bits_.empty()) {
    return bases + add_up([bits = elements<uint32_t>(step_bits_).data()](size_t step) { return bits[step]; },
                          [] [[gnu::always_inline]] (Word & word) { word = word >> 1 ^ -(word & 1); });
  }
  if (width_ == 0) return bases;
  return bases + add_up([width = width_](size_t step) { return step * width; }, [](Word& /*word*/) {});
}

template <class T>
auto EncodedIntegers<T>::sum(size_t begin, size_t end) const -> U {
  constexpr size_t kLanes = BitPacking<U>::kLanes;
  U total = 0;
  const auto patched = elements<uint32_t>(patched_);
  for (size_t i = count_before(patched_, begin); i < patched.size() && patched[i] < end; ++i)
    total += elements<U>(patches_)[i] - in_lanes(patched[i]);
  for (; begin < end && begin % kLanes != 0; ++begin) total += in_lanes(begin);
  for (; begin < end && end % kLanes != 0; --end) total += in_lanes(end - 1);
  return begin < end ? total + sum_of_steps(begin / kLanes, end / kLanes) : total;
}

template <class T>
T EncodedIntegers<T>::at(size_t index) {
  if (has_runs_) index = count_before(run_ends_, index);
  if (!has_steps_) return sum(index, index + 1) * factor_ + low_;
  sum_ += index >= summed_ ? sum(summed_, index + 1) : -sum(index + 1, summed_);
  summed_ = index + 1;
  return sum_ * factor_ + low_;
}

template class EncodedIntegers<int32_t>;
template class EncodedIntegers<int64_t>;

EncodedCells::EncodedCells(Type type, size_t rows, Bytes encoded)
    : type_(type), encoded_(std::move(encoded)) {
  Reader in(encoded_);
  if (type.id == TypeId::kJsonb) {
    decoded_ = decode_values(type, rows, in);
    return;
  }
  null_rows_ = decode_row_numbers(rows, in);
  if (type.layout() == Layout::kDouble) decimals_ = decode_decimals(type, in);
  type.width() <= sizeof(int32_t) ? void(narrow_.emplace(rows, in)) : void(wide_.emplace(rows, in));
  if (type.layout() == Layout::kInt128) high_.emplace(rows, in);
  if (type.layout() == Layout::kString) decoded_.strings = decode_entries(rows, in);
}

Cell EncodedCells::at(size_t row) {
  if (type_.id == TypeId::kJsonb) return Cell::of(decoded_, row);
  if (std::ranges::binary_search(elements<uint32_t>(null_rows_), row)) return {.null = true};
  const uint64_t slot =
      narrow_ ? static_cast<uint32_t>(narrow_->at(row)) : static_cast<uint64_t>(wide_->at(row));
  switch (type_.layout()) {
    case Layout::kUint8:
      return {slot != 0};
    case Layout::kDouble:
      return {decimals_.restored(slot)};
    case Layout::kInt128:
      return {Int128{high_->at(row)} << 64 | slot};
    case Layout::kString:
      check_encoding(slot < decoded_.strings.size());
      return {.text = decoded_.strings[slot]};
    default:
      return {slot};
  }
}

}  // namespace millrace
