#include "server/pg/policy_tables.h"

#include <fmt/ranges.h>

#include "format/array.h"
#include "query/bind/policies.h"

namespace millrace::server::pg {
namespace {

using catalog::Policy;

// A condition is shown as it was written, and in brackets.
template <std::vector<Value> (*kRow)(const Relation&, const Policy&, const std::string& condition)>
Table by_policy(const Sight& sight) {
  Table rows;
  for (const Relation& one : sight.relations) {
    for (const auto& policy : one.policies) {
      const std::string sql = query::sql_of(policy->condition, one.columns);
      rows.push_back(kRow(one, *policy, policy->condition.is_true ? sql : "(" + sql + ")"));
    }
  }
  return rows;
}

std::vector<Value> row_of_view(const Relation& relation, const Policy& policy, const std::string& condition) {
  std::vector<format::ArrayElement> roles(policy.roles.begin(), policy.roles.end());
  if (roles.empty()) roles.emplace_back("public");
  return {relation.schema,
          relation.name,
          policy.name,
          policy.is_restrictive ? "RESTRICTIVE" : "PERMISSIVE",
          format::print_array(roles),
          policy.is_only_for_select ? "SELECT" : "ALL",
          condition};
}

std::vector<Value> row_of_table(const Relation& relation, const Policy& policy,
                                const std::string& condition) {
  const std::string summary =
      fmt::format("{}{}{}:\n  (u): {}{}{}", policy.name, policy.is_restrictive ? " (RESTRICTIVE)" : "",
                  policy.is_only_for_select ? " (r)" : "", condition,
                  policy.roles.empty() ? "" : "\n  to: ", fmt::join(policy.roles, ", "));
  return {policy.name,
          relation.oid,
          policy.is_only_for_select ? 'r' : '*',
          !policy.is_restrictive,
          condition,
          policy.roles.empty() ? Value() : Value(fmt::format("{}", fmt::join(policy.roles, ","))),
          summary};
}

}  // namespace

Definition pg_policies() {
  return {"pg_catalog",
          "pg_policies",
          {{"schemaname", kText},
           {"tablename", kText},
           {"policyname", kText},
           {"permissive", kText},
           {"roles", kText},
           {"cmd", kText},
           {"qual", kText}},
          {{{"with_check", kText}}},
          by_policy<row_of_view>};
}

Definition pg_policy() {
  return {"pg_catalog",
          "pg_policy",
          {{"polname", kText},
           {"polrelid", kOid},
           {"polcmd", kText},
           {"polpermissive", kBool},
           {"polqual", kText},
           {"polrolenames", kText},
           {"polsummary", kText}},
          {{{"polwithcheck", kText}}},
          by_policy<row_of_table>};
}

}  // namespace millrace::server::pg
