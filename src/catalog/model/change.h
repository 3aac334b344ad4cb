// The ways in which the catalog changes. Each is checked against the state that it meets in the log, and
// fails with PostgreSQL's SQLSTATE, so IF [NOT] EXISTS is a matter of ignoring one code.
#pragma once

#include <functional>
#include <variant>

#include "catalog/model/incarnation.h"

namespace millrace::sqlstate {
inline constexpr std::string_view kDuplicateTable = "42P07";
inline constexpr std::string_view kDuplicateObject = "42710";
inline constexpr std::string_view kUndefinedObject = "42704";
inline constexpr std::string_view kUndefinedSchema = "3F000";
inline constexpr std::string_view kInvalidGrant = "0LP01";
inline constexpr std::string_view kInvalidView = "42P16";
inline constexpr std::string_view kHasDependents = "2BP01";
inline constexpr std::string_view kChangedMeanwhile = "40001";  // Read the state again, and repeat.
}  // namespace millrace::sqlstate

namespace millrace::catalog {

// The catalog fills in the id, and the placement unless it is given. `partitions` is zero for the default.
struct CreateTable {
  partition::TableDef table;
  uint32_t partitions = 0;
  Since<9> since_9;
  RowSecurity row_security;  // Of one that is restored, which must not be without it for a moment.
};

// `table` is an edited copy of the current definition, with its version and moves untouched.
struct AlterTable {
  partition::TableDef table;
  Since<3> since_3;
  // If it takes fields from the open column: the fingerprint() of each view that was found not to read them.
  // It fails if the table has any other.
  std::optional<std::set<std::string>> views_checked;
};

// Each stands for a view's query, whatever its name and id.
std::string fingerprint(const ViewDef& view);
std::string fingerprint(const PlainView& view);
// A plan names its dimensions by place. This also says in which place the view has `table`.
std::string fingerprint(const ViewDef& view, partition::TableId table);

// Changes nothing. It goes with a view that reads a table's open column, and fails unless that still takes
// the fields that it took when the view was defined.
struct ExpectOpenFields {
  partition::TableId table = 0;
  uint32_t columns = 0;
  std::optional<uint32_t> open_column;

