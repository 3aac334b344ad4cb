// The rows of millrace.erasures.
#pragma once

#include "erasure/context.h"

namespace millrace::erasure {

Schema listing_columns();
// Of the tables on which `user` has kAdmin.
Task<Batch> list_erasures(Context context, std::string user);

}  // namespace millrace::erasure
