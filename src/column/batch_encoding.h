// Column::encode() and Batch::encode() with a choice of effort. Their decode() reads either.
#pragma once

#include "column/column.h"
#include "column/integers.h"

namespace millrace {

void encode_column(const Column& column, Effort effort, Buffer& out);
void encode_batch(const Batch& batch, Effort effort, Buffer& out);

}  // namespace millrace
