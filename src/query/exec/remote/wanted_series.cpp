#include "query/exec/remote/wanted_series.h"

#include "column/kernels.h"
#include "expr/evaluator.h"
#include "expr/rewrite.h"
#include "lsm/rows/hash_sieve.h"
#include "partition/table/dimension_index.h"
#include "query/exec/core/stage.h"

namespace millrace::query {
namespace {

// Testing this many of a dimension's rows takes about as long as the lookups for one record.
constexpr size_t kRowsPerRecord = 4;
constexpr size_t kTestedTogether = 4096;
// A set is given up if it has more than one series in so many.
constexpr size_t kSeriesPerWantedMin = 4;

std::vector<uint64_t> hashes_of(const Batch& rows, RowSpan columns) {
  std::vector<uint64_t> hashes(rows.rows);
  for (const uint32_t column : columns) mix_hashes(rows.columns[column], hashes);
  return hashes;
}

lsm::HashSieve sieve_for_rows(size_t rows) { return lsm::HashSieve(rows / 8 + 1); }

// A lookup, and the conditions that use only its columns.
struct Joined {
  const Lookup* lookup;
  std::optional<size_t> parent;  // The lookup that gives its keys, or else the scan does.
  Rows keys;                     // Among the columns of that.
  std::vector<Expr> terms;
};

// Follows columns through a fragment's first operators.
class JoinFinder {
 public:
  JoinFinder(const Fragment& fragment, uint32_t event_time) {
    for (uint32_t place = 0; place < fragment.scan_types.size(); ++place) {
      origins_.emplace_back(Origin{std::nullopt, place});
      if (fragment.scan.columns[place] == event_time) time_place_ = place;
    }
    for (const Op& op : fragment.ops) {
      if (!std::visit([this](const auto& each) { return this->follow(each); }, op)) break;
    }
  }

  std::vector<Joined> joins;

 private:
  struct Origin {
    std::optional<size_t> join;
    uint32_t column;
  };

  static bool follow(const auto& /*other*/) { return false; }

  bool follow(const Project& project) {
    std::vector<std::optional<Origin>> origins;
    origins.reserve(project.values.size());
    for (const Expr& value : project.values)
      origins.push_back(value.is_column() ? origins_[value.index] : std::nullopt);
    origins_ = std::move(origins);
    return true;
  }

  bool follow(const Lookup& lookup) {
    Rows keys;
    for (const Expr& key : lookup.keys) {
      if (key.is_column()) keys.push_back(key.index);
    }
    const bool is_followed = keys.size() == lookup.keys.size() && have_one_source(keys);
    for (uint32_t column = 0; column < lookup.types.size(); ++column)
      origins_.push_back(is_followed ? std::optional(Origin{joins.size(), column}) : std::nullopt);
    if (!is_followed) return true;
    joins.push_back({&lookup, origins_[keys.front()]->join});
    for (const uint32_t key : keys) joins.back().keys.push_back(origins_[key]->column);
    return true;
  }

  bool follow(const Filter& filter) {
    for (const Expr& term : expr::conjuncts(filter.condition)) {
      const std::set<uint32_t> used = expr::columns_used(term);
      const Origin* origin = have_one_source(used) ? &*origins_[*used.begin()] : nullptr;
      // Few records may be left to look up.
      if (joins.empty() && (!origin || used.size() > 1 || origin->column != time_place_)) return false;
      if (!origin || !origin->join || expr::can_fail(term)) continue;
      joins[*origin->join].terms.push_back(
          expr::remap_columns(term, [this](uint32_t column) { return origins_[column]->column; }));
    }
    return true;
  }

  bool have_one_source(const auto& columns) const {
    return !columns.empty() && std::ranges::all_of(columns, [&](uint32_t column) {
      return origins_[column] && origins_[column]->join == origins_[*columns.begin()]->join;
    });
  }

  std::vector<std::optional<Origin>> origins_;
  std::optional<uint32_t> time_place_;
};

}  // namespace

// Says which rows of a lookup's dimension may pass the filters.
struct WantedSeries::Test {
  // Nothing if a record may pass without any row of that dimension.
  static std::optional<Test> of(std::span<const Joined> joins, size_t number) {
    const Joined& joined = joins[number];
    Test test{joined.lookup, joined.keys, expr::Evaluator(expr::conjunction(joined.terms))};
    for (size_t next = number + 1; next < joins.size(); ++next) {
      if (joins[next].parent != number || !joins[next].lookup->held) continue;
      if (std::optional<Test> found = of(joins, next)) test.further.push_back(std::move(*found));
    }
    Batch no_row{.rows = 1};
    for (const Type type : joined.lookup->types) no_row.columns.push_back(Column::all_null(type, 1));
    if (test.further.empty() && !test.condition.filter(no_row).empty()) return std::nullopt;
    return test;
  }

