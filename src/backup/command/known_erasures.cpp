#include "backup/command/known_erasures.h"

#include <fmt/ranges.h>

#include "backup/command/kinship.h"
#include "catalog/replication/receipts.h"
#include "lsm/rows/erasures.h"

namespace millrace::backup {
namespace {

using catalog::State;
using catalog::TableReceipts;
using partition::PartitionId;
using partition::TableId;

constexpr std::string_view kNeedsOperator = "55000";
constexpr uint32_t kLayoutOfDroppedReceipts = 7;
constexpr Duration kCollectTimeMax = 1min;
constexpr Duration kPatience = 30s;  // For partitions that do not answer.
constexpr Duration kRetryPause = 200ms;

// Through any node that answers.
Task<Result<TableReceipts>> collect(const Session& session, const State& state, TableId table) {
  Result<TableReceipts> receipts;
  for (const catalog::NodeDef& node : state.nodes) {
    receipts = co_await session.rpc.call(node.address, catalog::CollectReceipts{table}, kCollectTimeMax);
    if (receipts) break;
  }
  co_return receipts;
}

// A table as one cluster had it, between two recoveries. Its receipts only grow meanwhile.
struct History {
  static History of(const State& state, TableId table) {
    return {state.cluster, table, state.incarnations.empty() ? 0 : state.incarnations.back().id};
  }

  uint64_t cluster = 0;
  TableId table = 0;
  uint64_t incarnation = 0;

  auto operator<=>(const History&) const = default;
};

// Where the receipts of some tables are to be had.
class Sources {
 public:
  void add(const State& state, const TableReceipts& receipts, bool was_dropped) {
    Given& given = given_[History::of(state, receipts.table)];
    for (const auto& [partition, some] : receipts.by_partition) given.by_partition[partition] = some;
    given.is_complete |= receipts.is_complete;
    given.name = receipts.name;
    given.was_dropped = was_dropped;
  }

  void add(const std::string& backup, const Contents& contents, TableId id) {
    const SavedTable& table = contents.tables.at(id);
    for (PartitionId partition = 0; partition < table.partitions.size(); ++partition) {
      const SavedPartition& saved = table.partitions[partition];
      if (!saved.receipts) continue;
      files_[{History::of(contents.catalog, id), table.losses, partition}].emplace(
          saved.header.erasures.last_rule, std::pair(backup, *saved.receipts));
    }
  }

  // Adds to `known` what can be read, and to `gaps` why that is not all. What `judged` lacks too is no gap.
  Task<> read(const Archive* archive, const Sources& judged, KnownReceipts& known,
              std::vector<Error>& gaps) const {
    for (const auto& [history, given] : given_) {
      known.given.insert(given.by_partition.begin(), given.by_partition.end());
      if (given.is_complete || judged.given_.contains(history)) continue;
      gaps.push_back(given.was_dropped
                         ? Error(kNeedsOperator,
                                 "the cluster could not keep all those of {} when it was dropped", given.name)
                         : Error(sqlstate::kUnavailable, "some partitions of {} do not answer", given.name));
    }
    for (const auto& [log, versions] : files_) {
      const auto given = given_.find(log.history);
      const bool is_superseded = given != given_.end() && given->second.is_complete;
      std::optional<Error> damage;
      for (const auto& [backup, file] : versions | std::views::values | std::views::reverse) {
        try {
          co_await read_file(archive->runtime, archive->store, file);
          known.files.emplace(log.partition, file);
          break;
        } catch (const Error& error) {
          if (!is_unreadable(error)) throw;
          if (!damage) damage = Error(error.code(), "in backup {}, {}", backup, error.message());
        }
      }
      if (damage && !is_superseded) gaps.push_back(*damage);
    }
  }

 private:
  // By a catalog, or by the table's partitions.
  struct Given {
    std::string name;
    std::map<PartitionId, Batch> by_partition;
    bool is_complete = false;
    bool was_dropped = false;
  };

  struct Log {
    History history;
    std::vector<uint64_t> losses;  // As in SavedTable.
    PartitionId partition = 0;

    auto operator<=>(const Log&) const = default;
  };

  // A log's receipts in each backup, by the position of their last. Each file has all that those before it
  // have.
  using Versions = std::multimap<lsm::Position, std::pair<std::string, StoredFile>>;

  std::map<Log, Versions> files_;
  std::map<History, Given> given_;
};

// For one table.
class Search {
 public:
  Search(const Archive* archive, const RestoreOptions& options, const partition::TableDef& table,
         const State& saved)
      : archive_(archive),
        options_(options),
        table_(table),
        saved_(saved),
        ancestry_(ancestry_of(saved.cluster, table.id, table.ancestry)),
        would_keep_receipts_(saved.layout >= kLayoutOfDroppedReceipts) {}

  const partition::TableDef& table() const { return table_; }

