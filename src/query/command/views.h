// What is known of materialized views beyond their statements.
#pragma once

#include "catalog/model/state.h"

namespace millrace::query {

// Whether a view that has just been defined gives what a stored one does, whatever their options.
bool computes_alike(const catalog::ViewDef& stored, const catalog::ViewDef& view);

}  // namespace millrace::query
