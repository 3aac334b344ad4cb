#include "format/options.h"

#include "format/scan.h"

namespace millrace::format {

EpochUnit parse_epoch_unit(std::string_view text) {
  if (text == "s") return EpochUnit::kSeconds;
  if (text == "ms") return EpochUnit::kMillis;
  if (text == "us") return EpochUnit::kMicros;
  throw Error(sqlstate::kInvalidParameter, "epoch must be s, ms or us, not \"{}\"", excerpt(text));
}

DateOrder parse_date_order(std::string_view text) {
  const std::string order = lower(text);
  if (order == "mdy") return DateOrder::kMdy;
  if (order == "dmy") return DateOrder::kDmy;
  if (order == "ymd") return DateOrder::kYmd;
  throw Error(sqlstate::kInvalidParameter, "the date order must be mdy, dmy or ymd, not \"{}\"",
              excerpt(text));
}

}  // namespace millrace::format
