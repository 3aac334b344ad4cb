#include "query/dump/script.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include "catalog/model/privileges.h"
#include "catalog/model/readers.h"
#include "catalog/model/rollups.h"
#include "catalog/model/row_security.h"
#include "catalog/model/schemas.h"
#include "catalog/model/stacked_views.h"
#include "column/dropped.h"
#include "expr/rewrite.h"
#include "format/print.h"
#include "query/bind/column_rules.h"
#include "query/bind/policies.h"
#include "query/bind/stored_query.h"
#include "query/bind/stored_text.h"
#include "query/command/schemas.h"
#include "query/command/views.h"
#include "query/exec/core/stage.h"

namespace millrace::query {
namespace {

using catalog::bit;
using catalog::SchemaDef;
using partition::TableDef;

// The settings that a definition's meaning depends on.
struct Locale {
  std::string zone = "UTC";
  std::string date_style = "ISO, MDY";
};

std::string as_literal(std::string_view text) {
  return "'" + absl::StrReplaceAll(std::string(text), {{"'", "''"}}) + "'";
}

std::string length_as_text(std::optional<Duration> length, std::string_view endless = "forever") {
  if (!length || *length == kEndOfTime - Timestamp()) return std::string(endless);
  Buffer text;
  format::print_interval(text,
                         {.micros = (*length % 24h).count(), .days = static_cast<int32_t>(*length / 24h)});
  return std::string(text.view());
}

class Options {
 public:
  void add(std::string_view name, std::string_view value) {
    items_.push_back(fmt::format("{} = {}", name, as_literal(value)));
  }
  std::string clause() const {
    return items_.empty() ? "" : fmt::format(" WITH ({})", fmt::join(items_, ", "));
  }

 private:
  std::vector<std::string> items_;
};

std::string names_of(const Schema& columns, std::span<const uint32_t> chosen) {
  std::vector<std::string> names;
  for (const uint32_t column : chosen) names.push_back(quote_name(columns[column].name));
  return fmt::format("({})", fmt::join(names, ", "));
}

Options options_of(const catalog::State& state, const TableDef& table) {
  const partition::TableOptions& given = table.options;
  const partition::TableOptions usual;
  Options options;
  options.add(table.valid_from ? "valid_from" : "event_time", table.schema[table.event_time].name);
  if (table.colocate_with != 0) options.add("colocate_with", state.name_of(table.colocate_with).value());
  if (!table.valid_from) {
    if (!table.gathers_leaders) options.add("partitions", std::to_string(table.partitions.size()));
    if (given.lateness != usual.lateness) options.add("lateness", length_as_text(given.lateness));
    if (given.allowed_lateness) options.add("allowed_lateness", length_as_text(given.allowed_lateness));
    if (given.frozen_before) options.add("frozen_before", format::to_rfc3339(micros(*given.frozen_before)));
    if (given.retention) options.add("retention", length_as_text(given.retention));
    if (given.feed_timeout != usual.feed_timeout)
      options.add("feed_timeout", length_as_text(given.feed_timeout, "never"));
    if (given.idle_advance) options.add("idle_advance", length_as_text(given.idle_advance));
  }
  if (given.max_ahead != usual.max_ahead) options.add("max_ahead", length_as_text(given.max_ahead));
  if (given.zone) options.add("zone", *given.zone);
  if (given.version_column) options.add("version_column", table.schema[*given.version_column].name);
  if (const auto column = given.column_of_fields()) options.add("open_column", table.schema[*column].name);
  return options;
}

std::string privileges_in(uint8_t rights, bool on_schema) {
  std::vector<std::string_view> names;
  for (const auto& [right, name] : catalog::kPrivileges) {
    if ((rights & bit(right)) == 0) continue;
    names.push_back(!on_schema ? name : bit(right) == SchemaDef::kUsage ? "USAGE" : "CREATE");
  }
  if ((rights & bit(Right::kAdmin)) != 0) names.emplace_back("admin");
  return fmt::format("{}", fmt::join(names, ", "));
}

// Those in which a view of an earlier release may have been defined.
std::vector<Locale> likely_locales(const catalog::State& state, const catalog::ViewDef& view) {
  const window::ViewPlan plan = window::parse_plan(view.plan);
  std::vector<std::string> zones{"UTC",
                                 catalog::find(state.tables, view.table)->options.zone.value_or("UTC")};
  const auto note_zones = [&](const Expr& value) {
    expr::for_each_node(value, [&](const Expr& node) {
      if (node.type == expr::kText && node.value && node.value->contains('/')) zones.push_back(*node.value);
    });
  };
  window::for_each_input(plan, note_zones);
  std::ranges::for_each(plan.outputs, note_zones);
  if (!plan.window.zone.empty()) zones.push_back(plan.window.zone);
  std::vector<Locale> locales;
  for (const char* style : {"ISO, MDY", "ISO, DMY", "ISO, YMD"}) {
    for (const std::string& zone : zones) locales.push_back({zone, style});
  }
  return locales;
}

class Writer {
 public:
  explicit Writer(const catalog::State& state) : state_(state) {
    const auto open = std::make_shared<catalog::State>(state);
    open->users.clear();
    open->secured = false;
    open_state_ = open;
  }

