#include "server/http/sign_in.h"

#include "format/print.h"
#include "runtime/http_client.h"
#include "server/access.h"
#include "server/oidc/provider.h"

namespace millrace::server::http {
namespace {

constexpr size_t kFormBytesMax = 16 << 10;
constexpr const char* kNoStore = "Cache-Control: no-store\r\n";

Task<Request> read_form(const Call& call) {
  InputCharge charge(call.services.runtime);
  call.connection.socket().set_idle(true);  // A stranger must not keep a place on a full port.
  std::string target = "/?";
  for (Bytes piece;
       !(piece = co_await charge.await_sender(call.connection.read_body(kFormBytesMax))).empty();) {
    target += piece.view();
    charge.set(target.capacity());
    if (target.size() > kFormBytesMax)
      throw Error(sqlstate::kLimitExceeded, "the form has more than {} bytes", kFormBytesMax);
  }
  call.connection.socket().set_idle(false);
  Request form;
  form.set_target(target);
  form.allow_parameters({"code", "code_verifier", "redirect_uri", "refresh_token"});
  co_return form;
}

}  // namespace

Task<> get_sign_in(const Call& call) {
  if (!has_single_sign_on(call.services)) co_return co_await call.connection.respond({}, "{}\n");
  oidc::Provider& provider = *call.services.provider;
  std::string way;
  try {
    way = R"("authorization_endpoint":)" + format::to_json_string(co_await provider.authorization_endpoint());
  } catch (const Error& error) {
    way = R"("error":)" + to_json(error);  // The console must still offer a password.
  }
  const catalog::OidcSettings settings = provider.settings();
  co_await call.connection.respond(
      {.headers = kNoStore},
      fmt::format("{{\"issuer\":{},\"client_id\":{},\"user_claim\":{},{}}}\n",
                  format::to_json_string(settings.issuer), format::to_json_string(settings.audience),
                  format::to_json_string(settings.user_claim), way));
}

Task<> post_sign_in(const Call& call) {
  if (!has_single_sign_on(call.services))
    throw Error(sqlstate::kRefusedClient, "single sign-on needs oidc.issuer and oidc.audience");
  oidc::Provider& provider = *call.services.provider;
  const Request given = co_await read_form(call);
  std::string form = fmt::format("grant_type={}&client_id={}",
                                 given.parameter("refresh_token") ? "refresh_token" : "authorization_code",
                                 percent_encoded(provider.settings().audience));
  for (const auto& [name, value] : given.parameters)
    form += fmt::format("&{}={}", name, percent_encoded(value));
  const oidc::Json answer = co_await provider.redeem(std::move(form));
  if (answer["id_token"].text().empty())
    throw Error(sqlstate::kRefusedClient, "the identity provider gave no ID token");
  co_await call.connection.respond({.headers = kNoStore},
                                   fmt::format("{{\"id_token\":{},\"refresh_token\":{}}}\n",
                                               format::to_json_string(answer["id_token"].text()),
                                               format::to_json_string(answer["refresh_token"].text())));
}

}  // namespace millrace::server::http
