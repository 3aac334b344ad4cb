#include "catalog/model/single_sign_on.h"

#include <arpa/inet.h>

#include "catalog/model/roles.h"

namespace millrace::catalog {
namespace {

constexpr size_t kValueBytesMax = 1024;

bool is_loopback(const std::string& host) {
  in_addr address{};
  if (inet_pton(AF_INET, host.c_str(), &address) == 1) return ntohl(address.s_addr) >> 24 == IN_LOOPBACKNET;
  return host == "localhost" || host == "[::1]";
}

}  // namespace

OidcSettings OidcSettings::of(const SystemSettings& settings) {
  const SystemSettings all = with_defaults(settings);
  return {all.find(kIssuer)->second, all.find(kAudience)->second, all.find(kUserClaim)->second};
}

SystemSettings with_defaults(SystemSettings settings) {
  settings.emplace(OidcSettings::kIssuer, "");
  settings.emplace(OidcSettings::kAudience, "");
  settings.emplace(OidcSettings::kUserClaim, "sub");
  return settings;
}

bool is_safe_url(std::string_view url) {
  // Parsers disagree about where the host is in an address that has others.
  const auto is_plain = [](char c) { return c > ' ' && c < 0x7F && c != '\\' && c != '#'; };
  const bool is_encrypted = url.starts_with("https://");
  if (!std::ranges::all_of(url, is_plain) || !(is_encrypted || url.starts_with("http://"))) return false;
  url.remove_prefix(url.find("//") + 2);
  const std::string_view authority = url.substr(0, url.find_first_of("/?"));
  const std::string host(
      authority.substr(0, authority.starts_with('[') ? authority.find(']') + 1 : authority.find(':')));
  return !host.empty() && !authority.contains('@') && (is_encrypted || is_loopback(host));
}

void check_system_setting(std::string_view name, const std::optional<std::string>& value) {
  if (!with_defaults({}).contains(name)) {
    throw Error(sqlstate::kUndefinedObject,
                "unrecognized configuration parameter \"{}\"; ALTER SYSTEM takes {}, {} and {}", name,
                OidcSettings::kIssuer, OidcSettings::kAudience, OidcSettings::kUserClaim);
  }
  if (!value) return;
  if (value->size() > kValueBytesMax)
    throw Error(sqlstate::kInvalidParameter, "{} can have at most {} bytes", name, kValueBytesMax);
  if (name == OidcSettings::kIssuer && (!is_safe_url(*value) || value->contains('?'))) {
    throw Error(sqlstate::kInvalidParameter,
                "{} must be an https:// URL without a user, query or fragment; only one on loopback may use "
                "http://",
                name);
  }
}

void apply_change(State& state, const AlterSystem& alter) {
  for (const auto& [name, value] : alter.settings) {
    state.settings.erase(name);
    if (value) state.settings[name] = *value;
  }
}

bool needs_oidc_role(const Step& step) {
  if (const auto* grant = std::get_if<Grant>(&step)) return grant->user == kOidcRole;
  const auto* alter = std::get_if<AlterRole>(&step);
  return alter != nullptr &&
         (alter->name == kOidcRole || alter->memberships.contains(std::string(kOidcRole)));
}

void add_oidc_role_for(State& state, const Step& step) {
  // The first user must be an administrator.
  if (state.layout < 9 || state.users.empty() || state.users.contains(kOidcRole) || !needs_oidc_role(step))
    return;
  put(state.users,
      User{.name = std::string(kOidcRole), .incarnation = state.cluster ^ state.version, .is_locked = true});
}

bool may_sign_on(const State& state, std::string_view user) {
  return user != kOidcRole && std::ranges::count(roles_of(state, user), kOidcRole, &User::name) > 0;
}

void revoke_sign_ons(const State& before, State& state) {
  if (state.layout < 9 || !before.users.contains(kOidcRole)) return;
  const bool are_settings_same = state.settings == before.settings;
  if (are_settings_same && state.users == before.users) return;
  for (auto& [name, user] : state.users) {
    if (!may_sign_on(before, name) || (are_settings_same && may_sign_on(state, name))) continue;
    User revoked = *user;
    ++revoked.revocations;
    user = std::make_shared<const User>(std::move(revoked));
  }
}

}  // namespace millrace::catalog
