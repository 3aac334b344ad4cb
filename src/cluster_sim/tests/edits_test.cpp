// Edits that reach their leader more than once.
#include "cluster_sim/tests/script.h"
#include "column/builder.h"
#include "feed/edit.h"

namespace millrace::simulation {
namespace {

using Edits = Script;

// Or its statement would read the record again, and change it a second time.
TEST_F(Edits, ARepeatThatArrivesWithItsFirstTryIsNotStale) {
  sql("CREATE TABLE r (meter int, ts timestamptz, PRIMARY KEY (meter, ts)) WITH (event_time = 'ts')");
  sql("INSERT INTO r SELECT g, {} FROM generate_series(1, 20) g", at(0));
  partition::Router& router = nodes.node(0)->router;
  const partition::TablePtr table = nodes.table();
  for (int32_t meter = 1; meter <= 20; ++meter) {
    BatchBuilder record(types_of(table->schema));
    record[0].add(meter);
    record[1].add(micros(Scenario::kFirstEventTime));
    const auto send = [&]() -> Task<> {
      const feed::Edited edited =
          co_await feed::edit(router, table, {record.view()}, router.runtime().now() + 4s);
      EXPECT_EQ(edited.outcomes.front(), feed::EditOutcome::kApplied);
    };
    // Both tries then get one identity.
    const partition::WriteId id = router.take_write_id();
    router.give_back(id);
    router.give_back(id);
    TaskScope tries;
    tries.spawn(send());
    tries.spawn(send());
    ASSERT_TRUE(world.run_until([&] { return tries.size() == 0; }));
  }
}

}  // namespace
}  // namespace millrace::simulation
