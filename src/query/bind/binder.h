// Turning parse trees into plans: looking up names, checking types and rights. It waits for nothing and
// touches no node state, so it may run on any thread.
#pragma once

#include "catalog/access/login.h"
#include "catalog/model/names.h"
#include "catalog/model/row_security.h"
#include "query/bind/interval_ends.h"
#include "query/parse/syntax.h"
#include "query/plan/plan.h"
#include "query/service.h"
#include "query/settings.h"
#include "window/definition/plan.h"

namespace millrace::query {

inline constexpr uint32_t kParametersMax = 65535;

class FormerColumns;

// All that the meaning of a statement depends on.
struct Environment {
  std::shared_ptr<const catalog::State> catalog;  // With the changes of the session's transaction.
  // If that has the session's temporary tables too: the same without them.
  std::shared_ptr<const catalog::State> shared_catalog;
  // Inside a plain view, `catalog` has only what that view reads, and this is the session's.
  std::shared_ptr<const catalog::State> catalog_outside_view;
  std::shared_ptr<const catalog::State> committed_catalog;  // Without those changes, if there are any.
  bool may_be_stale = false;                                // The catalog could not confirm this node's copy.
  const std::vector<VirtualTable>* virtual_tables = nullptr;
  FormerColumns* former_columns = nullptr;            // Only inside a plain view.
  std::vector<std::string> path_in_view;              // Likewise: the search path that it was defined with.
  std::optional<catalog::Subjects> subjects_in_view;  // Likewise: whose row policies apply.
  std::string user;
  int32_t pid = 0;
  Settings settings;
  expr::Context context;
  // The values of $1 and so on; or none, while the statement is only being described.
  std::optional<std::vector<Expr>> parameters;
  // For an INSERT that is run for several sets of parameters: all of them.
  std::vector<std::vector<Column>> parameter_sets;
  // If they depend on the clock, as arguments of EXECUTE can: their values at a_later_time().
  std::vector<Column> later_parameters;
  // Their types. While it is described, only as far as they are known.
  std::vector<std::optional<Type>> parameter_types;
  ArrayParameters array_parameters;
  // The relations that require() has let the user read or administer.
  mutable catalog::Relations relations_used;
  mutable bool uses_temporary_table = false;  // Those are not among them, nor in `rights_used`.
  // The system's relations that have been named without their schema.
  mutable std::set<std::string> bare_system_names;
  // All that it was asked about.
  mutable std::set<std::pair<uint32_t, Right>> rights_used;

  auto whole_catalog() const { return catalog_outside_view ? catalog_outside_view : catalog; }
  // The session's and the cluster's, as they are shown.
  std::map<std::string, std::string> all_settings() const;
  // Each has one row.
  void set_parameters(const std::vector<Column>& given);
  // Throws unless the user has `right` on a relation, or on the whole cluster. To read, they must be allowed
  // every row. See policies.h for reading some.
  void require(Right right, uint32_t relation = kEveryRelation, std::string_view name = "") const;
  // The two halves of that.
  void require_grant(Right right, uint32_t relation, std::string_view name) const;
  void refuse_if_restricted(uint32_t relation, std::string_view name) const;
  std::vector<catalog::Restriction> restrictions_on(uint32_t relation) const;
};

// It differs from `now` in every field.
inline Timestamp a_later_time(Timestamp now) {
  return now + std::chrono::days(500) + 1h + 1min + 1s + 1ms + 1us;
}

// For finding out whether a query names a table's column, or takes it with `*`.
struct WatchedColumn {
  uint32_t table = 0;
  uint32_t column = 0;
  bool is_named = false;
};

// What is known of one statement while its parts are bound.
struct Binder {
  // The value of an expression that uses no column and no subquery. Nothing while describing, if it depends
  // on a parameter.
  std::optional<Expr> constant(const Node& node, Type type, std::string_view clause);
  // Records the types that parameters have taken.
  void infer_parameters(const Expr& value);
  void infer_parameters(Plan& plan);
  // Counts expression nodes that are repeated, and throws before nesting can make them too many.
  void note_copy(size_t nodes);
  // The same, for all that a copy takes.
  void note_copy(const Expr& value);
  void note_copy(Plan& plan);
  // For a call that has just been made of its arguments.
  void note_call(const Expr& call);

  Environment environment;
  WatchedColumn* watched = nullptr;
  uint32_t next_internal_parameter = kParametersMax;
  uint32_t next_shared_query = 0;
  size_t copied_nodes = 0;
  size_t untyped_parameter_uses = 0;
  size_t depth_in_views = 0;
  bool reads_records = false;
  bool subscribes = false;
  bool defines_materialized_view = false;
  bool defines_transform = false;
  bool binds_lone_expression = false;  // A policy, a filter or a DEFAULT, which outlives its statement.
  bool hides_rows = false;  // By a row policy, or by a view over something that the user may not read.
  // Otherwise the statement may run by this node's copy while the catalog is out of reach.
  bool needs_confirmed_catalog = false;
  IntervalEnds interval_ends;
  // The calls that are whole columns of a SELECT statement. Only these may be calls of set_config, since it
  // is plain when they run.
  std::set<const PgQuery__FuncCall*> outermost_calls;
  std::vector<SettingChange> setting_changes;  // What those calls will do, in order.
};

// What a column's declared type says of its values' size. Its Type cannot: a computed numeric has a precision
// only for speed, and varchar(n) is text.
struct Modifier {
  bool has_precision = false;
  std::optional<uint32_t> length;

  bool operator==(const Modifier&) const = default;
};

// A plan, and the names of its columns.
struct Query {
  Schema columns() const;

  Plan plan;
  std::vector<std::string> names;
  std::vector<Modifier> modifiers;  // May be empty, if no column has one.
};

Query bind_query(Binder& binder, const Node& select);

Error undefined_relation(std::string_view name);

// The rows that an INSERT writes, with all of the table's columns. `storing` converts values to their types.
Plan bind_insert(Binder& binder, const PgQuery__InsertStmt& insert, const Schema& table,
                 const expr::Context& storing);

// Those that go into a view's plan, and leave its results as they are.
struct ViewOptions {
  std::optional<Duration> revise_every;
  std::optional<Duration> restate_within;
};
// The view has no id or name yet.
catalog::ViewDef bind_view(Binder& binder, const Node& select, Nodes column_names,
                           const ViewOptions& options);

// A condition on the columns of a relation, which can use nothing else.
Statement parse_row_filter(std::string_view condition);
Expr bind_row_filter(Binder& binder, const Statement& filter, const std::string& relation,
                     const Schema& columns, std::string_view what = "a filter");
// To the filters of a subscription, by view. It meets only the rows that pass the view's policies.
void add_subscribers_filter(std::map<uint32_t, Expr>& filters, uint32_t view, Expr condition);

// The positions in `table` of the columns that an INSERT or COPY lists; all of them if it lists none.
std::vector<uint32_t> listed_columns(const Schema& table, const std::vector<std::string>& names);

// An interval of a fixed length, in which a day has 24 hours.
Duration duration_of(Interval interval, std::string_view what);

}  // namespace millrace::query
