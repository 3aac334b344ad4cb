#include <spdlog/spdlog.h>

#include "backup/archive/lease.h"
#include "backup/command/dispatcher.h"
#include "backup/node/status.h"
#include "catalog/model/stacked_views.h"
#include "column/dropped.h"
#include "partition/clock/client.h"
#include "partition/routing/protocol.h"
#include "window/definition/context.h"
#include "window/read/lost_windows.h"
#include "window/read/sources.h"

namespace millrace::backup {
namespace {

using partition::PartitionId;
using partition::Redirects;

constexpr Duration kLeaderPatience = 10s;
constexpr Duration kSealPatience = 2s;
constexpr Duration kDropCheckPeriod = 1s;
constexpr Duration kReportPatience = 5s;
constexpr int kTriesMax = 3;
constexpr int kStartsMax = 3;

bool is_dropped(const partition::TableDef& table, const catalog::State& state) {
  return table.id < state.next_id && !catalog::find(state.tables, table.id);
}

// Leaving it out would give a catalog that never was, without what may have taken its place.
Error dropped(const partition::TableDef& table) {
  return {sqlstate::kChangedMeanwhile, "table {} has been dropped", table.name};
}

// What the tables of one backup share.
struct Saving {
  const Session& session;
  BackupStatus& status;
  Dispatcher dispatcher;
  Contents contents;
  std::map<partition::TableId, SavedTable> previous;
  uint64_t written_bytes = 0;
};

class TableSaver {
 public:
  // `placed` is the same table, by a catalog that may be newer.
  TableSaver(Saving& saving, partition::TablePtr table, const partition::TablePtr& placed)
      : saving_(saving),
        catalog_(saving.contents.catalog),
        table_(std::move(table)),
        router_(saving.session.rpc, [placed](auto) { return placed; }) {}

  Task<SavedTable> run() {
    co_await read_clock();
    // A partition on full disks logs no seal, and the backup then takes the last that it did.
    co_await partition::await_level(router_, table_->id, {.sealed_through = marks_.seal()}, kSealPatience);
    saved_.partitions.resize(table_->partitions.size());
    co_await for_each_index(router_.runtime(), saved_.partitions.size(),
                            kPartitionsPerNode * catalog_.nodes.size(),
                            [this](PartitionId partition) { return save_partition(partition); });
    for (SavedPartition& partition : saved_.partitions) take_marks(partition.header);
    co_await find_lost_windows();
    co_return saved_;
  }

 private:
  Task<> read_clock() {
    const partition::ClockReading clock = co_await partition::read_clock(router_, table_->id);
    marks_ = clock.marks;
    const partition::RestatementLog& restatements = marks_.restatements;
    saved_ = {.watermark = marks_.watermark,
              .sealing = marks_.sealing,
              .absences = marks_.absences,
              .changes = restatements.changes,
              .kept_for_dropped_view = clock.kept_for_dropped_view,
              .losses = {catalog_.incarnations.empty() ? 0 : catalog_.incarnations.back().id,
                         restatements.resumed_in(),
                         restatements.losses.empty() ? 0 : restatements.losses.back().number}};
    if (clock.confirmed_time < clock.time.earliest - 1min) saved_.confirmed_time = clock.confirmed_time;
    for (const auto& view : std::views::values(catalog_.views)) {
      if (const partition::RollupMark* rollup = marks_.rollups.of_view(view->plan_id()))
        saved_.saved_from[rollup->saved_in] = rollup->from;
    }
    for (const partition::FeedStatus& feed : co_await partition::list_feeds(router_, table_->id)) {
      if (feed.state == "open" && !feed.is_leased) saved_.open_feeds.push_back(feed.feed);
    }
  }

  // The partition was read after the clock, and may be ahead of it or behind.
  void take_marks(partition::PartitionState& header) {
    if (header.seal < marks_.seal())
      saved_.watermark =
          header.seal == kBeginningOfTime ? std::nullopt : std::min(saved_.watermark, {header.seal});
    saved_.cutoff = std::max(saved_.cutoff, header.shown_from());
    const uint32_t done = marks_.restatements_done();
    saved_.changes.add(done + 1, std::exchange(header.changes, {}).after(done),
                       partition::RestatementLog::kLimits);
  }