  static ExpectOpenFields of(const partition::TableDef& table) {
    return {table.id, static_cast<uint32_t>(table.schema.size()), table.options.open_column};
  }
  bool operator==(const ExpectOpenFields&) const = default;
};

// These two change nothing, and keep DROP COLUMN and a new view from missing each other. This one goes with
// the drop, and fails if the table has any view but those that were found not to read the column.
struct ExpectViews {
  uint32_t table = 0;
  std::set<std::string> fingerprints;
};

// Goes with a view, and fails if more of the table's columns have been dropped than when it was defined.
struct ExpectColumns {
  uint32_t table = 0;
  uint32_t dropped = 0;
};

struct CreateReferenceTable {
  ReferenceTable table;
  Since<9> since_9;
  RowSecurity row_security;  // As in CreateTable.
};

// `table` is an edited copy of the current one, with its version untouched. Its name is ignored.
struct ReplaceReferenceTable {
  ReferenceTable table;
};

// Of either kind. With `cascade`, its views and sources go too.
struct DropTable {
  std::string name;
  bool cascade = false;
  Since<2> since_2;
  uint32_t id = 0;  // If given, the name must still be this table's.
  Since<7> since_7;
  std::optional<TableReceipts> receipts;  // The node that proposes it adds them.
};

struct CreateView {
  ViewDef view;
  Since<6> since_6;
  std::string source_fingerprint;  // Of the view that it was bound to, if it is stacked.
  Since<9> since_9;
  RowSecurity row_security;  // As in CreateTable.
};

// `view` has the id of the one that it replaces, whose table it must have and whose columns it must begin
// with.
struct ReplaceView {
  ViewDef view;
  Since<4> since_4;
  // It computes just what the plan with its plan_id() does, so all that goes by that id stays.
  bool keeps_results = false;
  Since<6> since_6;
  // As in CreateView. With `keeps_results` it is of the view itself, as the statement saw it.
  std::string source_fingerprint;
};

// Creates it; or if it has an id, replaces that view, whose columns it must begin with.
struct PutPlainView {
  PlainView view;
  Since<9> since_9;
  // The fingerprints of the views_read_with() it, which the statement has checked it against.
  std::optional<std::set<std::string>> views_checked;
};

// Drops the view's saved windows, if it has any.
struct ResetRetention {
  uint32_t view = 0;
};

// A table or view of any kind. Its new key may be in another schema.
struct RenameRelation {
  uint32_t id = 0;
  std::string name;
  Since<8> since_8;
  // It must still have this key. `name` repeats a part of it, and would undo another's change of that part.
  std::string old_name;
};

// Of either kind.
struct DropView {
  std::string name;
  Since<2> since_2;
  uint32_t id = 0;  // As in DropTable.
  bool cascade = false;
};

struct CreateSchema {
  std::string name;
  std::string owner;  // Empty if it is the cluster's.
  uint8_t everybody = 0;
};

// Changes what is given.
struct AlterSchema {
  uint32_t id = 0;
  std::optional<std::string> name;
  std::optional<std::string> owner;
  uint8_t granted_to_all = 0;
  uint8_t revoked_from_all = 0;
};

// It must be empty. CASCADE is a step for each of its relations, before this one.
struct DropSchema {
  uint32_t id = 0;
};

// On a schema, table or view. An empty one removes the comment.
struct SetComments {
  uint32_t id = 0;
  Comments comments;
};

// Of a table or materialized view. Changes what is given.
struct SetRowSecurity {
  uint32_t relation = 0;
  std::optional<bool> is_enabled;
  std::optional<bool> is_forced;
};

// Creates, alters, renames or drops one. It must still be as it was `before`.
struct ChangePolicy {
  uint32_t relation = 0;
  std::optional<Policy> before;
  std::optional<Policy> after;
};

struct CreateSource {
  SourceDef source;
  Since<8> since_8;
  SourceDef::Terms terms;  // For its reading.
};

struct DropSource {
  std::string name;
};

struct AlterSource {
  std::string name;
  std::map<std::string, std::string> options;  // Those that change.
  bool rewinds = false;                        // To the first invalid message of each partition.
  Since<8> since_8;
  SourceDef::Terms terms;  // For the reading that it begins, if it enables the subscription.
};

// Creates it; or if it has an id, it is an edited copy of the current one, with its version untouched.
struct PutPublication {
  PublicationDef publication;
};

struct DropPublication {
  std::string name;
};

// Adds to what a subscription's readers have found.
struct NoteReading {
  uint32_t source = 0;
  std::set<std::string> bookmarked;
  std::map<uint32_t, std::string> losses;
  Since<6> since_6;
  std::map<std::string, int64_t> first_invalid;
  std::map<std::string, int64_t> rewound;
  Since<7> since_7;
  SourceDef::Passes passes;  // In place of those feeds' own, which must still be `passes_before`.
  SourceDef::Passes passes_before;
  SourceDef::Rules rules;
  Since<8> since_8;
  std::map<uint32_t, uint64_t>
      finished;  // Readers, each with the number of the reading that it has finished.
};

// The first user gets kAdmin on everything, and the last with that right can neither lose it nor be dropped
// while other users remain.
struct CreateUser {
  User user;
};

// A new password revokes the user's tokens.
struct SetPassword {
  std::string user;
  Verifier verifier;
};

// LOGIN or NOLOGIN. Locking a user also revokes their tokens, and must leave an administrator who can log in.
struct SetLocked {
  std::vector<std::string> users;
  bool is_locked = false;
};

// Changes what is given. An empty name stands for PUBLIC, which has only `creates_views`.
struct AlterRole {
  std::string name;
  std::map<std::string, bool> memberships;  // The roles that it joins, or leaves.
  std::optional<bool> creates_views;
  std::optional<int32_t> connection_limit;  // Negative for none.
  bool resets_settings = false;
  std::map<std::string, std::optional<std::string>> settings;
  Since<9> since_9;
  std::optional<bool> bypasses_row_security;
};

// Sets them, or resets those that have no value.
struct AlterSystem {
  std::map<std::string, std::optional<std::string>> settings;
};

// Also forgets those of the user's tokens that have expired by `now`.
struct IssueToken {
  static constexpr size_t kTokensMax = 1000;  // For one user.

