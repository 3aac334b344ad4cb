// Who may log in by a token of an OpenID Connect provider, and which provider that is.
#pragma once

#include "catalog/model/change.h"

namespace millrace::catalog {

// Its members may. It is an ordinary role, which comes to exist when a statement first needs it.
inline constexpr std::string_view kOidcRole = "oidc_login";

struct OidcSettings {
  static constexpr std::string_view kIssuer = "oidc.issuer";
  static constexpr std::string_view kAudience = "oidc.audience";
  static constexpr std::string_view kUserClaim = "oidc.user_claim";

  static OidcSettings of(const SystemSettings& settings);

  bool is_on() const { return !issuer.empty() && !audience.empty(); }

  std::string issuer;
  std::string audience;
  std::string user_claim;
};

// Each setting that ALTER SYSTEM takes, with its default where it is not set.
SystemSettings with_defaults(SystemSettings settings);
// Throws unless there is such a setting, and it may have this value.
void check_system_setting(std::string_view name, const std::optional<std::string>& value);
// Whether nobody on the way can change what it answers: it has https, or is on loopback.
bool is_safe_url(std::string_view url);

void apply_change(State& state, const AlterSystem& alter);
bool needs_oidc_role(const Step& step);
// Creates kOidcRole, if the step needs it.
void add_oidc_role_for(State& state, const Step& step);

// Whether the user is a member of kOidcRole, also through other roles.
bool may_sign_on(const State& state, std::string_view user);
// Revokes the logins of those who have lost that role, or of all its members if the settings have changed. A
// login that checks only after the change has been undone could not tell otherwise.
void revoke_sign_ons(const State& before, State& state);

}  // namespace millrace::catalog
