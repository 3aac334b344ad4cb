#include "server/oidc/provider.h"

#include "base/log.h"
#include "format/printable.h"
#include "runtime/http_client.h"
#include "server/running.h"

namespace millrace::server::oidc {
namespace {

// A key that the provider withdraws stops working within a period and two requests.
constexpr Duration kFetchPeriod = 15s;
constexpr Duration kRequestTimeMax = 10s;
// One fetch and the next together take less, so only a node that has been paused gets past it.
constexpr Duration kUnaskedMax = 45s;
// However many tokens name unknown keys.
constexpr Duration kFetchGapMin = 1s;
constexpr Duration kLoginPatience = 5s;
constexpr size_t kResponseBytesMax = 1 << 20;
constexpr size_t kAcceptedMax = 10'000;
constexpr size_t kRedeemThreads = 8;
constexpr size_t kRedeemingMax = 512;

HttpResponse ask(HttpRequest request, const std::stop_token& stop) {
  request.headers.emplace_back("Accept: application/json");
  request.timeout = kRequestTimeMax;
  request.response_bytes_max = kResponseBytesMax;
  return or_throw(send_http(request, stop));
}

std::string get(const std::string& url, const std::stop_token& stop) {
  const HttpResponse response = ask({.url = url}, stop);
  if (response.status != 200) throw Error(sqlstate::kUnavailable, "{} gives status {}", url, response.status);
  return std::string(response.body.view());
}

// Empty if there is none that may be used. A provider elsewhere must not send a node to its own loopback.
std::string endpoint(const Json& discovery, const std::string& name, const std::string& issuer) {
  std::string url = discovery[name].text();
  return catalog::is_safe_url(url) && (url.starts_with("https:") || issuer.starts_with("http:")) ? url : "";
}

}  // namespace

Provider::Provider(Rpc& rpc, catalog::Service& catalog)
    : rpc_(rpc),
      runtime_(rpc.runtime()),
      catalog_(catalog),
      wanted_(runtime_),
      fetched_(runtime_),
      fetch_calls_(runtime_, "oidc-keys", 2),
      redeem_calls_(runtime_, "oidc-sign-in", kRedeemThreads),
      handler_(rpc.serve<KeysRequest>([this](Caller /*caller*/, KeysRequest request) -> Task<PublishedKeys> {
        co_return request.issuer == known_.issuer && !is_overdue() ? known_.published : PublishedKeys();
      })) {
  following_.spawn(follow_catalog());
}

Task<> Provider::follow_catalog() {
  while (true) {
    adopt_settings();
    co_await catalog_.changes().wait();
  }
}

void Provider::adopt_settings() {
  if (adopted_ == catalog_.state()->settings) return;
  adopted_ = catalog_.state()->settings;
  accepted_.clear();
  if (settings().issuer == known_.issuer) return;
  fetching_.cancel();
  known_ = {settings().issuer};
  failure_.clear();
  asked_at_ = runtime_.now();
  if (known_.issuer.empty()) return;
  fetching_.spawn(fetch_forever());
  fetching_.spawn(borrow_keys());
}

Provider::Knowledge Provider::fetch(const std::string& issuer, Timestamp now, const std::stop_token& stop) {
  const std::string base = issuer.ends_with('/') ? issuer : issuer + '/';
  const std::optional<Json> discovery = Json::object_in(get(base + ".well-known/openid-configuration", stop));
  if (!discovery) throw Error(sqlstate::kInvalidText, "its discovery document is malformed");
  if (const std::string named = (*discovery)["issuer"].text(); named != issuer) {
    throw Error(sqlstate::kInvalidText, "its discovery document names another issuer, \"{}\"",
                format::printable(named, 200));
  }
  const std::string keys_url = endpoint(*discovery, "jwks_uri", issuer);
  if (keys_url.empty())
    throw Error(sqlstate::kInvalidText, "its discovery document has no jwks_uri with https");
  const std::string keys = get(keys_url, stop);
  return {issuer,
          endpoint(*discovery, "authorization_endpoint", issuer),
          endpoint(*discovery, "token_endpoint", issuer),
          {keys, now},
          std::make_shared<const std::vector<Key>>(keys_in(keys))};
}

Task<> Provider::fetch_forever() {
  Metrics::Value& failures = runtime_.metrics()["oidc_fetch_failures_total"];
  while (true) {
    const Instant began = runtime_.now();
    ++fetches_begun_;
    try {
      Knowledge fresh =
          co_await fetch_calls_.run(std::bind_front(fetch, known_.issuer, runtime_.wall_time()));
      if (fresh.published.text == known_.published.text) {
        fresh.keys = known_.keys;
      } else {
        accepted_.clear();
        logger().info("the identity provider {} has {} usable keys", fresh.issuer, fresh.keys->size());
      }
      known_ = std::move(fresh);
      failure_.clear();
    } catch (const Error& error) {
      ++failures;
      if (std::exchange(failure_, error.message()).empty()) logger().warn("{}", unreachable().message());
    }
    if (!failure_.empty()) co_await borrow_keys();
    fetches_ended_ = fetches_begun_;
    asked_at_ = began;
    fetched_.notify();
    if (fetches_wanted_ <= fetches_begun_) co_await wanted_.wait_until(began + kFetchPeriod);
    co_await sleep(runtime_, began + kFetchGapMin - runtime_.now());
  }
}

// Takes the newest that the catalog's keepers have. So a node that has just started, or that cannot reach the
// provider by itself, accepts what the others do.
Task<> Provider::borrow_keys() {
  const partition::Replicas keepers = catalog_.state()->keepers;
  const auto borrow = [&](size_t index) -> Task<> {
    const Result<PublishedKeys> lent = co_await rpc_.call(keepers[index], KeysRequest{known_.issuer}, 1s);
    if (!lent || lent->text.empty() || lent->fetched_at <= known_.published.fetched_at) co_return;
    if (lent->text != known_.published.text) {
      known_.keys = std::make_shared<const std::vector<Key>>(keys_in(lent->text));
      accepted_.clear();
    }
    known_.published = *lent;
    fetched_.notify();
  };
  co_await failure_of(for_each_index(runtime_, keepers.size(), keepers.size(), borrow));
}

Task<> Provider::fetch_again(std::function<bool()> is_found) {
  const uint64_t awaited = fetches_wanted_ = fetches_begun_ + 1;
  wanted_.notify();
  const Instant deadline = runtime_.now() + kLoginPatience;
  while (fetches_ended_ < awaited && !is_found() && co_await fetched_.wait_until(deadline)) {
  }
}

bool Provider::is_overdue() const { return runtime_.now() > asked_at_ + kUnaskedMax; }

Error Provider::unreachable() const {
  return {sqlstate::kUnavailable, "the identity provider {} cannot be used: {}", known_.issuer,
          failure_.empty() ? "it does not answer" : failure_};
}

Task<Identity> Provider::identify(std::string token, catalog::SystemSettings settings) {
  if (is_overdue()) co_await fetch_again([this] { return !is_overdue(); });
  if (is_overdue()) throw unreachable();
  const std::string hash = catalog::sha256(token);
  if (const auto found = accepted_.find(hash); found != accepted_.end()) {
    if (runtime_.wall_time() < found->second.expiry) co_return found->second;
    accepted_.erase(found);
  }
  const auto jwt = std::make_shared<const Jwt>(std::move(token));
  const Identity identity = jwt->identity(catalog::OidcSettings::of(settings), runtime_.wall_time());
  const Instant deadline = runtime_.now() + kLoginPatience;
  for (bool has_fetched = false;;) {
    const std::shared_ptr<const std::vector<Key>> keys = known_.keys;
    Jwt::Signature signature = Jwt::Signature::kByUnknownKey;
    if (keys)
      signature = co_await offload(runtime_, Priority::kScan, [jwt, keys] { return jwt->signature(*keys); });
    if (settings != adopted_) throw refusal("the settings of single sign-on have just changed");
    if (keys != known_.keys) continue;
    if (signature == Jwt::Signature::kRight) break;
    if (signature == Jwt::Signature::kWrong) throw refusal("its signature is wrong");
    if (has_fetched && !keys) throw unreachable();
    if (has_fetched) throw refusal("none of the provider's known keys has signed it");
    co_await fetch_again([&] { return known_.keys != keys; });
    has_fetched = known_.keys == keys || runtime_.now() >= deadline;
  }
  if (accepted_.size() >= kAcceptedMax) accepted_.clear();
  accepted_.emplace(hash, identity);
  co_return identity;
}

Task<catalog::Login> Provider::log_in(std::string token, bool must_confirm) {
  // A node that was paused must not refuse a token by settings that have been changed meanwhile.
  if (must_confirm || !settings().is_on()) co_await catalog_.sync_if_out_of_touch();
  adopt_settings();
  if (!settings().is_on()) throw refusal("single sign-on needs oidc.issuer and oidc.audience");
  const catalog::SystemSettings accepting = adopted_;
  const Identity identity = co_await identify(std::move(token), accepting);
  const auto member = [&] {
    const auto user = catalog::find(catalog_.state()->users, identity.user);
    return user && catalog::may_sign_on(*catalog_.state(), user->name) ? user : nullptr;
  };
  if (must_confirm) or_throw(co_await catalog_.confirm_login(identity.user));
  // Another node may have let the user in a moment ago.
  if (const auto known = member(); !known || known->is_locked) std::ignore = co_await catalog_.sync();
  const auto user = member();
  if (!user)
    throw refusal("\"{}\" is no member of {}", format::printable(identity.user, 200), catalog::kOidcRole);
  const catalog::Login login = catalog::Login::of_sign_on(*user, {identity.expiry, accepting});
  login.check(*catalog_.state(), runtime_.wall_time());
  co_return login;
}

std::string Provider::claimed_user(const std::string& token) const {
  try {
    return Jwt(token).claim(settings().user_claim);
  } catch (const Error&) {
    return "";
  }
}

Task<std::string> Provider::authorization_endpoint() {
  adopt_settings();
  if (known_.token_endpoint.empty()) co_await fetch_again([this] { return !known_.token_endpoint.empty(); });
  if (!known_.authorization_endpoint.empty() && !known_.token_endpoint.empty())
    co_return known_.authorization_endpoint;
  if (!known_.keys || !failure_.empty()) throw unreachable();
  throw Error(sqlstate::kUnsupported, "the identity provider names no endpoints with https for signing in");
}

Task<Json> Provider::redeem(std::string form) {
  co_await authorization_endpoint();
  if (redeeming_ >= kRedeemingMax) throw Error(sqlstate::kUnavailable, "too many are signing in; try again");
  ++redeeming_;
  const auto leave = on_release([this] { --redeeming_; });
  const HttpRequest request{.method = "POST",
                            .url = known_.token_endpoint,
                            .headers = {"Content-Type: application/x-www-form-urlencoded", "Expect:"},
                            .body = Bytes::copy_of(form)};
  const HttpResponse response =
      co_await redeem_calls_.run(std::bind_front(ask, request), 2 * kRequestTimeMax);
  const std::optional<Json> answer = Json::object_in(response.body.view());
  if (!answer || response.status >= 500)
    throw Error(sqlstate::kUnavailable, "the identity provider answers with status {}", response.status);
  if (response.status != 200) {
    throw Error(sqlstate::kRefusedClient, "the identity provider refuses the sign-in: {}",
                format::printable((*answer)["error"].text(), 100));
  }
  co_return *answer;
}

}  // namespace millrace::server::oidc
