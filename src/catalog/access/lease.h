// Keeping a node with an old catalog from letting users read by it.
//
// A node goes by the rights in its copy for a short while after it has found them current. A change that
// takes a right away returns only once every node has it, or that while has passed.
//
// Either the catalog's leader confirms the copy, or for one table any of its partitions does: such a change
// has raised the epoch of them all (see fence.h). So queries and subscriptions go on without the catalog's
// majority.
#pragma once

#include <set>

#include "catalog/service.h"
#include "partition/routing/router.h"

namespace millrace::catalog {

class Lease {
 public:
  static constexpr Duration kLength = 2s;

  Lease(partition::Router& router, Service& catalog) : router_(router), catalog_(catalog) {}

  // The catalog's leader has confirmed the copy, in answer to a question sent at `asked_at`.
  void renew(Instant asked_at);
  // As Service::confirm_rights(), confirm_login() and confirm_definitions().
  Task<Result<>> hold(std::span<const uint32_t> relations);
  Task<Result<>> hold_for_login(std::string user);
  Task<Result<>> take_anew(std::span<const uint32_t> relations);

  // Returns once no node goes by rights that are older than those of `state`.
  Task<> outlast_others(std::shared_ptr<const State> state);

 private:
  // A scope is a table, or kEveryRelation for the whole catalog.
  using Scopes = std::set<uint32_t>;

  Scopes scopes_of(std::span<const uint32_t> relations) const;
  // By default, now.
  bool covers(uint32_t scope, std::optional<Instant> until = {}) const;
  // Asks about the catalog and the scopes until the first is covered, or `needed` of the others.
  Task<bool> await_cover(const Scopes& scopes, size_t needed, Duration patience,
                         std::optional<Instant> until = {});
  Task<> ask_about(uint32_t scope);
  Task<bool> is_confirmed_by_partition(partition::TablePtr table);

  partition::Router& router_;
  Service& catalog_;
  std::map<uint32_t, Instant> ends_;  // By scope.
  std::set<uint32_t> asking_;
  Signal answered_{router_.runtime()};
  TaskScope tasks_;
};

}  // namespace millrace::catalog
