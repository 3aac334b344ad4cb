#include <map>

#include "column/builder.h"
#include "query/exec/core/stage.h"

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
  static constexpr size_t kWindowsKeptMax = 1 << 15;

  struct Pane {
    TimeRange range;
    std::vector<TimeRange> windows;  // That hold it, as they are shown.
  };

  // Each meter's records pass through the same panes, and a zone's are slow to find.
  const std::vector<TimeRange>& windows_holding(Timestamp time) {
    if (last_ != nullptr && last_->range.contains(time)) return last_->windows;
    const auto known = panes_.upper_bound(time);
    last_ = known != panes_.end() && known->second.range.contains(time) ? &known->second : &add_pane(time);
    return last_->windows;
  }

  const Pane& add_pane(Timestamp time) {
    Pane pane{windows_.between_edges(time)};
    for (TimeRange window = windows_.first_ending_after(time); window.begin <= time;
         window = windows_.next(window))
      pane.windows.push_back(windows_.spec().shown(window));
    if (windows_kept_ > kWindowsKeptMax) {
      panes_.clear();
      windows_kept_ = 0;
    }
    windows_kept_ += pane.windows.size() + 1;
    const Timestamp end = pane.range.end;
    return panes_[end] = std::move(pane);
  }

  expr::Evaluator time_;
  window::Windows windows_;
  Batch input_;
  Column times_;
  size_t row_ = 0;
  std::map<Timestamp, Pane> panes_;  // By end.
  size_t windows_kept_ = 0;
  const Pane* last_ = nullptr;
};

}  // namespace

std::unique_ptr<Stage> make_stage(const Hop& hop) { return std::make_unique<HopStage>(hop); }

}  // namespace millrace::query