  Script write() && {
    use({}, {});
    const auto first = catalog::find(state_.schemas, SchemaDef::kFirstPublicId);
    if (!first) add("DROP SCHEMA public");
    if (first && first->name != catalog::kPublic)
      add("ALTER SCHEMA public RENAME TO {}", quote_name(first->name));
    for (const auto& [name, schema] : state_.schemas) write_schema(*schema);
    for (const bool is_colocated : {false, true}) {
      for (const auto& [key, table] : state_.tables) {
        if (!table->rollup && (table->colocate_with != 0) == is_colocated) write_table(*table);
      }
    }
    for (const auto& [key, table] : state_.reference_tables) {
      add("CREATE TABLE {} {}", name_in_sql(state_, key),
          columns_clause(table->columns, table->key, table->rules));
      write_attributes("TABLE", *table, table->columns);
    }
    write_views(state_.views,
                [&](const catalog::ViewDef& view) { return catalog::views_under(state_, view).size(); });
    write_views(state_.plain_views,
                [&](const catalog::PlainView& view) { return state_.relations_under(view.id).size(); });
    for (const auto& [name, user] : state_.users) write_limits(*user);
    for (const auto& [name, user] : state_.users) write_grants(*user);
    // After the grants, each of which would else be worked out for every member.
    for (const auto& [name, user] : state_.users) write_memberships(*user);
    for (const auto& [name, source] : state_.sources)
      script_.note(fmt::format("Subscription {:?} is left out.", name));
    for (const auto& [name, def] : state_.publications)
      script_.note(fmt::format("Publication {:?} is left out.", name));
    return std::move(script_);
  }

 private:
  template <class... Args>
  void add(fmt::format_string<Args...> format, Args&&... args) {
    const std::string& statement =
        script_.statements.emplace_back(fmt::format(format, std::forward<Args>(args)...));
    script_.sql += fmt::format("{}{};\n", statement.starts_with("CREATE") ? "\n" : "", statement);
  }

  void use(const Locale& locale, std::vector<std::string> path) {
    path.emplace_back(catalog::kPublic);  // For the names in options.
    const auto set = [&](const char* name, std::string value) {
      if (std::exchange(settings_[name], value) != value) add("SET {} = {}", name, value);
    };
    set("client_encoding", "'UTF8'");
    set("search_path", fmt::format("{}", fmt::join(path, ", ")));
    set("TimeZone", as_literal(locale.zone));
    set("DateStyle", as_literal(locale.date_style));
  }

  Environment environment_in(const Locale& locale) const {
    return {.catalog = open_state_,
            .virtual_tables = &no_tables_,
            .context = {locale.zone, Timestamp(), date_order_in(locale.date_style)}};
  }

  void write_schema(const SchemaDef& schema) {
    const std::string name = quote_name(schema.name);
    uint8_t at_first = 0;
    if (schema.id != SchemaDef::kFirstPublicId) {
      add("CREATE SCHEMA {}", name);
    } else {
      at_first = SchemaDef::kUsage;
      if (!state_.all_create_views) add("REVOKE CREATE ON SCHEMA {} FROM PUBLIC", name);
    }
    if (const uint8_t lost = at_first & ~schema.everybody; lost != 0)
      add("REVOKE {} ON SCHEMA {} FROM PUBLIC", privileges_in(lost, true), name);
    if (const uint8_t gained = schema.everybody & ~at_first; gained != 0)
      add("GRANT {} ON SCHEMA {} TO PUBLIC", privileges_in(gained, true), name);
    write_attributes("SCHEMA", name, schema.id, {});
  }

  // A constant was worked out in the session that gave it.
  std::string default_of(const ColumnRule& rule, Type type) const {
    if (!rule.default_value) return rule.default_sql;
    const std::string value = format::to_text(*rule.default_value, 0);
    try {
      ColumnRule again;
      set_default(environment_in({}), rule.default_sql, type, again);
      if (again.default_value && format::to_text(*again.default_value, 0) == value) return rule.default_sql;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it needed that session's order of dates.
    }
    return as_literal(value);
  }

