#include "query/command/publications.h"

#include "base/finalized.h"
#include "catalog/model/lakes.h"
#include "catalog/model/row_security.h"
#include "format/parse.h"
#include "format/print.h"
#include "partition/clock/client.h"
#include "query/bind/view_advice.h"
#include "query/parse/errors.h"
#include "window/definition/plan.h"

namespace millrace::query {
namespace {

using catalog::PublicationDef;

std::string published_key(const Environment& environment, const PgQuery__CreatePublicationStmt& create) {
  const PgQuery__PublicationObjSpec* object =
      create.n_pubobjects == 1 ? create.pubobjects[0]->publication_obj_spec : nullptr;
  if (object == nullptr || object->pubobjtype != PG_QUERY__PUBLICATION_OBJ_SPEC_TYPE__PUBLICATIONOBJ_TABLE)
    throw Error(sqlstate::kUnsupported,
                "a publication sends one materialized view or table; name it after FOR TABLE");
  if (object->pubtable->where_clause != nullptr || object->pubtable->n_columns > 0)
    throw Error(sqlstate::kUnsupported,
                "a publication takes no list of columns and no WHERE; put them in a view");
  return existing_key(environment, name_in(*object->pubtable->relation));
}

partition::TablePtr table_of_lake(const Environment& environment, const std::string& name) {
  const catalog::State& state = *environment.catalog;
  const partition::TablePtr table = state.stream_table(name);
  if (!table && !state.has_relation(name)) throw undefined_relation(name);
  if (!table || table->valid_from) {
    throw Error(
        sqlstate::kUnsupported,
        "connector = 'parquet' publishes the records of a table that has an event_time, and \"{}\" is none",
        name);
  }
  table->check_is_whole();
  return table;
}

catalog::Views::Ptr published_view(const Environment& environment, const std::string& name) {
  if (catalog::Views::Ptr view = environment.catalog->views.find(name)) return view;
  throw not_a_view(
      *environment.catalog, name,
      {code::kWrongObjectType, "\"{}\" is not a materialized view, so it cannot be published", name});
}

Timestamp from_of(const Option& option, Duration lag) {
  const std::string text = option.value.value_or("");
  if (text == "-infinity") return kBeginningOfTime;
  const Timestamp time = timestamp(format::parse_timestamp(text));
  if (format::needs_zone(text, {}))
    throw Error(sqlstate::kInvalidParameter,
                "from needs an offset or a zone, as in '2027-01-01 00:00 Europe/Berlin'");
  return time + lag;
}

// Without `from` it begins with the next final.
Task<> set_beginning(Engine& engine, PublicationDef& def, partition::TableId table, Duration lag,
                     std::optional<Timestamp> from) {
  if (from && *from < def.from) {
    throw Error(sqlstate::kInvalidParameter,
                "from cannot go back before {}; to send windows again, create another publication",
                format::to_rfc3339(micros(def.from - lag)));
  }
  partition::ClockReading clock;
  if (!catalog::is_draft_id(table)) clock = co_await partition::read_clock(engine.router(), table);
  const partition::ClockState& marks = clock.marks;
  if (def.id == 0)
    def.created_at = clock.time.is_known() ? clock.time.earliest : engine.router().runtime().wall_time();
  def.from = from.value_or(marks.watermark.value_or(kBeginningOfTime));
  def.retained_from = std::max(marks.cutoff, marks.expiring_before);
  const std::optional<catalog::Lake> lake = catalog::lake_of(def);
  if (!lake) co_return;
  // A period that has lost no record yet stays whole from now on, though its start is past the retention.
  def.retained_from = std::max(marks.retained_from(), marks.expiring_before - lake->period);
  def.options.emplace(catalog::lake_option::kBegan, std::to_string(micros(catalog::lake_of(def)->first)));
}

Task<> put_publication(SessionState& session, const Environment& environment, PublicationDef def,
                       Nodes options) {
  Engine& engine = session.engine;
  refuse_if(!engine.set_destination, "a publication on this node");
  const catalog::Views::Ptr view = environment.catalog->views.find(def.view);
  const Duration lag = view ? window::window_of(view->plan).lag() : 0us;
  const catalog::State& state = *environment.catalog;
  if (catalog::is_restricted(state, environment.user, def.view))
    throw catalog::denied_by_policies(state.name_of(def.view).value_or(""));
  std::optional<Timestamp> from;
  std::map<std::string, std::string> destination;
  for (const Option& option : options_of(options)) {
    if (option.name == "enabled") {
      def.is_enabled = format::parse_boolean(option.value.value_or("true"));
    } else if (option.name == "from") {
      from = from_of(option, lag);
    } else if (option.name == "hold_retention") {
      def.hold_max = duration_of(option);
    } else {
      destination[option.name] = option.value.value_or("");
    }
  }
  engine.set_destination(def, std::move(destination));
  const std::optional<catalog::Lake> before = def.id == 0 ? std::nullopt : catalog::lake_of(def);
  if (from || def.id == 0) co_await set_beginning(engine, def, catalog::table_of(state, def), lag, from);
  const std::optional<catalog::Lake> lake = catalog::lake_of(def);
  co_await change_catalog(session, environment, {catalog::PutPublication{std::move(def)}});
  if (!before || lake->first <= before->first) co_return;
  session.warn(Error(code::kWarning,
                     "the files of periods before {} get no later change or erasure, and an earlier one only "
                     "if their records have not expired",
                     format::to_rfc3339(micros(lake->first))));
}

}  // namespace

Task<std::string> create_publication(SessionState& session, Binder& binder,
                                     const PgQuery__CreatePublicationStmt& create) {
  binder.environment.require(Right::kAdmin);
  bool is_lake = false;
  for (const Option& option : options_of(MILLRACE_LIST(create, options))) {
    if (option.name == "connector") is_lake = option.value == "parquet";
  }
  if (is_lake) refuse_until_finalized("a publication with connector = 'parquet'");
  const std::string key = published_key(binder.environment, create);
  const catalog::Views::Ptr view = is_lake ? nullptr : published_view(binder.environment, key);
  const uint32_t relation = view ? view->id : table_of_lake(binder.environment, key)->id;
  co_await put_publication(session, binder.environment, {.name = create.pubname, .view = relation},
                           MILLRACE_LIST(create, options));
  co_return "CREATE PUBLICATION";
}

Task<std::string> alter_publication(SessionState& session, Binder& binder,
                                    const PgQuery__AlterPublicationStmt& alter) {
  binder.environment.require(Right::kAdmin);
  refuse_if(alter.n_options == 0, "ALTER PUBLICATION, other than SET (...),");
  const auto def = catalog::find(binder.environment.catalog->publications, alter.pubname);
  if (!def) throw Error(sqlstate::kUndefinedObject, "publication \"{}\" does not exist", alter.pubname);
  co_await put_publication(session, binder.environment, *def, MILLRACE_LIST(alter, options));
  co_return "ALTER PUBLICATION";
}

Task<std::string> drop_publications(SessionState& session, Binder& binder, const PgQuery__DropStmt& drop) {
  binder.environment.require(Right::kAdmin);
  const std::vector<std::string> names = strings_of(MILLRACE_LIST(drop, objects));
  std::vector<catalog::Step> steps;
  for (const std::string& name : std::set(names.begin(), names.end())) {
    if (drop.missing_ok && !binder.environment.catalog->publications.contains(name)) {
      session.notice_skipping({sqlstate::kUndefinedObject, "publication \"{}\" does not exist", name});
    } else {
      steps.emplace_back(catalog::DropPublication{name});
    }
  }
  co_await change_catalog(session, binder.environment, std::move(steps));
  co_return "DROP PUBLICATION";
}

}  // namespace millrace::query
