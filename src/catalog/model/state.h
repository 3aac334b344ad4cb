// What a cluster knows of itself: its nodes, tables, views, users and sources.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/network.h"
#include "base/persistent_map.h"
#include "catalog/model/policy.h"
#include "catalog/model/publication.h"
#include "catalog/model/user.h"
#include "column/column.h"
#include "partition/table/join_sides.h"
#include "partition/table/reach.h"
#include "partition/table/table.h"

namespace millrace::catalog {

// These numbers are stored.
enum class NodeState : uint8_t {
  kActive,
  kDraining,  // Its replicas are being moved away, and it gets no new ones.
  kLost,      // Silent for too long. As kDraining, until it is heard again.
};

std::string_view name_of(NodeState state);

struct Program {
  static Program of_this_process();

  std::string release;
  uint32_t newest_layout = 0;
  uint64_t zone_rules = 0;  // Its format::zone_rules_id().

  bool operator==(const Program&) const = default;
};

struct NodeDef {
  Address address;
  std::string zone;
  NodeState state = NodeState::kActive;
  Address sql;
  Address http;
  Since<2> since_2;
  consensus::Lineage lineage = consensus::kNoLineage;  // The last that it announced.
  Since<6> since_6;
  bool is_given_up = false;   // By `recover`. It is lost, until an empty node joins under its name.
  uint64_t memory_bytes = 0;  // The last --memory that it announced, or zero.
  Program program;            // Likewise, or empty.

  bool operator==(const NodeDef&) const = default;
};

// Someone whose rights bound what a grant on a view passes on, though they do not own it: they have replaced
// its query, or owned it until they were dropped.
struct Author {
  std::string user;
  uint64_t incarnation = 0;

  bool operator==(const Author&) const = default;
};

struct ViewDef {
  // What is computed for a view goes by this. Its rights, cursors and dependents go by `id`.
  uint32_t plan_id() const { return replacement != 0 ? replacement : id; }
  // Whether each of its rows is one record. See query/bind/row_views.h.
  bool is_of_rows() const { return time_column.has_value(); }
  // Its windows that start earlier depend on records before `cutoff`.
  Timestamp whole_from(Timestamp cutoff) const { return partition::whole_from(cutoff, reach); }

  uint32_t id = 0;
  std::string name;
  uint32_t table = 0;
  std::string sql;
  Schema columns;
  Bytes plan;  // An encoded window::ViewPlan.
  Since<2> since_2;
  uint32_t replacement = 0;  // The id that was drawn when it was last replaced, if ever.
  Since<3> since_3;
  std::vector<Author> authors;
  bool retention_was_reset = false;  // So `sql` may name a retention that it rightly lacks.
  Since<6> since_6;
  Duration former_size{};  // The longest window of the plans that it has replaced.
  // The tables and reference tables that it joins with AS_OF, each once. The plan names them by place here.
  std::vector<uint32_t> dimensions;
  // The view whose rows it aggregates, or zero. It then has that one's `table` and `dimensions`.
  uint32_t source = 0;
  Since<7> since_7;
  Bytes former_windows;  // See window/definition/replacement.h.
  Since<8> since_8;
  // How it joins each of `dimensions`. Empty if no join is closed on the right.
  std::vector<partition::JoinSides> join_sides;
  // Of the session that defined it, for printing SQL that means the same. Empty if they are not known.
  std::string zone;
  std::string date_style;
  Since<9> since_9;
  std::optional<uint32_t> time_column;  // Only in a view of rows: the one that shows the event time.
  Duration reach{};  // The `within` of its PREVIOUS, or of its source's. See partition/table/reach.h.
};

// A query with a name, which runs whenever it is read.
struct PlainView {
  // A relation as the query knew it. It may have been renamed since, or have gained columns.
  struct Source {
    uint32_t id = 0;
    std::string name;
    uint32_t columns = 0;
    Since<6> since_6;
    std::vector<std::string> column_names;  // Empty while none has been renamed or dropped.
  };