  std::string columns_clause(const Schema& columns, std::span<const uint32_t> key,
                             const ColumnRules& rules) const {
    std::vector<std::string> lines;
    for (const uint32_t place : live_columns(columns)) {
      const auto& [name, type, not_null] = columns[place];
      const ColumnRule& rule = rule_of(rules, place);
      std::string line = quote_name(name) + " " +
                         (rule.length_max ? fmt::format("varchar({})", *rule.length_max) : type.name());
      if (not_null && std::ranges::count(key, place) == 0) line += " NOT NULL";
      if (!rule.default_sql.empty())
        line += " DEFAULT " + default_of(rule, type) + (rule.default_sql.contains("--") ? "\n" : "");
      lines.push_back(std::move(line));
    }
    if (!key.empty()) lines.push_back("PRIMARY KEY " + names_of(columns, key));
    return fmt::format("(\n  {}\n)", fmt::join(lines, ",\n  "));
  }

  void write_table(const TableDef& table) {
    if (table.is_restoring)
      script_.doubt(fmt::format("Table {} is being restored, and lacks its own options.", table.name));
    std::vector<uint32_t> usual_key = table.key;
    if (usual_key.size() > 1) std::erase(usual_key, table.event_time);
    const bool is_usual = table.valid_from || table.hash_key == usual_key;
    const std::string name = name_in_sql(state_, table.name);
    add("CREATE TABLE {} {}{}{}", name, columns_clause(table.schema, table.key, table.rules),
        is_usual ? "" : " PARTITION BY HASH " + names_of(table.schema, table.hash_key),
        options_of(state_, table).clause());
    if (table.options.closed_column) add("ALTER TABLE {} RESET (open_column)", name);
    write_attributes("TABLE", table, table.schema);
  }

  // Each comes after those that it reads, which have less `depth`.
  void write_views(const auto& views, auto depth) {
    std::multimap<size_t, std::remove_cvref_t<decltype(views.begin()->second)>> ordered;
    for (const auto& [key, view] : views) ordered.emplace(depth(*view), view);
    for (const auto& view : std::views::values(ordered)) {
      try {
        write_view(*view);
      } catch (const Error& error) {
        script_.doubt(fmt::format("View {} is left out: {}.", view->name, error.message()));
        script_.left_out.insert(view->id);
      }
    }
  }

  std::string head_of(const auto& view, const StoredText& text) const {
    return name_in_sql(state_, view.name) +
           (text.lists_columns ? " " + names_of(view.columns, row_range(0, view.columns.size())) : "");
  }

  void write_view(const catalog::ViewDef& view) {
    const StoredText text = text_for_today(state_, view);
    const window::ViewPlan plan = window::parse_plan(view.plan);
    Options options;
    if (plan.revise_every) options.add("revise_every", length_as_text(plan.revise_every));
    if (plan.restate_within) options.add("restate_within", length_as_text(plan.restate_within));
    if (const partition::TablePtr saved = catalog::saved_windows_of(state_, view.id))
      options.add("retention", length_as_text(saved->rollup->retention));
    const std::string head =
        fmt::format("CREATE MATERIALIZED VIEW {}{} AS\n", head_of(view, text), options.clause());
    std::vector<std::string> creates{head + text.query};
    // Its `*` may take columns that a dimension has gained since, and no plan says which those are.
    if (view.is_of_rows() && !view.dimensions.empty()) {
      const std::string names = names_of(view.columns, row_range(0, view.columns.size()));
      creates.push_back(fmt::format("{}SELECT {} FROM (\n{}\n) AS picked{}", head,
                                    names.substr(1, names.size() - 2), text.query,
                                    text.lists_columns ? " " + names : ""));
    }
    const auto means_the_same = [&](const std::string& create, const Locale& locale) {
      const Statement parsed = Statement::parse(create).at(0);
      try {
        Binder binder{environment_in(locale)};
        return computes_alike(view, define_view(binder, *parsed.tree().create_table_as_stmt));
      } catch (const Error&) {
        return false;
      }
    };
    const std::vector<Locale> locales =
        view.zone.empty() ? likely_locales(state_, view) : std::vector<Locale>{{view.zone, view.date_style}};
    auto found = locales.end();
    const auto create = std::ranges::find_if(creates, [&](const std::string& one) {
      found = std::ranges::find_if(locales, std::bind_front(means_the_same, one));
      return found != locales.end();
    });
    use(found != locales.end() ? *found : locales.front(), {});
    if (found == locales.end())
      script_.doubt(
          fmt::format("The query of {} does not give the plan that the view has, so check it.", view.name));
    add("{}", create != creates.end() ? *create : creates.front());
    write_attributes("MATERIALIZED VIEW", view, view.columns);
  }

