// Parquet's two packings of integers. Their bits are in the order of a frame's, so they share its kernels.
//
// Decoders take bytes that are padded like a Buffer, and may write as much past the values that they give.
// They throw if the bytes are damaged or end too soon.
#pragma once

#include "base/bytes.h"

namespace millrace::format::parquet {

// Removes that many bytes from the start of `bytes`, and returns them.
std::string_view take_bytes(std::string_view& bytes, size_t size);
// Likewise those that follow their length, which has four bytes.
std::string_view take_counted(std::string_view& bytes);

// Plain bit-packing. `bits` has at least `first + count` values.
void unpack(const char* bits, unsigned width, size_t first, size_t count, uint32_t* out);

// The "RLE/bit-packing hybrid": runs of one value, and runs of packed values.
class RunDecoder {
 public:
  RunDecoder() = default;
  RunDecoder(std::string_view bytes, unsigned width);

  void read(uint32_t* out, size_t count);

 private:
  void begin_run();

  std::string_view rest_;
  unsigned width_ = 0;
  const char* bits_ = nullptr;  // Null in a run of one value.
  uint32_t value_ = 0;
  size_t run_size_ = 0;
  size_t taken_ = 0;
};

// DELTA_BINARY_PACKED. Narrower integers are the low bits of what it gives.
class DeltaDecoder {
 public:
  explicit DeltaDecoder(std::string_view bytes);

  void read(uint64_t* out, size_t count);
  // The bytes that follow the last value.
  std::string_view following() const;

 private:
  void begin_miniblock();

  std::string_view rest_;
  uint64_t miniblocks_ = 0;  // Of a block.
  uint64_t miniblock_size_ = 0;
  uint64_t left_ = 0;
  uint64_t last_ = 0;
  bool has_given_first_ = false;
  uint64_t least_delta_ = 0;
  std::string_view widths_;  // Of the miniblocks that the block has left.
  const char* bits_ = nullptr;
  unsigned width_ = 0;
  size_t taken_ = 0;
};

// `width` is not zero.
void put_runs(std::span<const uint32_t> values, unsigned width, Buffer& out);
void put_one_run(uint8_t value, size_t count, Buffer& out);
void put_deltas(std::span<const int32_t> values, Buffer& out);
void put_deltas(std::span<const int64_t> values, Buffer& out);

}  // namespace millrace::format::parquet
