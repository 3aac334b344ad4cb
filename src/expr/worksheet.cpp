#include "expr/worksheet.h"

#include "column/builder.h"
#include "expr/columns.h"
#include "expr/rewrite.h"

namespace millrace::expr {
namespace {

// Gathering a row's inputs and computing it takes about as long as this many rows in place. What is compared
// with a number is mostly plain arithmetic, which gains more from vectors.
constexpr size_t kRowsPerGathered = 3;
constexpr size_t kOperandsPerGathered = 12;

bool is_leaf(const Expr& expr) {
  if (expr.is_column()) return true;
  const bool picks = expr.is_call("->") || expr.is_call("->>") || expr.is_call("#>") || expr.is_call("#>>");
  return picks && expr.args[1].is_constant() && is_leaf(expr.args[0]) && !can_fail(expr);
}

// Makes each leaf a column, whose number is its place in `leaves`.
void take_leaves(Expr& expr, std::vector<Expr>& leaves) {
  if (!is_leaf(expr)) {
    for (Expr& arg : expr.args) take_leaves(arg, leaves);
    return;
  }
  const size_t place = std::ranges::find(leaves, expr) - leaves.begin();
  if (place == leaves.size()) leaves.push_back(expr);
  expr = column(place, expr.type);
}

}  // namespace

Formula::Formula(const Expr& expr) : hash_(std::hash<std::string_view>()(to_bytes(expr).view())) {
  Parts parts{expr, Evaluator(expr), expr::can_fail(expr), is_leaf(expr)};
  if (!parts.is_leaf) {
    Expr over_leaves = expr;
    std::vector<Expr> leaves;
    take_leaves(over_leaves, leaves);
    for (const Expr& leaf : leaves) parts.leaves.emplace_back(leaf);
    if (!std::ranges::all_of(leaves, &Expr::is_column)) parts.from_leaves.emplace(over_leaves);
  }
  parts_ = std::make_shared<Parts>(std::move(parts));
  if (expr.is_column()) column_ = expr.index;
}

Predicate Predicate::of(const Expr& term) {
  const Formula whole(term);
  const std::optional<RankRange> range = RankRange::of(term);
  return {whole, range ? Formula(term.args[0]) : whole, range};
}

std::vector<Predicate> predicates_of(std::span<const Expr> terms) {
  std::vector<Predicate> predicates;
  std::vector<Expr> rest;
  for (const Expr& term : terms) std::ranges::copy(conjuncts(term), std::back_inserter(rest));
  // Otherwise a term guards those after it.
  const bool is_in_any_order = std::ranges::none_of(rest, can_fail);
  while (!rest.empty()) {
    std::vector<Expr> own = {rest.front()};
    rest.erase(rest.begin());
    std::optional<RankRange> range = RankRange::of(own[0]);
    std::erase_if(rest, [&](const Expr& term) {
      const std::optional<RankRange> more = range && is_in_any_order ? RankRange::of(term) : std::nullopt;
      if (!more || term.args[0] != own[0].args[0]) return false;
      range = range->both(*more);
      own.push_back(term);
      return true;
    });
    const Formula term(conjunction(own));
    // These cost next to nothing, and may leave few rows for the others.
    const bool goes_first = is_in_any_order && range && own[0].args[0].is_column();
    predicates.insert(goes_first ? predicates.begin() : predicates.end(),
                      {term, range ? Formula(own[0].args[0]) : term, range});
  }
  return predicates;
}

bool Worksheet::Demand::add(size_t rows, size_t batch_rows) {
  rows_ += rows;
  is_high_ = rows_ * kRowsPerGathered >= batch_rows;
  return is_high_ || was_high_;
}

void Worksheet::Demand::turn() {
  rows_ = 0;
  was_high_ = std::exchange(is_high_, false);
}

void Worksheet::turn_to(Batch batch) {
  batch_ = std::move(batch);
  ++page_;
  if (column_entries_.size() < batch_.columns.size()) column_entries_.resize(batch_.columns.size());
}

Worksheet::Entry& Worksheet::find_entry(const Formula& formula) {
  if (formula.column_) return column_entries_[*formula.column_];
  auto known = known_.find(formula.parts_.get());
  if (known == known_.end())
    known = known_.try_emplace(formula.parts_.get(), &entries_[formula], formula).first;
  return *known->second.first;
}

Worksheet::Entry& Worksheet::entry_of(const Formula& formula) {
  Entry& entry = find_entry(formula);
  if (std::exchange(entry.page, page_) == page_) return entry;
  entry.for_values.turn();
  entry.for_blocks.turn();
  entry.values.reset();
  entry.truths.reset();
  entry.ranks.reset();
  entry.measure.reset();
  entry.block_columns.reset();
  return entry;
}

// Picking a field costs far more than what is then done with it, so formulas share that.
Column Worksheet::compute(const Formula& formula, Selection rows) {
  const Formula::Parts& parts = *formula.parts_;
  return parts.from_leaves ? parts.from_leaves->evaluate(evaluate(parts.leaves, rows))
                           : parts.evaluator.evaluate(batch_, rows);
}

std::optional<Column> Worksheet::compute_by_string(const Formula& formula, Entry& entry) {
  const Formula::Parts& parts = *formula.parts_;
  if (parts.can_fail || parts.leaves.size() != 1 || parts.leaves[0].expr().type != kText ||
      parts.expr.type != kBoolean)
    return {};
  const Column* const texts = whole(parts.leaves[0], batch_.rows);
  if (texts == nullptr) return {};
  if (!entry.by_string) entry.by_string = std::make_unique<ByString>();
  ByString& known = *entry.by_string;
  const size_t count = texts->strings.size();
  if (known.strings.offsets.data() != texts->strings.offsets.data() ||
      known.strings.chars.data() != texts->strings.chars.data() || known.strings.size() != count)
    known = {texts->strings};
  if (!known.values) {
    if (std::exchange(known.rows, known.rows + batch_.rows) < count) return {};
    ColumnBuilder values(kBoolean);
    for (const Column& some : {Column{kText, generate<uint32_t>(count, std::identity()), {}, known.strings},
                               Column::all_null(kText, 1)}) {
      Batch input{std::vector<Column>(parts.leaves[0].column_.value_or(0)), some.size()};
      input.columns.push_back(some);
      values.append(parts.from_leaves.value_or(parts.evaluator).evaluate(input), 0, input.rows);
    }
    known.values = values.view();
  }
  if (texts->nulls.empty()) return known.values->take(texts->as<uint32_t>());
  const auto code_at = [count, codes = texts->as<uint32_t>(), nulls = texts->nulls.data()](size_t row) {
    return codes[row] + nulls[row] * count;
  };
  return known.values->take(generate<uint32_t>(batch_.rows, code_at).as<uint32_t>());
}

Column Worksheet::compute_wanted(const Formula& formula, Selection rows) {
  try {
    return compute(formula, rows);
  } catch (...) {
    find_entry(formula).has_thrown = true;
    throw;
  }
}

const Column* Worksheet::whole(const Formula& formula, size_t rows) {
  if (formula.column_) return &batch_.columns[*formula.column_];
  Entry& entry = entry_of(formula);
  if (entry.for_values.add(rows, batch_.rows) && !entry.values && !entry.has_failed) {
    try {
      entry.values = compute_by_string(formula, entry);
      if (!entry.values) entry.values = compute(formula, {});
    } catch (const Error&) {
      entry.has_failed = true;
    }
  }
  return entry.values ? &*entry.values : nullptr;
}

Column Worksheet::evaluate(const Formula& formula, Selection rows) {
  const Column* const values = whole(formula, rows ? rows->size() : batch_.rows);
  if (values == nullptr) return compute_wanted(formula, rows);
  return rows ? values->take(*rows) : *values;
}

Batch Worksheet::evaluate(std::span<const Formula> formulas, Selection rows) {
  const Workspace workspace;
  Batch values{.rows = rows ? rows->size() : batch_.rows};
  values.columns.reserve(formulas.size() + 1);
  for (const Formula& formula : formulas) values.columns.push_back(evaluate(formula, rows));
  return values;
}

bool Worksheet::narrow_by_whole(const Predicate& test, Bitmap& rows) {
  const size_t weight = test.range ? kOperandsPerGathered / kRowsPerGathered : 1;
  const Column* const values = whole(test.operand, test.operand.column_ ? 0 : weight * rows.count());
  if (values == nullptr) return false;
  Entry& entry = entry_of(test.operand);
  if (test.range) {
    if (!entry.ranks) entry.ranks.emplace(*values);
    entry.ranks->narrow(*test.range, rows);
  } else {
    if (!entry.truths) entry.truths.emplace().assign_flagged(values->values);
    rows.keep(*entry.truths);
  }
  return true;
}

bool Worksheet::narrow(std::span<const Predicate> predicates, Bitmap& rows) {
  for (const Predicate& test : predicates) {
    if (rows.empty()) return false;
    if (narrow_by_whole(test, rows)) continue;
    const Rows wanted = rows.rows();
    const Column passes = compute_wanted(test.term, wanted);
    const auto fails = [flags = passes.values.data()](size_t i) { return flags[i] == 0; };
    for (const uint32_t i : rows_where(wanted.size(), fails)) rows.remove(wanted[i]);
  }
  return !rows.empty();
}

const Bitmap& Worksheet::passing(const Predicate& predicate) {
  Entry& entry = entry_of(predicate.term);
  if (entry.truths) return *entry.truths;
  Bitmap rows;
  rows.assign_all(batch_.rows);
  narrow({&predicate, 1}, rows);
  return entry.truths.emplace(std::move(rows));
}

const BlockColumns* Worksheet::block_columns(const Formula& formula, size_t rows) {
  Entry& entry = entry_of(formula);
  if (!entry.block_columns) {
    const Column* const values = whole(formula, rows);
    if (values == nullptr) return nullptr;
    entry.block_columns.emplace(BlockColumns::of(*values));
  }
  return *entry.block_columns ? &**entry.block_columns : nullptr;
}

Worksheet::Measure Worksheet::measure(const Formula& formula, Selection rows) {
  Entry& entry = entry_of(formula);
  const size_t wanted = rows ? rows->size() : batch_.rows;
  const bool is_worth_all = entry.for_blocks.add(wanted, batch_.rows);
  if (entry.measure) return *entry.measure;
  const Column* const all = is_worth_all ? whole(formula, batch_.rows) : nullptr;
  const Column values = all != nullptr ? *all : evaluate(formula, rows);
  if (entry.blocks.size() < values.size()) entry.blocks.resize(values.size());
  Measure measure{entry.blocks.data(), make_blocks(values, entry.blocks.data()), all != nullptr || !rows};
  if (measure.is_whole) entry.measure = measure;
  return measure;
}

size_t Worksheet::memory_bytes() const {
  size_t bytes = 0;
  const auto count = [&](const Entry& entry) {
    bytes += entry.blocks.capacity() * sizeof(Block) + (entry.values ? entry.values->memory_bytes() : 0) +
             (entry.ranks ? entry.ranks->memory_bytes() : 0);
    if (entry.block_columns && *entry.block_columns) bytes += (*entry.block_columns)->memory_bytes();
  };
  std::ranges::for_each(column_entries_, count);
  for (const auto& [expr, entry] : entries_) count(entry);
  return bytes;
}

}  // namespace millrace::expr
