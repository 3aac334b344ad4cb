// SQL text, split and parsed.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

struct PgQuery__Node;

namespace millrace::query {

// One parsed statement. Immutable, and cheap to copy.
class Statement {
 public:
  static constexpr size_t kTextBytesMax = size_t{8} << 20;
  static constexpr size_t kBytesOnLoopMax = size_t{4} << 10;  // Longer texts are for a worker to parse.

  // The parser recurses over its tree without looking at the stack, as do the planner and the evaluator.
  static constexpr size_t kDepthMax = 600;

  // The statements of `sql`, in order; none if it is blank. Throws on a syntax error anywhere in it, and
  // kLimitExceeded if it is too long or nested too deeply. Any thread may call it: parse long texts on a
  // worker.
  static std::vector<Statement> parse(std::string_view sql);

  // Without its semicolon.
  std::string_view text() const { return text_; }
  const PgQuery__Node& tree() const { return *tree_; }
  bool is_select() const;
  // False if it only reads, adds rows or concerns its session, and so does no harm if it runs late.
  bool may_undo_later_work() const;
  // Whether it says CREATE OR REPLACE MATERIALIZED VIEW, which its tree has as a plain CREATE.
  bool replaces_materialized_view() const;
  // A statement inside this one, as in PREPARE.
  Statement part(const PgQuery__Node& tree) const;
  // The whole text that was parsed, which the tree's locations refer to.
  std::string_view source() const;
  // An upper bound on the depth of its tree, which takes time to find.
  size_t depth() const;
  // What it keeps alive: that text and its tree.
  size_t memory_bytes() const;

  // All that it takes to make the statement again. A part must be the query of a PREPARE.
  struct Unparsed {
    Statement parse() const;

    std::string source;
    size_t place;  // Of its text in that.
    bool is_part;
  };
  Unparsed unparsed() const;

 private:
  struct Script;

  std::shared_ptr<const Script> script_;
  const PgQuery__Node* tree_ = nullptr;
  std::string_view text_;
  bool is_part_ = false;
};

}  // namespace millrace::query
