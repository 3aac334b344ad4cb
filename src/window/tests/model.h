// Records, views over them, and their results worked out in the plainest way.
#pragma once

#include <functional>
#include <map>

#include "catalog/model/state.h"
#include "sim_runtime/random.h"
#include "window/definition/event.h"
#include "window/definition/plan.h"

namespace millrace::window {

struct Record {
  int64_t meter = 0;
  Timestamp time;
  int32_t district = 0;
  std::optional<std::string> tariff;
  std::optional<int64_t> load;
  double voltage = 0;
};

partition::TableDef readings_table();
Batch batch_of(std::span<const Record> records);
Record random_record(sim::Random& random, Timestamp time);

// The table's columns, and the window's bounds.
expr::Expr col(std::string_view name);
expr::Expr compare(std::string_view column, std::string_view relation, std::string_view value);

// Each row as text, in order.
using Lines = std::vector<std::string>;
Lines lines_of(const Batch& rows);

// SELECT keys, count(*), sum(load), max(load) ... WHERE terms GROUP BY keys HAVING count(*) % 3 <> skipped.
struct ModelView {
  struct Term {
    expr::Expr expr;
    std::function<bool(const Record&, TimeRange window)> holds;
  };

  // By the greatest count(*).
  struct Best {
    uint64_t count;
    Top::Ties ties;
  };

  catalog::ViewDef def(std::string name, partition::TableId table) const;
  ViewPlan plan() const;
  // By end, for the windows that have rows.
  std::map<Timestamp, Lines> results(std::span<const Record> records, TimeRange ends) const;

  WindowSpec window;
  std::vector<Term> terms;
  std::vector<std::string> keys;  // Of meter, district and tariff.
  std::optional<int> skipped;
  std::optional<Best> top;
  std::optional<Duration> restate_within;
};

ModelView random_view(sim::Random& random);

}  // namespace millrace::window
