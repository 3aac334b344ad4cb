#include "query/bind/window_spec.h"

#include "format/zone.h"
#include "query/bind/binder.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

using window::WindowSpec;

constexpr Duration kFirstMonday = std::chrono::days(4);  // After the epoch.

// Any that is too long for a window is too long still.
Duration clamped(Int128 micros) {
  const Int128 max = 2 * WindowSpec::kSizeMax.count();
  return Duration(static_cast<int64_t>(std::clamp(micros, -max, max)));
}

Duration fixed_part(Interval interval) {
  return clamped(interval.micros + Int128{interval.days} * Duration(24h).count());
}

Duration length_of(Interval interval, bool in_months) {
  refuse_if(in_months && fixed_part(interval) != 0us,
            "mixing months with days or hours in a window's size and slide");
  return in_months ? clamped(Int128{interval.months} * Duration(std::chrono::months(1)).count())
                   : fixed_part(interval);
}

void check_is_no_offset(const std::string& zone) {
  if (zone.empty() || format::try_find_zone(zone) ||
      !expr::cast(expr::text(zone), expr::kInterval).is_constant())
    return;
  throw Error(sqlstate::kInvalidParameter, "\"{0}\" is not a time zone; write an offset as INTERVAL '{0}'",
              zone);
}

}  // namespace

WindowSpec window_spec(Interval size, Interval slide, const std::string& zone, Interval offset) {
  const bool in_months = size.months != 0 || slide.months != 0;
  refuse_if(offset.months != 0 && !in_months, "an offset in months for a window of fixed length");
  check_is_no_offset(zone);
  WindowSpec spec{.size = length_of(size, in_months),
                  .slide = length_of(slide, in_months),
                  .zone = zone,
                  .offset = fixed_part(offset)};
  if (in_months) spec.first_month = 0;
  std::ignore = window::Windows(spec);

  // Equal windows get equal specs, and so share their sums.
  if (in_months) {
    spec.first_month = (offset.months % slide.months + slide.months) % slide.months;
    return spec;
  }
  // A zone's weeks are those of date_trunc.
  if (!zone.empty() && spec.slide % std::chrono::weeks(1) == 0us) spec.offset += kFirstMonday;
  spec.offset = Timestamp(spec.offset) - floor_to(Timestamp(spec.offset), spec.slide);
  return spec;
}

}  // namespace millrace::query
