#include "query/exec/streams/stream.h"

#include "column/builder.h"
#include "expr/rewrite.h"
#include "query/engine.h"
#include "query/exec/operators/pipeline.h"
#include "query/exec/streams/reference_rows.h"
#include "query/exec/streams/sources.h"
#include "query/optimize/optimize.h"
#include "query/optimize/view_read.h"
#include "query/parse/errors.h"
#include "query/parse/overloaded.h"
#include "query/plan/view_start.h"

namespace millrace::query {
namespace {

// A join's right side is sent to the partitions' leaders if it is no larger than this.
size_t broadcast_bytes_max(const Run& run) {
  return std::min(size_t{16} << 20, run.memory->work_bytes() / 4);
}

// Takes rows until they end, and returns true, or until they are too many to broadcast.
Task<bool> take_small_side(Run& run, Stream& rows, std::shared_ptr<BatchBuilder> taken) {
  while (const std::optional<Batch> batch = co_await rows.next()) {
    const auto append = [taken, batch] { taken->append(*batch); };
    taken->size() + batch->rows < kStepRows ? append()
                                            : co_await offload(run.engine.runtime(), Priority::kScan, append);
    // A row costs something even without columns.
    if (taken->memory_bytes() + taken->size() * sizeof(uint32_t) > broadcast_bytes_max(run)) co_return false;
  }
  co_return true;
}

Task<> take_large_side(Run& run, Stream& rows, Batch first, Join& join) {
  for (std::optional<Batch> batch = std::move(first); batch; batch = co_await rows.next()) {
    for (size_t begin = 0; begin < batch->rows; begin += kStepRows) {
      Batch some = batch->slice(begin, std::min(begin + kStepRows, batch->rows));
      join.right_pages.pages.push_back(co_await keep(run.engine.runtime(), run.memory, std::move(some)));
    }
  }
}

// With `partner`, a large right side is left for the leaders to read.
Task<> take_right_side(Run& run, std::unique_ptr<Stream> rows, Join& join, Holding& holding,
                       std::optional<Fragment> partner) {
  const auto taken = std::make_shared<BatchBuilder>(join.right_types);
  if (co_await take_small_side(run, *rows, taken)) {
    join.right_rows = taken->view();
    holding.set(holding.bytes() + taken->memory_bytes());
  } else if (partner) {
    join.partner = to_bytes(*partner);
  } else {
    co_await take_large_side(run, *rows, std::exchange(*taken, BatchBuilder(join.right_types)).view(), join);
  }
}

// Whether the right side can fail over an answer that no row asks for.
bool may_fail_needlessly(const Join& join, Plan& right) {
  if (join.timing != Join::Timing::kFirstIfAble ||
      (join.correlations.empty() && join.guard == expr::boolean(true)))
    return false;
  bool fails = !right.scalars.empty();
  for_each_expr(right, [&](const Expr& value) { fails |= expr::can_fail(value); });
  return fails;
}

class PipelineStream : public Stream {
 public:
  PipelineStream(Run& run, std::unique_ptr<Stream> input, std::vector<Type> types, std::span<const Op> ops)
      : run_(run),
        runtime_(run.engine.runtime()),
        input_(std::move(input)),
        make_([ops = std::vector(ops.begin(), ops.end()), types = std::move(types), memory = run.memory] {
          return std::make_shared<Pipeline>(ops, types, memory);
        }) {}

  Task<std::optional<Batch>> next() override {
    if (!pipeline_) {
      std::shared_ptr<Pipeline> made = co_await compute_here_if_short(runtime_, Priority::kScan, make_);
      make_ = nullptr;
      pipeline_.emplace(runtime_, run_.engine.admission, run_.memory, std::move(made));
    }
    Jobs<Pipeline>& pipeline = *pipeline_;
    while (!pipeline->ended()) {
      if (pipeline->needs_input()) pipeline->feed(co_await input_->next());
      std::optional<Batch> output = pipeline->is_light() ? pipeline->step() : co_await pipeline.run(work);
      if (output && output->rows > 0) co_return output;
    }
    input_.reset();
    co_return std::nullopt;
  }

 private:
  // No rows if it stopped for lack of input.
  static std::optional<Batch> work(Pipeline& pipeline, size_t steps) {
    for (size_t i = 0; i < steps && !has_had_its_turn(); ++i) {
      if (pipeline.needs_input() || pipeline.ended()) return Batch();
      if (std::optional<Batch> output = pipeline.step()) return output;
    }
    return std::nullopt;
  }

  Run& run_;
  Runtime& runtime_;
  std::unique_ptr<Stream> input_;
  std::function<std::shared_ptr<Pipeline>()> make_;
  std::optional<Jobs<Pipeline>> pipeline_;
};

class PlanStream : public Stream {
 public:
  PlanStream(Run& run, Plan plan) : run_(run), plan_(std::move(plan)), holding_(run.memory) {}

  Task<std::optional<Batch>> next() override {
    co_await prepare();
    if (!rows_) rows_ = co_await connect();
    std::optional<Batch> rows = co_await rows_->next();
    for (const std::shared_ptr<Stream>& start : checked_starts_) co_await start->next();
    co_return rows;
  }

 private:
  // Runs all that the plan needs before its own first row.
  Task<> prepare() {
    if (std::exchange(prepared_, true)) co_return;
    follow_reference_tables(plan_);
    co_await resolve_scalars();
    optimize(plan_);
    co_await collect_dimensions();
    co_await collect_right_sides();
  }

  Task<> collect_dimensions() {
    for (Op& op : plan_.ops) {
      auto* lookup = std::get_if<Lookup>(&op);
      if (!lookup || !reads_dimension_first(*lookup)) continue;
      const Batch rows = co_await collect(run_, *lookup->table, holding_);
      lookup->held = Lookup::Held{rows};
    }
  }

