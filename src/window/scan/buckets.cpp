#include "window/scan/buckets.h"

#include <numeric>
#include <random>

#include "column/builder.h"
#include "column/kernels.h"
#include "expr/columns.h"
#include "window/scan/pair_numbers.h"

namespace millrace::window {
namespace {

using expr::Formula;

// Planning tasks takes longer than they would save on fewer.
constexpr size_t kSortedRowsMin = 2048;
// Each task pays for each bucket. Columns are chosen for the first of these sizes, and one is given up if the
// sample misled so much that combinations, or steps, are smaller than the second.
constexpr size_t kRowsPerBucket = 128;
constexpr size_t kRowsPerBucketMin = 16;
// A computed key settles only itself, so it is worth fewer buckets.
constexpr size_t kRowsPerBucketOfKey = 512;
// An expression is computed for all records only if so many sets use it, since each may want few of them.
constexpr size_t kUsersOfExpressionMin = 8;
// Each set that uses a column makes it worth sorting by so many times more values.
constexpr double kValuesPerUser = 4;
constexpr size_t kPrefetchDistance = 64;

// Something that records might be sorted by.
struct Candidate {
  Formula formula;
  size_t users = 0;
  Rows sample;  // Its values' numbers.
  double distinct = 0;
  double merit = 0;
  size_t place = 0;  // Among the batches' columns, once it is there.
};

std::vector<Candidate> candidates_for(std::span<Filler* const> fillers) {
  std::vector<Candidate> candidates;
  boost::unordered_flat_map<Formula, size_t> places;
  for (const Filler* filler : fillers) {
    for (const Formula& formula : filler->compiled_set().deciders) {
      const auto [place, is_new] = places.try_emplace(formula, candidates.size());
      if (is_new) candidates.push_back({formula});
      ++candidates[place->second].users;
    }
  }
  std::erase_if(candidates, [](const Candidate& candidate) {
    return !candidate.formula.expr().is_column() && candidate.users < kUsersOfExpressionMin;
  });
  return candidates;
}

// The chance that two of them are equal.
double likeness(RowSpan numbers) {
  Rows counts(std::ranges::max(numbers) + 1);
  double pairs = 0;
  for (const uint32_t number : numbers) pairs += 2 * counts[number]++ + 1;
  return pairs / numbers.size() / numbers.size();
}

// Records with equal slots have identical values, which is what a bucket needs. Equal values can still
// differ, as 0 and -0 do.
Column as_slots(const Column& column) {
  const size_t width = column.type.width();
  const TypeId type = width == 1   ? TypeId::kBoolean
                      : width == 4 ? TypeId::kInteger
                      : width == 8 ? TypeId::kBigint
                                   : TypeId::kUuid;
  return {{type}, column.values, column.nulls};
}

// A computed column may have an entry for each row.
Column without_repeated_strings(const Column& column) {
  if (column.strings.size() < column.size()) return column;
  ColumnBuilder builder(column.type);
  for (size_t row = 0; row < column.size(); ++row)
    column.is_null(row) ? builder.add_null() : builder.add_string(column.string(row));
  return builder.view();
}

Batch concatenated(std::span<const Batch> batches) {
  if (batches.size() == 1) return batches[0];
  BatchBuilder all(types_of(batches[0]));
  size_t rows = 0;
  for (const Batch& batch : batches) rows += batch.rows;
  all.reserve(rows);
  for (const Batch& batch : batches) all.append(batch);
  return all.view();
}

size_t slot_bytes(const Batch& batch) {
  size_t bytes = 0;
  for (const Column& column : batch.columns) bytes += column.values.size() + column.nulls.size();
  return bytes;
}

// Some rows of one column.
Column taken_from(std::span<const Batch> chunks, size_t place, RowSpan rows) {
  Column taken = chunks[0].columns[place];
  const size_t width = taken.type.width();
  Buffer values;
  Buffer nulls;
  for (const uint32_t row : rows) {
    const Column& column = chunks[row / chunks[0].rows].columns[place];
    values.append(column.values.view().substr(row % chunks[0].rows * width, width));
    nulls.put(column.is_null(row % chunks[0].rows));
  }
  taken.values = values.share();
  taken.nulls = nulls.view().contains('\1') ? nulls.share() : Bytes();
  return taken;
}

class Sorter {
 public:
  Sorter(std::vector<Batch> batches, Buckets& buckets) : batches_(std::move(batches)), buckets_(buckets) {
    for (const Batch& batch : batches_) rows_ += batch.rows;
  }

