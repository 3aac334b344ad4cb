#include "column/type.h"

#include <fmt/core.h>

namespace millrace {

std::string Type::name() const {
  constexpr std::string_view kNames[] = {"boolean",
                                         "smallint",
                                         "integer",
                                         "bigint",
                                         "numeric",
                                         "real",
                                         "double precision",
                                         "text",
                                         "uuid",
                                         "timestamp with time zone",
                                         "jsonb",
                                         "date",
                                         "interval",
                                         "bytea",
                                         "timestamp without time zone",
                                         "time without time zone"};
  if (id == TypeId::kNumeric && precision != 0) return fmt::format("numeric({},{})", precision, scale);
  return std::string(kNames[static_cast<size_t>(id)]);
}

std::optional<size_t> find_field(const Schema& schema, std::string_view name) {
  for (size_t i = 0; i < schema.size(); ++i) {
    if (schema[i].name == name) return i;
  }
  return std::nullopt;
}

std::vector<Type> types_of(const Schema& schema) {
  std::vector<Type> types;
  types.reserve(schema.size());
  for (const Field& field : schema) types.push_back(field.type);
  return types;
}

}  // namespace millrace
