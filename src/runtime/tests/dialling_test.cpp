#include <gtest/gtest.h>

#include <future>

#include "runtime/connect.h"
#include "runtime/endpoint.h"
#include "runtime/resolver.h"

namespace millrace {
namespace {

namespace asio = boost::asio;
using asio::ip::make_address;
using asio::ip::tcp;

class ResolverTest : public testing::Test {
 protected:
  // The name "stuck" is not found until the test ends. Nor is any, while `is_down`.
  struct NameService {
    std::promise<void> ending;
    std::shared_future<void> ended = ending.get_future();
    std::atomic<bool> is_down = false;
    std::atomic<int> lookups = 0;
  };

  ~ResolverTest() override { names_->ending.set_value(); }

  Result<Resolver::Addresses> resolve(const std::string& host) {
    std::optional<Result<Resolver::Addresses>> found;
    resolver_.resolve(host, [&](Result<Resolver::Addresses> answer) { found = std::move(answer); });
    while (!found) io_.run_one();
    return *found;
  }

  asio::io_context io_;
  asio::executor_work_guard<asio::io_context::executor_type> running_{io_.get_executor()};
  std::shared_ptr<NameService> names_ = std::make_shared<NameService>();
  Resolver resolver_{io_, [names = names_](const std::string& host) -> Result<Resolver::Addresses> {
                       if (host == "stuck" || names->is_down) names->ended.wait();
                       return Resolver::Addresses{asio::ip::address_v4(0x7f000000 + ++names->lookups)};
                     }};
};

TEST_F(ResolverTest, ASlowNameHoldsUpNoOther) {
  for (int i = 0; i < 100; ++i) resolver_.resolve("stuck", [](const auto&) { ADD_FAILURE(); });
  EXPECT_EQ(resolve("a").value(), std::vector{make_address("127.0.0.1")});
}

TEST_F(ResolverTest, TheLastAnswerServesOnlyWhileThereIsNoFreshOne) {
  EXPECT_EQ(resolve("a").value(), std::vector{make_address("127.0.0.1")});
  while (resolve("a").value() == std::vector{make_address("127.0.0.1")}) {
  }
  const int last = names_->lookups;
  names_->is_down = true;
  EXPECT_EQ(resolve("a").value().front().to_v4().to_uint(), 0x7f000000 + last);
}

TEST(ConnectTest, AnAddressThatDropsPacketsOrRefusesIsPassedOver) {
  asio::io_context io;
  tcp::acceptor silent(io, tcp::v4());
  silent.bind({make_address("127.0.0.1"), 0});
  silent.listen(0);
  tcp::socket filling_its_queue(io);
  filling_its_queue.connect(silent.local_endpoint());
  tcp::acceptor refusing(io, tcp::v4());
  refusing.bind({make_address("127.0.0.1"), 0});
  const tcp::acceptor working = listen_on(io, "127.0.0.1:0");

  std::optional<tcp::endpoint> reached;
  connect_to_any(io.get_executor(),
                 {silent.local_endpoint(), refusing.local_endpoint(), working.local_endpoint()},
                 [&](Result<tcp::socket> socket) { reached = socket.value().remote_endpoint(); });
  io.run();
  EXPECT_EQ(reached, working.local_endpoint());
}

}  // namespace
}  // namespace millrace
