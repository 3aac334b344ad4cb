// What nodes and clients ask about the catalog.
#pragma once

#include "catalog/model/change.h"
#include "consensus/types.h"

namespace millrace::catalog {

// Brings a copy up to date: either a whole state, or the encoded Changes that follow version `after`. It is
// always committed, whichever node it comes from.
struct Update {
  // From layout 7, this stands for a large one, which is to be fetched with OfferUpdate.
  bool is_notice() const { return !whole && after > 0 && changes.empty(); }

  std::shared_ptr<const State> whole;
  uint64_t after = 0;
  std::vector<Bytes> changes;
};

struct Announcement {
  static constexpr std::string_view kName = "catalog.announce";

  Address leader;
  Update update;
};

// Asks a node to send an announcement to some nodes, itself among them.
struct PassOn {
  static constexpr std::string_view kName = "catalog.pass_on";
  using Reply = std::monostate;

  Announcement announcement;
  std::vector<Address> to;
};

// Bytes that a node keeps for others to fetch.
struct Parcel {
  uint64_t id = 0;
  uint64_t bytes = 0;
};

struct FetchPiece {
  static constexpr std::string_view kName = "catalog.fetch_piece";
  using Reply = Bytes;

  uint64_t parcel = 0;
  uint64_t offset = 0;
  uint64_t bytes_max = 0;
};

// The parcel has the Update for a copy that is at `version`, as to_stored() makes it.
struct OfferUpdate {
  static constexpr std::string_view kName = "catalog.offer_update";
  using Reply = Parcel;

  uint64_t version = 0;
};

// A moment by the steady clock of one process that leads the catalog.
struct LeaderTime {
  uint64_t run = 0;
  Instant at;
};

// The id is random, and lets a change be sent again safely.
struct Proposal {
  uint64_t id = 0;
  Change change;
  // Only that leader takes it, and only until then, which is before its sender gives up.
  LeaderTime expiry;
  // If its request has outlived a pause: the version that its sender had before. It is refused if a statement
  // of another node has been committed since, which may have been the same request's second try.
  std::optional<uint64_t> judged_at;
};

// Any node answers with what it knows. Only the leader makes the change, and confirms that there is no more.
struct Consult {
  struct Reply {
    Update update;
    bool confirmed = false;
    uint64_t version = 0;            // The newest, if confirmed.
    std::optional<Error> refusal;    // Of the change.
    Address leader;                  // A hint, if not confirmed.
    std::optional<LeaderTime> time;  // If this node leads.
  };

  static constexpr std::string_view kName = "catalog.consult";

  Address from;
  uint64_t version = 0;
  std::optional<Proposal> proposal;
  Since<7> since_7;
  bool takes_notice = false;
  std::optional<Parcel> change;  // In place of the proposal's, if that is large.
};

// Answered once the node has acted on this version. Fails if it cannot get it.
struct AwaitVersion {
  static constexpr std::string_view kName = "catalog.await_version";
  using Reply = std::monostate;

  uint64_t version = 0;
};

// How often a node shows the leader that it is alive. The leader hears about fifty a second at most.
inline Duration heartbeat_interval(const State& state) {
  return std::max<Duration>(1s, 20ms * state.nodes.size());
}

// For the catalog's leader, as often as that, from a node that has a partition which takes many writes.
struct Load {
  static constexpr std::string_view kName = "catalog.load";
  static constexpr Duration kMemory = 4s;  // Its figures are means over about this long.

  uint32_t busy_permille = 0;                  // Of the loop, or of whatever else is scarcer.
  std::map<consensus::GroupId, uint64_t> led;  // The bytes a second of those that it leads. None is zero.
  Since<9> since_9;
  bool lags = false;             // It has lately been behind with its own work, however idle it seems.
  bool finals_are_late = false;  // Those that it merges or sends, by anybody's fault.
};

// The bytes of the partitions that a node leads, for the catalog's leader.
struct Sizes {
  static constexpr std::string_view kName = "catalog.sizes";

  std::map<consensus::GroupId, uint64_t> bytes;
};

// From a node to the catalog's leader: see consensus::Host::groups_needing_floors().
struct FloorsDue {
  static constexpr std::string_view kName = "catalog.floors_due";

  std::vector<consensus::GroupId> groups;
};

// The part of the state that the caller may see: see visible_to().
struct Describe {
  static constexpr std::string_view kName = "catalog.describe";
  using Reply = State;

  bool whole = false;  // All of it, for a backup. Fails if the catalog has no majority.
  bool even_if_stopped = false;

  Permission permission() const { return {whole ? Right::kAdmin : Right::kLogin, kEveryRelation, true}; }
};

// A change that an operator makes without SQL.
struct Administer {
  static constexpr std::string_view kName = "catalog.administer";
  static constexpr bool kOutlastsSilence = true;
  using Reply = std::monostate;

  std::variant<SetNodeState, RemoveNode, CreateTable, AlterTable, CreateReferenceTable, CreateView, AddUsers,
               CreateSource, PutPlainView, SetLocked, DropTable, DropView, FinalizeUpgrade, CreateSchema,
               AlterSchema, SetComments>
      change;
  Since<7> since_7;
  bool applies_erasures = true;  // Only nodes of 0.5.1 read it, and refuse a restore's tables without it.

  Permission permission() const { return {Right::kAdmin}; }
};

// The node acts on the plan once it is activated, or meets a node that has been. Throws unless the plan goes
// on from the node's incarnation.
struct StorePlan {
  static constexpr std::string_view kName = "catalog.store_plan";
  static constexpr bool kOutlastsSilence = true;
  using Reply = std::monostate;

  RecoveryPlan plan;
};

// Throws unless the node has stored the plan of this incarnation, or is part of it already.
struct ActivatePlan {
  static constexpr std::string_view kName = "catalog.activate_plan";
  static constexpr bool kOutlastsSilence = true;
  static constexpr bool kBetweenClusters = true;
  using Reply = std::monostate;

  uint64_t incarnation = 0;
};

// Both nodes learn which history the other has. An empty node answers with cluster zero.
struct Meet {
  static constexpr std::string_view kName = "catalog.meet";
  static constexpr bool kBetweenClusters = true;
  using Reply = Side;

  Side side;
};

// The node's tags_of(), so that a client can follow its cluster into the next incarnation. None if it has
// stopped.
struct ListTags {
  static constexpr std::string_view kName = "catalog.list_tags";
  static constexpr bool kBetweenClusters = true;
  using Reply = std::vector<Rpc::ClusterTag>;

  Permission permission() const { return {}; }
};

// Asks a replica how its group's move is going.
struct CheckMembers {
  struct Reply {
    bool has_leader = false;
    bool is_full = false;
    // If it leads, knows the catalog's `version`, and confirms exactly these members.
    std::optional<consensus::EntryId> floor;
  };
  static constexpr std::string_view kName = "catalog.check_members";

  uint64_t version = 0;
  consensus::GroupId group;
  partition::Replicas members;
};

// The first step of forming a cluster. An empty node stops looking for one to join for a few seconds.
struct Inquire {
  struct Reply {
    NodeDef node;
    bool empty = false;
    uint64_t run = 0;  // Tells this process from earlier and later ones.
  };

  static constexpr std::string_view kName = "catalog.inquire";
};

// The second step, which the node takes only if it is still the same process and still empty.
struct Found {
  static constexpr std::string_view kName = "catalog.found";
  using Reply = std::monostate;

  uint64_t run = 0;
  std::shared_ptr<const State> state;
};

}  // namespace millrace::catalog
