#include "window/tests/cluster.h"

#include "feed/edit.h"
#include "feed/relay.h"
#include "partition/clock/client.h"
#include "window/definition/demands.h"
#include "window/definition/replacement.h"
#include "window/sharing/sharing.h"

namespace millrace::window {
namespace {

std::string key_of(const std::string& line, size_t key_count) {
  size_t end = 0;
  for (size_t key = 0; key < key_count; ++key) end = line.find('|', end) + 1;
  return line.substr(0, end);
}

// A node's view of the one catalog, which its partitions follow before its windows do.
class CatalogCopy final : public catalog::Service {
 public:
  CatalogCopy(Runtime& runtime, catalog::Service& shared, partition::Host& partitions)
      : runtime_(runtime), shared_(shared), partitions_(partitions), changes_(runtime) {
    tasks_.spawn(follow());
  }

  std::shared_ptr<const catalog::State> state() const override { return shared_.state(); }
  Signal& changes() override { return changes_; }
  Task<Result<>> change(catalog::Change change) override { return shared_.change(std::move(change)); }
  Task<Result<>> sync() override { return shared_.sync(); }

 private:
  Task<> follow() {
    while (true) {
      const auto current = state();
      for (const auto& [name, table] : current->tables) {
        partitions_.update(table);
        partitions_.follow_views(table->id, demands_of(*current)[table->id]);
      }
      changes_.notify();
      co_await shared_.changes().wait();
      co_await sleep(runtime_, 0us);
    }
  }

