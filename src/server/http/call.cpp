#include "server/http/call.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <simdjson.h>

#include "audit/log.h"
#include "catalog/model/names.h"
#include "catalog/model/row_security.h"
#include "catalog/model/search_path.h"
#include "format/print.h"
#include "server/access.h"
#include "server/input_charge.h"

namespace millrace::server::http {

audit::Actor Call::actor() const {
  return {login.user, std::string(connection.socket().channel().client), audit::Port::kHttp};
}

void Call::audit_failure(std::string_view action, const Error& error) const {
  if (services.audit) services.audit->note_refusal(actor(), action, error);
}

void Call::require(Right right, uint32_t relation, std::string_view name) const {
  const auto state = services.catalog.state();
  login.check(*state, services.runtime.wall_time());
  if (!state->allows(login.user, right, relation))
    throw catalog::denial(*state, login.user, right, relation, name);
}

Task<std::shared_ptr<const catalog::State>> Call::catalog_for(Right right, std::string relation) const {
  const auto state = services.catalog.state();
  const auto allows = [&](const auto& def) { return def && state->allows(login.user, right, def->id); };
  const std::string key = key_named(*state, relation);
  if (!allows(catalog::find(state->tables, key)) && !allows(catalog::find(state->views, key)))
    or_throw(co_await services.catalog.sync());
  check_bare_name(*services.catalog.state(), login.user, relation);
  co_return services.catalog.state();
}

std::string to_json(const Error& error) {
  // A message may quote a header, which can hold any bytes.
  std::string message = error.message();
  if (!simdjson::validate_utf8(message))
    std::ranges::replace_if(message, std::not_fn(absl::ascii_isascii), '?');
  return fmt::format(R"({{"code":"{}","message":{}}})", error.code(), format::to_json_string(message));
}

Response response_for(const Error& error) {
  if (error.is(sqlstate::kUnavailable) || error.is(kTooMuchInput))
    return {.status = 503, .headers = "Retry-After: 1\r\n"};
  if (error.is(sqlstate::kWrongPassword)) {
    return {.status = 401, .headers = "WWW-Authenticate: Basic realm=\"Millrace\", charset=\"UTF-8\"\r\n"};
  }
  if (error.is(sqlstate::kNotAllowed) || error.is(kRefusedClient)) return {.status = 403};
  if (error.is(sqlstate::kUndefinedTable)) return {.status = 404};
  if (error.code().starts_with("XX") || error.is(sqlstate::kIo)) return {.status = 500};
  return {.status = 400};
}

// A browser that is challenged for a password asks its user for one.
Response response_for(const Error& error, const Request& request) {
  Response response = response_for(error);
  if (response.status == 401 &&
      absl::StartsWithIgnoreCase(std::string(request.header("authorization")), "bearer "))
    response.headers = "WWW-Authenticate: Bearer realm=\"Millrace\", error=\"invalid_token\"\r\n";
  return response;
}

Task<> respond_with(Connection& connection, Error error, Response response) {
  co_await connection.respond(std::move(response), fmt::format("{{\"error\":{}}}\n", to_json(error)));
}

}  // namespace millrace::server::http
