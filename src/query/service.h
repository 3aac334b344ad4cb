// SQL on one node: what its sessions share, and the part that it plays in other nodes' queries.
#pragma once

#include <functional>
#include <memory>

#include "base/rpc.h"
#include "base/spill_space.h"
#include "query/session.h"

namespace millrace::catalog {
class Service;
struct PublicationDef;
struct Restrictions;
struct SourceDef;
struct State;
}  // namespace millrace::catalog
namespace millrace::partition {
class Host;
}
namespace millrace::feed {
class Client;
}
namespace millrace::window {
class Service;
struct SubscribeRequest;
}  // namespace millrace::window

namespace millrace::query {

struct Engine;
struct QueryPool;
class WideWrites;

// Who reads a virtual table.
struct Viewer {
  std::string user;
  std::shared_ptr<const catalog::State> catalog;  // With the changes of the user's transaction.
  std::vector<std::string> search_path;           // The schemas in which the session looks for a name.
  std::map<std::string, std::string> settings;    // The session's and the cluster's.
  std::set<std::string> unused_columns;           // Their values do not matter.
};

// A table whose rows are computed when a statement reads it.
struct VirtualTable {
  std::string schema;  // One of catalog::is_system_schema().
  std::string name;
  Schema columns;
  std::function<Task<Batch>(const Viewer&)> rows;
  // In place of that, if they may be too many to hold: gives a function for the next batch.
  std::function<std::function<Task<std::optional<Batch>>()>(const Viewer&)> batches;
  bool is_new = false;  // The previous release lacks it, so it is refused until the upgrade is finalized.
};

// Throws if a subscription cannot have these options. Gives those of a new one their stored form.
using SourceCheck = std::function<void(catalog::SourceDef&, const catalog::State&)>;
// Gives a publication these options of its destination, in their stored form, or throws.
using DestinationSetter = std::function<void(catalog::PublicationDef&, std::map<std::string, std::string>)>;

class Service {
 public:
  Service(Rpc& rpc, catalog::Service& catalog, partition::Host& partitions, feed::Client& feeds,
          window::Service& windows);
  ~Service();

  // Before the first session.
  void add_table(VirtualTable table);
  void check_sources_with(SourceCheck check);
  void set_destinations_with(DestinationSetter setter);
  const std::vector<VirtualTable>& tables() const;

  std::shared_ptr<SpillSpace> spill_space() const;
  std::shared_ptr<QueryPool> memory_pool() const;
  WideWrites& wide_writes() const;

  // Ends the running statement of the session that has this pid and cancel key, on whichever node that is.
  Task<> cancel(int32_t pid, uint32_t key);

  // Gives each of a request's views the filter that the user's row policies make, and then `condition`, in
  // SQL. Times without a zone are UTC. Returns the policies, for catalog::ReadRights. No user stands for a
  // node.
  Task<catalog::Restrictions> add_filters(window::SubscribeRequest& request,
                                          std::optional<std::string> condition, std::string user);
  // Runs a user's work that is no statement within their limits of time and of queries.
  Task<> within_limits(std::string user, Task<> work);

 private:
  friend class Session;

  std::unique_ptr<Engine> engine_;
};

}  // namespace millrace::query
