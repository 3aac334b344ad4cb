#include "expr/tests/notation.h"

#include <re2/re2.h>

#include <map>
#include <ranges>

#include "column/builder.h"

namespace millrace::expr {
namespace {

class Parser {
 public:
  Parser(std::string_view text, Context context, bool literals_as_columns)
      : rest_(text), context_(std::move(context)), literals_as_columns_(literals_as_columns) {}

  Parsed parse() {
    parsed_.expr = expression();
    invariant(rest_.empty(), std::string(rest_));
    return parsed_;
  }

 private:
  bool take(const std::string& pattern, std::string* text = nullptr) {
    static std::map<std::string, RE2> compiled;
    return RE2::Consume(&rest_, compiled.try_emplace(pattern, " *(" + pattern + ")").first->second, text);
  }
  void expect(const std::string& pattern) { invariant(take(pattern), pattern + " at " + std::string(rest_)); }
  Expr apply(std::string_view name, std::vector<Expr> args) const {
    return call(name, std::move(args), context_);
  }

  Expr expression() {
    Expr left = operand();
    for (std::string name;;) {
      if (take("is (?:not )?(?:null|true|false)", &name)) {
        left = apply(name, {left});
      } else if (take("in \\(")) {
        left = apply("in", list({left}));
      } else if (take("between")) {
        const Expr low = operand();
        expect("and");
        left = apply("between", {left, low, operand()});
      } else if (take("[-+*/%^<>=!|&#~@?]+|and\\b|or\\b|is (?:not )?distinct from", &name)) {
        left = apply(name, {left, operand()});
      } else {
        return left;
      }
    }
  }

  std::vector<Expr> list(std::vector<Expr> items = {}) {
    for (; !take("\\)"); take(",")) items.push_back(expression());
    return items;
  }

  Type type() {
    static const std::map<std::string, Type> kTypes = {{"bool", kBoolean},
                                                       {"int2", kSmallint},
                                                       {"int", kInteger},
                                                       {"int8", kBigint},
                                                       {"numeric", kNumeric},
                                                       {"real", kReal},
                                                       {"float8", kDouble},
                                                       {"text", kText},
                                                       {"uuid", {TypeId::kUuid}},
                                                       {"timestamptz", kTimestamp},
                                                       {"timestamp", kLocalTimestamp},
                                                       {"jsonb", kJsonb},
                                                       {"date", kDate},
                                                       {"time", kTimeOfDay},
                                                       {"bytea", kBytes},
                                                       {"interval", kInterval}};
    int precision = 0;
    int scale = 0;
    if (RE2::Consume(&rest_, R"(numeric\((\d+),(\d+)\))", &precision, &scale)) {
      return {TypeId::kNumeric, static_cast<uint8_t>(precision), static_cast<uint8_t>(scale)};
    }
    std::string name;
    take("\\w+", &name);
    return kTypes.at(name);
  }

  Expr operand() {
    Expr value = primary();
    while (take("::")) value = cast(value, type(), context_);
    return value;
  }

  Expr add_column(Column values) {
    parsed_.input.rows = values.size();
    parsed_.input.columns.push_back(std::move(values));
    return column(parsed_.input.columns.size() - 1, parsed_.input.columns.back().type);
  }

  Expr primary() {
    std::string token;
    if (take("'[^']*'", &token)) {
      const Expr written = literal(token.substr(1, token.size() - 2));
      return literals_as_columns_ && take("::") ? add_column(repeat(assign(written, type(), context_)))
                                                : written;
    }
    if (take("{[^}]*}::", &token)) return values(token.substr(1, token.size() - 4));
    if (take("-?[0-9.]+(?:e-?[0-9]+)?", &token)) return number(token);
    if (take("\\$[1-9]", &token)) return parameter(token[1] - '1');
    if (take("NULL")) return null();
    if (take("true|false", &token)) return boolean(token == "true");
    if (take("not\\b|[-~@]", &token)) return apply(token, {operand()});
    if (take("case")) return searched_case();
    if (take("\\(")) return list().at(0);
    invariant(take("\\w+", &token) && take("\\("), std::string(rest_));
    if (std::string field; token == "extract" && take("\\w+", &field) && take("from"))
      return apply(token, list({text(field)}));
    return is_aggregate(token) ? aggregate(token) : apply(token, list());
  }

  Expr values(const std::string& items) {
    ColumnBuilder out(type());
    for (const auto part : std::views::split(items, ',')) {
      const std::string_view item(part.begin(), part.end());
      out.append(repeat(assign(item == "NULL" ? null() : literal(item), out.type(), context_)), 0, 1);
    }
    return add_column(out.view());
  }

  Expr searched_case() {
    std::vector<Expr> args;
    while (take("when|then|else")) args.push_back(expression());
    expect("end");
    return apply("case", args);
  }

  Expr aggregate(const std::string& name) {
    AggregateCall written{.name = name, .distinct = take("distinct")};
    take("\\*");
    written.args = list();
    if (take("within group \\(order by")) {
      written.order = {expression()};
      written.descending = take("desc");
      take(",");
      written.order = list(written.order);
    }
    if (take("filter \\(where")) written.filter = list().at(0);
    return plan_aggregate(written, parsed_.states, 0);
  }

  re2::StringPiece rest_;
  Context context_;
  bool literals_as_columns_;
  Parsed parsed_;
};

}  // namespace

Parsed parse_notation(std::string_view text, const Context& context, bool literals_as_columns) {
  return Parser(text, context, literals_as_columns).parse();
}

}  // namespace millrace::expr