  void write_view(const catalog::PlainView& view) {
    const StoredText text = text_for_today(state_, view);
    use({view.zone, view.date_style}, text.system_path);
    add("CREATE VIEW {} AS\n{}", head_of(view, text), text.query);
    write_attributes("VIEW", view, view.columns);
  }

  void write_attributes(std::string_view kind, const auto& relation, const Schema& columns) {
    write_attributes(kind, name_in_sql(state_, relation.name), relation.id, columns);
    revoke_from_owner(relation.name, relation.id);
    write_row_security(kind, name_in_sql(state_, relation.name), row_security_of(state_, relation.id),
                       columns);
  }

  // OWNER TO gives more than the owner may have kept. This comes before all grants, since a REVOKE fails if
  // the user would keep the right in another way.
  void revoke_from_owner(const std::string& key, uint32_t id) {
    const auto owner = catalog::find(state_.users, catalog::owner_of(state_, id));
    if (!owner || owner->has(Right::kAdmin, kEveryRelation)) return;
    if (const uint8_t lost = rights_of_owner(state_, key) & ~owner->own(id); lost != 0)
      add("REVOKE {} ON {} FROM {}", privileges_in(lost, false), name_in_sql(state_, key),
          quote_name(owner->name));
  }

  void write_row_security(std::string_view kind, const std::string& relation,
                          const catalog::RowSecurity& security, const Schema& columns) {
    if (security.is_enabled) add("ALTER {} {} ENABLE ROW LEVEL SECURITY", kind, relation);
    if (security.is_forced) add("ALTER {} {} FORCE ROW LEVEL SECURITY", kind, relation);
    for (const auto& [name, policy] : security.policies) {
      std::vector<std::string> roles;
      for (const std::string& role : policy->roles) {
        roles.push_back(quote_name(role));
        if (!state_.users.contains(role))
          script_.doubt(
              fmt::format("Policy {} on {} names the role {}, which does not exist.", name, relation, role));
      }
      if (roles.empty()) roles.emplace_back("PUBLIC");
      use({policy->condition.zone, policy->condition.date_style}, {});
      add("CREATE POLICY {} ON {}{}{} TO {} USING ({})", quote_name(name), relation,
          policy->is_restrictive ? " AS RESTRICTIVE" : "", policy->is_only_for_select ? " FOR SELECT" : "",
          fmt::join(roles, ", "), sql_of(policy->condition, columns));
    }
  }

  void write_limits(const catalog::User& user) {
    if (user.bypasses_row_security) add("ALTER ROLE {} BYPASSRLS", quote_name(user.name));
    for (const auto& [name, value] : user.options.settings) {
      if (Settings::is_limit(name))
        add("ALTER ROLE {} SET {} = {}", quote_name(user.name), name,
            as_literal(Settings::shown(name, value)));
    }
  }

  // Its owner and its comments.
  void write_attributes(std::string_view kind, const std::string& name, uint32_t id, const Schema& columns) {
    if (const std::string owner = catalog::owner_of(state_, id); !owner.empty())
      add("ALTER {} {} OWNER TO {}", kind, name, quote_name(owner));
    if (!state_.comments.contains(id)) return;
    for (const auto& [column, text] : *state_.comments.at(id)) {
      if (column == 0) add("COMMENT ON {} {} IS {}", kind, name, as_literal(text));
      if (column != 0)
        add("COMMENT ON COLUMN {}.{} IS {}", name, quote_name(columns.at(column - 1).name), as_literal(text));
    }
  }

  // No statement names a view's authors, so the script's views have none.
  bool has_authors(uint32_t id) const {
    const auto plain = catalog::find(state_.plain_views, id);
    const catalog::Views::Ptr view = state_.views.find(id);
    return (plain && !plain->authors.empty()) || (view && !view->authors.empty());
  }

  // Whether a grant on it gives nothing, whoever has that.
  bool passes_nothing_on(uint32_t id) const {
    const uint32_t schema = catalog::schema_of(state_, state_.name_of(id).value())->id;
    const catalog::User grantee{.rights = {{id, bit(Right::kRead)}, {schema, SchemaDef::kUsage}}};
    return !catalog::may_read(state_, grantee, id, state_.layout);
  }