  uint32_t id = 0;
  std::string name;
  std::string sql;  // The whole CREATE VIEW.
  Schema columns;
  std::vector<Source> sources;
  std::string zone;
  std::string date_style;
  Since<3> since_3;
  std::vector<Author> authors;
  Since<7> since_7;
  uint32_t layout = 0;  // The newest of the program that defined it, or zero if that is not known.
  Since<8> since_8;
  // Where its text looked for names without a schema. Empty if it is from before schemas, and so are the keys
  // in `sources`.
  std::vector<std::string> search_path;
};

// A small table without event time, held whole by every node.
struct ReferenceTable {
  uint32_t id = 0;
  std::string name;
  Schema columns;
  std::vector<uint32_t> key;
  Batch rows;
  uint64_t version = 0;  // Raised by every change, except of its name.
  Since<3> since_3;
  // What counts against the limit. The memory of `rows` would not do: it depends on how a node came by them.
  std::optional<uint64_t> bytes;
  Since<6> since_6;
  ColumnRules rules;
};

inline constexpr std::string_view kPublic = "public";

// What PostgreSQL calls a schema. Its relations are those whose keys name it. See names.h and schemas.h.
struct SchemaDef {
  static constexpr uint8_t kUsage = bit(Right::kRead);
  static constexpr uint8_t kCreate = bit(Right::kWrite);
  // Of the schema public that a cluster begins with. No other id comes near it.
  static constexpr uint32_t kFirstPublicId = INT32_MAX;

  uint32_t id = 0;
  std::string name;
  uint8_t everybody = 0;  // The rights of PUBLIC.
};

// By column, counted from 1. That on the schema, table or view itself is under 0.
using Comments = std::map<uint32_t, std::string>;

// A Kafka subscription. See docs/internals/formats/catalog.md for its options.
struct SourceDef {
  // These two hold passwords as they were given, and never leave the nodes.
  static constexpr const char* kConnection = "connection";
  static constexpr const char* kPlainSecrets = "secrets";
  static constexpr const char* kEncryptedSecrets = "encrypted_secrets";
  // These two say where reading starts.
  static constexpr const char* kGroup = "group.id";
  static constexpr const char* kOffsetReset = "auto.offset.reset";

  // The offsets of a partition that go by one rule. See kafka/reader_passes.cpp.
  struct Pass {
    uint32_t rule = 0;
    int64_t first = 0;
    std::optional<int64_t> last;     // Nothing while it is open.
    std::optional<uint32_t> reader;  // Nothing if it was read before passes were kept.
    // A message that tells which log the offsets count in.
    std::optional<int64_t> witness;
    uint32_t fingerprint = 0;
    // Of the table, when it was closed.
    uint32_t columns = 0;
    std::optional<uint32_t> open_column;

    bool operator==(const Pass&) const = default;
  };
  using Passes = std::map<std::string, std::vector<Pass>>;  // By feed, and oldest first.
  using Rule = std::map<std::string, std::string>;
  using Rules = std::map<uint32_t, Rule>;
  using Terms = std::map<uint32_t, uint64_t>;  // By reader: a term of the group whose leader runs it.

  // It lasts from enabling the subscription until each reader has closed its passes. Meanwhile all offsets
  // after the closed passes go by the present rule, whether or not an open pass says so.
  struct Reading {
    uint64_t number = 0;  // The version of the catalog that began it.
    // The readers that have yet to finish. A leader had been elected in each one's term before it began, so
    // the reader that runs in that term has had no predecessor. Zero if no such term is known.
    Terms unfinished;
    Rule rule;  // Only in a dropped subscription, which has no options to tell.
  };

  uint32_t id = 0;
  std::string name;
  uint32_t table = 0;
  std::map<std::string, std::string> options;
  Since<3> since_3;
  std::set<std::string> bookmarked;        // The feeds of the partitions that have had an offset committed.
  std::map<uint32_t, std::string> losses;  // The last that each reader has met.
  Since<6> since_6;
  // Offsets, by feed: of the first message that was set aside as invalid, and from which to read again.
  std::map<std::string, int64_t> first_invalid;
  std::map<std::string, int64_t> rewinds;
  Since<7> since_7;
  Passes passes;
  Rules rules;
  Since<8> since_8;
  Reading reading;
};

inline constexpr std::string_view kAsideSuffix = "_aside";
inline constexpr size_t kSqlNameBytesMax = 63;

// A definition that has not changed keeps its address from one State to the next, except after a node has
// been far behind.
template <class Def>
using ByName = std::map<std::string, std::shared_ptr<const Def>, std::less<>>;

template <class Def>
void put(ByName<Def>& defs, Def def) {
  const std::string name = def.name;
  defs[name] = std::make_shared<const Def>(std::move(def));
}

// Null if there is none.
template <class Def>
std::shared_ptr<const Def> find(const ByName<Def>& defs, std::string_view name) {
  const auto found = defs.find(name);
  return found == defs.end() ? nullptr : found->second;
}

template <class Def>
std::shared_ptr<const Def> find(const ByName<Def>& defs, uint32_t id) {
  for (const auto& [name, def] : defs) {
    if (def->id == id) return def;
  }
  return nullptr;
}

// Just public, which everybody may use.
ByName<SchemaDef> first_schemas();

// As a ByName, and stored as one. There may be many thousands, so neither a copy nor a change nor a search
// visits them all.
class Views {
 public:
  using Ptr = std::shared_ptr<const ViewDef>;

