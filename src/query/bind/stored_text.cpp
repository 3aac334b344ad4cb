#include "query/bind/stored_text.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include "catalog/model/schemas.h"
#include "column/dropped.h"
#include "query/bind/names.h"
#include "query/bind/stored_query.h"
#include "query/parse/errors.h"
#include "query/parse/tokens.h"

namespace millrace::query {
namespace {

struct Mention {
  enum class Role : uint8_t { kRows, kWindows, kDimension, kPrevious };

  QualifiedName name;
  Role role = Role::kRows;
  TextSpan span;  // Of the name.
  TextSpan item;  // Of that, or of the call that has it.
  bool has_alias = false;
};

// What a mention stands for today.
struct Meaning {
  std::string key;
  std::string old_schema;  // Empty if it is not known.
  // If a plain mention would give others: the columns that it had, each with its old name. One that has
  // been dropped has no present name, and is only there to keep the places of a list of aliases.
  std::vector<std::pair<std::string, std::string>> columns;
};

class Text {
 public:
  // `names` reads those that are given as strings.
  Text(const std::string& sql, const catalog::State& names)
      : create_(Statement::parse(sql).at(0)), sql_(sql), tokens_(sql), names_(names) {
    const Node& tree = create_.tree();
    const bool is_plain = is(&tree, PG_QUERY__NODE__NODE_VIEW_STMT);
    created_ = is_plain ? tree.view_stmt->view : tree.create_table_as_stmt->into->rel;
    lists_columns_ =
        (is_plain ? tree.view_stmt->n_aliases : tree.create_table_as_stmt->into->n_col_names) > 0;
    walk((is_plain ? tree.view_stmt->query : tree.create_table_as_stmt->query)->base, {});
    std::ranges::sort(mentions_, {}, [](const Mention& mention) { return mention.span.begin; });
  }

  const std::vector<Mention>& mentions() const { return mentions_; }
  // Whether a further column of this name, in one of its relations, could change what it means.
  bool would_notice(const std::string& column) const { return takes_all_columns_ || words_.contains(column); }

  bool has_column_aliases() const { return has_column_aliases_; }

  // `meanings` has one for each mention, or nothing for a relation of the system.
  StoredText reworded(const catalog::State& state, const std::string& view_key,
                      const std::vector<std::optional<Meaning>>& meanings) const {
    StoredText result{.lists_columns = lists_columns_};
    std::multimap<size_t, std::pair<size_t, std::string>> edits;  // By where each begins.
    const auto replace = [&](TextSpan span, std::string text) {
      edits.insert({span.begin, {span.end, std::move(text)}});
    };
    std::map<std::pair<std::string, std::string>, std::string> qualifiers;
    for (size_t i = 0; i < mentions_.size(); ++i) {
      if (!meanings[i]) continue;
      const Mention& mention = mentions_[i];
      const auto& [key, old_schema, columns] = *meanings[i];
      const QualifiedName now = parts_of(state, key);
      const bool needs_alias = !columns.empty() || now.name != mention.name.name;
      result.is_reworded |= needs_alias;
      note_name(result, state, mention.name, key);
      if (const std::optional<TextSpan> word = tokens_.table_before(mention.item.begin); word && needs_alias)
        replace(*word, "SELECT * FROM");
      if (!columns.empty()) replace({mention.item.begin, mention.item.begin}, selecting(mention, columns));
      replace(mention.span, name_in_sql(state, key));
      // A release without schemas had no `closed` either, and beside some windows it must now be given.
      if (mention.role == Mention::Role::kDimension && !names_.has_schemas())
        replace({mention.item.end - 1, mention.item.end - 1}, ", closed => 'left'");
      const std::string alias = quote_name(mention.name.name);
      replace({mention.item.end, mention.item.end},
              (columns.empty() ? "" : ")") + (needs_alias && !mention.has_alias ? " AS " + alias : ""));
      qualifiers[{old_schema, mention.name.name}] = needs_alias ? alias : name_in_sql(state, key);
    }
    for (const auto& [span, table] : qualified_columns_) {
      auto found = qualifiers.find({table.schema, table.name});
      if (found == qualifiers.end()) found = qualifiers.find({"", table.name});
      // Before schemas, that part was not looked at.
      if (!names_.has_schemas()) replace(span, quote_name(table.name));
      if (names_.has_schemas() && found != qualifiers.end()) replace(span, found->second);
    }
    auto [copied, end] = tokens_.query();
    for (const auto& [begin, edit] : edits) {
      result.query += sql_.substr(copied, begin - copied) + edit.second;
      copied = edit.first;
    }
    result.query += sql_.substr(copied, end - copied);
    if (const PgQuery__CommonTableExpr* self = recursive_view()) {
      std::vector<std::string> columns = strings_of(MILLRACE_LIST(*self, aliascolnames));
      for (std::string& column : columns) column = quote_name(column);
      result.query = fmt::format("WITH RECURSIVE {0} ({1}) AS (\n{2}\n) SELECT * FROM {0}",
                                 quote_name(self->ctename), fmt::join(columns, ", "), result.query);
    }
    note_name(result, state, name_in(*created_), view_key);
    const TextSpan name = tokens_.name_at(created_->location);
    const std::string head = recursive_view()
                                 ? fmt::format("CREATE VIEW {} AS ", name_in_sql(state, view_key))
                                 : sql_.substr(0, name.begin) + name_in_sql(state, view_key) +
                                       sql_.substr(name.end, tokens_.query().begin - name.end);
    result.statement = head + result.query;
    return result;
  }

