#include "catalog/model/logins.h"

#include <algorithm>

namespace millrace::catalog {
namespace {

User locked(User user) {
  user.is_locked = true;
  user.tokens.clear();
  ++user.revocations;
  return user;
}

}  // namespace

User existing_user(const State& state, const std::string& name) {
  const auto found = find(state.users, name);
  if (!found) throw Error(sqlstate::kUndefinedObject, "role \"{}\" does not exist", name);
  return *found;
}

void apply_change(State& state, SetPassword set) {
  User user = existing_user(state, set.user);
  if (user.verifier != set.verifier) user.tokens.clear();
  user.verifier = std::move(set.verifier);
  put(state.users, std::move(user));
}

void apply_change(State& state, const SetLocked& set) {
  for (const std::string& name : set.users) {
    User user = existing_user(state, name);
    user.is_locked = user.is_locked_by_loss = false;
    put(state.users, set.is_locked ? locked(std::move(user)) : std::move(user));
  }
  if (set.is_locked) check_admin_logs_in(state);
}

bool has_admin_who_logs_in(const State& state) {
  return std::ranges::any_of(state.users, [](const auto& named) {
    return !named.second->is_locked && named.second->has_password() &&
           named.second->has(Right::kAdmin, kEveryRelation);
  });
}

void check_admin_logs_in(const State& state) {
  if (has_admin_who_logs_in(state)) return;
  throw Error(sqlstate::kHasDependents,
              "that would leave the cluster without an administrator who can log in");
}

void apply_change(State& state, const IssueToken& issue) {
  User user = existing_user(state, issue.user);
  if (user.is_locked) throw locked_out(user.name);
  if (user.verifier.stored_key != issue.stored_key)
    throw Error(sqlstate::kWrongPassword, "the password of user \"{}\" has changed", user.name);
  std::erase_if(user.tokens, [&](const auto& token) { return token.second <= issue.now; });
  if (user.tokens.size() >= IssueToken::kTokensMax) {
    throw Error(sqlstate::kLimitExceeded, "a user can have at most {} tokens; use one again, or revoke some",
                IssueToken::kTokensMax);
  }
  user.tokens.emplace(issue.hash, issue.expiry);
  put(state.users, std::move(user));
}

// The hash stays, so that a request which could not wait for all nodes can be repeated.
void apply_change(State& state, const RevokeToken& revoke) {
  User user = existing_user(state, revoke.user);
  user.tokens[revoke.hash] = kBeginningOfTime;
  ++user.revocations;
  put(state.users, std::move(user));
}

void lock_logins(State& state) {
  for (auto& [name, stored] : state.users) {
    User user = locked(*stored);
    user.is_locked_by_loss |= !stored->is_locked && state.layout >= 9;
    stored = std::make_shared<const User>(std::move(user));
  }
}

}  // namespace millrace::catalog
