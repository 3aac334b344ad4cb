#include "query/bind/former_columns.h"

#include <absl/strings/str_split.h>

namespace millrace::query {
namespace {

struct Former {
  uint32_t through_layout;
  std::string_view relation;
  const char* columns;
};

// Oldest first. Whoever changes a relation's columns adds those of the last release.
constexpr Former kFormer[] = {
    {2, "millrace.subscriptions",
     "subscription table_name topics brokers group_id node state error last_invalid reader partitions saved "
     "duplicate set_aside lag"},
    {2, "millrace.views",
     "view_name pane_set final_through subscribers table_name merger definition retention saved_through"},
    {5, "information_schema.columns",
     "table_schema table_name column_name ordinal_position is_nullable data_type udt_name numeric_precision "
     "numeric_scale table_catalog column_default character_maximum_length"},
    {5, "millrace.nodes", "node zone state sql_address http_address"},
    {5, "millrace.subscriptions",
     "subscription table_name topics brokers group_id node state error last_invalid reader partitions saved "
     "duplicate set_aside lag last_loss"},
    {5, "millrace.tables",
     "table_name watermark records bytes components merge_backlog_bytes partitions event_time lateness "
     "retention retained_from retention_held_by saved_windows_of"},
    {5, "millrace.views",
     "view_name pane_set final_through subscribers table_name merger definition retention saved_through "
     "old_meanings"},
    {5, "pg_catalog.pg_attribute",
     "attrelid attname attnum atttypid atttypmod attlen attnotnull atttypname attkeyposition attisdropped "
     "atthasdef attidentity attgenerated attcollation attstorage attcompression attstattarget"},
    {5, "pg_catalog.pg_class",
     "oid relname relnamespace relkind relam relhasindex relvisible reloptions reldefinition relacl relowner "
     "relchecks relhasrules relhastriggers relrowsecurity relforcerowsecurity relispartition reltablespace "
     "reloftype reltoastrelid relpersistence relreplident reltuples relpages"},
    {5, "pg_catalog.pg_index",
     "indrelid indexrelid inddefinition indisprimary indisunique indisvalid indisclustered indisreplident "
     "indnullsnotdistinct"},
    {5, "pg_catalog.pg_roles",
     "rolname rolsuper rolcreaterole rolinherit rolcreatedb rolcanlogin rolconnlimit rolvaliduntil "
     "rolreplication rolbypassrls"},
    {5, "pg_catalog.pg_type",
     "oid typname typlen typarray typnamespace typtype typnotnull typtypmod typbasetype typcollation typelem "
     "typrelid typdelim"},
    {7, "information_schema.schemata", "schema_name catalog_name"},
    {7, "pg_catalog.pg_class",
     "oid relname relnamespace relkind relam relhasindex relvisible reloptions reldefinition relacl relowner "
     "relchecks relhasrules relhassubclass relhastriggers relrowsecurity relforcerowsecurity relispartition "
     "reltablespace reloftype reltoastrelid relpersistence relreplident reltuples relpages"},
    {7, "pg_catalog.pg_matviews", "schemaname matviewname definition"},
    {7, "pg_catalog.pg_namespace", "nspname oid"},
    {7, "pg_catalog.pg_proc", "oid proname"},
    {7, "pg_catalog.pg_type",
     "oid typname typlen typarray typtype typcategory typelem typreceive typnamespace typnotnull typtypmod "
     "typbasetype typcollation typrelid typdelim"},
    {8, "pg_catalog.pg_roles",
     "rolname rolsuper rolcreaterole rolcanlogin rolconnlimit rolinherit rolcreatedb rolvaliduntil "
     "rolreplication rolbypassrls"},
    {7, "pg_catalog.pg_tables", "schemaname tablename"},
    {7, "pg_catalog.pg_views", "schemaname viewname definition"},
    {7, "millrace.publications",
     "publication view_name connector destination topic node state error sent_through lag rows_sent"},
    {7, "millrace.tables",
     "table_name watermark records bytes components merge_backlog_bytes partitions event_time lateness "
     "retention retained_from retention_held_by saved_windows_of allowed_lateness frozen_before valid_from "
     "colocate_with"},
    {8, "pg_catalog.pg_class",
     "oid relname relnamespace relkind relam relhasindex relvisible reloptions reldefinition relacl "
     "relownername relfullname relowner relchecks relhasrules relhassubclass relhastriggers relrowsecurity "
     "relforcerowsecurity relispartition reltablespace reloftype reltoastrelid relpersistence relreplident "
     "reltuples relpages"},
    {8, "pg_catalog.pg_namespace", "nspname oid nspownername nspacl nspowner"},
    {8, "pg_catalog.pg_tables", "schemaname tablename tableowner"},
};

}  // namespace

void FormerColumns::narrow_aside(Schema& columns) {
  if (layout_ >= 6) {
    were_others_before_ = true;
  } else {
    columns.pop_back();  // aside_cause
  }
}

void FormerColumns::narrow(const VirtualTable& table, Query& rows) {
  const std::string relation = table.schema + "." + table.name;
  were_others_before_ |= std::ranges::any_of(kFormer, [&](const Former& each) {
    return each.through_layout < layout_ && each.relation == relation;
  });
  const auto* former = std::ranges::find_if(kFormer, [&](const Former& each) {
    return each.through_layout >= layout_ && each.relation == relation;
  });
  if (former == std::end(kFormer)) return;
  rows.names = absl::StrSplit(former->columns, ' ');
  Project known;
  for (const std::string& name : rows.names) {
    const auto column = find_field(table.columns, name);
    known.values.push_back(column ? rows.plan.column(*column) : expr::null(expr::kText));
  }
  rows.plan.add(std::move(known));
}

}  // namespace millrace::query
