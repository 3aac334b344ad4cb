// Everything that can be selected from, described as PostgreSQL's catalog would.
#pragma once

#include "catalog/model/state.h"
#include "query/service.h"

namespace millrace::server::pg {

// Stands for the owner of what has none.
inline constexpr const char* kCluster = "millrace";

// A schema.
struct Namespace {
  int64_t oid;
  std::string name;
  std::string owner = kCluster;
  std::optional<std::string> privileges;  // As a relation's.
  std::optional<std::string> comment;
  bool is_usable = true;  // By the viewer.
};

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
  std::string key_in_catalog;
  std::string owner = kCluster;
  catalog::Comments comments;
  std::set<int64_t> sources;              // The OIDs of what a view names.
  std::map<std::string, uint8_t> grants;  // Those on itself that the viewer has or can revoke, by user.
  bool may_grant = false;
  bool has_row_security = false;
  bool forces_row_security = false;
  // A condition may name what the viewer cannot see, so a restricted one is shown only their own.
  std::vector<std::shared_ptr<const catalog::Policy>> policies;
  bool is_visible = false;  // Its name alone stands for it, by the search path.

  std::optional<uint32_t> length_of(uint32_t column) const;
  std::optional<std::string> default_of(uint32_t column) const;
  int64_t key_oid() const { return oid + 1; }
  int64_t rule_oid() const { return oid + 3; }  // Of a view's query.
  std::string key_name() const { return name + "_pkey"; }
  // Such as "(meter_id, ts)".
  std::string key_columns() const;
  // Such as ["meter_id", "ts"].
  std::string key_as_json() const;
  // From 1.
  std::optional<int64_t> key_position(size_t column) const;
};

// By name, with one for kCluster.
std::map<std::string, int64_t> role_oids(const catalog::State& state);
// By name.
std::map<std::string, Namespace> namespaces_of(const query::Viewer& viewer);
// Those that the viewer has a right on. The definitions of views cost a parse of each.
std::vector<Relation> relations_of(const query::Viewer& viewer, std::span<const query::VirtualTable> system,
                                   bool needs_definitions);

}  // namespace millrace::server::pg
