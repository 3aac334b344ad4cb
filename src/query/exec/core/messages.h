// How a query's coordinator has work done on other nodes.
//
// RunFragment and RunShard last as long as the work, so cancelling one or losing the link stops it. Meanwhile
// the node sends its results back a page at a time, and the coordinator slows it by delaying each answer.
#pragma once

#include "base/rpc.h"
#include "partition/routing/router.h"
#include "query/exec/core/memory.h"
#include "query/exec/core/portion.h"
#include "query/exec/core/scanned.h"

namespace millrace::query {

struct Engine;

// These calls have no time limit of their own. A silent peer still fails them.
inline constexpr Duration kNoTimeout = 24h * 365;

// Partitions are read from their newest records to their oldest. For each, the time before which it is still
// unread.
using Unread = std::map<partition::PartitionId, Timestamp>;

struct RunFragment {
  static constexpr std::string_view kName = "query.run_fragment";

  struct Reply {
    partition::Redirects redirected;
    // The results for all that no DeliverPage has accounted for.
    std::vector<Bytes> last_pages;
    // They are on the node's shuffle buffer instead, under the inbox's number.
    bool shelved = false;
    Scanned scanned;
  };

  uint64_t inbox = 0;
  partition::TableId table = 0;
  Bytes fragment;
  Unread partitions;
  Allowance allowance;
  std::vector<Address> helpers;  // Followers that have much less of this scan to lead.
};

// A leader asks a follower to take portions of a scan from it, for as long as it has any.
struct HelpScan {
  static constexpr std::string_view kName = "query.help_scan";

  // It has returned the results of all that it took.
  struct Reply {
    Scanned scanned;
  };

  uint64_t ticket = 0;
  partition::TableId table = 0;
  Bytes fragment;
  std::map<partition::PartitionId, std::set<uint64_t>> components;  // Those that portions may name.
  Allowance allowance;
};

// Each side also tells the other its best cutoff. See Fragment::Race.
struct TakePortion {
  static constexpr std::string_view kName = "query.take_portion";

  struct Reply {
    std::optional<Portion> portion;
    std::optional<Column> cutoff;
  };

  uint64_t ticket = 0;
  std::set<uint64_t> lacking;  // Of HelpScan::components.
  std::optional<Column> cutoff;
};

struct ReturnPage {
  static constexpr std::string_view kName = "query.return_page";
  using Reply = std::monostate;

  uint64_t ticket = 0;
  Bytes page;
};

// Tells early what a slow RunFragment will not serve, so that it can be asked for elsewhere.
struct FragmentStarted {
  static constexpr std::string_view kName = "query.fragment_started";

  uint64_t inbox = 0;
  partition::Redirects redirected;
};

struct DeliverPage {
  static constexpr std::string_view kName = "query.deliver_page";
  using Reply = std::monostate;

  uint64_t inbox = 0;
  Bytes page;  // An encoded Batch.
  // Ends a piece: the pages since the last such are the whole result of reading this far.
  std::optional<Unread> reached;
};

// Keeps shelved results for as long as the call lasts.
struct HoldShards {
  static constexpr std::string_view kName = "query.hold_shards";
  using Reply = std::monostate;

  uint64_t number = 0;
};

struct FetchShard {
  static constexpr std::string_view kName = "query.fetch_shard";

  struct Reply {
    std::vector<Bytes> pages;
    bool has_more = false;
  };

  partition::TableId table = 0;
  uint64_t number = 0;
  uint32_t shard = 0;
  uint64_t first_page = 0;
};

struct Shelved {
  Address node;
  uint64_t number = 0;
};

// Fetches one shard from every source and passes it through operators. The result is one piece.
struct RunShard {
  static constexpr std::string_view kName = "query.run_shard";

  struct Reply {
    std::optional<uint64_t> lost;  // The number of a source that could not be read. The piece is then void.
  };

  uint64_t inbox = 0;
  partition::TableId table = 0;
  uint32_t shard = 0;
  std::vector<Shelved> sources;
  std::vector<Type> types;
  Bytes ops;
  Allowance allowance;
};

Task<RunFragment::Reply> run_fragment(Engine& engine, Address coordinator, RunFragment request);
Task<HelpScan::Reply> help_scan(Engine& engine, Address leader, HelpScan request);
Task<RunShard::Reply> run_shard(Engine& engine, Address coordinator, RunShard request);

}  // namespace millrace::query
