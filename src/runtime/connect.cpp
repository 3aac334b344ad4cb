#include "runtime/connect.h"

#include <boost/asio/steady_timer.hpp>
#include <deque>

#include "base/time.h"

namespace millrace {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr Duration kHeadStart = 250ms;
constexpr Duration kTimeout = 1500ms;  // From the last attempt's start.

class Attempts : public std::enable_shared_from_this<Attempts> {
 public:
  using Done = std::function<void(Result<tcp::socket>)>;

  Attempts(const asio::any_io_executor& executor, std::vector<tcp::endpoint> endpoints, Done done)
      : endpoints_(std::move(endpoints)), timer_(executor), done_(std::move(done)) {}

  void begin_next() {
    const tcp::endpoint& endpoint = endpoints_[sockets_.size()];
    tcp::socket& socket = sockets_.emplace_back(timer_.get_executor());
    socket.async_connect(endpoint, [self = shared_from_this(), &socket](boost::system::error_code error) {
      if (self->done_) error ? self->on_failure(error) : self->finish(std::move(socket));
    });
    timer_.expires_after(has_more() ? kHeadStart : kTimeout);
    timer_.async_wait(
        [self = shared_from_this(), begun = sockets_.size()](boost::system::error_code /*cancelled*/) {
          if (!self->done_ || self->sockets_.size() > begun) return;
          self->has_more() ? self->begin_next()
                           : self->finish(fail(sqlstate::kUnavailable, "connecting timed out"));
        });
  }

 private:
  bool has_more() const { return sockets_.size() < endpoints_.size(); }

  void on_failure(boost::system::error_code error) {
    if (++failures_ == endpoints_.size()) return finish(fail(sqlstate::kUnavailable, "{}", error.message()));
    if (has_more()) begin_next();
  }

  void finish(Result<tcp::socket> result) {
    timer_.cancel();
    sockets_.clear();
    std::exchange(done_, nullptr)(std::move(result));
  }

  std::vector<tcp::endpoint> endpoints_;
  std::deque<tcp::socket> sockets_;  // One for each attempt that has begun.
  size_t failures_ = 0;
  asio::steady_timer timer_;
  Done done_;  // Empty once it has been called.
};

}  // namespace

void connect_to_any(const asio::any_io_executor& executor, std::vector<tcp::endpoint> endpoints,
                    std::function<void(Result<tcp::socket>)> done) {
  invariant(!endpoints.empty(), "a host that was found has an address");
  std::make_shared<Attempts>(executor, std::move(endpoints), std::move(done))->begin_next();
}

}  // namespace millrace
