// Compares a catalog with the one that its script has built. Their ids differ, so it goes by names.
#pragma once

#include "catalog/model/state.h"

namespace millrace::query {

// A sentence for each table or view whose definition or rights differ, but for those in `left_out`.
// Rights are compared by what each user may do, and not by the grants that say so.
std::vector<std::string> differences(const catalog::State& original, const catalog::State& rebuilt,
                                     const std::set<uint32_t>& left_out);

}  // namespace millrace::query
