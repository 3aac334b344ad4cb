// Batch::encode() with a choice of effort. Batch::decode() reads either.
#pragma once

#include "column/column.h"
#include "column/integers.h"

namespace millrace {

void encode_batch(const Batch& batch, Effort effort, Buffer& out);

}  // namespace millrace
