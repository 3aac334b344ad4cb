// For finding a stored view whose plan reads another column than its text names.
#pragma once

#include "catalog/model/state.h"

namespace millrace::query {

// A window::DisownsColumn. It is in column_readers.cpp.
bool text_disowns_column(const catalog::State& state, const catalog::ViewDef& view,
                         partition::TableId dimension, uint32_t column);

}  // namespace millrace::query
