// Subscribers that want only some of a view's rows.
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

constexpr Timestamp kStart = sim::World::kStart;

class Filters : public ClusterTest {
 protected:
  SubscribeRequest finals_of_meter(int meter) const {
    SubscribeRequest request = all_views();
    request.emit = Emit::kFinal;
    request.filters[views[0].def->id] =
        expr::call("=", {expr::column(0, expr::kBigint), expr::number(std::to_string(meter))});
    return request;
  }
};

TEST_F(Filters, EqualOnesShareTheirRenderingHoweverManyOthersThereAre) {
  form();
  create({.window = {10s, 10s}, .keys = {"meter"}});
  write({}, kStart - 20s);
  std::vector<std::unique_ptr<Subscription>> operators;
  operators.reserve(400);
  for (int i = 0; i < 400; ++i) operators.push_back(nodes[0].windows->subscribe(finals_of_meter(i % 200)));
  world->run_for(2s);
  write(std::vector<Record>{{1, kStart - 15s}}, kStart - 10s);
  world->run_for(5s);
  EXPECT_EQ(metric("window_renderings_total"), 200);
}

TEST_F(Filters, OfAWindowInPagesOnlyThoseWithRowsAndTheLastAreSent) {
  form(4, 1, {}, size_t{128} << 20);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  write({}, kStart - 20s);
  world->run_for(2s);
  subscribe(0, finals_of_meter(50'000));
  std::vector<Record> many(120'000, {.time = kStart - 20s});
  for (int64_t meter = 0; Record& record : many) record.meter = meter++;
  write(many, {});
  write({}, kStart - 10s);
  world->run_for(5s);
  const Told& subscriber = told[view.def->id];
  EXPECT_EQ(subscriber.closed(), (std::map<Timestamp, Lines>{{kStart - 10s, {"50000|1|||"}}}));
  EXPECT_EQ(std::ranges::count(subscriber.events, Event::Type::kWindow, &Event::type), 2);
}

}  // namespace
}  // namespace millrace::window
