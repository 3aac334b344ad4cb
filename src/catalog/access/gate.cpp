#include "catalog/access/gate.h"

#include "catalog/model/row_security.h"

namespace millrace::catalog {
namespace {

// A password that has not been seen takes the loop a millisecond or two to check. These limit such checks to
// twenty a second, in bursts of twenty, so that wrong ones cannot delay a node's work.
constexpr Duration kTimePerCheck = 50ms;
constexpr Duration kBurstTime = 1s;

}  // namespace

Gate::Gate(Rpc& rpc, Service& catalog) : rpc_(rpc), catalog_(catalog) {
  rpc.set_gate(std::bind_front(&Gate::admit, this), std::bind_front(&Gate::confirm, this));
}

Task<> Gate::confirm(std::string user, Permission permission) {
  if (permission.right == Right::kLogin) co_return or_throw(co_await catalog_.confirm_login(std::move(user)));
  or_throw(co_await catalog_.confirm_rights({&permission.relation, 1}));
}

Result<std::string> Gate::admit(const Credentials& credentials, std::optional<Permission> permission) {
  const auto state = catalog_.state();
  if (!state->requires_login()) return "";
  if (credentials.is_operator) {
    return fail(sqlstate::kNotAllowed, "this command takes no login; {}",
                state->secured ? "pass the cluster's --secret-file" : "run it under the nodes' own account");
  }
  if (state->cluster == 0) {
    if (!permission)
      return fail(sqlstate::kWrongPassword, "node {} has a secret, so pass --secret-file", rpc_.self());
    return fail(sqlstate::kUnavailable, "node {} belongs to no cluster yet", rpc_.self());
  }
  if (!permission) return fail(sqlstate::kNotAllowed, "only nodes may ask that of a cluster that has users");
  if (const Result<> checked = check_password(*state, credentials); !checked)
    return std::unexpected(checked.error());
  if (find(state->users, credentials.user)->is_locked) return std::unexpected(locked_out(credentials.user));
  if (state->allows(credentials.user, permission->right, permission->relation)) return credentials.user;
  // Any login may know the names of these.
  const uint32_t id = permission->relation;
  if (is_restricted(*state, credentials.user, id) && state->allows(credentials.user, Right::kRead, id))
    return std::unexpected(denial(*state, credentials.user, permission->right, id, *state->name_of(id)));
  const bool is_named = find(state->tables, id) || find(state->views, id);
  return fail(sqlstate::kNotAllowed, "permission denied for user \"{}\"{}", credentials.user,
              is_named ? fmt::format(" on \"{}\"", state->name_of(id).value_or("")) : "");
}

Result<> Gate::check_password(const State& state, const Credentials& credentials) {
  if (credentials.user.empty())
    return fail(sqlstate::kWrongPassword, "this cluster needs a --user and password");
  const auto user = find(state.users, credentials.user);
  if (user && accepted_.contains(*user, credentials.password)) return {};

  const Instant now = rpc_.runtime().now();
  if (hashing_until_ > now + kBurstTime) return fail(sqlstate::kUnavailable, "too many attempts to log in");
  hashing_until_ = std::max(hashing_until_, now) + kTimePerCheck;
  if (user && user->verifier.accepts(credentials.password)) {
    accepted_.add(*user, credentials.password);
    return {};
  }
  ++rpc_.runtime().metrics()[kFailedLoginsMetric];
  return fail(sqlstate::kWrongPassword, "password authentication failed for user \"{}\"", credentials.user);
}

}  // namespace millrace::catalog
