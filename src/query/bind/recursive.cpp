#include "query/bind/recursive.h"

#include "base/finalized.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

constexpr std::string_view kInvalidRecursion = "42P19";

// Whether its plan has the mentions of a name where its text has them, which is where PostgreSQL judges them.
bool is_plain_select(const ProtobufCMessage& tree) {
  bool is_plain = tree.descriptor != &pg_query__with_clause__descriptor &&
                  tree.descriptor != &pg_query__range_subselect__descriptor;
  if (tree.descriptor == &pg_query__select_stmt__descriptor)
    is_plain = reinterpret_cast<const PgQuery__SelectStmt&>(tree).larg == nullptr;
  for_each_child(tree, [&](const ProtobufCMessage& child) { is_plain = is_plain && is_plain_select(child); });
  return is_plain;
}

// Counts a step's mentions of the latest rows. Each of those rows must make its share of the next ones by
// itself, so it refuses the places that PostgreSQL does.
class Mentions {
 public:
  explicit Mentions(const LatestRows& latest) : latest_(latest) {}

  size_t in(Plan& plan) const {
    const auto* source = std::get_if<LatestRows>(&plan.source);
    size_t count = source && source->number == latest_.number ? 1 : 0;
    bool is_direct = count > 0;
    for (const Plan::Scalar& scalar : plan.scalars) refuse_within(in(*scalar.plan), "a subquery");
    if (const auto* append = std::get_if<Append>(&plan.source)) {
      for (const Subplan& input : append->inputs) count += in(*input);
    } else if (const auto* inner = std::get_if<Recursion>(&plan.source)) {
      count += in(*inner->start) + in(*inner->step);
    }
    for (const Op& op : plan.ops) {
      if (const auto* join = std::get_if<Join>(&op)) {
        const size_t joined = in(*join->right);
        if (join->kind >= Join::Kind::kSingle) refuse_within(joined, "a subquery");
        if (join->keeps_unmatched_left()) refuse_within(joined, "an outer join");
        if (join->keeps_unmatched_right()) refuse_within(count, "an outer join");
        count += joined;
        is_direct |= joined > 0;
      } else if (const auto* groups = std::get_if<Aggregate>(&op); groups && !groups->states.empty()) {
        refuse_within(is_direct ? 0 : count, "INTERSECT, EXCEPT or an aggregate");
        if (is_direct)
          throw Error(kInvalidRecursion,
                      "aggregate functions are not allowed in a recursive query's recursive term");
      }
    }
    return count;
  }

  void refuse_within(size_t mentions, std::string_view place) const {
    if (mentions == 0) return;
    throw Error(kInvalidRecursion, "recursive reference to query \"{}\" must not appear within {}",
                latest_.name, place);
  }

 private:
  const LatestRows& latest_;
};

void check_types(const std::string& name, const Schema& columns, std::span<const Expr> step) {
  if (step.size() != columns.size())
    throw Error(code::kSyntax, "each UNION query must have the same number of columns");
  for (size_t i = 0; i < step.size(); ++i) {
    const Type overall = expr::common_type(std::array{expr::column(0, columns[i].type), step[i]}, "UNION");
    if (overall.id == columns[i].type.id) continue;
    throw Error(code::kTypeMismatch,
                "recursive query \"{}\" column {} has type {} in non-recursive term but type {} overall",
                name, i + 1, columns[i].type.name(), Type{overall.id}.name());
  }
}

}  // namespace

std::vector<const PgQuery__CommonTableExpr*> in_order_of_use(const PgQuery__WithClause& with) {
  std::vector<const PgQuery__CommonTableExpr*> written;
  for (const Node* node : MILLRACE_LIST(with, ctes)) written.push_back(node->common_table_expr);
  if (!with.recursive) return written;
  refuse_before_layout_8("WITH RECURSIVE");
  std::multimap<std::string, size_t> places;
  for (const auto* named : written) places.emplace(named->ctename, places.size());
  std::vector<std::vector<size_t>> users(written.size());
  std::vector<size_t> awaited(written.size());
  std::vector<size_t> order;
  for (size_t place = 0; place < written.size(); ++place) {
    for (const auto& [name, count] : count_mentions(written[place]->ctequery->base)) {
      const auto used = places.find(name);
      if (used == places.end() || name == written[place]->ctename) continue;
      users[used->second].push_back(place);
      ++awaited[place];
    }
    if (awaited[place] == 0) order.push_back(place);
  }
  std::vector<const PgQuery__CommonTableExpr*> ordered;
  while (ordered.size() < order.size()) {
    const size_t next = order[ordered.size()];
    ordered.push_back(written[next]);
    for (const size_t user : users[next]) {
      if (--awaited[user] == 0) order.push_back(user);
    }
  }
  refuse_if(ordered.size() < written.size(), "mutual recursion between WITH items");
  return ordered;
}

Query bind_recursive(Level& level, const PgQuery__CommonTableExpr& named) {
  Binder& binder = level.binder;
  const PgQuery__SelectStmt& select = *named.ctequery->select_stmt;
  const std::string name = named.ctename;
  if (!count_mentions(select.base).contains(name)) return bind_select(binder, &level, select).close();
  if (select.op != PG_QUERY__SET_OPERATION__SETOP_UNION) {
    throw Error(kInvalidRecursion,
                "recursive query \"{}\" does not have the form non-recursive-term UNION [ALL] recursive-term",
                name);
  }
  refuse_if(
      select.n_sort_clause > 0 || select.limit_count || select.limit_offset || select.n_locking_clause > 0,
      "ORDER BY, LIMIT, OFFSET or FOR UPDATE in a recursive query");
  const LatestRows latest{binder.next_shared_query++, name};
  const Mentions mentions(latest);
  mentions.refuse_within(count_mentions(select.larg->base).count(name), "its non-recursive term");
  if (select.with_clause)
    mentions.refuse_within(count_mentions(select.with_clause->base).count(name), "a subquery");

  Level inner{.binder = binder, .outer = &level};
  bind_with(inner, select.with_clause, select.base);
  OpenQuery first = bind_select(binder, &inner, *select.larg);
  // A numeric may gain digits with each step.
  std::vector<Type> types;
  types.reserve(first.values.size());
  for (const Expr& value : first.values) types.push_back({value.type.id});
  Query start = std::move(first).close(types, level.context());
  Query rows{Plan(latest, start.columns()), start.names};
  rename_columns(rows.names, MILLRACE_LIST(named, aliascolnames));
  inner.with_queries.emplace(name, std::move(rows));

  OpenQuery next = bind_select(binder, &inner, *select.rarg);
  check_types(name, start.columns(), next.values);
  binder.interval_ends.note_aliases(start.names, next.names);
  Plan step = std::move(next).close(types, level.context()).plan;
  try {
    const size_t count = mentions.in(step);
    refuse_if(count == 0, "a WITH query that hides the name of a recursive one around it");
    if (count > 1)
      throw Error(kInvalidRecursion, "recursive reference to query \"{}\" must not appear more than once",
                  name);
  } catch (const Error& error) {
    if (!error.is(kInvalidRecursion) || is_plain_select(select.rarg->base)) throw;
    throw Error(sqlstate::kUnsupported, "this form of recursion is not supported: {}", error.message());
  }
  const Schema columns = start.columns();
  return {Plan(Recursion{latest.number, name, std::move(start.plan), std::move(step), !select.all}, columns),
          std::move(start.names)};
}

}  // namespace millrace::query
