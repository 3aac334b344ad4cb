#include "catalog/model/policy_changes.h"

#include <algorithm>

#include "catalog/model/logins.h"
#include "catalog/model/row_security.h"

namespace millrace::catalog {
namespace {

constexpr size_t kPoliciesMax = 2000;  // Of one relation.
constexpr size_t kBytesMax = size_t{8} << 20;
constexpr size_t kBytesPerPolicy = 128;

size_t bytes_of(const Policy& policy) {
  size_t bytes = kBytesPerPolicy + policy.name.size();
  for (const std::string& text : policy.condition.texts) bytes += 2 * sizeof(uint32_t) + text.size();
  for (const std::string& role : policy.roles) bytes += sizeof(uint32_t) + role.size();
  return bytes;
}

size_t policy_bytes(const State& state) {
  size_t bytes = 0;
  for (const auto& [relation, security] : state.row_security) {
    for (const auto& [name, policy] : security->policies) bytes += bytes_of(*policy);
  }
  return bytes;
}

// A copy to edit.
RowSecurity existing_security(const State& state, uint32_t relation) {
  columns_of(state, relation);  // Throws if it has been dropped.
  return row_security_of(state, relation);
}

}  // namespace

Error duplicate_policy(const State& state, uint32_t relation, std::string_view name) {
  return {sqlstate::kDuplicateObject, R"(policy "{}" for table "{}" already exists)", name,
          state.name_of(relation).value_or("")};
}

void give_row_security(State& state, uint32_t relation, RowSecurity security) {
  state.row_security.erase(relation);
  if (security.is_unused()) return;
  if (state.layout < 9) {
    throw Error(sqlstate::kUnsupported,
                "row-level security is not available until `millrace upgrade --finalize`");
  }
  state.row_security[relation] = std::make_shared<const RowSecurity>(std::move(security));
}

void apply_change(State& state, const SetRowSecurity& set) {
  RowSecurity security = existing_security(state, set.relation);
  security.is_enabled = set.is_enabled.value_or(security.is_enabled);
  security.is_forced = set.is_forced.value_or(security.is_forced);
  give_row_security(state, set.relation, std::move(security));
}

void apply_change(State& state, const ChangePolicy& change) {
  RowSecurity security = existing_security(state, change.relation);
  const std::string relation = state.name_of(change.relation).value_or("");
  if (change.before) {
    const auto old = security.policies.extract(change.before->name);
    if (!old || *old.mapped() != *change.before) {
      throw Error(sqlstate::kChangedMeanwhile, "policy \"{}\" was changed by another statement",
                  change.before->name);
    }
  }
  if (const std::optional<Policy>& policy = change.after) {
    if (security.policies.contains(policy->name))
      throw duplicate_policy(state, change.relation, policy->name);
    for (const std::string& role : policy->roles) {
      if (!change.before || !change.before->roles.contains(role)) existing_user(state, role);
    }
    if (security.policies.size() >= kPoliciesMax)
      throw Error(sqlstate::kLimitExceeded, "\"{}\" can have {} policies", relation, kPoliciesMax);
    const size_t freed = change.before ? bytes_of(*change.before) : 0;
    if (bytes_of(*policy) > freed && policy_bytes(state) - freed + bytes_of(*policy) > kBytesMax)
      throw Error(sqlstate::kLimitExceeded, "policies would together exceed {} MiB", kBytesMax >> 20);
    put(security.policies, *policy);
  }
  give_row_security(state, change.relation, std::move(security));
}

void check_no_policy_names(const State& state, const std::string& user) {
  for (const auto& [relation, security] : state.row_security) {
    for (const auto& [name, policy] : security->policies) {
      // An earlier step of the same change may have dropped the relation.
      if (!policy->roles.contains(user) || !state.name_of(relation)) continue;
      throw Error(sqlstate::kHasDependents, R"(role "{}" cannot be dropped because policy {} on {} names it)",
                  user, name, *state.name_of(relation));
    }
  }
}

void check_room_for_policies(const State& before, const State& after) {
  if (before.row_security == after.row_security ||
      policy_bytes(after) <= std::max(policy_bytes(before), kBytesMax / 2))
    return;
  throw Error(sqlstate::kLimitExceeded, "only an administrator can take the policies past {} MiB",
              kBytesMax / 2 >> 20);
}

std::set<uint32_t> rows_taken(const State& before, const Change& change, const State& after) {
  std::set<uint32_t> relations;
  for (const auto* set : steps_of_kind<SetRowSecurity>(change)) relations.insert(set->relation);
  for (const auto* changed : steps_of_kind<ChangePolicy>(change)) relations.insert(changed->relation);
  if (after.row_security.empty()) return relations;
  // Gaining a role can hide rows as well as losing one, and a plain view reads by its new owner's policies.
  const auto changes_subject = [&](const AlterRole* alter) {
    return before.users.contains(alter->name) &&
           (!alter->memberships.empty() || alter->bypasses_row_security);
  };
  const auto gives_view_away = [&](const Grant* grant) {
    const auto is_plain = [&](uint32_t id) { return find(before.plain_views, id) != nullptr; };
    return (grant->rights & bit(Right::kOwn)) != 0 && std::ranges::any_of(grant->relations, is_plain);
  };
  if (!steps_of_kind<DropUser>(change).empty() ||
      std::ranges::any_of(steps_of_kind<AlterRole>(change), changes_subject) ||
      std::ranges::any_of(steps_of_kind<Grant>(change), gives_view_away)) {
    for (const auto& [relation, security] : after.row_security) {
      if (security->is_enabled) relations.insert(relation);
    }
  }
  return relations;
}

}  // namespace millrace::catalog
