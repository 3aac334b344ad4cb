// A fixture for tests that run statements through several sessions.
#pragma once

#include <gmock/gmock.h>

#include "query/tests/sql_cluster.h"

namespace millrace::query {

class StatementTest : public testing::Test {
 protected:
  explicit StatementTest(size_t nodes = 3) : cluster(nodes) {}

  void run(Session& session, const Lines& statements) {
    for (const std::string& sql : statements)
      ASSERT_THAT(cluster.sql(session, sql).front(), testing::Not(testing::StartsWith("ERROR"))) << sql;
  }
  void run(const Lines& statements) { run(cluster[0].session, statements); }

  // A SQLSTATE, or "ok".
  static std::string code_in(const Lines& outcome) {
    return outcome.front().starts_with("ERROR") ? outcome.front().substr(6, 5) : "ok";
  }
  std::string code_of(Session& session, std::string sql) {
    return code_in(cluster.sql(session, std::move(sql)));
  }
  std::string code_of(std::string sql) { return code_of(cluster[0].session, std::move(sql)); }

  // `outcome` stays empty until the statement has ended.
  void begin(Session& session, std::string sql, Lines& outcome) {
    running.spawn(store_outcome(session, std::move(sql), outcome));
  }

  // The name of a table of one partition that has no replica on the catalog's nodes. It takes six nodes.
  std::string create_stream_elsewhere(std::string name) {
    for (;; name += "u") {
      run({"CREATE TABLE " + name + " (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1)"});
      const auto state = cluster[0].catalog.state();
      if (std::ranges::none_of(state->tables.at(name)->partitions[0],
                               [&](const Address& node) { return state->is_keeper(node); }))
        return name;
    }
  }

  SqlCluster cluster;
  TaskScope running;
};

}  // namespace millrace::query
