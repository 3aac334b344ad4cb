// The rest of `millrace schema` is tested on real clusters, in tests/clients/test_schema_command.py.
#include <gmock/gmock.h>

#include "query/dump/differences.h"
#include "query/dump/script.h"
#include "query/tests/sql_cluster.h"

namespace millrace::query {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// As a restore leaves a view beside its former owner.
TEST(Dump, AGrantThatReadsByAFormerOwnersPoliciesIsLeftOut) {
  SqlCluster cluster;
  for (const char* statement :
       {"CREATE USER root PASSWORD 'r'", "CREATE ROLE ann", "CREATE ROLE bob",
        "CREATE TABLE zones (name text)", "GRANT SELECT ON zones TO ann",
        "ALTER TABLE zones ENABLE ROW LEVEL SECURITY", "CREATE POLICY hers ON zones USING (name = 'north')",
        "CREATE VIEW hers AS TABLE zones", "GRANT SELECT ON hers TO bob"})
    ASSERT_THAT(cluster.sql(statement).front(), testing::Not(HasSubstr("ERROR")));
  const catalog::State without_author = *cluster[0].catalog.state();
  EXPECT_THAT(script_for(without_author).sql, HasSubstr("TO bob"));

  catalog::State state = without_author;
  catalog::PlainView view = *state.plain_views.at("hers");
  view.authors = {{"ann", state.users.at("ann")->incarnation}};
  put(state.plain_views, std::move(view));
  const Script script = script_for(state);
  EXPECT_THAT(script.sql, testing::Not(HasSubstr("TO bob")));
  EXPECT_THAT(script.doubts, ElementsAre(HasSubstr("the policies of a former owner")));
  EXPECT_THAT(differences(state, without_author, {}), ElementsAre(HasSubstr("the rights of bob")));
}

}  // namespace
}  // namespace millrace::query
