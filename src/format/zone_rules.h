// The time zone database. It is part of the program, so that no answer depends on a machine's files.
#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string_view>
#include <vector>

namespace millrace::format {

// `name` is in lower case. Nothing unless the database has it.
std::optional<absl::TimeZone> load_zone(std::string_view name);

// The name that load_zone() took, or nothing if the zone is not from there.
std::optional<std::string> loaded_name(const absl::TimeZone& zone);

// Stands for a zone's name and rules. `name` is one that load_zone() takes.
uint32_t zone_digest(std::string_view name);
// Those of all zones.
const std::vector<uint32_t>& zone_digests();

// Differs between two programs that were built with different rules. Never zero.
uint64_t zone_rules_id();
// As zone_digest(), for whoever may use any zone.
inline uint32_t digest_of_all_zones() { return static_cast<uint32_t>(zone_rules_id()); }
bool has_zone_digest(uint32_t digest);

}  // namespace millrace::format
