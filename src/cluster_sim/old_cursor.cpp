#include "cluster_sim/old_cursor.h"

#include "cluster_sim/statements.h"
#include "query/service.h"

namespace millrace::simulation {

Task<> vacuum_under_cursor(Stage& stage, size_t at) {
  constexpr std::string_view kEnded = "72000";
  const sim::Machine& machine = stage.nodes.machine(at);
  node::Node& node = *stage.nodes.node(at);
  query::Session session(node.queries, "admin");
  std::string last;
  Duration sent_at{};
  const auto run = [&](std::string sql) {
    last = std::move(sql);
    sent_at = stage.world.elapsed();
    return run_sql(session, last);
  };
  try {
    co_await run(fmt::format("DECLARE c CURSOR WITH HOLD FOR {} ORDER BY ts DESC", select_all(kReadings)));
    co_await run("FETCH 1 FROM c");
    co_await sleep(node.router.runtime(), stage.random.between(0s, 3s));
    const Moment began = stage.model.now();
    co_await run("VACUUM readings");
    const Answer rest = co_await run("FETCH ALL FROM c");
    if (!machine.running()) co_return;
    stage.on_vacuumed(began);
    for (const Row& row : rows_in(rest.batches)) {
      if (stage.model.readings.is_erased(row.key, began))
        stage.fail(fmt::format("after VACUUM, a cursor gave {}, which was erased", note_of(row.key)));
    }
    ++stage.counters["cursors_spared"];
  } catch (const Error& error) {
    if (error.is(kEnded)) {
      ++stage.counters["cursors_ended"];
    } else if (machine.running()) {
      stage.judge_error(last, error, sent_at);
    }
  }
}

}  // namespace millrace::simulation
