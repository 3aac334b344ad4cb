#include "catalog/access/login.h"

#include "catalog/model/row_security.h"
#include "catalog/model/schemas.h"
#include "catalog/model/single_sign_on.h"

namespace millrace::catalog {
namespace {

void check_sees_as_much(const State& state, const State& bound, const std::string& name) {
  const User& earlier = *bound.users.at(name);
  const auto user = find(state.users, name);
  for (const auto& [relation, rights] : earlier.rights) {
    for (const Right right : {Right::kAdmin, Right::kRead}) {
      if ((rights & bit(right)) == 0 || (user->has(right, relation) && may_reach(state, *user, relation)) ||
          !may_reach(bound, earlier, relation))
        continue;
      if (relation == kEveryRelation || state.name_of(relation))
        throw Error(sqlstate::kNotAllowed,
                    "permission denied: a right has been revoked since the query began");
    }
  }
}

void check_sign_on(const Login& login, const User& user, const State& state, Timestamp now) {
  if (now >= login.sign_on->expiry)
    throw Error(sqlstate::kWrongPassword, "the token has expired; log in with a new one");
  if (login.sign_on->settings != state.settings)
    throw Error(sqlstate::kWrongPassword, "the settings of single sign-on have changed; log in again");
  if (!may_sign_on(state, user.name))
    throw Error(sqlstate::kWrongPassword, "user \"{}\" is no member of {}", user.name, kOidcRole);
  // A login may never see any of those changes, or a lock, if it is soon undone.
  if (login.first_revocations != user.revocations)
    throw Error(sqlstate::kWrongPassword, "the logins of user \"{}\" have been revoked; log in again",
                user.name);
}

}  // namespace

void Login::check(const State& state, Timestamp now) const {
  if (!state.requires_login()) return;
  if (!incarnation) throw Error(sqlstate::kRefusedClient, "the cluster now has users, so log in");
  const auto found = find(state.users, user);
  if (!found || found->incarnation != incarnation)
    throw Error(sqlstate::kRefusedClient, "role \"{}\" does not exist", user);
  if (!stored_key.empty() && stored_key != found->verifier.stored_key)
    throw Error(sqlstate::kWrongPassword, "the password of user \"{}\" has changed", user);
  if (found->is_locked) throw locked_out(user);
  if (!first_key.empty() && first_key != found->verifier.stored_key &&
      first_revocations != found->revocations)
    throw Error(sqlstate::kRefusedClient, "the logins of user \"{}\" have been revoked; log in again", user);
  if (sign_on) check_sign_on(*this, *found, state, now);
  if (token.empty()) return;
  const auto issued = found->tokens.find(token);
  if (issued == found->tokens.end() || now >= issued->second)
    throw Error(sqlstate::kWrongPassword, "the token has expired or has been revoked");
}

ReadRights::Reads::Reads(const State& bound, Relations named, bool follows)
    : named(std::move(named)), follows(follows) {
  if (!bound.requires_login()) return;
  std::set<uint32_t> all;
  for (const auto& [id, name] : this->named) {
    all.insert(id);
    all.merge(bound.relations_under(id));
  }
  for (const uint32_t id : all) {
    if (auto view = find(bound.views, id)) views[id] = std::move(view);
    if (auto view = find(bound.plain_views, id)) plain_views[id] = std::move(view);
    if (const auto table = find(bound.reference_tables, id)) reference_tables[id] = table->name;
  }
}

// A right on a view counts only while the view has the query that is being run. Otherwise the user needs
// rights on what that query reads.
class ReadRights::Judge {
 public:
  Judge(const State& state, const std::string& user, const Reads& reads)
      : state_(state), user_(user), reads_(reads) {}

  void check(uint32_t id, const std::string& name) {
    if (may_go_on(id)) return;
    if (!state_.name_of(id)) throw Error(sqlstate::kUndefinedTable, "\"{}\" has been dropped", name);
    if (!allows(id)) throw permission_denied(name);
    throw Error(sqlstate::kChangedMeanwhile, "view \"{}\" has been changed; run the query again", name);
  }

 private:
  bool allows(uint32_t id) const { return state_.allows(user_, Right::kRead, id); }
  // For what the query reads by a definition that is gone, and so by policies that nothing compares.
  bool allows_all(uint32_t id) const { return catalog::may_read_all(state_, user_, id); }

  bool allows_namesake(const auto& defs, const std::string& name) const {
    const auto namesake = find(defs, name);
    return namesake && allows_all(namesake->id);
  }

  // Whether the query applies the user's present policies to a source of `view`, which is gone or not yet
  // committed. One that the user wrote reads by their policies, as those were when the query was bound.
  bool applies_policies(const PlainView& view, uint32_t source) const {
    const Restrictions present = restrictions_of(state_, user_, {&source, 1});
    if (present.each.empty()) return true;
    const Restrictions& applied = reads_.restrictions;
    const bool is_own = is_draft_id(view.id) || std::ranges::count(view.authors, user_, &Author::user) > 0;
    return is_own && std::ranges::includes(applied.each, present.each) &&
           (present.roles.empty() || present.roles == applied.roles);
  }

