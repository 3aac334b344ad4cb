#include "query/exec/operators/pipeline.h"

#include "query/parse/overloaded.h"

namespace millrace::query {
namespace {

constexpr size_t kLightBytes = 32 << 10;

size_t weight_of(const Batch& batch) { return batch.rows + batch.memory_bytes(); }

// How much input an operator can take in next to no time. Any call may be slow, even on one row.
size_t light_weight_max(const Op& op, const QueryMemory& memory) {
  const auto is_plain = [](const Expr& value) { return value.args.empty(); };
  if (const auto* project = std::get_if<Project>(&op))
    return std::ranges::all_of(project->values, is_plain) ? kLightBytes : 0;
  // The loop must not spill.
  if (const auto* sort = std::get_if<Sort>(&op); sort && !memory.is_crowded_by(4 * kLightBytes))
    return std::ranges::all_of(sort->keys, is_plain, &Order::value) ? kLightBytes / 8 : 0;
  return std::holds_alternative<Limit>(op) ? kLightBytes : 0;
}

bool needs_whole_batches(const Op& op) {
  const auto* sort = std::get_if<Sort>(&op);
  return sort && sort->batches_in_order;
}

Sort sort_for(const Window& window) {
  Sort sort;
  for (const Expr& key : window.partition) sort.keys.push_back({key});
  sort.keys.insert(sort.keys.end(), window.order.begin(), window.order.end());
  return sort;
}

}  // namespace

Pipeline::Pipeline(std::span<const Op> ops, std::vector<Type> input, const MemoryPtr& memory,
                   const partition::Dimensions* partition)
    : light_weight_max_(kLightBytes), holding_(memory) {
  const Room room{memory};
  const Overloaded stage_for{
      [&](const Aggregate& groups) { return make_stage(groups, room); },
      [&](const Distinct& distinct) { return make_stage(distinct, input, room); },
      [&](const Sort& sort) { return make_stage(sort, input, room); },
      [&](const Join& join) {
        return join.right_pages.pages.empty() ? make_stage(join, input)
                                              : make_spilling_stage(join, input, room);
      },
      [&](const Window& window) { return make_stage(window, input); },
      [&](const Lookup& lookup) { return make_stage(lookup, partition); },
      [](const auto& simple) { return make_stage(simple); },
  };
  const bool may_cut = std::ranges::none_of(ops, needs_whole_batches);
  const auto add = [&](const Op& op) {
    if (std::unique_ptr<Stage> cutting = may_cut ? make_cutting_stage(op, memory) : nullptr)
      stages_.push_back(std::move(cutting));
    stages_.push_back(std::visit(stage_for, op));
  };
  for (const Op& op : ops) {
    light_weight_max_ = std::min(light_weight_max_, light_weight_max(op, *memory));
    if (const auto* window = std::get_if<Window>(&op)) {
      if (const Sort sort = sort_for(*window); !sort.keys.empty()) add(sort);
    }
    add(op);
    stage_of_op_.push_back(stages_.size() - 1);
    input = types_after(op, std::move(input));
  }
}

bool Pipeline::is_light() const { return weight_ < light_weight_max_; }

void Pipeline::feed(std::optional<Batch> input) {
  needs_input_ = false;
  input_ended_ = !input;
  if (input && is_light()) weight_ += weight_of(*input);
  input_ = std::move(input);
}

void Pipeline::feed_summaries(Batch rows, size_t op) {
  needs_input_ = false;
  hand_on({.batch = std::move(rows), .is_summary = true}, stage_of_op_[op]);
}

std::optional<Batch> Pipeline::step() {
  // The stage nearest to the end goes first, so that each is empty before it is given more.
  size_t first_live = stages_.size();
  bool exhausted = input_ended_;
  while (first_live > 0) {
    Stage& stage = *stages_[--first_live];
    if (std::optional<Chunk> chunk = stage.pull()) return hand_on(std::move(*chunk), first_live + 1);
    if (first_live < finished_ || stage.satisfied()) {
      exhausted = true;
      ++first_live;
      break;
    }
  }
  if (exhausted) {
    ended_ = first_live == stages_.size();
    finished_ = first_live + 1;
    if (!ended_) stages_[first_live]->finish();
  } else if (input_) {
    return hand_on({*std::exchange(input_, std::nullopt)}, 0);
  } else {
    needs_input_ = true;
  }
  return std::nullopt;
}

std::optional<Batch> Pipeline::hand_on(Chunk chunk, size_t stage) {
  std::optional<Batch> output;
  if (chunk.size() > 0 && stage == stages_.size()) {
    output = std::move(chunk).dense();
  } else if (chunk.size() > 0) {
    stages_[stage]->push(std::move(chunk));
  }
  size_t bytes = 0;
  for (const std::unique_ptr<Stage>& each : stages_) bytes += each->memory_bytes();
  if (bytes != holding_.bytes()) holding_.set(bytes);
  return output;
}

}  // namespace millrace::query
