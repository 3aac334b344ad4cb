#include "backup/archive.h"
#include "backup/backup.h"
#include "backup/chunks.h"
#include "catalog/model/rollups.h"
#include "catalog/replication/client.h"
#include "column/flags.h"
#include "feed/client.h"
#include "partition/clock/client.h"
#include "upgrade/catalog.h"
#include "window/definition/demands.h"
#include "window/definition/marks.h"
#include "window/read/records.h"

namespace millrace::backup {
namespace {

using partition::Outcome;
using partition::TableDef;

constexpr const char* kFeed = "restore";
constexpr const char* kUnknownFeeds = "before-the-backup";
constexpr size_t kPartitionsAtOnce = 8;
constexpr size_t kFeedsAtOnce = 64;
constexpr Duration kWritePatience = 10min;
constexpr Duration kAheadWhileRestoring = std::chrono::years(20'000);

struct Target {
  Rpc& rpc;
  std::vector<Address> seeds;
  Report report;

  Task<> change(catalog::Administer request) const {
    return catalog::administer(rpc, seeds, std::move(request));
  }
  Task<catalog::State> state() const {
    co_return or_throw(co_await catalog::fetch_state(rpc, seeds, 10s, {.whole = true}));
  }
};

uint32_t id_of(const catalog::State& state, const std::string& relation) {
  if (const std::optional<uint32_t> id = state.id_of(relation)) return *id;
  throw Error(sqlstate::kUndefinedTable, "{} was dropped during the restore", relation);
}

// Records go in as any feed's do, while nothing can make them late, future or expired. The table's time
// follows.
class TableRestorer {
 public:
  TableRestorer(const Target& target, const Manifest& manifest, const TableDef& original)
      : target_(target),
        runtime_(target.rpc.runtime()),
        manifest_(manifest),
        original_(original),
        saved_(manifest.tables.at(original.id)),
        kept_{.begin = saved_.cutoff},
        router_(target.rpc, [this](auto) { return table_; }) {}

  Task<> run() {
    TableDef timeless = original_;
    timeless.meaning = 0;  // Its views have published nothing here.
    timeless.options.retention = timeless.options.idle_advance = timeless.options.feed_timeout = std::nullopt;
    timeless.options.frozen_before.reset();
    // It may have been lowered since a record was saved, and this cluster's clock may be behind.
    timeless.options.max_ahead = kAheadWhileRestoring;
    co_await target_.change(
        {catalog::CreateTable{timeless, static_cast<uint32_t>(original_.partitions.size())}});
    co_await refresh();

    feed::Request records = feeds_.begin(table_, kFeed, {.is_restored = true});
    co_await each_batch(false, [&](const Batch& batch) { return send_records(records, batch); });
    using Kind = feed::Progress::Kind;
    co_await records.finish(
        {saved_.watermark ? Kind::kStated : Kind::kUnchanged, saved_.watermark.value_or(Timestamp())});
    if (saved_.sealing && saved_.watermark) co_await partition::seal(router_, table_->id, *saved_.watermark);
    co_await partition::restore_absences(router_, table_->id, saved_.absences);
    // Views must not answer for windows that retention had cut into, even if it has been lengthened since.
    co_await partition::expire(router_, table_->id, saved_.cutoff);
    // Retention keeps out of the open windows only of those views that it knows.
    co_await restore_views();
    partition::TableOptions never_idle = original_.options;
    never_idle.idle_advance.reset();
    co_await set_options(never_idle);

    feed::Request aside = feeds_.begin(table_, kFeed, {.is_restored = true});
    co_await each_batch(true, [&](const Batch& batch) { return send_aside(aside, batch); });
    co_await aside.finish({Kind::kUnchanged});
    // Or the first sender to come back would make the others' backlogs late.
    co_await for_each_index(runtime_, saved_.open_feeds.size(), kFeedsAtOnce, [this](size_t index) {
      return partition::open_feed(router_, table_->id, saved_.open_feeds[index]);
    });
    co_await partition::close_feed(router_, table_->id, kFeed);

    target_.report(fmt::format("Table {}: {} records, and {} set aside", original_.name,
                               records.tally()[Outcome::kSaved] + records.tally()[Outcome::kDuplicate],
                               aside.tally().set_aside()));
  }

  // Once the table's senders can be back, since its silence until then says nothing of them.
  Task<> restore_idle_advance() {
    if (!original_.options.idle_advance) co_return;
    co_await refresh();
    feed::Request last_word = feeds_.begin(table_, kFeed);  // The silence is counted from this.
    co_await last_word.finish({feed::Progress::Kind::kUnchanged});
    co_await set_options(original_.options);
    co_await partition::close_feed(router_, table_->id, kFeed);
  }

 private:
  // Only those that `records` has lost. The view saves the others again, and so as the restored records have
  // them.
  Task<> restore_saved_windows(const TableDef& source, const catalog::ViewDef& view,
                               const SavedTable& records) {
    const window::Windows windows(window::window_of(view.plan));
    kept_.end = window::first_whole_end(windows, records.cutoff);
    partition::Rollup rollup{
        .view = view.id, .retention = original_.rollup->retention, .meaning = original_.rollup->meaning};
    if (const auto from = manifest_.saved_from.find(original_.id); from != manifest_.saved_from.end()) {
      rollup.is_restored = window::first_whole_end(windows, from->second) < kept_.end;
    } else {  // Before 0.4.0 only its rows tell, which an empty window does not leave.
      co_await each_batch(false, [&](const Batch& batch) -> Task<> {
        rollup.is_restored |= !kept_rows(batch).empty();
        co_return;
      });
    }
    TableDef saved_in = window::define_saved_windows(source, view.name, rollup, view.id);
    saved_in.options.retention_in_doubt = original_.options.retention_in_doubt;
    // The cluster places them anew.
    const auto partitions = static_cast<uint32_t>(saved_in.partitions.size());
    co_await target_.change({catalog::CreateTable{std::move(saved_in), partitions}});
    co_await refresh();
    feed::Request request = feeds_.begin(table_, "", {.is_restored = true});
    co_await each_batch(false, [&](const Batch& batch) { return send_records(request, batch); });
    co_await request.finish({feed::Progress::Kind::kUnchanged});
    co_await partition::expire(router_, table_->id, saved_.cutoff);
    target_.report(fmt::format("Table {}: {} records", original_.name,
                               request.tally()[Outcome::kSaved] + request.tally()[Outcome::kDuplicate]));
  }

  Task<> refresh() {
    table_ = catalog::find((co_await target_.state()).tables, original_.name);
    if (!table_)
      throw Error(sqlstate::kUndefinedTable, "table {} was dropped during the restore", original_.name);
  }

  Task<> each_batch(bool aside, const Visit& send) {
    co_await for_each_index(runtime_, saved_.partitions.size(), kPartitionsAtOnce, [&](size_t partition) {
      const SavedPartition& saved = saved_.partitions[partition];
      return aside ? read_aside(runtime_, original_, partition, saved.aside, send)
                   : read_records(runtime_, original_, partition, saved.records, send);
    });
  }

  Timestamp time_of(const Batch& batch, size_t row) const {
    return timestamp(batch.columns[original_.event_time].as<int64_t>()[row]);
  }

  Rows kept_rows(const Batch& batch) const {
    return rows_where(batch.rows, [&](size_t row) { return kept_.contains(time_of(batch, row)); });
  }

  Task<> send_records(feed::Request& request, const Batch& batch) {
    const Rows kept = kept_rows(batch);
    if (kept.empty()) co_return;
    for (const Outcome outcome : co_await request.write(batch.take(kept), kWritePatience)) {
      if (outcome == Outcome::kSaved || outcome == Outcome::kDuplicate) continue;
      throw Error(sqlstate::kCancelled, "a record of table {} came back {}", original_.name,
                  name_of(outcome));
    }
  }

  // Each keeps its reason. Judged again, it might enter the table.
  Task<> send_aside(feed::Request& request, const Batch& batch) {
    const size_t columns = original_.schema.size();
    for (const Outcome reason : feed::kAsideReasons) {
      Batch rows = batch.take(rows_where(
          batch.rows, [&](size_t row) { return batch.columns[columns].string(row) == name_of(reason); }));
      if (rows.rows == 0) continue;
      if (reason == Outcome::kInvalid) {
        std::vector<std::string> raw(rows.rows);
        for (size_t row = 0; row < rows.rows; ++row) raw[row] = rows.columns.back().string(row);
        co_await request.write_invalid(std::move(raw), kWritePatience);
      } else {
        Column matchings = rows.columns.back();
        rows.columns.resize(columns);
        co_await request.write_aside(std::move(rows), reason, kWritePatience, std::move(matchings));
      }
    }
    if (request.tally()[Outcome::kUnacknowledged] > 0)
      throw Error(sqlstate::kUnavailable, "records set aside in table {} are unacknowledged", original_.name);
  }

  Task<> restore_views() {
    for (const auto& [name, def] : manifest_.catalog.views) {
      if (def->table != original_.id) continue;
      catalog::ViewDef view = *def;
      view.table = table_->id;
      co_await target_.change({catalog::CreateView{view}});
      const partition::TablePtr saved_windows = catalog::saved_windows_of(manifest_.catalog, def->id);
      if (!saved_windows) continue;
      view.id = id_of(co_await target_.state(), name);
      TableRestorer restorer(target_, manifest_, *saved_windows);
      co_await restorer.restore_saved_windows(*table_, view, saved_);
    }
    co_await window::announce_views(router_, co_await target_.state(), table_->id);
  }

  Task<> set_options(partition::TableOptions options) {
    for (bool altered = false; !altered;) {
      co_await refresh();
      TableDef edited = *table_;
      edited.options = options;
      try {
        co_await target_.change({catalog::AlterTable{std::move(edited)}});
        altered = true;
      } catch (const Error& error) {
        if (!error.is(sqlstate::kChangedMeanwhile)) throw;
      }
    }
  }

  const Target& target_;
  Runtime& runtime_;
  const Manifest& manifest_;
  const TableDef& original_;
  const SavedTable& saved_;
  TimeRange kept_;  // Other records are left out.
  partition::TablePtr table_;
  partition::Router router_;
  feed::Client feeds_{router_};
};

// The ids of all relations, by name.
std::map<std::string, uint32_t> ids_in(const catalog::State& state) {
  std::map<std::string, uint32_t> ids;
  for (const auto& [name, def] : state.tables) {
    if (!def->rollup) ids[name] = def->id;
  }
  for (const auto& [name, def] : state.reference_tables) ids[name] = def->id;
  for (const auto& [name, def] : state.views) ids[name] = def->id;
  for (const auto& [name, def] : state.plain_views) ids[name] = def->id;
  return ids;
}

Task<> restore_plain_views(const Target& target, const catalog::State& original) {
  // A view has more relations under it than any that it reads.
  std::map<size_t, std::vector<catalog::PlainView>> in_order;
  for (const auto& [name, view] : original.plain_views)
    in_order[original.relations_under(view->id).size()].push_back(*view);
  for (auto& [count, views] : in_order) {
    const auto ids = ids_in(co_await target.state());
    for (catalog::PlainView& view : views) {
      view.id = 0;
      for (catalog::PlainView::Source& source : view.sources)
        source.id = ids.at(original.name_of(source.id).value());
      co_await target.change({catalog::PutPlainView{std::move(view)}});
    }
  }
}

// Each gets a consumer group of its own, and reads its topics from their beginning. The original's group is
// ahead of the backup, and if the original still runs, each would make the other skip messages.
Task<> restore_sources(const Target& target, const catalog::State& original) {
  using catalog::SourceDef;
  const auto ids = ids_in(co_await target.state());
  for (const auto& [name, def] : original.sources) {
    if (def->options.empty()) {
      target.report(fmt::format("Subscription {} was saved without its CONNECTION: create it again", name));
      continue;
    }
    SourceDef source = *def;
    source.table = ids.at(catalog::find(original.tables, def->table)->name);
    source.options.erase(SourceDef::kGroup);
    source.options.erase(SourceDef::kOffsetReset);
    co_await target.change({catalog::CreateSource{std::move(source)}});
    target.report(fmt::format("Subscription {} reads from the beginning; see millrace.subscriptions", name));
  }
}

// In one change, and last, since a cluster that had no users asks for a login from then on.
Task<> restore_users(const Target& target, const catalog::State& original) {
  const auto ids_now = ids_in(co_await target.state());
  std::map<uint32_t, uint32_t> new_ids = {{kEveryRelation, kEveryRelation}};
  for (const auto& [name, id] : ids_in(original)) new_ids[id] = ids_now.at(name);

  catalog::AddUsers add;
  for (const auto& [name, user] : original.users) {
    catalog::User& restored = add.users.emplace_back(*user);
    restored.rights.clear();
    for (const auto& [relation, rights] : user->rights) {
      if (new_ids.contains(relation)) restored.rights[new_ids[relation]] = rights;
    }
  }
  co_await target.change({std::move(add)});
}

std::string length_as_text(Duration length) {
  if (length % 24h == 0s) return fmt::format("{} days", length / 24h);
  return fmt::format("{} seconds", std::chrono::duration<double>(length).count());
}

// Or all that has grown too old since the backup would be deleted at once.
void hold_retentions(catalog::State& state) {
  for (const auto& [name, found] : auto(state.tables)) {
    TableDef table = *found;
    table.options.retention_in_doubt =
        (table.rollup ? table.rollup->retention : table.options.retention).has_value();
    catalog::put(state.tables, std::move(table));
  }
}

void report_held_retentions(const catalog::State& state, const Report& report) {
  for (const auto& [name, table] : state.tables) {
    if (!table->options.retention_in_doubt) continue;
    const auto& rollup = table->rollup;
    report(fmt::format("Nothing in {1} expires until you run: ALTER {0} \"{1}\" SET (retention = '{2}')",
                       rollup ? "MATERIALIZED VIEW" : "TABLE", rollup ? *state.name_of(rollup->view) : name,
                       length_as_text(*(rollup ? rollup->retention : table->options.retention))));
  }
}

// A backup from before 0.4.0 does not name its open feeds. So one stands in for them, or the first sender to
// come back would make the others' backlogs late.
void add_unknown_feeds(Manifest& manifest, const Report& report) {
  for (const auto& [name, table] : manifest.catalog.tables) {
    SavedTable& saved = manifest.tables.at(table->id);
    if (table->rollup || !saved.sealing) continue;
    saved.open_feeds = {kUnknownFeeds};
    report(fmt::format(
        "The backup does not name the feeds of {0}, so its finals wait as for one that is silent. "
        "Once each is back, run: CALL close_feed('{0}', '{1}')",
        name, kUnknownFeeds));
  }
}

void keep_for_dropped_views(Manifest& manifest, const Report& report) {
  for (const auto& [id, size] : manifest.dropped_views.window_sizes) {
    const partition::TablePtr saved = catalog::find(manifest.catalog.tables, id);
    if (!saved || !saved->options.retention) continue;
    partition::TableDef table = *saved;
    *table.options.retention += size + table.options.lateness;
    report(
        fmt::format("Table {}: its retention is now {} s, to keep what it kept for a view that was dropped",
                    table.name, *table.options.retention / 1s));
    catalog::put(manifest.catalog.tables, std::move(table));
  }
}

}  // namespace

Task<> restore(Rpc& rpc, std::vector<Address> seeds, Report report, bool with_subscriptions) {
  const std::optional<Bytes> document = read_document(rpc.runtime().disk(), kManifestPath, kFormatVersion);
  if (!document) throw Error(sqlstate::kInvalidParameter, "the directory holds no finished backup");
  auto manifest = from_stored<Manifest>(*document);
  manifest.catalog = upgrade::converted(std::move(manifest.catalog));
  keep_for_dropped_views(manifest, report);
  hold_retentions(manifest.catalog);
  if (stored_reader(*document).layout() < 3) add_unknown_feeds(manifest, report);
  const catalog::State& original = manifest.catalog;

  const Target target{rpc, std::move(seeds), report};
  const catalog::State before = co_await target.state();
  for (const auto& [name, id] : ids_in(original)) {
    if (before.has_relation(name))
      throw Error(sqlstate::kDuplicateTable, "the cluster already has \"{}\"", name);
  }
  for (const auto& [name, source] : original.sources) {
    if (with_subscriptions && !source->options.empty() && before.sources.contains(name))
      throw Error(sqlstate::kDuplicateObject, "the cluster already has the subscription \"{}\"", name);
  }

  size_t tables = original.reference_tables.size();
  for (const auto& [name, table] : original.tables) {
    if (table->rollup) continue;
    ++tables;
    TableRestorer restorer(target, manifest, *table);
    co_await restorer.run();
  }
  for (const auto& [name, table] : original.reference_tables)
    co_await target.change({catalog::CreateReferenceTable{*table}});
  co_await restore_plain_views(target, original);
  if (with_subscriptions) co_await restore_sources(target, original);
  for (const auto& [name, table] : original.tables) {
    TableRestorer restorer(target, manifest, *table);
    co_await restorer.restore_idle_advance();
  }
  co_await restore_users(target, original);
  report_held_retentions(original, report);
  report(fmt::format("Restored {} tables and {} views", tables,
                     original.views.size() + original.plain_views.size()));
}

}  // namespace millrace::backup
