#include "server/pg/port.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <set>

#include "audit/log.h"
#include "base/handle.h"
#include "catalog/service.h"
#include "query/parse/errors.h"
#include "server/access.h"
#include "server/oidc/jwt.h"
#include "server/pg/catalog_tables.h"
#include "server/pg/conversation.h"

namespace millrace::server::pg {
namespace {

// What a connection's first message starts with.
constexpr uint32_t kVersion3 = 3 << 16;
constexpr uint32_t kCancelRequest = 80877102;
constexpr uint32_t kTlsRequest = 80877103;
constexpr uint32_t kGssRequest = 80877104;

// The kinds of authentication message.
constexpr int32_t kAuthenticated = 0;
constexpr int32_t kClearPassword = 3;
constexpr int32_t kSaslStart = 10;
constexpr int32_t kSaslContinue = 11;
constexpr int32_t kSaslFinal = 12;

constexpr std::string_view kDatabase = "millrace";
constexpr std::string_view kUndefinedDatabase = "3D000";
constexpr std::string_view kTooManyConnections = "53300";
constexpr std::string_view kScram = "SCRAM-SHA-256";

// A client that asks for a later minor version, or for extensions, is told that it gets 3.0 and none.
std::map<std::string, std::string> read_parameters(Wire& wire, Message& message, uint32_t version) {
  if (version >> 16 != kVersion3 >> 16) {
    throw Error(sqlstate::kUnsupported, "unsupported frontend protocol {}.{}", version >> 16,
                version & 0xFFFF);
  }
  std::map<std::string, std::string> parameters;
  std::vector<std::string_view> extensions;
  for (std::string_view name; !(name = message.text()).empty();) {
    const std::string_view value = message.text();
    if (name.starts_with("_pq_.")) {
      extensions.push_back(name);
    } else {
      parameters.emplace(name, value);
    }
  }
  if (version != kVersion3 || !extensions.empty()) {
    Reply reply = wire.send('v');
    reply.number(kVersion3).number(static_cast<int32_t>(extensions.size()));
    for (const std::string_view name : extensions) reply.text(name);
  }
  return parameters;
}

// Splits at spaces, except those that a backslash escapes.
std::vector<std::string> words_of(std::string_view line) {
  std::vector<std::string> words(1);
  for (size_t at = 0; at < line.size(); ++at) {
    if (absl::ascii_isspace(line[at])) {
      words.emplace_back();
    } else {
      if (line[at] == '\\') ++at;
      words.back() += line.substr(at, 1);
    }
  }
  return words;
}

// `options` is a command line such as "-c millrace.feed=north --statement-timeout=5s".
void apply_options(query::Session& session, std::string_view options) {
  for (std::string& word : words_of(options)) {
    if (word.starts_with("-c") || word.starts_with("--")) word.erase(0, 2);
    if (word.empty()) continue;
    const size_t equals = word.find('=');
    if (equals == std::string::npos)
      throw Error(query::code::kSyntax, "the option \"{}\" needs a value", word);
    std::replace(word.begin(), word.begin() + equals, '-', '_');
    session.set(word.substr(0, equals), word.substr(equals + 1), true);
  }
}

Task<Message> read_answer(Wire& wire, Instant deadline) {
  co_await wire.flush();
  const Message message = co_await wire.read(deadline);
  if (message.type() != 'p')
    throw Error(sqlstate::kProtocolViolation, "expected a password or a SASL response");
  co_return message;
}

}  // namespace

Port::Port(const Services& services, TlsContext tls, size_t sessions_max)
    : services_(services), tls_(std::move(tls)), sessions_max_(sessions_max) {
  add_catalog_tables(services);
}

Task<> Port::serve(Socket& socket) {
  Wire wire(socket, services_.runtime);
  if (const std::optional<Error> error = co_await failure_of(converse(wire)))
    wire.send_error(*error, "FATAL");
  co_await wire.flush();
}

Task<> Port::converse(Wire& wire) {
  const Instant deadline = services_.runtime.now() + 1min;
  std::optional<Parameters> parameters = co_await read_startup(wire, deadline);
  if (!parameters) co_return;
  wire.socket().refuse_if_given_up();
  const auto take = [&](const std::string& name) {
    const auto entry = parameters->extract(name);
    return entry ? entry.mapped() : "";
  };
  const std::string user = take("user");
  if (user.empty()) throw Error(kRefusedClient, "no user name is given in the startup packet");
  require_ready(services_);
  catalog::Login login{user};
  co_await services_.catalog.sync_if_out_of_touch();
  const audit::Actor actor{user, std::string(wire.socket().channel().client), audit::Port::kSql};
  try {
    if (needs_login(*services_.catalog.state(), wire.socket().channel()))
      login = co_await authenticate(wire, user, deadline);
  } catch (const Error& error) {
    if (services_.audit) services_.audit->note_failed_login(actor, error);
    throw;
  }
  if (sessions_ >= sessions_max_)
    throw Error(kTooManyConnections, "too many clients already: this node takes {} sessions", sessions_max_);
  ++sessions_;
  const auto leave = on_release([this] { --sessions_; });
  if (services_.audit) services_.audit->note_login(actor);
  wire.send('R').number(kAuthenticated);
  wire.admit_large_messages();
  wire.socket().set_idle(false);

  // Clients that are given no database ask for the one named after the user.
  if (const std::string database = take("database");
      !database.empty() && database != kDatabase && database != user) {
    throw Error(kUndefinedDatabase, "database \"{}\" does not exist; the only one is \"{}\"", database,
                kDatabase);
  }
  Conversation conversation(services_, wire, std::move(login));
  conversation.session().audit_to(services_.audit, actor);
  co_await conversation.session().admit();
  apply_options(conversation.session(), take("options"));
  for (const auto& [name, value] : *parameters) conversation.session().set(name, value, true);

  const auto cancel_key = format::load_big_endian<uint32_t>(random_bytes(4).data());
  conversation.session().set_cancel_key(cancel_key);
  wire.send('K').number(conversation.session().pid()).number(cancel_key);
  co_await conversation.run();
}

Task<std::optional<Port::Parameters>> Port::read_startup(Wire& wire, Instant deadline) {
  // A client may ask for each kind of encryption once.
  for (std::set<uint32_t> encryptions = {kTlsRequest, kGssRequest};;) {
    Message message = co_await wire.read(deadline, false);
    const auto code = message.number<uint32_t>();
    if (code == kCancelRequest) {
      // A load balancer may have sent it to another node than the session's. Clients wait for this connection
      // to close, so that the request cannot hit their next statement.
      const auto pid = message.number<int32_t>();
      co_await services_.queries.cancel(pid, message.number<uint32_t>());
      co_return std::nullopt;
    }
    if (encryptions.erase(code) == 0) co_return read_parameters(wire, message, code);

    const bool encrypts = code == kTlsRequest && tls_;
    // Bytes that came in the clear must not pass for ones that came through TLS.
    if (encrypts && wire.has_unread_input()) {
      throw Error(sqlstate::kProtocolViolation, "received unencrypted data after SSL request");
    }
    co_await wire.socket().write({encrypts ? "S" : "N"});
    if (encrypts) co_await wire.socket().accept_tls(tls_, deadline);
  }
}

Task<catalog::Login> Port::authenticate(Wire& wire, std::string user, Instant deadline) {
  // Catching up first means that a password changed through another node no longer works here.
  std::ignore = co_await services_.catalog.sync();
  // The way is chosen before the client has shown anything, and SCRAM would not reveal a token.
  if (has_single_sign_on(services_) && catalog::may_sign_on(*services_.catalog.state(), user))
    co_return co_await authenticate_in_clear(wire, std::move(user), deadline);
  co_return co_await authenticate_by_scram(wire, std::move(user), deadline);
}

Error Port::wrong_password(std::string_view user) const {
  ++services_.runtime.metrics()[catalog::kFailedLoginsMetric];
  return {sqlstate::kWrongPassword, "password authentication failed for user \"{}\"", user};
}

Task<catalog::Login> Port::authenticate_in_clear(Wire& wire, std::string user, Instant deadline) {
  wire.send('R').number(kClearPassword);
  wire.admit_token();
  const std::string secret((co_await read_answer(wire, deadline)).text());
  or_throw(co_await services_.catalog.confirm_login(user));
  // A password can have any form.
  if (const auto known = catalog::find(services_.catalog.state()->users, user);
      known && known->has_password() && co_await passwords_.accepts(services_.runtime, known, secret)) {
    catalog::Login::of_request(*known).check(*services_.catalog.state(), services_.runtime.wall_time());
    co_return catalog::Login::of_session(*known);
  }
  if (!oidc::looks_like_jwt(secret)) throw wrong_password(user);
  catalog::Login login = co_await sign_on(services_, secret);
  if (login.user == user) co_return login;
  ++services_.runtime.metrics()[catalog::kFailedLoginsMetric];
  throw oidc::refusal("it is not for user \"{}\"", user);
}

Task<catalog::Login> Port::authenticate_by_scram(Wire& wire, std::string user, Instant deadline) {
  const auto known = catalog::find(services_.catalog.state()->users, user);
  ScramExchange scram(user, known && known->has_password() ? std::optional(known->verifier) : std::nullopt,
                      absl::Base64Escape(random_bytes(18)));
  wire.send('R').number(kSaslStart).text(kScram).text("");

  Message first = co_await read_answer(wire, deadline);
  if (first.text() != kScram)
    throw Error(sqlstate::kProtocolViolation, "the only SASL mechanism is {}", kScram);
  const std::string challenge = scram.answer_first(first.bytes(first.number<uint32_t>()));
  wire.send('R').number(kSaslContinue).bytes(challenge);

  const std::optional<std::string> signature =
      scram.answer_final((co_await read_answer(wire, deadline)).rest());
  // Until this node's copy is confirmed, it may go by an old password.
  or_throw(co_await services_.catalog.confirm_login(user));
  const auto current = catalog::find(services_.catalog.state()->users, user);
  if (!signature || !current || current->verifier != known->verifier) throw wrong_password(user);
  if (current->is_locked) throw catalog::locked_out(user);
  wire.send('R').number(kSaslFinal).bytes(*signature);
  co_return catalog::Login::of_session(*current);
}

}  // namespace millrace::server::pg
