// A subscriber that resumes from a cursor skips its whole window. So a join, which may reorder and repeat
// rows, must leave the cursor on the window's last row alone.
#include "column/builder.h"
#include "column/flags.h"
#include "query/exec/core/stage.h"

namespace millrace::query {
namespace {

// Each chunk of its input is from one window.
class CursorStage : public Stage {
 public:
  CursorStage(std::unique_ptr<Stage> join, std::vector<Expr> cursors)
      : join_(std::move(join)), cursors_(std::move(cursors)) {}

  void push(Chunk input) override { join_->push(std::move(input)); }
  void finish() override { join_->finish(); }
  bool satisfied() const override { return join_->satisfied(); }
  size_t memory_bytes() const override { return join_->memory_bytes(); }

  std::optional<Chunk> pull() override {
    std::optional<Chunk> joined = join_->pull();
    if (!joined)
      return std::exchange(last_, std::nullopt).transform([](Batch row) { return Chunk{std::move(row)}; });
    if (joined->size() == 0) return joined;
    Batch rows = std::move(*joined).dense();
    const Column& cursor = rows.columns[cursors_.front().index];
    const Rows marked = rows_where(rows.rows, [&](size_t row) { return !cursor.is_null(row); });
    if (marked.empty()) return Chunk{std::move(rows)};

    BatchBuilder others(types_of(rows));
    if (last_) others.append(*last_);
    others.append(rows.slice(0, marked.back()));
    others.append(rows.slice(marked.back() + 1, rows.rows));
    last_ = rows.slice(marked.back(), marked.back() + 1);
    rows = others.view();
    for (const Expr& each : cursors_) rows.columns[each.index] = Column::all_null(each.type, rows.rows);
    return Chunk{std::move(rows)};
  }

 private:
  std::unique_ptr<Stage> join_;
  std::vector<Expr> cursors_;
  std::optional<Batch> last_;  // Held back until the join has no more for the chunk.
};

}  // namespace

std::unique_ptr<Stage> with_cursors_last(std::unique_ptr<Stage> join, std::vector<Expr> cursors) {
  return cursors.empty() ? std::move(join)
                         : std::make_unique<CursorStage>(std::move(join), std::move(cursors));
}

}  // namespace millrace::query
