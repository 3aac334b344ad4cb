// Time zones by name.
#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>
#include <string_view>

namespace millrace::format {

// A zone's name, in any case: "Europe/Berlin"; failing that an abbreviation, such as "CEST"; or the POSIX
// forms "UTC+2" and "+02:00", which count westwards. Views store such names, so their meanings must not
// change. Throws kInvalidParameter.
absl::TimeZone find_zone(std::string_view name);
// A name by which find_zone() finds it again.
std::string zone_name(const absl::TimeZone& zone);
// Nothing if it is no name. Throws only for a valid one that is not supported.
std::optional<absl::TimeZone> try_find_zone(std::string_view name);
// For a zone that is stored with a definition. Throws kInvalidParameter at a bare offset such as "+10:00",
// which is west of Greenwich in SQL and east of it to a loader.
void refuse_bare_offset(std::string_view name);
// Whether the time zone database decides what it means.
bool is_listed_zone(std::string_view name);

struct Abbreviation {
  std::string zone;           // The name of what it stands for.
  std::optional<int> offset;  // In seconds east of Greenwich, if that has never changed.
  bool is_standard = false;   // It has an offset, which is not of summer time.
};

// Null if it is unknown. A word can be both: as a name "CET" has summer time, and as an abbreviation it has
// not.
const Abbreviation* find_abbreviation(std::string_view word);

// As PostgreSQL spells it: "<+05:30>-05:30".
std::string fixed_zone_name(int64_t seconds_east);
// What the zone found by this name calls itself, unless the time zone database says that.
std::optional<std::string> fixed_zone_label(std::string_view name, const absl::TimeZone& zone);

// ISO 8601's "+02", "-0330" or "+05:30", in seconds east of Greenwich. Nothing for text of another form.
// Throws beyond 15:59:59.
std::optional<int> parse_utc_offset(std::string_view text);

}  // namespace millrace::format
