// The checker's arithmetic: hash maps of integer totals. It shares nothing with the server's.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <memory>
#include <set>

#include "grid/check/answer.h"

namespace millrace::grid {

// One more column that filters may use: the event time at which the record is first sent.
inline constexpr Col kFirstSent = kColumnCount;
// And one that a query with a reach takes for the load.
inline constexpr auto kLoadChange = static_cast<Col>(kColumnCount + 1);

// Some records of one district, by column.
using Columns = std::array<std::vector<int64_t>, kColumnCount + 2>;
// Most queries are about one district, so each has its own.
using Chunk = std::array<Columns, kDistrictCount>;

// The totals per group and stretch of time, for the queries that have the same filters and keys.
class Totals {
 public:
  // Queries with equal signatures can share one Totals.
  using Signature = std::tuple<std::vector<Filter>, std::vector<Term>, int64_t, std::set<Aggregate>, int64_t>;
  static Signature signature(const Query& query);

  explicit Totals(const Query& query);

  void add(std::span<const Chunk> chunks);
  void forget_before(int64_t time);

  // The bounds lie on the edges of the query's windows.
  bool has_records(int64_t begin, int64_t end) const;
  Answer answer(const Query& query, int64_t begin, int64_t end) const;

 private:
  struct Measure {
    int64_t count = 0;
    int64_t sum = 0;
    int32_t least = INT32_MAX;
    int32_t greatest = INT32_MIN;

    void add(int64_t value);
    void add(const Measure& other);
  };

  struct Cell {
    int64_t rows = 0;
    int64_t id_digest = 0;
    int64_t distinct = 0;  // Only for a whole window.
    Measure load;
    Measure voltage;

    // In the record's units, and for an average its sum.
    int64_t value(const Aggregate& aggregate) const;
    double result(const Aggregate& aggregate) const;
    const Measure& measure(Col column) const { return column == kLoad ? load : voltage; }
  };

  using Groups = boost::unordered_flat_map<GroupKey, Cell>;

  struct Stretch {
    Groups groups;
    boost::unordered_flat_set<std::pair<GroupKey, int64_t>> values;  // Of counted_, in each group.
  };

  Groups sum(int64_t begin, int64_t end) const;
  void select(const Columns& columns);
  void add_selected(const Columns& columns);

  std::vector<Filter> filters_;
  std::vector<Term> keys_;
  int64_t stretch_;
  Col load_;
  std::optional<Col> counted_;
  std::map<int64_t, Stretch> by_start_;
  // An aggregate with FILTER or DISTINCT is worked out as a query of its own.
  std::map<Aggregate, std::unique_ptr<Totals>> apart_;
  std::vector<uint32_t> selected_;
};

}  // namespace millrace::grid
