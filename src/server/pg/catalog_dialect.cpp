#include "server/pg/catalog_dialect.h"

#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include <algorithm>
#include <map>
#include <span>
#include <vector>

#include "base/async.h"
#include "format/scan.h"
#include "query/parse/errors.h"

namespace millrace::server::pg {
namespace {

// In `from`, _1, _2 and _3 each stand for one token, __ for all up to the bracket that closes, and ___ for
// the fewest tokens that will do, or at the end for all the rest. Case and spacing do not count.
struct Phrase {
  std::string_view from;
  std::string_view to;
};

constexpr std::string_view kNoForeignKeys =
    "SELECT '' AS pktable_cat, '' AS pktable_schem, '' AS pktable_name, '' AS pkcolumn_name, "
    "'' AS fktable_cat, '' AS fktable_schem, '' AS fktable_name, '' AS fkcolumn_name, 0 AS key_seq, "
    "0 AS update_rule, 0 AS delete_rule, '' AS fk_name, '' AS pk_name, 0 AS deferrability WHERE false";

// Tried in order, each over the whole text.
constexpr Phrase kPhrases[] = {
    // What Millrace has none of: statistics, publications of tables, inheritance, functions, event
    // triggers, other constraints.
    {"SELECT oid, stxrelid ___ ORDER BY nsp, stxname", "SELECT 1 WHERE false"},
    {"SELECT pubname ___ pg_catalog.pg_relation_is_publishable(_1) ORDER BY 1", "SELECT 1 WHERE false"},
    {"SELECT c.oid::pg_catalog.regclass FROM ___ ORDER BY inhseqno", "SELECT 1 WHERE false"},
    {"SELECT c.oid::pg_catalog.regclass, ___ 'DEFAULT', c.oid::pg_catalog.regclass::pg_catalog.text",
     "SELECT 1 WHERE false"},
    {"SELECT c.conname, a.attname, c.connoinherit, ___ ORDER BY a.attnum", "SELECT 1 WHERE false"},
    {"SELECT true as sametable, ___ ORDER BY conname", "SELECT 1 WHERE false"},
    {"SELECT conname, conrelid::pg_catalog.regclass AS ontable, ___ ORDER BY conname",
     "SELECT 1 WHERE false"},
    {"SELECT n.nspname as \"Schema\", p.proname ___ ORDER BY 1, 2, 4",
     "SELECT '' AS \"Schema\", '' AS \"Name\", '' AS \"Type\" WHERE false"},
    {"SELECT evtname as ___ ORDER BY 1", R"(SELECT '' AS "Name", '' AS "Event" WHERE false)"},
    {"SELECT NULL::text AS PKTABLE_CAT, ___ con.conname, pos.n", kNoForeignKeys},

    // SQLAlchemy. It takes a jsonb array for any other.
    // First its queries for domains, enums, other indexes and other constraints, by what makes each empty.
    {"SELECT t.typname as \"name\", pg_catalog.format_type(__) ___ WHERE t.typtype = 'd'",
     "SELECT 1 WHERE false"},
    {"SELECT t.typname as \"name\", ___ WHERE t.typtype = 'e' ___ \"name\", e.oid", "SELECT 1 WHERE false"},
    {"SELECT pg_catalog.pg_type.typname AS name, ___ pg_catalog.pg_constraint.contypid ___",
     "SELECT 1 WHERE false"},
    {"SELECT pg_catalog.pg_type.typname AS name, ___ pg_catalog.pg_enum.enumtypid ___",
     "SELECT 1 WHERE false"},
    {"SELECT i.relname as relname, ix.indisunique, ___ and ix.indisprimary = 'f' ORDER BY ___",
     "SELECT 1 WHERE false"},
    {"SELECT pg_catalog.pg_index.indrelid, ___ NOT pg_catalog.pg_index.indisprimary ___",
     "SELECT 1 WHERE false"},
    {"SELECT cons.conname as name, ___ cons.conrelid = _1 AND cons.contype = 'u'", "SELECT 1 WHERE false"},
    {"SELECT cons.conname as name, ___ cons.conrelid = _1 AND cons.contype = 'c'", "SELECT 1 WHERE false"},
    {"(SELECT json_build_object __)", "NULL::jsonb"},
    {"(SELECT pg_catalog.pg_get_expr __)", "attdefault"},
    {"(SELECT pg_catalog.pg_collation.collname __)", "NULL::text"},
    {"(SELECT pg_catalog.pg_inherits.inhrelid __)", "(SELECT 0 AS inhrelid, NULL AS parent_table_names)"},
    {"JOIN (SELECT unnest(ix.indkey) attnum, __) k ON a.attnum=k.attnum",
     "JOIN (SELECT attrelid, attnum, attkeyposition AS ord FROM pg_attribute) k ON a.attrelid = k.attrelid "
     "AND "
     "a.attnum = k.attnum AND k.ord > 0"},
    {"array_agg(___ ORDER BY attr.ord)", "min(attr.conkeynames)::jsonb"},
    {"(SELECT con.conrelid ___ contype = _1 ___) AS attr",
     "(SELECT *, NULL AS description, conkeycount AS indnkeyatts, false AS indnullsnotdistinct "
     "FROM pg_constraint WHERE contype = _1) AS attr"},
    {"pg_catalog.pg_table_is_visible(pg_catalog.pg_class.oid)", "pg_class.relvisible"},
    {"pg_catalog.pg_get_viewdef(pg_catalog.pg_class.oid)", "pg_class.reldefinition"},
    {"pg_get_viewdef(c.oid) view_def", "c.reldefinition AS view_def"},
    {"pg_catalog.format_type(pg_catalog.pg_attribute.atttypid __)", "pg_attribute.atttypname"},
    {"pg_catalog.pg_get_constraintdef(pg_catalog.pg_constraint.oid __)", "pg_constraint.condefinition"},
    {"pg_catalog.pg_class.reloptions", "NULL::text AS reloptions"},
    {"pg_catalog.pg_am.amname != current_setting(__)", "false"},

    // psycopg
    {"oid::regtype::text AS regtype", "typname AS regtype"},
    {"t.oid = to_regtype(_1)", "t.typname = _1"},
    {"t.oid = _1::regtype", "t.typname = _1"},

    // psql
    {"SELECT pol.polname, ___ pol.polrelid = _1 ORDER BY 1",
     "SELECT polname, polpermissive, polrolenames, polqual, polwithcheck, "
     "CASE polcmd WHEN 'r' THEN 'SELECT' END FROM pg_catalog.pg_policy WHERE polrelid = _1 ORDER BY 1"},
    {"OPERATOR(pg_catalog.~)", "~"},
    {"COLLATE pg_catalog.default", ""},
    {"pg_catalog.pg_table_is_visible(_1.oid)", "_1.relvisible"},
    {"pg_catalog.pg_get_userbyid(_1.datdba)", "'millrace'"},
    {"pg_catalog.pg_get_userbyid(pubowner)", "'millrace'"},
    {"pg_catalog.pg_get_userbyid(subowner)", "'millrace'"},
    {"pg_catalog.pg_encoding_to_char(d.encoding)", "'UTF8'"},
    {"pg_catalog.format_type(_1.atttypid, _1.atttypmod)", "_1.atttypname"},
    {"format_type(_1.atttypid, _1.atttypmod)", "_1.atttypname"},
    {"pg_catalog.array_to_string(c.reloptions || ___ x), ', ')", "c.reloptions"},
    {"pg_catalog.array_to_string(c.relacl, E'\\n')", "c.relacl"},
    {"pg_catalog.array_to_string(n.nspacl, E'\\n')", "n.nspacl"},
    {"pg_catalog.array_to_string(ARRAY(SELECT attname ___ attacl IS NOT NULL), E'\\n')", "NULL::text"},
    {"pg_catalog.array_to_string(ARRAY(SELECT polname ___ polrelid = c.oid), E'\\n')",
     "(SELECT string_agg(polsummary, E'\\n' ORDER BY polname) FROM pg_catalog.pg_policy WHERE polrelid = "
     "c.oid)"},
    {"pg_catalog.array_to_string(setconfig, E'\\n')", "setconfig"},
    {"r.oid = setrole", "r.rolname = setrolename"},
    {"pg_catalog.array_to_string(_1._2, E'\\n')", "NULL::text"},
    {"pg_catalog.array_length(_1._2, 1) = 0", "false"},
    {"pg_catalog.pg_size_pretty(___))", "NULL::text"},
    {"CASE WHEN pg_catalog.has_database_privilege(___ END", "NULL::text"},
    {"pg_catalog.shobj_description(___)", "NULL::text"},
    {"c.reloftype::pg_catalog.regtype::pg_catalog.text", "''"},
    {"(SELECT pg_catalog.pg_get_expr(d.adbin ___ a.atthasdef)", "a.attdefault"},
    {"(SELECT c.collname ___ t.typcollation)", "NULL::text"},
    {"ARRAY(SELECT b.rolname ___ m.member = r.oid)",
     "(SELECT '{' || coalesce(string_agg(b.rolname, ',' ORDER BY b.rolname), '') || '}' "
     "FROM pg_catalog.pg_auth_members m JOIN pg_catalog.pg_roles b ON m.roleid = b.oid WHERE m.member = "
     "r.oid)"},
    {"pg_catalog.pg_get_viewdef(_1::pg_catalog.oid, true)",
     "reldefinition FROM pg_catalog.pg_class WHERE oid = _1"},
    {"pg_catalog.pg_get_indexdef(i.indexrelid, 0, true)", "i.inddefinition"},
    {"pg_catalog.pg_get_indexdef(a.attrelid, a.attnum, true)", "a.attname"},
    {"a.attnum <= (SELECT i.indnkeyatts ___)", "true"},
    {"(NOT i.indimmediate) AND EXISTS (___) AS _1", "false AS _1"},
    {"pg_catalog.pg_get_constraintdef(_1.oid, true)", "_1.condefinition"},

    // ADBC
    {"typname, typreceive,", "typname, typreceivename AS typreceive,"},
    {"typreceive::text", "typreceivename"},
    {"OR typsend != 0", ""},

    // dbt
    {"pg_is_other_temp_schema(__)", "false"},
    {"array_to_string(array_agg(a.attname), ',')", "string_agg(a.attname, ',' ORDER BY a.attnum)"},
    {"a.attrelid = t.oid and a.attnum = ANY(ix.indkey)",
     "a.attrelid = t.oid AND a.attkeyposition IS NOT NULL"},

    // JDBC
    {"pg_catalog.pg_get_expr(def.adbin, def.adrelid)", "a.attdefault"},
    {"pg_catalog.pg_get_expr(___)", "NULL::text"},
    {"(pg_catalog.current_schemas(true))[1]", "'pg_catalog'"},
    {"typinput = _1::regproc", "false"},
    {"LEFT JOIN (select ns.oid as nspoid, ___ ) as sp",
     "LEFT JOIN (SELECT oid AS nspoid, nspname, 1 AS r FROM pg_catalog.pg_namespace) AS sp"},
    {"(information_schema._pg_expandarray(i.indkey)).n AS KEY_SEQ", "a.attkeyposition AS key_seq"},
    {"information_schema._pg_expandarray(i.indkey) AS KEYS", "a.attkeyposition AS keys"},
    {"result.A_ATTNUM = (result.KEYS).x", "result.keys IS NOT NULL"},
    {"(information_schema._pg_expandarray(i.indkey)).n AS ORDINAL_POSITION",
     "a.attkeyposition AS ordinal_position, a.attname"},
    {"i.indoption AS I_INDOPTION, am.amname AS AM_NAME FROM pg_catalog.pg_class ct",
     "am.amname AS am_name FROM pg_catalog.pg_class ct "
     "JOIN pg_catalog.pg_attribute a ON a.attrelid = ct.oid AND a.attkeyposition IS NOT NULL"},
    {"pg_catalog.pg_get_indexdef(tmp.CI_OID, ___)", "tmp.attname"},
    {"tmp.I_INDOPTION[___] & 1::smallint", "0"},
    {"select string_agg(word, ',') from pg_catalog.pg_get_keywords() where word <> ALL (___)", "SELECT ''"},

    // psqlODBC. Tables are joined in the order in which they are listed.
    {"pg_get_expr(__)", "NULL::text"},
    {"from pg_catalog.pg_attribute ta, pg_catalog.pg_attribute ia, pg_catalog.pg_class _1, "
     "pg_catalog.pg_index i",
     "FROM pg_catalog.pg_class _1, pg_catalog.pg_index i, pg_catalog.pg_attribute ta, "
     "pg_catalog.pg_attribute ia"},
    {"ta.attnum = i.indkey[ia.attnum-1]", "ta.attkeyposition = ia.attnum"},
    {"select _1::name as \"PKTABLE_CAT\", ___ order by ref.oid, ref.i", kNoForeignKeys},

    // postgres_fdw
    {"attname, format_type(atttypid, atttypmod)", "attname, atttypname"},

    // Sequelize
    {"(SELECT array_agg(e.enumlabel) __)", "NULL::text"},
    {"(SELECT pgd.description FROM pg_catalog.pg_statio_all_tables __)", "NULL::text"},
    {"array_agg(a.attnum) as column_indexes, array_agg(a.attname) AS column_names, "
     "pg_get_indexdef(ix.indexrelid)",
     "('[' || replace(ix.indkey, ' ', ',') || ']')::jsonb AS column_indexes, min(ix.indkeynames) AS "
     "column_names, min(ix.inddefinition)"},
    {"FROM pg_class t, pg_class i, pg_index ix,", "FROM pg_class t, pg_index ix, pg_class i,"},

    // Grafana
    {"(SELECT CASE WHEN trim(s[i]) ___ string_to_array(current_setting('search_path'), ',') s)",
     "(SELECT nspname FROM pg_catalog.pg_namespace WHERE nspname = ANY(current_schemas(false)))"},
    {"array_length(parse_ident(_1), 1) = 2", "strpos(_1, '.') > 0"},
    {"(parse_ident(_1))[_2]", "split_part(_1, '.', _2)"},
};

// A query that names thousands of relations is long.
constexpr size_t kQueryBytesMax = size_t{1} << 20;
constexpr size_t kLoopBytesMax = 8192;
// Real queries take a few steps for each token and phrase.
constexpr size_t kStepsPerByteMax = 200;

using Tokens = std::span<const std::string_view>;

// A literal, a quoted name or a comment is one token, so no phrase is ever found inside one.
std::vector<std::string_view> tokens_of(std::string_view sql) {
  static const RE2 kToken(
      R"((?s)\s*([eE]'(?:[^'\\]|\\.|'')*'|'(?:[^']|'')*'|"(?:[^"]|"")*"|--[^\n]*|/\*.*?\*/|)"
      R"(\$\w*\$.*|[\w$]+|.))");
  std::vector<std::string_view> tokens;
  re2::StringPiece rest(sql.data(), sql.size());
  for (re2::StringPiece token; RE2::Consume(&rest, kToken, &token);)
    tokens.emplace_back(token.data(), token.size());
  return tokens;
}

bool same_token(std::string_view a, std::string_view b) {
  if (a.ends_with('\'') || a.ends_with('"')) return a == b;
  return std::ranges::equal(a, b, {}, absl::ascii_tolower, absl::ascii_tolower);
}

// How many tokens come before the first bracket that closes without having been opened.
size_t until_closed(Tokens text) {
  size_t count = 0;
  for (int depth = 0; count < text.size() && (depth > 0 || text[count] != ")"); ++count)
    depth += int{text[count] == "("} - int{text[count] == ")"};
  return count;
}

class Reworder {
 public:
  explicit Reworder(std::string_view sql)
      : text_(sql), tokens_(tokens_of(text_)), steps_left_(kStepsPerByteMax * sql.size()) {}

  std::string text() && { return std::move(text_); }

  void reword(Tokens pattern, std::string_view replacement) {
    std::optional<std::string> result;
    const char* copied = text_.data();
    for (Tokens rest = tokens_; !rest.empty();) {
      const std::optional<size_t> length = match(pattern, rest);
      if (length) {
        if (!result) result.emplace();
        result->append(copied, rest.front().data());
        *result += " " + absl::StrReplaceAll(format::to_absl(replacement), captures_) + " ";
        copied = rest[*length - 1].end();
      }
      rest = rest.subspan(length.value_or(1));
    }
    if (!result) return;
    text_ = result->append(copied, std::string_view(text_).end());
    tokens_ = tokens_of(text_);
  }

 private:
  // How many tokens from the start of `text` the pattern covers, if it does.
  std::optional<size_t> match(Tokens pattern, Tokens text) {
    size_t at = 0;
    for (; !pattern.empty(); pattern = pattern.subspan(1)) {
      if (at == text.size()) return std::nullopt;
      const std::string_view wanted = pattern.front();
      if (wanted == "___")
        return pattern.size() == 1 ? text.size() : match_later(pattern.subspan(1), text, at);
      const size_t taken = wanted == "__" ? until_closed(text.subspan(at)) : 1;
      spend(taken);
      if (wanted == "_1" || wanted == "_2" || wanted == "_3") {
        captures_[std::string(wanted)] = text[at];
      } else if (wanted != "__" && !same_token(wanted, text[at])) {
        return std::nullopt;
      }
      at += taken;
    }
    return at;
  }

  std::optional<size_t> match_later(Tokens pattern, Tokens text, size_t from) {
    for (; from < text.size(); ++from) {
      if (const std::optional<size_t> rest = match(pattern, text.subspan(from))) return from + *rest;
    }
    return std::nullopt;
  }

  void spend(size_t steps) {
    if (steps > steps_left_)
      throw Error(query::code::kTooComplex, "this query of the catalog is too complex");
    steps_left_ -= steps;
  }

  std::string text_;
  std::vector<std::string_view> tokens_;  // Of text_.
  std::map<std::string, std::string> captures_;
  size_t steps_left_;
};

bool is_catalog_query(std::string_view sql) {
  static const RE2 kCatalogQuery(
      R"((?is)^\s*(/\*.*?\*/\s*)?select\b.*\b((from|join)\s+(pg_catalog\.|information_schema\.|pg_(class|attribute|type)\b)|pg_get_viewdef))");
  return sql.size() <= kQueryBytesMax && RE2::PartialMatch({sql.data(), sql.size()}, kCatalogQuery);
}

}  // namespace

bool is_type_lookup(std::string_view sql) { return sql.starts_with("WITH RECURSIVE typeinfo_tree("); }

std::optional<std::string> reword_catalog_query(std::string_view sql) {
  if (is_type_lookup(sql)) {
    return "SELECT typarray AS oid, 'pg_catalog' AS ns, '_' || typname AS name, 'b' AS kind, NULL AS "
           "basetype, "
           "oid AS elemtype, ',' AS elemdelim, NULL AS range_subtype, NULL AS attrtypoids, NULL AS "
           "attrnames, "
           "typname AS elemtype_name FROM pg_catalog.pg_type WHERE typarray = ANY($1)";
  }
  if (!is_catalog_query(sql)) return std::nullopt;
  static const auto kPatterns = [] {
    std::vector<std::vector<std::string_view>> patterns;
    for (const Phrase& phrase : kPhrases) patterns.push_back(tokens_of(phrase.from));
    return patterns;
  }();
  Reworder reworder(sql);
  for (size_t i = 0; i < kPatterns.size(); ++i) reworder.reword(kPatterns[i], kPhrases[i].to);
  return std::move(reworder).text();
}

Task<std::string> reworded(Runtime& runtime, std::string sql) {
  const bool is_long = sql.size() > kLoopBytesMax && sql.size() <= kQueryBytesMax;
  const auto work = [sql = std::move(sql)] { return reword_catalog_query(sql).value_or(sql); };
  co_return is_long ? co_await offload(runtime, Priority::kIntake, work) : work();
}

}  // namespace millrace::server::pg