  // Their savers mark them only later, and on a lone survivor not at all.
  Task<> find_lost_windows() {
    for (const auto& view : std::views::values(catalog_.views)) {
      const partition::RollupMark* rollup = marks_.rollups.of_view(view->plan_id());
      partition::TablePtr saved_in =
          rollup != nullptr ? catalog::find(catalog_.tables, rollup->saved_in) : nullptr;
      if (!saved_in || !window::lacks_loss(rollup->saved, marks_)) continue;
      partition::Router router(router_.rpc(), [saved_in](auto) { return saved_in; });
      const TimeRange lost = co_await window::find_lost_windows(router, window::window_of(view->plan),
                                                                *rollup, view->whole_from(saved_.cutoff));
      if (!window::is_empty(lost)) saved_.lost[saved_in->id] = lost;
    }
  }

  // A failure far into a large partition comes after scatter() has run out of patience, hence the tries.
  Task<> save_partition(PartitionId partition) {
    std::string damage;
    const auto attempt = [&](Address node, auto) -> Task<Result<Redirects>> {
      Result<Redirects> left = co_await copy_from(std::move(node), partition);
      if (!left) co_await check_not_dropped();
      if (left || left.error().is(sqlstate::kUnavailable)) co_return left;
      damage = fmt::format(" ({})", left.error().message());
      co_return std::unexpected(window::for_caller(left.error()));
    };
    for (int tries = 0; tries < kTriesMax; ++tries) {
      if (!(co_await scatter(router_, table_->id, {partition}, kLeaderPatience, attempt)).empty()) continue;
      ++saving_.status.partitions_saved;
      co_return;
    }
    throw Error(sqlstate::kUnavailable, "{}{}", unreachable(*table_, {&partition, 1}).message(), damage);
  }

  // Its nodes say only that they do not know it, as if they were behind.
  Task<> check_not_dropped() {
    const Instant now = router_.runtime().now();
    if (now < next_check_at_) co_return;
    next_check_at_ = now + kDropCheckPeriod;
    const auto present =
        co_await catalog::fetch_state(router_.rpc(), saving_.session.seeds, kDropCheckPeriod);
    for (const partition::TablePtr& table : with_colocated()) {
      if (present && is_dropped(*table, *present)) throw dropped(*table);
    }
  }

  std::vector<partition::TablePtr> with_colocated() const {
    std::vector tables{table_};
    for (const auto& [name, table] : catalog_.tables) {
      if (table->colocate_with == table_->id) tables.push_back(table);
    }
    return tables;
  }

  Task<Result<Redirects>> copy_from(Address node, PartitionId partition) {
    SavePartition request{.cluster = catalog_.cluster, .table = table_->id, .partition = partition};
    for (const partition::TablePtr& table : with_colocated())
      request.columns[table->id] = table->schema.size();
    const auto previous = saving_.previous.find(table_->id);
    if (previous != saving_.previous.end() && previous->second.losses == saved_.losses &&
        partition < previous->second.partitions.size())
      request.previous = previous->second.partitions[partition];
    const Result<SavePartition::Reply> reply = co_await saving_.dispatcher.call(node, request);
    if (!reply) co_return std::unexpected(reply.error());
    saved_.partitions[partition] = reply->saved;
    saving_.written_bytes += reply->written_bytes;
    saving_.status.written_bytes += reply->written_bytes;
    co_return reply->redirected;
  }

