// AS_OF for rows that are not in the dimension's partitions, or that keep coming.
#include "catalog/model/column_changes.h"
#include "column/builder.h"
#include "expr/rewrite.h"
#include "query/engine.h"
#include "query/exec/streams/reference_rows.h"
#include "query/exec/streams/sources.h"

namespace millrace::query {
namespace {

// With one more batch, a scan can still seek so many keys.
constexpr size_t kRowsMax = size_t{1} << 15;

class SeekingLookup : public Stream {
 public:
  SeekingLookup(Run& run, std::unique_ptr<Stream> input, std::vector<Type> types, Lookup lookup)
      : run_(run),
        input_(std::move(input)),
        types_(std::move(types)),
        lookup_(std::move(lookup)),
        holding_(run.memory) {}

  Task<std::optional<Batch>> next() override {
    while (output_ || input_) {
      if (output_) {
        if (std::optional<Batch> rows = co_await output_->next()) co_return rows;
        output_.reset();
      }
      holding_.set(0);
      const Batch rows = co_await take_input();
      if (rows.rows == 0) break;
      if (lookup_.is_live) {
        co_await run_.rights->check();
        check_columns_remain();
      }
      Lookup lookup = lookup_;
      const Batch found = co_await collect(run_, dimension_rows_for(rows), holding_);
      lookup.held = Lookup::Held{found};
      output_ = open_pipeline(run_, open_rows(rows), types_, std::array{Op(std::move(lookup))});
    }
    co_return std::nullopt;
  }

 private:
  // Newer rows would have NULL in a column that has been dropped.
  void check_columns_remain() const {
    const std::shared_ptr<const catalog::State> state = run_.engine.catalog.state();
    for (const uint32_t column : lookup_.columns) {
      if (catalog::is_dropped_column(*state, lookup_.dimension, column))
        throw lost_column(state->name_of(lookup_.dimension).value());
    }
  }

  // The first batch goes alone, since it may be all that is wanted. A subscription never waits for more.
  Task<Batch> take_input() {
    const auto rows = std::make_shared<BatchBuilder>(types_);
    while (input_ && rows->size() < rows_wanted_ && holding_.bytes() <= run_.memory->work_bytes() / 4) {
      const std::optional<Batch> batch = co_await input_->next();
      if (!batch) {
        input_.reset();
        break;
      }
      co_await offload(run_.engine.runtime(), Priority::kScan, [rows, batch] { rows->append(*batch); });
      holding_.set(rows->memory_bytes());
    }
    if (!lookup_.is_live) rows_wanted_ = std::min(2 * rows->size(), kRowsMax);
    co_return rows->view();
  }

  Plan dimension_rows_for(const Batch& rows) const {
    Plan wanted = *lookup_.table;
    if (lookup_.keys.empty()) return wanted;
    Schema columns;
    for (const Type type : types_) columns.push_back({"", type});
    Plan keys(Opaque{"", [rows](Run&) { return open_rows(rows); }}, std::move(columns));
    keys.add(Project{lookup_.keys});
    keys.add(Distinct{keys.columns()});

    const Project own{wanted.columns()};
    std::vector<Expr> equalities;
    equalities.reserve(keys.width());
    for (uint32_t key = 0; key < keys.width(); ++key)
      equalities.push_back(
          expr::call("=", {wanted.column(key), shift_columns(keys.column(key), wanted.width())}));
    wanted.add(Join{
        .right = keys, .right_types = keys.types, .condition = expr::conjunction(std::move(equalities))});
    wanted.add(own);
    return wanted;
  }

  Run& run_;
  std::unique_ptr<Stream> input_;  // Null once it has ended.
  std::vector<Type> types_;
  Lookup lookup_;
  Holding holding_;
  size_t rows_wanted_ = 1;
  std::unique_ptr<Stream> output_;
};

}  // namespace

std::unique_ptr<Stream> open_seeking_lookup(Run& run, std::unique_ptr<Stream> input, std::vector<Type> types,
                                            Lookup lookup) {
  return std::make_unique<SeekingLookup>(run, std::move(input), std::move(types), std::move(lookup));
}

}  // namespace millrace::query
