#include "query/command/system_settings.h"

#include <absl/strings/ascii.h>

#include "base/finalized.h"
#include "catalog/model/single_sign_on.h"
#include "query/parse/errors.h"

namespace millrace::query {

Task<std::string> alter_system(SessionState& session, Binder& binder, const PgQuery__AlterSystemStmt& alter) {
  refuse_until_finalized("ALTER SYSTEM");
  binder.environment.require(Right::kAdmin);
  // Whoever chooses the provider can log in after the token has expired.
  if (session.login.is_by_token())
    throw Error(sqlstate::kNotAllowed, "a token cannot run ALTER SYSTEM; log in with a password");

  const PgQuery__VariableSetStmt& set = *alter.setstmt;
  refuse_if(set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_CURRENT, "ALTER SYSTEM with FROM CURRENT");
  catalog::AlterSystem step;
  if (set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL) {
    for (const auto& [name, value] : catalog::with_defaults({})) step.settings[name] = std::nullopt;
  } else {
    const std::string name = absl::AsciiStrToLower(set.name);
    if (set.n_args > 1) throw Error(sqlstate::kInvalidParameter, "{} takes only one value", name);
    std::optional<std::string>& value = step.settings[name];
    if (set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE) value = setting_value(set);
    if (value == "") value.reset();
    catalog::check_system_setting(name, value);
    if (value && name == catalog::OidcSettings::kIssuer &&
        !binder.environment.catalog->settings.contains(catalog::OidcSettings::kAudience))
      session.warn(Error(code::kNotice, "no token is accepted until oidc.audience is set too"));
  }
  co_await change_catalog(session, binder.environment, {std::move(step)});
  co_return "ALTER SYSTEM";
}

}  // namespace millrace::query
