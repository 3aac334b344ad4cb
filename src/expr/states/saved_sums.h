// How exact sums of doubles are saved.
//
// Most measurements are decimals with a few places. Their exact sum is then very near such a decimal too, and
// takes about three bytes as that and the difference, where its own bits take eleven.
#pragma once

#include "expr/states/cells.h"

namespace millrace::expr {

// The sums count units of 2^-kFractionBits.
inline constexpr int kFractionBits = 72;

void save_sums(Buffer& out, const std::vector<Int128>& sums);
void load_sums(Reader& in, std::vector<Int128>& sums);

}  // namespace millrace::expr
