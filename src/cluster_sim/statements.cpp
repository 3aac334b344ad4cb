#include "cluster_sim/statements.h"

#include "query/service.h"

namespace millrace::simulation {

std::string literal(Timestamp time) {
  const std::chrono::hh_mm_ss clock(time - floor_to(time, 24h));
  const std::chrono::year_month_day date(std::chrono::floor<std::chrono::days>(time));
  return fmt::format("timestamptz '{}-{:02}-{:02} {:02}:{:02}:{:02}.{:06}+00'", static_cast<int>(date.year()),
                     static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()),
                     clock.hours().count(), clock.minutes().count(), clock.seconds().count(),
                     clock.subseconds().count());
}

std::string select_all(const TableSpec& table) {
  return fmt::format("SELECT {}, ts, {}, version FROM {}", table.id, table.value, table.name);
}

std::string edit_statement(const TableSpec& table, const Key& key, int32_t version,
                           std::optional<Row> after) {
  const std::string change = after ? fmt::format("UPDATE {} SET {} = {}, version = {}", table.name,
                                                 table.value, after->value, after->version)
                                   : fmt::format("DELETE FROM {}", table.name);
  return fmt::format("{} WHERE {} = {} AND ts = {} AND version = {}", change, table.id, key.id,
                     literal(key.time), version);
}

Task<Answer> run_sql(node::Node& node, std::string sql) {
  query::Session session(node.queries, "admin");
  co_return co_await run_sql(session, std::move(sql));
}

Task<Answer> run_sql(query::Session& session, std::string sql) {
  session.set("search_path", "grid, public");
  const auto execution = co_await session.execute(query::Statement::parse(sql).front());
  Answer answer;
  if (execution->kind() == query::Execution::Kind::kRows) {
    while (std::optional<Batch> batch = co_await execution->next())
      answer.batches.push_back(std::move(*batch));
  }
  answer.tag = execution->tag();
  for (const Error& warning : session.take_warnings()) answer.warnings += warning.message() + "\n";
  co_return answer;
}

Task<std::optional<Answer>> attempt_sql(Stage& stage, size_t at, std::string sql, std::string_view refusal) {
  const sim::Machine& machine = stage.nodes.machine(at);
  const Duration sent_at = stage.world.elapsed();
  try {
    Answer answer = co_await run_sql(*stage.nodes.node(at), sql);
    spdlog::debug("{}, sent at {} ms: {} {}", sql, sent_at / 1ms, answer.tag, answer.warnings);
    if (machine.running()) co_return answer;
  } catch (const Error& error) {
    ++stage.counters["statements_failed_" + error.code()];
    spdlog::debug("{}, sent at {} ms: {}", sql, sent_at / 1ms, error.message());
    if (machine.running() && error.is(refusal)) co_return Answer{.is_refused = true};
    if (machine.running()) stage.judge_error(sql, error, sent_at);
  }
  co_return std::nullopt;
}

}  // namespace millrace::simulation