  Saving& saving_;
  const catalog::State& catalog_;
  partition::TablePtr table_;
  partition::Router router_;
  partition::ClockState marks_;
  SavedTable saved_;
  Instant next_check_at_;
};

// Nodes tell of a move, but not once all that held a partition are gone.
Task<SavedTable> save_table(Saving& saving, partition::TablePtr table) {
  const uint64_t saved_before = saving.status.partitions_saved;
  for (partition::TablePtr placed = table;; saving.status.partitions_saved = saved_before) {
    std::optional<Error> failure;
    try {
      TableSaver saver(saving, table, placed);
      co_return co_await saver.run();
    } catch (const Error& error) {
      failure = error;
    }
    const Result<catalog::State> present =
        co_await catalog::fetch_state(saving.session.rpc, saving.session.seeds);
    const partition::TablePtr moved = present ? catalog::find(present->tables, table->id) : nullptr;
    if (present && is_dropped(*table, *present)) throw dropped(*table);
    if (!failure->is(sqlstate::kUnavailable) || !moved || moved->version <= placed->version ||
        moved->partitions == placed->partitions)
      throw Error(*failure);
    placed = moved;
  }
}

// What an unfinished restore has made must not come back as if it were whole.
catalog::State without_unfinished(catalog::State state, const Report& report) {
  for (const auto& [name, table] : auto(state.tables)) {
    if (!table->is_restoring || table->rollup || !state.tables.contains(name)) continue;
    state = or_throw(catalog::changed(std::move(state), catalog::DropTable{name, true}));
    report(fmt::format("Table {} is left out, since it is being restored", name));
  }
  return state;
}

// Of the cluster's last backup. They only save work, so it does no harm if that is damaged or has just gone.
Task<std::map<partition::TableId, SavedTable>> previous_tables(const Archive& archive, uint64_t cluster) {
  const std::vector<std::string> names = co_await archive.names();
  for (const std::string& name : std::views::reverse(names)) {
    try {
      const Manifest manifest = co_await archive.read_manifest(name);
      if (manifest.cluster == cluster)
        co_return co_await archive.read<decltype(Contents::tables)>(manifest.tables);
    } catch (const Error& error) {
      if (!is_unreadable(error)) throw;
    }
  }
  co_return {};
}

// A window is saved before any of its input expires. So each table has, by the time that it is copied, all
// that the copy of its source lacks.
std::vector<partition::TablePtr> sources_first(const catalog::State& state) {
  std::multimap<size_t, partition::TablePtr> by_depth;
  for (const auto& [name, table] : state.tables) {
    const catalog::Views::Ptr view = table->rollup ? state.views.find(table->rollup->view) : nullptr;
    by_depth.emplace(view ? 1 + catalog::views_under(state, *view).size() : 0, table);
  }
  const auto tables = std::views::values(by_depth);
  return {tables.begin(), tables.end()};
}

std::string without_credentials(const Location& location) {
  if (const auto* directory = std::get_if<Directory>(&location)) return directory->path;
  const auto& bucket = std::get<Bucket>(location);
  return fmt::format("{}/{}", bucket.url.substr(bucket.url.rfind('@') + 1), bucket.prefix);
}

class Backup {
 public:
  Backup(const Session& session, const Place& place)
      : session_(session),
        place_(place),
        archive_(session.runtime(), place.store),
        lease_(session.runtime(), place.store, Lease::Kind::kUse) {}

  Task<Taken> run() {
    nodes_ = (co_await session_.state()).nodes;  // Nothing is written for one who may not take a backup.
    TaskScope reports;
    reports.spawn(keep_reporting());
    std::optional<Error> failure;
    try {
      co_await archive_.claim();
      co_await lease_.release_after(try_until_whole());
      status_.name = name_;
    } catch (const Error& error) {
      failure = error;
      status_.error = error.message();
    }
    co_await release_name(failure);
    reports.cancel();
    status_.state = failure ? BackupStatus::State::kFailed : BackupStatus::State::kSucceeded;
    co_await report_status();
    if (failure) throw Error(*failure);
    co_return Taken{name_, is_whole_};
  }

 private:
  // One that stays reserved only leaves a gap among the numbers.
  Task<> release_name(std::optional<Error> failure) {
    try {
      if (!name_.empty()) co_await archive_.release_name(name_, !failure);
    } catch (const Error& error) {
      spdlog::debug("the name {} stays reserved: {}", name_, error.message());
    }
  }

  // A backup is as good if no node hears of it.
  Task<> report_status() {
    ++status_.sequence;
    status_.elapsed = session_.runtime().now() - started_;
    const ReportBackup report{status_};
    co_await for_each_index(session_.runtime(), nodes_.size(), nodes_.size(), [&](size_t i) -> Task<> {
      std::ignore = co_await session_.rpc.call(nodes_[i].address, report, kReportPatience);
    });
  }

  Task<> keep_reporting() {
    for (;; co_await sleep(session_.runtime(), ReportBackup::kPeriod)) co_await report_status();
  }

  // Starting over costs little, since the files are there.
  Task<> try_until_whole() {
    for (int starts = 1;; ++starts) {
      try {
        co_return co_await try_once();
      } catch (const Error& error) {
        if (!error.is(sqlstate::kChangedMeanwhile)) throw;
        if (starts == kStartsMax)
          throw Error(sqlstate::kCancelled, "{}, and the backup has begun {} times", error.message(), starts);
        session_.report(fmt::format("The backup starts over, since {}", error.message()));
      }
    }
  }

  Task<> try_once() {
    co_await hold_lease();
    if (name_.empty()) name_ = co_await archive_.reserve_name(status_.began_at);
    const catalog::State present = co_await session_.state();
    Saving saving{
        session_, status_, {session_, place_, lease_.key()}, {without_unfinished(present, session_.report)}};
    const catalog::State& state = saving.contents.catalog;
    is_whole_ = state.tables.size() == present.tables.size();
    saving.previous = co_await previous_tables(archive_, state.cluster);
    co_await save_tables(saving);
    co_await check_catalog_fits(state);
    const Manifest manifest = co_await archive_.write_contents(
        {.began_at = status_.began_at, .new_bytes = saving.written_bytes}, saving.contents);
    co_await publish(manifest);

    const size_t streams =
        std::ranges::count_if(state.tables, [](const auto& named) { return !named.second->rollup; });
    session_.report(
        fmt::format("Saved {} tables, {} views and {} users as backup {}: {}, of which {} are new",
                    streams + state.reference_tables.size(), state.views.size() + state.plain_views.size(),
                    state.users.size(), name_, size_as_text(manifest.bytes),
                    size_as_text(std::min(manifest.new_bytes, manifest.bytes))));
  }

