#include "format/readers/local_times.h"

#include <absl/strings/str_split.h>
#include <xxhash.h>

#include <algorithm>

#include "base/time.h"
#include "format/parse.h"
#include "format/scan.h"

namespace millrace::format {
namespace {

// What the clock on the wall showed. Nothing if the text has an offset, names another zone, or is only a
// date.
std::optional<absl::Time> wall_time(std::string_view text, Options values) {
  const bool names_the_zone =
      values.zone != absl::UTCTimeZone() && zone_named_in(text, values.date_order) == values.zone;
  values.zone = absl::UTCTimeZone();
  const int64_t micros =
      names_the_zone ? parse_local_timestamp(text, values.date_order) : parse_timestamp(text, values);
  values.zone = absl::FixedTimeZone(3600);
  if (!names_the_zone && parse_timestamp(text, values) == micros) return std::nullopt;
  if (micros % kMicrosPerDay == 0 && !has_time_of_day(text, values.date_order)) return std::nullopt;
  return absl::FromUnixMicros(micros);
}

// One for each way in which clocks have been put back since 2015.
constexpr const char* kZonesThatChange =
    "Africa/Cairo Africa/Casablanca Africa/Juba Africa/Khartoum Africa/Sao_Tome Africa/Windhoek "
    "America/Asuncion America/Ciudad_Juarez America/Grand_Turk America/Havana America/Metlakatla "
    "America/Mexico_City America/Montevideo America/New_York America/Nuuk America/Santiago "
    "America/Sao_Paulo America/Scoresbysund Asia/Almaty Asia/Amman Asia/Baku Asia/Beirut Asia/Damascus "
    "Asia/Gaza Asia/Jerusalem Asia/Pyongyang Asia/Tehran Asia/Ulaanbaatar Atlantic/Azores "
    "Australia/Lord_Howe Australia/Sydney Europe/Athens Europe/Berlin Europe/Chisinau Europe/Istanbul "
    "Europe/London Europe/Moscow Europe/Volgograd Pacific/Apia Pacific/Chatham Pacific/Easter Pacific/Fiji "
    "Pacific/Norfolk Pacific/Tongatapu";

// The times on the wall, as if in UTC, that come twice somewhere. Each span is its end and then its start,
// which are both within it, since the ends of intervals come twice too. They are in order and apart.
std::vector<std::pair<int64_t, int64_t>> list_repeated_times() {
  const auto micros_of = [](absl::CivilSecond wall) {
    return (wall - absl::CivilSecond(1970)) * kMicrosPerSecond;
  };
  std::vector<std::pair<int64_t, int64_t>> spans;
  for (const absl::string_view name : absl::StrSplit(kZonesThatChange, ' ')) {
    const absl::TimeZone zone = try_find_zone({name.data(), name.size()}).value_or(absl::UTCTimeZone());
    absl::TimeZone::CivilTransition next;
    for (absl::Time from = absl::UnixEpoch(); zone.NextTransition(from, &next) && next.to.year() < 2100;
         from = zone.At(next.to).trans) {
      if (next.to < next.from) spans.emplace_back(micros_of(next.to), micros_of(next.from));
    }
  }
  std::ranges::sort(spans);
  std::vector<std::pair<int64_t, int64_t>> merged;
  for (const auto [start, end] : spans) {
    if (merged.empty() || start > merged.back().first) merged.emplace_back(end, start);
    merged.back().first = std::max(merged.back().first, end);
  }
  return merged;
}

// The last Sunday of October, and the first of November and of April. Their small hours are watched whole.
bool is_a_usual_day(int64_t micros) {
  using namespace std::chrono;
  const sys_days day = floor<days>(timestamp(micros));
  if (weekday(day) != Sunday) return false;
  const year_month_day date(day);
  return date.month() == October ? date.day() >= 25d
                                 : (date.month() == November || date.month() == April) && date.day() <= 7d;
}

bool has_repeated_time(int64_t from, int64_t through) {
  static const std::vector<std::pair<int64_t, int64_t>> kSpans = list_repeated_times();
  const auto span = std::ranges::lower_bound(kSpans, from, {}, &std::pair<int64_t, int64_t>::first);
  return span != kSpans.end() && span->second <= through;
}

}  // namespace

bool is_local_time(std::string_view text, const Options& values) {
  return wall_time(text, values).has_value();
}

void refuse_unclear_time(absl::Time wall, const absl::TimeZone& zone) {
  const absl::CivilSecond time = absl::ToCivilSecond(wall, absl::UTCTimeZone());
  const auto kind = zone.At(time).kind;
  if (kind == absl::TimeZone::TimeInfo::UNIQUE) return;
  throw Error(kInvalidDatetime, "{} {} in {}, so write it with its offset", absl::FormatCivilTime(time),
              kind == absl::TimeZone::TimeInfo::REPEATED ? "comes twice" : "is skipped", zone_name(zone));
}

void refuse_unclear_time(std::string_view text, Options values) {
  values.zone = zone_named_in(text, values.date_order).value_or(values.zone);
  if (values.zone == absl::UTCTimeZone()) return;
  if (const std::optional<absl::Time> wall = wall_time(text, values)) refuse_unclear_time(*wall, values.zone);
}

void refuse_unclear_time_of_other_zone(std::string_view text, const Options& values,
                                       const Conventions& conventions) {
  const std::optional<absl::TimeZone> zone = zone_named_in(text, values.date_order);
  if (!zone || zone == values.zone) return;
  try {
    refuse_unclear_time(text, values);
  } catch (const Error& error) {
    throw Error(error.code(), "{}{}", error.message(),
                conventions.advise("to have it placed by the rows around it", "zone", zone_name(*zone)));
  }
}

int64_t parse_earliest(std::string_view text, Options values) {
  values.zone = zone_named_in(text, values.date_order).value_or(values.zone);
  const int64_t micros = parse_timestamp(text, values);
  const std::optional<absl::Time> wall = wall_time(text, values);
  if (!wall) return micros;
  const absl::TimeZone::TimeInfo times = values.zone.At(absl::UTCTimeZone().At(*wall).cs);
  if (times.kind == absl::TimeZone::TimeInfo::SKIPPED) return absl::ToUnixMicros(times.trans);
  return micros - absl::ToInt64Microseconds(times.post - times.pre);
}

const std::optional<ClockChange>& ClockChanges::near(int64_t micros) {
  const int64_t day = micros / kMicrosPerDay;
  if (std::exchange(day_, day) == day) return change_;
  change_.reset();
  const auto start_of = [](int64_t number) { return absl::FromUnixMicros(number * kMicrosPerDay); };
  for (absl::Time from = start_of(day - 2); !change_;) {
    absl::TimeZone::CivilTransition next;
    if (!zone_.NextTransition(from, &next)) break;
    from = zone_.At(next.to).trans;
    if (from > start_of(day + 2)) break;
    if (next.from != next.to) change_ = {absl::ToUnixMicros(from), (next.from - next.to) * kMicrosPerSecond};
  }
  return change_;
}

void LocalTimes::check_exists(std::string_view text, int64_t micros, bool may_be_end) {
  const std::optional<ClockChange>& change = changes_.near(micros);
  if (!change || micros < change->at || micros >= change->at - change->back_by) return;
  if (may_be_end && micros == change->at) return;
  const std::optional<absl::Time> wall = wall_time(text, values_);
  if (wall && values_.zone.At(absl::UTCTimeZone().At(*wall).cs).kind == absl::TimeZone::TimeInfo::SKIPPED) {
    throw Error(kDatetimeOverflow, "there is no \"{}\" in {}, since the clocks went forward{}", excerpt(text),
                zone_name(values_.zone), conventions_.advise("if the meter's did not", "zone", "+HH:MM"));
  }
}

void LocalTimes::note_side(ClockChange change, int64_t micros, absl::FunctionRef<uint64_t()> series) {
  if (micros < change.at - change.back_by) {
    if (!past_.empty()) past_.erase(series() ^ change.at);
  } else if (micros > change.at + change.back_by && micros <= change.at + 6 * change.back_by &&
             past_.size() < RepeatedHour::kSeriesMax) {
    past_.insert(series() ^ change.at);
  }
}

// A local time that is one of two has been parsed as the later.
std::optional<Doubt> LocalTimes::observe(uint64_t row, std::string_view text, int64_t micros,
                                         absl::FunctionRef<uint64_t()> series) {
  const std::optional<ClockChange>& near = changes_.near(micros);
  if (near && near->back_by > 0) note_side(*near, micros, series);
  if (near && near->back_by > 0 && (!open_ || open_->change.at != near->at) &&
      micros <= near->at + near->back_by &&
      RepeatedHour::is_close_before(micros - near->at + near->back_by, near->back_by)) {
    settle();
    open_ = {*near, {near->back_by, row}};
  }
  if (!open_) return std::nullopt;
  const auto [at, length] = open_->change;
  if (micros < at - length) {
    open_->rows.add_before(series(), micros - at + length);
  } else if (micros > at + length) {
    open_->rows.add_after(series(), micros - at);
    if (!open_->rows.is_open()) settle();
  } else if (micros >= at && is_local_time(text, values_)) {
    Doubt doubt{.row = row, .series = series(), .stretch = settled_stretches()};
    open_->rows.add_within(row, doubt.series, micros - at, past_.contains(doubt.series ^ at));
    return doubt;
  }
  return std::nullopt;
}

void LocalTimes::add_doubt(Doubt doubt) {
  open_->has_doubts = true;
  doubts_.push_back(std::move(doubt));
}

void LocalTimes::settle() {
  if (open_ && open_->has_doubts) {
    open_->rows.settle(habits_);
    settled_bytes_ += open_->rows.memory_bytes();
    settled_.push_back(std::move(*open_));
  }
  open_.reset();
}

void LocalTimes::forget_before(uint64_t stretch) {
  for (; forgotten_ < stretch; ++forgotten_) {
    settled_bytes_ -= settled_.front().rows.memory_bytes();
    settled_.pop_front();
  }
}

Result<int64_t> LocalTimes::place(const Doubt& doubt, int64_t micros) {
  forget_before(doubt.stretch);
  const Stretch& stretch = settled_.front();
  if (const std::optional<Pass> pass = stretch.rows.pass_of(doubt.row, doubt.series))
    return pass == Pass::kFirst ? micros - stretch.change.back_by : micros;
  return fail(kInvalidDatetime,
              "{} comes twice in {}, and the rows do not show which is meant: send both passes of the hour "
              "together, in order and without repeats, or write its times with their offsets{}",
              absl::FormatTime("%Y-%m-%d %H:%M:%E*S", absl::FromUnixMicros(micros), values_.zone),
              zone_name(values_.zone), conventions_.advise("for one of the two alone", "zone", "+HH:MM"));
}

bool UnzonedTimes::is_on_such_a_day(int64_t time) {
  const int64_t day = micros(floor_to(timestamp(time), 24h));
  return is_a_usual_day(time) || has_repeated_time(day, day + kMicrosPerDay - 1);
}

bool UnzonedTimes::is_watched(int64_t micros) {
  const Duration time_of_day = timestamp(micros) - floor_to(timestamp(micros), 24h);
  const bool is_usual = time_of_day >= 1h && time_of_day <= 4h && is_a_usual_day(micros);
  return is_usual || has_repeated_time(micros, micros);
}

bool UnzonedTimes::is_watched(std::string_view text, int64_t micros, const Options& values) {
  return values.zone == absl::UTCTimeZone() && is_watched(micros) && is_local_time(text, values);
}

Error UnzonedTimes::repeated_key(std::string_view time, std::string_view advice) {
  return {kInvalidDatetime, "the key with \"{}\" comes twice, in a night when clocks go back{}",
          excerpt(time),
          advice.empty() ? "; write the times with their offsets or, in SQL, SET TIME ZONE to that of the "
                           "times, which may be 'Etc/UTC'"
                         : advice};
}

void UnzonedTimes::check(std::string_view text, int64_t micros, absl::FunctionRef<uint64_t()> series) {
  if (!is_watched(text, micros, values_)) return;
  if (seen_.add(XXH3_64bits_withSeed(&micros, sizeof micros, series()))) return;
  misses_repeats_ = !seen_.is_whole();
  throw repeated_key(text, conventions_.advise("if it is local time", "zone", "ZONE") +
                               conventions_.advise("if not", "zone", "UTC"));
}

bool KeySample::add(uint64_t key) {
  if ((key & unsampled_) != 0) return true;
  if (!seen_.insert(key).second) return false;
  if (seen_.size() < keys_max_) return true;
  unsampled_ = 2 * unsampled_ + 1;
  absl::erase_if(seen_, [&](uint64_t seen) { return (seen & unsampled_) != 0; });
  return true;
}

}  // namespace millrace::format
