#include "catalog/login.h"

namespace millrace::catalog {

void Login::check(const State& state, Timestamp now) const {
  if (!state.requires_login()) return;
  if (!incarnation) throw Error(sqlstate::kRefusedClient, "the cluster now has users, so log in");
  const auto found = find(state.users, user);
  if (!found || found->incarnation != incarnation)
    throw Error(sqlstate::kRefusedClient, "role \"{}\" does not exist", user);
  if (!stored_key.empty() && stored_key != found->verifier.stored_key)
    throw Error(sqlstate::kWrongPassword, "the password of user \"{}\" has changed", user);
  if (token_expiry && now >= *token_expiry) throw Error(sqlstate::kWrongPassword, "the token has expired");
}

ReadRights::ReadRights(Runtime& runtime, Service& catalog, Login login, Relations relations)
    : runtime_(runtime), catalog_(catalog), login_(std::move(login)), relations_(std::move(relations)) {
  for (const auto& [id, name] : relations_) ids_.push_back(id);
}

Task<> ReadRights::check() {
  or_throw(co_await catalog_.confirm_rights(ids_));
  const std::shared_ptr<const State> state = catalog_.state();
  login_.check(*state, runtime_.wall_time());
  if (checked_version_ == state->version || !state->requires_login()) co_return;
  for (const auto& [id, name] : relations_) {
    const std::optional<uint32_t> present = state->name_of(id) ? id : state->id_of(name);
    if (!present) throw Error(sqlstate::kUndefinedTable, "\"{}\" has been dropped", name);
    if (!state->allows(login_.user, Right::kRead, *present)) throw permission_denied(name);
  }
  checked_version_ = state->version;
}

Error permission_denied(std::string_view relation) {
  return {sqlstate::kNotAllowed, "permission denied for \"{}\"", relation};
}

}  // namespace millrace::catalog
