#include "expr/tally.h"

#include <algorithm>

#include "expr/states/cells.h"

namespace millrace::expr {
namespace {

constexpr size_t kPrefetchDistance = 64;
constexpr size_t kCarriesMax = 256;
constexpr size_t kCachedGroupsMax = 16'384;

using Line = int64_t __attribute__((ext_vector_type(8)));
using Words = int64_t __attribute__((ext_vector_type(4)));

bool suits_block(const State& state) {
  if (state.distinct || state.kind > State::Kind::kMax || state.inputs.size() != 1) return false;
  const Layout layout = state.inputs[0].type.layout();
  return layout == Layout::kInt32 || layout == Layout::kInt64 || layout == Layout::kDouble;
}

// Adds a block to each of `sums`. True if one of them is then full.
[[gnu::always_inline]] inline bool combine(Block* sums, std::array<const Block*, 1> others, size_t row) {
  const auto a = __builtin_bit_cast(Words, *sums);
  const auto b = __builtin_bit_cast(Words, others[0][row]);
  const Words added = a + (b & Words{-1, -1, 0, 0});
  *sums =
      __builtin_bit_cast(Block, __builtin_shufflevector(added, __builtin_elementwise_min(a, b), 0, 1, 6, 7));
  return (added[0] & Block::kValuesMax) != 0;
}

[[gnu::always_inline]] inline bool combine(Block* sums, std::array<const Block*, 2> others, size_t row) {
  Line a;
  std::memcpy(&a, sums, sizeof a);
  const Line b = __builtin_shufflevector(__builtin_bit_cast(Words, others[0][row]),
                                         __builtin_bit_cast(Words, others[1][row]), 0, 1, 2, 3, 4, 5, 6, 7);
  const Line both =
      __builtin_shufflevector(a + b, __builtin_elementwise_min(a, b), 0, 1, 10, 11, 4, 5, 14, 15);
  std::memcpy(static_cast<void*>(sums), &both, sizeof both);
  const auto full =
      __builtin_convertvector((both & Line{Block::kValuesMax, 0, 0, 0, Block::kValuesMax, 0, 0, 0}) != 0,
                              bool __attribute__((ext_vector_type(8))));
  return __builtin_bit_cast(uint8_t, full) != 0;
}

}  // namespace

Tally::Tally(std::span<const State> states) : states_(states.begin(), states.end()) {
  invariant(std::ranges::none_of(states, [](const State& state) { return state.filter.has_value(); }),
            "a tally's states take the same rows");
  Plan plan;
  for (size_t state = 0; state < states.size(); ++state) {
    if (!suits_block(states[state])) continue;
    const Expr& expr = states[state].inputs[0];
    auto input =
        std::ranges::find(plan.inputs, expr, [](const Input& input) { return input.formula.expr(); });
    if (input == plan.inputs.end()) input = plan.inputs.insert(input, {Formula(expr)});
    input->states.push_back(state);
    input->wanted.sum |= states[state].kind == State::Kind::kSum;
    input->wanted.extremes |= states[state].picks_a_row();
    ++plan.block_states;
  }
  const auto counter = std::ranges::find_if(
      plan.inputs, [](const Input& input) { return !is_float(input.formula.expr().type); });
  for (size_t state = 0; state < states.size(); ++state) {
    if (states[state] == State() && counter != plan.inputs.end() && !counter->row_count) {
      counter->row_count = state;
    } else if (!suits_block(states[state])) {
      plan.others.push_back(
          {state, std::vector<Formula>(states[state].inputs.begin(), states[state].inputs.end())});
      plan.others_only_count_rows &= states[state] == State();
    }
  }
  banks_.resize((plan.inputs.size() + 1) / 2);
  carries_.resize(plan.inputs.size());
  plan_ = std::make_shared<Plan>(std::move(plan));
}

Accumulator& Tally::grown(size_t state) {
  states_[state].grow(groups_);
  return states_[state];
}

void Tally::update(Worksheet& sheet, RowSpan groups, Selection rows) {
  if (groups.empty()) return;
  for (const auto& [state, inputs] : plan_->others) grown(state).add(sheet.evaluate(inputs, rows), groups);
  rows_ += groups.size();
  if (!blocks_pay()) return update_without_blocks(sheet, groups, rows);
  const auto rows_of = [&](const Worksheet::Measure& measure) {
    return measure.is_whole ? rows : Selection();
  };
  for (size_t input = 0; input < plan_->inputs.size(); input += 2) {
    const Worksheet::Measure first = measure(sheet, input, groups, rows);
    if (input + 1 == plan_->inputs.size())
      return add_blocks<1>(input, 1, {first.blocks}, groups, rows_of(first));
    const Worksheet::Measure second = measure(sheet, input + 1, groups, rows);
    if (first.is_whole == second.is_whole) {
      add_blocks<2>(input, 2, {first.blocks, second.blocks}, groups, rows_of(first));
    } else {
      add_blocks<1>(input, 2, {first.blocks}, groups, rows_of(first));
      add_blocks<1>(input + 1, 2, {second.blocks}, groups, rows_of(second));
    }
  }
}

// A block saves a miss of the cache for each state but one, and costs its group the room and a drain.
bool Tally::blocks_pay() const {
  return (groups_ <= kCachedGroupsMax && rows_ > groups_) ||
         (plan_->block_states > 2 && rows_ >= 2 * groups_);
}

void Tally::update_without_blocks(Worksheet& sheet, RowSpan groups, Selection rows) {
  for (const auto& [formula, states, row_count, wanted] : plan_->inputs) {
    const Batch values = sheet.evaluate({&formula, 1}, rows);
    for (const size_t state : states) grown(state).add(values, groups);
    if (row_count) grown(*row_count).add({.rows = groups.size()}, groups);
  }
}

// The values that do not fit their blocks go to the accumulators at once.
Worksheet::Measure Tally::measure(Worksheet& sheet, size_t input, RowSpan groups, Selection rows) {
  const auto& [formula, states, row_count, wanted] = plan_->inputs[input];
  Worksheet::Measure measure = sheet.measure(formula, rows);
  if (measure.misfits.empty()) return measure;
  const Column flags{kBoolean, measure.misfits};
  const Rows misfits = flagged_rows(measure.is_whole && rows ? flags.take(*rows).values : flags.values);
  if (misfits.empty()) return measure;
  const Batch values = sheet.evaluate({&formula, 1}, rows ? gather(*rows, misfits) : misfits);
  for (const size_t state : states) grown(state).add(values, gather(groups, misfits));
  return measure;
}

template <size_t kWidth>
void Tally::add_blocks(size_t first_input, size_t stride, std::array<const Block*, kWidth> sources,
                       RowSpan groups, Selection rows) {
  Bank& bank = banks_[first_input / 2];
  bank.resize(groups_ * stride);
  const auto add_all = [&](auto row_at, auto is_scattered) {
    vectorized([=, this, sums = bank.data() + first_input % 2] {
      const uint32_t* const group = groups.data();
      Block* const to = sums;
      const std::array from = sources;
      const size_t step = kWidth == 2 ? 2 : stride;
      const auto add = [&](size_t i) {
        Block* const cell = to + group[i] * step;
        if (combine(cell, from, row_at(i))) [[unlikely]]
          carry(first_input, group[i], {cell, kWidth});
      };
      const auto prefetch = [&](size_t i) {
        __builtin_prefetch(to + group[i] * step, 1);
        if constexpr (decltype(is_scattered)::value) {
          for (const Block* source : from) __builtin_prefetch(source + row_at(i));
        }
      };
      const size_t count = groups.size();
      const size_t ahead = lesser(count, kPrefetchDistance);
      for (size_t i = 0; i < ahead; ++i) prefetch(i);
      for (size_t i = ahead; i < count; ++i) {
        prefetch(i);
        add(i - kPrefetchDistance);
      }
      for (size_t i = count - ahead; i < count; ++i) add(i);
    });
  };
  rows ? add_all([at = rows->data()](size_t i) { return at[i]; }, std::true_type())
       : add_all([](size_t i) { return i; }, std::false_type());
}

[[gnu::noinline]] void Tally::carry(size_t first_input, uint32_t group, std::span<Block> blocks) {
  for (size_t input = first_input; Block& block : blocks) {
    carries_[input].blocks.push_back(std::exchange(block, {}));
    carries_[input].groups.push_back(group);
    // The first drain gives every group its room in the accumulators.
    if (carries_[input].groups.size() >= std::max(kCarriesMax, groups_ / 4)) drain_carries(input);
    ++input;
  }
}

void Tally::update_runs(Worksheet& sheet, const Runs& groups, Selection rows) {
  for (const auto& [state, inputs] : plan_->others)
    grown(state).add_runs(sheet.evaluate(inputs, rows), groups);
  for (const auto& [formula, states, row_count, wanted] : plan_->inputs) {
    const Batch values = sheet.evaluate({&formula, 1}, rows);
    for (const size_t state : states) grown(state).add_runs(values, groups);
    if (row_count) grown(*row_count).add_runs({.rows = values.rows}, groups);
  }
}

bool Tally::update_stretches(Worksheet& sheet, std::span<const Stretch> stretches, const Bitmap& rows) {
  size_t wanted = 0;
  for (const Stretch& stretch : stretches) wanted += stretch.count;
  const auto columns_of = [&](const Input& input) { return sheet.block_columns(input.formula, wanted); };
  if (!plan_->others_only_count_rows || !std::ranges::all_of(plan_->inputs, columns_of)) return false;
  std::vector<Block> totals;
  Rows groups;
  totals.reserve(stretches.size() + 2 * sheet.batch().rows / Block::kValuesMax);
  groups.reserve(totals.capacity());
  for (const Input& input : plan_->inputs) {
    const BlockColumns& columns = *columns_of(input);
    for (auto [begin, end, count, group] : stretches) {
      while (begin < end) {
        const uint32_t stop = lesser<uint32_t>(end, begin / kMaskRows * kMaskRows + Block::kValuesMax);
        totals.push_back(columns.total(rows, std::exchange(begin, stop), stop, input.wanted));
        groups.push_back(group);
      }
    }
    drain(input, {totals.data(), 1, totals.size(), groups.data()});
    totals.clear();
    groups.clear();
  }
  for (const Stretch& stretch : plan_->others.empty() ? stretches.first(0) : stretches) {
    totals.push_back({int64_t{stretch.count} << Block::kCountBits});
    groups.push_back(stretch.group);
  }
  for (const Other& row_count : plan_->others)
    grown(row_count.state).merge({totals.data(), 1, totals.size(), groups.data()});
  return true;
}

void Tally::drain(const Input& input, const Blocks& blocks) {
  for (const size_t state : input.states) grown(state).merge(blocks);
  if (input.row_count) grown(*input.row_count).merge(blocks);
}

void Tally::drain_carries(size_t input) {
  auto& [blocks, groups] = carries_[input];
  drain(plan_->inputs[input], {blocks.data(), 1, blocks.size(), groups.data()});
  blocks.clear();
  groups.clear();
}

std::span<const Accumulator> Tally::settle() {
  const size_t inputs = plan_->inputs.size();
  for (size_t input = 0; input < inputs; ++input) {
    drain_carries(input);
    const Bank& bank = banks_[input / 2];
    const size_t width = (input | 1) < inputs ? 2 : 1;
    if (bank.empty()) continue;
    drain(plan_->inputs[input], {&bank[input % 2], width, bank.size() / width});
  }
  for (Bank& bank : banks_) bank = Bank();
  for (size_t state = 0; state < states_.size(); ++state) grown(state);
  return states_;
}

size_t Tally::memory_bytes() const {
  size_t bytes = 0;
  for (const Accumulator& state : states_) bytes += state.memory_bytes();
  for (const Bank& bank : banks_) bytes += bank.capacity() * sizeof(Block);
  for (const Carries& carries : carries_) bytes += carries.blocks.capacity() * sizeof(Block);
  return bytes;
}

}  // namespace millrace::expr
