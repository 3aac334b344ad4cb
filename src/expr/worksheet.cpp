#include "expr/worksheet.h"

#include "expr/columns.h"
#include "expr/rewrite.h"

namespace millrace::expr {
namespace {

// Gathering a row's inputs and computing it takes about as long as this many rows in place. What is compared
// with a number is mostly plain arithmetic, which gains more from vectors.
constexpr size_t kRowsPerGathered = 3;
constexpr size_t kOperandsPerGathered = 12;

}  // namespace

Formula::Formula(const Expr& expr) : parts_(std::make_shared<Parts>(expr, Evaluator(expr))) {
  if (expr.is_column()) column_ = expr.index;
}

Condition::Condition(std::span<const Expr> terms) {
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
    tests_.insert(goes_first ? tests_.begin() : tests_.end(),
                  {term, range ? Formula(own[0].args[0]) : term, range});
  }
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
    known = known_.try_emplace(formula.parts_.get(), &entries_[formula.expr()], formula).first;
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
  return entry;
}

const Column* Worksheet::whole(const Formula& formula, size_t rows) {
  if (formula.column_) return &batch_.columns[*formula.column_];
  Entry& entry = entry_of(formula);
  if (entry.for_values.add(rows, batch_.rows) && !entry.values && !entry.has_failed) {
    try {
      entry.values = formula.evaluator().evaluate(batch_);
    } catch (const Error&) {
      entry.has_failed = true;
    }
  }
  return entry.values ? &*entry.values : nullptr;
}

Column Worksheet::evaluate(const Formula& formula, Selection rows) {
  const Column* const values = whole(formula, rows ? rows->size() : batch_.rows);
  if (values == nullptr) return formula.evaluator().evaluate(batch_, rows);
  return rows ? values->take(*rows) : *values;
}

Batch Worksheet::evaluate(std::span<const Formula> formulas, Selection rows) {
  const Workspace workspace;
  Batch values{.rows = rows ? rows->size() : batch_.rows};
  values.columns.reserve(formulas.size() + 1);
  for (const Formula& formula : formulas) values.columns.push_back(evaluate(formula, rows));
  return values;
}

bool Worksheet::narrow_by_whole(const Condition::Test& test, Bitmap& rows) {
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

void Worksheet::narrow(const Condition& condition, Bitmap& rows) {
  for (const Condition::Test& test : condition.tests_) {
    if (narrow_by_whole(test, rows)) continue;
    const Rows wanted = rows.rows();
    const Column passes = test.term.evaluator().evaluate(batch_, wanted);
    const auto fails = [flags = passes.values.data()](size_t i) { return flags[i] == 0; };
    for (const uint32_t i : rows_where(wanted.size(), fails)) rows.remove(wanted[i]);
  }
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
  };
  std::ranges::for_each(column_entries_, count);
  for (const auto& [expr, entry] : entries_) count(entry);
  return bytes;
}

}  // namespace millrace::expr
