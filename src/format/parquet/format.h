// The numbers that Parquet's specification assigns, and the failures of a file that breaks it.
#pragma once

#include <cstdint>

#include "base/error.h"

namespace millrace::format::parquet {

// A file begins and ends with one of these.
inline constexpr std::string_view kMagic = "PAR1";
inline constexpr std::string_view kEncryptedMagic = "PARE";

inline constexpr std::string_view kMediaType = "application/vnd.apache.parquet";
inline constexpr std::string_view kBadFile = "22P04";

enum class Physical : int32_t { kBoolean, kInt32, kInt64, kInt96, kFloat, kDouble, kBytes, kFixedBytes };

// What writers said of a type before there were logical types. Most still say both.
enum class Converted : int32_t {
  kNone = -1,
  kUtf8 = 0,
  kDecimal = 5,
  kDate = 6,
  kTimeMillis = 7,
  kTimeMicros = 8,
  kTimestampMillis = 9,
  kTimestampMicros = 10,
  kUint32 = 13,
  kUint64 = 14,
  kInt16 = 16,
  kJson = 19,
  kInterval = 21,
};

enum class Repetition : int32_t { kRequired, kOptional, kRepeated };

enum class Encoding : int32_t {
  kPlain = 0,
  kPlainDictionary = 2,
  kRuns = 3,
  kDeltas = 5,
  kDeltaLengths = 6,
  kDeltaStrings = 7,
  kDictionary = 8,
  kByteStreamSplit = 9,
};

enum class Codec : int32_t { kNone, kSnappy, kGzip, kLzo, kBrotli, kHadoopLz4, kZstd, kLz4 };

enum class PageType : int32_t { kData, kIndex, kDictionary, kDataV2 };

// The fields of the footer.
enum class FooterField : int16_t {
  kVersion = 1,
  kSchema,
  kRows,
  kRowGroups,
  kNotes,
  kCreatedBy,
  kColumnOrders,
};

[[noreturn]] inline void damaged(std::string_view how) {
  throw Error(kBadFile, "the Parquet file is damaged: {}", how);
}

inline void require(bool holds, std::string_view or_else) {
  if (!holds) [[unlikely]]
    damaged(or_else);
}

// Whether input that begins like this is Parquet, and no CSV whose first heading is "PAR1". It takes one byte
// more than the magic.
inline bool starts_like_parquet(std::string_view start) {
  if (start.size() <= kMagic.size() || !(start.starts_with(kMagic) || start.starts_with(kEncryptedMagic)))
    return false;
  const auto next = static_cast<uint8_t>(start[kMagic.size()]);
  return next < ' ' && next != '\t' && next != '\n' && next != '\r';
}

// Whether that takes more of the input to tell.
inline bool may_start_like_parquet(std::string_view start) {
  return kMagic.starts_with(start) || kEncryptedMagic.starts_with(start);
}

}  // namespace millrace::format::parquet
