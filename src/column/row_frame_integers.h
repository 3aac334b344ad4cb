// The arrays of integers within a frame.
#pragma once

#include <cstdint>
#include <cstring>

namespace millrace::row_frame_format {

inline uint64_t load_word(const char* at) {
  uint64_t word;
  std::memcpy(&word, at, sizeof word);
  return word;
}

// Offsets from `base`, of `width` bits each. They are padded like a Buffer.
struct Integers {
  const char* bits = nullptr;
  uint64_t base = 0;
  unsigned width = 0;

  uint64_t mask() const { return width == 64 ? UINT64_MAX : (uint64_t{1} << width) - 1; }
  uint64_t operator[](size_t i) const {
    return (load_word(bits + i * width / 8) >> i * width % 8 & mask()) + base;
  }

  // `width` fits the values. Both may write a Buffer's padding past the end.
  void unpack(size_t count, uint32_t* out) const;
  void unpack(size_t count, uint64_t* out) const;
};

}  // namespace millrace::row_frame_format
