// CALL redate_erasures.
#pragma once

#include "erasure/context.h"

namespace millrace::erasure {

// Gives the table's erasures that are dated in the future the date `made_at`. On return, their keys' records
// from then on are saved again. It can be repeated after an error.
Task<> redate_erasures(Context context, partition::TablePtr table, Timestamp made_at);

}  // namespace millrace::erasure
