// What all of a node's statements share.
#pragma once

#include "catalog/service.h"
#include "feed/client.h"
#include "partition/host/host.h"
#include "query/exec/core/admission.h"
#include "query/exec/core/memory.h"
#include "query/exec/core/query_log.h"
#include "query/exec/core/shuffle_buffer.h"
#include "query/service.h"
#include "query/wide_writes.h"
#include "window/service.h"

namespace millrace::query {

class Delegation;
class Inbox;

struct Engine {
  Runtime& runtime() const { return rpc.runtime(); }
  partition::Router& router() const { return feeds.router(); }

  // Succeeds once catalog.state() has every change that finished before the call.
  Task<Result<>> confirm_catalog();
  // The same, for what can go on by this node's copy. False at once if the catalog was down a moment ago.
  Task<bool> try_to_confirm_catalog();
  // What the work that this node does for a coordinator may hold. All of one query's shares it.
  MemoryPtr memory_for(const Allowance& allowance);

  Rpc& rpc;
  catalog::Service& catalog;
  partition::Host& partitions;
  feed::Client& feeds;
  window::Service& windows;

  std::vector<VirtualTable> virtual_tables;
  SourceCheck check_source;  // Empty in the simulation, where no subscription runs.
  DestinationSetter set_destination;

  std::shared_ptr<QueryPool> pool = std::make_shared<QueryPool>(runtime(), windows.spill_space());
  std::map<uint64_t, std::weak_ptr<QueryMemory>> memories;  // By Allowance::query.
  ShuffleBuffer shuffle_buffer{runtime()};
  Admission admission{runtime()};
  QueryLog log{rpc};
  WideWrites wide_writes{runtime()};
  // Where the rows of running fragments go, by the number that the request carried.
  std::map<uint64_t, std::shared_ptr<Inbox>> inboxes;
  std::map<uint64_t, std::shared_ptr<Delegation>> delegations;  // By HelpScan::ticket.
  std::map<int32_t, Session::State*> sessions;                  // By pid.
  Instant catalog_down_until;
  // For each table, the last new view that this node has told its clock of.
  std::map<partition::TableId, catalog::Views::Ptr> announced_views;
  std::vector<std::shared_ptr<void>> handlers;
  TaskScope tasks;
};

}  // namespace millrace::query
