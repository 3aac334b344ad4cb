#include "format/options.h"

#include <algorithm>
#include <filesystem>
#include <map>

#include "format/scan.h"

namespace millrace::format {
namespace {

// Lower-case names to real ones. Only listed names are loaded, since Abseil would open any path.
std::map<std::string, std::string> list_zones() {
  namespace fs = std::filesystem;
  const char* chosen = std::getenv("TZDIR");
  const fs::path root = chosen != nullptr ? chosen : "/usr/share/zoneinfo";
  std::map<std::string, std::string> zones;
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root, missing)) {
    const std::string name = entry.path().lexically_relative(root);
    if (absl::ascii_isupper(name.front()) && !entry.is_directory()) zones.emplace(lower(name), name);
  }
  return zones;
}

// "utc+2", "-03:30"
std::optional<int> posix_offset(std::string_view name) {
  Scanner in(name);
  in.take_while(is_letter);
  const bool east = in.take_minus();
  const std::string_view hours = in.take_digits();
  const int64_t minutes = in.take(':') ? digits_value(in.take_digits()) : 0;
  if (hours.empty() || !in.done() || digits_value(hours) > 23 || minutes > 59) return std::nullopt;
  return (digits_value(hours) * 3600 + minutes * 60) * (east ? 1 : -1);
}

}  // namespace

std::optional<int> abbreviation_offset(std::string_view name) {
  // PostgreSQL's default meanings, in minutes.
  static constexpr std::pair<std::string_view, int> kAbbreviations[] = {
      {"z", 0},      {"utc", 0},     {"gmt", 0},     {"ut", 0},     {"zulu", 0},   {"wet", 0},
      {"bst", 60},   {"cet", 60},    {"cest", 120},  {"mez", 60},   {"mesz", 120}, {"eet", 120},
      {"eest", 180}, {"sast", 120},  {"hkt", 480},   {"awst", 480}, {"jst", 540},  {"kst", 540},
      {"acst", 570}, {"acdt", 630},  {"aest", 600},  {"aedt", 660}, {"nzst", 720}, {"nzdt", 780},
      {"brt", -180}, {"ast", -240},  {"adt", -180},  {"est", -300}, {"edt", -240}, {"cst", -360},
      {"cdt", -300}, {"mst", -420},  {"mdt", -360},  {"pst", -480}, {"pdt", -420}, {"hst", -600},
      {"nst", -210}, {"akst", -540}, {"akdt", -480},
  };
  for (const auto& [abbreviation, minutes] : kAbbreviations) {
    if (abbreviation == name) return minutes * 60;
  }
  return std::nullopt;
}

absl::TimeZone find_zone(std::string_view name) {
  const std::string key = lower(name);
  if (key == "utc") return absl::UTCTimeZone();
  static const auto kZones = list_zones();
  absl::TimeZone zone;
  if (const auto found = kZones.find(key);
      found != kZones.end() && absl::LoadTimeZone(found->second, &zone)) {
    return zone;
  }
  if (const auto offset = abbreviation_offset(key)) return absl::FixedTimeZone(*offset);
  if (const auto offset = posix_offset(key)) return absl::FixedTimeZone(*offset);
  throw Error(sqlstate::kInvalidParameter, "time zone \"{}\" not recognized", excerpt(name));
}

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
