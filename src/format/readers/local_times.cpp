#include "format/readers/local_times.h"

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

}  // namespace

bool is_local_time(std::string_view text, const Options& values) {
  return wall_time(text, values).has_value();
}

MissingZone::MissingZone(std::string_view time)
    : Error(kInvalidDatetime,
            "the event time \"{}\" has no offset, so its zone must be given: by the load (--zone, or the "
            "option zone), the session (SET TimeZone = 'UTC') or the table (ALTER TABLE ... SET (zone = "
            "'UTC'))",
            excerpt(time)) {}

void refuse_unclear_time(absl::Time wall, const absl::TimeZone& zone) {
  const absl::CivilSecond time = absl::ToCivilSecond(wall, absl::UTCTimeZone());
  const auto kind = zone.At(time).kind;
  if (kind == absl::TimeZone::TimeInfo::UNIQUE) return;
  throw Error(kInvalidDatetime, "{} {} in {}, so write it with its offset", absl::FormatCivilTime(time),
              kind == absl::TimeZone::TimeInfo::REPEATED ? "comes twice" : "is skipped", zone_name(zone));
}

void refuse_unclear_time(std::string_view text, Options values) {
  if (text.size() > 1 && text.back() == 'Z' && is_digit(text[text.size() - 2])) return;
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
std::optional<Doubt> LocalTimes::observe(uint64_t row, std::string_view line, std::string_view text,
                                         int64_t micros, absl::FunctionRef<uint64_t()> series) {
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
    // The input has turned back from an hour that is yet to come, and no row may pass it until then.
    if (now_ && !RepeatedHour::is_close_before(micros - at + length, length) &&
        now_() < timestamp(at - 2 * length))
      settle();
  } else if (micros > at + length) {
    open_->rows.add_after(series(), micros - at);
    if (!open_->rows.is_open()) settle();
  } else if (micros >= at && is_local_time(text, values_)) {
    Doubt doubt{.row = row, .series = series(), .stretch = settled_stretches()};
    open_->rows.add_within(row, doubt.series, checksum(trim(line)), micros - at,
                           past_.contains(doubt.series ^ at));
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
  if (const std::optional<Pass> pass =
          stretch.rows.pass_of(doubt.row, doubt.series, micros - stretch.change.at))
    return pass == Pass::kFirst ? micros - stretch.change.back_by : micros;
  return fail(kInvalidDatetime,
              "{} comes twice in {}, and the rows do not show which is meant: send both passes of the hour "
              "together, in order and without repeats, or write its times with their offsets{}",
              absl::FormatTime("%Y-%m-%d %H:%M:%E*S", absl::FromUnixMicros(micros), values_.zone),
              zone_name(values_.zone), conventions_.advise("for one of the two alone", "zone", "+HH:MM"));
}

}  // namespace millrace::format