  void sort(uint32_t event_time, std::span<Filler* const> fillers) {
    std::vector<Filler*> sharers;
    bool are_times_used = false;
    for (Filler* filler : fillers) {
      const CompiledPaneSet& set = filler->compiled_set();
      if (set.can_share_tasks) sharers.push_back(filler);
      are_times_used |= !set.can_share_tasks || std::ranges::binary_search(set.columns, event_time);
    }
    if (rows_ < kSortedRowsMin || sharers.empty() || !find_steps(event_time, sharers)) {
      buckets_ = Buckets::unsorted(concatenated(batches_), buckets_.columns, buckets_.extent);
      return;
    }
    if (!are_times_used) {
      for (Batch& batch : batches_) batch.columns.erase(batch.columns.begin() + place_of(event_time));
      std::erase(buckets_.columns, event_time);
    }
    for (size_t place = 0; place < buckets_.columns.size(); ++place) unite_strings(place);
    std::vector<Candidate> chosen = choose(candidates_for(sharers));
    while (!find_combinations(chosen)) chosen.pop_back();
    buckets_.sorted_by.erase(buckets_.sorted_by.begin() + std::ssize(chosen), buckets_.sorted_by.end());
    lay_out();
    for (size_t row = 0; row < rows_; row += Buckets::kChunkRows)
      buckets_.chunks.push_back(
          {std::vector<Column>(batches_[0].columns.size()), std::min(Buckets::kChunkRows, rows_ - row)});
    for (size_t place = 0; const Column& first : auto(batches_[0].columns)) {
      Column& own = buckets_.values.emplace_back(Column{.type = first.type, .strings = first.strings});
      if (const size_t key = std::ranges::find(key_places_, place) - key_places_.begin();
          key < key_places_.size()) {
        own.values = keys_.columns[key].values;
        own.nulls = keys_.columns[key].nulls;
        for (Batch& batch : batches_) batch.columns[place] = {};
      }
      ++place;
    }
    for (size_t place = 0; place < buckets_.values.size(); ++place) {
      if (const Column& own = buckets_.values[place]; own.values.empty())
        with_slot_type(own.type.layout(), [&]<class Slot>(Slot) { scatter<Slot>(place); });
    }
  }

 private:
  size_t place_of(uint32_t column) const {
    return std::ranges::find(buckets_.columns, column) - buckets_.columns.begin();
  }

  // Nothing if that fails, or takes long.
  std::optional<Column> try_computing(const Formula& formula, const Batch& batch) {
    buckets_.turn_to(batch, sheet_);
    return try_computing(formula);
  }

  std::optional<Column> try_computing(const Formula& formula) {
    try {
      return within_units(shared_units_for(sheet_.batch().rows), [&] { return sheet_.evaluate(formula); });
    } catch (const Error&) {
      return {};
    }
  }

  // False if it cannot be.
  bool put_in_batches(Candidate& candidate) {
    const Formula& formula = candidate.formula;
    candidate.place =
        formula.expr().is_column() ? place_of(formula.expr().index) : batches_[0].columns.size();
    if (formula.expr().is_column()) return true;
    std::vector<Column> columns;
    for (const Batch& batch : batches_) {
      std::optional<Column> values = try_computing(formula, batch);
      if (!values || values->memory_bytes() > batch.memory_bytes()) return false;
      columns.push_back(without_repeated_strings(*values));
    }
    for (size_t i = 0; i < columns.size(); ++i) batches_[i].columns.push_back(std::move(columns[i]));
    buckets_.computed.push_back(formula);
    unite_strings(candidate.place);
    return true;
  }

