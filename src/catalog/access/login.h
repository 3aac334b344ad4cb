// Who is at the other end of a connection, and what they may go on reading.
#pragma once

#include "catalog/service.h"

namespace millrace::catalog {

struct Login {
  std::string user;
  std::optional<uint64_t> incarnation;  // None if no password was asked for.
  std::string stored_key;               // If given, the login ends when the password changes.
  std::string token;                    // Its hash, if one was shown in place of a password.
  // A SQL session outlasts a new password, but no lock. A node may never see a lock that is soon lifted, so
  // the session also ends once both of these have changed.
  std::string first_key;
  uint64_t first_revocations = 0;

  // What a token of the identity provider gives. It lasts only while the settings that accepted it do.
  struct SignOn {
    Timestamp expiry;
    SystemSettings settings;
  };
  std::optional<SignOn> sign_on;

  static Login of_session(const User& user) {
    return {.user = user.name,
            .incarnation = user.incarnation,
            .first_key = user.verifier.stored_key,
            .first_revocations = user.revocations};
  }
  static Login of_request(const User& user) {
    return {user.name, user.incarnation, user.verifier.stored_key};
  }

  static Login of_sign_on(const User& user, SignOn sign_on) {
    return {.user = user.name,
            .incarnation = user.incarnation,
            .first_revocations = user.revocations,
            .sign_on = std::move(sign_on)};
  }

  // Of either kind.
  bool is_by_token() const { return !token.empty() || sign_on; }
  // Throws if it has ended.
  void check(const State& state, Timestamp now) const;
};

// The names of relations, by id.
using Relations = std::map<uint32_t, std::string>;

// A query can outlast the grants that it started under, so it checks them before each delivery.
class ReadRights {
 public:
  // What a query reads, as it was defined when the query was bound.
  struct Reads {
    Reads() = default;
    // A subscription `follows` the views that replace its own, and the reference tables that take the names
    // of its own.
    Reads(const State& bound, Relations named, bool follows);

    Relations named;
    bool follows = false;
    std::map<uint32_t, std::shared_ptr<const ViewDef>> views;  // Among them, and under them.
    std::map<uint32_t, std::shared_ptr<const PlainView>> plain_views;
    Relations reference_tables;
    // The row policies that it applies. It may go on only while they are the user's, so one that applies none
    // fails for a restricted user.
    Restrictions restrictions;
    // In a transaction that has changed the catalog: the user's by what was committed. These do as well.
    std::optional<Restrictions> committed_restrictions;
  };

  ReadRights(Runtime& runtime, Service& catalog, Login login, Reads reads);
  // For a subscription to these views.
  ReadRights(Runtime& runtime, Service& catalog, Login login, Relations views);

  // For one whose filters apply row policies. Call it before check().
  void rely_on(Restrictions applied) { reads_.restrictions = std::move(applied); }

  // For a query of a system table, whose rows go by all the rights that the user has in `bound`.
  void rely_on_all(std::shared_ptr<const State> bound);

  // Throws unless the user may still read it all.
  Task<> check();
  // Every row of any relation, by this node's copy of the catalog. Call it after check().
  bool may_read_all(uint32_t relation) const;
  bool is_restricted(uint32_t relation) const;

 private:
  class Judge;

  void check_restrictions(const State& state) const;

  Runtime& runtime_;
  Service& catalog_;
  Login login_;
  Reads reads_;
  std::vector<uint32_t> ids_;
  std::shared_ptr<const State> relied_on_;
  std::optional<uint64_t> checked_version_;
};

}  // namespace millrace::catalog
