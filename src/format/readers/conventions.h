// What the sender of a file can say about how it is written. `millrace feed` and HTTP take the same options.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "format/options.h"

namespace millrace::format {

// Which pass a load's local times are in, where clocks go back and an hour comes twice. The hour's end is
// unclear too, since a meter that stamps the ends of intervals writes it after each pass.
enum class HourPass : uint8_t {
  kUnstated,   // Such a time is invalid.
  kFirst,      // But for the hour's end, which is as the clocks show it: after the second pass.
  kFirstEnds,  // The times are the ends of intervals, so the hour's end is that of the first pass.
  kSecond,
  kInOrder,  // The input has both passes, and the order of its rows tells them apart.
};

// "first", "first_ends", "second" or "in_order". Throws kInvalidParameter.
HourPass parse_hour_pass(std::string_view text);
// The same for a stream without end, whose rows cannot wait for later ones. It refuses "in_order".
HourPass parse_hour_pass_of_stream(std::string_view text);

struct Conventions {
  // How the sender writes an option, so that a message can name the one that would help.
  enum class Spelling : uint8_t { kHasNoOptions, kFlag, kParameter };

  struct Source {
    std::string column;
    std::string field;
  };

  Spelling spelling = Spelling::kHasNoOptions;
  size_t skip_lines = 0;
  std::optional<char> delimiter;
  std::vector<std::string> header;  // For CSV that has none.
  std::vector<Source> sources;      // Those of one column are joined with spaces, in this order.
  std::vector<std::string> ignored_fields;
  std::vector<std::string> null_words;
  bool decimal_comma = false;
  bool names_zone = false;  // It then takes the place of the table's.
  HourPass repeated_hour = HourPass::kUnstated;

  // The end of a message, such as "; if it is a date, give --date-order dmy". Empty if there are no options.
  std::string advise(std::string_view condition, std::string_view option, std::string_view value) const;
  // The input's own text as such a value: for a shell, or for a URL.
  std::string quote(std::string_view text) const;
};

struct InputOption {
  std::string_view name;
  std::string_view value;  // What it looks like.
  std::string_view help;
  bool repeats;
  // Throws kInvalidParameter.
  void (*set)(std::string_view value, Options& values, Conventions& conventions);
};

std::span<const InputOption> input_options();

// The zone that a sender gives: a name, or an offset, which is east of Greenwich as it is in a timestamp.
// Throws kInvalidParameter, also at an abbreviation that could mean several things.
absl::TimeZone parse_load_zone(std::string_view text);

// "--date-order" for "date_order".
std::string flag_for(std::string_view option);

}  // namespace millrace::format
