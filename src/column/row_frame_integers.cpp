#include "column/row_frame_integers.h"

#include "base/simd.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace millrace::row_frame_format {
namespace {

#if defined(__x86_64__)

// A vector's worth of values takes a whole number of bytes, so every step moves them into its lanes alike.
template <class U>
[[gnu::target("arch=x86-64-v4")]] void unpack_vectors(const Integers& integers, size_t count, U* out) {
  constexpr unsigned kBits = 8 * sizeof(U);
  constexpr size_t kLanes = 64 / sizeof(U);
  using Lanes = U __attribute__((vector_size(64)));
  Lanes starts;
  for (size_t lane = 0; lane < kLanes; ++lane) starts[lane] = lane;
  starts *= integers.width;
  const auto low_words = __m512i(starts / kBits);
  const auto high_words = __m512i(starts / kBits + 1);
  const Lanes shifts = starts % kBits;
  const auto mask = static_cast<U>(integers.mask());
  const auto base = static_cast<U>(integers.base);
  const size_t step_bytes = integers.width * kLanes / 8;
  const char* from = integers.bits;
  for (size_t done = 0; done < count; done += kLanes, from += step_bytes) {
    const __m512i words = _mm512_loadu_si512(from);
    const auto low = Lanes(kBits == 32 ? _mm512_permutexvar_epi32(low_words, words)
                                       : _mm512_permutexvar_epi64(low_words, words));
    const auto high = Lanes(kBits == 32 ? _mm512_permutexvar_epi32(high_words, words)
                                        : _mm512_permutexvar_epi64(high_words, words));
    _mm512_storeu_si512(out + done,
                        __m512i(((low >> shifts | high << 1 << (kBits - 1 - shifts)) & mask) + base));
  }
}

#endif

template <class U>
void unpack_all(const Integers integers, size_t count, U* out) {
#if defined(__x86_64__)
  if (simd_detail::kHasAvx512) return unpack_vectors(integers, count, out);
#endif
  vectorized([=] {
    for (size_t i = 0; i < count; ++i) out[i] = static_cast<U>(integers[i]);
  });
}

}  // namespace

void Integers::unpack(size_t count, uint32_t* out) const { unpack_all(*this, count, out); }
void Integers::unpack(size_t count, uint64_t* out) const { unpack_all(*this, count, out); }

}  // namespace millrace::row_frame_format
