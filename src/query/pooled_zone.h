// PgBouncer asks for UTC in the same words for two kinds of client: one that has stated UTC, and one that has
// stated no zone, if the pooler has run since 0.5.0. Until the operator rules that out by finalizing the
// upgrade, the session's zone is in doubt. A local time is then stored neither in UTC nor in its table's
// zone.
#pragma once

#include "query/settings.h"

namespace millrace::query {

void take_utc_from_pooler(Settings& settings);
bool is_zone_in_doubt(const Settings& settings);

// The zone that stands in for a session that has stated none, given the table's.
std::optional<std::string> zone_by_table(const Settings& settings,
                                         const std::optional<std::string>& table_zone);

}  // namespace millrace::query
