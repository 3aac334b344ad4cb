#include "runtime/resolver.h"

#include <netdb.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <thread>

#include "base/time.h"

namespace millrace {
namespace {

namespace asio = boost::asio;

constexpr Duration kPatience = 10s;
// A remembered address may have gone to another machine, so a fresh answer is worth a short wait.
constexpr Duration kPatienceIfRemembered = 500ms;

}  // namespace

struct Resolver::Waiter {
  asio::steady_timer deadline;
  Done done;  // Empty once it has been called.

  void answer(Result<Addresses> found) {
    deadline.cancel();
    if (done) std::exchange(done, nullptr)(std::move(found));
  }
};

// Asio's own resolver runs all of a loop's lookups on one thread.
Result<Resolver::Addresses> Resolver::ask_system(const std::string& host) {
  const addrinfo wanted{.ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &wanted, &first); error != 0) {
    return fail(error == EAI_NONAME ? sqlstate::kInvalidParameter : sqlstate::kUnavailable,
                "its name was not found: {}", gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owned(first, freeaddrinfo);
  Addresses addresses;
  for (const addrinfo* found = first; found != nullptr; found = found->ai_next) {
    asio::ip::tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), found->ai_addr, found->ai_addrlen);
    addresses.push_back(endpoint.address());
  }
  return addresses;
}

Resolver::Resolver(asio::io_context& io, LookUp look_up) : io_(io), look_up_(std::move(look_up)) {
  mailbox_->resolver = this;
}

Resolver::~Resolver() {
  const std::lock_guard lock(mailbox_->mutex);
  mailbox_->resolver = nullptr;
}

void Resolver::resolve(const std::string& host, Done done) {
  boost::system::error_code not_numeric;
  const asio::ip::address address = asio::ip::make_address(host, not_numeric);
  if (!not_numeric) return asio::post(io_, [address, done = std::move(done)] { done(Addresses{address}); });

  Host& known = hosts_[host];
  std::erase_if(known.waiters, [](const auto& waiter) { return !waiter->done; });
  const Duration patience = known.last_found.empty() ? kPatience : kPatienceIfRemembered;
  const auto waiter = std::make_shared<Waiter>(asio::steady_timer(io_, patience), std::move(done));
  waiter->deadline.async_wait(
      [waiter, remembered = known.last_found](boost::system::error_code /*cancelled*/) {
        waiter->answer(remembered.empty() ? fail(sqlstate::kUnavailable, "its name was not found in time")
                                          : Result<Addresses>(remembered));
      });
  known.waiters.push_back(waiter);
  if (!std::exchange(known.is_being_looked_up, true)) start_lookup(host);
}

void Resolver::start_lookup(const std::string& host) {
  std::thread([host, look_up = look_up_, mailbox = mailbox_] {
    Result<Addresses> found = look_up(host);
    const std::lock_guard lock(mailbox->mutex);
    if (mailbox->resolver == nullptr) return;
    asio::post(mailbox->resolver->io_, [host, mailbox, found = std::move(found)] {
      if (mailbox->resolver != nullptr) mailbox->resolver->finish_lookup(host, found);
    });
  }).detach();
}

void Resolver::finish_lookup(const std::string& host, const Result<Addresses>& found) {
  Host& known = hosts_.at(host);
  known.is_being_looked_up = false;
  if (found || !found.error().is(sqlstate::kUnavailable)) known.last_found = found.value_or(Addresses());
  const Result<Addresses> answer = known.last_found.empty() ? found : known.last_found;
  for (const std::shared_ptr<Waiter>& waiter : std::exchange(known.waiters, {})) waiter->answer(answer);
}

}  // namespace millrace
