#include "query/exec/core/query_log.h"

#include <gtest/gtest.h>

#include "query/parse/without_constants.h"
#include "sim_runtime/world.h"

namespace millrace::query {
namespace {

TEST(QueryLog, KeepsNoConstantAndNoComment) {
  const std::pair<std::string_view, std::string_view> kTexts[] = {
      {"SELECT a1, 1, 1.5, .5e-3, 2E+1, -7\n FROM \"t 9\"", R"(SELECT a1, $1, $2, $3, $4, -$5 FROM "t 9")"},
      {R"(SELECT 'a''b', 'c\', E'd\'e', U&'f', B'1', x'f', n'g')", "SELECT $1, $2, $3, $4, $5, $6, $7"},
      {"SELECT E'a' -- it's\n 'b\\' hush' AS c", "SELECT $1 AS c"},
      {"SELECT $$a$$, $x$ $$ hush $x$, a$b, $2", "SELECT $3, $4, a$b, $2"},
      {"/* a /* hush */ ' */ SELECT \"it's\"\"\", date'2026-01-01' -- hush", R"(SELECT "it's""", date $1)"},
      {"SET LOCAL application_name = hush", "SET LOCAL application_name = $1"},
      {R"(ALTER ROLE ann SET search_path TO hush, "Hush")", "ALTER ROLE ann SET search_path TO $1, $2"},
      {"SET zone TO DEFAULT", "SET zone TO DEFAULT"},
      {"UPDATE t SET a = b", "UPDATE t SET a = b"},
      {"SELECT true, a IS NOT FALSE, NOT false, NULL", "SELECT $1, a IS NOT FALSE, NOT $2, NULL"}};
  for (const auto& [sql, text] : kTexts) EXPECT_EQ(without_constants(sql, 100), text);
  EXPECT_EQ(without_constants("SELECT 1, 2, 3", 9), "SELECT $1...");
  EXPECT_EQ(without_constants("SELECT '" + std::string(1000, 'x') + "' AS a", 20), "SELECT $1...");
}

TEST(QueryLog, AFloodPushesOutOnlyItsOwnUsersStatements) {
  sim::World world(1);
  sim::Machine& machine = world.add_node("n:1");
  machine.start();
  Rpc& rpc = machine.emplace<Rpc>(machine.runtime());
  QueryLog& log = machine.emplace<QueryLog>(rpc);
  const auto count = [&](const char* user) {
    return or_throw(world.run(rpc.call(rpc.self(), ListStatements{catalog::Author{user}}, 1s))).rows;
  };
  log.list({"ann"}, log.begin("SELECT $1"));
  constexpr size_t kBytes = 4000;
  for (int i = 0; i < 5000; ++i) log.list({"bob"}, log.begin(std::string(kBytes, 'x')));
  EXPECT_EQ(count("ann"), 1U);
  EXPECT_GT(count("bob"), 100U);
  EXPECT_LT(count("bob") * kBytes, machine.runtime().memory().limit_bytes() / 256);
}

}  // namespace
}  // namespace millrace::query
