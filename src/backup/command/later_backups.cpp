#include "backup/command/later_backups.h"

#include "backup/node/later_erasures.h"
#include "column/flags.h"
#include "window/export/compaction.h"
#include "window/read/old_pages.h"

namespace millrace::backup {
namespace {

// Of LaterErasures::all_keys. A node holds them once for each partition that it is fetching.
constexpr size_t kSearchedKeysMax = 100'000;

}  // namespace

Task<> LaterBackups::read(const Session& session, const Archive* archive, std::string backup,
                          const catalog::State& wanted) {
  if (archive != nullptr) began_at_ = (co_await archive->read_manifest(backup)).began_at;
  std::vector<partition::TablePtr> tables;
  for (const auto& [name, table] : wanted.tables)
    tables.push_back(catalog::find(contents_.catalog.tables, table->id));
  tables_ =
      co_await find_known_erasures(session, archive, std::move(backup), contents_.catalog, std::move(tables));
  for (const auto& [id, known] : tables_) {
    const partition::TablePtr table = catalog::find(contents_.catalog.tables, id);
    const size_t partitions = table->partitions.size();
    BatchBuilder keys(lsm::receipt_shape().types);
    size_t erased_keys = 0;
    bool may_have_invalid_rows = contents_.tables.at(id).total(&SavedPartition::set_aside) > 0;
    for (partition::PartitionId partition = 0; partition < partitions; ++partition) {
      const LaterErasures erasures = erasures_in(*table, partition);
      if (archive == nullptr) {
        if (std::ranges::any_of(erasures.given, &Batch::rows)) erased_.insert(id);
        continue;
      }
      const Batch lacking = co_await read_receipts(*archive, erasures);
      if (lacking.rows > 0) erased_.insert(id);
      Rows rows = rows_where(lacking.rows, [&](size_t row) {
        const lsm::RuleTerms terms = lsm::RuleTerms::of(lacking, row);
        return terms.times.begin == kBeginningOfTime && terms.made_at >= erasures.began_at;
      });
      erased_keys += rows.size();
      rows.resize(std::min(rows.size(), kSearchedKeysMax - keys.size()));
      keys.append(lacking, rows);
      may_have_invalid_rows |= !erasures.key_names.empty();
    }
    if (keys.size() > 0) keys_[id] = keys.view();
    if (erased_keys > keys.size() && may_have_invalid_rows) {
      session.report(fmt::format(
          "Table {}: over {} keys have been erased since, so invalid rows that had expired by then may still "
          "mention some. Repeat those erasures",
          table->name, kSearchedKeysMax));
    }
  }
}

LaterErasures LaterBackups::erasures_in(const partition::TableDef& table,
                                        partition::PartitionId partition) const {
  const catalog::State& state = contents_.catalog;
  LaterErasures erasures{.columns = table.hash_key};
  partition::TableId source = table.id;
  if (table.rollup) {
    const catalog::ViewDef& view = *catalog::find(state.views, table.rollup->view);
    const std::optional<Rows> columns = window::saved_columns_of_hash_key(state, view);
    if (!columns) return {};
    erasures = {.columns = *columns, .window = window::window_of(view.plan)};
    if (table.rollup->had_pages)
      erasures.old_columns = window::old_columns_of(window::parse_plan(view.plan), *columns);
    source = view.table;
  }
  erasures.secret = catalog::find(state.tables, source)->erasure_secret;
  erasures.began_at = began_at_;
  // A new leader of the clock goes on from a coarse record of that time.
  if (const std::optional<Timestamp> confirmed = contents_.tables.at(source).confirmed_time)
    erasures.began_at = std::min(began_at_, *confirmed - 2min);
  for (const auto& [name, dimension] : state.tables) {
    if (dimension->colocate_with != table.id) continue;
    for (const uint32_t column : dimension->hash_key)
      erasures.key_names[dimension->id].push_back(dimension->schema[column].name);
    if (dimension->options.version_column)
      erasures.version_columns[dimension->id] = *dimension->options.version_column;
  }
  const auto concerns = [&](partition::PartitionId id) { return table.rollup || id == partition; };
  const std::vector<SavedPartition>& own = contents_.tables.at(source).partitions;
  for (partition::PartitionId id = 0; id < own.size(); ++id) {
    if (own[id].receipts && concerns(id)) erasures.applied.push_back(*own[id].receipts);
  }
  if (keys_.contains(table.id) && (own[partition].set_aside > 0 || !erasures.key_names.empty()))
    erasures.all_keys = keys_.at(table.id);
  if (!tables_.contains(source)) return erasures;
  for (const auto& [id, file] : tables_.at(source).files) {
    if (concerns(id)) erasures.receipts.push_back(file);
  }
  for (const auto& [id, receipts] : tables_.at(source).given) {
    if (concerns(id)) erasures.given.push_back(receipts);
  }
  return erasures;
}

}  // namespace millrace::backup
