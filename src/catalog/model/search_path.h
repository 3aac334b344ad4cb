// The schemas in which a name without one is looked for.
#pragma once

#include "catalog/model/state.h"

namespace millrace::catalog {

inline constexpr const char* kUsualSearchPath = "\"$user\", public";

// Names with commas between them, each quoted as in SQL or else taken in lower case. Nothing if it is no such
// list.
std::optional<std::vector<std::string>> parse_search_path(std::string_view text);

// Those of the schemas that exist and that the user may use, once each. `is_special` names others to keep.
std::vector<std::string> usable_schemas(const State& state, const std::string& user,
                                        std::vector<std::string> listed,
                                        bool (*is_special)(const State&, std::string_view));

// HTTP and the commands have no session, and take a name without a schema from public. This throws if the
// same name would mean another relation in the user's SQL.
void check_bare_name(const State& state, const std::string& user, std::string_view text);

}  // namespace millrace::catalog
