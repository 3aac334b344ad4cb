#include "column/dense_rows.h"

#include <algorithm>
#include <bit>

#include "base/simd.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace millrace {
namespace {

template <class T>
void gather(const void* from, RowSpan rows, void* to) {
  T* __restrict const out = static_cast<T*>(to);
#pragma unroll 4
  for (size_t i = 0; i < rows.size(); ++i) out[i] = static_cast<const T*>(from)[rows[i]];
}

#if defined(__x86_64__)

bool can_compress() { return simd_detail::kHasAvx512; }

[[gnu::target("arch=x86-64-v4")]] void compress(const char* from, size_t width,
                                                std::span<const uint64_t> masks, char* to) {
  const size_t lanes = 64 / width;
  for (const uint64_t mask : masks) {
    for (size_t shift = 0; shift < 64; shift += lanes, from += 64) {
      const auto some = static_cast<uint16_t>(mask >> shift & ((1U << lanes) - 1));
      _mm512_storeu_si512(to, width == 4
                                  ? _mm512_maskz_compress_epi32(some, _mm512_maskz_loadu_epi32(some, from))
                                  : _mm512_maskz_compress_epi64(some, _mm512_maskz_loadu_epi64(some, from)));
      to += std::popcount(some) * width;
    }
  }
}

#else

bool can_compress() { return false; }
void compress(const char*, size_t, std::span<const uint64_t>, char*) {}

#endif

}  // namespace

DenseRows::DenseRows(RowSpan rows, std::vector<uint64_t>& masks) : rows_(rows) {
  if (!can_compress() || rows.empty() || rows.back() - rows.front() > 2 * rows.size() ||
      std::ranges::adjacent_find(rows, std::greater_equal()) != rows.end())
    return;
  masks.assign((rows.back() - rows.front()) / 64 + 1, 0);
  uint64_t mask = 0;
  for (size_t word = 0; const uint32_t row : rows) {
    const uint32_t place = row - rows.front();
    mask = (std::exchange(word, place / 64) == place / 64 ? mask : 0) | uint64_t{1} << place % 64;
    masks[word] = mask;
  }
  masks_ = masks;
}

void DenseRows::copy(const void* from, size_t width, void* to) const {
  if (!masks_.empty() && (width == 4 || width == 8))
    return compress(static_cast<const char*>(from) + rows_.front() * width, width, masks_,
                    static_cast<char*>(to));
  if (width == 1) return gather<uint8_t>(from, rows_, to);
  if (width == 4) return gather<uint32_t>(from, rows_, to);
  width == 8 ? gather<uint64_t>(from, rows_, to) : gather<Int128>(from, rows_, to);
}

}  // namespace millrace
