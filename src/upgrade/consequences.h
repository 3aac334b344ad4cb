// What `millrace upgrade --finalize` changes for the things that a cluster already has.
#pragma once

#include <string>
#include <vector>

#include "catalog/model/state.h"

namespace millrace::upgrade {

// A sentence for each change of meaning that the operator must consent to. It names what is affected.
std::vector<std::string> consequences_of_finalizing(const catalog::State& state);

}  // namespace millrace::upgrade
