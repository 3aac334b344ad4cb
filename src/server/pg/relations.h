// Everything that can be selected from, described as PostgreSQL's catalog would.
#pragma once

#include "catalog/model/state.h"
#include "query/service.h"

namespace millrace::server::pg {

struct Relation {
  enum class Kind : char { kTable = 'r', kView = 'v', kMaterializedView = 'm' };

  int64_t oid;  // The next one is its primary key's.
  std::string schema;
  std::string name;
  Kind kind;
  Schema columns;
  std::vector<uint32_t> key;
  std::string options;
  std::string definition;
  std::string privileges;  // A line such as "ana=ar/millrace" for each user who has any.
  ColumnRules rules;

  std::optional<uint32_t> length_of(uint32_t column) const;
  std::optional<std::string> default_of(uint32_t column) const;
  int64_t key_oid() const { return oid + 1; }
  std::string key_name() const { return name + "_pkey"; }
  // Such as "(meter_id, ts)".
  std::string key_columns() const;
  // Such as ["meter_id", "ts"].
  std::string key_as_json() const;
  // From 1.
  std::optional<int64_t> key_position(size_t column) const;
};

// Those that `user` has a right on.
std::vector<Relation> relations_of(const catalog::State& state, std::span<const query::VirtualTable> system,
                                   const std::string& user);

}  // namespace millrace::server::pg
