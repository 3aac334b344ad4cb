// A node's copy of the catalog, and its way to change it.
#pragma once

#include "base/rpc.h"
#include "catalog/model/change.h"

namespace millrace::catalog {

// The copy is kept on disk and follows the catalog's group, so it stays usable while that group is down.
class Service {
 public:
  virtual ~Service() = default;

  // Never null. Its version only rises.
  virtual std::shared_ptr<const State> state() const = 0;
  // Notified after state() has changed.
  virtual Signal& changes() = 0;

  // Returns once state() shows the change, which is made at most once, and no request can get past it. After
  // kUnavailable it may or may not have been made.
  virtual Task<Result<>> change(Change change) = 0;
  // The same for a client's request, dated by Pause::date_input(). If the node has paused since, it fails
  // with kUnavailable unless no statement has been committed through another node meanwhile.
  virtual Task<Result<>> change_for_request(Change wanted, Instant /*asked_at*/) {
    return change(std::move(wanted));
  }
  // The same, but it fails with kChangedMeanwhile if a statement may have been committed since `version`.
  // That serves before the upgrade is finalized, while the replicas do not check all that a change needs.
  virtual Task<Result<>> change_unless_overtaken(Change wanted, uint64_t /*version*/, Instant asked_at) {
    return change_for_request(std::move(wanted), asked_at);
  }
  // For a statement that finds nothing to do: waits until any change that took the name away holds on all
  // nodes.
  virtual Task<Result<>> await_removal_of(Name /*name*/) { co_return {}; }
  // Returns once state() shows every change that any node finished before this call. Costs one round trip,
  // shared between concurrent callers. Fails with kUnavailable within two seconds if the catalog's group is
  // down; readers should then carry on with state().
  virtual Task<Result<>> sync() = 0;
  // Tries that only if the node has missed its regular one, as after a pause or a restart.
  virtual Task<> sync_if_out_of_touch() { co_return; }
  // Tries to have state() confirmed and this node's lineage in it, unless that has been so since its start.
  virtual Task<> introduce_self() { co_return; }
  // Returns once state() gives no right on these relations that a finished change has taken away. That is
  // usually known already; see lease.h. Fails with kUnavailable.
  virtual Task<Result<>> confirm_rights(std::span<const uint32_t> /*relations*/) { co_return {}; }
  // The same for the user's password.
  virtual Task<Result<>> confirm_login(std::string /*user*/) { co_return {}; }
  // Needs no majority of the catalog. Returns once state() defines these stream tables and materialized views
  // as every change that had finished before this call has left them. Fails with kUnavailable.
  virtual Task<Result<>> confirm_definitions(std::span<const uint32_t> /*relations*/) { co_return {}; }
};

// A catalog that lives in memory and belongs to one process, for testing the layers that use one. Several
// simulated nodes may share it.
std::unique_ptr<Service> make_local_service(Runtime& runtime, std::vector<Address> nodes);

}  // namespace millrace::catalog
