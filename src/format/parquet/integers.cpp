#include "format/parquet/integers.h"

#include "column/bit_pack.h"
#include "column/pack_bits.h"
#include "column/row_frame_integers.h"
#include "format/parquet/format.h"

namespace millrace::format::parquet {
namespace {

using row_frame_format::bytes_for;
using row_frame_format::Integers;
using row_frame_format::kShiftedBitsMax;
using row_frame_format::load_word;

constexpr std::string_view kEndsEarly = "a page ends before its last value";

uint64_t take_varint(std::string_view& bytes) {
  uint64_t value = 0;
  for (unsigned shift = 0; shift < 64; shift += 7) {
    const auto byte = static_cast<uint8_t>(take_bytes(bytes, 1).front());
    value |= uint64_t{byte & 0x7FU} << shift;
    if (byte < 0x80) return value;
  }
  damaged("a number in a page has too many bytes");
}

uint64_t take_zigzag(std::string_view& bytes) {
  const uint64_t value = take_varint(bytes);
  return value >> 1 ^ (0 - (value & 1));
}

void put_varint(uint64_t value, Buffer& out) {
  for (; value >= 0x80; value >>= 7) out.put(static_cast<uint8_t>(value | 0x80));
  out.put(static_cast<uint8_t>(value));
}

void put_zigzag(int64_t value, Buffer& out) {
  put_varint(static_cast<uint64_t>(value) << 1 ^ static_cast<uint64_t>(value >> 63), out);
}

template <class U>
void unpack_from(const Integers& packed, size_t first, size_t count, U* out) {
  const unsigned width = packed.width;
  if (width > kShiftedBitsMax && width < 64) {  // A frame has no such width.
    for (size_t i = 0, bit = first * width; i < count; ++i, bit += width) {
      const char* const at = packed.bits + bit / 8;
      const uint64_t word = load_word(at) >> bit % 8 | load_word(at + 8) << 1 << (63 - bit % 8);
      out[i] = static_cast<U>((word & packed.mask()) + packed.base);
    }
    return;
  }
  // The kernel starts at a whole byte.
  for (; count > 0 && first % 8 != 0; --count) *out++ = static_cast<U>(packed[first++]);
  if (count > 0) Integers{packed.bits + first / 8 * width, packed.base, width}.unpack(count, out);
}

template <class T>
void put_deltas_of(std::span<const T> values, Buffer& out) {
  using U = std::make_unsigned_t<T>;
  constexpr size_t kMiniblocks = 4;
  constexpr size_t kMiniblockSize = 64;
  constexpr size_t kBlockSize = kMiniblocks * kMiniblockSize;
  put_varint(kBlockSize, out);
  put_varint(kMiniblocks, out);
  put_varint(values.size(), out);
  put_zigzag(values.empty() ? 0 : values.front(), out);
  vectorized([=, &out] {
    std::array<U, kBlockSize> deltas;
    for (size_t first = 1; first < values.size(); first += kBlockSize) {
      const size_t count = std::min(+kBlockSize, values.size() - first);
      T least = std::numeric_limits<T>::max();
      for (size_t i = 0; i < count; ++i) {
        deltas[i] = static_cast<U>(values[first + i]) - static_cast<U>(values[first + i - 1]);
        least = std::min(least, static_cast<T>(deltas[i]));
      }
      const auto base = static_cast<U>(least);
      std::fill(deltas.begin() + count, deltas.end(), base);
      put_zigzag(least, out);
      std::array<uint8_t, kMiniblocks> widths;
      for (size_t miniblock = 0; miniblock < kMiniblocks; ++miniblock) {
        U bits = 0;
        for (size_t i = 0; i < kMiniblockSize; ++i) bits |= deltas[miniblock * kMiniblockSize + i] - base;
        widths[miniblock] = packed_width(std::bit_width(bits));
      }
      out.put(widths);
      for (size_t miniblock = 0; miniblock < kMiniblocks; ++miniblock)
        pack_bits(&deltas[miniblock * kMiniblockSize], kMiniblockSize, base, widths[miniblock], out);
    }
  });
}

}  // namespace

std::string_view take_bytes(std::string_view& bytes, size_t size) {
  require(size <= bytes.size(), kEndsEarly);
  const std::string_view taken(bytes.data(), size);
  bytes.remove_prefix(size);
  return taken;
}

std::string_view take_counted(std::string_view& bytes) {
  uint32_t size = 0;
  std::memcpy(&size, take_bytes(bytes, sizeof size).data(), sizeof size);
  return take_bytes(bytes, size);
}

void unpack(const char* bits, unsigned width, size_t first, size_t count, uint32_t* out) {
  unpack_from({bits, 0, width}, first, count, out);
}

RunDecoder::RunDecoder(std::string_view bytes, unsigned width) : rest_(bytes), width_(width) {
  require(width <= 32, "a page's values have over 32 bits");
}

void RunDecoder::begin_run() {
  const uint64_t header = take_varint(rest_);
  require(header <= UINT32_MAX, "a run of values is too long");
  taken_ = 0;
  run_size_ = header >> 1;
  if ((header & 1) == 0) {
    const std::string_view value = take_bytes(rest_, bytes_for(1, width_));
    bits_ = nullptr;
    value_ = 0;
    std::memcpy(&value_, value.data(), value.size());
    require(std::cmp_less_equal(std::bit_width(value_), width_), "a repeated value has too many bits");
    return;
  }
  // Some writers leave out the padding of the last eight values.
  const std::string_view bits = take_bytes(rest_, std::min(run_size_ * width_, rest_.size()));
  bits_ = bits.data();
  run_size_ = width_ == 0 ? 8 * run_size_ : 8 * bits.size() / width_;
}

void RunDecoder::read(uint32_t* out, size_t count) {
  while (count > 0) {
    if (taken_ == run_size_) begin_run();
    const size_t part = std::min(count, run_size_ - taken_);
    if (bits_ != nullptr) {
      unpack(bits_, width_, taken_, part, out);
    } else {
      BitPacking<uint32_t>::fill(out, part, value_);
    }
    taken_ += part;
    out += part;
    count -= part;
  }
}

DeltaDecoder::DeltaDecoder(std::string_view bytes) : rest_(bytes) {
  const uint64_t block_size = take_varint(rest_);
  miniblocks_ = take_varint(rest_);
  require(block_size > 0 && block_size <= INT32_MAX && miniblocks_ > 0 && miniblocks_ <= block_size &&
              block_size % (8 * miniblocks_) == 0,
          "a block of deltas has an impossible size");
  taken_ = miniblock_size_ = block_size / miniblocks_;
  left_ = take_varint(rest_);
  last_ = take_zigzag(rest_);
}

void DeltaDecoder::begin_miniblock() {
  if (widths_.empty()) {
    least_delta_ = take_zigzag(rest_);
    widths_ = take_bytes(rest_, miniblocks_);
  }
  width_ = static_cast<uint8_t>(take_bytes(widths_, 1).front());
  require(width_ <= 64, "a delta has over 64 bits");
  require(bytes_for(std::min(left_, miniblock_size_), width_) <= rest_.size(), kEndsEarly);
  bits_ = take_bytes(rest_, std::min(bytes_for(miniblock_size_, width_), rest_.size())).data();
  taken_ = 0;
}

void DeltaDecoder::read(uint64_t* out, size_t count) {
  require(count <= left_, kEndsEarly);
  if (count > 0 && !std::exchange(has_given_first_, true)) {
    *out++ = last_;
    --count;
    --left_;
  }
  while (count > 0) {
    if (taken_ == miniblock_size_) begin_miniblock();
    const size_t part = std::min(count, miniblock_size_ - taken_);
    unpack_from({bits_, least_delta_, width_}, taken_, part, out);
    uint64_t sum = last_;
    for (size_t i = 0; i < part; ++i) out[i] = sum += out[i];
    last_ = sum;
    taken_ += part;
    left_ -= part;
    out += part;
    count -= part;
  }
}

std::string_view DeltaDecoder::following() const {
  invariant(!has_given_first_, "the end of deltas is sought before they are read");
  DeltaDecoder skipped = *this;
  if (skipped.left_ > 0) --skipped.left_;
  for (; skipped.left_ > 0; skipped.left_ -= std::min(skipped.left_, miniblock_size_))
    skipped.begin_miniblock();
  return skipped.rest_;
}

// Runs of one value are left to the page's compression.
void put_runs(std::span<const uint32_t> values, unsigned width, Buffer& out) {
  if (values.empty()) return;
  const size_t whole = values.size() / 8 * 8;
  put_varint((values.size() + 7) / 8 << 1 | 1, out);
  pack_bits(values.data(), whole, 0U, width, out);
  if (whole == values.size()) return;
  std::array<uint32_t, 8> last{};
  std::ranges::copy(values.subspan(whole), last.begin());
  pack_bits(last.data(), last.size(), 0U, width, out);
}

void put_one_run(uint8_t value, size_t count, Buffer& out) {
  put_varint(count << 1, out);
  out.put(value);
}

void put_deltas(std::span<const int32_t> values, Buffer& out) { put_deltas_of(values, out); }
void put_deltas(std::span<const int64_t> values, Buffer& out) { put_deltas_of(values, out); }

}  // namespace millrace::format::parquet
