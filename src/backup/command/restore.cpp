#include <absl/strings/str_replace.h>

#include <list>

#include "backup/command/kinship.h"
#include "backup/command/loader.h"
#include "backup/command/schemas.h"
#include "backup/command/users.h"
#include "catalog/model/rollups.h"
#include "catalog/model/room.h"
#include "catalog/model/row_security.h"
#include "catalog/model/schemas.h"
#include "catalog/model/source_rules.h"
#include "catalog/model/stacked_views.h"
#include "partition/clock/client.h"
#include "upgrade/catalog.h"
#include "window/definition/demands.h"
#include "window/definition/erasures.h"
#include "window/definition/marks.h"
#include "window/export/writer.h"
#include "window/read/lost_windows.h"

namespace millrace::backup {
namespace {

using partition::TableDef;

constexpr size_t kFeedsAtOnce = 64;
constexpr size_t kHeadsAtOnce = 4096;
constexpr Duration kAheadWhileRestoring = std::chrono::years(20'000);

uint32_t id_of(const catalog::State& state, const std::string& relation) {
  if (const std::optional<uint32_t> id = state.id_of(relation)) return *id;
  throw Error(sqlstate::kUndefinedTable, "{} was dropped during the restore", relation);
}

// Records go in while nothing can make them late, future or expired. The table's time follows.
class TableRestorer {
 public:
  TableRestorer(const Session& session, const Contents& contents, Loader& loader, const TableDef& original)
      : session_(session),
        contents_(contents),
        loader_(loader),
        original_(original),
        saved_(contents.tables.at(original.id)),
        table_(session) {}

  // The table stays closed to everybody else.
  Task<> fill() {
    TableDef timeless = original_;
    timeless.meaning = 0;  // Its views have published nothing here.
    timeless.options.retention = timeless.options.idle_advance = timeless.options.feed_timeout = std::nullopt;
    timeless.options.frozen_before.reset();
    // It may have been lowered since a record was saved, and this cluster's clock may be behind.
    // Its last digits mark the table as this restore's.
    timeless.options.max_ahead =
        kAheadWhileRestoring - Duration(static_cast<uint32_t>(session_.runtime().random()));
    co_await table_.create(timeless, original_.partitions.size(),
                           row_security_of(contents_.catalog, original_.id));
    co_await create_colocated();

    const uint64_t records = co_await loader_.load_records(original_, table_, {.begin = saved_.cutoff});
    co_await restore_time();
    // Retention keeps out of the open windows only of those views that it knows.
    co_await restore_views();
    co_await table_.alter([&](TableDef& table) {
      table.options = original_.options;
      table.options.idle_advance.reset();
    });

    const uint64_t set_aside = co_await loader_.load_aside(original_, table_);
    co_await partition::close_feed(table_.router, id(), kFeed);
    // Or the first sender to come back would make the others' backlogs late.
    co_await for_each_index(session_.runtime(), saved_.open_feeds.size(), kFeedsAtOnce, [this](size_t index) {
      return partition::open_feed(table_.router, id(), saved_.open_feeds[index]);
    });
    session_.report(
        fmt::format("Table {}: {} records, and {} set aside", original_.name, records, set_aside));
  }

  Task<> open() {
    co_await table_.alter(mark_whole);
    for (NewTable& dimension : colocated_) co_await dimension.alter(mark_whole);
  }

  Task<> drop() {
    if (table_.def) co_await session_.drop(original_.name, id());
  }

  // Once the table's senders can be back, since its silence until then says nothing of them.
  Task<> restore_idle_advance() {
    if (!original_.options.idle_advance) co_return;
    co_await table_.refresh();
    // The table may have no room for another feed, and its own may have any name.
    const std::string name = saved_.open_feeds.empty() ? kFeed : saved_.open_feeds.front();
    feed::Request last_word = table_.feeds.begin(table_.def, name);  // The silence is counted from this.
    co_await last_word.finish({feed::Progress::Kind::kUnchanged});
    co_await table_.alter([&](TableDef& table) { table.options = original_.options; });
    if (saved_.open_feeds.empty()) co_await partition::close_feed(table_.router, id(), kFeed);
  }

 private:
  static void mark_whole(TableDef& table) { table.is_restoring = false; }
  partition::TableId id() const { return table_.def->id; }

  // Their rows come with the table's partitions.
  Task<> create_colocated() {
    for (const auto& [name, original] : contents_.catalog.tables) {
      if (original->colocate_with != original_.id) continue;
      TableDef dimension = *original;
      dimension.colocate_with = id();
      co_await colocated_.emplace_back(session_).create(std::move(dimension), 0,
                                                        row_security_of(contents_.catalog, original->id));
      table_.dimensions[original->id] = colocated_.back().def->id;
    }
  }

  // Saved windows bear the numbers of restatements, and yield only to higher ones. They were copied after the
  // clock was read, so the numbers go on from the time of day, as they do after a loss.
  std::optional<uint32_t> restatement_after_saved_windows() const {
    std::optional<uint32_t> last;
    for (const auto& [name, table] : contents_.catalog.tables) {
      if (!table->rollup || contents_.catalog.views.find(table->rollup->view)->table != original_.id)
        continue;
      for (const SavedPartition& partition : contents_.tables.at(table->id).partitions)
        last = std::max(last, {partition.header.fence});
    }
    if (!last) return last;
    for (const SavedPartition& partition : saved_.partitions)
      last = std::max(*last, partition.header.restated);
    const uint32_t now = session_.runtime().wall_time().time_since_epoch() / 1s;
    return 1 + std::max({*last, saved_.changes.last(), now});
  }

  // For Change::dimension. If that is not restored, the table's own id stands in, which none of its views
  // joins.
  uint32_t dimension_now(const catalog::State& present, uint32_t original) const {
    if (original == 0 || original == partition::Change::kSeveralDimensions) return original;
    const std::optional<std::string> name = contents_.catalog.name_of(original);
    return name ? present.id_of(*name).value_or(id()) : id();
  }

  Task<> restore_time() {
    partition::Router& router = table_.router;
    // A window that is not final yet has its first final to come.
    partition::ChangeHistory history = saved_.changes;
    const catalog::State present = co_await session_.state();
    for (partition::ChangeHistory::Entry& entry : history.entries) {
      for (partition::Change& change : entry.changes) {
        change.seal = std::min(change.seal, saved_.watermark.value_or(kBeginningOfTime));
        change.dimension = dimension_now(present, change.dimension);
      }
    }
    if (const std::optional<uint32_t> number = restatement_after_saved_windows()) {
      const Timestamp open = saved_.watermark.value_or(session_.runtime().wall_time());
      const partition::Change of_no_final{.times = {open, open + 1us}, .seal = kBeginningOfTime};
      history.add(*number, {&of_no_final, 1}, partition::RestatementLog::kLimits);
    }
    restated_ = history.last();
    co_await partition::restore_changes(router, id(), std::move(history));

    co_await state_progress();
    if (saved_.sealing && saved_.watermark) co_await partition::seal(router, id(), *saved_.watermark);
    co_await partition::restore_absences(router, id(), saved_.absences);
    // Views must not answer for windows that retention had cut into, even if it has been lengthened since.
    co_await partition::expire(router, id(), saved_.cutoff);
  }

  // A large table's new clock takes a second or two to hear enough nodes' wall clocks.
  Task<> state_progress() {
    using Kind = feed::Progress::Kind;
    Runtime& runtime = session_.runtime();
    for (const Instant deadline = runtime.now() + 10s;; co_await sleep(runtime, 250ms)) {
      try {
        feed::Request progress = table_.feeds.begin(table_.def, kFeed, {.is_restored = true});
        co_await progress.finish(
            {saved_.watermark ? Kind::kStated : Kind::kUnchanged, saved_.watermark.value_or(Timestamp())});
        co_return;
      } catch (const Error& error) {
        if (!error.is(sqlstate::kUnavailable) || runtime.now() >= deadline) throw;
      }
    }
  }

  Task<> restore_views() {
    const catalog::State& original = contents_.catalog;
    std::multimap<size_t, catalog::Views::Ptr> sources_first;
    for (const auto& [name, def] : original.views) {
      if (def->table == original_.id) sources_first.emplace(catalog::views_under(original, *def).size(), def);
    }
    std::map<uint32_t, Timestamp> whole_from;  // By view: it has all its rows from this time on.
    std::list<NewTable> rollups;
    for (const auto& [depth, def] : sources_first) {
      catalog::CreateView create{.view = *def, .row_security = row_security_of(original, def->id)};
      catalog::ViewDef& view = create.view;
      view.table = id();
      for (uint32_t& dimension : view.dimensions)
        dimension = id_of(co_await session_.state(), original.name_of(dimension).value());
      if (const catalog::Views::Ptr source = original.views.find(def->source)) {
        view.source = id_of(co_await session_.state(), source->name);
        create.source_fingerprint = catalog::fingerprint(*source);
      }
      co_await session_.change({create}, [&](const catalog::State& state) {
        const auto made = catalog::find(state.views, view.name);
        return made && made->table == view.table;
      });
      const Timestamp cutoff = whole_from[def->id] =
          def->source == 0 ? def->whole_from(saved_.cutoff) : whole_from.at(def->source);
      const partition::TablePtr saved_windows = catalog::saved_windows_of(contents_.catalog, def->id);
      if (!saved_windows) continue;
      report_lowering(*def);
      view.id = id_of(co_await session_.state(), view.name);
      whole_from[def->id] =
          co_await restore_saved_windows(view, *saved_windows, cutoff, rollups.emplace_back(session_));
    }
    co_await window::announce_views(table_.router, co_await session_.state(), id());
    // Their savers start now. None gets ahead of its source's, so each has heard by then what it need not
    // save.
    for (NewTable& rollup : rollups) co_await rollup.alter(mark_whole);
  }

  // Up to 0.5.1, a saved total whose records had expired kept the shares of erased keys.
  void report_lowering(const catalog::ViewDef& rollup) const {
    const auto has_receipts = [](const SavedPartition& one) { return one.receipts.has_value(); };
    if (contents_.catalog.layout >= 8 || saved_.cutoff == kBeginningOfTime ||
        !window::is_total(contents_.catalog, rollup) || std::ranges::none_of(saved_.partitions, has_receipts))
      return;
    session_.report(fmt::format(
        "View {} is computed from its source again, and loses any shares of erased keys", rollup.name));
  }

  // Only those that have lost input to `cutoff`. The view saves the others again, and so as the restored
  // records or its source's windows have them. Returns the time from which it has all its windows.
  Task<Timestamp> restore_saved_windows(const catalog::ViewDef& view, const TableDef& original,
                                        Timestamp cutoff, NewTable& table) {
    const window::Windows windows(window::window_of(view.plan));
    TimeRange kept{contents_.tables.at(original.id).cutoff, window::first_whole_end(windows, cutoff)};
    partition::Rollup rollup{.view = view.id,
                             .retention = original.rollup->retention,
                             .meaning = original.rollup->meaning,
                             .had_pages = original.rollup->had_pages};
    if (const auto from = saved_.saved_from.find(original.id); from != saved_.saved_from.end()) {
      const Timestamp first = window::first_whole_end(windows, std::min(from->second, cutoff));
      rollup.is_restored = first < kept.end;
      // Or a view on this one would take the windows that were never saved for empty.
      if (rollup.is_restored) kept.begin = std::max(kept.begin, first);
    } else {
      rollup.is_restored = co_await loader_.has_saved_windows(original, kept);
    }
    TableDef saved_in = window::define_saved_windows(*table_.def, view, rollup, view.id);
    saved_in.name = original.name;
    saved_in.options.retention_in_doubt = original.options.retention_in_doubt;
    co_await table.create(std::move(saved_in), original.partitions.size());
    const TimeRange lost =
        saved_.lost.contains(original.id) ? saved_.lost.at(original.id) : TimeRange{kEndOfTime, kEndOfTime};
    co_await loader_.load_records(original, table, kept);
    co_await partition::expire(table.router, table.def->id, kept.begin);
    co_await mark_as_lost(view, table, window::intersection(lost, kept));
    if (!rollup.is_restored) co_return cutoff;
    co_return kept.begin == kBeginningOfTime
        ? kept.begin
        : std::min(cutoff, windows.first_ending_after(kept.begin - 1us).begin);
  }

  Task<> mark_as_lost(const catalog::ViewDef& view, NewTable& table, TimeRange ends) const {
    if (window::is_empty(ends)) co_return;
    const window::Windows windows(window::window_of(view.plan));
    feed::Request request = table.feeds.begin(table.def, "", {.is_restored = true});
    for (TimeRange window = windows.first_ending_after(ends.begin - 1us); window.end < ends.end;) {
      std::vector<window::WindowWriter::WaitingHead> heads;
      for (; window.end < ends.end && heads.size() < kHeadsAtOnce;
           window = windows.first_ending_after(window.end))
        heads.push_back({window::head_number(restated_), window.end, window::lost_head(view, window)});
      co_await request.write(window::WindowWriter::as_records(table.def->schema, heads), kWritePatience);
      if (request.tally()[partition::Outcome::kUnacknowledged] > 0)
        throw Error(sqlstate::kUnavailable, "records of table {} are unacknowledged", table.def->name);
    }
    co_await request.finish({feed::Progress::Kind::kUnchanged});
  }

  const Session& session_;
  const Contents& contents_;
  Loader& loader_;
  const TableDef& original_;
  const SavedTable& saved_;
  NewTable table_;
  std::list<NewTable> colocated_;
  uint32_t restated_ = 0;  // The last restatement that the new table begins with.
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

Task<> restore_reference_table(const Session& session, const catalog::ReferenceTable& table,
                               const catalog::RowSecurity& row_security) {
  return session.change({catalog::CreateReferenceTable{.table = table, .row_security = row_security}},
                        [&table](const catalog::State& state) {
                          const auto made = catalog::find(state.reference_tables, table.name);
                          return made && to_bytes(made->rows).view() == to_bytes(table.rows).view();
                        });
}

Task<> restore_plain_views(const Session& session, const catalog::State& original) {
  // A view has more relations under it than any that it reads.
  std::map<size_t, std::vector<catalog::PlainView>> in_order;
  for (const auto& [name, view] : original.plain_views)
    in_order[original.relations_under(view->id).size()].push_back(*view);
  for (auto& [count, views] : in_order) {
    const auto ids = ids_in(co_await session.state());
    for (catalog::PlainView& view : views) {
      view.id = 0;
      for (catalog::PlainView::Source& source : view.sources)
        source.id = ids.at(original.name_of(source.id).value());
      co_await session.change({catalog::PutPlainView{view}}, [&](const catalog::State& state) {
        const auto made = catalog::find(state.plain_views, view.name);
        return made && made->sql == view.sql;
      });
    }
  }
}

// Each gets a consumer group of its own, and reads its topics from their beginning. The original's group is
// ahead of the backup, and if the original still runs, each would make the other skip messages.
Task<> restore_sources(const Session& session, const catalog::State& original) {
  using catalog::SourceDef;
  const catalog::State present = co_await session.state();
  const auto ids = ids_in(present);
  for (const auto& [name, def] : original.sources) {
    if (def->options.empty()) {
      session.report(fmt::format("Subscription {} was saved without its CONNECTION: create it again", name));
      continue;
    }
    SourceDef source = *def;
    source.table = ids.at(catalog::find(original.tables, def->table)->name);
    source.options.erase(SourceDef::kGroup);
    source.options.erase(SourceDef::kOffsetReset);
    if (original.layout < 8 && present.layout >= 8) {
      if (source.passes.empty())
        catalog::add_first_passes(source, *catalog::find(present.tables, source.table));
      catalog::mark_old_rules(source);
    }
    co_await session.change({catalog::CreateSource{source}}, [&](const catalog::State& state) {
      const auto made = catalog::find(state.sources, source.name);
      return made && made->table == source.table;
    });
    session.report(fmt::format("Subscription {} reads from the beginning; see millrace.subscriptions", name));
  }
  // A copy of a cluster must not page anybody, nor write to the original's topics.
  for (const auto& [name, def] : original.publications)
    session.report(fmt::format("Publication {} is not restored: create it again", name));
}

std::map<uint32_t, uint32_t> new_ids_of(const catalog::State& original, const catalog::State& present) {
  const auto ids_now = ids_in(present);
  std::map<uint32_t, uint32_t> new_ids = {{kEveryRelation, kEveryRelation}};
  for (const auto& [name, id] : ids_in(original)) {
    if (ids_now.contains(name)) new_ids[id] = ids_now.at(name);
  }
  for (const auto& [name, schema] : original.schemas) {
    if (const auto made = catalog::find(present.schemas, name)) new_ids[schema->id] = made->id;
  }
  return new_ids;
}

std::string length_as_text(Duration length) {
  if (length % 24h == 0s) return fmt::format("{} days", length / 24h);
  return fmt::format("{} seconds", std::chrono::duration<double>(length).count());
}

// The new tables get other ids, perhaps in another cluster.
void give_identities(catalog::State& state) {
  for (const auto& [name, found] : auto(state.tables)) {
    TableDef table = *found;
    table.ancestry = ancestry_of(state.cluster, table.id, table.ancestry);
    catalog::put(state.tables, std::move(table));
  }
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

void report_held_retentions(const catalog::State& original, const catalog::State& present,
                            const Report& report) {
  const auto quoted = [](const std::string& part) {
    return '"' + absl::StrReplaceAll(part, {{"\"", "\"\""}}) + '"';
  };
  for (const auto& [name, table] : original.tables) {
    if (!table->options.retention_in_doubt) continue;
    const auto& rollup = table->rollup;
    const std::string key = rollup ? *original.name_of(rollup->view) : name;
    const catalog::QualifiedName parts = parts_of(present, key);
    report(fmt::format("Nothing in {} expires until you run: ALTER {} {}.{} SET (retention = '{}')", key,
                       rollup ? "MATERIALIZED VIEW" : "TABLE", quoted(parts.schema), quoted(parts.name),
                       length_as_text(*(rollup ? rollup->retention : table->options.retention))));
  }
}

void keep_for_dropped_views(Contents& contents, const Report& report) {
  for (const auto& [name, found] : auto(contents.catalog.tables)) {
    const Duration size = contents.tables.at(found->id).kept_for_dropped_view;
    if (size == 0s || !found->options.retention) continue;
    TableDef table = *found;
    *table.options.retention += size + table.options.lateness;
    report(
        fmt::format("Table {}: its retention is now {} s, to keep what it kept for a view that was dropped",
                    table.name, *table.options.retention / 1s));
    catalog::put(contents.catalog.tables, std::move(table));
  }
}

// Drops what an interrupted restore has left of the same tables, unless something else is in the way too.
Task<> clear_the_way(const Session& session, const catalog::State& original) {
  catalog::State present = co_await session.state();
  std::vector<catalog::DropTable> drops;
  for (const auto& [name, table] : auto(present.tables)) {
    if (!table->is_restoring || table->rollup || !present.tables.contains(name) ||
        !original.tables.contains(name))
      continue;
    drops.push_back({.name = name, .cascade = true, .id = table->id});
    present = or_throw(catalog::changed(std::move(present), drops.back()));
  }
  for (const auto& [name, id] : ids_in(original)) {
    if (present.has_relation(name))
      throw Error(sqlstate::kDuplicateTable, "the cluster already has \"{}\"", name);
  }
  for (const auto& [name, source] : original.sources) {
    if (!source->options.empty() && present.sources.contains(name))
      throw Error(sqlstate::kDuplicateObject, "the cluster already has the subscription \"{}\"", name);
  }
  catalog::check_room_to_restore(present, original);
  for (const catalog::DropTable& drop : drops) {
    co_await session.drop(drop.name, drop.id);
    session.report(fmt::format("Dropped table {}, which an earlier restore had not finished", drop.name));
  }
}

// Puts the one table that the options name into `kept`, with what comes along.
void keep_table(const catalog::State& all, const RestoreOptions& options, const Session& session,
                catalog::State& kept) {
  const std::string key = key_named(all, options.table);
  const catalog::QualifiedName new_name = parse_name(all, options.new_name);
  const auto renamed = [&](auto table, size_t bytes_max) {
    if (new_name.name.size() > bytes_max)
      throw Error(sqlstate::kInvalidParameter, "this table's name has at most {} bytes", bytes_max);
    if (!options.new_name.empty()) table.name = key_of(all, new_name);
    return table;
  };
  if (const auto reference = catalog::find(all.reference_tables, key))
    return catalog::put(kept.reference_tables, renamed(*reference, catalog::kSqlNameBytesMax));
  const partition::TablePtr table = all.stream_table(key);
  if (!table) throw Error(sqlstate::kUndefinedTable, "the backup has no table \"{}\"", options.table);
  if (table->colocate_with != 0) {
    throw Error(sqlstate::kInvalidParameter, "\"{}\" is stored with \"{}\", and can only be restored with it",
                table->name, all.name_of(table->colocate_with).value());
  }
  TableDef wanted = renamed(*table, catalog::kSqlNameBytesMax - catalog::kAsideSuffix.size());
  if (!options.new_name.empty())
    wanted.ancestry = ancestry_of_copy(wanted.ancestry, session.runtime().random());
  catalog::put(kept.tables, std::move(wanted));
  if (!kept.tables.contains(table->name)) return;  // Its views' queries name it.
  for (const auto& [name, dimension] : all.tables) {
    if (dimension->colocate_with == table->id) kept.tables[name] = dimension;
  }
  for (const auto& [name, view] : all.views) {
    if (view->table != table->id) continue;
    const auto other =
        std::ranges::find_if(view->dimensions, [&](uint32_t id) { return !catalog::find(kept.tables, id); });
    if (other != view->dimensions.end()) {
      session.report(
          fmt::format("View {} is left out, since it joins {}", name, all.name_of(*other).value()));
      continue;
    }
    kept.views.put(name, view);
    if (const partition::TablePtr saved = catalog::saved_windows_of(all, view->id))
      kept.tables[saved->name] = saved;
  }
}

// All of them or none. Nobody else can have written to them.
Task<> fill_tables(const Session& session, std::list<TableRestorer>& tables) {
  std::exception_ptr failure;
  try {
    for (TableRestorer& table : tables) co_await table.fill();
    co_return;
  } catch (const Error&) {
    failure = std::current_exception();
  }
  try {
    for (TableRestorer& table : tables) co_await table.drop();
  } catch (const Error& error) {
    session.report(fmt::format("The unfinished tables stay closed, since they could not be dropped: {}",
                               error.message()));
  }
  std::rethrow_exception(failure);
}

}  // namespace

Contents narrowed(Contents contents, const RestoreOptions& options, const Session& session, uint32_t layout) {
  contents.catalog = upgrade::converted(std::move(contents.catalog));
  give_identities(contents.catalog);
  if (!contents.catalog.has_schemas() && layout >= 8) catalog::quote_names(contents.catalog);
  if (!options.with_subscriptions) contents.catalog.sources.clear();
  if (options.table.empty()) return contents;

  catalog::State all = std::exchange(contents.catalog, {});
  all.layout = layout;
  keep_table(all, options, session, contents.catalog);
  keep_schemas_in_use(all, contents.catalog);
  return contents;
}

Task<> restore_contents(const Session& session, Contents contents, Loader& loader) {
  keep_for_dropped_views(contents, session.report);
  hold_retentions(contents.catalog);
  co_await fit_policies(session, contents.catalog);
  const catalog::State& original = contents.catalog;
  co_await clear_the_way(session, original);
  const uint32_t first_new_id = (co_await session.state()).next_id;
  co_await restore_schemas(session, original);

  std::list<TableRestorer> tables;
  for (const auto& [name, table] : original.tables) {
    if (table->rollup || table->colocate_with != 0) continue;
    // Dimensions go before the views that join them.
    tables.emplace(table->valid_from ? tables.begin() : tables.end(), session, contents, loader, *table);
  }
  co_await fill_tables(session, tables);
  for (TableRestorer& table : tables) co_await table.open();
  for (const auto& [name, table] : original.reference_tables)
    co_await restore_reference_table(session, *table, row_security_of(original, table->id));
  co_await restore_plain_views(session, original);
  co_await restore_sources(session, original);
  for (TableRestorer& table : tables) co_await table.restore_idle_advance();
  const catalog::State present = co_await session.state();
  const std::map<uint32_t, uint32_t> new_ids = new_ids_of(original, present);
  co_await restore_comments(session, original, new_ids);
  if (!original.users.empty() || !original.settings.empty())
    co_await restore_users(session, original, new_ids, first_new_id);
  report_held_retentions(original, present, session.report);
  session.report(fmt::format(
      "Restored {} tables and {} views",
      std::ranges::count_if(original.tables, [](const auto& named) { return !named.second->rollup; }) +
          original.reference_tables.size(),
      original.views.size() + original.plain_views.size()));
}

}  // namespace millrace::backup
