#include "expr/accumulator.h"

#include "column/flags.h"
#include "expr/resolve.h"
#include "expr/rewrite.h"
#include "expr/runners_up.h"
#include "expr/states/carried_strings.h"
#include "expr/states/cells.h"
#include "expr/unprinted.h"

namespace millrace::expr {
namespace {

Mapping mapping_of(RowSpan groups, Selection from_groups, size_t from_size) {
  invariant(groups.size() == (from_groups ? from_groups->size() : from_size),
            "each merged group has a target");
  return {groups.size(), groups.data(), from_groups ? from_groups->data() : nullptr};
}

std::vector<Expr> inputs_of(const State& state) {
  if (state.kind != State::Kind::kSum || state.distinct || state.inputs[0].type != kNumeric ||
      columns_used(state.inputs[0]).empty())
    return state.inputs;
  return {make_call(std::string(kUnprinted), kNumeric, state.inputs)};
}

bool is_total(const State& state) { return !state.distinct && state.kind <= State::Kind::kSum; }

}  // namespace

void Cells::update_runs(const Batch& inputs, const Runs& groups) {
  Rows expanded;
  groups.expand(expanded);
  update(inputs, expanded);
}

void Cells::add_totals(const Column& totals, RowSpan groups) { update({{totals}, groups.size()}, groups); }

void Cells::add_blocks(const Blocks& /*blocks*/) { panic("this state does not suit a block"); }

void Cells::flag_changes(const Cells& /*from*/, const Mapping& /*mapping*/, uint8_t* /*flags*/) const {
  panic("this state picks no row");
}

std::unique_ptr<Cells> make_cells(const State& state) {
  if (state.distinct) {
    const Type type = state.inputs[0].type;
    const bool is_integer = type.layout() == Layout::kInt32 || type.layout() == Layout::kInt64;
    return is_integer ? make_distinct_integers(state) : make_distinct(state);
  }
  if (is_runners_up(state)) return make_runners_up(state);
  if (carries_strings(state)) return make_carried_strings(state);
  switch (state.kind) {
    using enum State::Kind;
    case kCount:
      return make_counts(state.inputs.empty());
    case kSum:
      return is_float(state.type()) ? make_float_sums(state) : make_exact_sums(state);
    case kMin:
    case kMax:
      return state.type().layout() == Layout::kString || state.type() == kInterval ? make_champions(state)
                                                                                   : make_extremes(state);
    case kFirst:
    case kLast:
      return make_champions(state);
    case kSquaredDeviations:
      return make_squared_deviations();
    case kDistinctSketch:
      return make_distinct_sketches();
    case kQuantileSketch:
      return make_quantile_sketches();
    case kPercentileCont:
    case kPercentileDisc:
      return make_percentiles(state);
    case kStrings:
      return make_strings(state);
  }
  throw Error(sqlstate::kUnsupported, "this release has no aggregate state {}", static_cast<int>(state.kind));
}

struct Accumulator::Plan {
  State state;
  Projection inputs;
  std::optional<Evaluator> filter;
};

Accumulator::Accumulator(const State& state)
    : Accumulator(std::make_shared<Plan>(state, Projection(inputs_of(state)),
                                         std::optional<Evaluator>(state.filter))) {}
Accumulator::Accumulator(std::shared_ptr<const Plan> plan)
    : plan_(std::move(plan)), cells_(make_cells(state())) {}
Accumulator::Accumulator(const Accumulator& other) : plan_(other.plan_), cells_(other.cells_->copy()) {
  if (cells_) return;
  clear();
  if (other.size() > 0) merge(other);
}
Accumulator::Accumulator(Accumulator&&) noexcept = default;
Accumulator& Accumulator::operator=(Accumulator other) noexcept {
  plan_ = std::move(other.plan_);
  cells_ = std::move(other.cells_);
  return *this;
}
Accumulator::~Accumulator() = default;

const State& Accumulator::state() const { return plan_->state; }
size_t Accumulator::size() const { return cells_->size(); }
size_t Accumulator::memory_bytes() const { return cells_->memory_bytes(); }
void Accumulator::clear() { cells_ = make_cells(state()); }

void Accumulator::settle() { cells_->settle(); }

void Accumulator::forget(RowSpan groups) {
  if (cells_->forget(groups)) return;
  Rows kept;
  std::ranges::set_difference(all_rows(size()), groups, std::back_inserter(kept));
  Accumulator rest(plan_);
  rest.grow(size());
  if (!kept.empty()) rest.merge(*this, kept, kept);
  *this = std::move(rest);
}

void Accumulator::grow(size_t groups) {
  if (groups > size()) cells_->grow(groups);
}

void Accumulator::update(const Batch& batch, RowSpan groups, Selection rows) {
  invariant(groups.size() == (rows ? rows->size() : batch.rows), "each row has a group");
  if (groups.empty()) return;
  if (!plan_->filter) return add(plan_->inputs.evaluate(batch, rows), groups);

  const Rows passed =
      rows ? flagged_rows(plan_->filter->evaluate(batch, rows).values) : plan_->filter->filter(batch);
  if (passed.empty()) return;
  const Batch inputs = plan_->inputs.evaluate(batch, rows ? gather(*rows, passed) : passed);
  add(inputs, gather(groups, passed));
}

void Accumulator::add(const Batch& inputs, RowSpan groups) {
  const Column ids{kInteger,
                   Bytes(nullptr, {reinterpret_cast<const char*>(groups.data()), groups.size_bytes()})};
  std::optional<Rows> ends = long_run_ends({&ids, 1});
  if (!ends) return cells_->update(inputs, groups);
  cells_->update_runs(inputs, {gather(groups, *ends), std::move(*ends)});
}

void Accumulator::add_runs(const Batch& inputs, const Runs& groups) { cells_->update_runs(inputs, groups); }

size_t Accumulator::summary_width() const {
  if (!is_total(state())) return state().inputs.size();
  return is_float(state().type()) ? 2 : 1;
}

void Accumulator::add_summaries(const Batch& inputs, RowSpan groups) {
  if (is_runners_up(state())) return cells_->add_totals(inputs.columns[0], groups);
  if (!is_total(state())) return add(inputs, groups);
  for (const Column& totals : inputs.columns) cells_->add_totals(totals, groups);
}

void Accumulator::update_runs(const Batch& batch, const Runs& groups, Selection rows) {
  if (!plan_->filter) return cells_->update_runs(plan_->inputs.evaluate(batch, rows), groups);
  Rows expanded;
  groups.expand(expanded);
  update(batch, expanded, rows);
}

void Accumulator::merge(const Accumulator& from, RowSpan groups, Selection from_groups) {
  cells_->merge(*from.cells_, mapping_of(groups, from_groups, from.size()), Direction::kAdd);
}

void Accumulator::subtract(const Accumulator& from, RowSpan groups, Selection from_groups) {
  invariant(state().can_undo_merges(), "the state can undo merges");
  cells_->merge(*from.cells_, mapping_of(groups, from_groups, from.size()), Direction::kSubtract);
}

void Accumulator::merge(const Accumulator& from) {
  grow(from.size());
  cells_->merge(*from.cells_, {from.size()}, Direction::kAdd);
}

void Accumulator::flag_changes(const Accumulator& from, RowSpan groups, Selection from_groups,
                               std::span<uint8_t> flags) const {
  invariant(flags.size() == groups.size(), "each group has a flag");
  cells_->flag_changes(*from.cells_, mapping_of(groups, from_groups, from.size()), flags.data());
}

void Accumulator::merge(const Blocks& blocks) { cells_->add_blocks(blocks); }

void Accumulator::subtract(const Accumulator& from) {
  invariant(state().can_undo_merges(), "the state can undo merges");
  grow(from.size());
  cells_->merge(*from.cells_, {from.size()}, Direction::kSubtract);
}

Accumulator Accumulator::take(RowSpan groups) const {
  Accumulator taken(plan_);
  taken.grow(groups.size());
  taken.cells_->merge(*cells_, {.count = groups.size(), .from = groups.data()}, Direction::kAdd);
  return taken;
}

Column Accumulator::finish(Selection groups) const {
  if (!groups) return cells_->finish();
  // Counting all the values is less work than copying some.
  if (state().distinct && state().kind == State::Kind::kCount) return cells_->finish().take(*groups);
  return take(*groups).finish();
}

void Accumulator::save(Buffer& out) const { cells_->save(out); }

void Accumulator::load(Reader& in, Selection groups) {
  Accumulator loaded(plan_);
  if (!groups || !loaded.cells_->load_some(in, *groups)) {
    loaded.cells_->load(in);
    if (groups) loaded = loaded.take(*groups);
  }
  cells_ = std::move(loaded.cells_);
}

}  // namespace millrace::expr