  std::string user;
  std::string stored_key;  // Of the password that was shown, which must still be the user's.
  std::string hash;
  Timestamp expiry;
  Timestamp now;
};

struct RevokeToken {
  std::string user;
  std::string hash;
};

struct DropUser {
  std::string name;
};

struct Grant {
  std::string user;
  std::vector<uint32_t> relations;  // Layout 1 has just one.
  uint8_t rights = 0;
  bool revoke = false;

  static Grant decode(Reader& in);
};

// Adds the node, or changes all but its state.
struct PutNode {
  NodeDef node;
};

// If the node's state is `only_from`, where that is given.
struct SetNodeState {
  Address node;
  NodeState state;
  std::optional<NodeState> only_from;
};

// Only 0.4.0 logged it. It marks nodes by a lineage, which the upgrade converts.
struct GiveUpNodes {
  static constexpr consensus::Lineage kMark = UINT64_MAX;

  std::set<Address> nodes;
};

// Logs a plan that its survivors have activated, unless that has been done. Its nodes are given up, its
// groups are held by their voters, and its partitions are closed.
struct BeginIncarnation {
  RecoveryPlan plan;
};

// Once the loss of the partitions that this incarnation closed has been logged.
struct OpenTable {
  partition::TableId table = 0;
  uint64_t incarnation = 0;
};

// Has the cluster write `layout`. Every node must have announced that it reads it.
struct FinalizeUpgrade {
  uint32_t layout = 0;
};

// Gives subscriptions and publications the same passwords under another secret. Since layout 8.
struct RenewPasswords {
  std::map<std::string, std::string> encrypted;  // The new bytes, by the old. Any that are gone are left out.
};

// It must hold no replica.
struct RemoveNode {
  Address node;
};

// Stands for the catalog's own group, as its partition 0.
inline constexpr partition::TableId kKeepers = 0;

using Placements = std::map<partition::PartitionId, partition::Replicas>;

// Gives groups new replicas. The old ones are kept as leaving.
struct Relocate {
  partition::TableId table;
  Placements placements;
};

// Lets the leaving replicas go, in groups that have reached these placements and still have them.
struct Release {
  partition::TableId table;
  Placements placements;
  Since<2> since_2;
  std::map<partition::PartitionId, consensus::EntryId> floors;
  Since<5> since_5;
  Retired<std::map<partition::PartitionId, consensus::Term>, 6> last_losses;
};

// Raises the number of shards of a table's views to `count`, a power of two, unless it is that high already.
struct AddShards {
  partition::TableId table;
  uint32_t count;
};

// Users that exist already stay as they are, but for `regained`.
struct AddUsers {
  // What a user, if they are still the same, had on relations and schemas that have been restored.
  struct Regained {
    Author user;
    std::map<uint32_t, uint8_t> rights;
  };

