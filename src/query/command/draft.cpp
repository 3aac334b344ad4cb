#include "query/command/draft.h"

#include "column/builder.h"
#include "query/command/open_fields.h"
#include "query/command/reference_table.h"
#include "query/errors.h"
#include "window/demands.h"

namespace millrace::query {
namespace {

using catalog::is_draft_id;
using catalog::kFirstDraftId;
using catalog::ReplaceReferenceTable;

// How often saving is tried again after other transactions came first.
constexpr int kRetriesMax = 50;

Result<catalog::State> drafted(catalog::State state, catalog::Change change) {
  state.next_id = catalog::next_draft_id(state);
  if (const Result<> placed = catalog::place_new_tables(state.nodes, 0, change); !placed)
    return std::unexpected(placed.error());
  return catalog::changed(std::move(state), change);
}

Error conflict(const Error& cause) {
  return {sqlstate::kChangedMeanwhile, "could not serialize access due to a concurrent change: {}",
          cause.message()};
}

const catalog::ReferenceTable* replacement_in(const catalog::Step& step) {
  const auto* replace = std::get_if<ReplaceReferenceTable>(&step);
  return replace ? &replace->table : nullptr;
}

}  // namespace

// A new table brings its views, so that they are there for its first records.
bool Draft::Edit::defines(partition::TableId table) const {
  if (const auto* alter = std::get_if<catalog::AlterTable>(&step)) return alter->table.id == table;
  if (const auto* create = std::get_if<catalog::CreateView>(&step))
    return create->view.table == table && is_draft_id(table);
  return created == table;
}

Task<CatalogPtr> Draft::catalog() {
  const CatalogPtr committed = engine_->catalog.state();
  if (empty()) co_return committed;
  if (base_ != committed) {
    co_await move_added_rows_to(*committed);
    Result<catalog::State> result = drafted(*committed, change());
    if (!result) throw conflict(result.error());
    base_ = committed;
    result_ = std::make_shared<catalog::State>(std::move(*result));
  }
  co_return result_;
}

void Draft::add(const CatalogPtr& seen, std::vector<catalog::Step> steps) {
  std::vector<Edit> edits;
  edits.reserve(steps.size());
  for (catalog::Step& step : steps) edits.push_back({std::move(step)});
  record(seen, std::move(edits));
}

Task<> Draft::add_rows(CatalogPtr seen, uint32_t reference_table, Batch rows) {
  Edit edit =
      co_await with_rows(*seen, *catalog::find(seen->reference_tables, reference_table), std::move(rows));
  record(seen, {std::move(edit)});
}

void Draft::record(const CatalogPtr& seen, std::vector<Edit> edits) {
  catalog::Together together;
  for (const Edit& edit : edits) together.steps.push_back(edit.step);
  catalog::State state = or_throw(drafted(*seen, std::move(together)));
  uint32_t next_id = catalog::next_draft_id(*seen);
  for (Edit& edit : edits) {
    // A view is followed by the grant to its owner, or by the table of its saved windows.
    const bool may_create =
        &edit == &edits.front() || std::holds_alternative<catalog::CreateTable>(edit.step);
    if (may_create && next_id < state.next_id) edit.created = next_id++;
  }
  for (Edit& edit : edits) {
    if (const catalog::ReferenceTable* table = replacement_in(edit.step)) {
      edit.holding = std::make_shared<Holding>(std::make_shared<QueryMemory>(engine_->pool, Allowance()));
      edit.holding->set(table->rows.memory_bytes());
    }
  }
  if (empty()) base_ = seen;
  result_ = std::make_shared<catalog::State>(std::move(state));
  for (Edit& edit : edits) keep(std::move(edit));
}

// Each change of a reference table has all of its rows, so only the last is kept.
void Draft::keep(Edit edit) {
  if (auto* replace = std::get_if<ReplaceReferenceTable>(&edit.step)) {
    const auto earlier = std::ranges::find_if(edits_, [&](const auto& other) {
      return replacement_in(other->step) && replacement_in(other->step)->id == replace->table.id;
    });
    if (earlier != edits_.end()) {
      replace->table.version = replacement_in((*earlier)->step)->version;
      if (edit.rows_before) edit.rows_before = (*earlier)->rows_before;
      edits_.erase(earlier);
      base_ = nullptr;
    }
  }
  edits_.push_back(std::make_shared<Edit>(std::move(edit)));
}

Task<Draft::Edit> Draft::with_rows(const catalog::State& state, catalog::ReferenceTable table,
                                   Batch added) const {
  const size_t rows_before = table.rows.rows;
  BatchBuilder rows(types_of(table.columns));
  rows.append(table.rows);
  rows.append(added);
  co_return Edit{.step = co_await replacing_rows(engine_->runtime(), state, std::move(table), rows.view()),
                 .rows_before = rows_before};
}

Task<> Draft::move_added_rows_to(const catalog::State& state) {
  for (std::shared_ptr<const Edit>& edit : edits_) {
    if (!edit->rows_before) continue;
    const catalog::ReferenceTable& mine = *replacement_in(edit->step);
    const auto newer = catalog::find(state.reference_tables, mine.id);
    if (!newer || newer->version == mine.version) continue;
    Batch added = mine.rows.slice(*edit->rows_before, mine.rows.rows);
    for (const Field& column : newer->columns | std::views::drop(mine.columns.size()))
      added.columns.push_back(Column::all_null(column.type, added.rows));
    Edit moved = co_await with_rows(state, *newer, std::move(added));
    moved.holding = edit->holding;
    edit = std::make_shared<Edit>(std::move(moved));
  }
}

catalog::Together Draft::change() const {
  catalog::Together together;
  for (const auto& edit : edits_) together.steps.push_back(edit->step);
  return together;
}

Task<> Draft::announce_views() const {
  const CatalogPtr saved = engine_->catalog.state();
  std::set<partition::TableId> tables;
  for (const auto& [name, view] : result_->views) {
    const auto created = is_draft_id(view->plan_id()) ? catalog::find(saved->views, name) : nullptr;
    if (created) tables.insert(created->table);
  }
  for (const auto& [name, table] : result_->tables) {
    if (!table->rollup || !is_draft_id(table->id)) continue;
    if (const auto view = catalog::find(saved->views, table->rollup->view)) tables.insert(view->table);
  }
  for (const partition::TableId table : tables)
    co_await window::announce_views(engine_->router(), *saved, table);
}

Task<> Draft::save() && {
  if (empty()) co_return;
  catalog::Service& service = engine_->catalog;
  for (int retries = 0;; ++retries) {
    co_await catalog();
    const Result<> saved = co_await service.change(change());
    if (saved) break;
    if (saved.error().is(sqlstate::kUnavailable) || service.state() == base_) throw Error(saved.error());
    if (retries == kRetriesMax) throw conflict(saved.error());
  }
  co_await announce_views();
}

bool Draft::defines(partition::TableId table) const {
  return std::ranges::any_of(edits_, [&](const auto& edit) { return edit->defines(table); });
}

Task<partition::TablePtr> Draft::save_definition(partition::TablePtr table) {
  // Each part counts its draft ids from the first.
  struct Part {
    Draft draft;
    uint32_t next_id = kFirstDraftId;
  };
  std::map<uint32_t, uint32_t> new_ids;
  const auto move_to = [&](Part& part, Edit edit) {
    catalog::for_each_id(edit.step, [&](uint32_t& id) { id = is_draft_id(id) ? new_ids.at(id) : id; });
    if (edit.created != 0) {
      new_ids[edit.created] = part.next_id;
      edit.created = part.next_id++;
    }
    part.draft.edits_.push_back(std::make_shared<Edit>(std::move(edit)));
  };

  Part first{Draft(*engine_)};
  for (const auto& edit : edits_) {
    if (edit->defines(table->id)) move_to(first, *edit);
  }
  if (const auto alone = drafted(*engine_->catalog.state(), first.draft.change()); !alone) {
    throw Error(
        sqlstate::kUnsupported,
        "a write to \"{}\" is saved at once, and so is the table, but its definition depends on other "
        "changes of this transaction ({}); COMMIT them first",
        table->name, alone.error().message());
  }
  // The views that the transaction drops are still there.
  if (const partition::TablePtr before = catalog::find(engine_->catalog.state()->tables, table->id))
    check_open_fields(*engine_->catalog.state(), *before, *table);
  co_await std::move(first.draft).save();

  const CatalogPtr committed = engine_->catalog.state();
  const partition::TablePtr saved = catalog::find(committed->tables, table->name);
  Part rest{Draft(*engine_)};
  for (const auto& edit : edits_) {
    if (!edit->defines(table->id)) {
      move_to(rest, *edit);
    } else if (edit->created != 0) {
      const auto* view = std::get_if<catalog::CreateView>(&edit->step);
      const std::string& name = view ? view->view.name : table->name;
      const std::optional<uint32_t> id = committed->id_of(name);
      if (!id) throw conflict(Error(sqlstate::kUndefinedTable, "\"{}\" has been dropped", name));
      new_ids[edit->created] = *id;
    }
  }
  if (!saved) throw conflict(Error(sqlstate::kUndefinedTable, "\"{}\" has been dropped", table->name));
  *this = std::move(rest.draft);
  co_return saved;
}

}  // namespace millrace::query
