// Which views a publication can send.
#pragma once

#include "catalog/model/state.h"

namespace millrace::window {

// The columns that tell a window's rows apart, in order. Throws unless they can, by their text.
std::vector<uint32_t> published_keys(const catalog::ViewDef& view);

}  // namespace millrace::window