  Task<> save_tables(Saving& saving) {
    const std::vector<partition::TablePtr> tables = sources_first(saving.contents.catalog);
    status_.partitions = status_.partitions_saved = 0;
    for (const partition::TablePtr& table : tables)
      status_.partitions += table->colocate_with == 0 ? table->partitions.size() : 0;
    for (const partition::TablePtr& table : tables) {
      if (table->colocate_with != 0) {
        saving.contents.tables[table->id] = {};
        session_.report(fmt::format("Table {}: saved with {}", table->name,
                                    *saving.contents.catalog.name_of(table->colocate_with)));
        continue;
      }
      const SavedTable& saved = saving.contents.tables[table->id] = co_await save_table(saving, table);
      session_.report(fmt::format("Table {}: {} records, and {} set aside", table->name,
                                  saved.total(&SavedPartition::records),
                                  saved.total(&SavedPartition::set_aside)));
    }
  }

  // Or the nodes' files would have a later layout than the catalog, or lack values that it demands.
  Task<> check_catalog_fits(const catalog::State& state) {
    const Result<catalog::State> present = co_await catalog::fetch_state(session_.rpc, session_.seeds);
    if (!present) co_return;
    if (present->layout > state.layout)
      throw Error(sqlstate::kChangedMeanwhile, "the cluster's upgrade has been finalized");
    for (const auto& [name, table] : state.tables) {
      const partition::TablePtr now = catalog::find(present->tables, table->id);
      if (!now) continue;
      for (size_t i = 0; i < table->schema.size(); ++i) {
        const Field& column = table->schema[i];
        if (column.not_null && !millrace::is_dropped(column) && millrace::is_dropped(now->schema[i]))
          throw Error(sqlstate::kChangedMeanwhile, "a NOT NULL column of table {} has been dropped", name);
      }
    }
  }

  Task<> hold_lease() {
    if (lease_.is_unbroken()) co_return;
    co_await lease_.take();
    co_await lease_.await_rivals();
  }

  Task<> check_files(const Manifest& manifest) {
    const Folder folder =
        co_await Folder::list(archive_.runtime, archive_.store, cluster_prefix(manifest.cluster));
    try {
      for (const StoredFile& file : co_await archive_.files_of(manifest)) {
        if (!folder.has(file))
          throw Error(sqlstate::kChangedMeanwhile, "its file {} has been deleted", file.name);
      }
    } catch (const Error& error) {
      if (!error.is(sqlstate::kBadObject)) throw;
      throw Error(sqlstate::kChangedMeanwhile, "{}", error.message());  // One of those that name the others.
    }
  }

  // The lease may have lapsed while the files were copied. It need hold only from here on.
  Task<> publish(const Manifest& manifest) {
    co_await hold_lease();
    co_await check_files(manifest);
    if (lease_.is_unbroken()) co_await archive_.write_manifest(name_, manifest);
    if (lease_.is_unbroken()) co_return;
    co_await archive_.store.remove(Archive::key_of(name_));
    throw Error(sqlstate::kChangedMeanwhile, "its lease on the location has lapsed");
  }

  const Session& session_;
  const Place& place_;
  Archive archive_;
  Lease lease_;
  std::string name_;
  bool is_whole_ = true;
  std::vector<catalog::NodeDef> nodes_;
  Instant started_ = session_.runtime().now();
  BackupStatus status_{.id = session_.runtime().random(),
                       .location = without_credentials(place_.location),
                       .began_at = session_.runtime().wall_time()};
};

}  // namespace

Task<Taken> save(Session session, Place place) {
  Backup backup(session, place);
  co_return co_await backup.run();
}

std::string size_as_text(uint64_t bytes) {
  for (const auto& [unit, name] : {std::pair(1e12, "TB"), {1e9, "GB"}, {1e6, "MB"}, {1e3, "kB"}}) {
    if (static_cast<double>(bytes) >= unit)
      return fmt::format("{:.1f} {}", static_cast<double>(bytes) / unit, name);
  }
  return fmt::format("{} bytes", bytes);
}

}  // namespace millrace::backup