  std::vector<User> users;
  Since<6> since_6;
  bool all_create_views = true;  // As in State. It can only take that away.
  Since<9> since_9;
  SystemSettings settings;  // Taken only by a cluster that has none.
  std::vector<Regained> regained;
};

// By their versions. Those that are gone already are passed over.
struct ClearTombstones {
  std::set<uint64_t> versions;
};

// What a transaction can do. Stored by position: add new kinds at the end.
using Step =
    std::variant<CreateTable, AlterTable, CreateReferenceTable, ReplaceReferenceTable, DropTable, CreateView,
                 DropView, CreateSource, DropSource, CreateUser, SetPassword, DropUser, Grant, PutPlainView,
                 RenameRelation, ReplaceView, ExpectOpenFields, ResetRetention, SetLocked, AlterSource,
                 PutPublication, DropPublication, AlterRole, CreateSchema, AlterSchema, DropSchema,
                 SetComments, SetRowSecurity, ChangePolicy, AlterSystem, ExpectViews, ExpectColumns>;

// A transaction cannot know the ids that it will be given. So its steps call the first thing that they create
// by this number, the second by the next, and so on.
inline constexpr uint32_t kFirstDraftId = uint32_t{1} << 31;
constexpr bool is_draft_id(uint32_t id) { return id >= kFirstDraftId; }

// Of the next thing that is created in a transaction which sees `state`.
inline uint32_t next_draft_id(const State& state) { return std::max(state.next_id, kFirstDraftId); }

// Visits the ids by which a step refers to relations and schemas.
void for_each_id(Step& step, const std::function<void(uint32_t&)>& visit);

// The rights that a user has relied on, by the id of a relation or kEveryRelation.
struct Authority {
  Author actor;
  std::set<std::pair<uint32_t, Right>> rights;
};

// All of the steps, in order and as one version, or none. They must keep the catalog within its limits.
struct Together {
  std::vector<Step> steps;
  Since<3> since_3;
  std::optional<Authority> authority;  // Which must hold before the first step.
  std::map<uint32_t, uint64_t> sizes;  // For the reference tables that have no `bytes`.
  Since<4> since_4;
  std::optional<uint64_t>
      memory_bytes;  // The proposing node's, which limits the plans of materialized views.
  Since<9> since_9;
  // If it has CASCADE: the ids of all that it may drop, of which the audit log has been told.
  std::optional<std::set<uint32_t>> may_drop;
};

// Stored by position: add new kinds at the end.
using Change = std::variant<CreateTable, AlterTable, CreateReferenceTable, ReplaceReferenceTable, DropTable,
                            CreateView, DropView, CreateSource, DropSource, CreateUser, SetPassword, DropUser,
                            Grant, PutNode, SetNodeState, RemoveNode, Relocate, Release, AddUsers, Together,
                            AddShards, PutPlainView, NoteReading, GiveUpNodes, ClearTombstones, SetLocked,
                            IssueToken, RevokeToken, BeginIncarnation, OpenTable, FinalizeUpgrade, AlterRole,
                            RenewPasswords, CreateSchema, AlterSchema, SetComments>;

// The change itself, or those of its steps, if of this kind.
template <class Kind>
std::vector<const Kind*> steps_of_kind(const Change& change) {
  if constexpr (std::is_constructible_v<Change, Kind>) {
    if (const auto* alone = std::get_if<Kind>(&change)) return {alone};
  }
  std::vector<const Kind*> found;
  if (const auto* together = std::get_if<Together>(&change)) {
    for (const Step& step : together->steps) {
      if (const auto* held = std::get_if<Kind>(&step)) found.push_back(held);
    }
  }
  return found;
}

// For a table that has no TableDef::erasure_secret. It follows from what the nodes have drawn at random.
Int128 erasure_secret_for(const State& state, partition::TableId table);

// Places the tables that `change` creates on some of `nodes`. `next_id` is the state's.
Result<> place_new_tables(const std::vector<NodeDef>& nodes, uint32_t next_id, Change& change);

// Takes `state` from layout 6 or later to `layout`, and fills in what the layouts between have added.
// Deterministic.
void raise_layout(State& state, uint32_t layout);

// The state after `change`, by the rules of the release that logged it in `layout`. Deterministic.
Result<State> changed(State state, const Change& change, uint32_t layout = kUnmarkedLayout);

}  // namespace millrace::catalog