 private:
  static void note_name(StoredText& text, const catalog::State& state, const QualifiedName& written,
                        const std::string& key) {
    const QualifiedName now = parts_of(state, key);
    text.is_reworded |= written.name != now.name || (!written.schema.empty() && written.schema != now.schema);
    if (written.schema.empty()) text.bare_keys.insert(key);
  }

  // The parser turns CREATE RECURSIVE VIEW into a WITH query that has no place in the text.
  const PgQuery__CommonTableExpr* recursive_view() const {
    const Node& tree = create_.tree();
    if (!is(&tree, PG_QUERY__NODE__NODE_VIEW_STMT)) return nullptr;
    const PgQuery__WithClause* with = tree.view_stmt->query->select_stmt->with_clause;
    return with && with->location < 0 ? with->ctes[0]->common_table_expr : nullptr;
  }

  static std::string selecting(const Mention& mention,
                               const std::vector<std::pair<std::string, std::string>>& columns) {
    std::vector<std::string> items;
    for (const auto& [name, old] : columns) {
      const bool is_edge = old == "window_start" || old == "window_end";
      if (mention.role == Mention::Role::kWindows && is_edge) continue;
      items.push_back((name.empty() ? "NULL" : quote_name(name)) +
                      (name == old ? "" : " AS " + quote_name(old)));
    }
    if (mention.role == Mention::Role::kWindows) items.insert(items.end(), {"window_start", "window_end"});
    const bool is_lateral =
        mention.role == Mention::Role::kDimension || mention.role == Mention::Role::kPrevious;
    return fmt::format("{}(SELECT {} FROM ", is_lateral ? "LATERAL " : "", fmt::join(items, ", "));
  }

  template <class Message>
  static const Message* as(const ProtobufCMessage& tree, const ProtobufCMessageDescriptor& kind) {
    return tree.descriptor == &kind ? reinterpret_cast<const Message*>(&tree) : nullptr;
  }

  // `with_queries` are the names that WITH gives there.
  void walk(const ProtobufCMessage& tree, const std::set<std::string>& with_queries) {
    const auto note = [&](Mention mention) {
      if (!mention.name.schema.empty() || !with_queries.contains(mention.name.name))
        mentions_.push_back(std::move(mention));
    };
    if (const auto* select = as<PgQuery__SelectStmt>(tree, pg_query__select_stmt__descriptor);
        select && select->with_clause)
      return walk_with(*select, with_queries);
    if (const auto* relation = as<PgQuery__RangeVar>(tree, pg_query__range_var__descriptor)) {
      const TextSpan span = tokens_.name_at(relation->location);
      note({{relation->schemaname, relation->relname},
            Mention::Role::kRows,
            span,
            span,
            relation->alias != nullptr});
    } else if (const auto* function =
                   as<PgQuery__RangeFunction>(tree, pg_query__range_function__descriptor)) {
      if (std::optional<Mention> mention = mention_in(*function)) note(std::move(*mention));
    } else if (const auto* column = as<PgQuery__ColumnRef>(tree, pg_query__column_ref__descriptor)) {
      note_column(*column);
    } else if (const auto* join = as<PgQuery__JoinExpr>(tree, pg_query__join_expr__descriptor)) {
      takes_all_columns_ |= join->is_natural != 0;
    } else if (const auto* alias = as<PgQuery__Alias>(tree, pg_query__alias__descriptor)) {
      has_column_aliases_ |= alias->n_colnames > 0;
    } else if (const auto* word = as<PgQuery__String>(tree, pg_query__string__descriptor)) {
      words_.insert(word->sval);
    }
    for_each_child(tree, [&](const ProtobufCMessage& child) { walk(child, with_queries); });
  }

  void walk_with(const PgQuery__SelectStmt& select, std::set<std::string> with_queries) {
    const Nodes queries = MILLRACE_LIST(*select.with_clause, ctes);
    for (const Node* node : select.with_clause->recursive ? queries : Nodes())
      with_queries.insert(node->common_table_expr->ctename);
    for (const Node* node : queries) {
      walk(node->common_table_expr->ctequery->base, with_queries);
      with_queries.insert(node->common_table_expr->ctename);
    }
    for_each_child(select.base, [&](const ProtobufCMessage& child) {
      if (&child != &select.with_clause->base) walk(child, with_queries);
    });
  }

