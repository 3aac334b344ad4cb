// Types as PostgreSQL's clients know them.
#pragma once

#include "column/column.h"
#include "format/options.h"

namespace millrace::server::pg {

struct WireType {
  uint32_t oid;
  std::string_view name;  // As in pg_type, such as "int8".
  TypeId id;
  int16_t size;  // -1 if it varies.
};

// The first for each TypeId is how we describe it. The rest are accepted for parameters.
std::span<const WireType> wire_types();
const WireType& wire_type_of(Type type);
// -1, or a numeric's precision and scale.
int32_t modifier_of(Type type);

// Nothing if the client leaves the type to us. Throws if it is not supported.
std::optional<Type> parameter_type(uint32_t oid);

// A column of one row. `declared_oid` is what the client said that it is, or zero.
Column parse_parameter(std::string_view bytes, bool binary, Type type, uint32_t declared_oid,
                       const format::Options& options);

}  // namespace millrace::server::pg
