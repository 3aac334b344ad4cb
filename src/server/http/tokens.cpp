#include "server/http/tokens.h"

#include <absl/strings/escaping.h>

#include "audit/attempt.h"
#include "format/parse.h"
#include "format/print.h"
#include "server/access.h"

namespace millrace::server::http {
namespace {

constexpr int64_t kSecondsMax = 10LL * 366 * 86400;

std::string id_of(const std::string& hash) { return absl::BytesToHexString(hash.substr(0, 8)); }

std::string members_of(const std::string& user, const std::string& hash, Timestamp expiry) {
  return fmt::format(R"("id":"{}","user":{},"expires_at":"{}")", id_of(hash), format::to_json_string(user),
                     format::to_rfc3339(micros(expiry)));
}

Task<> change_token(const Call& call, audit::Action action, catalog::Change change) {
  const auto make = [&] -> Task<> { or_throw(co_await call.services.catalog.change(change)); };
  co_await audit::audited(call.services.audit, call.actor(), std::vector(1, action), make());
}

// Those whose tokens the caller may list and revoke, by a catalog that has every finished change.
Task<std::vector<std::shared_ptr<const catalog::User>>> users_in_sight(const Call& call) {
  call.request.allow_parameters({});
  or_throw(co_await call.services.catalog.sync());
  const std::shared_ptr<const catalog::State> state = call.services.catalog.state();
  call.login.check(*state, call.services.runtime.wall_time());
  std::vector<std::shared_ptr<const catalog::User>> users;
  for (const auto& [name, user] : state->users) {
    if (name == call.login.user || state->allows(call.login.user, Right::kAdmin)) users.push_back(user);
  }
  co_return users;
}

}  // namespace

std::optional<catalog::Login> claimed_by(const std::string& token) {
  catalog::Login login{.token = catalog::sha256(token)};
  if (!absl::WebSafeBase64Unescape(token.substr(0, token.find('.')), &login.user)) return std::nullopt;
  return login;
}

Task<> post_token(const Call& call) {
  call.request.allow_parameters({"seconds"});
  const catalog::Login& login = call.login;
  if (login.stored_key.empty())
    throw Error(sqlstate::kNotAllowed, "a token is given only for a user's name and password");
  const int64_t seconds = format::parse_integer(call.request.parameter("seconds").value_or("86400"));
  if (seconds < 1 || seconds > kSecondsMax)
    throw Error(sqlstate::kInvalidParameter, "seconds must be between 1 and {}", kSecondsMax);

  const std::string token =
      absl::WebSafeBase64Escape(login.user) + "." + absl::WebSafeBase64Escape(random_bytes(32));
  const Timestamp now = call.services.runtime.wall_time();
  const catalog::IssueToken issue{login.user, login.stored_key, catalog::sha256(token),
                                  now + std::chrono::seconds(seconds), now};
  co_await change_token(call, {"CREATE TOKEN", login.user}, issue);
  co_await call.connection.respond(
      {}, fmt::format("{{\"token\":\"{}\",{}}}\n", token, members_of(issue.user, issue.hash, issue.expiry)));
}

Task<> get_tokens(const Call& call) {
  const auto users = co_await users_in_sight(call);
  const auto list = [users, now = call.services.runtime.wall_time()] {
    std::string json;
    for (const auto& user : users) {
      for (const auto& [hash, expiry] : user->tokens) {
        if (expiry > now) json += (json.empty() ? "{" : ",{") + members_of(user->name, hash, expiry) + "}";
      }
    }
    return fmt::format("{{\"tokens\":[{}]}}\n", json);
  };
  co_await call.connection.respond({}, co_await offload(call.services.runtime, Priority::kScan, list));
}

Task<> delete_token(const Call& call, std::string id) {
  const auto users = co_await users_in_sight(call);
  for (const auto& user : users) {
    for (const auto& [hash, expiry] : user->tokens) {
      if (id_of(hash) != id) continue;
      co_await change_token(call, {"REVOKE TOKEN", user->name}, catalog::RevokeToken{user->name, hash});
      co_return co_await call.connection.respond({}, fmt::format("{{\"revoked\":\"{}\"}}\n", id));
    }
  }
  co_await respond_with(call.connection, Error(sqlstate::kUndefinedObject, "there is no token with that id"),
                        {.status = 404});
}

}  // namespace millrace::server::http
