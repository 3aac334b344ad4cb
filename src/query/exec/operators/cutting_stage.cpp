// Passes rows on in chunks whose size follows the bytes that the next stage computes from them.
#include "expr/batch_cutter.h"
#include "query/exec/core/stage.h"
#include "query/parse/overloaded.h"

namespace millrace::query {
namespace {

class CuttingStage : public Stage {
 public:
  CuttingStage(expr::BatchCutter cutter, size_t columns, MemoryPtr memory)
      : cutter_(std::move(cutter)), columns_(columns), memory_(std::move(memory)) {}

  void push(Chunk input) override {
    rows_at_once_ = cutter_.rows_that_fit(input.batch, input.selection(), memory_->batch_bytes_max(columns_));
    input_ = std::move(input);
    given_ = 0;
  }

  std::optional<Chunk> pull() override {
    if (!input_ || rows_at_once_ == input_->size()) return std::exchange(input_, std::nullopt);
    const size_t begin = std::exchange(given_, std::min(given_ + rows_at_once_, input_->size()));
    Chunk part{input_->rows ? input_->batch.take(std::span(*input_->rows).subspan(begin, given_ - begin))
                            : input_->batch.slice(begin, given_)};
    if (given_ == input_->size()) input_.reset();
    return part;
  }

 private:
  expr::BatchCutter cutter_;
  size_t columns_;
  MemoryPtr memory_;
  std::optional<Chunk> input_;
  size_t rows_at_once_ = 0;
  size_t given_ = 0;
};

// What an operator computes for each row of its input, and holds for a whole chunk.
std::vector<Expr> computed_values(const Op& op) {
  std::vector<Expr> values;
  const auto add = [&](std::span<const Expr> more) {
    std::ranges::copy_if(more, std::back_inserter(values), std::not_fn(&Expr::is_column));
  };
  std::visit(Overloaded{
                 [&](const Project& project) { add(project.values); },
                 [&](const Distinct& distinct) { add(distinct.keys); },
                 [&](const Join& join) { add(join.left_keys); },
                 [&](const Lookup& lookup) { add(lookup.keys); },
                 [&](const Sort& sort) {
                   for (const Order& key : sort.keys) add({&key.value, 1});
                 },
                 [&](const Aggregate& aggregate) {
                   if (aggregate.phase == Aggregate::Phase::kMerge) return;
                   add(aggregate.keys);
                   for (const expr::State& state : aggregate.states) add(state.inputs);
                 },
                 [](const auto&) {},
             },
             op);
  return values;
}

}  // namespace

std::unique_ptr<Stage> make_cutting_stage(const Op& op, MemoryPtr memory) {
  const std::vector<Expr> values = computed_values(op);
  expr::BatchCutter cutter(values);
  if (!cutter.may_cut(kStepRows, memory->batch_bytes_max(values.size()))) return nullptr;
  return std::make_unique<CuttingStage>(std::move(cutter), values.size(), std::move(memory));
}

}  // namespace millrace::query
