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

  static Login of_session(const User& user) {
    return {.user = user.name,
            .incarnation = user.incarnation,
            .first_key = user.verifier.stored_key,
            .first_revocations = user.revocations};
  }
  static Login of_request(const User& user) {
    return {user.name, user.incarnation, user.verifier.stored_key};
  }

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
  };

  ReadRights(Runtime& runtime, Service& catalog, Login login, Reads reads);
  // For a subscription to these views.
  ReadRights(Runtime& runtime, Service& catalog, Login login, Relations views);

  // For a query of a system table, whose rows go by all the rights that the user has in `bound`.
  void rely_on_all(std::shared_ptr<const State> bound);

  // Throws unless the user may still read it all.
  Task<> check();
  // Of any relation, by this node's copy of the catalog. Call it after check().
  bool may_read(uint32_t relation) const {
    return catalog_.state()->allows(login_.user, Right::kRead, relation);
  }

 private:
  class Judge;

  Runtime& runtime_;
  Service& catalog_;
  Login login_;
  Reads reads_;
  std::vector<uint32_t> ids_;
  std::shared_ptr<const State> relied_on_;
  std::optional<uint64_t> checked_version_;
};

}  // namespace millrace::catalog