  static Views decode(Reader& in);

  auto begin() const { return by_name_.begin(); }
  auto end() const { return by_name_.end(); }
  size_t size() const { return by_name_.size(); }
  bool empty() const { return size() == 0; }
  bool contains(std::string_view name) const { return find(name) != nullptr; }
  Ptr at(std::string_view name) const;
  // These give null if there is none.
  Ptr find(std::string_view name) const;
  Ptr find(uint32_t id) const;
  bool has_any_of(uint32_t table) const;
  // Those that the table's views join.
  std::set<uint32_t> dimensions_of(uint32_t table) const;
  std::map<uint32_t, partition::JoinSides> joins_of(uint32_t table) const;
  uint64_t plan_bytes() const { return plan_bytes_; }
  // Their names, SQL and columns, as catalog/model/room.h counts them.
  uint64_t text_bytes() const { return text_bytes_; }

  // Calls `visit(old, present)` for each id whose definition is another, with null for none. It is quick if
  // one came from the other by a few changes.
  void for_each_change_since(const Views& before,
                             const std::function<void(const Ptr&, const Ptr&)>& visit) const;
  bool operator==(const Views& other) const;

  // In place of any with its name.
  void put(const Ptr& view) { put(view->name, view); }
  void put(const std::string& name, const Ptr& view);
  void erase(std::string_view name);

 private:
  PersistentMap<std::string, Ptr> by_name_;
  PersistentMap<uint32_t, Ptr> by_id_;
  PersistentMap<uint32_t, size_t> counts_;  // By table.
  // By table, dimension, and whether the join is closed on the right.
  PersistentMap<std::tuple<uint32_t, uint32_t, bool>, size_t> join_counts_;
  uint64_t plan_bytes_ = 0;
  uint64_t text_bytes_ = 0;
};

inline void put(Views& views, ViewDef def) { views.put(std::make_shared<const ViewDef>(std::move(def))); }
inline Views::Ptr find(const Views& views, std::string_view name) { return views.find(name); }
inline Views::Ptr find(const Views& views, uint32_t id) { return views.find(id); }

// Where the catalog went on without some of its replicas, and so perhaps without its last changes.
struct Loss {
  consensus::Term term = 0;  // The first of the catalog's group after it.
  // The ids that were skipped, since those changes may have drawn them.
  uint32_t first_id = 0;
  uint32_t end_id = 0;
  uint64_t last_version = 0;  // The last that was kept.

  bool operator==(const Loss&) const = default;
};

// Each `recover` begins a new incarnation of the cluster. Nodes of different ones exchange no data.
struct Incarnation {
  uint64_t id = 0;
  uint64_t from_version = 0;  // Of the catalog that it went on from.
  std::set<Address> survivors;
  bool is_chosen = false;  // Its nodes had stopped, so the operator knew of another history.
  // The upgrade inferred it from one node's copy, so a predecessor with a newer catalog knows better.
  bool is_inferred = false;

  bool operator==(const Incarnation&) const = default;
};

// Oldest first. Empty for a cluster as `init` made it.
using Incarnations = std::vector<Incarnation>;

// For each partition that may have lost records, the replicas whose logs show how far it had come.
using LostPartitions = std::map<partition::PartitionId, partition::Replicas>;

// Users have a space of names of their own.
struct Name {
  std::string text;
  bool is_user = false;

  auto operator<=>(const Name&) const = default;
};

// What a change that took names away still owes, since nodes that have not heard of it go by the old ones.
// See catalog/access/tombstones.h.
struct Tombstone {
  std::set<Name> names;
  std::vector<partition::TablePtr> dropped;
  std::set<partition::TableId> fenced;  // Those that remain, and whose epoch rose.
};

// What a restore must know of a table's erasures. See lsm/rows/receipts.h.
struct TableReceipts {
  partition::TableId table = 0;
  std::string name;
  Int128 erasure_secret = 0;
  Retired<std::set<std::string>, 8> beside;
  std::map<partition::PartitionId, Batch> by_partition;  // Those that have any.
  bool is_complete = true;
  Since<8> since_8;
  partition::Ancestry ancestry;
};

// The rules for time zones by which the views' results were last computed.
struct ZoneRules {
  static ZoneRules of_this_program();

