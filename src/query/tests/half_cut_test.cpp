// A node that has lost its links to all of a table's nodes, which its neighbours still reach.
#include "query/tests/statement_test.h"

namespace millrace::query {
namespace {

class HalfCut : public StatementTest {
 protected:
  HalfCut() : StatementTest(6) {}
};

TEST_F(HalfCut, ATableOnOneSetOfReplicasIsReadByADetour) {
  const std::string table = create_stream_elsewhere("u");
  ASSERT_EQ(code_of("SELECT count(*) FROM " + table), "ok");
  for (const Address& node : cluster[0].catalog.state()->tables.at(table)->partitions[0])
    cluster.world.cut(node, SqlCluster::address(0));
  EXPECT_EQ(code_of("SELECT count(*) FROM " + table), "ok");
}

}  // namespace
}  // namespace millrace::query
