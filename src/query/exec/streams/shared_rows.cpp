// A WITH query that is mentioned more than once. It runs once, as far as its furthest reader has come.
#include "query/engine.h"
#include "query/exec/core/page.h"
#include "query/exec/streams/sources.h"

namespace millrace::query {

// A statement pulls from one stream at a time, so its readers never overlap.
struct SharedRows {
  std::unique_ptr<Stream> unread;  // Null once it has ended or failed.
  Pages pages;
  std::exception_ptr failure;  // What follows the pages, for every reader that comes so far.
};

namespace {

class SharedReader : public Stream {
 public:
  SharedReader(Run& run, std::shared_ptr<SharedRows> rows) : run_(run), rows_(std::move(rows)) {}

  Task<std::optional<Batch>> next() override {
    Runtime& runtime = run_.engine.runtime();
    if (position_ < rows_->pages.size()) co_return co_await read(runtime, rows_->pages[position_++]);
    if (rows_->failure) std::rethrow_exception(rows_->failure);
    if (!rows_->unread) co_return std::nullopt;
    std::unique_ptr<Stream> unread = std::move(rows_->unread);
    try {
      std::optional<Batch> batch = co_await unread->next();
      if (batch) {
        rows_->pages.push_back(co_await keep(runtime, run_.memory, *batch));
        ++position_;
        rows_->unread = std::move(unread);
      }
      co_return batch;
    } catch (...) {
      rows_->failure = std::current_exception();
      throw;
    }
  }

 private:
  Run& run_;
  std::shared_ptr<SharedRows> rows_;
  size_t position_ = 0;
};

}  // namespace

std::unique_ptr<Stream> open_shared(Run& run, const Shared& shared) {
  std::shared_ptr<SharedRows>& rows = run.shared[shared.number];
  if (!rows) rows = std::make_shared<SharedRows>(open_plan(run, *shared.plan));
  return std::make_unique<SharedReader>(run, rows);
}

}  // namespace millrace::query