  bool is_unchanged(uint32_t id) const {
    if (const auto old = reads_.plain_views.find(id); old != reads_.plain_views.end()) {
      const auto view = find(state_.plain_views, id);
      return view && view->sql == old->second->sql && view->search_path == old->second->search_path &&
             std::ranges::equal(view->sources, old->second->sources, {}, &PlainView::Source::id,
                                &PlainView::Source::id);
    }
    const auto old = reads_.views.find(id);
    if (old == reads_.views.end()) return state_.name_of(id).has_value();
    const auto view = find(state_.views, id);
    return view && (reads_.follows || view->plan_id() == old->second->plan_id());
  }

  bool may_go_on(uint32_t id) {
    if (const auto known = known_.find(id); known != known_.end()) return known->second;
    return known_[id] = judge(id);
  }

  bool judge(uint32_t id) {
    const auto unchanged = std::bind_front(&Judge::is_unchanged, this);
    if (unchanged(id) && std::ranges::all_of(state_.relations_under(id), unchanged)) return allows(id);
    if (const auto view = reads_.plain_views.find(id); view != reads_.plain_views.end()) {
      const auto suffices = [&](const PlainView::Source& source) {
        return may_go_on(source.id) && applies_policies(*view->second, source.id);
      };
      return std::ranges::all_of(view->second->sources, suffices);
    }
    if (const auto view = reads_.views.find(id); view != reads_.views.end()) {
      if (reads_.follows) return allows_namesake(state_.views, view->second->name);
      return allows_all(view->second->table) &&
             std::ranges::all_of(view->second->dimensions, std::bind_front(&Judge::allows_all, this));
    }
    // A table that is gone, or not yet committed, has no rows but those that the query was bound with.
    if (!reads_.follows) return true;
    const auto table = reads_.reference_tables.find(id);
    if (table == reads_.reference_tables.end()) return false;
    return state_.reference_tables.contains(table->second)
               ? allows_namesake(state_.reference_tables, table->second)
               : allows(kEveryRelation);
  }

  const State& state_;
  const std::string& user_;
  const Reads& reads_;
  std::map<uint32_t, bool> known_;
};

ReadRights::ReadRights(Runtime& runtime, Service& catalog, Login login, Reads reads)
    : runtime_(runtime), catalog_(catalog), login_(std::move(login)), reads_(std::move(reads)) {
  for (const auto& [id, name] : reads_.named) ids_.push_back(id);
}

ReadRights::ReadRights(Runtime& runtime, Service& catalog, Login login, Relations views)
    : ReadRights(runtime, catalog, std::move(login), Reads(*catalog.state(), std::move(views), true)) {}

bool ReadRights::may_read_all(uint32_t relation) const {
  return catalog::may_read_all(*catalog_.state(), login_.user, relation);
}

bool ReadRights::is_restricted(uint32_t relation) const {
  return catalog::is_restricted(*catalog_.state(), login_.user, relation);
}

// Also if the user may now see more, since a subscriber would otherwise miss those rows without a word.
void ReadRights::check_restrictions(const State& state) const {
  const Restrictions present = restrictions_of(state, login_.user, ids_);
  if (present == reads_.restrictions || present == reads_.committed_restrictions) return;
  const auto is_cause = [&](const auto& named) {
    const auto is_of_it = [&](const Restriction& one) { return one.relation == named.first; };
    return !std::ranges::equal(present.each | std::views::filter(is_of_it),
                               reads_.restrictions.each | std::views::filter(is_of_it));
  };
  const auto cause = std::ranges::find_if(reads_.named, is_cause);
  throw Error(sqlstate::kNotAllowed,
              "permission denied: start again, since your row policies have changed for \"{}\"",
              (cause != reads_.named.end() ? cause : reads_.named.begin())->second);
}

void ReadRights::rely_on_all(std::shared_ptr<const State> bound) {
  if (bound->users.contains(login_.user)) relied_on_ = std::move(bound);
}

Task<> ReadRights::check() {
  if (ids_.empty() && !relied_on_) co_return;
  // Drivers and operators need the system tables also while the catalog has no majority.
  if (relied_on_) co_await catalog_.sync_if_out_of_touch();
  or_throw(co_await catalog_.confirm_rights(ids_));
  const std::shared_ptr<const State> state = catalog_.state();
  login_.check(*state, runtime_.wall_time());
  if (checked_version_ == state->version || !state->requires_login()) co_return;
  if (relied_on_) check_sees_as_much(*state, *relied_on_, login_.user);
  Judge judge(*state, login_.user, reads_);
  for (const auto& [id, name] : reads_.named) judge.check(id, name);
  check_restrictions(*state);
  checked_version_ = state->version;
}

}  // namespace millrace::catalog