  // `rows` has the lookup's columns.
  Rows apply(const Batch& rows) const {
    std::optional<Rows> kept;
    for (const Test& test : further) {
      Rows passed = test.held_series().sift<uint64_t>(hashes_of(rows, test.keys));
      if (kept) std::erase_if(passed, [&](uint32_t row) { return !std::ranges::binary_search(*kept, row); });
      kept = std::move(passed);
    }
    return condition.filter(rows, kept);
  }

  const lsm::HashSieve& held_series() const {
    std::call_once(held->once, [this] {
      const Batch& rows = lookup->held->rows;
      const Batch wanted =
          rows.take(apply(lsm::project(rows, row_range(keys.size() + 1, rows.columns.size()))));
      held->series = sieve_for_rows(8 * rows.rows);
      for (const uint64_t hash : hashes_of(wanted, row_range(0, keys.size()))) held->series.add(hash);
    });
    return held->series;
  }

  size_t rows_held() const {
    size_t rows = lookup->held ? lookup->held->rows.rows : 0;
    for (const Test& test : further) rows += test.rows_held();
    return rows;
  }

  struct Held {
    std::once_flag once;
    lsm::HashSieve series;
  };

  const Lookup* lookup;
  Rows keys;
  expr::Evaluator condition;
  std::vector<Test> further;  // Of the small dimensions that are joined on its columns.
  std::unique_ptr<Held> held = std::make_unique<Held>();
};

// For one test in one partition.
struct WantedSeries::Search {
  enum class Stage : uint8_t { kSearching, kDone, kGivenUp };

  // Only while it is searching.
  void advance(const Test& test, const partition::DimensionIndex& index, size_t records) {
    rows_earned += records * kRowsPerRecord;
    if (rows_earned < test.rows_held()) return;
    std::vector<partition::DimensionColumn> columns;
    columns.reserve(test.lookup->columns.size() + test.keys.size());
    for (size_t i = 0; i < test.lookup->columns.size(); ++i)
      columns.push_back({test.lookup->columns[i], test.lookup->types[i]});
    const Rows keys = row_range(columns.size(), columns.size() + test.keys.size());
    for (size_t i = 0; i < keys.size(); ++i) columns.push_back({index.key()[i], test.lookup->keys[i].type});

    if (place == 0) series = sieve_for_rows(index.places());
    for (const size_t end = std::min(index.places(), place + records * kRowsPerRecord); place < end;) {
      const Batch rows = index.rows_from(place, kTestedTogether, columns);
      const Batch wanted = lsm::project(rows, keys).take(test.apply(rows));
      for (const uint64_t hash : hashes_of(wanted, row_range(0, keys.size()))) series.add(hash);
      rows_wanted += wanted.rows;
      // The first rows are a fair sample, since they are in order of hash.
      if (rows_wanted * kSeriesPerWantedMin > place) return stage.store(Stage::kGivenUp);
    }
    if (place == index.places()) stage = Stage::kDone;
  }

  std::mutex mutex;
  std::atomic<Stage> stage = Stage::kSearching;
  size_t rows_earned = 0;
  size_t place = 0;
  size_t rows_wanted = 0;
  lsm::HashSieve series;
};

WantedSeries::WantedSeries(const Fragment& fragment, uint32_t event_time) {
  const std::vector<Joined> joins = JoinFinder(fragment, event_time).joins;
  for (size_t number = 0; number < joins.size(); ++number) {
    if (joins[number].parent || joins[number].lookup->held) continue;
    if (std::optional<Test> test = Test::of(joins, number)) tests_.push_back(std::move(*test));
  }
}

WantedSeries::~WantedSeries() = default;

WantedSeries::Search& WantedSeries::search_for(partition::PartitionId partition, size_t test) {
  const std::scoped_lock lock(mutex_);
  std::unique_ptr<Search>& search = searches_[{partition, test}];
  if (!search) search = std::make_unique<Search>();
  return *search;
}

Batch WantedSeries::thin_out(Batch records, partition::PartitionId partition,
                             const partition::Dimensions& dimensions) {
  for (size_t number = 0; number < tests_.size(); ++number) {
    const Test& test = tests_[number];
    const auto* index =
        dynamic_cast<const partition::DimensionIndex*>(&dimensions.at(test.lookup->dimension));
    if (index == nullptr) continue;
    Search& search = search_for(partition, number);
    if (const std::unique_lock lock(search.mutex, std::try_to_lock);
        lock && search.stage == Search::Stage::kSearching)
      search.advance(test, *index, records.rows);
    if (search.stage == Search::Stage::kDone)
      records = records.take(search.series.sift<uint64_t>(hashes_of(records, test.keys)));
  }
  return records;
}

}  // namespace millrace::query
