#include "query/exec/remote/delegation.h"

#include "query/engine.h"
#include "query/exec/remote/fragment_worker.h"
#include "query/parse/errors.h"

namespace millrace::query {

Delegation::Delegation(Engine& engine, std::shared_ptr<FragmentWork> work, uint32_t number)
    : engine_(engine),
      work_(std::move(work)),
      number_(number),
      ticket_(engine.runtime().random()),
      ended_(engine.runtime()) {}

std::shared_ptr<void> Delegation::start(Address helper, HelpScan request) {
  request.ticket = ticket_;
  engine_.delegations.emplace(ticket_, shared_from_this());
  calling_.spawn(call(std::move(helper), std::move(request)));
  return on_release([self = shared_from_this()] {
    self->engine_.delegations.erase(self->ticket_);
    self->calling_.cancel();
  });
}

// Whatever has gone wrong, the leader reads the portions itself. An error in the data then comes up again.
Task<> Delegation::call(Address helper, HelpScan request) {
  const Result<HelpScan::Reply> reply = co_await engine_.rpc.call(helper, request, kNoTimeout);
  if (reply) {
    engine_.runtime().metrics()["query_portions_delegated_total"] += std::ssize(lent_);
    lent_.clear();
    work_->note_result(rows_);
    work_->scanned_elsewhere += reply->scanned;
  }
  take_back();
  ended_.notify();
}

void Delegation::take_back() {
  engine_.delegations.erase(ticket_);
  if (lent_.empty()) return;
  engine_.runtime().metrics()["query_portions_taken_back_total"] += std::ssize(lent_);
  pages_.clear();
  work_->add(std::exchange(lent_, {}));
}

Task<Pages> Delegation::finish(Instant deadline) {
  if (!lent_.empty() && !work_->is_satisfied()) co_await ended_.wait_until(deadline);
  calling_.cancel();
  take_back();
  co_return std::exchange(pages_, {});
}

Task<TakePortion::Reply> Delegation::serve(TakePortion request) {
  const auto has = [&](const lsm::Part& part) {
    return part.identity && !request.lacking.contains(*part.identity);
  };
  TakePortion::Reply reply{work_->take_for(number_, has), work_->tighten(request.cutoff)};
  if (!reply.portion) co_return reply;
  Portion lacked = lent_.emplace_back(*reply.portion);
  std::erase_if(lacked.parts, has);
  std::erase_if(reply.portion->parts, std::not_fn(has));
  if (!lacked.parts.empty()) reply.portion->pages = co_await read_for_helper(std::move(lacked));
  co_return reply;
}

Task<std::vector<Bytes>> Delegation::read_for_helper(Portion portion) {
  const Fragment& whole = work_->fragment;
  const auto reading = std::make_shared<FragmentWork>(
      engine_,
      Fragment{
          .table = whole.table, .scan = whole.scan, .scan_types = whole.scan_types, .sought = whole.sought},
      work_->memory->allowance());
  reading->add({std::move(portion)});
  std::vector<Bytes> pages;
  size_t bytes = 0;
  Holding holding(work_->memory);
  const auto take_page = [&](Bytes page) -> Task<> {
    bytes += pages.emplace_back(std::move(page)).size();
    if (bytes > work_->sent_bytes_max())
      throw Error(sqlstate::kUnavailable, "the records are too long to send");
    holding.set(bytes);
    co_return;
  };
  co_await run_lanes(engine_, reading, [](Duration /*effort*/) { return 1; }, std::ref(take_page));
  co_return pages;
}

Task<ReturnPage::Reply> Delegation::serve(ReturnPage request) {
  PagePtr page = co_await keep(engine_.runtime(), work_->memory, request.page);
  if (lent_.empty()) throw query_has_ended();
  pages_.push_back(std::move(page));
  rows_ += Batch::encoded_rows(request.page.view());
  co_return {};
}

}  // namespace millrace::query
