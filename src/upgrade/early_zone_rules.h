#pragma once

#include "catalog/model/state.h"

namespace millrace::upgrade {

// The releases before 0.5.0 did not record their rules. These, of Debian's tzdata 2025b, stand in.
catalog::ZoneRules early_zone_rules();

}  // namespace millrace::upgrade
