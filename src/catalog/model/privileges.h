// SQL's words for the rights on tables and views.
#pragma once

#include <string_view>
#include <utility>

#include "base/access.h"

namespace millrace::catalog {

inline constexpr std::pair<Right, std::string_view> kPrivileges[] = {{Right::kRead, "SELECT"},
                                                                     {Right::kWrite, "INSERT"},
                                                                     {Right::kUpdate, "UPDATE"},
                                                                     {Right::kDelete, "DELETE"},
                                                                     {Right::kTruncate, "TRUNCATE"}};

}  // namespace millrace::catalog
