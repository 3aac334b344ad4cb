// The settings that PostgreSQL has and Millrace lacks.
#pragma once

#include <string_view>

namespace millrace::query {

// Whether PostgreSQL 15 knows that name, which is in lower case, although Settings does not.
bool is_postgres_setting(std::string_view name);

}  // namespace millrace::query