  void note_column(const PgQuery__ColumnRef& column) {
    const Nodes fields = MILLRACE_LIST(column, fields);
    takes_all_columns_ |= is(fields.back(), PG_QUERY__NODE__NODE_A_STAR);
    if (fields.size() < 3 || relation_arguments_.contains(&column)) return;
    const std::vector<std::string> parts = strings_of(fields.first(fields.size() - 1));
    qualified_columns_.emplace_back(tokens_.name_at(column.location, parts.size()),
                                    QualifiedName{parts[parts.size() - 2], parts.back()});
  }

  std::optional<Mention> mention_in(const PgQuery__RangeFunction& function) {
    const PgQuery__FuncCall& call = *items_of(*function.functions[0]).front()->func_call;
    const std::string name = builtin_name(MILLRACE_LIST(call, funcname));
    if (name != "hop" && name != "tumble" && name != "as_of" && name != "previous") return std::nullopt;
    const Node* given = call.args[0];
    for (const Node* arg : MILLRACE_LIST(call, args)) {
      const std::string_view parameter =
          is(arg, PG_QUERY__NODE__NODE_NAMED_ARG_EXPR) ? arg->named_arg_expr->name : "";
      if (parameter == "table" || parameter == "dimension") given = arg->named_arg_expr->arg;
    }
    Mention mention{.role = name == "as_of"      ? Mention::Role::kDimension
                            : name == "previous" ? Mention::Role::kPrevious
                                                 : Mention::Role::kWindows,
                    .item = tokens_.call_at(call.location),
                    .has_alias = function.alias != nullptr};
    if (is(given, PG_QUERY__NODE__NODE_COLUMN_REF)) {
      const std::vector<std::string> parts = strings_of(MILLRACE_LIST(*given->column_ref, fields));
      mention.name = {parts.size() > 1 ? parts[parts.size() - 2] : "", parts.back()};
      mention.span = tokens_.name_at(given->column_ref->location);
      relation_arguments_.insert(given->column_ref);
    } else {
      refuse_if(!is(given, PG_QUERY__NODE__NODE_A_CONST),
                "printing a view that computes the name of its table");
      mention.name = parse_name(names_, literal_text(*given));
      mention.span = tokens_.name_at(given->a_const->location, 1);
    }
    return mention;
  }

