#include "query/command/transaction_state.h"

#include "base/finalized.h"
#include "catalog/access/login.h"
#include "catalog/model/room.h"
#include "catalog/model/schemas.h"
#include "column/builder.h"
#include "column/dropped.h"
#include "query/bind/validity.h"
#include "query/command/contention.h"
#include "query/command/open_fields.h"
#include "query/command/reference_table.h"
#include "query/parse/errors.h"
#include "query/parse/overloaded.h"
#include "window/definition/demands.h"
#include "window/definition/plan.h"

namespace millrace::query {
namespace {

using catalog::is_draft_id;
using catalog::kFirstDraftId;
using catalog::ReplaceReferenceTable;

Result<catalog::State> applied(catalog::State state, catalog::Change change, uint32_t layout) {
  if (const Result<> placed = catalog::place_new_tables(state.nodes, 0, change); !placed)
    return std::unexpected(placed.error());
  return catalog::changed(std::move(state), change, layout);
}

// By this release's rules, also while the catalog's replicas must still go by those of the one before.
Result<catalog::State> drafted(const catalog::State& before, catalog::Change change) {
  catalog::State state = before;
  state.next_id = catalog::next_draft_id(state);
  Result<catalog::State> after = applied(std::move(state), std::move(change), newest_layout());
  try {
    if (after) check_validity(before, *after);
  } catch (const Error& error) {
    return std::unexpected(error);
  }
  return after;
}

// Until the upgrade is finalized, the replicas go by rules under which a few transactions end otherwise.
void refuse_if_logged_otherwise(const catalog::State& state, const catalog::Together& change) {
  const Result<catalog::State> meant = applied(state, change, newest_layout());
  if (!meant) return;
  const Result<catalog::State> logged = applied(state, change, state.layout);
  if (!logged && logged.error().is(sqlstate::kChangedMeanwhile))
    throw not_finalized("replacing a view and changing its options in one transaction");
  const auto has_same_authors = [](const auto& a, const auto& b) {
    return a.second->authors == b.second->authors;
  };
  if (logged && (!std::ranges::equal(meant->plain_views, logged->plain_views, has_same_authors) ||
                 !std::ranges::equal(meant->views, logged->views, has_same_authors))) {
    throw not_finalized(
        "OWNER TO for a view that a user has replaced or left, or DROP USER beside other changes of that "
        "user,");
  }
}

// Whether it could make something invalid, or drop more, if another transaction came first.
bool needs_check_at_commit(const catalog::Step& step) {
  return std::visit(Overloaded{
                        [](const catalog::CreateTable& create) { return create.table.rollup.has_value(); },
                        [](const catalog::CreateView& create) { return create.view.source != 0; },
                        [](const catalog::ReplaceView&) { return true; },
                        [](const catalog::PutPlainView& put) {
                          return put.view.id != 0 || (put.views_checked && !put.views_checked->empty());
                        },
                        [](const catalog::PutPublication& put) { return put.publication.id == 0; },
                        [](const catalog::AlterTable& alter) { return alter.views_checked.has_value(); },
                        [](const catalog::DropTable& drop) { return drop.cascade; },
                        [](const catalog::DropView& drop) { return drop.cascade; },
                        [](const auto&) { return false; },
                    },
                    step);
}

// Running the transaction again would not help.
bool is_no_conflict(const Error& cause) {
  return cause.is(sqlstate::kNotAllowed) || cause.is(sqlstate::kRefusedClient) ||
         cause.is(sqlstate::kLimitExceeded);
}

Error conflict(const Error& cause) {
  if (is_no_conflict(cause)) return cause;
  return {sqlstate::kChangedMeanwhile, "could not serialize access due to a concurrent change: {}",
          cause.message()};
}

Error not_separable(std::string_view table, const Error& cause) {
  return {sqlstate::kUnsupported,
          "a write to \"{}\" is saved at once, and so is the table, but its definition depends on other "
          "changes of this transaction ({}); COMMIT them first",
          table, cause.message()};
}

Error dropped_meanwhile(std::string_view name) {
  return conflict(Error(sqlstate::kUndefinedTable, "\"{}\" has been dropped", name));
}

const catalog::AlterTable* alteration_of(partition::TableId table, const catalog::Step& step) {
  const auto* alter = std::get_if<catalog::AlterTable>(&step);
  return alter && alter->table.id == table ? alter : nullptr;
}

// The stream table or materialized view that a step gives a view, a retention or an owner to, or changes.
// Zero if none.
uint32_t subject_of(const catalog::Step& step) {
  return std::visit(Overloaded{
                        [](const catalog::CreateTable& create) {
                          return create.table.rollup ? create.table.rollup->view : 0;
                        },
                        [](const catalog::AlterTable& alter) { return alter.table.id; },
                        [](const catalog::ExpectViews& expected) { return expected.table; },
                        [](const catalog::CreateView& create) { return create.view.table; },
                        [](const catalog::ReplaceView& replace) { return replace.view.id; },
                        [](const catalog::RenameRelation& rename) { return rename.id; },
                        [](const catalog::ResetRetention& reset) { return reset.view; },
                        [](const catalog::SetRowSecurity& set) { return set.relation; },
                        [](const catalog::Grant& grant) {
                          return (grant.rights & catalog::bit(Right::kOwn)) != 0 ? grant.relations.front()
                                                                                 : 0;
                        },
                        [](const auto&) { return uint32_t{0}; },
                    },
                    step);
}

// Such a step follows the view that it is for.
bool is_expectation(const catalog::Step& step) {
  return std::holds_alternative<catalog::ExpectOpenFields>(step) ||
         std::holds_alternative<catalog::ExpectColumns>(step);
}

// Whether `later` would mean something else if it were made before `earlier`, though both might succeed. The
// other steps that a write saves name what they need by id.
bool must_follow(const catalog::Step& later, const catalog::Step& earlier) {
  const auto* grant = std::get_if<catalog::Grant>(&later);
  const auto* schema = std::get_if<catalog::CreateSchema>(&later);
  if (grant == nullptr && schema == nullptr) return false;
  const std::string& user = grant != nullptr ? grant->user : schema->owner;
  return std::visit(Overloaded{
                        [&](const catalog::DropUser& drop) { return drop.name == user; },
                        [&](const catalog::Grant& other) {
                          return grant != nullptr && other.user == user && other.revoke != grant->revoke &&
                                 (other.rights & grant->rights) != 0 &&
                                 std::ranges::count(other.relations, grant->relations.front()) > 0;
                        },
                        [](const auto&) { return false; },
                    },
                    earlier);
}

const catalog::ReferenceTable* replacement_in(const catalog::Step& step) {
  const auto* replace = std::get_if<ReplaceReferenceTable>(&step);
  return replace ? &replace->table : nullptr;
}

// Whether the clock keeps all that `view` needs for the sake of an earlier one. Telling it would then only
// cost a second round of consensus.
bool is_covered(const Engine& engine, const catalog::State& state, const catalog::ViewDef& view) {
  const auto announced = engine.announced_views.find(view.table);
  if (announced == engine.announced_views.end()) return false;
  const catalog::ViewDef& earlier = *announced->second;
  const auto present = catalog::find(state.views, earlier.id);
  return present && present->plan_id() == earlier.plan_id() && earlier.source == 0 && view.source == 0 &&
         window::window_of(view.plan).longest() <= window::window_of(earlier.plan).longest();
}

}  // namespace

Task<CatalogPtr> TransactionState::catalog() {
  const CatalogPtr committed = engine_->catalog.state();
  if (empty()) co_return committed;
  if (base_ != committed) {
    for (const auto& edit : edits_) {
      if (const auto name = edit->named.given_anew(*committed)) throw dropped_meanwhile(*name);
    }
    co_await move_added_rows_to(*committed);
    Result<catalog::State> result = drafted(*committed, change(*committed));
    if (!result) throw conflict(result.error());
    base_ = committed;
    result_ = std::make_shared<catalog::State>(std::move(*result));
  }
  co_return result_;
}

void TransactionState::add(const CatalogPtr& seen, std::vector<catalog::Step> steps,
                           catalog::Authority authority, uint64_t statement) {
  std::vector<Edit> edits;
  edits.reserve(steps.size());
  for (catalog::Step& step : steps) edits.push_back({.step = std::move(step), .statements = {statement}});
  record(seen, std::move(edits), std::move(authority));
}

Task<> TransactionState::add_rows(CatalogPtr seen, uint32_t reference_table, Batch rows,
                                  catalog::Author actor) {
  Edit edit = co_await with_rows(*catalog::find(seen->reference_tables, reference_table), std::move(rows));
  record(seen, {std::move(edit)}, {std::move(actor), {{reference_table, Right::kWrite}}});
}

void TransactionState::record(const CatalogPtr& seen, std::vector<Edit> edits, catalog::Authority authority) {
  catalog::Together together{.authority = authority,
                             .sizes = catalog::unrecorded_sizes(*seen),
                             .memory_bytes = engine_->runtime().memory().limit_bytes()};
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
    const auto* create = std::get_if<catalog::CreateReferenceTable>(&edit.step);
    if (const catalog::ReferenceTable* table =
            create != nullptr ? &create->table : replacement_in(edit.step)) {
      edit.holding = std::make_shared<Holding>(std::make_shared<QueryMemory>(engine_->pool, Allowance()));
      edit.holding->set(table->rows.memory_bytes());
    }
  }
  if (edits.empty()) return;
  authority_.actor = std::move(authority.actor);
  authority_.rights.merge(authority.rights);
  if (empty()) base_ = seen;
  for (Edit& edit : edits) edit.named = NamedObjects(edit.step, base_ ? *base_ : *engine_->catalog.state());
  result_ = std::make_shared<catalog::State>(std::move(state));
  for (Edit& edit : edits) keep(std::move(edit));
}

