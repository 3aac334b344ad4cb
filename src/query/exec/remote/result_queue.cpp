#include "query/exec/remote/result_queue.h"

#include "query/engine.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

// Once open pieces no longer fit in memory, only this many of the oldest may grow.
constexpr size_t kGrowingPiecesMax = 16;

class DeliveryStream : public Stream {
 public:
  DeliveryStream(Run& run, std::shared_ptr<ResultQueue> delivery, Task<> produce)
      : run_(run), delivery_(std::move(delivery)) {
    tasks_.spawn(deliver(std::move(produce)));
  }

  Task<std::optional<Batch>> next() override {
    std::optional<Batch> rows = co_await delivery_->next();
    run_.statistics.bytes_received += delivery_->received_bytes() - counted_bytes_;
    counted_bytes_ = delivery_->received_bytes();
    co_return rows;
  }

 private:
  Task<> deliver(Task<> produce) {
    try {
      co_await produce;
      delivery_->end(nullptr);
    } catch (...) {
      delivery_->end(std::current_exception());
    }
  }

  Run& run_;
  std::shared_ptr<ResultQueue> delivery_;
  uint64_t counted_bytes_ = 0;
  TaskScope tasks_;
};

}  // namespace

ResultQueue::ResultQueue(const Run& run)
    : runtime_(run.engine.runtime()), memory_(run.memory), streaming_(memory_), changed_(runtime_) {}

Task<> ResultQueue::add(Bytes page) {
  received_bytes_ += page.size();
  PagePtr kept = co_await keep(runtime_, memory_, std::move(page));
  ready_bytes_ += kept->size();
  ready_.push_back(std::move(kept));
  changed_.notify();
}

void ResultQueue::end(std::exception_ptr failure) {
  ended_ = true;
  failure_ = std::move(failure);
  changed_.notify();
}

Task<std::optional<Batch>> ResultQueue::next() {
  while (true) {
    while (ready_.empty() && !ended_) co_await changed_.wait();
    if (failure_) std::rethrow_exception(failure_);
    if (ready_.empty()) co_return std::nullopt;
    PagePtr page = std::move(ready_.front());
    ready_.pop_front();
    ready_bytes_ -= page->size();
    if (!is_backed_up()) changed_.notify();
    if (Batch rows = co_await read(runtime_, std::move(page)); rows.rows > 0) co_return rows;
  }
}

void ResultQueue::release(Piece& piece) {
  for (PagePtr& page : std::exchange(piece.pages, {})) {
    open_bytes_ -= page->size();
    ready_bytes_ += page->size();
    ready_.push_back(std::move(page));
  }
  changed_.notify();
}

void ResultQueue::drop(PieceRef piece) {
  for (const PagePtr& page : piece->pages) open_bytes_ -= page->size();
  open_.erase(piece);
  changed_.notify();
}

bool ResultQueue::must_wait(std::optional<PieceRef> piece) {
  if (is_backed_up()) return true;
  if (!piece || open_bytes_ <= memory_->page_bytes_max() / 2) return false;
  auto older = open_.begin();
  for (size_t i = 0; i < kGrowingPiecesMax; ++i, ++older) {
    if (older == *piece) return false;
  }
  return true;
}

Inbox::Inbox(Engine& engine, std::shared_ptr<ResultQueue> delivery)
    : rpc_(engine.rpc),
      inboxes_(engine.inboxes),
      delivery_(std::move(delivery)),
      number_(engine.runtime().random()) {}

std::shared_ptr<void> Inbox::open() {
  inboxes_.emplace(number_, shared_from_this());
  return on_release([self = shared_from_this()] {
    self->inboxes_.erase(self->number_);
    if (const auto piece = std::exchange(self->piece_, std::nullopt)) self->delivery_->drop(*piece);
  });
}

Task<> Inbox::take(DeliverPage request) {
  ResultQueue& to = *delivery_;
  to.streaming_.set_for_streaming(streaming_bytes(*to.memory_, request.page));
  PagePtr page;
  try {
    page = co_await keep(to.runtime_, to.memory_, request.page);
  } catch (const Error& error) {
    if (!error.is(code::kDiskFull) && !error.is(sqlstate::kIo)) throw;
  }
  if (!inboxes_.contains(number_)) throw query_has_ended();
  if (!piece_) piece_ = to.open_.emplace(to.open_.end());
  const ResultQueue::PieceRef piece = *piece_;
  piece->flows |= !page;
  piece->pages.push_back(page ? page
                              : std::make_shared<Page>(to.memory_, request.page, Page::Place::kMemory));
  page = nullptr;
  to.open_bytes_ += request.page.size();
  to.received_bytes_ += request.page.size();
  if (piece->flows || request.reached) to.release(*piece);
  if (request.reached) {
    to.drop(piece);
    piece_.reset();
    has_delivered_ = true;
    for (const auto& [partition, time] : *request.reached) reached_[partition] = time;
    ++to.runtime_.metrics()["query_pieces_total"];
  }
  request.page = {};
  while (inboxes_.contains(number_) && to.must_wait(request.reached ? std::nullopt : std::optional(piece))) {
    was_held_up_ |= to.is_backed_up();
    co_await to.changed_.wait();
  }
}

void Inbox::check_nothing_half_used(const Address& node) const {
  if (!piece_ || !(*piece_)->flows) return;
  throw Error(sqlstate::kUnavailable,
              "node {} failed while sending rows that {} had no disk space to hold back; run the query again",
              node, rpc_.self());
}

Error Inbox::judged(const Address& node, const Error& error) {
  if (!error.is(sqlstate::kDamaged) && !error.is(sqlstate::kIo)) return error;
  disk_trouble_ = fmt::format("{} could not be read: {}", node, error.message());
  return {sqlstate::kUnavailable, "{}", disk_trouble_};
}

std::unique_ptr<Stream> open_delivery(Run& run, std::shared_ptr<ResultQueue> delivery, Task<> produce) {
  return std::make_unique<DeliveryStream>(run, std::move(delivery), std::move(produce));
}

}  // namespace millrace::query
