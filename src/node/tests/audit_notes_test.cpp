// What an administrator's own program changes in the nodes' protocol reaches the audit log first.
#include "partition/routing/audit_notes.h"

#include "node/tests/simulated_cluster.h"
#include "partition/clock/client.h"

namespace millrace::node {
namespace {

using partition::ClockCommand;
using partition::NoteRequest;

TEST(AuditNotesTest, AClientsRequestIsServedOnlyOnceItsRowIsSaved) {
  SimulatedCluster cluster(3);
  ASSERT_TRUE(cluster.found());
  ASSERT_TRUE(cluster.change(0, cluster.table("t", 1)));
  cluster.write(0, "t", 0, 1);
  const partition::TableId table = cluster[0].catalog.state()->id_of("t").value();
  std::vector<std::string> actions;
  std::optional<Error> refusal = Error(sqlstate::kUnavailable, "no disk takes the row");
  const auto serving =
      cluster[0].rpc.serve<NoteRequest>([&](Caller /*caller*/, NoteRequest note) -> Task<NoteRequest::Reply> {
        actions.push_back(note.action);
        co_return refusal;
      });
  const auto ask = [&](const auto& request) {
    return cluster.world.run(cluster.client.call(cluster.address(0), request, 5s)).has_value();
  };
  const Timestamp through = sim::World::kStart - 1h;
  const ClockCommand seal{table, ClockCommand::Seal{through}};

  EXPECT_FALSE(ask(seal));
  refusal.reset();
  EXPECT_TRUE(ask(seal));
  ask(partition::RestatePeriod{table, {0}, {through - 1h, through}, 1});
  ask(partition::WriteRows{.table = table, .replacements = Batch()});
  // A statement has its row from its session.
  cluster.world.run(partition::seal(cluster[0].router, table, through + 1s));
  EXPECT_EQ(actions, (std::vector<std::string>{"SEAL", "SEAL", "RESTATE", "DELETE"}));
}

}  // namespace
}  // namespace millrace::node
