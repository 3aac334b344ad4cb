// One SELECT while it is being bound.
//
// Its expressions are first bound over the columns of its FROM clause, with a stand-in column for each
// aggregate state, window function and subquery. Lowering then adds the operators that compute those to the
// plan, and puts their real columns in.
#pragma once

#include "query/bind/binder.h"

namespace millrace::query {

// The names that a FROM clause gives.
struct Scope {
  struct Name {
    std::string table;
    std::string column;
    Expr value;
    bool needs_table = false;  // As for a column that USING has merged with another.
    bool in_key = false;       // Part of its table's primary key.
    bool is_hidden = false;    // Left out of `*`, and found only if no other column has the name.
    Modifier modifier;
    std::string schema;                // Of its table, unless that has an alias or is no relation.
    WatchedColumn* watched = nullptr;  // If it is the binder's.

    void note_use() const {
      if (watched != nullptr) watched->is_named = true;
    }
    bool is_of(const catalog::QualifiedName& qualifier) const {
      return table == qualifier.name && (qualifier.schema.empty() || schema == qualifier.schema);
    }
  };

  // Throws if there are several.
  const Name* find(const catalog::QualifiedName& table, std::string_view column) const;
  const Name* find(std::string_view table, std::string_view column) const {
    return find(catalog::QualifiedName{.name = std::string(table)}, column);
  }
  const Name* find(const Node& node) const;  // Null unless it is just a column's name.
  // Throws if tables of two schemas have that name, and it does not say which.
  bool has_table(const catalog::QualifiedName& table) const;

  std::vector<Name> names;
  // The event time and the rest of the key, if the rows are one stream table's: what first() and last() go
  // by.
  std::vector<Expr> record_order;
  // If the rows are just one table's or materialized view's: how many operators apply its row policies.
  size_t policy_ops = 0;
};

// What stands before the last part of a column's name, or before its `*`.
catalog::QualifiedName qualifier_of(const Environment& environment, Nodes fields);

struct Relation {
  // The arguments of PREVIOUS().
  struct Previous {
    Expr time;
    Duration within;
    size_t hiding_ops;  // As in add_previous().
  };

  Plan plan;
  Scope scope;
  // If it is just AS_OF(): what finds the same rows by key. Its keys are still the dimension's own columns.
  std::optional<Lookup> lookup;
  std::optional<Previous> previous;  // If it is just that.
};

// A query that still lacks its last projection, so that its literals can take their types from its user.
struct OpenQuery {
  // Converts the values to `types` and projects them.
  Query close(std::span<const Type> types, const expr::Context& context) &&;
  Query close() &&;

  Plan plan;
  std::vector<Expr> values;
  std::vector<std::string> names;
  std::vector<Modifier> modifiers;
};

// Where an expression stands, and so what it may contain.
struct Clause {
  std::string_view name;
  bool aggregates = false;
  bool windows = false;
};

struct Level {
  // The stand-in columns begin at these numbers.
  static constexpr uint32_t kFirstState = 1U << 28;
  static constexpr uint32_t kFirstGrouping = 3U << 27;
  static constexpr uint32_t kFirstSetKey = 7U << 26;
  static constexpr uint32_t kFirstWindow = 2U << 28;
  static constexpr uint32_t kFirstSubquery = 3U << 28;

  // A key of grouping sets that is computed, or has another key's value. It turns NULL by itself, so it is
  // known by where and how it is written, and not by its value.
  struct SetKey {
    Expr value;
    std::string spelling;
    bool is_repeated = false;
  };

  struct WindowUse {
    Window window;  // With one call.
    std::optional<uint32_t> column;
  };

  struct Subquery {
    Join::Kind kind;
    Plan plan;
    std::vector<Join::Correlation> correlations;
    // For kAny: what is compared with the plan's columns, and how.
    std::vector<Expr> tested;
    std::string comparison;
    bool negated = false;
    // Once it is in the plan: its column, which is right for the rows that meet all of `guards`.
    std::optional<uint32_t> column;
    std::vector<Expr> guards;
  };

  const expr::Context& context() const { return binder.environment.context; }
  // It notes the types that parameters take in it, since a larger call may fold it away.
  Expr call(std::string_view name, std::vector<Expr> args) const;

