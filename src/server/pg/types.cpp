#include "server/pg/types.h"

#include <algorithm>

#include "expr/new_types.h"
#include "format/array.h"
#include "format/parse.h"
#include "format/pg_binary.h"
#include "format/print.h"

namespace millrace::server::pg {
namespace {

constexpr uint32_t kOidOid = 26;
constexpr uint32_t kJsonOid = 114;
constexpr uint32_t kUnknownOid = 705;
constexpr uint32_t kPaddedTextOid = 1042;

constexpr WireType kTypes[] = {
    {16, "bool", TypeId::kBoolean, 1, 1000},
    {21, "int2", TypeId::kSmallint, 2, 1005},
    {23, "int4", TypeId::kInteger, 4, 1007},
    {20, "int8", TypeId::kBigint, 8, 1016},
    {1700, "numeric", TypeId::kNumeric, -1, 1231},
    {700, "float4", TypeId::kReal, 4, 1021},
    {701, "float8", TypeId::kDouble, 8, 1022},
    {25, "text", TypeId::kText, -1, 1009},
    {2950, "uuid", TypeId::kUuid, 16, 2951},
    {1184, "timestamptz", TypeId::kTimestamp, 8, 1185},
    {1114, "timestamp", TypeId::kLocalTimestamp, 8, 1115},
    {3802, "jsonb", TypeId::kJsonb, -1, 3807},
    {1082, "date", TypeId::kDate, 4, 1182},
    {1083, "time", TypeId::kTimeOfDay, 8, 1183},
    {1186, "interval", TypeId::kInterval, 16, 1187},
    {17, "bytea", TypeId::kBytes, -1, 1001},
    {1043, "varchar", TypeId::kText, -1, 1015},
    {kPaddedTextOid, "bpchar", TypeId::kText, -1, 1014},
    {19, "name", TypeId::kText, 64, 1003},
    {kOidOid, "oid", TypeId::kBigint, 4, kOidArrayOid},
    {kJsonOid, "json", TypeId::kJsonb, -1, 199},
};

}  // namespace

std::span<const WireType> wire_types() { return kTypes; }

const WireType& wire_type_of(Type type) { return *std::ranges::find(kTypes, type.id, &WireType::id); }

int32_t modifier_of(Type type) { return type.precision == 0 ? -1 : (type.precision << 16 | type.scale) + 4; }

const WireType* element_of(uint32_t oid) {
  const WireType* found = std::ranges::find(kTypes, oid, &WireType::array_oid);
  return found == std::end(kTypes) ? nullptr : found;
}

std::optional<Type> parameter_type(uint32_t oid) {
  if (oid == 0 || oid == kUnknownOid) return std::nullopt;
  if (element_of(oid)) return Type{TypeId::kText};
  const WireType* found = std::ranges::find(kTypes, oid, &WireType::oid);
  if (found != std::end(kTypes)) return expr::available({found->id});
  throw Error(sqlstate::kUnsupported, "parameters of the type with OID {} are not supported", oid);
}

Column parse_parameter(std::string_view bytes, bool binary, Type type, uint32_t declared_oid,
                       const format::Options& options) {
  // The trailing spaces of a bpchar mean nothing, and PostgreSQL drops them where it becomes text.
  if (declared_oid == kPaddedTextOid) bytes = bytes.substr(0, bytes.find_last_not_of(' ') + 1);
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

Column parse_binary_array(std::string_view bytes) {
  const auto take = [&bytes](size_t size) {
    if (size > bytes.size()) throw Error("22P03", "an array in binary form ends too early");
    return std::exchange(bytes, bytes.substr(size)).substr(0, size);
  };
  const auto take_number = [&] { return format::load_big_endian<uint32_t>(take(4).data()); };
  const uint32_t dimensions = take_number();
  if (dimensions > 1)
    throw Error(sqlstate::kUnsupported, "an array of more than one dimension is not supported");
  take_number();  // Whether it has NULLs.
  const uint32_t oid = take_number();
  const Type type = parameter_type(oid).value_or(Type{TypeId::kText});
  const uint32_t count = dimensions == 0 ? 0 : take_number();
  if (count > format::kArrayElementsMax)
    throw Error(sqlstate::kLimitExceeded, "an array can have at most {} elements", format::kArrayElementsMax);
  if (dimensions > 0) take_number();  // The first subscript.

  std::vector<format::ArrayElement> elements(count);
  for (format::ArrayElement& element : elements) {
    const uint32_t size = take_number();
    if (size != UINT32_MAX) element = format::to_text(parse_parameter(take(size), true, type, oid, {}), 0);
  }
  ColumnBuilder literal({TypeId::kText});
  literal.add_string(format::print_array(elements));
  return literal.view();
}

}  // namespace millrace::server::pg
