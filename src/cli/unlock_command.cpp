// `millrace unlock`: lets users log in again, after a loss of the catalog has locked them all.
#include <fmt/ranges.h>

#include "base/finalized.h"
#include "catalog/model/single_sign_on.h"
#include "catalog/replication/client.h"
#include "cli/client.h"
#include "cli/command.h"

namespace millrace::cli {
namespace {

struct Options {
  ClientOptions client{.as_operator = true};
  std::vector<std::string> users;
  bool all = false;
};

std::string describe_rights(const catalog::State& state, const catalog::User& user) {
  using Named = std::pair<Right, std::string_view>;
  constexpr Named kOnSchema[] = {
      {Right::kAdmin, "owner"}, {Right::kRead, "USAGE"}, {Right::kWrite, "CREATE"}};
  constexpr Named kNames[] = {{Right::kAdmin, "admin"},   {Right::kRead, "SELECT"},
                              {Right::kWrite, "INSERT"},  {Right::kUpdate, "UPDATE"},
                              {Right::kDelete, "DELETE"}, {Right::kTruncate, "TRUNCATE"},
                              {Right::kOwn, "owner"}};
  std::vector<std::string> grants;
  for (const auto& [relation, rights] : user.rights) {
    std::vector<std::string_view> names;
    const auto schema = catalog::find(state.schemas, relation);
    for (const auto& [right, name] :
         schema ? std::span<const Named>(kOnSchema) : std::span<const Named>(kNames)) {
      if ((rights & catalog::bit(right)) != 0) names.push_back(name);
    }
    grants.push_back(
        fmt::format("{} on {}", fmt::join(names, ", "),
                    schema ? "schema " + schema->name : state.name_of(relation).value_or("everything")));
  }
  return grants.empty() ? "no rights" : fmt::format("{}", fmt::join(grants, "; "));
}

Task<> unlock(Client& client, Options options) {
  const catalog::State state =
      or_throw(co_await catalog::fetch_state(client.rpc, client.seeds, 10s, {.whole = true}));
  std::set<std::string> roles;
  for (const auto& [name, user] : state.users) roles.insert(user->member_of.begin(), user->member_of.end());
  std::vector<std::string> locked;
  for (const auto& [name, user] : state.users) {
    const bool signs_on = catalog::may_sign_on(state, name) && !roles.contains(name);
    if (user->is_locked && (user->has_password() || signs_on)) locked.push_back(name);
  }
  const auto is_by_loss = [&](const std::string& name) { return state.users.at(name)->is_locked_by_loss; };
  std::vector<std::string> chosen = options.users;
  if (options.all) {
    // Until then, nothing tells the lock after a loss from NOLOGIN.
    refuse_until_finalized("unlocking users without naming them");
    std::ranges::copy_if(locked, std::back_inserter(chosen), is_by_loss);
  }
  if (!chosen.empty()) {
    co_await catalog::administer(client.rpc, client.seeds, {catalog::SetLocked{chosen, false}});
    fmt::print("Unlocked {}.\n", fmt::join(chosen, ", "));
  }
  std::erase_if(locked, [&](const std::string& name) { return std::ranges::count(chosen, name) > 0; });
  if (locked.empty()) fmt::print("No user is locked.\n");
  for (const std::string& name : locked) {
    fmt::print("Locked: {} ({}){}\n", name, describe_rights(state, *state.users.at(name)),
               is_by_loss(name) || !is_finalized() ? "" : ", whom --all leaves out");
  }
}

const Command kCommand(
    "unlock", "List the users who cannot log in, or let them", [](CLI::App& app) -> Command::Action {
      const auto options = std::make_shared<Options>();
      CLI::Option* users = app.add_option("users", options->users, "Who may log in again");
      app.add_flag("--all", options->all, "Every user whom only a loss has locked, and not NOLOGIN")
          ->excludes(users);
      options->client.add_to(app);
      app.footer(
          "A loss of the catalog can undo a REVOKE, a DROP USER or a new password, so it locks every "
          "user.\nUnlock an administrator, repeat what was lost, and then unlock the others.");
      return [options] {
        Client client(options->client);
        client.runtime.run(unlock(client, *options));
        return EXIT_SUCCESS;
      };
    });

}  // namespace
}  // namespace millrace::cli