  Task<> resolve_scalars() {
    while (!plan_.scalars.empty()) {
      Plan::Scalar scalar = std::move(plan_.scalars.front());
      plan_.scalars.erase(plan_.scalars.begin());
      const Expr value = co_await value_of(std::move(*scalar.plan));
      substitute(plan_, scalar.parameter, value);
      run_.scalars[scalar.parameter] = value;
    }
  }

  // An error in its data waits for a row that reaches the subquery.
  Task<Expr> value_of(Plan subquery) {
    if (const auto* source = std::get_if<Opaque>(&subquery.source);
        source && (source->label == kViewStart || source->label == kCheckedViewStart)) {
      const std::shared_ptr<Stream> start = source->open(run_);
      if (source->label == kCheckedViewStart) checked_starts_.push_back(start);
      co_return expr::constant((co_await start->next()).value().columns[0]);
    }
    const Type type = subquery.types.front();
    try {
      const Batch rows = co_await collect(run_, std::move(subquery), holding_);
      if (rows.rows > 1) throw too_many_rows();
      co_return rows.rows == 0 ? expr::null(type) : expr::constant(rows.columns[0]);
    } catch (const Error& error) {
      if (!is_data_error(error)) throw;
      co_return expr::failure(type, error);
    }
  }

  Task<> collect_right_sides() {
    for (size_t i = 0; i < plan_.ops.size(); ++i) {
      auto* join = std::get_if<Join>(&plan_.ops[i]);
      if (!join || join->timing == Join::Timing::kOnDemand) continue;
      try {
        co_await run_first(*join, i);
      } catch (const Error& error) {
        if (join->timing == Join::Timing::kFirst || !is_data_error(error)) throw;
        join->timing = Join::Timing::kOnDemand;
        join->right_pages = {};
      }
    }
  }

  Task<> run_first(Join& join, size_t position) {
    Plan whole = join.timing == Join::Timing::kFirst ? std::move(*join.right) : uncorrelated_right(join);
    // A partner is read too late to change course.
    const bool takes_partner = !may_fail_needlessly(join, whole);
    auto right = std::make_unique<PlanStream>(run_, std::move(whole));
    co_await right->prepare();
    std::optional<Fragment> partner;
    if (takes_partner) partner = partner_for(plan_, position, right->plan_);
    if (partner) std::ranges::copy(right->checked_starts_, std::back_inserter(checked_starts_));
    co_await take_right_side(run_, std::move(right), join, holding_, std::move(partner));
    join.settle();
  }

  Task<std::unique_ptr<Stream>> connect() {
    std::vector<Type> types = types_of(plan_.source_columns);
    std::unique_ptr<Stream> rows =
        std::holds_alternative<TableScan>(plan_.source) ? co_await open_scan(types) : open_source(types);
    std::vector<Op> line;
    const auto end_line = [&] {
      rows = open_pipeline(run_, std::move(rows), types, line);
      for (const Op& op : std::exchange(line, {})) types = types_after(op, std::move(types));
    };
    for (Op& op : plan_.ops) {
      const auto* join = std::get_if<Join>(&op);
      const auto* lookup = std::get_if<Lookup>(&op);
      const bool runs_plans = (join && join->timing == Join::Timing::kOnDemand) || (lookup && !lookup->held);
      if (!runs_plans) {
        line.push_back(std::move(op));
        continue;
      }
      end_line();
      rows = join ? open_correlated_join(run_, std::move(rows), types, *join)
                  : open_seeking_lookup(run_, std::move(rows), types, *lookup);
      types = types_after(op, std::move(types));
    }
    end_line();
    plan_.ops.clear();
    co_return rows;
  }

  // Sets `types` to those of the stream, which does the work of the operators that it takes from the plan.
  Task<std::unique_ptr<Stream>> open_scan(std::vector<Type>& types) {
    Fragment fragment = split_off_fragment(plan_);
    types = fragment.output_types();
    if (!fragment.shuffle) co_return open_fragment(run_, std::move(fragment));
    co_return co_await open_shuffle(run_, std::move(fragment), [&] {
      std::vector<Op> ops = split_off_shard_ops(plan_);
      for (const Op& op : ops) types = types_after(op, std::move(types));
      return ops;
    });
  }

  std::unique_ptr<Stream> open_source(const std::vector<Type>& types) {
    return std::visit(
        Overloaded{
            [](const TableScan&) -> std::unique_ptr<Stream> { panic("a scan has open_scan()"); },
            [&](const Shared& shared) { return open_shared(run_, shared); },
            [&](Recursion& recursion) { return open_recursion(run_, std::move(recursion)); },
            [](const LatestRows&) -> std::unique_ptr<Stream> {
              panic("a recursion gives its step the rows");
            },
            [&](const ViewScan&) { return open_view(run_, plan_view_read(plan_)); },
            [&](Values& values) { return open_values(run_.engine.runtime(), std::move(values), types); },
            [&](const Series& series) { return open_series(run_.engine.runtime(), series); },
            [&](Append& append) { return open_append(run_, std::move(append)); },
            [&](const Opaque& opaque) { return opaque.open(run_); },
        },
        plan_.source);
  }

  Run& run_;
  Plan plan_;
  std::vector<std::shared_ptr<Stream>> checked_starts_;  // See kCheckedViewStart.
  Holding holding_;
  bool prepared_ = false;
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

Task<> collect_right_side(Run& run, std::unique_ptr<Stream> rows, Join& join, Holding& holding) {
  return take_right_side(run, std::move(rows), join, holding, std::nullopt);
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