  void add_dropped(const State& state) {
    for (const auto& dropped : state.dropped_receipts) {
      if (Sources* sources = sources_for(state, dropped->table, *dropped))
        sources->add(state, *dropped, true);
    }
    if (state.cluster != saved_.cluster || state.version < saved_.version) return;
    const bool exists = catalog::find(state.tables, table_.id) != nullptr;
    const auto is_own = [&](const auto& dropped) { return dropped->table == table_.id; };
    is_dropped_ |= !exists;
    would_keep_receipts_ |= exists ? state.layout >= kLayoutOfDroppedReceipts
                                   : std::ranges::any_of(state.dropped_receipts, is_own);
  }

  void add_files(const std::string& backup, const Contents& contents) {
    for (const auto& [name, other] : contents.catalog.tables) {
      if (!catalog::keeps_receipts(*other)) continue;
      if (Sources* sources = sources_for(contents.catalog, other->id, *other))
        sources->add(backup, contents, other->id);
    }
  }

  // The backup that is restored shows the table as it was after all the erasures that it knows of, be they
  // the table's own or a copy's.
  void add_restored(const Contents& contents) {
    for (const auto& [name, other] : contents.catalog.tables) {
      if (catalog::keeps_receipts(*other) && other->erasure_secret == table_.erasure_secret)
        judged_.add(options_.backup, contents, other->id);
    }
    for (const auto& dropped : contents.catalog.dropped_receipts) {
      if (dropped->erasure_secret == table_.erasure_secret) judged_.add(contents.catalog, *dropped, true);
    }
  }

  // False if a partition has not answered.
  Task<bool> ask_cluster(const Session& session, const State& state) {
    add_dropped(state);
    bool has_all = true;
    for (const auto& [name, other] : state.tables) {
      Sources* sources = catalog::keeps_receipts(*other) ? sources_for(state, other->id, *other) : nullptr;
      if (sources == nullptr) continue;
      const TableReceipts receipts =
          (co_await collect(session, state, other->id))
              .value_or(TableReceipts{.table = other->id, .name = name, .is_complete = false});
      sources->add(state, receipts, false);
      has_all &= receipts.is_complete;
    }
    co_return has_all;
  }

  // `began_at` is the restored backup's.
  Task<KnownReceipts> finish(Timestamp began_at, std::vector<Error>& gaps) const {
    KnownReceipts known;
    co_await own_.read(archive_, judged_, known, gaps);
    if (is_dropped_ && !would_keep_receipts_) {
      gaps.push_back(Error(kNeedsOperator,
                           "{} has been dropped, perhaps by release 0.5.0, which kept none of them",
                           table_.name));
    }
    for (const auto& [identity, copy] : copies_) {
      KnownReceipts of_copy;
      const size_t known_gaps = gaps.size();
      co_await copy.sources.read(archive_, judged_, options_.applies_erasures_of_copies ? known : of_copy,
                                 gaps);
      for (Error& gap : std::span(gaps).subspan(known_gaps)) {
        gap = Error(gap.code(), "{} (it is only a copy, which --erasures-of-copies=ignore leaves out)",
                    gap.message());
      }
      if (!co_await erases_more(of_copy, known, began_at)) continue;
      throw Error(
          kNeedsOperator,
          R"(keys were erased from "{0}", a copy, an original or an earlier restore of "{1}", and not from that table itself, )"
          R"(so nothing was restored: add --erasures-of-copies=apply if it had taken the table's place, )"
          "and otherwise --erasures-of-copies=ignore",
          copy.name, table_.name);
    }
    co_return known;
  }

 private:
  struct Copy {
    std::string name;  // The latest that it is known by.
    Sources sources;
  };

  // Null if the erasures of that table, or of those receipts, are of no concern.
  Sources* sources_for(const State& state, TableId id, const auto& other) {
    if (other.erasure_secret != table_.erasure_secret) return nullptr;
    const partition::Ancestry ancestry = ancestry_of(state.cluster, id, other.ancestry);
    if (ancestry.identity == ancestry_.identity) return &own_;
    // Restores have made both from one table. However they descend from it, either may have taken the other's
    // place, which only the operator knows.
    if (options_.applies_erasures_of_copies == false) return nullptr;
    Copy& copy = copies_[ancestry.identity];
    copy.name = other.name;
    return &copy.sources;
  }

  // Notes for each erased key's digest the time before which its rows are gone. An erasure without `before`
  // that was made since `whole_from` takes them all.
  Task<> note_ends(const KnownReceipts& receipts, PartitionId partition, Timestamp whole_from,
                   std::map<Int128, Timestamp>& ends) const {
    const auto note = [&](const Batch& some) {
      for (size_t row = 0; row < some.rows; ++row) {
        const lsm::RuleTerms terms = lsm::RuleTerms::of(some, row);
        if (terms.times.begin > kBeginningOfTime) continue;
        Timestamp& end = ends.try_emplace(some.columns[0].as<Int128>()[row], kBeginningOfTime).first->second;
        end = std::max(end, terms.is_whole() && terms.made_at >= whole_from ? kEndOfTime : terms.times.end);
      }
    };
    for (auto [next, last] = receipts.given.equal_range(partition); next != last; ++next) note(next->second);
    for (auto [next, last] = receipts.files.equal_range(partition); next != last; ++next)
      note(co_await archive_->read<Batch>(next->second));
  }

