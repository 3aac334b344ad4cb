// How a table of pg_catalog or information_schema is defined.
#pragma once

#include "server/pg/relations.h"

namespace millrace::server::pg {

inline constexpr Type kBool{TypeId::kBoolean};
inline constexpr Type kSmall{TypeId::kSmallint};
inline constexpr Type kInt{TypeId::kInteger};
inline constexpr Type kOid{TypeId::kBigint};
inline constexpr Type kText{TypeId::kText};

// As text, or NULL.
struct Value {
  Value() = default;
  template <class T>
  Value(const T& value) : text(fmt::format("{}", value)) {}
  template <class T>
  Value(const std::optional<T>& value) : Value(value ? Value(*value) : Value()) {}

  std::optional<std::string> text;
};

using Table = std::vector<std::vector<Value>>;

// A column that is the same in every row.
struct Constant {
  Field field;
  Value value;
};

// What a user's query sees.
struct Sight {
  bool is_administrator() const { return state.allows(user, Right::kAdmin); }

  const catalog::State& state;
  std::vector<Relation> relations;
  std::string user;
  std::map<std::string, Namespace> schemas;
  std::map<std::string, int64_t> roles;
  std::map<std::string, std::string> settings;
};

struct Definition {
  std::string schema;
  std::string name;
  Schema columns;
  std::vector<Constant> constants;
  Table (*rows)(const Sight&) = [](const Sight&) { return Table(); };
};

}  // namespace millrace::server::pg
