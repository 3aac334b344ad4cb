#include "catalog/model/readers.h"

#include <algorithm>

#include "catalog/model/row_security.h"
#include "catalog/model/schemas.h"

namespace millrace::catalog {
namespace {

// It remembers its answers, since views can share their sources.
class Readers {
 public:
  Readers(const State& state, uint32_t layout) : state_(state), layout_(layout) {}

  bool may_read(const User& user, uint32_t relation) {
    const auto view = find(state_.plain_views, relation);
    if (!view) return may_read_stored(user, relation);
    if (const auto known = known_.find({&user, relation}); known != known_.end()) return known->second;
    const bool needs_grant = view->sources.empty() && layout_ >= 7;
    const bool may =
        may_reach(state_, user, relation) && ((!needs_grant && may_read_sources(user, *view)) ||
                                              (user.has(Right::kRead, relation) && owners_may_read(*view)));
    return known_[{&user, relation}] = may;
  }

  // As in PostgreSQL, a grant passes on no more than those who can change the view, or one under it, have.
  bool owners_may_read(const PlainView& view) {
    if (const auto known = passing_on_.find(view.id); known != passing_on_.end()) return known->second;
    const bool may = all_owners_may_read(view);
    return passing_on_[view.id] = may;
  }

 private:
  bool all_owners_may_read(const PlainView& view) {
    std::set<uint32_t> views = state_.relations_under(view.id);
    views.insert(view.id);
    for (const uint32_t id : views) {
      if (const auto stored = find(state_.views, id); stored && layout_ >= 7 && !authors_may_read(*stored))
        return false;
      const auto each = find(state_.plain_views, id);
      if (!each) continue;
      const auto suffices = [&](const User& user) { return may_read_sources(user, *each); };
      const auto falls_short = [&](const auto& user) {
        return user.second->owns(id) && !suffices(*user.second);
      };
      if (std::ranges::any_of(state_.users, falls_short) || !all(each->authors, suffices)) return false;
    }
    return true;
  }

  bool may_read_stored(const User& user, uint32_t relation) const {
    if (!may_reach(state_, user, relation)) return false;
    const auto view = find(state_.views, relation);
    if (!view) return user.has(Right::kRead, relation);
    return may_read_input(user, *view) || (user.has(Right::kRead, relation) && authors_may_read(*view));
  }

  // A view is computed from all rows, whatever their policies say.
  bool may_read_input(const User& user, const ViewDef& view) const {
    const auto may_read_one = [&](uint32_t input) {
      return may_read_stored(user, input) && !is_restricted(state_, user.name, input);
    };
    if (view.source != 0) return may_read_one(view.source);
    return may_read_one(view.table) && std::ranges::all_of(view.dimensions, may_read_one);
  }

  bool authors_may_read(const ViewDef& view) const {
    return all(view.authors, [&](const User& author) { return may_read_input(author, view); });
  }

  // Whether they all still exist, and pass the test.
  template <class Test>
  bool all(const std::vector<Author>& authors, Test test) const {
    return std::ranges::all_of(authors, [&](const Author& author) {
      const auto user = find(state_.users, author.user);
      return user && user->incarnation == author.incarnation && test(*user);
    });
  }

  bool may_read_sources(const User& user, const PlainView& view) {
    return std::ranges::all_of(view.sources,
                               [&](const PlainView::Source& source) { return may_read(user, source.id); });
  }

  const State& state_;
  uint32_t layout_;
  std::map<std::pair<const User*, uint32_t>, bool> known_;
  std::map<uint32_t, bool> passing_on_;  // By the view.
};

}  // namespace

bool may_read(const State& state, const User& user, uint32_t relation, uint32_t layout) {
  return user.has(Right::kRead, kEveryRelation) || Readers(state, layout).may_read(user, relation);
}

std::set<std::string> readers_of(const State& state, uint32_t relation) {
  Readers readers(state, newest_layout());
  std::set<std::string> names;
  for (const auto& [name, user] : state.users) {
    if (!state.requires_login() ||
        (may_reach(state, *user, relation) &&
         (user->has(Right::kRead, kEveryRelation) || readers.may_read(*user, relation))))
      names.insert(name);
  }
  return names;
}

bool passes_rights_on(const State& state, const PlainView& view) {
  return Readers(state, newest_layout()).owners_may_read(view);
}

bool ends_a_grant(const State& before, const State& after) {
  Readers earlier(before, newest_layout());
  Readers later(after, newest_layout());
  for (const auto& [name, user] : after.users) {
    const auto old = find(before.users, name);
    if (!old || user->has(Right::kRead, kEveryRelation)) continue;
    for (const uint32_t relation : std::views::keys(user->rights)) {
      const auto is_view_in = [&](const State& state) {
        return find(state.plain_views, relation) || find(state.views, relation);
      };
      if (is_view_in(after) && is_view_in(before) && !later.may_read(*user, relation) &&
          earlier.may_read(*old, relation))
        return true;
    }
  }
  return false;
}

}  // namespace millrace::catalog
