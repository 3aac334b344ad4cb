// The stages that turn each chunk into at most one other, and keep no rows.
#include <numeric>

#include "query/exec/core/stage.h"

namespace millrace::query {
namespace {

class SimpleStage : public Stage {
 public:
  void push(Chunk input) final { output_ = transform(std::move(input)); }
  std::optional<Chunk> pull() final { return std::exchange(output_, std::nullopt); }

 private:
  virtual Chunk transform(Chunk input) = 0;

  std::optional<Chunk> output_;
};

class FilterStage : public SimpleStage {
 public:
  explicit FilterStage(const Filter& filter) : condition_(filter.condition) {}

 private:
  Chunk transform(Chunk input) override {
    Rows kept = condition_.filter(input.batch, input.selection());
    if (kept.size() < input.size()) input.rows = std::move(kept);
    return input;
  }

  expr::Evaluator condition_;
};

class ProjectStage : public SimpleStage {
 public:
  explicit ProjectStage(const Project& project) : values_(project.values) {}

 private:
  Chunk transform(Chunk input) override { return {values_.evaluate(input.batch, input.selection())}; }

  expr::Projection values_;
};

class LimitStage : public SimpleStage {
 public:
  explicit LimitStage(const Limit& limit) {
    const Limit known{expr::evaluate_constant(limit.count), expr::evaluate_constant(limit.offset)};
    to_skip_ = row_offset(known);
    to_give_ = row_count(known).value_or(UINT64_MAX);
  }

  bool satisfied() const override { return to_give_ == 0; }

 private:
  Chunk transform(Chunk input) override {
    const size_t begin = std::min<uint64_t>(to_skip_, input.size());
    const size_t count = std::min<uint64_t>(to_give_, input.size() - begin);
    to_skip_ -= begin;
    to_give_ -= count;
    if (!input.rows) return {input.batch.slice(begin, begin + count)};
    return {input.batch.take(std::span(*input.rows).subspan(begin, count))};
  }

  uint64_t to_skip_;
  uint64_t to_give_;
};

}  // namespace

std::unique_ptr<Stage> make_stage(const Filter& filter) { return std::make_unique<FilterStage>(filter); }
std::unique_ptr<Stage> make_stage(const Project& project) { return std::make_unique<ProjectStage>(project); }
std::unique_ptr<Stage> make_stage(const Limit& limit) { return std::make_unique<LimitStage>(limit); }

Rows row_range(size_t begin, size_t end) {
  Rows rows(end - begin);
  std::iota(rows.begin(), rows.end(), begin);
  return rows;
}

}  // namespace millrace::query