  Binder& binder;
  Level* outer = nullptr;
  Scope scope;
  std::map<std::string, Query, std::less<>> with_queries;
  Nodes named_windows;
  // Then one of two equal columns can turn NULL without the other, so neither may stand for both.
  bool has_grouping_sets = false;
  bool joins_strings_as_they_come = false;  // It has a string_agg that states no order.

  std::vector<expr::State> states;
  std::vector<std::vector<Expr>> groupings;  // The arguments of each GROUPING().
  std::vector<SetKey> set_keys;
  std::vector<WindowUse> windows;
  std::vector<Subquery> subqueries;
  std::vector<Plan::Scalar> scalars;
  // The values of this level that the subquery now being bound has used.
  std::vector<Join::Correlation> captured;
  // How often its columns have been named, here or in subqueries.
  size_t mentions = 0;
  // Set once the plan has its Aggregate: the keys as they were bound.
  std::optional<std::vector<Expr>> group_keys;
};

// An INSERT gives the `defaults` of its columns, whose types a plain VALUES list must then have.
OpenQuery bind_select(Binder& binder, Level* outer, const PgQuery__SelectStmt& select,
                      std::span<const Expr> defaults = {});
// `statement` is the one that has the clause.
void bind_with(Level& level, const PgQuery__WithClause* with, const ProtobufCMessage& statement);

// `where`, if any, is only searched for the keys of AS_OF. The caller still has to apply it.
Relation bind_from(Level& level, Nodes items, const Node* where);
// For UPDATE and DELETE: as if `items` followed `first` in a FROM clause.
Relation join_items(Level& level, Relation first, Nodes items, const Node* where);
Relation bind_table(Level& level, const PgQuery__RangeVar& table);
Relation bind_table_function(Level& level, const PgQuery__RangeFunction& function);
Plan bind_series(Level& level, Nodes args);
void rename_columns(std::vector<std::string>& columns, Nodes aliases);
// Gives a plan's columns their names, as changed by `alias` if there is one.
Relation name_relation(Binder& binder, Plan plan, std::string table, std::vector<std::string> columns,
                       const PgQuery__Alias* alias);
Relation name_relation(Binder& binder, Query query, std::string table, const PgQuery__Alias* alias);

// The value that a column of `owner` has at `level`, which is `owner` or inside it.
Expr mention(const Level& level, Level& owner, const Expr& column);
Expr bind_expr(Level& level, const Node& node, Clause clause);
std::vector<Expr> bind_exprs(Level& level, Nodes nodes, Clause clause);
Expr bind_condition(Level& level, const Node& node, Clause clause);
Expr bind_function(Level& level, const PgQuery__FuncCall& call, Clause clause);
// Whether the select list has generate_series, which multiplies the rows after window functions have seen
// them.
bool has_series(const Level& level);
// One that takes no arguments, such as now() or CURRENT_USER.
Expr bind_keyword_function(const Level& level, const std::string& name);
// Checks the WINDOW clause, whether or not its windows are used.
void check_named_windows(Level& level);
bool is_window_function(std::string_view name);
Expr bind_window_function(Level& level, const PgQuery__FuncCall& call, const std::string& name);
expr::AggregateCall bind_aggregate(Level& level, const PgQuery__FuncCall& call, const std::string& name,
                                   Clause inside);
Expr bind_subquery(Level& level, const PgQuery__SubLink& link, Clause clause);
// For a plan of one column that has just been bound inside `level`.
Expr as_scalar_subquery(Level& level, Plan plan);
Expr bind_quantified(Level& level, const PgQuery__AExpr& operation, Clause clause);
Order order_by(Expr value, const PgQuery__SortBy& how);

// Makes a literal whose type is still open text.
Expr typed(Expr value);
// `a` `name` `b` for rows of values, as in (a, b) = (c, d).
Expr compare_rows(const Level& level, const std::string& name, std::vector<Expr> a, std::vector<Expr> b);
// The fields of ROW(...), or else the one value.
std::vector<Expr> bind_row(Level& level, const Node& node, Clause clause);

// `value` over the plan's columns, after adding to the plan whatever it needs.
Expr lower(Level& level, Plan& plan, const Expr& value);
void add_filter(Level& level, Plan& plan, const Expr& condition);
void add_aggregate(Level& level, Plan& plan, std::vector<Expr> keys);
// Otherwise each is added when it is first needed.
void add_windows(Level& level, Plan& plan);
// Hands the level's scalar subqueries to its finished plan.
void add_scalars(Level& level, Plan& plan);

}  // namespace millrace::query
