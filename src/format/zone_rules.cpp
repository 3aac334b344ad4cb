#include "format/zone_rules.h"

#include <absl/time/internal/cctz/include/cctz/zone_info_source.h>
#include <xxhash.h>

#include <algorithm>
#include <map>

namespace millrace::format {
namespace {

namespace cctz = absl::time_internal::cctz;

// Defines files(): each zone's TZif file by its name in lower case.
#include "zone_files.inc"

// Other names are left to Abseil, for the sake of a program that links the client library.
constexpr std::string_view kPrefix = "millrace:";

class Source final : public cctz::ZoneInfoSource {
 public:
  explicit Source(std::string_view file) : rest_(file) {}

  size_t Read(void* to, size_t size) override {
    size = rest_.copy(static_cast<char*>(to), size);
    rest_.remove_prefix(size);
    return size;
  }

  int Skip(size_t size) override {
    rest_.remove_prefix(std::min(size, rest_.size()));
    return 0;
  }

 private:
  std::string_view rest_;
};

std::unique_ptr<cctz::ZoneInfoSource> open_zone(
    const std::string& name,
    const std::function<std::unique_ptr<cctz::ZoneInfoSource>(const std::string&)>& other) {
  if (!name.starts_with(kPrefix)) return other(name);
  return std::make_unique<Source>(files().at(name.substr(kPrefix.size())));
}

}  // namespace

std::optional<absl::TimeZone> load_zone(std::string_view name) {
  absl::TimeZone zone;
  if (files().contains(name) && absl::LoadTimeZone(std::string(kPrefix).append(name), &zone)) return zone;
  return std::nullopt;
}

std::optional<std::string> loaded_name(const absl::TimeZone& zone) {
  const std::string name = zone.name();
  return name.starts_with(kPrefix) ? std::optional(name.substr(kPrefix.size())) : std::nullopt;
}

uint32_t zone_digest(std::string_view name) {
  const std::string_view file = files().at(name);
  return static_cast<uint32_t>(
      XXH3_64bits_withSeed(file.data(), file.size(), XXH3_64bits(name.data(), name.size())));
}

const std::vector<uint32_t>& zone_digests() {
  static const std::vector<uint32_t> kDigests = [] {
    std::vector<uint32_t> digests;
    for (const auto& [name, file] : files()) digests.push_back(zone_digest(name));
    return digests;
  }();
  return kDigests;
}

uint64_t zone_rules_id() {
  static const uint64_t kId = XXH3_64bits(zone_digests().data(), zone_digests().size() * sizeof(uint32_t));
  return kId | 1;
}

bool has_zone_digest(uint32_t digest) {
  return digest == digest_of_all_zones() || std::ranges::count(zone_digests(), digest) > 0;
}

}  // namespace millrace::format

// Abseil's way for a program to supply the files.
absl::time_internal::cctz_extension::ZoneInfoSourceFactory
    absl::time_internal::cctz_extension::zone_info_source_factory = millrace::format::open_zone;
