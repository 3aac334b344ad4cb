// Results on their way from other nodes into a query.
//
// They come in pieces, each of which stands for a known part of the input. A piece is held back, on disk if
// need be, until it is whole. So when a node fails, its open pieces are dropped and that input is read again
// elsewhere, and no row is used twice or missed.
#pragma once

#include <deque>
#include <list>

#include "query/exec/core/messages.h"
#include "query/exec/core/page.h"
#include "query/exec/streams/stream.h"

namespace millrace::query {

// The whole pieces of one scan or shuffle, from all nodes.
class ResultQueue {
 public:
  explicit ResultQueue(const Run& run);

  // For a page that is a piece by itself.
  Task<> add(Bytes page);
  void end(std::exception_ptr failure);

  // As Stream::next().
  Task<std::optional<Batch>> next();
  uint64_t received_bytes() const { return received_bytes_; }

 private:
  friend class Inbox;

  struct Piece {
    Pages pages;
    bool flows = false;  // There was no room to hold it, so it is used as it comes.
  };
  using PieceRef = std::list<Piece>::iterator;

  void release(Piece& piece);
  void drop(PieceRef piece);
  bool is_backed_up() const { return ready_bytes_ > memory_->page_bytes_max() / 4; }
  bool must_wait(std::optional<PieceRef> piece);

  Runtime& runtime_;
  MemoryPtr memory_;
  Holding streaming_;
  Signal changed_;
  std::list<Piece> open_;  // Oldest first.
  size_t open_bytes_ = 0;
  std::deque<PagePtr> ready_;
  size_t ready_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  bool ended_ = false;
  std::exception_ptr failure_;
};

// What one call to one node has sent.
class Inbox : public std::enable_shared_from_this<Inbox> {
 public:
  Inbox(Engine& engine, std::shared_ptr<ResultQueue> delivery);

  uint64_t number() const { return number_; }

  // Makes the call, and takes its pages meanwhile. A piece that is still open at its end is dropped. A node
  // that cannot read its disk fails with kUnavailable, so that it gives way to another.
  template <class Request>
  Task<Result<typename Request::Reply>> call(const Address& node, const Request& request) {
    const std::shared_ptr<void> opened = open();
    Result<typename Request::Reply> reply = co_await rpc_.call(node, request, kNoTimeout);
    check_nothing_half_used(node);
    if (!reply) co_return std::unexpected(judged(node, reply.error()));
    co_return reply;
  }

  // Whether any piece was whole, and how far those reached.
  bool has_delivered() const { return has_delivered_; }
  const Unread& reached() const { return reached_; }
  // Whether the node has had to wait for the query's reader, so that it is no fault of its own if none was.
  bool was_held_up() const { return was_held_up_; }
  // Why the node could not read its disk, if so.
  const std::string& disk_trouble() const { return disk_trouble_; }

  // Ends when the node may send more.
  Task<> take(DeliverPage request);

  std::function<void(partition::Redirects)> on_started;

 private:
  std::shared_ptr<void> open();
  void check_nothing_half_used(const Address& node) const;
  Error judged(const Address& node, const Error& error);

  Rpc& rpc_;
  std::map<uint64_t, std::shared_ptr<Inbox>>& inboxes_;
  std::shared_ptr<ResultQueue> delivery_;
  uint64_t number_;
  std::optional<ResultQueue::PieceRef> piece_;  // The one that is open.
  bool has_delivered_ = false;
  bool was_held_up_ = false;
  Unread reached_;
  std::string disk_trouble_;
};

// Gives what `produce` has delivered, and runs that meanwhile.
std::unique_ptr<Stream> open_delivery(Run& run, std::shared_ptr<ResultQueue> delivery, Task<> produce);

}  // namespace millrace::query
