#include "backup/command/known_erasures.h"

#include "catalog/replication/receipts.h"

namespace millrace::backup {
namespace {

using catalog::State;
using catalog::TableReceipts;
using partition::PartitionId;
using partition::TableId;

constexpr Duration kCollectTimeMax = 1min;

// Through any node that answers.
Task<TableReceipts> collect(const Session& session, const State& state, TableId table) {
  Result<TableReceipts> receipts;
  for (const catalog::NodeDef& node : state.nodes) {
    receipts = co_await session.rpc.call(node.address, catalog::CollectReceipts{table}, kCollectTimeMax);
    if (receipts) break;
  }
  co_return or_throw(std::move(receipts));
}

void pass_over(const std::string& backup, const Error& error, const Report& report) {
  if (!is_unreadable(error)) throw Error(error);
  report(fmt::format("Erasures that only backup {} knows of must be repeated, since {}", backup,
                     error.message()));
}

// For one table.
class Search {
 public:
  Search(partition::TablePtr table, const State& saved) : table_(std::move(table)), saved_(saved) {}

  TableId table() const { return table_->id; }

  // What it is in `state`, dropped or not. It keeps its id when it is renamed, and its name when it is
  // restored. After both, any table with its secret may be it, but for one that has been beside it.
  std::set<TableId> ids_in(const State& state) const {
    std::set<TableId> surely;
    std::set<TableId> perhaps;
    const auto note = [&](TableId id, const auto& other) {
      if (other.erasure_secret != table_->erasure_secret) return;
      const bool is_same =
          other.name == table_->name || (state.cluster == saved_.cluster && id == table_->id);
      if (is_same) {
        surely.insert(id);
      } else if (!other.beside.contains(table_->name) && !was_beside(state, id, other.name)) {
        perhaps.insert(id);
      }
    };
    for (const auto& [name, other] : state.tables) {
      if (!other->rollup && !other->valid_from && !other->is_restoring) note(other->id, *other);
    }
    const bool is_there = !surely.empty();
    for (const auto& dropped : state.dropped_receipts) note(dropped->table, *dropped);
    if (!is_there) surely.merge(perhaps);
    return surely;
  }

  void add(const State& state, const TableReceipts& receipts) {
    const Copy copy{
        state.cluster, receipts.table, {state.incarnations.empty() ? 0 : state.incarnations.back().id}};
    is_complete_[copy] |= receipts.is_complete;
    for (const auto& [partition, some] : receipts.by_partition) given_[{copy, partition}] = some;
  }

  void add_dropped(const State& state) {
    for (const std::set<TableId> ids = ids_in(state); const auto& dropped : state.dropped_receipts) {
      if (ids.contains(dropped->table)) add(state, *dropped);
    }
  }

  void add_files(const std::string& backup, const Contents& contents) {
    for (const TableId id : ids_in(contents.catalog)) {
      if (!contents.tables.contains(id)) continue;
      const SavedTable& table = contents.tables.at(id);
      for (PartitionId partition = 0; partition < table.partitions.size(); ++partition) {
        const SavedPartition& saved = table.partitions[partition];
        if (!saved.receipts) continue;
        files_[{{contents.catalog.cluster, id, table.losses}, partition}].emplace(
            saved.header.erasures.last_rule, std::pair(backup, *saved.receipts));
      }
    }
  }

  Task<KnownReceipts> finish(const Archive* archive, const Report& report) const {
    KnownReceipts known;
    for (const auto& [log, receipts] : given_) known.given.emplace(log.second, receipts);
    for (const auto& [log, versions] : files_) {
      if (const std::optional<StoredFile> file = co_await last_sound(*archive, versions, report))
        known.files.emplace(log.second, *file);
    }
    if (!std::ranges::all_of(std::views::values(is_complete_), std::identity())) {
      report(
          fmt::format("Erasures in {} since its last backup must be repeated, since the cluster could not "
                      "tell of them all",
                      table_->name));
    }
    co_return known;
  }

 private:
  // A cluster, the table's id there, and what sets its history apart, such as SavedTable::losses.
  using Copy = std::tuple<uint64_t, TableId, std::vector<uint64_t>>;
  using Log = std::pair<Copy, PartitionId>;
  // A log's receipts in each backup, by the position of their last. Each file has all that those before it
  // have.
  using Versions = std::multimap<lsm::Position, std::pair<std::string, StoredFile>>;

  // Whether the backup knows that table of `state` as another, such as a copy that was restored with --as.
  bool was_beside(const State& state, TableId id, const std::string& name) const {
    // Before layout 7, no table knows that of itself, and only its name tells.
    const partition::TablePtr namesake = catalog::find(saved_.tables, name);
    if (state.layout < 7 && namesake && namesake->erasure_secret == table_->erasure_secret) return true;
    return state.cluster == saved_.cluster && id < saved_.next_id;
  }

  static Task<std::optional<StoredFile>> last_sound(const Archive& archive, const Versions& versions,
                                                    const Report& report) {
    for (const auto& [backup, file] : versions | std::views::values | std::views::reverse) {
      try {
        co_await read_file(archive.runtime, archive.store, file);
        co_return file;
      } catch (const Error& error) {
        pass_over(backup, error, report);
      }
    }
    co_return std::nullopt;
  }

  partition::TablePtr table_;
  const State& saved_;
  std::map<Log, Versions> files_;
  std::map<Log, Batch> given_;
  std::map<Copy, bool> is_complete_;  // Of `given_`.
};

}  // namespace

// A backup that began earlier may have read a partition later, or before a loss. So it counts too, unless it
// is of another cluster: the table has then gone on beside that one's copy.
Task<std::map<TableId, KnownReceipts>> find_known_erasures(const Session& session, const Archive* archive,
                                                           std::string name, const State& saved,
                                                           std::vector<partition::TablePtr> tables) {
  std::vector<Search> searches;
  for (const partition::TablePtr& table : tables) {
    if (!table->rollup && !table->valid_from) searches.emplace_back(table, saved);
  }
  std::vector<std::string> backups;
  if (archive != nullptr) backups = co_await archive->names();
  for (bool is_later = false; const std::string& backup : backups) {
    try {
      const Contents contents = co_await archive->read_contents(co_await archive->read_manifest(backup));
      is_later |= backup == name;
      if (!is_later && contents.catalog.cluster != saved.cluster) continue;
      for (Search& search : searches) {
        search.add_dropped(contents.catalog);
        if (backup != name) search.add_files(backup, contents);
      }
    } catch (const Error& error) {
      pass_over(backup, error, session.report);
    }
  }
  const State present = co_await session.state();
  std::map<TableId, KnownReceipts> all;
  for (Search& search : searches) {
    search.add_dropped(present);
    for (const TableId id : search.ids_in(present)) {
      const partition::TablePtr table = catalog::find(present.tables, id);
      if (table) search.add(present, co_await collect(session, present, id));
    }
    all[search.table()] = co_await search.finish(archive, session.report);
  }
  co_return all;
}

}  // namespace millrace::backup
