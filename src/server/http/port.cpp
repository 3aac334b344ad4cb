#include "server/http/port.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <arpa/inet.h>

#include "audit/log.h"
#include "server/http/sign_in.h"
#include "server/http/tokens.h"
#include "server/oidc/provider.h"
#include "server/running.h"

namespace millrace::server::http {
namespace {

constexpr std::string_view kAnonymous = "millrace";

// `host` may have a port.
bool names_loopback(std::string_view host) {
  const std::string name = absl::AsciiStrToLower(
      std::string(host.substr(0, host.starts_with('[') ? host.find(']') + 1 : host.find(':'))));
  in_addr address{};
  if (inet_pton(AF_INET, name.c_str(), &address) == 1) return ntohl(address.s_addr) >> 24 == IN_LOOPBACKNET;
  return name == "localhost" || name == "[::1]";
}

// Throws if a browser made the request on behalf of another site. Where no login is needed, a name that
// another site has pointed at loopback is refused too.
void refuse_other_sites(const Request& request, bool logs_in) {
  const std::string_view host = request.header("host");
  if (!logs_in && !host.empty() && !names_loopback(host)) {
    throw Error(sqlstate::kNotAllowed,
                "without users, this node answers only to localhost, not to other hosts");
  }
  const std::string_view origin = request.header("origin");
  const bool other_origin = request.headers.contains("origin") && origin != fmt::format("http://{}", host) &&
                            origin != fmt::format("https://{}", host);
  // Browsers send no Origin with a GET from a tag. A link to the console is the one harmless case.
  const std::string_view site = request.header("sec-fetch-site");
  if (other_origin || ((site == "cross-site" || site == "same-site") && request.path != "/")) {
    throw Error(sqlstate::kNotAllowed, "requests made for another site are refused");
  }
}

// What follows the scheme's name in an Authorization header, if it has that scheme.
std::optional<std::string> credentials_for(std::string_view scheme, std::string_view authorization) {
  if (!absl::StartsWithIgnoreCase(std::string(authorization), fmt::format("{} ", scheme)))
    return std::nullopt;
  const size_t begin = authorization.find_first_not_of(' ', scheme.size());
  return std::string(authorization.substr(std::min(begin, authorization.size())));
}

std::optional<Credentials> basic_credentials(std::string_view authorization) {
  const std::optional<std::string> encoded = credentials_for("basic", authorization);
  std::string pair;
  if (!encoded || !absl::Base64Unescape(*encoded, &pair) || !pair.contains(':')) return std::nullopt;
  return Credentials{pair.substr(0, pair.find(':')), pair.substr(pair.find(':') + 1)};
}

bool is_of_provider(const Services& services, std::string_view token) {
  return services.provider != nullptr && oidc::looks_like_jwt(token);
}

std::string claimed_user(const Services& services, std::string_view authorization) {
  if (const auto token = credentials_for("bearer", authorization)) {
    return is_of_provider(services, *token) ? services.provider->claimed_user(*token)
                                            : claimed_by(*token).value_or(catalog::Login()).user;
  }
  return basic_credentials(authorization).value_or(Credentials()).user;
}

// The table in /v1/tables/{table}/records.
std::optional<std::string> records_table(std::string_view path) {
  constexpr std::string_view kBefore = "/v1/tables/";
  constexpr std::string_view kAfter = "/records";
  if (!path.starts_with(kBefore)) return std::nullopt;
  path.remove_prefix(kBefore.size());
  if (!path.ends_with(kAfter)) return std::nullopt;
  return percent_decode(path.substr(0, path.size() - kAfter.size()));
}

// `route` has not started, and is dropped if the method is wrong.
Task<> only(std::string_view method, const Call& call, Task<> route) {
  if (call.request.method == method) return route;
  return respond_with(call.connection,
                      Error(sqlstate::kProtocolViolation, "{} takes {}", call.request.path, method),
                      {.status = 405, .headers = fmt::format("Allow: {}\r\n", method)});
}

Task<> get_other(const Call& call) {
  if (call.request.method == "GET" && co_await get_console(call)) co_return;
  co_await respond_with(call.connection,
                        Error(sqlstate::kUndefinedObject, "there is nothing at {}", call.request.path),
                        {.status = 404});
}

// What the console needs before its user has signed in. None of it tells of the cluster's data.
bool precedes_sign_in(const Request& request) {
  return request.path == "/" || request.path.starts_with("/console/") || request.path == "/v1/sign-in";
}

Task<> auditing_refusal(std::string_view action, const Call& call, Task<> route) {
  try {
    co_await route;
  } catch (const Error& error) {
    call.audit_failure(action, error);
    throw;
  }
}

Task<> route(const Call& call) {
  const std::string& path = call.request.path;
  if (auto table = records_table(path))
    return only("POST", call, auditing_refusal("INSERT", call, post_records(call, std::move(*table))));
  if (path == "/v1/sql") return only("POST", call, post_sql(call));
  if (path == "/v1/subscribe")
    return only("GET", call, auditing_refusal("SUBSCRIBE", call, get_subscribe(call)));
  if (path == "/v1/views") return only("GET", call, get_views(call));
  if (path == "/v1/tokens")
    return call.request.method == "GET"
               ? get_tokens(call)
               : only("POST", call, auditing_refusal("CREATE TOKEN", call, post_token(call)));
  if (constexpr std::string_view kTokens = "/v1/tokens/"; path.starts_with(kTokens))
    return only("DELETE", call, delete_token(call, path.substr(kTokens.size())));
  if (path == "/v1/sign-in")
    return call.request.method == "GET" ? get_sign_in(call) : only("POST", call, post_sign_in(call));
  if (path == "/metrics") return only("GET", call, get_metrics(call));
  return get_other(call);
}

}  // namespace

Task<> Port::serve(Socket& socket) {
  const Instant deadline = services_.runtime.now() + 1min;
  if (tls_ && co_await socket.starts_with_tls(deadline)) co_await socket.accept_tls(tls_, deadline);
  Connection connection(services_.runtime, socket);
  do {
    const std::optional<Error> error = co_await failure_of(serve_request(connection));
    if (error && !connection.has_responded()) co_await respond_with(connection, *error, response_for(*error));
  } while (connection.reusable());
  // Many clients read nothing until they have sent all.
  if (const uint64_t bytes = connection.unread_bytes(); bytes > 0) {
    socket.set_idle(true);
    co_await socket.close_gently(bytes);
  }
}

Task<> Port::serve_request(Connection& connection) {
  const Request request = co_await connection.read_request();
  const std::optional<Error> error = co_await failure_of(answer(connection, request));
  if (!error) co_return;
  if (connection.has_responded()) throw Error(*error);
  const Response response = response_for(*error, request);
  co_await (asks_for_events(request) && response.status == 503 ? ask_to_subscribe_again(connection, *error)
                                                               : respond_with(connection, *error, response));
}

Task<> Port::answer(Connection& connection, const Request& request) {
  const Channel channel = connection.socket().channel();
  refuse_other_sites(request, services_.catalog.state()->requires_login() || !channel.from_loopback);
  // Metrics must tell of a node that has stopped.
  if (request.path != "/metrics" || !services_.ready()) require_ready(services_);
  if (request.path == "/health") {
    co_await services_.catalog.introduce_self();
    if (const size_t count = services_.replicas_unable_to_vote(); count > 0)
      throw Error(sqlstate::kUnavailable, "{} of this node's replicas cannot vote yet", count);
    co_return co_await connection.respond({}, "{\"status\":\"ok\"}\n");
  }

  Call call{services_, connection, request, {std::string(kAnonymous)}};
  if (precedes_sign_in(request) && has_single_sign_on(services_)) {
    needs_login(*services_.catalog.state(), channel);  // Others need TLS even for this.
    co_return co_await route(call);
  }
  // Metrics must tell of a node that can confirm nothing. They confirm the login before they tell more.
  co_await log_in(call, request.path != "/metrics");
  co_await route(call);
}

Task<> Port::log_in(Call& call, bool must_confirm) {
  const std::string authorization(call.request.header("authorization"));
  // Confirming a login brings the catalog up to date by itself, and one wait must not follow the other.
  if (!must_confirm || authorization.empty() || !services_.catalog.state()->requires_login())
    co_await services_.catalog.sync_if_out_of_touch();
  try {
    if (needs_login(*services_.catalog.state(), call.connection.socket().channel()))
      call.login = co_await authenticate(authorization, must_confirm);
  } catch (const Error& error) {
    audit::Actor claimed = call.actor();
    claimed.user = claimed_user(services_, authorization);
    if (services_.audit) services_.audit->note_failed_login(std::move(claimed), error);
    throw;
  }
  if (services_.audit) services_.audit->note_login(call.actor());
}

Task<catalog::Login> Port::authenticate(std::string authorization, bool must_confirm) {
  const auto find_confirmed = [&](std::string name) -> Task<std::shared_ptr<const catalog::User>> {
    if (must_confirm) or_throw(co_await services_.catalog.confirm_login(name));
    co_return co_await find_user(services_, std::move(name));
  };
  if (authorization.empty())
    throw Error(sqlstate::kWrongPassword, "this cluster has users: send a password or a token");
  std::optional<catalog::Login> login;
  if (const auto token = credentials_for("bearer", authorization)) {
    if (is_of_provider(services_, *token)) co_return co_await sign_on(services_, *token, must_confirm);
    login = claimed_by(*token);
    auto user = login ? co_await find_confirmed(login->user) : nullptr;
    // Another node may have issued it a moment ago.
    if (user && !user->tokens.contains(login->token)) {
      or_throw(co_await services_.catalog.sync());
      user = catalog::find(services_.catalog.state()->users, login->user);
    }
    if (user && user->tokens.contains(login->token)) login->incarnation = user->incarnation;
  } else if (const auto given = basic_credentials(authorization)) {
    const auto user = co_await find_confirmed(given->user);
    if (co_await passwords_.accepts(services_.runtime, user, given->password))
      login = catalog::Login::of_request(*user);
  }
  if (!login || !login->incarnation) {
    ++services_.runtime.metrics()[catalog::kFailedLoginsMetric];
    throw Error(sqlstate::kWrongPassword, "the password or the token is not accepted");
  }
  login->check(*services_.catalog.state(), services_.runtime.wall_time());
  co_return *login;
}

}  // namespace millrace::server::http
