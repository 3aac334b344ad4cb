// How each of Millrace's types is written.
#pragma once

#include "column/column.h"
#include "format/parquet/thrift.h"

namespace millrace::format::parquet {

meta::SchemaElement element_of(const Field& field);

// Appends the pages of a column that has rows, and describes them. They will be at `offset` in the file.
meta::ColumnChunk write_chunk(const Field& field, const Column& column, uint64_t offset, ThriftWriter& thrift,
                              Buffer& out);

}  // namespace millrace::format::parquet
