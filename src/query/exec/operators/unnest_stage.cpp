// Gives a row for each item of a jsonb value.
#include "column/builder.h"
#include "expr/json.h"
#include "query/exec/core/stage.h"

namespace millrace::query {
namespace {

namespace json = expr::json;

class UnnestStage : public Stage {
 public:
  explicit UnnestStage(const Unnest& unnest) : unnest_(unnest), container_(unnest.container) {}

  void push(Chunk input) override {
    input_ = std::move(input).dense();
    containers_ = container_.evaluate(input_);
    row_ = 0;
  }

  std::optional<Chunk> pull() override {
    if (row_ == input_.rows) return std::nullopt;
    BatchBuilder added(types_after(unnest_, {}));
    Rows rows;
    while (row_ < input_.rows && rows.size() < kStepRows) {
      if (given_ == 0) items_ = items_of(row_);
      if (items_.next()) {
        add_item(added);
        rows.push_back(row_);
        continue;
      }
      if (given_ == 0 && unnest_.keeps_empty) {
        added.append(Batch{.rows = 1});
        rows.push_back(row_);
      }
      given_ = 0;
      ++row_;
    }
    Batch output = input_.take(rows);
    std::ranges::move(added.view().columns, std::back_inserter(output.columns));
    return Chunk{std::move(output)};
  }

 private:
  json::Items items_of(uint32_t row) const {
    if (containers_.is_null(row)) return json::Items("");
    const std::string_view value = containers_.string(row);
    if (value.starts_with(unnest_.of_object ? '{' : '[')) return json::Items(value);
    if (unnest_.of_object) throw Error(sqlstate::kInvalidParameter, "cannot call jsonb_each on a non-object");
    throw Error(sqlstate::kInvalidParameter, "cannot extract elements from {}",
                value.starts_with('{') ? "an object" : "a scalar");
  }

  void add_item(BatchBuilder& added) {
    size_t column = 0;
    if (unnest_.of_object) add_text(items_.key(), added[column++]);
    unnest_.as_text ? add_text(items_.value(), added[column]) : added[column].add_string(items_.value());
    added[column + 1].add(++given_);
  }

  void add_text(std::string_view value, ColumnBuilder& out) {
    if (value == "null") return out.add_null();
    text_.clear();
    json::append_text(text_, value);
    out.add_string(text_);
  }

  Unnest unnest_;
  expr::Evaluator container_;
  Batch input_;
  Column containers_;
  uint32_t row_ = 0;
  json::Items items_{""};  // Of that row.
  int64_t given_ = 0;      // Of those.
  std::string text_;
};

}  // namespace

std::unique_ptr<Stage> make_stage(const Unnest& unnest) { return std::make_unique<UnnestStage>(unnest); }

}  // namespace millrace::query