  // False if there are too many.
  bool find_steps(uint32_t event_time, std::span<Filler* const> fillers) {
    Timeline timeline([fillers](Timestamp time) {
      TimeRange step;
      for (Filler* filler : fillers) step = intersection(step, filler->stretch_at(time));
      return step;
    });
    for (const Batch& batch : batches_) {
      uint32_t* steps = steps_.emplace_back(batch.rows).data();
      // Each new step costs every filler a look at its windows.
      for (auto times = batch.columns[place_of(event_time)].as<int64_t>(); !times.empty();) {
        const size_t count = std::min(times.size(), Buckets::kStepsMax / 2);
        timeline.find_numbers(times.first(count), std::exchange(steps, steps + count));
        if (timeline.size() > std::min(Buckets::kStepsMax, rows_ / kRowsPerBucketMin)) return false;
        times = times.subspan(count);
      }
    }
    steps_in_order_ = expr::all_rows(timeline.size());
    std::ranges::sort(steps_in_order_, {}, [&](uint32_t step) { return timeline[step]; });
    for (const uint32_t step : steps_in_order_) buckets_.steps.push_back(timeline[step]);
    buckets_.extent =
        intersection(buckets_.extent, {buckets_.steps.front().begin, buckets_.steps.back().end});
    return true;
  }

  // Gives all batches one dictionary for this column.
  void unite_strings(size_t place) {
    if (batches_[0].columns[place].type.layout() != Layout::kString) return;
    ColumnBuilder builder(batches_[0].columns[place].type);
    for (Batch& batch : batches_) {
      builder.append(batch.columns[place], 0, batch.rows);
      if (const Bytes codes = builder.borrow().values; codes.view() != batch.columns[place].values.view())
        batch.columns[place].values = Bytes::copy_of(codes.view());
      batch.columns[place].strings = {};
      builder.truncate(0);
    }
    for (const Strings all = builder.view().strings; Batch& batch : batches_)
      batch.columns[place].strings = all;
  }

  // Their steps are added to `steps`.
  Batch records_at(RowSpan sample, Rows& steps) const {
    std::vector<Batch> parts;
    for (size_t first = 0; const Batch& batch : batches_) {
      Rows rows;
      for (; !sample.empty() && sample[0] < first + batch.rows; sample = sample.subspan(1))
        rows.push_back(sample[0] - first);
      for (const uint32_t row : rows) steps.push_back(steps_[parts.size()][row]);
      parts.push_back(batch.take(rows));
      first += batch.rows;
    }
    return concatenated(parts);
  }

  // Those that serve the most sets for how finely they cut the records, the best first.
  std::vector<Candidate> choose(std::vector<Candidate> candidates) {
    const Rows sample = sample_of(rows_, std::max(rows_ / kRowsPerBucket, kSortedRowsMin / 8));
    Rows buckets;
    buckets_.turn_to(records_at(sample, buckets), sheet_);
    for (Candidate& candidate : candidates) {
      const std::optional<Column> values = try_computing(candidate.formula);
      if (!values) continue;
      const Column slots =
          as_slots(candidate.formula.expr().is_column() ? *values : without_repeated_strings(*values));
      expr::GroupTable({slots.type}).assign({{slots}, sample.size()}, candidate.sample);
      candidate.distinct = estimate_distinct(candidate.sample, rows_);
      candidate.merit = candidate.users / std::log(1 + candidate.distinct / likeness(candidate.sample));
    }
    std::ranges::sort(candidates, std::greater(), &Candidate::merit);
    std::vector<Candidate> chosen;
    Rows finer(sample.size());
    PairNumbers pairs;
    for (Candidate& candidate : candidates) {
      if (candidate.sample.empty() || std::pow(kValuesPerUser, candidate.users) < candidate.distinct ||
          buckets_.settles(candidate.formula))
        continue;
      pairs.reset(4 * sample.size());
      pairs.find_numbers(sample.size(), finer.data(),
                         [&](size_t i) { return PairNumbers::Pair{buckets[i], candidate.sample[i]}; });
      const bool is_leaf =
          candidate.formula.leaves().size() == 1 && candidate.formula.leaves()[0] == candidate.formula;
      if (estimate_distinct(finer, rows_) * (is_leaf ? kRowsPerBucket : kRowsPerBucketOfKey) > rows_ ||
          !put_in_batches(candidate))
        continue;
      std::swap(buckets, finer);
      buckets_.sorted_by.push_back(candidate.formula);
      chosen.push_back(std::move(candidate));
    }
    return chosen;
  }

