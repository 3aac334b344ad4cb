#include "query/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <set>
#include <span>

#include "base/finalized.h"
#include "catalog/model/search_path.h"
#include "catalog/model/state.h"
#include "format/parse.h"
#include "query/parse/errors.h"
#include "query/pooled_zone.h"
#include "query/postgres_settings.h"

namespace millrace::query {
namespace {

// The zone of a session that has stated none. Drivers know it for UTC, and a pooler can tell it from a stated
// UTC.
constexpr std::string_view kUnstatedZone = "Etc/Universal";
// What SET TimeZone = 'UTC' is reported as. A pooler restores the reported name on its other connections, and
// plain UTC would be in doubt there.
constexpr std::string_view kStatedUtc = "Etc/UTC";
// A third name for UTC, for the zone that is in doubt. It is neither shown nor reported.
constexpr std::string_view kZoneInDoubt = "Etc/Zulu";

// Gives the value as SHOW prints it, or nothing if it is not valid.
using Check = std::optional<std::string> (*)(std::string_view value);

struct Definition {
  std::string_view name;
  std::string_view initial;
  Check check;  // Null if it cannot be changed.
  bool reported = false;
};

struct Unit {
  std::string_view suffix;
  int64_t factor;
};

// Largest first. The last is what a bare number counts.
constexpr std::array<Unit, 5> kMilliseconds{
    {{"d", 86'400'000}, {"h", 3'600'000}, {"min", 60'000}, {"s", 1000}, {"ms", 1}}};
constexpr std::array<Unit, 3> kKilobytes{{{"GB", 1 << 20}, {"MB", 1 << 10}, {"kB", 1}}};
constexpr std::array<Unit, 1> kCount{{{"", 1}}};

std::optional<int64_t> parse_amount(std::string_view text, std::span<const Unit> units) {
  double number = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  std::string_view suffix(rest, text.end());
  while (suffix.starts_with(' ')) suffix.remove_prefix(1);
  const auto unit = suffix.empty() ? units.end() - 1 : std::ranges::find(units, suffix, &Unit::suffix);
  if (error != std::errc() || unit == units.end()) return std::nullopt;
  number *= unit->factor;
  return number >= 0 && number <= INT32_MAX ? std::optional(std::llround(number)) : std::nullopt;
}

template <const auto& kUnits>
std::optional<std::string> amount(std::string_view text) {
  const std::optional<int64_t> count = parse_amount(text, kUnits);
  if (!count) return std::nullopt;
  if (*count == 0) return "0";
  const auto unit = std::ranges::find_if(kUnits, [&](const Unit& each) { return *count % each.factor == 0; });
  return fmt::format("{}{}", *count / unit->factor, unit->suffix);
}

std::string lower(std::string_view text) { return absl::AsciiStrToLower(std::string(text)); }

std::optional<std::string> anything(std::string_view text) { return std::string(text); }
std::optional<std::string> on_or_off(std::string_view text) {
  return format::parse_boolean(text) ? "on" : "off";
}

std::optional<std::string> one_of(std::string_view text, std::initializer_list<std::string_view> allowed) {
  return std::ranges::count(allowed, lower(text)) > 0 ? std::optional(lower(text)) : std::nullopt;
}

// A bare number counts hours eastwards, unlike the same digits in a zone's name.
std::optional<std::string> zone(std::string_view text) {
  std::string name(text);
  if (double hours = 0; absl::SimpleAtod(name, &hours) && std::abs(hours) < 168) {
    name = format::fixed_zone_name(static_cast<int64_t>(hours * 3600));
  } else if (const std::string quoted = lower(text);
             quoted.starts_with("interval '") && quoted.ends_with('\'')) {
    const Interval offset = format::parse_interval(text.substr(10, text.size() - 11));
    if (offset.months != 0 || offset.days != 0) return std::nullopt;
    name = format::fixed_zone_name(offset.micros / 1'000'000);
  }
  format::find_zone(name);
  return lower(text) == "utc" ? "UTC" : name;
}

std::optional<std::string> encoding(std::string_view text) {
  if (one_of(text, {"sql_ascii"})) return "SQL_ASCII";
  return one_of(text, {"utf8", "utf-8", "'utf-8'", "unicode"}) ? std::optional("UTF8") : std::nullopt;
}

std::optional<std::string> bytea_output(std::string_view text) {
  refuse_if(lower(text) == "escape", "bytea_output = escape");
  return one_of(text, {"hex"});
}

// The style can only be ISO, and the order may be left out.
std::optional<std::string> date_style(std::string_view text) {
  std::set<std::string_view> orders;
  const std::string words = lower(text);
  for (const absl::string_view part : absl::StrSplit(words, ',')) {
    const std::string word(absl::StripAsciiWhitespace(part));
    if (word == "dmy" || word.starts_with("euro")) {
      orders.insert("DMY");
    } else if (word == "mdy" || word == "us" || word.starts_with("noneuro")) {
      orders.insert("MDY");
    } else if (word == "ymd") {
      orders.insert("YMD");
    } else if (word != "iso") {
      return std::nullopt;
    }
  }
  if (orders.size() > 1) return std::nullopt;
  return orders.empty() ? "ISO" : fmt::format("ISO, {}", *orders.begin());
}

std::optional<std::string> isolation(std::string_view text) {
  return one_of(text, {"read committed", "read uncommitted"});
}

std::optional<std::string> isolation_of_one_transaction(std::string_view text) {
  return lower(text) == "repeatable read" ? lower(text) : isolation(text);
}

std::optional<std::string> message_level(std::string_view text) {
  return one_of(text, {"debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info", "notice",
                       "warning", "error"});
}

// Every write is on a majority's disks, and seen by every read, before it is acknowledged. That meets them
// all.
std::optional<std::string> commit_level(std::string_view text) {
  const std::optional<std::string> level = one_of(text, {"local", "remote_write", "remote_apply"});
  return level ? level : on_or_off(text);
}

// Any number above zero has floating-point values printed exactly.
std::optional<std::string> float_digits(std::string_view text) {
  int digits = 0;
  if (!absl::SimpleAtoi(std::string(text), &digits) || digits < -15 || digits > 3) return std::nullopt;
  refuse_if(digits < 1, "extra_float_digits below 1");
  return std::to_string(digits);
}

std::optional<std::string> schemas(std::string_view text) {
  const std::optional<std::vector<std::string>> names = catalog::parse_search_path(text);
  if (!names) return std::nullopt;
  // It may become a role's setting, which a node of the previous release would refuse.
  const auto lists = [&](std::string_view name) { return std::ranges::count(*names, name) > 0; };
  if (text != "pg_catalog" && (!lists("public") || lists("millrace") || lists("information_schema")))
    refuse_before_layout_8("a search_path without public, or with millrace or information_schema,");
  return std::string(text);
}

constexpr auto kDefinitions = std::to_array<Definition>({
    {"application_name", "", anything, true},
    {"bytea_output", "hex", bytea_output},
    {"check_function_bodies", "on", on_or_off},
    {"client_encoding", "UTF8", encoding, true},
    {"client_min_messages", "notice", message_level},
    {"DateStyle", "ISO, MDY", date_style, true},
    {"default_transaction_isolation", "read committed", isolation},
    {"default_transaction_read_only", "off", on_or_off, true},
    {"extra_float_digits", "1", float_digits},
    {"idle_in_transaction_session_timeout", "0", amount<kMilliseconds>},
    {"idle_session_timeout", "0", amount<kMilliseconds>},
    {"in_hot_standby", "off", nullptr, true},
    {"integer_datetimes", "on", nullptr, true},
    {"IntervalStyle", "postgres", [](std::string_view text) { return one_of(text, {"postgres"}); }, true},
    {"jit", "off", on_or_off},
    {"lc_collate", "C", nullptr},
    {"lock_timeout", "0", amount<kMilliseconds>},
    {"max_identifier_length", "63", nullptr},
    {"millrace.allow_incomplete", "off", on_or_off},
    {"millrace.feed", "", anything},
    {"millrace.max_queries", "0", amount<kCount>},
    {"millrace.max_query_memory", "0", amount<kKilobytes>},
    {"millrace.max_statement_time", "0", amount<kMilliseconds>},
    {"millrace.on_error", "error", [](std::string_view text) { return one_of(text, {"error", "aside"}); }},
    {"millrace.query_memory", "0", amount<kKilobytes>},
    {"millrace.resend", "off", on_or_off},
    {"password_encryption", "scram-sha-256", nullptr},
    {"row_security", "on", on_or_off},
    {"search_path", catalog::kUsualSearchPath, schemas},
    {"server_encoding", "UTF8", nullptr, true},
    {"server_version", "15.0", nullptr, true},
    {"server_version_num", "150000", nullptr},
    {"standard_conforming_strings", "on", [](std::string_view text) { return one_of(text, {"on"}); }, true},
    {"statement_timeout", "0", amount<kMilliseconds>},
    {"synchronous_commit", "on", commit_level},
    {"TimeZone", kUnstatedZone, zone, true},
    {"transaction_isolation", "read committed", isolation_of_one_transaction},
    {"transaction_read_only", "off", on_or_off},
    {"work_mem", "0", amount<kKilobytes>},
});

const Definition* find_definition(std::string_view name) {
  const auto found = std::ranges::find_if(kDefinitions, [&](const Definition& each) {
    // Each statement looks up a dozen settings, and comparing without case is slow.
    return each.name.size() == name.size() &&
           (each.name == name ||
            absl::EqualsIgnoreCase({each.name.data(), each.name.size()}, {name.data(), name.size()}));
  });
  return found == kDefinitions.end() ? nullptr : &*found;
}

const Definition& definition_of(std::string_view name) {
  const Definition* found = find_definition(name);
  if (found) return *found;
  if (is_postgres_setting(lower(name))) unsupported(fmt::format("the setting \"{}\"", name));
  throw Error(code::kUndefinedObject, "unrecognized configuration parameter \"{}\"", name);
}

using Layer = std::map<std::string, std::string>;

// A layer has few entries, and its find() would need a copy of the name.
std::string_view value_in(const Layer& values, const Layer& defaults, const Definition& definition) {
  for (const Layer* layer : {&values, &defaults}) {
    for (const auto& [name, value] : *layer) {
      if (name == definition.name) return value;
    }
  }
  return definition.initial;
}

std::string checked_value(const Definition& definition, std::string_view value) {
  constexpr size_t kValueBytesMax = 1024;
  if (!definition.check)
    throw Error(code::kFixedSetting, "parameter \"{}\" cannot be changed", definition.name);
  std::optional<std::string> checked =
      value.size() <= kValueBytesMax ? definition.check(value) : std::nullopt;
  if (!checked) {
    throw Error(sqlstate::kInvalidParameter, "invalid or unsupported value for parameter \"{}\": \"{}\"",
                definition.name, value.substr(0, kValueBytesMax));
  }
  return std::move(*checked);
}

}  // namespace

void Settings::set(std::string_view name, std::string_view value, bool as_default) {
  refuse_if(lower(name).starts_with("oidc."), "changing this setting other than by ALTER SYSTEM");
  refuse_if(name.contains('.') && !lower(name).starts_with("millrace."), "a setting of one's own");
  const Definition& definition = definition_of(name);
  if (definition.name.starts_with(catalog::kLimitPrefix)) {
    throw Error(sqlstate::kNotAllowed,
                "permission denied to set parameter \"{}\": an administrator sets a limit, with ALTER ROLE",
                definition.name);
  }
  std::string checked = checked_value(definition, value);
  if (definition.check == date_style && checked == "ISO") checked = show(name);  // The order stays.
  (as_default ? defaults_ : values_)[std::string(definition.name)] = std::move(checked);
}

void Settings::show_limits(const std::map<std::string, std::string>& limits) {
  std::erase_if(defaults_,
                [](const auto& setting) { return setting.first.starts_with(catalog::kLimitPrefix); });
  for (const auto& [name, stored] : limits) defaults_[name] = shown(name, stored);
}

bool Settings::is_limit(std::string_view name) { return lower(name).starts_with(catalog::kLimitPrefix); }

std::optional<std::string> Settings::stored_limit(std::string_view name, std::string_view value) {
  const Definition& definition = definition_of(name);
  const std::string checked = checked_value(definition, value);
  // The units of time and of memory have no name in common.
  const int64_t count =
      *parse_amount(checked, kMilliseconds).or_else([&] { return parse_amount(checked, kKilobytes); });
  if (count > 0) return std::to_string(count);
  // What only rounds to zero was meant as the strictest limit, and not as none.
  return value.find_first_of("123456789") != std::string_view::npos ? std::optional("1") : std::nullopt;
}

std::string Settings::shown(std::string_view name, const std::string& stored) {
  return is_limit(name) ? checked_value(definition_of(name), stored) : stored;
}

void Settings::reset(std::string_view name) { values_.erase(spelling(name)); }

bool Settings::has(std::string_view name) const { return find_definition(name) != nullptr; }

std::vector<std::string> Settings::listed_schemas() const {
  return *catalog::parse_search_path(value_of("search_path"));
}

bool Settings::has_zone() const {
  const std::string zone = value_of("TimeZone");
  return zone != kUnstatedZone && (zone != kZoneInDoubt || has_layout_8());
}

std::string Settings::show(std::string_view name) const {
  std::string value = value_of(name);
  const bool stands_for_utc = value == kUnstatedZone || value == kZoneInDoubt;
  return stands_for_utc && spelling(name) == "TimeZone" ? "UTC" : std::move(value);
}

std::string Settings::value_of(std::string_view name) const {
  return std::string(value_in(values_, defaults_, definition_of(name)));
}

std::map<std::string, std::string> Settings::all() const {
  std::map<std::string, std::string> settings;
  for (const Definition& definition : kDefinitions) settings.emplace(definition.name, show(definition.name));
  return settings;
}

std::map<std::string, std::string> Settings::reported() const {
  std::map<std::string, std::string> settings;
  for (const Definition& definition : kDefinitions) {
    if (definition.reported)
      settings.emplace_hint(settings.end(), definition.name, value_in(values_, defaults_, definition));
  }
  std::string& time_zone = settings.at("TimeZone");
  if (values_.contains("TimeZone") && time_zone == "UTC") time_zone = kStatedUtc;
  if (time_zone == kZoneInDoubt) time_zone = "UTC";
  return settings;
}

std::string Settings::spelling(std::string_view name) { return std::string(definition_of(name).name); }

std::optional<Duration> Settings::timeout(std::string_view name) const {
  const int64_t millis = *parse_amount(show(name), kMilliseconds);
  return millis > 0 ? std::optional<Duration>(millis * 1ms) : std::nullopt;
}

std::optional<size_t> Settings::size_in_bytes(std::string_view name) const {
  const int64_t kilobytes = *parse_amount(show(name), kKilobytes);
  return kilobytes > 0 ? std::optional<size_t>(kilobytes << 10) : std::nullopt;
}

void take_utc_from_pooler(Settings& settings) {
  settings.reset("TimeZone");
  // A pooler that is configured to state UTC leaves no doubt.
  if (!settings.has_zone() || settings.show("TimeZone") != "UTC") settings.set("TimeZone", kZoneInDoubt);
}

bool is_zone_in_doubt(const Settings& settings) {
  return !settings.has_zone() && settings.reported().at("TimeZone") == "UTC";
}

std::optional<std::string> zone_by_table(const Settings& settings,
                                         const std::optional<std::string>& table_zone) {
  return table_zone && table_zone != "UTC" && is_zone_in_doubt(settings) ? std::nullopt : table_zone;
}

std::string date_order_in(std::string_view date_style) {
  return std::string(date_style.substr(date_style.find(' ') + 1));
}

format::Options format_options(std::string_view time_zone, std::string_view date_style) {
  return {.zone = format::find_zone(time_zone),
          .date_order = format::parse_date_order(date_order_in(date_style))};
}

}  // namespace millrace::query