  // Whether a plain view there reads by the policies of an author who is not its owner.
  bool reads_by_an_authors_policies(uint32_t id) const {
    const auto view = catalog::find(state_.plain_views, id);
    if (!view) return false;
    const std::set<uint32_t> under = state_.relations_under(id);
    const auto restricts = [&](const catalog::Author& author) {
      return author.user != catalog::owner_of(state_, id) &&
             std::ranges::any_of(under, [&](uint32_t relation) {
               return catalog::is_restricted(state_, author.user, relation);
             });
    };
    return std::ranges::any_of(view->authors, restricts);
  }

  // Whether a grant to read it would give more once the script has run. If so, it says that it leaves it out.
  bool leaves_out_reading(uint32_t id, const std::string& key, const std::string& grantee) {
    std::set<uint32_t> views = state_.relations_under(id);
    views.insert(id);
    if (std::ranges::none_of(views, std::bind_front(&Writer::has_authors, this))) return false;
    if (passes_nothing_on(id)) {
      script_.note(fmt::format("The grant on {} to {} is left out, since it gives nothing.", key, grantee));
      return true;
    }
    if (std::ranges::none_of(views, std::bind_front(&Writer::reads_by_an_authors_policies, this)))
      return false;
    script_.doubt(
        fmt::format("The grant on {} to {} is left out, since it reads by the policies of a former owner. "
                    "Hand that view over with OWNER TO.",
                    key, grantee));
    return true;
  }

  void write_memberships(const catalog::User& user) {
    const std::string name = quote_name(user.name);
    for (const std::string& role : user.member_of) {
      if (is_name_of_right(role)) add("ALTER GROUP {} ADD USER {}", quote_name(role), name);
      if (!is_name_of_right(role)) add("GRANT {} TO {}", quote_name(role), name);
    }
  }

  void write_grants(const catalog::User& user) {
    const std::string name = quote_name(user.name);
    const size_t size_before = script_.sql.size();
    const auto grant = [&](uint8_t rights, std::string_view on, bool on_schema = false) {
      if (rights != 0) add("GRANT {}{} TO {}", privileges_in(rights, on_schema), on, name);
    };
    // A right that spares stream tables cannot be granted any more.
    const uint8_t sparing = user.own(kEveryRelation) & user.sparing_streams;
    grant(user.own(kEveryRelation) & ~sparing, "");
    for (const auto& [key, table] : state_.reference_tables)
      grant(sparing, " ON " + name_in_sql(state_, key));
    std::map<std::string, uint32_t> relations;  // In an order that does not depend on their ids.
    for (const uint32_t id : std::views::keys(user.rights)) {
      if (const auto key = state_.name_of(id); key && !script_.left_out.contains(id)) relations[*key] = id;
    }
    for (const auto& [schema, def] : state_.schemas)
      grant(user.own(def->id) & ~catalog::kOwnsSchema, " ON SCHEMA " + quote_name(schema), true);
    for (const auto& [key, id] : relations) {
      uint8_t rights = user.own(id);
      if (user.owns(id)) rights &= ~(bit(Right::kOwn) | rights_of_owner(state_, key));
      constexpr uint8_t kToRead = bit(Right::kRead) | bit(Right::kAdmin);
      if ((rights & kToRead) != 0 && leaves_out_reading(id, key, user.name)) rights &= ~kToRead;
      grant(rights, " ON " + name_in_sql(state_, key));
    }
    if (user.creates_views && (user.own(SchemaDef::kFirstPublicId) & SchemaDef::kCreate) == 0 &&
        !state_.all_create_views)
      script_.doubt(fmt::format(
          "User {} may create views in public, but no tables. GRANT CREATE would allow both.", user.name));
    if (script_.sql.size() > size_before) script_.sql.insert(size_before, "\n");
  }

  const catalog::State& state_;
  std::shared_ptr<const catalog::State> open_state_;  // For binding: it has no users.
  std::vector<VirtualTable> no_tables_;
  std::map<std::string, std::string> settings_;
  Script script_;
};

}  // namespace

void Script::note(const std::string& sentence) {
  sql += fmt::format("\n-- {}\n", absl::StrReplaceAll(sentence, {{"\n", " "}, {"\r", " "}}));
}

void Script::doubt(std::string sentence) { note(doubts.emplace_back(std::move(sentence))); }

Script script_for(const catalog::State& state) { return Writer(state).write(); }

}  // namespace millrace::query