// Each change of a reference table has all of its rows, so only the last is kept.
void TransactionState::keep(Edit edit) {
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

Task<TransactionState::Edit> TransactionState::with_rows(catalog::ReferenceTable table, Batch added) const {
  const size_t rows_before = table.rows.rows;
  co_return Edit{.step = co_await adding_rows(engine_->runtime(), std::move(table), std::move(added)),
                 .rows_before = rows_before};
}

Task<> TransactionState::move_added_rows_to(const catalog::State& state) {
  for (std::shared_ptr<const Edit>& edit : edits_) {
    if (!edit->rows_before) continue;
    const catalog::ReferenceTable& mine = *replacement_in(edit->step);
    const auto newer = catalog::find(state.reference_tables, mine.id);
    if (!newer || newer->version == mine.version) continue;
    const auto has_new_default = [&](const auto& rule) {
      return rule.first >= mine.columns.size() && !rule.second.default_sql.empty();
    };
    if (std::ranges::any_of(newer->rules, has_new_default))
      throw conflict(
          Error(sqlstate::kChangedMeanwhile, "\"{}\" has gained a column with a default", newer->name));
    Batch added = mine.rows.slice(*edit->rows_before, mine.rows.rows);
    for (const Field& column : newer->columns | std::views::drop(mine.columns.size()))
      added.columns.push_back(Column::all_null(column.type, added.rows));
    Edit moved = co_await with_rows(*newer, std::move(added));
    moved.holding = edit->holding;
    edit = std::make_shared<Edit>(std::move(moved));
  }
}

catalog::Together TransactionState::change(const catalog::State& state) const {
  catalog::Together together{.authority = authority_,
                             .sizes = catalog::unrecorded_sizes(state),
                             .memory_bytes = engine_->runtime().memory().limit_bytes(),
                             .may_drop = may_drop_};
  for (const auto& edit : edits_) together.steps.push_back(edit->step);
  return together;
}

Task<> TransactionState::announce_views() const {
  const CatalogPtr saved = engine_->catalog.state();
  std::set<partition::TableId> tables;
  std::set<partition::TableId> must_hear;  // A table that is new has its views from the beginning.
  std::map<partition::TableId, catalog::Views::Ptr> announced;
  result_->views.for_each_change_since(saved->views, [&](const auto&, const catalog::Views::Ptr& view) {
    const auto created = view && is_draft_id(view->plan_id()) ? saved->views.find(view->name) : nullptr;
    if (!created || is_covered(*engine_, *saved, *created)) return;
    (is_draft_id(view->table) ? tables : must_hear).insert(created->table);
    announced[created->table] = created;
  });
  // A retention that is given again has to wait as its first try did.
  for (const auto& [name, table] : result_->tables) {
    const auto alters = [&](const auto& edit) { return alteration_of(table->id, edit->step) != nullptr; };
    if (!table->rollup || (!is_draft_id(table->id) && std::ranges::none_of(edits_, alters))) continue;
    const auto view = catalog::find(result_->views, table->rollup->view);
    if (view && !is_draft_id(view->table)) must_hear.insert(view->table);
  }
  std::set<partition::TableId> with_new_options;
  for (const auto& [name, table] : result_->tables) {
    if (!defines(table->id)) continue;
    const partition::TablePtr old = catalog::find(base_->tables, table->id);
    if (old && !moves_watermark_alike(old->options, table->options)) with_new_options.insert(table->id);
  }
  tables.insert(must_hear.begin(), must_hear.end());
  tables.insert(with_new_options.begin(), with_new_options.end());
  std::optional<Error> unheard;
  for (const partition::TableId table : tables) {
    try {
      const auto announce = with_new_options.contains(table) ? window::announce_options
                            : must_hear.contains(table)      ? window::announce_views_or_fail
                                                             : window::announce_views;
      if (co_await announce(engine_->router(), *saved, table) && announced.contains(table))
        engine_->announced_views[table] = announced[table];
    } catch (const Error& error) {
      // The views are committed, and the table may be gone. Its clock also reads the catalog by itself.
      if (error.is(sqlstate::kUnavailable)) unheard = error;
    }
  }
  std::erase_if(engine_->announced_views,
                [&](const auto& last) { return !catalog::find(saved->views, last.second->id); });
  if (unheard) throw Error(*unheard);
}

Task<> TransactionState::propose() {
  catalog::Service& service = engine_->catalog;
  for (Contention contention(engine_->runtime());; co_await contention.pause()) {
    co_await catalog();
    catalog::Together together = change(*base_);
    const bool replicas_check = base_->layout >= 9;
    if (!replicas_check) refuse_if_logged_otherwise(*base_, together);
    const bool goes_alone = !replicas_check && std::ranges::any_of(together.steps, needs_check_at_commit);
    Task<Result<>> saving =
        goes_alone ? service.change_unless_overtaken(std::move(together), base_->version, asked_at_)
                   : service.change_for_request(std::move(together), asked_at_);
    const Result<> saved = co_await saving;
    if (saved) break;
    const bool is_overtaken = goes_alone && saved.error().is(sqlstate::kChangedMeanwhile);
    if (saved.error().is(sqlstate::kUnavailable) || (service.state() == base_ && !is_overtaken))
      throw Error(saved.error());
    if (contention.is_over()) throw conflict(saved.error());
  }
  co_await announce_views();
}

Task<std::vector<catalog::Dropped>> TransactionState::cascaded() {
  std::set<uint32_t> named;
  bool cascades = false;
  const auto note = [&](const auto* drop) {
    if (drop == nullptr) return;
    named.insert(drop->id);
    cascades |= drop->cascade;
  };
  // A statement that drops a schema or a column names none of the relations that it has steps for.
  std::set<uint64_t> naming_none;
  for (const auto& edit : std::views::reverse(edits_)) {
    if (std::holds_alternative<catalog::DropSchema>(edit->step) ||
        std::holds_alternative<catalog::ExpectViews>(edit->step))
      naming_none.insert(edit->statements.begin(), edit->statements.end());
    if (!edit->statements.empty() && naming_none.contains(*edit->statements.begin())) {
      cascades = true;
      continue;
    }
    note(std::get_if<catalog::DropTable>(&edit->step));
    note(std::get_if<catalog::DropView>(&edit->step));
  }
  if (!cascades) co_return {};
  // Others may have added dependents since the statement ran.
  std::ignore = co_await engine_->catalog.sync();
  may_drop_ = named;
  TransactionState latest = *this;
  latest.may_drop_.reset();
  try {
    co_await latest.catalog();
  } catch (const Error&) {
    co_return {};  // Saving it fails alike.
  }
  std::vector<catalog::Dropped> dropped = catalog::dropped_between(*latest.base_, *latest.result_);
  for (const catalog::Dropped& each : dropped) may_drop_->insert(each.id);
  std::erase_if(dropped, [&](const catalog::Dropped& each) { return named.contains(each.id); });
  co_return dropped;
}

Task<> TransactionState::save() && {
  if (empty()) co_return;
  const auto see_through = [](TransactionState draft, Future<std::exception_ptr> ended) -> Task<> {
    try {
      co_await draft.propose();
      ended.set(nullptr);
    } catch (...) {
      ended.set(std::current_exception());
    }
  };
  Engine& engine = *engine_;
  const Future<std::exception_ptr> ended(engine.runtime());
  engine.tasks.spawn(see_through(std::move(*this), ended));
  if (const std::exception_ptr failure = co_await ended) std::rethrow_exception(failure);
}

bool TransactionState::defines(partition::TableId table) const {
  return std::ranges::any_of(edits_, [&](const auto& edit) {
    return edit->created == table || (alteration_of(table, edit->step) && !edit->only_shortens_retention);
  });
}

Task<partition::TablePtr> TransactionState::save_definition(partition::TablePtr table, SessionAudit& audit) {
  return is_draft_id(table->id) ? save_new_table(std::move(table), audit)
                                : save_alteration(std::move(table), audit);
}

// The whole draft fits base_, so a failure here is none of another transaction's doing.
catalog::State TransactionState::drafted_part(const catalog::State& state, TransactionState part,
                                              const std::string& table) const {
  part.authority_ = authority_;
  Result<catalog::State> result = drafted(state, part.change(state));
  if (result) return std::move(*result);
  if (is_no_conflict(result.error())) throw Error(result.error());
  throw not_separable(table, result.error());
}

Task<> TransactionState::save_part(TransactionState part) const {
  part.authority_ = authority_;
  part.asked_at_ = asked_at_;
  co_await std::move(part).save();
}

Task<partition::TablePtr> TransactionState::save_alteration(partition::TablePtr table, SessionAudit& audit) {
  co_await catalog();
  const CatalogPtr committed = base_;
  const partition::TablePtr before = catalog::find(committed->tables, table->id);
  if (!before) throw dropped_meanwhile(table->name);
  if (count_dropped(table->schema) > count_dropped(before->schema)) {
    throw Error(
        sqlstate::kUnsupported,
        "a write to \"{}\" is saved at once, and so is the table, but ROLLBACK must be able to undo its "
        "DROP COLUMN; COMMIT that first",
        table->name);
  }
  const auto alters = [&](const auto& edit) { return alteration_of(table->id, edit->step) != nullptr; };
  catalog::AlterTable alter{*table};
  const partition::TableDef& earliest =
      alteration_of(table->id, (*std::ranges::find_if(edits_, alters))->step)->table;
  alter.table.version = earliest.version;
  alter.table.moves = earliest.moves;
  const std::optional<Duration> retention = table->options.retention;
  const bool shortens = retention && (!before->options.retention || retention < before->options.retention);
  if (shortens) {
    alter.table.options.retention = before->options.retention;
    alter.table.options.retention_in_doubt = before->options.retention_in_doubt;
  }
  // The views that the transaction drops are still there.
  alter.views_checked = co_await check_open_fields(*engine_, committed, before, table);
  TransactionState first(*engine_);
  first.keep({std::move(alter)});
  std::set<uint64_t> statements;
  for (const auto& edit : edits_ | std::views::filter(alters))
    statements.insert(edit->statements.begin(), edit->statements.end());
  const auto rest_after = [&](const partition::TableDef& saved) {
    TransactionState rest = *this;
    rest.base_ = nullptr;
    std::erase_if(rest.edits_, alters);
    // The transaction's own views have been checked against its alterations.
    for (std::shared_ptr<const Edit>& edit : rest.edits_) {
      const auto* expected = std::get_if<catalog::ExpectOpenFields>(&edit->step);
      if (expected && expected->table == table->id)
        edit = std::make_shared<Edit>(catalog::ExpectOpenFields::of(*table));
    }
    if (shortens) {
      catalog::AlterTable shorten{saved};
      shorten.table.options.retention = retention;
      shorten.table.options.retention_in_doubt = false;
      rest.keep({.step = std::move(shorten), .only_shortens_retention = true, .statements = statements});
    }
    return rest;
  };
  // A rest that no longer fits would pass for a conflict, in every run of the transaction.
  const catalog::State altered = drafted_part(*committed, first, table->name);
  drafted_part(altered, rest_after(*catalog::find(altered.tables, table->id)), table->name);
  co_await audit.commit_part(statements, shortens, save_part(std::move(first)));

  const partition::TablePtr saved = catalog::find(engine_->catalog.state()->tables, table->id);
  if (!saved) throw dropped_meanwhile(table->name);
  *this = rest_after(*saved);
  co_return saved;
}

Task<partition::TablePtr> TransactionState::save_new_table(partition::TablePtr table, SessionAudit& audit) {
  // Each part counts its draft ids from the first.
  struct Part {
    TransactionState draft;
    uint32_t next_id = kFirstDraftId;
  };
  std::map<uint32_t, uint32_t> new_ids;
  const auto move_to = [&](Part& part, Edit edit) {
    catalog::for_each_id(edit.step, [&](uint32_t& id) {
      if (!is_draft_id(id)) return;
      if (!new_ids.contains(id))
        throw not_separable(table->name,
                            Error(sqlstate::kUnsupported, "a view of it reads another new table"));
      id = new_ids[id];
    });
    if (edit.created != 0) {
      new_ids[edit.created] = part.next_id;
      edit.created = part.next_id++;
    }
    part.draft.edits_.push_back(std::make_shared<Edit>(std::move(edit)));
  };

  Part first{TransactionState(*engine_)};
  Edits others;
  // A colocated dimension cannot be without its table.
  const CatalogPtr seen = co_await catalog();
  const partition::TablePtr root =
      is_draft_id(table->colocate_with) ? catalog::find(seen->tables, table->colocate_with) : table;
  const std::set<uint32_t> needed{root->id, table->id, schema_of(*seen, root->name)->id,
                                  schema_of(*seen, table->name)->id};
  for (bool goes_first = false; const auto& edit : edits_) {
    if (const auto* alter = std::get_if<catalog::AlterSchema>(&edit->step); alter && alter->name)
      throw not_separable(table->name, Error(sqlstate::kUnsupported, "a schema is renamed"));
    if (!is_expectation(edit->step))
      goes_first = needed.contains(edit->created) || new_ids.contains(subject_of(edit->step));
    if (!goes_first) {
      others.push_back(edit);
      continue;
    }
    if (std::ranges::any_of(others, [&](const auto& other) { return must_follow(edit->step, other->step); }))
      throw not_separable(table->name, Error(sqlstate::kUnsupported, "its owner is changed too"));
    move_to(first, *edit);
  }
  drafted_part(*base_, first.draft, table->name);
  // The others must still fit afterwards, but may have made and dropped something of the same name.
  Part reordered = first;
  for (const auto& edit : others) move_to(reordered, *edit);
  for (const auto& edit : others) new_ids.erase(edit->created);
  drafted_part(*base_, reordered.draft, table->name);
  std::set<uint64_t> statements;
  for (const auto& edit : first.draft.edits_)
    statements.insert(edit->statements.begin(), edit->statements.end());
  co_await audit.commit_part(std::move(statements), false, save_part(first.draft));

  const CatalogPtr committed = engine_->catalog.state();
  const partition::TablePtr saved = catalog::find(committed->tables, table->name);
  if (!saved) throw dropped_meanwhile(table->name);
  // One change draws its ids in a row.
  for (const uint32_t own = new_ids.at(table->id); auto& [draft_id, id] : new_ids) id = id - own + saved->id;
  Part rest{TransactionState(*engine_)};
  for (const auto& edit : others) move_to(rest, *edit);
  rest.draft.authority_ = authority_;
  *this = std::move(rest.draft);
  co_return saved;
}

}  // namespace millrace::query
