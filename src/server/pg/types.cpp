#include "server/pg/types.h"

#include <algorithm>

#include "format/parse.h"
#include "format/pg_binary.h"

namespace millrace::server::pg {
namespace {

constexpr uint32_t kOidOid = 26;
constexpr uint32_t kJsonOid = 114;
constexpr uint32_t kUnknownOid = 705;

constexpr WireType kTypes[] = {
    {16, "bool", TypeId::kBoolean, 1},
    {21, "int2", TypeId::kSmallint, 2},
    {23, "int4", TypeId::kInteger, 4},
    {20, "int8", TypeId::kBigint, 8},
    {1700, "numeric", TypeId::kNumeric, -1},
    {700, "float4", TypeId::kReal, 4},
    {701, "float8", TypeId::kDouble, 8},
    {25, "text", TypeId::kText, -1},
    {2950, "uuid", TypeId::kUuid, 16},
    {1184, "timestamptz", TypeId::kTimestamp, 8},
    {1114, "timestamp", TypeId::kLocalTimestamp, 8},
    {3802, "jsonb", TypeId::kJsonb, -1},
    {1082, "date", TypeId::kDate, 4},
    {1186, "interval", TypeId::kInterval, 16},
    {17, "bytea", TypeId::kBytes, -1},
    {1043, "varchar", TypeId::kText, -1},
    {1042, "bpchar", TypeId::kText, -1},
    {19, "name", TypeId::kText, 64},
    {kOidOid, "oid", TypeId::kBigint, 4},
    {kJsonOid, "json", TypeId::kJsonb, -1},
};

}  // namespace

std::span<const WireType> wire_types() { return kTypes; }

const WireType& wire_type_of(Type type) { return *std::ranges::find(kTypes, type.id, &WireType::id); }

int32_t modifier_of(Type type) { return type.precision == 0 ? -1 : (type.precision << 16 | type.scale) + 4; }

std::optional<Type> parameter_type(uint32_t oid) {
  if (oid == 0 || oid == kUnknownOid) return std::nullopt;
  const WireType* found = std::ranges::find(kTypes, oid, &WireType::oid);
  if (found != std::end(kTypes) && found->id != TypeId::kBytes) return Type{found->id};
  throw Error(sqlstate::kUnsupported, "parameters of the type with OID {} (such as arrays) are not supported",
              oid);
}

Column parse_parameter(std::string_view bytes, bool binary, Type type, uint32_t declared_oid,
                       const format::Options& options) {
  ColumnBuilder value(type);
  if (!binary || declared_oid == kJsonOid) {
    format::check_utf8(bytes);
    format::ValueParser(type, options).append(bytes, value);
  } else if (declared_oid == kOidOid) {
    format::parse_binary(std::string(4, '\0').append(bytes), value);
  } else {
    format::parse_binary(bytes, value);
  }
  return value.view();
}

}  // namespace millrace::server::pg