  // False if there are too many.
  bool find_combinations(std::vector<Candidate> chosen) {
    // The one with most values has the narrowest sets, which then find their records together.
    std::ranges::sort(chosen, std::greater(), &Candidate::distinct);
    key_places_.clear();
    for (const Candidate& key : chosen) key_places_.push_back(key.place);
    const auto keys_of = [&](const Batch& batch) {
      Batch keys{.rows = batch.rows};
      for (const uint32_t place : key_places_) keys.columns.push_back(as_slots(batch.columns[place]));
      return keys;
    };
    const size_t limit =
        std::min({Buckets::kCombinationsMax, rows_ / kRowsPerBucketMin, 2 * rows_ / steps_in_order_.size()});
    expr::GroupTable table(types_of(keys_of(batches_[0])));
    combinations_.clear();
    for (const Batch& batch : batches_) {
      combinations_.emplace_back().reserve(batch.rows + kPrefetchDistance);
      table.assign(keys_of(batch), combinations_.back());
      if (table.size() > limit) return false;
    }
    std::vector<SortKey> order(chosen.size());
    for (uint32_t i = 0; i < chosen.size(); ++i) order[i] = {i};
    combinations_in_order_ = chosen.empty() ? Rows{0} : sorted_rows(table.keys(), order);
    keys_ = table.keys().take(combinations_in_order_);
    return true;
  }

  // A counting sort.
  void lay_out() {
    const uint32_t step_count = steps_in_order_.size();
    const uint32_t combination_count = combinations_in_order_.size();
    targets_ = std::move(combinations_);
    Rows next(size_t{combination_count} * step_count);
    for (size_t batch = 0; const Rows& steps : std::exchange(steps_, {})) {
      uint32_t* target = targets_[batch++].data();
      for (uint32_t* const counts = next.data(); const uint32_t step : steps)
        ++counts[*target++ += step * combination_count];
    }
    buckets_.combinations.resize(combinations_in_order_.size());
    uint32_t row = 0;
    for (uint32_t step = 0; step < step_count; ++step) {
      for (uint32_t i = 0; i < combinations_in_order_.size(); ++i) {
        uint32_t& count =
            next[steps_in_order_[step] * combinations_in_order_.size() + combinations_in_order_[i]];
        if (count == 0) continue;
        buckets_.combinations[i] = {buckets_.combinations[i].size + count, row};
        row += std::exchange(count, row);
        buckets_.list.push_back({row, static_cast<uint16_t>(step), static_cast<uint16_t>(i)});
      }
    }
    for (Rows& targets : targets_) {
      for (uint32_t& target : targets) target = next[target]++;
      targets.resize(targets.size() + kPrefetchDistance);
    }
  }

  // Moves one column from the batches to the chunks.
  template <class Slot>
  void scatter(size_t place) {
    constexpr size_t kRows = Buckets::kChunkRows;
    std::vector<Batch>& chunks = buckets_.chunks;
    std::vector<Slot*> slots;
    std::vector<char*> nulls(chunks.size());
    for (Batch& chunk : chunks) {
      Buffer values;
      slots.push_back(values.extend<Slot>(chunk.rows));
      chunk.columns[place] = buckets_.values[place];
      chunk.columns[place].values = values.share();
    }
    for (size_t batch = 0; batch < batches_.size(); ++batch) {
      const Column column = std::exchange(batches_[batch].columns[place], {});
      const std::span<const Slot> from = column.as<Slot>();
      const uint32_t* const to = targets_[batch].data();
      const auto slot_at = [firsts = slots.data()](uint32_t row) {
        return firsts[row / kRows] + row % kRows;
      };
#pragma unroll 4
      for (size_t row = 0; row < from.size(); ++row) {
        __builtin_prefetch(slot_at(to[row + kPrefetchDistance]), 1);
        *slot_at(to[row]) = from[row];
      }
      for (const uint32_t row : flagged_rows(column.nulls)) {
        const size_t chunk = to[row] / kRows;
        if (nulls[chunk] == nullptr) {
          Buffer flags;
          nulls[chunk] = flags.extend(chunks[chunk].rows);
          std::fill_n(nulls[chunk], flags.size(), 0);
          chunks[chunk].columns[place].nulls = flags.share();
        }
        nulls[chunk][to[row] % kRows] = 1;
      }
    }
  }

