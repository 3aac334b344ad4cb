// The session settings that reading and printing values depend on.
#pragma once

#include <cstdint>
#include <string_view>

#include "format/zone.h"

namespace millrace::format {

// What a bare number counts, when it is given as a timestamp.
enum class EpochUnit : uint8_t { kNone, kSeconds, kMillis, kMicros };

// Which field comes first in a date such as 03/04/27. With kNone, dates whose meaning depends on it are
// refused.
enum class DateOrder : uint8_t { kNone, kMdy, kDmy, kYmd };

struct Options {
  absl::TimeZone zone = absl::UTCTimeZone();  // For timestamps that name none, and for printing.
  EpochUnit epoch = EpochUnit::kNone;
  DateOrder date_order = DateOrder::kNone;
};

// "s", "ms" or "us". Throws kInvalidParameter.
EpochUnit parse_epoch_unit(std::string_view text);
// "mdy", "dmy" or "ymd", in any case. Throws kInvalidParameter.
DateOrder parse_date_order(std::string_view text);

}  // namespace millrace::format
