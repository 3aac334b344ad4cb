#include "format/readers/local_times.h"

#include <xxhash.h>

#include "base/time.h"
#include "format/parse.h"
#include "format/scan.h"

namespace millrace::format {
namespace {

constexpr size_t kSeriesMax = 900'000;
constexpr size_t kKeysSeenMax = 200'000;

// What the clock on the wall showed. Nothing if the text has a zone of its own, or is only a date.
std::optional<absl::Time> wall_time(std::string_view text, Options values) {
  values.zone = absl::UTCTimeZone();
  const int64_t micros = parse_timestamp(text, values);
  values.zone = absl::FixedTimeZone(3600);
  if (parse_timestamp(text, values) == micros) return std::nullopt;
  if (micros % kMicrosPerDay == 0 && !text.contains(':')) return std::nullopt;
  return absl::FromUnixMicros(micros);
}

}  // namespace

bool is_local_time(std::string_view text, const Options& values) {
  return wall_time(text, values).has_value();
}

int64_t LocalTimes::place(std::string_view text, int64_t micros, absl::FunctionRef<uint64_t()> series) {
  const std::optional<absl::Time> wall = clocks_change_near(micros) ? wall_time(text, values_) : std::nullopt;
  if (!wall) return previous_.emplace(micros);

  using Info = absl::TimeZone::TimeInfo;
  const absl::TimeZone::CivilInfo civil = absl::UTCTimeZone().At(*wall);
  const Info info = values_.zone.At(civil.cs);
  if (info.kind == Info::SKIPPED) {
    throw Error(kDatetimeOverflow, "there is no \"{}\" in {}, since the clocks went forward{}", excerpt(text),
                values_.zone.name(), conventions_.advise("if the meter's did not", "zone", "+HH:MM"));
  }
  const auto series_at = [&](const Info& change) { return series() + absl::ToUnixSeconds(change.trans); };
  if (info.kind == Info::UNIQUE) {
    if (const Info before = values_.zone.At(civil.cs - 1); before.kind == Info::REPEATED)
      note_leaving(text, series_at(before));
    return previous_.emplace(micros);
  }
  const int64_t first = absl::ToUnixMicros(info.pre + civil.subsecond);
  const int64_t length = absl::ToInt64Microseconds(info.post - info.pre);
  const Pass pass = pass_of(text, series_at(info), absl::ToUnixMicros(info.trans) - length, first);
  return pass == Pass::kFirst ? first : first + length;
}

bool LocalTimes::clocks_change_near(int64_t micros) {
  const int64_t day = micros / kMicrosPerDay;
  if (std::exchange(day_, day) != day) {
    const auto offset = [&](int64_t at) {
      return values_.zone.At(absl::FromUnixMicros(at * kMicrosPerDay)).offset;
    };
    change_near_day_ = offset(day - 1) != offset(day + 2);
  }
  return change_near_day_;
}

LocalTimes::Pass LocalTimes::pass_of(std::string_view text, uint64_t series, int64_t hour_begin,
                                     int64_t micros) {
  const auto known = series_.find(series);
  if (known == series_.end()) {
    // Input that starts within the hour may have had its first pass in another file, and input that comes
    // from after it is not in order.
    if (!previous_ || *previous_ >= hour_begin || *previous_ < hour_begin - kMicrosPerDay)
      refuse_as_unclear(text);
    if (series_.size() == kSeriesMax) {
      throw Error(sqlstate::kLimitExceeded,
                  "over {} series pass through an hour that comes twice; split the input by key", kSeriesMax);
    }
    series_[series] = {micros, Pass::kFirst};
    return Pass::kFirst;
  }
  Place& last = known->second;
  const bool went_back = micros <= last.micros;
  if (last.pass == Pass::kLeftAfterFirst || (last.pass == Pass::kSecond && went_back))
    refuse_as_unclear(text);
  last = {micros, went_back ? Pass::kSecond : last.pass};
  return last.pass;
}

// A file that has the ends of intervals may call the moment of the change 03:00, as well as that an hour
// later.
void LocalTimes::note_leaving(std::string_view text, uint64_t series) {
  const auto known = series_.find(series);
  if (known == series_.end() || known->second.pass == Pass::kSecond) return;
  if (std::exchange(known->second.pass, Pass::kLeftAfterFirst) == Pass::kLeftAfterFirst)
    refuse_as_unclear(text);
}

void LocalTimes::refuse_as_unclear(std::string_view text) const {
  throw Error(
      kInvalidDatetime,
      "\"{}\" comes twice in {}, and the rows do not show which is meant: send the hour in order, together "
      "with the rows before it{}",
      excerpt(text), values_.zone.name(), conventions_.advise("for one of the two alone", "zone", "+HH:MM"));
}

// The last Sunday of October, and the first of November and of April.
bool UnzonedTimes::is_on_such_a_day(int64_t micros) {
  using namespace std::chrono;
  const sys_days day = floor<days>(timestamp(micros));
  if (weekday(day) != Sunday) return false;
  const year_month_day date(day);
  return date.month() == October ? date.day() >= 25d
                                 : (date.month() == November || date.month() == April) && date.day() <= 7d;
}

void UnzonedTimes::check(std::string_view text, int64_t micros, absl::FunctionRef<uint64_t()> series) {
  const Duration time_of_day = timestamp(micros) - floor_to(timestamp(micros), 24h);
  if (time_of_day < 1h || time_of_day > 4h || !is_on_such_a_day(micros) || !is_local_time(text, values_))
    return;
  const uint64_t key = XXH3_64bits_withSeed(&micros, sizeof micros, series());
  if ((key & unsampled_) != 0) return;
  if (!seen_.insert(key).second) {
    const std::string advice = conventions_.advise("if it is local time", "zone", "ZONE") +
                               conventions_.advise("if not", "zone", "UTC");
    throw Error(kInvalidDatetime, "the key with \"{}\" comes twice, in a night when clocks go back{}",
                excerpt(text),
                advice.empty() ? "; SET TIME ZONE to that of the times, which may be 'Etc/UTC'" : advice);
  }
  if (seen_.size() < kKeysSeenMax) return;
  unsampled_ = 2 * unsampled_ + 1;
  absl::erase_if(seen_, [&](uint64_t seen) { return (seen & unsampled_) != 0; });
}

}  // namespace millrace::format
