#include "column/builder.h"
#include "query/exec/stage.h"

namespace millrace::query {
namespace {

class HopStage : public Stage {
 public:
  explicit HopStage(const Hop& hop) : time_(hop.time), windows_(hop.spec) {}

  void push(Chunk input) override {
    input_ = std::move(input).dense();
    times_ = time_.evaluate(input_);
    row_ = 0;
  }

  std::optional<Chunk> pull() override {
    if (row_ == input_.rows) return std::nullopt;
    Rows repeated;
    ColumnBuilder starts(expr::kTimestamp);
    ColumnBuilder ends(expr::kTimestamp);
    for (; row_ < input_.rows && repeated.size() < kStepRows; ++row_) {
      if (times_.is_null(row_)) continue;
      for (const TimeRange window : windows_holding(timestamp(times_.as<int64_t>()[row_]))) {
        repeated.push_back(row_);
        starts.add(micros(window.begin));
        ends.add(micros(window.end));
      }
    }
    Batch output = input_.take(repeated);
    output.columns.push_back(starts.view());
    output.columns.push_back(ends.view());
    return Chunk{std::move(output)};
  }

 private:
  const std::vector<TimeRange>& windows_holding(Timestamp time) {
    if (pane_.contains(time)) return holding_;
    pane_ = windows_.between_edges(time);
    holding_.clear();
    for (TimeRange window = windows_.first_ending_after(time); window.begin <= time;
         window = windows_.next(window)) {
      holding_.push_back(window);
    }
    return holding_;
  }

  expr::Evaluator time_;
  window::Windows windows_;
  Batch input_;
  Column times_;
  size_t row_ = 0;
  // The last answer of windows_holding(), and the times that it holds for.
  TimeRange pane_{kEndOfTime, kEndOfTime};
  std::vector<TimeRange> holding_;
};

}  // namespace

std::unique_ptr<Stage> make_stage(const Hop& hop) { return std::make_unique<HopStage>(hop); }

}  // namespace millrace::query
