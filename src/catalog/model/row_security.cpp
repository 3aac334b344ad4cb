#include "catalog/model/row_security.h"

#include <algorithm>

#include "catalog/model/readers.h"
#include "catalog/model/roles.h"

namespace millrace::catalog {
namespace {

bool is_exempt(const State& state, const User& user, uint32_t relation, const RowSecurity& security) {
  if (user.has(Right::kAdmin, kEveryRelation) || user.bypasses_row_security) return true;
  const Views::Ptr view = state.views.find(relation);
  return !security.is_forced && user.has(Right::kOwn, relation, view ? view->table : kEveryRelation);
}

bool is_for_any(const Policy& policy, std::span<const User* const> roles) {
  const auto is_listed = [&](const User* role) { return policy.roles.contains(role->name); };
  return policy.roles.empty() || std::ranges::any_of(roles, is_listed);
}

// Nothing if the user is not restricted.
std::optional<std::vector<const Policy*>> policies_for(const State& state, std::string_view user,
                                                       uint32_t relation) {
  const RowSecurity& security = row_security_of(state, relation);
  if (!security.is_enabled || !state.requires_login()) return std::nullopt;
  const std::vector<const User*> roles = roles_of(state, user);
  if (!roles.empty() && is_exempt(state, *roles.front(), relation, security)) return std::nullopt;
  std::vector<const Policy*> policies;
  bool permits_all = false;
  bool restricts_some = false;
  for (const auto& [name, policy] : security.policies) {
    if (!is_for_any(*policy, roles)) continue;
    policies.push_back(policy.get());
    permits_all |= !policy->is_restrictive && policy->condition.is_true;
    restricts_some |= policy->is_restrictive && !policy->condition.is_true;
  }
  if (permits_all && !restricts_some) return std::nullopt;
  return policies;
}

}  // namespace

std::optional<Restriction> restriction_of(const State& state, std::string_view user, uint32_t relation) {
  const auto policies = policies_for(state, user, relation);
  if (!policies) return std::nullopt;
  Restriction restriction{relation, std::string(user)};
  for (const Policy* policy : *policies)
    (policy->is_restrictive ? restriction.restrictive : restriction.permissive).insert(policy->condition);
  return restriction;
}

bool is_restricted(const State& state, std::string_view user, uint32_t relation) {
  return policies_for(state, user, relation).has_value();
}

bool may_read_all(const State& state, std::string_view user, uint32_t relation) {
  return state.allows(user, Right::kRead, relation) && !is_restricted(state, user, relation);
}

Subjects subjects_within(const State& state, const Subjects& outside, const PlainView& view) {
  if (state.row_security.empty() || !passes_rights_on(state, view)) return outside;
  Subjects within;
  for (const Author& author : view.authors) within.insert(author.user);
  for (const auto& [name, user] : state.users) {
    if (user->owns(view.id)) within.insert(name);
  }
  for (const std::string& name : outside) {
    const auto user = find(state.users, name);
    if (!user || (user->granted(view.id) & bit(Right::kRead)) == 0) within.insert(name);
  }
  return within;
}

Restrictions restrictions_of(const State& state, const std::string& user, std::span<const uint32_t> named) {
  Restrictions all;
  if (state.row_security.empty()) return all;
  using Place = std::pair<uint32_t, Subjects>;
  std::vector<Place> open;
  for (const uint32_t relation : named) open.emplace_back(relation, Subjects{user});
  for (std::set<Place> seen; !open.empty();) {
    const auto [place, is_new] = seen.insert(std::move(open.back()));
    open.pop_back();
    if (!is_new) continue;
    const auto& [relation, subjects] = *place;
    if (const auto view = find(state.plain_views, relation)) {
      const Subjects within = subjects_within(state, subjects, *view);
      for (const PlainView::Source& source : view->sources) open.emplace_back(source.id, within);
    }
    for (const std::string& subject : subjects) {
      if (auto restriction = restriction_of(state, subject, relation))
        all.each.insert(std::move(*restriction));
    }
  }
  const auto asks_for_roles = [](const Restriction& one) {
    return std::ranges::any_of(one.permissive, &RowCondition::asks_for_roles) ||
           std::ranges::any_of(one.restrictive, &RowCondition::asks_for_roles);
  };
  // An administrator counts as a member of every role, and no role has an empty name.
  if (std::ranges::any_of(all.each, asks_for_roles)) {
    for (const User* role : roles_of(state, user)) all.roles.insert(role->name);
    if (state.allows(user, Right::kAdmin)) all.roles = {""};
  }
  return all;
}

bool is_for(const State& state, const Policy& policy, std::string_view user) {
  return is_for_any(policy, roles_of(state, user));
}

const RowSecurity& row_security_of(const State& state, uint32_t relation) {
  static const RowSecurity kUnused;
  const auto found = state.row_security.find(relation);
  return found == state.row_security.end() ? kUnused : *found->second;
}

const Schema& columns_of(const State& state, uint32_t relation) {
  if (const auto view = state.views.find(relation)) return view->columns;
  if (const auto table = find(state.tables, relation)) return table->schema;
  if (const auto table = find(state.reference_tables, relation)) return table->columns;
  throw Error(sqlstate::kUndefinedTable, "the table or view has been dropped");
}

Error denied_by_policies(std::string_view relation) {
  return {sqlstate::kNotAllowed,
          "permission denied: this could show or change rows that are hidden by row-level security on \"{}\"",
          relation};
}

Error denial(const State& state, std::string_view user, Right right, uint32_t relation,
             std::string_view name) {
  const auto found = find(state.users, user);
  if (!found) return permission_denied(name);
  if (const Views::Ptr view = state.views.find(relation); view && right == Right::kRead &&
                                                          state.allows(user, right, view->table) &&
                                                          is_restricted(state, user, view->table)) {
    return {sqlstate::kNotAllowed,
            "permission denied: its table has row-level security, so you need a grant on \"{}\"", name};
  }
  const bool is_for_policies =
      (bit(right) & kAllWrites) != 0 && found->has(right, relation) && is_restricted(state, user, relation);
  return is_for_policies ? denied_by_policies(name) : permission_denied(name);
}

}  // namespace millrace::catalog