  Runtime& runtime_;
  catalog::Service& shared_;
  partition::Host& partitions_;
  Signal changes_;
  TaskScope tasks_;
};

}  // namespace

Lines Told::Window::lines() const {
  Lines lines;
  for (const auto& [key, line] : rows) lines.push_back(line);
  std::ranges::sort(lines);
  return lines;
}

void Told::take(const Event& event, size_t key_count) {
  if (event.type == Event::Type::kProgress) {
    EXPECT_TRUE(parts.empty());
    final_through = std::max(final_through, event.final_through.value_or(kBeginningOfTime));
    return;
  }
  EXPECT_GE(event.restatement.value_or(restatement), restatement);
  restatement = event.restatement.value_or(0);
  if (event.type == Event::Type::kChanged) {
    EXPECT_TRUE(parts.empty());
    changed.push_back(event.window);
    cursor = event.cursor;
    return;
  }
  parts.push_back(event);
  EXPECT_EQ(event.more, event.cursor.empty());
  if (event.more) return;
  if (event.status != Status::kRestated) EXPECT_GT(event.window.end, final_through) << name_of(event.status);
  if (is_closed(event.status)) final_through = std::max(final_through, event.window.end);
  cursor = event.cursor;

  Window& window = windows[event.window.end];
  window.status = event.status;
  const bool follows_whole = std::exchange(window.came_whole, event.whole);
  if (event.whole) window.rows.clear();
  for (const Event& part : std::exchange(parts, {})) {
    for (const std::string& line : lines_of(part.removed)) {
      // A closed window that was read may have had a later change already, which then comes once more.
      const std::string key = key_of(line, key_count);
      const bool was_there = window.rows.erase(key) > 0;
      const bool is_repeat = window.removed_by_restatement.erase(key) > 0;
      EXPECT_TRUE(was_there || follows_whole || is_repeat);
      if (was_there && event.status == Status::kRestated) window.removed_by_restatement.insert(key);
    }
    for (const std::string& line : lines_of(part.rows)) window.rows[key_of(line, key_count)] = line;
  }
}

std::map<Timestamp, Lines> Told::closed() const {
  std::map<Timestamp, Lines> results;
  for (const auto& [end, window] : windows) {
    if (is_closed(window.status) && !window.rows.empty()) results[end] = window.lines();
  }
  return results;
}

std::map<Timestamp, Lines> Told::open() const {
  std::map<Timestamp, Lines> results;
  for (const auto& [end, window] : windows) {
    if (!is_closed(window.status) && !window.rows.empty()) results[end] = window.lines();
  }
  return results;
}

void ClusterTest::form(size_t count, uint64_t seed, partition::TableOptions options, size_t memory_bytes) {
  world.emplace(seed);
  sim::Machine& laptop = world->add_client();
  std::vector<Address> addresses;
  addresses.reserve(count);
  for (size_t node = 0; node < count; ++node) addresses.push_back(fmt::format("n{}:1", node));
  catalog = catalog::make_local_service(laptop.runtime(), addresses);
  partition::TableDef def = readings_table();
  def.options = options;
  or_throw(world->run(catalog->change(catalog::CreateTable{def, partition_count.value_or(2 * count)})));
  table = catalog::find(catalog->state()->tables, "readings");
  router = &route(laptop);
  client = &laptop.emplace<feed::Client>(*router);
  for (const Address& address : addresses) {
    const size_t bytes = memory_of.contains(nodes.size()) ? memory_of[nodes.size()] : memory_bytes;
    const std::optional own = costs_of.contains(nodes.size()) ? costs_of[nodes.size()] : costs;
    nodes.push_back({&world->add_node(address, {.memory_bytes = bytes, .costs = own})});
    start(nodes.size() - 1);
  }
}

void ClusterTest::TearDown() {
  for (const Node& node : nodes) node.machine->kill();
}

partition::Router& ClusterTest::route(sim::Machine& machine) {
  Rpc& rpc = machine.emplace<Rpc>(machine.runtime());
  return machine.emplace<partition::Router>(
      rpc, [this](partition::TableId id) { return catalog::find(catalog->state()->tables, id); });
}

void ClusterTest::start(size_t node) {
  sim::Machine& machine = *nodes[node].machine;
  if (nodes[node].windows != nullptr) machine.start();
  auto& routes = route(machine);
  auto& groups = machine.emplace<consensus::Host>(routes.rpc());
  auto& scheduler = machine.emplace<lsm::Scheduler>(machine.runtime(), tuning);
  auto& partitions = machine.emplace<partition::Host>(routes, groups, scheduler, change_logs);
  machine.emplace<feed::Relay>(routes);
  auto& copy = machine.emplace<CatalogCopy>(machine.runtime(), *catalog, partitions);
  nodes[node].partitions = &partitions;
  nodes[node].windows = &machine.emplace<Service>(routes.rpc(), copy, partitions, routes, view_tuning);
}

int64_t ClusterTest::metric(std::string_view name) {
  int64_t total = 0;
  for (const Node& node : nodes) total += node.machine->runtime().metrics()[name];
  return total;
}

ViewPtr ClusterTest::create(const catalog::ViewDef& def) {
  or_throw(world->run(catalog->change(catalog::CreateView{def})));
  table = catalog::find(catalog->state()->tables, table->id);
  world->run(announce_views(*router, *catalog->state(), table->id));
  return catalog::find(catalog->state()->views, def.name);
}

const ClusterTest::TestView& ClusterTest::create(ModelView model) {
  const ViewPtr def = create(model.def(fmt::format("v{}", views.size()), table->id));
  return views.emplace_back(std::move(model), def);
}

ViewPtr ClusterTest::replace(const TestView& view, const ModelView& model) {
  catalog::ViewDef def = model.def(view.def->name, table->id);
  def.id = view.def->id;
  note_replaced(def, *catalog::find(catalog->state()->views, def.id));
  or_throw(world->run(catalog->change(catalog::Together{{catalog::ReplaceView{def}}})));
  world->run(announce_views(*router, *catalog->state(), table->id));
  return catalog::find(catalog->state()->views, def.id);
}

// Only this changes the record, so a stale edit was applied before.
void ClusterTest::edit(size_t place, const std::optional<Record>& replacement) {
  feed::Edits edits{batch_of(std::array{records[place]})};
  if (replacement) edits.replacements = batch_of(std::array{*replacement});
  while (world->run(feed::edit(*router, table, edits, router->runtime().now() + 50s)).outcomes[0] >
         feed::EditOutcome::kStale) {
  }
  records[place] = replacement.value_or(records.back());
  if (!replacement) records.pop_back();
}

size_t ClusterTest::merger_of(const ViewPtr& view) {
  const auto asked = std::ranges::find_if(nodes, [](const Node& node) { return node.machine->running(); });
  const std::vector<ViewStatus> statuses = world->run(asked->windows->status());
  const Address merger = std::ranges::find(statuses, view, &ViewStatus::view)->merger;
  return std::ranges::find(nodes, merger, [](const Node& node) { return node.machine->address(); }) -
         nodes.begin();
}

void ClusterTest::write(std::span<const Record> some, std::optional<Timestamp> progress) {
  feed::Request request = client->begin(table, "north");
  const std::vector<feed::Outcome> outcomes = world->run(request.write(batch_of(some), 50s));
  for (size_t i = 0; i < some.size(); ++i) {
    ASSERT_NE(outcomes[i], feed::Outcome::kUnacknowledged);
    if (outcomes[i] == feed::Outcome::kSaved || outcomes[i] == feed::Outcome::kDuplicate)
      records.push_back(some[i]);
  }
  using enum feed::Progress::Kind;
  world->run(request.finish(progress ? feed::Progress{kStated, *progress} : feed::Progress{kUnchanged}));
}

void ClusterTest::feed_for(Duration duration, size_t records_per_second) {
  for (const Duration until = world->elapsed() + duration; world->elapsed() < until; world->run_for(500ms)) {
    std::vector<Record> some;
    some.reserve(records_per_second / 2);
    for (size_t i = 0; i < records_per_second / 2; ++i) {
      some.push_back(
          random_record(world->random(), world->wall_time() - Duration(world->random().below(8'000'000))));
    }
    write(some, world->wall_time() - 8s);
  }
}

Timestamp ClusterTest::watermark() {
  return world->run(partition::read_clock(*router, table->id)).marks.seal();
}

PanesFound ClusterTest::pull_from_first(const ModelView& model, PullTerms terms, TimeRange range) {
  const SharedPaneSet set =
      unshared(compile(std::make_shared<catalog::ViewDef>(model.def("v", table->id)), *table));
  const PullPanes request{std::move(terms), table->partition_ids(), {{set->id, set->encoded, range}}};
  return or_throw(world->run(router->rpc().call(nodes[0].machine->address(), request, 5s))).sets.at(0);
}

SubscribeRequest ClusterTest::all_views() const {
  SubscribeRequest request;
  for (const TestView& view : views) request.views.push_back(view.def);
  return request;
}

void ClusterTest::subscribe(size_t node, SubscribeRequest request) {
  // A new subscription starts its provisional windows from nothing.
  for (const ViewPtr& view : request.views) {
    told[view->id].parts.clear();
    std::erase_if(told[view->id].windows,
                  [](const auto& window) { return !is_closed(window.second.status); });
  }
  sim::Machine& machine = *nodes[node].machine;
  machine.emplace<TaskScope>().spawn(
      listen(machine.runtime(), nodes[node].windows->subscribe(std::move(request))));
}

Task<> ClusterTest::listen(Runtime& runtime, std::unique_ptr<Subscription> subscription) {
  try {
    while (true) {
      while (!is_reading) co_await sleep(runtime, 1s);
      for (const EventPtr& event : co_await subscription->next()) {
        told[event->view->id].take(*event, from_bytes<ViewPlan>(event->view->plan).keys.size());
        told[event->view->id].events.push_back(event);
      }
    }
  } catch (const Error& error) {
    subscription_error = error;
  }
}

std::vector<WindowResult> ClusterTest::read(size_t node, ReadRequest request, size_t windows_max) {
  const std::unique_ptr<Reading> reading = nodes[node].windows->read(std::move(request));
  std::vector<WindowResult> results;
  while (results.size() < windows_max) {
    std::optional<WindowResult> result = world->run(reading->next());
    if (!result) break;
    results.push_back(std::move(*result));
  }
  return results;
}

void ClusterTest::expect_finals(const TestView& view, Timestamp after) {
  const Timestamp closed = Windows(view.model.window).last_ending_by(watermark()).end;
  const Told& subscriber = told[view.def->id];
  EXPECT_TRUE(world->run_until([&] { return subscriber.final_through >= closed; }, 5s))
      << view.def->name << " " << (subscription_error ? subscription_error->message() : "");
  std::map<Timestamp, Lines> got = subscriber.closed();
  std::map<Timestamp, Lines> expected = view.model.results(records, {after + 1us, closed + 1us});
  // Only the windows that differ are printed.
  std::erase_if(got, [&](const auto& window) {
    const auto same = expected.find(window.first);
    return same != expected.end() && same->second == window.second && expected.erase(window.first) > 0;
  });
  EXPECT_EQ(got, expected) << view.def->name;
}

}  // namespace millrace::window
