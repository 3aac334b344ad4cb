#include "backup/command/later_backups.h"

#include "backup/node/later_erasures.h"
#include "base/finalized.h"
#include "window/export/compaction.h"
#include "window/read/old_pages.h"

namespace millrace::backup {
namespace {

bool erases_any_key(const Batch& receipts) {
  return std::ranges::any_of(lsm::consecutive(receipts.rows),
                             [&](size_t row) { return !lsm::RuleTerms::of(receipts, row).redates(); });
}

}  // namespace

Task<> LaterBackups::read(const Session& session, const Archive* archive, const RestoreOptions& options,
                          const catalog::State& wanted) {
  doubtful_ = options.doubtful_rows;
  if (doubtful_ != partition::DoubtfulRows::kAsk) refuse_until_finalized("--doubtful-rows");
  if (archive != nullptr) began_at_ = (co_await archive->read_manifest(options.backup)).began_at;
  std::vector<partition::TablePtr> tables;
  for (const auto& [name, table] : wanted.tables)
    tables.push_back(catalog::find(contents_.catalog.tables, table->id));
  tables_ = co_await find_known_erasures(session, archive, options, contents_, began_at_, std::move(tables));
  for (const auto& [id, known] : tables_) {
    const partition::TablePtr table = catalog::find(contents_.catalog.tables, id);
    const bool may_have_invalid_rows = contents_.tables.at(id).total(&SavedPartition::set_aside) > 0 ||
                                       std::ranges::any_of(wanted.tables, [&](const auto& named) {
                                         return named.second->colocate_with == id;
                                       });
    bool has_any = false;
    ErasedKeyList keys;
    const auto note = [&](const Batch& receipts) {
      has_any |= erases_any_key(receipts);
      keys.add(receipts);
    };
    for (const partition::PartitionId partition : table->partition_ids()) {
      const LaterErasures erasures = erasures_in(*table, partition);
      if (archive == nullptr) {
        std::ranges::for_each(erasures.given, note);
      } else {
        note(co_await read_receipts(*archive, erasures));
      }
    }
    if (!has_any) continue;
    erased_[id] = keys.packed();
    if (may_have_invalid_rows)
      refuse_until_finalized(
          "restoring a table with rows set aside or a colocated dimension after an erasure");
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
    if (dimension->colocate_with == table.id && dimension->options.version_column)
      erasures.version_columns[dimension->id] = *dimension->options.version_column;
  }
  const auto concerns = [&](partition::PartitionId id) { return table.rollup || id == partition; };
  const std::vector<SavedPartition>& own = contents_.tables.at(source).partitions;
  for (partition::PartitionId id = 0; id < own.size(); ++id) {
    if (own[id].receipts && concerns(id)) erasures.applied.push_back(*own[id].receipts);
  }
  erasures.doubtful = doubtful_;
  erasures.drops_invalid_texts = erase_from(table.id);
  if (erase_from(table.id)) erasures.erased_keys = erased_.at(table.id);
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
