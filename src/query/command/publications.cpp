#include "query/command/publications.h"

#include "format/parse.h"
#include "format/print.h"
#include "partition/clock/client.h"
#include "query/parse/errors.h"
#include "window/definition/plan.h"
#include "window/export/published_keys.h"

namespace millrace::query {
namespace {

using catalog::PublicationDef;

catalog::Views::Ptr published_view(const Environment& environment,
                                   const PgQuery__CreatePublicationStmt& create) {
  const PgQuery__PublicationObjSpec* object =
      create.n_pubobjects == 1 ? create.pubobjects[0]->publication_obj_spec : nullptr;
  if (object == nullptr || object->pubobjtype != PG_QUERY__PUBLICATION_OBJ_SPEC_TYPE__PUBLICATIONOBJ_TABLE)
    throw Error(sqlstate::kUnsupported, "a publication sends one materialized view; name it after FOR TABLE");
  if (object->pubtable->where_clause != nullptr || object->pubtable->n_columns > 0)
    throw Error(sqlstate::kUnsupported,
                "a publication takes no list of columns and no WHERE; put them in a view");
  const std::string name = existing_key(environment, name_in(*object->pubtable->relation));
  if (catalog::Views::Ptr view = environment.catalog->views.find(name)) return view;
  throw Error(code::kWrongObjectType, "\"{}\" is not a materialized view, so it cannot be published", name);
}

Timestamp from_of(const Option& option, const catalog::ViewDef& view) {
  const std::string text = option.value.value_or("");
  if (text == "-infinity") return kBeginningOfTime;
  const Timestamp time = timestamp(format::parse_timestamp(text));
  if (format::needs_zone(text, {}))
    throw Error(sqlstate::kInvalidParameter,
                "from needs an offset or a zone, as in '2027-01-01 00:00 Europe/Berlin'");
  return time + window::window_of(view.plan).lag();
}

// Without `from` it begins with the next final.
Task<> set_beginning(Engine& engine, PublicationDef& def, const catalog::ViewDef& view,
                     std::optional<Timestamp> from) {
  if (from && *from < def.from) {
    throw Error(sqlstate::kInvalidParameter,
                "from cannot go back before {}; to send windows again, create another publication",
                format::to_rfc3339(micros(def.from - window::window_of(view.plan).lag())));
  }
  partition::ClockReading clock;
  if (!catalog::is_draft_id(view.table)) clock = co_await partition::read_clock(engine.router(), view.table);
  const partition::ClockState& marks = clock.marks;
  if (def.id == 0)
    def.created_at = clock.time.is_known() ? clock.time.earliest : engine.router().runtime().wall_time();
  def.from = from.value_or(marks.watermark.value_or(kBeginningOfTime));
  def.retained_from = std::max(marks.cutoff, marks.expiring_before);
}

Task<> put_publication(SessionState& session, const Environment& environment, PublicationDef def,
                       Nodes options) {
  Engine& engine = session.engine;
  refuse_if(!engine.set_destination, "a publication on this node");
  const catalog::Views::Ptr view = environment.catalog->views.find(def.view);
  std::optional<Timestamp> from;
  std::map<std::string, std::string> destination;
  for (const Option& option : options_of(options)) {
    if (option.name == "enabled") {
      def.is_enabled = format::parse_boolean(option.value.value_or("true"));
    } else if (option.name == "from") {
      from = from_of(option, *view);
    } else if (option.name == "hold_retention") {
      def.hold_max = duration_of(option);
    } else {
      destination[option.name] = option.value.value_or("");
    }
  }
  engine.set_destination(def, std::move(destination));
  if (from || def.id == 0) co_await set_beginning(engine, def, *view, from);
  co_await change_catalog(session, environment, {catalog::PutPublication{std::move(def)}});
}

}  // namespace

Task<std::string> create_publication(SessionState& session, Binder& binder,
                                     const PgQuery__CreatePublicationStmt& create) {
  binder.environment.require(Right::kAdmin);
  for (const Option& option : options_of(MILLRACE_LIST(create, options)))
    refuse_if(option.name == "connector" && option.value == "parquet",
              "a publication with connector = 'parquet'");
  const catalog::Views::Ptr view = published_view(binder.environment, create);
  window::published_keys(*view);
  co_await put_publication(session, binder.environment, {.name = create.pubname, .view = view->id},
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

void check_publications_of(const catalog::State& state, const catalog::ViewDef& replacement) {
  const auto sends_it = [&](const auto& named) { return named.second->view == replacement.id; };
  if (std::ranges::any_of(state.publications, sends_it)) window::published_keys(replacement);
}

}  // namespace millrace::query
