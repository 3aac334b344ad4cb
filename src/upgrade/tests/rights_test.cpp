#include "catalog/model/change.h"
#include "query/tests/statement_test.h"
#include "upgrade/catalog.h"

namespace millrace::upgrade {
namespace {

using RightsTest = query::StatementTest;

TEST_F(RightsTest, AnEarlierGrantChangesNoStoredRecord) {
  run({"CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = ts)",
       "CREATE TABLE names (id int)"});
  catalog::State old = *cluster[0].catalog.state();
  const uint32_t stream = *old.id_of("t");
  const uint32_t reference = *old.id_of("names");
  old.layout = 5;
  put(old.users, catalog::User{.name = "root",
                               .verifier = catalog::Verifier::of("a", "salt"),
                               .rights = {{kEveryRelation, catalog::bit(Right::kAdmin)}}});
  put(old.users, catalog::User{.name = "all", .rights = {{kEveryRelation, catalog::kAllWrites}}});
  put(old.users, catalog::User{.name = "each",
                               .rights = {{stream, catalog::kAllWrites}, {reference, catalog::kAllWrites}}});

  const catalog::State state = converted(old);
  for (const Right right : {Right::kUpdate, Right::kDelete}) {
    EXPECT_TRUE(state.allows("root", right, stream));
    for (const char* const user : {"all", "each"}) {
      EXPECT_FALSE(state.allows(user, right, stream));
      EXPECT_TRUE(state.allows(user, right, reference));
      EXPECT_TRUE(state.allows(user, Right::kWrite, stream));
    }
  }
  const catalog::State granted = or_throw(
      catalog::changed(state, catalog::Grant{"all", {kEveryRelation}, catalog::bit(Right::kUpdate)}));
  EXPECT_TRUE(granted.allows("all", Right::kUpdate, stream));
  EXPECT_FALSE(granted.allows("all", Right::kDelete, stream));
}

}  // namespace
}  // namespace millrace::upgrade
