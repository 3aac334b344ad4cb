#include "publication/lake/options.h"

#include <filesystem>

#include "backup/store/system_stores.h"
#include "catalog/model/lakes.h"
#include "publication/options.h"
#include "query/command/command.h"

namespace millrace::publication {
namespace {

using namespace catalog::lake_option;

constexpr Duration kDefaultPeriod = 10min;
constexpr Duration kDefaultRewriteEvery = 1h;
constexpr size_t kLocationBytesMax = 800;  // A key of S3 can have 1,024.

[[noreturn]] void refuse(std::string_view why) { throw Error(sqlstate::kInvalidParameter, "{}", why); }

// Two spellings of one place give the same.
std::string normal_location(const std::string& text) {
  constexpr std::string_view kScheme = "s3://";
  const bool is_bucket = text.starts_with(kScheme);
  if (!is_bucket && !text.starts_with('/'))
    refuse("location must be s3://bucket/prefix, or the absolute path of a directory that all nodes share");
  if (text.size() > kLocationBytesMax || std::ranges::any_of(text, [](uint8_t c) { return c < ' '; }))
    refuse(fmt::format("location can have {} bytes, and no control character", kLocationBytesMax));
  if (is_bucket && text.find_first_of("@?") != std::string::npos)
    refuse("location takes no keys and no parameters; the nodes read those from their environment");
  // Only its form is checked here, since a node's environment can be set later.
  backup::parse_location(text,
                         [](std::string_view name) { return name.contains("ACCESS_KEY") ? "any" : ""; });
  std::string path = std::filesystem::path(text.substr(is_bucket ? kScheme.size() : 0)).lexically_normal();
  if (path.ends_with('/')) path.pop_back();
  if (path.empty()) refuse("location cannot be the root directory");
  return is_bucket ? std::string(kScheme) + path : path;
}

std::string stored_length(const std::string& name, const std::string& text) {
  const Duration length = query::duration_of({name, text});
  if (length < 1s) refuse(fmt::format("{} must be at least a second", name));
  if (name == kPeriod && (length % 1s != 0s || Duration(24h) % length != 0s))
    refuse("period must be a whole number of seconds that divides a day, such as '10 minutes'");
  return std::to_string(length.count());
}

}  // namespace

void set_lake_options(catalog::PublicationDef& def, const std::map<std::string, std::string>& given) {
  for (const auto& [name, text] : given) {
    if (name == kConnector) continue;
    if (name != kLocation && name != kPeriod && name != kRewriteEvery) {
      refuse(
          fmt::format("unrecognized option \"{}\" of a parquet publication; there are location, period, "
                      "rewrite_every, enabled, from and hold_retention",
                      name));
    }
    const std::string value = name == kLocation ? normal_location(text) : stored_length(name, text);
    if (name != kRewriteEvery && def.options.contains(name) && def.options.at(name) != value)
      refuse(
          fmt::format("a publication's {} cannot be changed; create another, with another location", name));
    def.options[name] = value;
  }
  if (!def.options.contains(kLocation)) refuse("a parquet publication needs the option location");
  def.options[kHosts] = def.options.at(kLocation);
  def.options.emplace(kPeriod, std::to_string(kDefaultPeriod.count()));
  def.options.emplace(kRewriteEvery, std::to_string(kDefaultRewriteEvery.count()));
}

}  // namespace millrace::publication
