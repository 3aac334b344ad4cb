#include "format/zone.h"

#include <absl/strings/str_split.h>

#include <unordered_map>

#include "format/scan.h"
#include "format/zone_rules.h"

namespace millrace::format {
namespace {

// The abbreviations that PostgreSQL knows by default: those of a fixed number of minutes east of Greenwich,
constexpr std::pair<int, const char*> kFixedAbbreviations[] = {
    {-600, "hst taht"},
    {-570, "mart"},
    {-540, "akst gamt"},
    {-480, "akdt pst"},
    {-420, "mst pdt"},
    {-360, "cst galt mdt"},
    {-300, "act cdt cot est pet"},
    {-240, "amt ast bot edt"},
    {-210, "nft nst"},
    {-180, "adt bra brt clst gft pmst pyst uyt wgt"},
    {-150, "ndt"},
    {-120, "brst fnt pmdt uyst wgst"},
    {-60, "azot egt fnst"},
    {0, "azost egst gmt uct ut utc wet z zulu"},
    {60, "bst cet met mez wat wetdst"},
    {120, "bdst cest cetdst eet ist mest mesz metdst sast"},
    {180, "eat eest eetdst fet idt"},
    {210, "irt"},
    {240, "msd mut ret sct"},
    {270, "aft"},
    {300, "must mvt pkt tft tjt uzt"},
    {345, "npt"},
    {360, "almt bdt btt kgst pkst uzst xjt yekst"},
    {390, "mmt"},
    {420, "almst cxt ict wast"},
    {480, "awst bnt bort cct hkt myt pht wadt"},
    {525, "acwst"},
    {540, "awsst jayt jst kst pwt ulast wdt"},
    {570, "acst cast"},
    {600, "aest chut ddut kdt ligt mpt pgt trut yapt"},
    {630, "acdt acsst cadt lhst sadt"},
    {660, "aedt aesst pont vut"},
    {720, "fjt gilt mht nzst nzt tvt wakt wft"},
    {765, "chast"},
    {780, "fjst nzdt tot"},
    {825, "chadt"}};

// of which these are of summer time,
constexpr const char* kSummerAbbreviations =
    "acdt acsst adt aedt aesst akdt almst awsst azost bdst brst bst cadt cdt cest cetdst chadt clst edt "
    "eest eetdst egst fjst fnst idt kdt kgst mdt mest mesz metdst msd must ndt nzdt pdt pkst pmdt pyst "
    "sadt ulast uyst uzst wadt wdt wetdst wgst yekst";

// and those whose offset has changed over the years, which follow a zone.
constexpr std::pair<const char*, const char*> kZoneAbbreviations[] = {
    {"America/Argentina/Buenos_Aires", "arst art"},
    {"America/Asuncion", "pyt"},
    {"America/Caracas", "vet"},
    {"America/Guyana", "gyt"},
    {"America/Santiago", "clt"},
    {"Antarctica/Davis", "davt"},
    {"Antarctica/Mawson", "mawt"},
    {"Asia/Anadyr", "anast anat"},
    {"Asia/Ashgabat", "tmt"},
    {"Asia/Baku", "azst azt"},
    {"Asia/Bishkek", "kgt"},
    {"Asia/Colombo", "lkt"},
    {"Asia/Irkutsk", "irkst irkt"},
    {"Asia/Kamchatka", "petst pett"},
    {"Asia/Krasnoyarsk", "krast krat"},
    {"Asia/Magadan", "magst magt"},
    {"Asia/Novosibirsk", "novst novt"},
    {"Asia/Omsk", "omsst omst"},
    {"Asia/Singapore", "sgt"},
    {"Asia/Tbilisi", "gest get"},
    {"Asia/Ulaanbaatar", "ulat"},
    {"Asia/Vladivostok", "vlast vlat"},
    {"Asia/Yakutsk", "yakst yakt"},
    {"Asia/Yekaterinburg", "yekt"},
    {"Asia/Yerevan", "amst"},
    {"Atlantic/Stanley", "fkst fkt"},
    {"Australia/Lord_Howe", "lhdt"},
    {"Europe/Moscow", "msk"},
    {"Europe/Volgograd", "volt"},
    {"Indian/Chagos", "iot"},
    {"Pacific/Easter", "easst east"},
    {"Pacific/Fakaofo", "tkt"},
    {"Pacific/Kiritimati", "lint"},
    {"Pacific/Kosrae", "kost"},
    {"Pacific/Niue", "nut"},
    {"Pacific/Rarotonga", "ckt"}};

std::unordered_map<std::string, Abbreviation> list_abbreviations() {
  std::unordered_map<std::string, Abbreviation> all;
  const auto add = [&](const char* words, const Abbreviation& meaning) {
    for (const absl::string_view word : absl::StrSplit(words, ' ')) all.emplace(word, meaning);
  };
  for (const auto& [minutes, words] : kFixedAbbreviations)
    add(words, {fixed_zone_name(minutes * 60), minutes * 60, true});
  for (const absl::string_view word : absl::StrSplit(kSummerAbbreviations, ' '))
    all.at(std::string(word)).is_standard = false;
  for (const auto& [zone, words] : kZoneAbbreviations) add(words, {zone});
  return all;
}

// What a POSIX zone calls itself: "utc" in "utc+2", or "+02" in "<+02>-02".
std::string_view take_label(Scanner& in) {
  if (!in.take('<'))
    return in.take_while([](char c) { return !is_digit(c) && c != ',' && c != '-' && c != '+'; });
  const std::string_view label = in.take_while([](char c) { return c != '>'; });
  in.take('>');
  return label;
}

// In seconds east of Greenwich.
std::optional<int> posix_offset(std::string_view name) {
  Scanner in(name);
  take_label(in);
  const bool east = in.take_minus();
  int64_t seconds = 0;
  for (const auto& [unit, most] : {std::pair{3600, 167}, {60, 59}, {1, 60}}) {
    if (unit != 3600 && !in.take(':')) break;
    const std::string_view digits = in.take_digits();
    if ((digits.empty() && unit == 3600) || digits_value(digits) > most) return std::nullopt;
    seconds += digits_value(digits) * unit;
  }
  if (!in.done()) {
    if (!is_letter(in.peek()) && in.peek() != '<') return std::nullopt;
    throw Error(sqlstate::kUnsupported,
                "a POSIX time zone with summer time, as in \"{}\", is not supported: name a place instead",
                excerpt(name));
  }
  if (seconds >= 24 * 3600)
    throw Error(sqlstate::kUnsupported, "a time zone 24 hours or more from UTC is not supported");
  return east ? seconds : -seconds;
}

}  // namespace

std::optional<absl::TimeZone> try_find_zone(std::string_view name) {
  const std::string key = lower(name);
  if (key == "utc") return absl::UTCTimeZone();
  if (const std::optional<absl::TimeZone> zone = load_zone(key)) return zone;
  if (const Abbreviation* known = find_abbreviation(key)) return try_find_zone(known->zone);
  return posix_offset(key).transform(absl::FixedTimeZone);
}

void refuse_bare_offset(std::string_view name) {
  const std::string_view text = trim(name);
  if (std::ranges::none_of(text, is_digit) ||
      text.find_first_not_of("+-0123456789:. ") != std::string_view::npos)
    return;
  throw Error(
      sqlstate::kInvalidParameter,
      "the zone \"{}\" is a bare offset, which is west of Greenwich in SQL and east of it to a loader; "
      "give a name, such as 'Australia/Brisbane', or 'Etc/GMT-10' for ten hours east all year",
      excerpt(name));
}

bool is_listed_zone(std::string_view name) {
  const Abbreviation* known = find_abbreviation(name);
  return lower(name) != "utc" && (load_zone(lower(name)) || (known != nullptr && !known->offset));
}

absl::TimeZone find_zone(std::string_view name) {
  if (const auto zone = try_find_zone(name)) return *zone;
  throw Error(sqlstate::kInvalidParameter, "time zone \"{}\" not recognized", excerpt(name));
}

std::string zone_name(const absl::TimeZone& zone) {
  if (zone == absl::UTCTimeZone()) return "UTC";
  return loaded_name(zone).value_or(fixed_zone_name(zone.At(absl::UnixEpoch()).offset));
}

const Abbreviation* find_abbreviation(std::string_view word) {
  static const auto kAbbreviations = list_abbreviations();
  const auto found = kAbbreviations.find(lower(word));
  return found == kAbbreviations.end() ? nullptr : &found->second;
}

std::string fixed_zone_name(int64_t seconds_east) {
  const int64_t size = std::abs(seconds_east);
  std::string clock = fmt::format("{:02}", size / 3600);
  if (size % 3600 != 0) clock += fmt::format(":{:02}", size / 60 % 60);
  if (size % 60 != 0) clock += fmt::format(":{:02}", size % 60);
  return seconds_east > 0 ? fmt::format("<+{0}>-{0}", clock)
                          : fmt::format("<{1}{0}>+{0}", clock, size == 0 ? '+' : '-');
}

std::optional<std::string> fixed_zone_label(std::string_view name, const absl::TimeZone& zone) {
  if (!zone.name().starts_with("Fixed/") && zone != absl::UTCTimeZone()) return std::nullopt;
  Scanner in(name);
  return absl::AsciiStrToUpper(to_absl(take_label(in)));
}

std::optional<int> parse_utc_offset(std::string_view text) {
  if (!text.starts_with('+') && !text.starts_with('-')) return std::nullopt;
  Scanner in(text);
  const bool west = in.take_minus();
  const std::string_view digits = in.take_digits();
  int64_t hours = digits_value(digits);
  int64_t minutes = 0;
  int64_t seconds = 0;
  if (in.take(':')) {
    minutes = digits_value(in.take_digits());
    if (in.take(':')) seconds = digits_value(in.take_digits());
  } else if (in.done() && digits.size() > 2) {
    minutes = hours % 100;
    hours /= 100;
  }
  if (hours > 15 || minutes > 59 || seconds > 59)
    throw Error(kZoneOverflow, "time zone displacement out of range: \"{}\"", excerpt(text));
  if (digits.empty() || !in.done()) return std::nullopt;
  return (hours * 3600 + minutes * 60 + seconds) * (west ? -1 : 1);
}

}  // namespace millrace::format
