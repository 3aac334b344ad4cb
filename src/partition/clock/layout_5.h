// Reads what table clocks stored up to layout 5.
#pragma once

#include "partition/clock/restatement_log.h"

namespace millrace::partition {

// Those that were unfinished count as done, and as having changed their whole period. A partition that was
// moving its rows then goes on, and what it moves is numbered anew.
RestatementLog decode_listed_restatements(Reader& in);

}  // namespace millrace::partition
