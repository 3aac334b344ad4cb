#include "query/statement.h"

#include <absl/strings/ascii.h>
#include <pg_query.h>
#include <re2/re2.h>

#include <algorithm>
#include <utility>

#include "query/parse/errors.h"
#include "query/parse/syntax.h"
#include "query/parse/syntax_error.h"

namespace millrace::query {
namespace {

constexpr size_t kDepthMax = Statement::kDepthMax;

template <class T, auto kFree>
using Unpacked = std::unique_ptr<T, decltype([](T* message) { kFree(message, nullptr); })>;

const uint8_t* bytes_of(const PgQueryProtobuf& buffer) {
  return reinterpret_cast<const uint8_t*>(buffer.data);
}

// The memory of a parse tree, which is all freed at once. Protobuf's own way of freeing looks at each of
// the 240 fields of every node.
class TreeMemory {
 public:
  ProtobufCAllocator allocator() {
    return {[](void* self, size_t size) { return static_cast<TreeMemory*>(self)->allocate(size); },
            [](void*, void*) {}, this};
  }
  size_t bytes() const { return bytes_; }

 private:
  struct Free {
    void operator()(char* block) const { std::free(block); }
  };

  // Null if there is no memory, as Protobuf expects.
  void* allocate(size_t size) {
    constexpr size_t kAlignment = alignof(uint64_t);  // No field needs more.
    constexpr size_t kBlockBytesMin = 512;
    size = (std::max<size_t>(size, 1) + kAlignment - 1) / kAlignment * kAlignment;
    if (size > spare_.size()) {
      const size_t block_bytes = std::max({size, kBlockBytesMin, bytes_ / 8});
      char* const block = blocks_.emplace_back(static_cast<char*>(std::malloc(block_bytes))).get();
      if (block == nullptr) return nullptr;
      spare_ = {block, block_bytes};
      bytes_ += block_bytes;
    }
    return std::exchange(spare_, spare_.subspan(size)).data();
  }

  std::vector<std::unique_ptr<char, Free>> blocks_;
  std::span<char> spare_;  // The rest of the last block.
  size_t bytes_ = 0;
};

// An upper bound on the depth of a statement's tree, from its tokens alone.
class DepthGauge {
 public:
  size_t deepest() const { return deepest_; }

  void feed(int token) {
    Level& level = levels_.back();
    // Any keyword can be a name there, as in t.or.
    const bool is_name = std::exchange(previous_, token) == '.';
    switch (is_name ? PG_QUERY__TOKEN__IDENT : token) {
      case '(':
      case '[':
      case PG_QUERY__TOKEN__CASE:
        levels_.push_back({.is_case = token == PG_QUERY__TOKEN__CASE});
        break;
      // CASE and END can also be labels of result columns, so they need not come in pairs.
      case PG_QUERY__TOKEN__END_P:
        if (level.is_case) close();
        break;
      case ')':
      case ']':
        while (levels_.back().is_case) close();
        close();
        break;
      case ';':
        if (levels_.size() == 1) level = {};
        break;
      case PG_QUERY__TOKEN__UNION:
      case PG_QUERY__TOKEN__INTERSECT:
      case PG_QUERY__TOKEN__EXCEPT:
      case PG_QUERY__TOKEN__JOIN:
        ++level.combined;
        level.end_item();
        break;
      case PG_QUERY__TOKEN__AND:
        if (std::exchange(level.in_between, false)) break;
        [[fallthrough]];
      case ',':
      case PG_QUERY__TOKEN__OR:
      case PG_QUERY__TOKEN__WHEN:
        level.end_item();
        break;
      case PG_QUERY__TOKEN__IDENT:
      case PG_QUERY__TOKEN__ICONST:
      case PG_QUERY__TOKEN__FCONST:
      case PG_QUERY__TOKEN__SCONST:
        break;
      default:
        level.in_between |= token == PG_QUERY__TOKEN__BETWEEN;
        ++level.operators;
    }
    deepest_ = std::max(deepest_, levels_.size() + levels_.back().depth());
    if (deepest_ > kDepthMax) {
      throw Error(code::kTooComplex, "statement is nested more than {} levels deep", kDepthMax);
    }
  }

