// A shortcut for the commonest long statement: INSERT ... VALUES with nothing but literals.
#pragma once

#include "base/runtime.h"
#include "query/session.h"

namespace millrace::server {

// Runs such a statement as a COPY, which spares it a parse tree and a plan, and so nine tenths of its cost.
// Returns null, having written nothing, if `sql` is short or anything in its text is unusual or wrong: the
// caller then runs it in the ordinary way, which alone decides what is an error.
Task<std::unique_ptr<query::Execution>> try_plain_insert(Runtime& runtime, query::Session& session,
                                                         std::string_view sql);

}  // namespace millrace::server
