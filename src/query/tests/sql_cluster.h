// Simulated nodes to run SQL on.
#pragma once

#include <fmt/ranges.h>

#include "catalog/access/login.h"
#include "catalog/replication/client.h"
#include "format/print.h"
#include "node/node.h"
#include "query/settings.h"
#include "sim_runtime/world.h"

namespace millrace::query {

using Lines = std::vector<std::string>;

inline Statement parse_one(std::string_view sql) { return Statement::parse(sql).at(0); }

inline void print_rows(const Batch& batch, const format::Options& options, Lines& lines) {
  for (size_t row = 0; row < batch.rows; ++row) {
    Lines fields;
    for (const Column& column : batch.columns) {
      fields.push_back(column.is_null(row) ? "NULL" : format::to_text(column, row, options));
    }
    lines.push_back(fmt::format("{}", fmt::join(fields, " | ")));
  }
}

// A statement's rows, or its tag if it has none; then its warnings; or its error.
inline Task<Lines> outcome_of(Session& session, std::string sql) {
  Lines lines;
  try {
    const std::unique_ptr<Execution> execution = co_await session.execute(parse_one(sql));
    const format::Options options = format_options(session.show("TimeZone"), session.show("DateStyle"));
    while (const std::optional<Batch> batch = co_await execution->next()) print_rows(*batch, options, lines);
    if (lines.empty()) lines.push_back(execution->tag());
  } catch (const Error& error) {
    session.note_failure();
    lines = {fmt::format("ERROR {}: {}", error.code(), error.message())};
  }
  for (const Error& warning : session.take_warnings()) lines.push_back("WARNING: " + warning.message());
  co_return lines;
}

inline Task<> store_outcome(Session& session, std::string sql, Lines& outcome) {
  outcome = co_await outcome_of(session, sql);
}

class SqlCluster {
 public:
  struct Node : node::Node {
    using node::Node::Node;
    Session session{queries, "tester"};
  };

  explicit SqlCluster(size_t size = 3, uint64_t seed = 1) : world(seed), nodes_(size) {
    std::vector<Address> addresses(size);
    for (size_t i = 0; i < size; ++i) addresses[i] = world.add_node(address(i)).address();
    for (size_t i = 0; i < size; ++i) restart(i);
    sim::Machine& laptop = world.add_client();
    or_throw(world.run(catalog::found_cluster(laptop.emplace<Rpc>(laptop.runtime()), {addresses})));
    world.run_until([&] { return std::ranges::all_of(nodes_, &Node::ready); });
  }

  static Address address(size_t node) { return fmt::format("n{}:1", node); }
  sim::Machine& machine(size_t node) { return world.machine(address(node)); }
  Node& operator[](size_t node) { return *nodes_[node]; }

  void restart(size_t node) {
    const node::Options options{.catalog = {.join = {address(0), address(1), address(2)}}, .trees = tuning};
    machine(node).start();
    nodes_[node] = &machine(node).emplace<Node>(machine(node).runtime(), options);
  }

  // As node 0 knows the user.
  catalog::Login login(std::string_view user) {
    return catalog::Login::of_session(*catalog::find(nodes_[0]->catalog.state()->users, user));
  }

  Lines sql(std::string text, size_t node = 0) { return sql(nodes_[node]->session, std::move(text)); }
  Lines sql(Session& session, std::string text) {
    return world.run(outcome_of(session, std::move(text)), 600s);
  }

  sim::World world;
  lsm::Tuning tuning = lsm::Tuning::tiny();

 private:
  std::vector<Node*> nodes_;
};

}  // namespace millrace::query
