// WITH queries. Most are copied into each place that mentions them, and optimized there. As in PostgreSQL,
// one that is mentioned more than once runs once instead, so that all see the same rows.
#include "expr/rewrite.h"
#include "query/bind/recursive.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

// WITH queries can nest plans far more deeply than the text nests.
constexpr size_t kDepthMax = 600;

size_t depth_of(Plan& plan) {
  const auto* shared = std::get_if<Shared>(&plan.source);
  size_t deepest = shared ? shared->depth : 0;
  for_each_subplan(plan, [&](Plan& inner) { deepest = std::max(deepest, depth_of(inner)); });
  return deepest + 1;
}

// Whether it ends, and uses no value of an outer query.
bool stands_alone(Plan& plan) {
  bool alone = true;
  std::set<uint32_t> defined;
  std::set<uint32_t> recursions;
  for_each_plan(plan, [&](Plan& each) {
    if (const auto* recursion = std::get_if<Recursion>(&each.source)) recursions.insert(recursion->number);
    if (const auto* latest = std::get_if<LatestRows>(&each.source))
      alone &= recursions.contains(latest->number);
    if (const auto* opaque = std::get_if<Opaque>(&each.source)) alone &= !opaque->endless;
    for (const Plan::Scalar& scalar : each.scalars) defined.insert(scalar.parameter);
    for (const Op& op : each.ops) {
      const auto* join = std::get_if<Join>(&op);
      if (!join) continue;
      for (const Join::Correlation& correlation : join->correlations) defined.insert(correlation.parameter);
    }
  });
  for_each_expr(plan, [&](const Expr& value) {
    expr::for_each_node(value, [&](const Expr& node) {
      alone &= node.kind != Expr::Kind::kParameter || defined.contains(node.index);
    });
  });
  return alone;
}

// Putting a whole table by would be far worse than mentioning it twice.
bool only_names_a_table(const Plan& plan) {
  return std::holds_alternative<TableScan>(plan.source) &&
         std::ranges::all_of(plan.ops, [](const Op& op) { return std::holds_alternative<Project>(op); });
}

bool should_run_once(const PgQuery__CommonTableExpr& named, Plan& plan, size_t mentions) {
  if (named.ctematerialized == PG_QUERY__CTEMATERIALIZE__CTEMaterializeNever) return false;
  const bool asked = named.ctematerialized == PG_QUERY__CTEMATERIALIZE__CTEMaterializeAlways;
  return (asked || (mentions > 1 && !only_names_a_table(plan))) && stands_alone(plan);
}

}  // namespace

void bind_with(Level& level, const PgQuery__WithClause* with, const ProtobufCMessage& statement) {
  if (!with) return;
  std::map<std::string, size_t> mentions = count_mentions(statement);
  for (const PgQuery__CommonTableExpr* next : in_order_of_use(*with)) {
    const PgQuery__CommonTableExpr& named = *next;
    refuse_if(!is(named.ctequery, PG_QUERY__NODE__NODE_SELECT_STMT), "a write in WITH");
    refuse_if(named.search_clause || named.cycle_clause, "SEARCH or CYCLE in WITH");
    Query query = with->recursive ? bind_recursive(level, named)
                                  : bind_select(level.binder, &level, *named.ctequery->select_stmt).close();
    level.binder.interval_ends.note_aliases(strings_of(MILLRACE_LIST(named, aliascolnames)), query.names);
    rename_columns(query.names, MILLRACE_LIST(named, aliascolnames));
    level.binder.infer_parameters(query.plan);
    const size_t depth = depth_of(query.plan);
    if (depth > kDepthMax)
      throw Error(code::kTooComplex, "WITH queries are nested more than {} deep", kDepthMax);
    if (should_run_once(named, query.plan, mentions[named.ctename] + mentions[kComputedName])) {
      const Schema columns = query.columns();
      const auto plan = std::make_shared<const Plan>(std::move(query.plan));
      query.plan = Plan(Shared{level.binder.next_shared_query++, named.ctename, plan, depth}, columns);
    }
    if (!level.with_queries.emplace(named.ctename, std::move(query)).second) {
      throw Error(code::kDuplicateAlias, "WITH query name \"{}\" specified more than once", named.ctename);
    }
  }
}

}  // namespace millrace::query
