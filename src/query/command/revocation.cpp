#include "query/command/revocation.h"

#include "catalog/model/roles.h"
#include "catalog/model/schemas.h"

namespace millrace::query {
namespace {

using catalog::bit;

std::string_view why_kept(const catalog::User& user, Right right, uint32_t relation) {
  if (user.has(Right::kAdmin, kEveryRelation)) return "they are an administrator";
  if (((user.granted(relation) ^ user.own(relation)) |
       (user.granted(kEveryRelation) ^ user.own(kEveryRelation))) &
      (bit(right) | bit(Right::kAdmin)))
    return "one of their roles has it";
  if (user.has(right, kEveryRelation)) return "it was granted on every table, present and future";
  return user.has(Right::kAdmin, relation) ? "they have admin on it" : "they have it on what the view reads";
}

void check_taken_away(const catalog::State& after, const catalog::User& user,
                      const catalog::SchemaDef& schema, uint8_t rights) {
  using catalog::SchemaDef;
  const uint8_t kept = rights & ((catalog::may_use(after, user.name, schema) ? SchemaDef::kUsage : 0) |
                                 (catalog::may_create(after, user.name, schema) ? SchemaDef::kCreate : 0));
  if (kept == 0) return;
  const std::string_view cause = user.has(Right::kAdmin, kEveryRelation) ? "they are an administrator"
                                 : (schema.everybody & kept) != 0        ? "PUBLIC has it"
                                 : owns(after, user.name, schema)        ? "they or one of their roles own it"
                                 : (user.granted(schema.id) & kept) != 0 ? "one of their roles has it"
                                                                         : "they have a right on every table";
  throw Error(sqlstate::kInvalidGrant,
              "user \"{}\" would keep that right on schema {}, because {}; revoke that first", user.name,
              schema.name, cause);
}

void check_taken_away(const catalog::State& after, const catalog::Grant& revoke, uint8_t rights) {
  const auto user = catalog::find(after.users, revoke.user);
  for (const uint32_t relation : revoke.relations) {
    if (const auto schema = catalog::find(after.schemas, relation)) {
      check_taken_away(after, *user, *schema, rights);
      continue;
    }
    if (user->rights.empty()) return;
    for (unsigned each = 1; each <= rights; each <<= 1) {
      const auto right = static_cast<Right>(each);
      if ((rights & each) == 0 || !after.allows(revoke.user, right, relation)) continue;
      throw Error(sqlstate::kInvalidGrant,
                  "user \"{}\" would keep that right on {}, because {}; revoke that first", revoke.user,
                  after.name_of(relation).value_or("every table"), why_kept(*user, right, relation));
    }
  }
}

void check_taken_away(const catalog::State& after, const catalog::AlterRole& alter) {
  if (alter.name.empty()) return;
  if (alter.creates_views == false && catalog::may_create_views(after, alter.name)) {
    throw Error(sqlstate::kInvalidGrant, "user \"{}\" would keep that right, because {}; revoke that first",
                alter.name,
                after.all_create_views                    ? "PUBLIC has it"
                : after.allows(alter.name, Right::kAdmin) ? "they are an administrator"
                                                          : "one of their roles has it");
  }
  for (const catalog::User* role : catalog::roles_of(after, alter.name)) {
    for (const auto& [name, is_member] : alter.memberships) {
      if (is_member || !role->member_of.contains(name)) continue;
      throw Error(sqlstate::kInvalidGrant,
                  R"(user "{}" would keep role "{}", because their role "{}" has it; revoke that first)",
                  alter.name, name, role->name);
    }
  }
}

bool revokes(const catalog::Step& step) {
  if (const auto* grant = std::get_if<catalog::Grant>(&step)) return grant->revoke;
  const auto* alter = std::get_if<catalog::AlterRole>(&step);
  return alter != nullptr && (alter->creates_views == false ||
                              std::ranges::count(std::views::values(alter->memberships), false) > 0);
}

}  // namespace

Task<> change_access(SessionState& session, const Environment& environment, std::vector<catalog::Step> steps,
                     uint8_t rights) {
  if (std::ranges::any_of(steps, revokes)) {
    co_await offload(session.engine.runtime(), Priority::kScan, [state = environment.catalog, steps, rights] {
      const catalog::State after = or_throw(catalog::changed(*state, catalog::Together{steps}));
      for (const catalog::Step& step : steps) {
        if (const auto* grant = std::get_if<catalog::Grant>(&step)) check_taken_away(after, *grant, rights);
        if (const auto* alter = std::get_if<catalog::AlterRole>(&step)) check_taken_away(after, *alter);
      }
    });
  }
  co_await change_catalog(session, environment, std::move(steps));
}

}  // namespace millrace::query
