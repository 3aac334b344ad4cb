// Rounding timestamps down to steps of one length, with vector instructions.
#pragma once

#include "expr/functions/define.h"

namespace millrace::expr {

// The length of the steps that a call rounds to between two times, if they all have the same.
using StepLength = std::function<std::optional<int64_t>(Timestamp first, Timestamp last)>;

// Speeds up `by_row`, which rounds down its second operand and whose other operands are constants. It is then
// only asked where a batch's first step begins.
Kernel stepping(Kernel by_row, StepLength step_length);

}  // namespace millrace::expr