  uint64_t id = 0;  // A format::zone_rules_id(), or zero if they are not known.
  std::shared_ptr<const std::vector<uint32_t>> digests;  // The format::zone_digests().
};

// What ALTER SYSTEM has set, by name. See single_sign_on.h.
using SystemSettings = std::map<std::string, std::string, std::less<>>;

// Immutable once shared, so any thread may read it. Tables, reference tables and views share one space of
// names, in which each is known by its key (see names.h). Ids start at 1 and are never reused.
struct State {
  uint64_t cluster = 0;  // Drawn at random by `init`. Zero until the node belongs to a cluster.
  uint64_t version = 0;  // Raised by every change.
  uint32_t next_id = 1;
  bool secured = false;         // This node has a secret, so it may be reachable from other machines.
  std::vector<NodeDef> nodes;   // In the order of joining.
  partition::Replicas keepers;  // The replicas of the catalog's own group.
  partition::Relocation keeper_history;
  ByName<partition::TableDef> tables;
  ByName<ReferenceTable> reference_tables;
  Views views;
  ByName<SourceDef> sources;
  ByName<User> users;
  Since<2> since_2;
  consensus::Lineages first_lineages;  // Of the nodes, when the cluster was formed. Empty before 0.3.0.
  ByName<PlainView> plain_views;
  Since<3> since_3;
  std::vector<Loss> losses;  // In order.
  Since<6> since_6;
  uint32_t layout = 0;                       // That the cluster writes. Zero for any before 6.
  std::map<uint64_t, Tombstone> tombstones;  // By the version of their change.
  std::string authority_salt;  // See runtime/tls.h. Empty in a cluster that was formed before 0.5.0.
  Incarnations incarnations;
  // These stay closed until the table's clock has logged their loss.
  std::map<partition::TableId, LostPartitions> closed;
  ZoneRules zone_rules;
  ByName<PublicationDef> publications;
  bool all_create_views = true;  // Everybody may create views in the schema public.
  Since<7> since_7;
  std::vector<std::shared_ptr<const TableReceipts>> dropped_receipts;  // In the order of the drops.
  // What their readers had noted, for a successor in the same group. Of their options only that is left.
  ByName<SourceDef> dropped_sources;
  Since<8> since_8;
  ByName<SchemaDef> schemas = first_schemas();
  std::map<uint32_t, std::shared_ptr<const Comments>> comments;  // By the id of a schema, table or view.
  std::set<std::string, std::less<>> unquoted_names;  // The keys that got quotes when schemas came.
  Since<9> since_9;
  std::map<uint32_t, std::shared_ptr<const RowSecurity>> row_security;  // By table or materialized view.
  SystemSettings settings;

  bool has_schemas() const { return layout >= 8; }
  // Whether it needs upgrade::converted(). New rules for time zones wait until all nodes have them.
  bool needs_conversion() const;
  // The newest that all nodes read.
  uint32_t common_layout() const;

  const NodeDef* find_node(const Address& address) const;
  // Of the nodes that have announced one.
  consensus::Lineages lineages() const;
  bool has_relation(std::string_view name) const;
  // Null unless it is one that users read and write.
  partition::TablePtr stream_table(std::string_view name) const;
  // Records set aside have no id of their own, and saved windows none that a statement may use.
  std::optional<uint32_t> id_of(std::string_view relation) const;
  std::optional<std::string> name_of(uint32_t relation) const;
  // All that a plain view reads, also through others. Empty for any other relation.
  std::set<uint32_t> relations_under(uint32_t relation) const;
  // The stream table whose records set aside have this name, if any.
  partition::TablePtr table_of_aside(std::string_view key) const;

  // Whether the node holds, or still holds, a replica of the catalog.
  bool is_keeper(const Address& address) const;
  // Of all groups, counting those that are leaving it.
  size_t replicas_on(const Address& address) const;

  // Otherwise everybody may do everything.
  bool requires_login() const { return secured || !users.empty(); }
  // Whether `user` has `right` on a table, reference table or view, or with kEveryRelation on the whole
  // cluster. A right on a table covers its views, and whoever may read all that a plain view reads may read
  // it. A right on a relation counts only with USAGE on its schema. The right to read may be restricted to
  // some rows: see row_security.h.
  bool allows(std::string_view user, Right right, uint32_t relation = kEveryRelation) const;
};

}  // namespace millrace::catalog
