#include "upgrade/consequences.h"

namespace millrace::upgrade {

std::vector<std::string> consequences_of_finalizing(const catalog::State& /*state*/) { return {}; }

}  // namespace millrace::upgrade
