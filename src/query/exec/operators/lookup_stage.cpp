// AS_OF, joined on the dimension's whole key.
#include "partition/table/small_dimension.h"
#include "query/exec/core/stage.h"

namespace millrace::query {
namespace {

const partition::Dimension& index_of(const Lookup::Held& held, uint32_t valid_from) {
  Lookup::Index::State& index = *held.index.state;
  const std::scoped_lock lock(index.mutex);
  if (index.dimension) return *index.dimension;
  partition::TableDef table{
      .key = row_range(0, valid_from + 1), .event_time = valid_from, .valid_from = valid_from};
  for (const Column& column : held.rows.columns) table.schema.push_back({"", column.type});
  index.dimension = partition::make_small_dimension(table, held.rows);
  return *index.dimension;
}

class LookupStage : public Stage {
 public:
  LookupStage(const Lookup& lookup, const partition::Dimensions* partition)
      : lookup_(lookup), partition_(partition), keys_(lookup.keys), time_(lookup.time) {
    invariant(lookup.held || partition != nullptr, "a lookup has its rows, or runs in a partition");
    const Rows numbers =
        lookup.held ? row_range(lookup.keys.size() + 1, lookup.held->rows.columns.size()) : lookup.columns;
    for (size_t i = 0; i < numbers.size(); ++i) columns_.push_back({numbers[i], lookup.types[i]});
  }

  void push(Chunk input) override {
    Batch rows = std::move(input).dense();
    const Batch keys = keys_.evaluate(rows);
    const partition::Dimension& dimension = dimension_of(lookup_, partition_);
    std::ranges::move(dimension.as_of(keys, time_.evaluate(rows), columns_).columns,
                      std::back_inserter(rows.columns));
    output_ = Chunk{std::move(rows)};
  }

  std::optional<Chunk> pull() override { return std::exchange(output_, std::nullopt); }

 private:
  Lookup lookup_;
  const partition::Dimensions* partition_;
  expr::Projection keys_;
  expr::Evaluator time_;
  std::vector<partition::DimensionColumn> columns_;
  std::optional<Chunk> output_;
};

}  // namespace

const partition::Dimension& dimension_of(const Lookup& lookup, const partition::Dimensions* partition) {
  return lookup.held ? index_of(*lookup.held, lookup.keys.size()) : partition->at(lookup.dimension);
}

std::unique_ptr<Stage> make_stage(const Lookup& lookup, const partition::Dimensions* partition) {
  return std::make_unique<LookupStage>(lookup, partition);
}

}  // namespace millrace::query
