// How a query's coordinator has fragments run on other nodes.
//
// RunFragment lasts as long as the work, so cancelling it or losing the link stops the work. Meanwhile the
// node sends its results back a page at a time, and the coordinator slows it by delaying each answer.
#pragma once

#include "base/rpc.h"
#include "partition/router.h"

namespace millrace::query {

struct Engine;

// Neither call has a time limit of its own. A silent peer still fails it.
inline constexpr Duration kNoTimeout = 24h * 365;

struct RunFragment {
  static constexpr std::string_view kName = "query.run_fragment";

  struct Reply {
    partition::Redirects redirected;
    std::vector<Bytes> last_pages;
    uint64_t rows_scanned = 0;
  };

  uint64_t inbox = 0;
  Bytes fragment;
  std::vector<partition::PartitionId> partitions;
  uint64_t memory_bytes_max = 0;
};

struct DeliverPage {
  static constexpr std::string_view kName = "query.deliver_page";
  using Reply = std::monostate;

  uint64_t inbox = 0;
  Bytes page;  // An encoded Batch.
};

Task<RunFragment::Reply> run_fragment(Engine& engine, Address coordinator, RunFragment request);
Task<DeliverPage::Reply> accept_page(Engine& engine, DeliverPage request);

}  // namespace millrace::query