 private:
  // The inside of a pair of brackets: a list of items, each a chain of operators.
  struct Level {
    size_t operators = 0;
    size_t nested = 0;
    size_t deepest_item = 0;
    size_t combined = 0;  // Joins and set operations, which nest across items.
    bool in_between = false;
    bool is_case = false;

    size_t depth() const { return combined + std::max(deepest_item, operators + nested); }
    void end_item() {
      deepest_item = std::max(deepest_item, std::exchange(operators, 0) + std::exchange(nested, 0));
    }
  };

  void close() {
    if (levels_.size() == 1) return;
    const size_t depth = levels_.back().depth() + 1;
    levels_.pop_back();
    levels_.back().nested = std::max(levels_.back().nested, depth);
  }

  std::vector<Level> levels_{1};
  int previous_ = 0;
  size_t deepest_ = 0;
};

// The parser quotes the text at which it stopped, and clients log errors.
std::string problem_in(std::string_view sql, const PgQueryError* error) {
  if (!error) return "statement could not be parsed";
  static const RE2 kMayHaveSecret(
      R"((?is)(create|alter)(\s|/\*.*\*/|--[^\r\n]*)+(user|role|subscription|publication)\b|password|ssl\.key)",
      RE2::Latin1);
  const std::string_view message = error->message;
  const size_t quote = message.find(" at or near ");
  if (quote == std::string_view::npos || !RE2::PartialMatch({sql.data(), sql.size()}, kMayHaveSecret))
    return std::string(message);
  return fmt::format("{} at character {}", message.substr(0, quote), error->cursorpos);
}

// The parser counts the characters of `parsed`, which has a space for each byte of a comment in `sql`.
SyntaxError syntax_error(std::string_view sql, std::string_view parsed, const PgQueryError* error) {
  const auto begins_character = [](char byte) { return (byte & 0xC0) != 0x80; };
  size_t at = 0;
  for (int left = error != nullptr ? error->cursorpos : 0; at < parsed.size(); ++at) {
    if (begins_character(parsed[at]) && --left <= 0) break;
  }
  return {Error(code::kSyntax, "{}", problem_in(sql, error)),
          1 + static_cast<size_t>(std::ranges::count_if(sql.substr(0, at), begins_character))};
}

// The text for the parser: of a depth that it can bear, and without comments, which it does not allow between
// some keywords, as in NOT /* c */ IN. Nor does it know OR REPLACE before MATERIALIZED, so that goes too, and
// `replacements` gets its places. Those are the same as in `sql`.
std::string checked(std::string sql, DepthGauge& gauge, std::vector<size_t>& replacements) {
  constexpr std::array kReplacement{PG_QUERY__TOKEN__CREATE, PG_QUERY__TOKEN__OR, PG_QUERY__TOKEN__REPLACE,
                                    PG_QUERY__TOKEN__MATERIALIZED, PG_QUERY__TOKEN__VIEW};
  const PgQueryScanResult scan = pg_query_scan(sql.c_str());
  const SyntaxError problem = syntax_error(sql, sql, scan.error);
  const Unpacked<PgQuery__ScanResult, pg_query__scan_result__free_unpacked> scanned(
      scan.error ? nullptr : pg_query__scan_result__unpack(nullptr, scan.pbuf.len, bytes_of(scan.pbuf)));
  pg_query_free_scan_result(scan);
  if (!scanned) throw SyntaxError(problem);
  std::vector<const PgQuery__ScanToken*> words;
  for (const PgQuery__ScanToken* token : std::span(scanned->tokens, scanned->n_tokens)) {
    if (token->token == PG_QUERY__TOKEN__SQL_COMMENT || token->token == PG_QUERY__TOKEN__C_COMMENT) {
      std::fill(sql.begin() + token->start, sql.begin() + token->end, ' ');
    } else {
      gauge.feed(words.emplace_back(token)->token);
    }
  }
  for (auto rest = std::ranges::subrange(words);
       const auto found = std::ranges::search(rest, kReplacement, {}, &PgQuery__ScanToken::token);
       rest = {found.end(), words.end()}) {
    std::fill(sql.begin() + found[1]->start, sql.begin() + found[2]->end, ' ');
    replacements.push_back(found[1]->start);
  }
  return sql;
}

}  // namespace

struct Statement::Script {
  std::string text;
  std::vector<size_t> replacements;
  TreeMemory memory;
  const PgQuery__ParseResult* tree = nullptr;  // In `memory`.
};

std::vector<Statement> Statement::parse(std::string_view sql) {
  if (sql.size() > kTextBytesMax) {
    throw Error(sqlstate::kLimitExceeded, "SQL text is longer than {} MiB; load data with COPY",
                kTextBytesMax >> 20);
  }
  if (sql.contains('\0')) throw Error(code::kSyntax, "SQL text contains a zero byte");
  const auto script = std::make_shared<Script>(std::string(sql));
  const bool is_harmless = sql.size() < kDepthMax && !sql.contains("--") && !sql.contains("/*") &&
                           !absl::AsciiStrToLower(script->text).contains("materialized");
  DepthGauge gauge;
  const std::string text = is_harmless ? script->text : checked(script->text, gauge, script->replacements);
  const PgQueryProtobufParseResult parsed = pg_query_parse_protobuf(text.c_str());
  const SyntaxError problem = syntax_error(sql, text, parsed.error);
  if (!parsed.error) {
    ProtobufCAllocator allocator = script->memory.allocator();
    script->tree =
        pg_query__parse_result__unpack(&allocator, parsed.parse_tree.len, bytes_of(parsed.parse_tree));
  }
  pg_query_free_protobuf_parse_result(parsed);
  if (!script->tree && absl::AsciiStrToLower(problem.message()).contains("at or near \"asof\""))
    throw asof_join();
  if (!script->tree) throw SyntaxError(problem);

  std::vector<Statement> statements;
  for (const PgQuery__RawStmt* raw : std::span(script->tree->stmts, script->tree->n_stmts)) {
    Statement& statement = statements.emplace_back();
    statement.script_ = script;
    statement.tree_ = raw->stmt;
    statement.text_ = std::string_view(script->text)
                          .substr(raw->stmt_location, raw->stmt_len > 0 ? raw->stmt_len : std::string::npos);
    statement.text_.remove_prefix(statement.text_.find_first_not_of(" \t\r\n"));
  }
  return statements;
}

bool Statement::is_select() const { return is(tree_, PG_QUERY__NODE__NODE_SELECT_STMT); }

bool Statement::may_undo_later_work() const {
  switch (tree_->node_case) {
    case PG_QUERY__NODE__NODE_SELECT_STMT:
    case PG_QUERY__NODE__NODE_COPY_STMT:
    case PG_QUERY__NODE__NODE_VARIABLE_SET_STMT:
    case PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT:
    case PG_QUERY__NODE__NODE_TRANSACTION_STMT:  // A late commit conflicts with what it would undo.
      return false;
    case PG_QUERY__NODE__NODE_INSERT_STMT: {
      const PgQuery__OnConflictClause* const conflict = tree_->insert_stmt->on_conflict_clause;
      return conflict != nullptr && conflict->action == PG_QUERY__ON_CONFLICT_ACTION__ONCONFLICT_UPDATE;
    }
    default:
      return true;
  }
}

bool Statement::replaces_materialized_view() const {
  const size_t begin = text_.data() - script_->text.data();
  const auto next = std::ranges::lower_bound(script_->replacements, begin);
  return next != script_->replacements.end() && *next < begin + text_.size();
}

Statement Statement::part(const PgQuery__Node& tree) const {
  Statement inner = *this;
  inner.tree_ = &tree;
  inner.is_part_ = true;
  return inner;
}

Statement::Unparsed Statement::unparsed() const {
  return {script_->text, static_cast<size_t>(text_.data() - source().data()), is_part_};
}

Statement Statement::Unparsed::parse() const {
  const std::vector<Statement> all = Statement::parse(source);
  const Statement& whole = *std::ranges::find_if(
      all, [this](const Statement& each) { return each.text().data() == each.source().data() + place; });
  return is_part ? whole.part(*whole.tree().prepare_stmt->query) : whole;
}

std::string_view Statement::source() const { return script_->text; }

size_t Statement::depth() const {
  DepthGauge gauge;
  std::vector<size_t> replacements;
  checked(std::string(text_), gauge, replacements);
  return gauge.deepest();
}

size_t Statement::memory_bytes() const {
  return script_ ? script_->text.size() + script_->memory.bytes() : 0;
}

}  // namespace millrace::query
