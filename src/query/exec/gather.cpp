// The coordinator's side of a scan.
//
// A node's pages are held back until it has answered in full, so that if it fails they can be dropped and its
// partitions asked of their new leaders. Only results too large to hold flow on earlier; losing the node
// after that fails the query, since what was used cannot be told from what was not.
#include <deque>

#include "query/engine.h"
#include "query/errors.h"
#include "query/exec/messages.h"
#include "query/exec/sources.h"

namespace millrace::query {
namespace {

// Leaves room, within the ten seconds that a read may take to fail, for a last attempt and the catalog.
constexpr Duration kPatience = 6s;
constexpr size_t kHeldBytesMax = size_t{64} << 20;
constexpr size_t kReadyBytesMax = size_t{2} << 20;

// The pages of one scan, from all nodes.
struct Pages {
  Pages(Runtime& runtime, const std::shared_ptr<QueryMemory>& memory)
      : changed(runtime),
        holding(memory),
        held_bytes_max(std::min(kHeldBytesMax, memory->limit_bytes() / 4)) {}

  Signal changed;
  Holding holding;
  size_t held_bytes_max;
  size_t held_bytes = 0;
  std::deque<Bytes> ready;
  size_t ready_bytes = 0;
};

}  // namespace

// The pages of one attempt at one node.
class Inbox {
 public:
  explicit Inbox(std::shared_ptr<Pages> pages) : pages_(std::move(pages)) {}

  bool released() const { return released_; }

  void add(Bytes page) {
    pages_->held_bytes += page.size();
    held_.push_back(std::move(page));
    if (released_ || pages_->held_bytes > pages_->held_bytes_max) release();
    pages_->holding.set(pages_->held_bytes + pages_->ready_bytes);
  }

  Task<> wait_for_room() const {
    while (released_ && pages_->ready_bytes > kReadyBytesMax) co_await pages_->changed.wait();
  }

  void release() {
    released_ = true;
    for (const Bytes& page : held_) {
      pages_->ready.push_back(page);
      pages_->ready_bytes += page.size();
    }
    drop();
    pages_->changed.notify();
  }

  void drop() {
    for (const Bytes& page : held_) pages_->held_bytes -= page.size();
    held_.clear();
  }

 private:
  std::shared_ptr<Pages> pages_;
  std::vector<Bytes> held_;
  bool released_ = false;
};

namespace {

class Gather : public Stream {
 public:
  Gather(Run& run, Fragment fragment)
      : run_(run),
        engine_(run.engine),
        table_(fragment.table),
        pages_(std::make_shared<Pages>(engine_.runtime(), run.memory)) {
    std::vector<partition::PartitionId> partitions = std::exchange(fragment.partitions, {});
    fragment_ = to_bytes(fragment);
    tasks_.spawn(gather(std::move(partitions)));
  }

  Task<std::optional<Batch>> next() override {
    while (pages_->ready.empty() && !ended_) co_await pages_->changed.wait();
    if (failure_) std::rethrow_exception(failure_);
    if (pages_->ready.empty()) co_return std::nullopt;
    const Bytes page = std::move(pages_->ready.front());
    pages_->ready.pop_front();
    pages_->ready_bytes -= page.size();
    pages_->holding.set(pages_->held_bytes + pages_->ready_bytes);
    pages_->changed.notify();
    run_.statistics.bytes_received += page.size();
    co_return from_bytes<Batch>(page);
  }

 private:
  Task<> gather(std::vector<partition::PartitionId> partitions) {
    try {
      // Patience counts from the start, so a node lost late in a long scan needs another round.
      do {
        partitions = co_await partition::scatter(engine_.router(), table_, std::move(partitions), kPatience,
                                                 std::bind_front(&Gather::attempt, this));
      } while (!partitions.empty() && std::exchange(lost_work_, false) && ++rounds_ < kRoundsMax);
      if (!partitions.empty()) report_missing(partitions);
    } catch (...) {
      failure_ = std::current_exception();
    }
    ended_ = true;
    pages_->changed.notify();
  }

  void report_missing(std::span<const partition::PartitionId> partitions) const {
    const Error missing = partition::unreachable(*engine_.router().table(table_), partitions);
    if (!run_.allow_incomplete) throw Error(missing.code(), "{}{}", missing.message(), unreadable_);
    run_.warn(Error(code::kWarning, "the result is incomplete: {}", missing.message()));
  }

  Task<Result<partition::Redirects>> attempt(Address node, std::vector<partition::PartitionId> partitions) {
    Runtime& runtime = engine_.runtime();
    const RunFragment request{runtime.random(), fragment_, std::move(partitions), run_.memory->limit_bytes()};
    const auto inbox = std::make_shared<Inbox>(pages_);
    engine_.inboxes.emplace(request.inbox, inbox);
    const auto closing = on_release([&] {
      engine_.inboxes.erase(request.inbox);
      inbox->drop();
    });

    const Instant started = runtime.now();
    Result<RunFragment::Reply> reply = co_await engine_.rpc.call(node, request, kNoTimeout);
    if (!reply) {
      // A replica that cannot be read gives way to another.
      if (reply.error().is(sqlstate::kDamaged) || reply.error().is(sqlstate::kIo)) {
        unreadable_ = fmt::format("; {} could not be read: {}", node, reply.error().message());
        reply = fail(sqlstate::kUnavailable, "a replica could not be read");
      }
      if (inbox->released() && reply.error().is(sqlstate::kUnavailable)) {
        throw Error(sqlstate::kUnavailable,
                    "node {} failed while sending a large result; run the query again{}", node, unreadable_);
      }
      ++runtime.metrics()["query_attempts_failed_total"];
      lost_work_ |= runtime.now() - started > kPatience / 2;
      co_return std::unexpected(reply.error());
    }
    inbox->release();
    for (Bytes& page : reply->last_pages) inbox->add(std::move(page));
    run_.statistics.partitions += request.partitions.size() - reply->redirected.size();
    run_.statistics.rows_scanned += reply->rows_scanned;
    co_return std::move(reply->redirected);
  }

  static constexpr int kRoundsMax = 3;

  Run& run_;
  Engine& engine_;
  partition::TableId table_;
  Bytes fragment_;
  std::shared_ptr<Pages> pages_;
  std::string unreadable_;  // Added to the error, if the scan fails.
  bool lost_work_ = false;
  int rounds_ = 0;
  bool ended_ = false;
  std::exception_ptr failure_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<Stream> open_fragment(Run& run, Fragment fragment) {
  return std::make_unique<Gather>(run, std::move(fragment));
}

Task<DeliverPage::Reply> accept_page(Engine& engine, DeliverPage request) {
  const auto found = engine.inboxes.find(request.inbox);
  if (found == engine.inboxes.end()) throw Error(sqlstate::kCancelled, "the query has ended");
  const std::shared_ptr<Inbox> inbox = found->second;
  inbox->add(std::move(request.page));
  co_await inbox->wait_for_room();
  co_return {};
}

}  // namespace millrace::query
