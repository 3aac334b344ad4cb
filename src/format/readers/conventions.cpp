#include "format/readers/conventions.h"

#include <algorithm>
#include <ranges>

#include "format/scan.h"
#include "format/zone.h"

namespace millrace::format {
namespace {

using Text = std::string_view;

[[noreturn]] void refuse(Text option, Text expected, Text value) {
  throw Error(sqlstate::kInvalidParameter, "{} must be {}, not \"{}\"", option, expected, excerpt(value));
}

void set_zone(Text value, Options& values, Conventions& conventions) {
  values.zone = parse_load_zone(value);
  conventions.names_zone = true;
}

void set_skip_lines(Text value, Options&, Conventions& conventions) {
  if (value.empty() || !std::ranges::all_of(value, is_digit)) refuse("the lines to skip", "a number", value);
  conventions.skip_lines = digits_value(value);
}

void set_delimiter(Text value, Options&, Conventions& conventions) {
  const Text character = value == "tab" ? "\t" : value;
  if (character.size() != 1 || Text("\"\r\n").contains(character.front()))
    refuse("the delimiter", "one character, or tab", value);
  conventions.delimiter = character.front();
}

void set_header(Text value, Options&, Conventions& conventions) {
  for (const auto name : std::views::split(value, ',')) conventions.header.emplace_back(Text(name));
}

void add_source(Text value, Options&, Conventions& conventions) {
  const size_t equals = value.find('=');
  if (equals == Text::npos || trim(value.substr(equals + 1)).empty())
    refuse("a column", "COLUMN=FIELD", value);
  conventions.sources.push_back(
      {std::string(value.substr(0, equals)), std::string(value.substr(equals + 1))});
}

void set_decimal(Text value, Options&, Conventions& conventions) {
  if (value != "point" && value != "comma") refuse("the decimal mark", "point or comma", value);
  conventions.decimal_comma = value == "comma";
}

constexpr InputOption kOptions[] = {
    {"zone", "ZONE", "The zone of times that name none, such as Europe/Berlin. By default the table's", false,
     set_zone},
    {"repeated_hour", "first|first_ends|second|in_order",
     "The pass of local times in the hour that comes twice", false,
     [](Text value, Options&, Conventions& to) { to.repeated_hour = parse_hour_pass(value); }},
    {"date_order", "dmy|mdy|ymd", "For dates such as 03/04/2027", false,
     [](Text value, Options& values, Conventions&) { values.date_order = parse_date_order(value); }},
    {"epoch", "s|ms|us", "The unit of timestamps that are numbers", false,
     [](Text value, Options& values, Conventions&) { values.epoch = parse_epoch_unit(value); }},
    {"decimal", "point|comma", "With comma, 1.234,5 in CSV is 1234.5", false, set_decimal},
    {"null", "WORD", "A word that stands for no value", true,
     [](Text value, Options&, Conventions& to) { to.null_words.emplace_back(trim(value)); }},
    {"column", "COLUMN=FIELD",
     "The field that fills a column. Two for one column are joined, as a date and a time", true, add_source},
    {"ignore", "FIELD", "A field to leave out", true,
     [](Text value, Options&, Conventions& to) { to.ignored_fields.emplace_back(value); }},
    {"skip_lines", "N", "How many lines come before the header or the first record", false, set_skip_lines},
    {"header", "NAME,...", "The fields of CSV that has no header", false, set_header},
    {"delimiter", "CHARACTER", "What separates the fields of CSV, if not , ; | or a tab", false,
     set_delimiter},
};

}  // namespace

std::span<const InputOption> input_options() { return kOptions; }

HourPass parse_hour_pass(Text text) {
  if (text == "first") return HourPass::kFirst;
  if (text == "first_ends") return HourPass::kFirstEnds;
  if (text == "second") return HourPass::kSecond;
  if (text != "in_order") refuse("repeated_hour", "first, first_ends, second or in_order", text);
  return HourPass::kInOrder;
}

HourPass parse_hour_pass_of_stream(Text text) {
  if (text != "first" && text != "first_ends" && text != "second")
    refuse("repeated_hour", "first, first_ends or second here, since in_order needs a whole file or request",
           text);
  return parse_hour_pass(text);
}

// PostgreSQL's "UTC+2" counts the other way than an offset does, and so is refused.
absl::TimeZone parse_load_zone(Text text) {
  constexpr Text kExpected = "a name such as Europe/Berlin, or an offset such as +01:00 (in a URL, %2B01:00)";
  if (const std::optional<int> offset = parse_utc_offset(text)) return absl::FixedTimeZone(*offset);
  if (!text.contains('/') && std::ranges::any_of(text, is_digit)) refuse("the zone", kExpected, text);
  // "IST" is three zones, and "PST" is meant with summer time or without. These few leave no doubt.
  constexpr Text kClear[] = {"utc", "uct", "ut", "gmt", "z", "zulu", "wet", "cet", "met", "eet"};
  if (find_abbreviation(text) != nullptr && std::ranges::count(kClear, lower(text)) == 0) {
    throw Error(sqlstate::kInvalidParameter,
                "the zone \"{}\" is unclear, since an abbreviation may stand for several zones, or for one "
                "season; give {}",
                text, kExpected);
  }
  return find_zone(text);
}

std::string flag_for(Text option) {
  std::string flag = fmt::format("--{}", option);
  std::ranges::replace(flag, '_', '-');
  return flag;
}

std::string Conventions::advise(Text condition, Text option, Text value) const {
  if (spelling == Spelling::kHasNoOptions) return "";
  return spelling == Spelling::kFlag ? fmt::format("; {}, give {} {}", condition, flag_for(option), value)
                                     : fmt::format("; {}, give {}={}", condition, option, value);
}

std::string Conventions::quote(Text text) const {
  if (spelling != Spelling::kParameter) return fmt::format("'{}'", text);
  std::string quoted;
  // An empty parameter counts as none, and words are trimmed.
  for (const char c : text.empty() ? " " : text) {
    const auto byte = static_cast<uint8_t>(c);
    const bool is_plain = byte < 128 && (std::isalnum(byte) != 0 || Text("-._/=").contains(c));
    quoted += is_plain ? std::string(1, c) : fmt::format("%{:02X}", byte);
  }
  return quoted;
}

}  // namespace millrace::format