  // Whether a copy's receipts cover rows that neither the table's own nor the restored backup's do.
  Task<bool> erases_more(const KnownReceipts& of_copy, const KnownReceipts& own, Timestamp began_at) const {
    if (of_copy.files.empty() && of_copy.given.empty()) co_return false;
    KnownReceipts judged;
    std::vector<Error> harmless;  // Without those receipts, the operator is only asked more often.
    co_await judged_.read(archive_, judged_, judged, harmless);
    for (const PartitionId partition : table_.partition_ids()) {
      std::map<Int128, Timestamp> theirs;
      std::map<Int128, Timestamp> ours;
      co_await note_ends(of_copy, partition, kEndOfTime, theirs);
      co_await note_ends(own, partition, began_at, ours);
      co_await note_ends(judged, partition, kEndOfTime, ours);
      for (const auto& [digest, end] : theirs) {
        if (!ours.contains(digest) || ours.at(digest) < end) co_return true;
      }
    }
    co_return false;
  }

  const Archive* archive_;
  const RestoreOptions& options_;
  const partition::TableDef& table_;
  const State& saved_;  // The restored backup's catalog.
  partition::Ancestry ancestry_;
  // A drop that leaves no receipts shows that there were none, but only if it would have kept them.
  bool would_keep_receipts_;
  bool is_dropped_ = false;
  Sources own_;
  Sources judged_;
  std::map<uint64_t, Copy> copies_;  // By identity.
};

// A backup that began earlier may have read a partition later, or before a loss. So it counts too, unless it
// is of another cluster: the table has then gone on beside that one's copy.
Task<> search_location(const Archive& archive, const std::string& restored, const State& saved,
                       std::span<Search> searches, std::vector<Error>& gaps) {
  for (bool is_later = false; const std::string& backup : co_await archive.names()) {
    is_later |= backup == restored;
    std::optional<Error> damage;
    try {
      const Contents contents = co_await archive.read_contents(co_await archive.read_manifest(backup));
      if (!is_later && contents.catalog.cluster != saved.cluster) continue;
      for (Search& search : searches) {
        search.add_dropped(contents.catalog);
        if (backup != restored) search.add_files(backup, contents);
      }
    } catch (const Error& error) {
      if (!is_unreadable(error)) throw;
      damage = error;
    }
    // Short of a loss, the restored backup has every erasure that an earlier one was bound to have.
    if (!damage || (!is_later && saved.incarnations.empty())) continue;
    if (std::ranges::count(co_await archive.names(), backup) == 0)
      throw Error(sqlstate::kChangedMeanwhile, "backup {} has been removed", backup);
    const Error gap(damage->code(), "backup {} may know of some, but {}", backup, damage->message());
    gaps.push_back(gap);
  }
}

Task<> search_cluster(const Session& session, std::span<Search> searches, Duration patience) {
  const Instant deadline = session.runtime().now() + patience;
  State state = co_await session.state();
  for (Search& search : searches) {
    for (bool has_told = false; !co_await search.ask_cluster(session, state);) {
      if (session.runtime().now() >= deadline) break;
      if (!std::exchange(has_told, true))
        session.report(
            fmt::format("Waiting for the cluster to tell of the erasures in {}", search.table().name));
      co_await sleep(session.runtime(), kRetryPause);
      state = co_await session.state();
    }
  }
}

}  // namespace

Task<std::map<TableId, KnownReceipts>> find_known_erasures(const Session& session, const Archive* archive,
                                                           const RestoreOptions& options,
                                                           const Contents& contents, Timestamp began_at,
                                                           std::vector<partition::TablePtr> tables) {
  std::vector<Search> searches;
  for (const partition::TablePtr& table : tables) {
    if (catalog::keeps_receipts(*table))
      searches.emplace_back(archive, options, *table, contents.catalog).add_restored(contents);
  }
  std::vector<Error> gaps;
  if (archive != nullptr && !searches.empty())
    co_await search_location(*archive, options.backup, contents.catalog, searches, gaps);
  co_await search_cluster(session, searches, options.accepts_missing_erasures ? 0s : kPatience);
  std::map<TableId, KnownReceipts> all;
  for (const Search& search : searches) all[search.table().id] = co_await search.finish(began_at, gaps);

  for (const Error& gap : gaps) {
    if (!options.accepts_missing_erasures) {
      throw Error(
          gap.code(),
          "the restore cannot learn all erasures: {}; nothing was restored, since erased keys could come "
          "back. If that cannot be mended, add --accept-missing-erasures, and then erase them again",
          gap.message());
    }
    session.report(fmt::format("Some erasures may have to be repeated: {}", gap.message()));
  }
  co_return all;
}

}  // namespace millrace::backup
