// What this layer needs of a node. See docs/internals/erasure.md.
#pragma once

#include "catalog/service.h"
#include "partition/host/host.h"
#include "partition/routing/erasure.h"

namespace millrace::erasure {

struct Context {
  Runtime& runtime() const { return router.runtime(); }

  catalog::Service& catalog;
  partition::Host& partitions;
  partition::Router& router;
};

inline constexpr size_t kPartitionsAtOnce = 64;

struct Rollup {
  std::shared_ptr<const catalog::ViewDef> view;
  partition::TablePtr saved_in;
};

std::vector<Rollup> rollups_of(const catalog::State& state, partition::TableId table);

std::vector<partition::TablePtr> colocated_with(const catalog::State& state, partition::TableId table);

// Its colocated dimensions, and then the table, which also logs rules for their invalid rows.
std::vector<partition::TablePtr> tables_with_invalid_rows(const catalog::State& state,
                                                          const partition::TablePtr& table);

// The table, its colocated dimensions and the tables of its roll-ups.
std::vector<partition::TablePtr> family_of(const catalog::State& state, const partition::TablePtr& table);

// The tables whose views join a small dimension. None for any other table.
std::set<partition::TableId> tables_joining(const catalog::State& state, partition::TableId dimension);

// Runs `work` again if it fails because one of the table's roll-ups or dimensions has been dropped. It must
// read the catalog anew each time.
Task<> despite_drops(Context context, partition::TableId table, std::function<Task<>()> work);

struct PresentTime {
  Timestamp by_clocks;  // This node's own, as far as the cluster's allows.
  Timestamp confirmed;  // The same, unless the clocks have leapt ahead and nothing has confirmed that.
};

// Throws kUnavailable if the cluster's is not known.
Task<PresentTime> present_time(Context context, partition::TableId table);

}  // namespace millrace::erasure
