#include "query/command/temporary_tables.h"

#include "column/builder.h"
#include "query/bind/names.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

using catalog::Step;

constexpr size_t kBytesPerTable = 1024;
constexpr size_t kBytesPerColumn = 512;

catalog::State empty_catalog() {
  catalog::State state{.next_id = kTemporarySchemaId + 1, .layout = newest_layout(), .schemas = {}};
  catalog::put(state.schemas,
               {kTemporarySchemaId, std::string(kTemporarySchema), catalog::SchemaDef::kUsage});
  return state;
}

bool is_about_temporary(Step& step) {
  bool is_about = false;
  catalog::for_each_id(step, [&](uint32_t id) { is_about |= is_temporary(id); });
  return is_about;
}

void check_is_private(const catalog::State& state, const Step& step) {
  if (const auto* rename = std::get_if<catalog::RenameRelation>(&step)) {
    return refuse_if(parts_of(state, rename->name).schema != kTemporarySchema,
                     "moving a temporary table to another schema");
  }
  refuse_if(!std::holds_alternative<catalog::ReplaceReferenceTable>(step) &&
                !std::holds_alternative<catalog::DropTable>(step) &&
                !std::holds_alternative<catalog::SetComments>(step) &&
                !std::holds_alternative<catalog::ExpectViews>(step),
            "a grant, owner or policy for a temporary table, or a change of pg_temp,");
}

size_t definition_bytes(const catalog::State& state, const catalog::ReferenceTable& table) {
  size_t bytes = kBytesPerTable + kBytesPerColumn * table.columns.size();
  for (const auto& [column, rule] : table.rules) bytes += 2 * rule.default_sql.size();
  if (const auto comments = state.comments.find(table.id); comments != state.comments.end()) {
    for (const auto& [column, text] : *comments->second) bytes += text.size();
  }
  return bytes;
}

}  // namespace

CatalogPtr TemporaryTables::laid_over(const CatalogPtr& shared, const std::string& user) const {
  if (!contents_ || contents_->tables.empty()) return shared;
  const catalog::State& own = contents_->catalog;
  const auto both = std::make_shared<catalog::State>(*shared);
  both->schemas.insert(own.schemas.begin(), own.schemas.end());
  both->reference_tables.insert(own.reference_tables.begin(), own.reference_tables.end());
  both->comments.insert(own.comments.begin(), own.comments.end());
  if (const auto found = catalog::find(shared->users, user)) {
    catalog::User owner = *found;
    for (const auto& [id, table] : contents_->tables)
      owner.rights[id] = catalog::bit(Right::kOwn) | catalog::bit(Right::kAdmin);
    catalog::put(both->users, std::move(owner));
  }
  return both;
}

void TemporaryTables::create(catalog::ReferenceTable table, OnCommit on_commit, SessionMemory& memory) {
  const std::string key = table.name;
  std::shared_ptr<Contents> next = after({catalog::CreateReferenceTable{std::move(table)}});
  next->tables[next->catalog.reference_tables.at(key)->id].on_commit = on_commit;
  keep(std::move(next), memory);
}

std::vector<Step> TemporaryTables::take_steps(std::vector<Step> steps, SessionMemory& memory) {
  if (!contents_) return steps;
  std::vector<Step> own;
  std::vector<Step> others;
  for (Step& step : steps) (is_about_temporary(step) ? own : others).push_back(std::move(step));
  for (const Step& step : own) check_is_private(contents_->catalog, step);
  if (!own.empty()) keep(after(std::move(own)), memory);
  return others;
}

void TemporaryTables::apply_on_commit() {
  if (!contents_) return;
  std::vector<Step> steps;
  for (const auto& [key, table] : contents_->catalog.reference_tables) {
    const OnCommit on_commit = contents_->tables.at(table->id).on_commit;
    if (on_commit == OnCommit::kDrop) steps.emplace_back(catalog::DropTable{key});
    if (on_commit != OnCommit::kDeleteRows || table->rows.rows == 0) continue;
    catalog::ReferenceTable emptied = *table;
    emptied.rows = BatchBuilder(types_of(table->columns)).view();
    steps.emplace_back(catalog::ReplaceReferenceTable{std::move(emptied)});
  }
  if (!steps.empty()) contents_ = after(std::move(steps));
}

void TemporaryTables::drop_all() {
  if (!contents_ || contents_->tables.empty()) return;
  std::vector<Step> steps;
  for (const auto& [key, table] : contents_->catalog.reference_tables)
    steps.emplace_back(catalog::DropTable{key});
  contents_ = after(std::move(steps));
}

std::shared_ptr<TemporaryTables::Contents> TemporaryTables::after(std::vector<Step> steps) const {
  auto next = std::make_shared<Contents>(contents_ ? *contents_ : Contents{empty_catalog()});
  next->catalog = or_throw(catalog::changed(std::move(next->catalog), catalog::Together{std::move(steps)}));
  std::map<uint32_t, Table> earlier = std::exchange(next->tables, {});
  for (const auto& [key, table] : next->catalog.reference_tables) {
    Table& kept = next->tables[table->id] = std::move(earlier[table->id]);
    if (table->rows.rows == 0) kept.rows.reset();
  }
  return next;
}

// A version that a transaction or a savepoint may return to holds its own memory.
void TemporaryTables::keep(std::shared_ptr<Contents> next, SessionMemory& memory) {
  const catalog::State& state = next->catalog;
  for (const auto& [key, table] : state.reference_tables) {
    const auto old = contents_ ? catalog::find(contents_->catalog.reference_tables, key) : nullptr;
    const size_t bytes = definition_bytes(state, *table);
    Table& held = next->tables.at(table->id);
    if (!old || old->id != table->id || bytes != definition_bytes(contents_->catalog, *old))
      held.definition = memory.hold(bytes, SessionMemory::Use::kKeeping);
    if (old != table && table->rows.rows > 0)
      held.rows = memory.hold(table->rows.memory_bytes(), SessionMemory::Use::kKeeping);
  }
  contents_ = std::move(next);
}

}  // namespace millrace::query