  std::vector<Batch> batches_;
  Buckets& buckets_;
  size_t rows_ = 0;
  // By batch and record, numbered as they first appear.
  std::vector<Rows> steps_;
  std::vector<Rows> combinations_;
  std::vector<Rows> targets_;  // Likewise, the row that each goes to.
  Rows steps_in_order_;
  Rows combinations_in_order_;
  Batch keys_;  // Of those, as slots.
  Rows key_places_;
  expr::Worksheet sheet_;
};

}  // namespace

Buckets Buckets::unsorted(Batch records, std::vector<uint32_t> columns, TimeRange extent) {
  const auto rows = static_cast<uint32_t>(records.rows);
  std::vector<Column> values;
  values.reserve(records.columns.size());
  for (const Column& column : records.columns)
    values.push_back({.type = column.type, .strings = column.strings});
  return {.columns = std::move(columns),
          .values = std::move(values),
          .chunks = {std::move(records)},
          .extent = extent,
          .combinations = {{rows}},
          .list = {{rows}}};
}

Buckets Buckets::sorted(std::vector<Batch> batches, std::vector<uint32_t> columns, TimeRange extent,
                        uint32_t event_time, std::span<Filler* const> fillers) {
  Buckets buckets{.columns = std::move(columns), .extent = extent};
  Sorter(std::move(batches), buckets).sort(event_time, fillers);
  return buckets;
}

bool Buckets::settles(const Formula& formula) const {
  return std::ranges::count(sorted_by, formula) > 0 ||
         std::ranges::all_of(formula.leaves(),
                             [&](const Formula& leaf) { return std::ranges::count(sorted_by, leaf) > 0; });
}

const Column* Buckets::column_of(const Formula& formula) const {
  const size_t place = formula.expr().is_column()
                           ? std::ranges::find(columns, formula.expr().index) - columns.begin()
                           : std::ranges::find(computed, formula) - computed.begin() + columns.size();
  return place < values.size() ? &values[place] : nullptr;
}

Batch Buckets::records_at(RowSpan rows, RowSpan their_combinations) const {
  Batch records{.rows = rows.size()};
  for (size_t place = 0; const Column& own : values) {
    records.columns.push_back(own.values.empty() ? taken_from(chunks, place, rows)
                                                 : own.take(their_combinations));
    ++place;
  }
  return records;
}

Batch Buckets::records_from(uint32_t first_row, RowSpan their_combinations) const {
  Batch records{.rows = their_combinations.size()};
  records.columns.reserve(values.size());
  const Batch& chunk = chunks[first_row / chunks[0].rows];
  const size_t first = first_row % chunks[0].rows;
  for (size_t place = 0; const Column& own : values) {
    records.columns.push_back(own.values.empty() ? chunk.columns[place].slice(first, first + records.rows)
                                                 : own.take(their_combinations));
    ++place;
  }
  return records;
}

void Buckets::turn_to(Batch records, expr::Worksheet& sheet, Batch placed) const {
  if (!columns.empty() && placed.columns.size() <= columns.back()) placed.columns.resize(columns.back() + 1);
  placed.rows = records.rows;
  for (size_t i = 0; i < columns.size(); ++i) placed.columns[columns[i]] = std::move(records.columns[i]);
  sheet.turn_to(std::move(placed));
  for (size_t i = 0; i < computed.size(); ++i)
    sheet.provide(computed[i], std::move(records.columns[columns.size() + i]));
}

size_t Buckets::memory_bytes() const {
  size_t bytes = list.size() * sizeof(Bucket);
  for (const Column& column : values) bytes += column.memory_bytes();
  return bytes + (chunks.size() - 1) * slot_bytes(chunks[0]) + slot_bytes(chunks.back());
}

// Even gaps would show fewer repeats in sorted records than chance does.
Rows sample_of(size_t rows, size_t count) {
  std::minstd_rand random(rows);  // NOLINT(bugprone-random-generator-seed): simulations must repeat.
  std::geometric_distribution<uint32_t> gap(static_cast<double>(count) / rows);
  Rows sample;
  for (size_t row = gap(random) % rows; row < rows; row += 1 + gap(random)) sample.push_back(row);
  return sample;
}

// By Chao's estimator, which judges the values that a sample lacks by those that it has once and twice.
double estimate_distinct(RowSpan sample, size_t rows) {
  Rows counts(std::ranges::max(sample) + 1);
  for (const uint32_t number : sample) ++counts[number];
  const auto with = [&](uint32_t count) { return static_cast<double>(std::ranges::count(counts, count)); };
  const double unseen = with(1) * (with(1) - 1) / (2 * with(2) + 2);
  return std::min<double>(counts.size() - with(0) + unseen, rows);
}

}  // namespace millrace::window
