// Simulated nodes with real partitions and windows, a feed, and subscribers that check what they get.
#pragma once

#include <gmock/gmock.h>

#include "catalog/service.h"
#include "feed/client.h"
#include "partition/host/host.h"
#include "sim_runtime/world.h"
#include "window/service.h"
#include "window/source/protocol.h"
#include "window/tests/model.h"

namespace millrace::window {

// What one subscriber has been told of one view.
struct Told {
  struct Window {
    Status status = Status::kProvisional;
    std::map<std::string, std::string> rows;       // By key.
    bool came_whole = false;                       // In its last message.
    std::set<std::string> removed_by_restatement;  // Keys.
    Lines lines() const;
  };

  // Checks the rules on order as it goes.
  void take(const Event& event, size_t key_count);
  // The windows that have rows, by end.
  std::map<Timestamp, Lines> closed() const;
  std::map<Timestamp, Lines> open() const;

  std::map<Timestamp, Window> windows;
  std::vector<Event> parts;  // Of a window whose last message is yet to come.
  Timestamp final_through = kBeginningOfTime;
  std::vector<TimeRange> changed;  // The periods that it was told of without their rows.
  uint32_t restatement = 0;
  std::string cursor;
  std::vector<EventPtr> events;
};

class ClusterTest : public testing::Test {
 protected:
  struct Node {
    sim::Machine* machine;
    Service* windows = nullptr;
    partition::Host* partitions = nullptr;
  };

  struct TestView {
    ModelView model;
    ViewPtr def;
  };

  void form(size_t nodes = 3, uint64_t seed = 1, partition::TableOptions options = {},
            size_t memory_bytes = size_t{256} << 20);
  void start(size_t node);
  partition::Router& route(sim::Machine& machine);
  int64_t metric(std::string_view name);

  const TestView& create(ModelView model);
  ViewPtr create(const catalog::ViewDef& def);
  ViewPtr replace(const TestView& view, const ModelView& model);
  size_t merger_of(const ViewPtr& view);

  // Adds those that are saved to `records`.
  void write(std::span<const Record> some, std::optional<Timestamp> progress);
  // Deletes the one at that place in `records`, if there is no `replacement`.
  void edit(size_t place, const std::optional<Record>& replacement);
  // A feed that is up to 8 s out of order, in real time.
  void feed_for(Duration duration, size_t records_per_second = 20);
  Timestamp watermark();

  // Asks the first node for the panes that such a view would have, as a merger does.
  PanesFound pull_from_first(const ModelView& model, PullTerms terms, TimeRange range);

  // It lasts until the node's process ends, and fills in `told`.
  void subscribe(size_t node, SubscribeRequest request);
  SubscribeRequest all_views() const;
  std::vector<WindowResult> read(size_t node, ReadRequest request, size_t windows_max = SIZE_MAX);
  void expect_finals(const TestView& view, Timestamp after = kBeginningOfTime);

  std::optional<sim::Costs> costs;          // Of the nodes that form() makes.
  lsm::Tuning tuning;                       // Likewise.
  Tuning view_tuning;                       // Likewise.
  partition::ChangeLogTuning change_logs;   // Likewise.
  std::map<size_t, size_t> memory_of;       // Of those that have another size than the rest.
  std::map<size_t, sim::Costs> costs_of;    // Likewise.
  std::optional<uint32_t> partition_count;  // Otherwise two for each node.
  std::optional<sim::World> world;
  std::unique_ptr<catalog::Service> catalog;
  partition::TablePtr table;
  std::vector<Node> nodes;
  partition::Router* router = nullptr;
  feed::Client* client = nullptr;
  std::deque<TestView> views;
  std::vector<Record> records;
  std::map<uint32_t, Told> told;  // By view.
  std::optional<Error> subscription_error;
  bool is_reading = true;  // Whether subscribers take their events.

  void TearDown() override;

 private:
  Task<> listen(Runtime& runtime, std::unique_ptr<Subscription> subscription);
};

}  // namespace millrace::window
