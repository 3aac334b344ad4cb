// WITH RECURSIVE. A step's rows are given as they come, so a LIMIT can end a recursion that has no end.
#include "column/kernels.h"
#include "expr/group_table.h"
#include "query/engine.h"
#include "query/exec/core/page.h"
#include "query/exec/streams/sources.h"

namespace millrace::query {
namespace {

// So little is dealt with sooner than it is handed to a worker.
constexpr size_t kLightBytes = 8 << 10;

class PageReader : public Stream {
 public:
  PageReader(Runtime& runtime, Pages pages) : runtime_(runtime), pages_(std::move(pages)) {}

  Task<std::optional<Batch>> next() override {
    if (position_ == pages_.size()) co_return std::nullopt;
    co_return co_await read(runtime_, pages_[position_++]);
  }

 private:
  Runtime& runtime_;
  Pages pages_;
  size_t position_ = 0;
};

Batch unseen_rows(expr::GroupTable& seen, const Batch& rows) {
  const size_t known = seen.size();
  Rows groups;
  seen.assign(rows, groups);
  Rows unseen;
  for (uint32_t row = 0; row < rows.rows; ++row) {
    if (groups[row] == known + unseen.size()) unseen.push_back(row);
  }
  return rows.take(unseen);
}

class RecursionStream : public Stream {
 public:
  RecursionStream(Run& run, Recursion recursion)
      : run_(run),
        runtime_(run.engine.runtime()),
        recursion_(std::move(recursion)),
        rows_(open_plan(run, std::move(*recursion_.start))),
        holding_(run.memory) {
    if (recursion_.drops_repeats) seen_ = std::make_shared<expr::GroupTable>(recursion_.step->types);
  }

  Task<std::optional<Batch>> next() override {
    while (true) {
      std::optional<Batch> rows = co_await rows_->next();
      if (!rows && latest_.empty()) co_return std::nullopt;
      if (!rows) {
        co_await start_step();
        continue;
      }
      if (seen_) rows = co_await without_repeats(std::move(*rows));
      if (rows->rows == 0) continue;
      latest_.push_back(co_await (rows->memory_bytes() <= kLightBytes
                                      ? keep(runtime_, run_.memory, to_bytes(*rows))
                                      : keep(runtime_, run_.memory, *rows)));
      co_return rows;
    }
  }

 private:
  Task<Batch> without_repeats(Batch rows) {
    const auto unseen = std::make_shared<Batch>();
    co_await run_.engine.admission.run_job(
        run_.memory, [unseen, seen = seen_, rows] { *unseen = unseen_rows(*seen, rows); });
    holding_.set(seen_->memory_bytes());
    co_return *unseen;
  }

  Task<> start_step() {
    // A step over few rows may never wait, and an endless recursion must not keep the loop to itself.
    co_await run_.engine.admission.run_job(run_.memory, [] {});
    Plan step = *recursion_.step;
    const auto open = [pages = std::exchange(latest_, {})](Run& run) {
      return std::make_unique<PageReader>(run.engine.runtime(), pages);
    };
    for_each_plan(step, [&](Plan& plan) {
      const auto* latest = std::get_if<LatestRows>(&plan.source);
      if (latest && latest->number == recursion_.number) plan.source = Opaque{recursion_.name, open};
    });
    rows_ = open_plan(run_, std::move(step));
  }

  Run& run_;
  Runtime& runtime_;
  Recursion recursion_;
  std::unique_ptr<Stream> rows_;  // Of the present step.
  Pages latest_;                  // What that has given.
  std::shared_ptr<expr::GroupTable> seen_;
  Holding holding_;
};

}  // namespace

std::unique_ptr<Stream> open_recursion(Run& run, Recursion recursion) {
  return std::make_unique<RecursionStream>(run, std::move(recursion));
}

}  // namespace millrace::query