  Statement create_;
  const std::string& sql_;
  Tokens tokens_;
  const catalog::State& names_;
  const PgQuery__RangeVar* created_ = nullptr;
  bool lists_columns_ = false;
  bool takes_all_columns_ = false;
  bool has_column_aliases_ = false;
  std::set<std::string> words_;
  std::vector<Mention> mentions_;
  std::set<const PgQuery__ColumnRef*> relation_arguments_;
  std::vector<std::pair<TextSpan, QualifiedName>> qualified_columns_;  // Those that give a schema.
};

Schema columns_of(const catalog::State& state, const std::string& key) {
  if (const auto table = state.stream_table(key)) return table->schema;
  if (const auto table = catalog::find(state.reference_tables, key)) return table->columns;
  if (const auto view = catalog::find(state.plain_views, key)) return view->columns;
  const catalog::Views::Ptr view = state.views.find(key);
  if (!view) return partition::aside_schema(*state.table_of_aside(key));
  Schema columns = view->columns;
  columns.push_back({"window_status", expr::kText});
  return columns;
}

// `known` is the catalog as the view knew it.
Meaning meaning_of(const catalog::State& state, const catalog::State& known, const std::string& old_key,
                   const Text& text) {
  const std::optional<uint32_t> id = known.id_of(old_key);
  Meaning meaning{id ? state.name_of(*id).value()
                     : with_suffix(state, state.name_of(known.table_of_aside(old_key)->id).value(),
                                   catalog::kAsideSuffix),
                  parts_of(known, old_key).schema};
  const Schema before = columns_of(known, old_key);
  const Schema now = columns_of(state, meaning.key);
  // Only a reference table's columns can be renamed, and those keep their places.
  const bool goes_by_place = state.reference_tables.contains(meaning.key);
  const size_t of_table = before.size() - (id ? 0 : partition::aside_schema({}).size());
  const bool is_table = !known.views.contains(old_key) && !known.plain_views.contains(old_key);
  bool differs = false;
  for (size_t place = 0; place < before.size(); ++place) {
    const bool is_gone = is_table && place < of_table && is_dropped(now[place]);
    if (is_dropped(before[place]) || (is_gone && !text.has_column_aliases())) continue;
    meaning.columns.emplace_back(is_gone ? "" : (goes_by_place ? now : before)[place].name,
                                 before[place].name);
    differs |= meaning.columns.back().first != before[place].name;
  }
  for (const Field& column : now) {
    const auto is_it = [&](const auto& kept) { return kept.first == column.name; };
    differs |=
        !is_dropped(column) && std::ranges::none_of(meaning.columns, is_it) && text.would_notice(column.name);
  }
  if (!differs) meaning.columns.clear();
  return meaning;
}

// As Meaning::columns, for the table of a view of rows, which may say `*`.
std::vector<std::pair<std::string, std::string>> former_columns_of(const catalog::State& state,
                                                                   const catalog::ViewDef& view,
                                                                   const Text& text) {
  const std::span<const Field> now = catalog::find(state.tables, view.table)->schema;
  const uint32_t width = window::parse_plan(view.plan).table_columns;
  std::vector<std::pair<std::string, std::string>> columns;
  if (std::ranges::any_of(now.subspan(width), [&](const Field& added) {
        return !is_dropped(added) && text.would_notice(added.name);
      })) {
    for (const Field& column : now.first(width)) {
      if (!is_dropped(column)) columns.emplace_back(column.name, column.name);
    }
  }
  return columns;
}

}  // namespace

StoredText text_for_today(const catalog::State& state, const catalog::PlainView& view) {
  const std::shared_ptr<const catalog::State> known = catalog_within(view, state);
  const Text text(view.sql, *known);
  std::vector<std::optional<Meaning>> meanings;
  for (const Mention& mention : text.mentions()) {
    std::optional<Meaning>& meaning = meanings.emplace_back();
    for (const std::string& schema :
         mention.name.schema.empty() ? path_within(view) : std::vector{mention.name.schema}) {
      const std::string key = key_of(*known, {schema, mention.name.name});
      if (!meaning && !catalog::is_system_schema(schema) && known->has_relation(key))
        meaning = meaning_of(state, *known, key, text);
    }
  }
  StoredText result = text.reworded(state, view.name, meanings);
  std::ranges::copy_if(
      view.search_path, std::back_inserter(result.system_path),
      [](const std::string& schema) { return catalog::is_system_schema(schema) && schema != "pg_catalog"; });
  return result;
}

// It keeps no names, but its plan has one table or view, and its dimensions in the order of their mention.
StoredText text_for_today(const catalog::State& state, const catalog::ViewDef& view) {
  const catalog::State names{.layout = view.zone.empty() ? 0 : state.layout};
  const Text text(view.sql, names);
  // One dimension may have been mentioned both with its schema and without.
  std::set<std::string> spellings;
  for (const Mention& mention : text.mentions()) {
    if (mention.role == Mention::Role::kDimension) spellings.insert(mention.name.text());
  }
  std::map<std::string, size_t> places;
  std::vector<std::optional<Meaning>> meanings;
  for (const auto& [name, role, span, item, has_alias] : text.mentions()) {
    uint32_t id = view.source != 0 ? view.source : view.table;
    if (role == Mention::Role::kDimension) {
      const std::string spelling = spellings.size() > view.dimensions.size() ? name.name : name.text();
      const size_t place = places.try_emplace(spelling, places.size()).first->second;
      refuse_if(place >= view.dimensions.size(),
                "printing a view that names a dimension which it does not use");
      id = view.dimensions[place];
    }
    const std::string key = state.name_of(id).value();
    Meaning& meaning = *meanings.emplace_back(Meaning{key, name.schema});
    if (id == view.table && view.is_of_rows() && role != Mention::Role::kPrevious)
      meaning.columns = former_columns_of(state, view, text);
  }
  return text.reworded(state, view.name, meanings);
}

std::string definition_of(const catalog::State& state, uint32_t view, std::span<const std::string> path) {
  const auto is_found_by_path = [&](const std::string& key) {
    const auto key_in = [&](const std::string& schema) {
      return key_of(state, {schema, parts_of(state, key).name});
    };
    const auto first = std::ranges::find_if(path, [&](const std::string& schema) {
      return !catalog::is_system_schema(schema) && state.has_relation(key_in(schema));
    });
    return first != path.end() && key_in(*first) == key;
  };
  const auto shown = [&](const auto& def) {
    try {
      const StoredText text = text_for_today(state, def);
      return text.is_reworded || !std::ranges::all_of(text.bare_keys, is_found_by_path) ? text.statement
                                                                                        : def.sql;
    } catch (const Error&) {
      return "-- As it was written. Its names may have changed since.\n" + def.sql;
    }
  };
  const catalog::Views::Ptr materialized = state.views.find(view);
  return materialized ? shown(*materialized) : shown(*catalog::find(state.plain_views, view));
}

}  // namespace millrace::query
