#include "query/exec/stream.h"

#include "column/builder.h"
#include "query/engine.h"
#include "query/errors.h"
#include "query/exec/pipeline.h"
#include "query/exec/sources.h"
#include "query/overloaded.h"
#include "query/plan/optimize.h"
#include "query/plan/view_read.h"

namespace millrace::query {
namespace {

// A join's right side is sent to the partitions' leaders if it is no larger than this.
constexpr size_t kBroadcastBytesMax = size_t{16} << 20;

class PipelineStream : public Stream {
 public:
  PipelineStream(Run& run, std::unique_ptr<Stream> input, std::vector<Type> types, std::span<const Op> ops)
      : runtime_(run.engine.runtime()),
        input_(std::move(input)),
        pipeline_(std::make_shared<Pipeline>(ops, std::move(types), run.memory)) {}

  Task<std::optional<Batch>> next() override {
    while (!pipeline_->ended()) {
      if (pipeline_->needs_input()) pipeline_->feed(co_await input_->next());
      std::optional<Batch> output = pipeline_->is_light() ? pipeline_->step() : co_await work();
      if (output) co_return output;
    }
    input_.reset();
    co_return std::nullopt;
  }

 private:
  Task<std::optional<Batch>> work() {
    const Instant started = runtime_.now();
    std::optional<Batch> result =
        co_await offload(runtime_, Priority::kScan, [pipeline = pipeline_, steps = job_.steps()] {
          std::optional<Batch> output;
          for (size_t i = 0; i < steps && !output && !pipeline->needs_input() && !pipeline->ended(); ++i) {
            output = pipeline->step();
          }
          return output;
        });
    if (!result && !pipeline_->needs_input()) job_.note_duration(runtime_.now() - started);
    co_return result;
  }

  Runtime& runtime_;
  std::unique_ptr<Stream> input_;
  std::shared_ptr<Pipeline> pipeline_;
  JobSize job_;
};

class PlanStream : public Stream {
 public:
  PlanStream(Run& run, Plan plan) : run_(run), plan_(std::move(plan)), holding_(run.memory) {}

  Task<std::optional<Batch>> next() override {
    if (!rows_) {
      co_await resolve_scalars();
      optimize(plan_);
      co_await collect_right_sides();
      rows_ = connect();
    }
    co_return co_await rows_->next();
  }

 private:
  Task<> resolve_scalars() {
    while (!plan_.scalars.empty()) {
      Plan::Scalar scalar = std::move(plan_.scalars.front());
      plan_.scalars.erase(plan_.scalars.begin());
      const Type type = scalar.plan->types.front();
      const Batch rows = co_await collect(run_, std::move(*scalar.plan), holding_);
      if (rows.rows > 1) throw too_many_rows();
      substitute(plan_, scalar.parameter,
                 rows.rows == 0 ? expr::null(type) : expr::constant(rows.columns[0]));
    }
  }

  Task<> collect_right_sides() {
    for (Op& op : plan_.ops) {
      auto* join = std::get_if<Join>(&op);
      if (!join || !join->correlations.empty()) continue;
      const Subplan right = std::move(join->right);
      join->right_rows = co_await collect(run_, std::move(*right), holding_);
    }
  }

  std::unique_ptr<Stream> connect() {
    std::vector<Type> types = types_of(plan_.source_columns);
    std::unique_ptr<Stream> rows = open_source(types);
    std::vector<Op> line;
    const auto end_line = [&] {
      rows = open_pipeline(run_, std::move(rows), types, line);
      for (const Op& op : std::exchange(line, {})) types = types_after(op, std::move(types));
    };
    for (Op& op : plan_.ops) {
      const auto* join = std::get_if<Join>(&op);
      if (!join || join->correlations.empty()) {
        line.push_back(std::move(op));
        continue;
      }
      end_line();
      rows = open_correlated_join(run_, std::move(rows), types, *join);
      types = types_after(op, std::move(types));
    }
    end_line();
    return rows;
  }

  // Sets `types` to those of the stream, which does the work of the operators that it takes from the plan.
  std::unique_ptr<Stream> open_source(std::vector<Type>& types) {
    return std::visit(Overloaded{
                          [&](const TableScan&) {
                            Fragment fragment = split_off_fragment(plan_, [](const Join& join) {
                              return join.right_rows.memory_bytes() <= kBroadcastBytesMax;
                            });
                            types = fragment.output_types();
                            return open_fragment(run_, std::move(fragment));
                          },
                          [&](const ViewScan&) { return open_view(run_, plan_view_read(plan_)); },
                          [&](Values& values) { return open_values(std::move(values), types); },
                          [&](const Series& series) { return open_series(series); },
                          [&](Append& append) { return open_append(run_, std::move(append)); },
                          [&](const Opaque& opaque) { return opaque.open(run_); },
                      },
                      plan_.source);
  }

  Run& run_;
  Plan plan_;
  Holding holding_;
  std::unique_ptr<Stream> rows_;
};

}  // namespace

std::unique_ptr<Stream> open_plan(Run& run, Plan plan) {
  return std::make_unique<PlanStream>(run, std::move(plan));
}

std::unique_ptr<Stream> open_pipeline(Run& run, std::unique_ptr<Stream> input, std::vector<Type> types,
                                      std::span<const Op> ops) {
  return std::make_unique<PipelineStream>(run, std::move(input), std::move(types), ops);
}

Task<Batch> collect(Run& run, Plan plan, Holding& holding) {
  const size_t held_before = holding.bytes();
  BatchBuilder all(plan.types);
  const std::unique_ptr<Stream> rows = open_plan(run, std::move(plan));
  while (const std::optional<Batch> batch = co_await rows->next()) {
    all.append(*batch);
    // A row costs something even without columns, which also keeps row numbers within 32 bits.
    holding.set(held_before + all.memory_bytes() + all.size() * sizeof(uint32_t));
  }
  co_return all.view();
}

}  // namespace millrace::query
