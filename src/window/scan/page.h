// As many of a scan's sorted records as stay in a core's cache while all tasks run on them, and what tasks
// compute from them together.
#pragma once

#include "window/scan/buckets.h"

namespace millrace::window {

// A number for each of some combinations.
struct Coverage {
  static constexpr uint32_t kNone = UINT32_MAX;

  uint32_t operator[](uint32_t combination) const {
    return combination - first < numbers.size() ? numbers[combination - first] : kNone;
  }
  bool reaches(uint32_t least, uint32_t greatest) const {
    return greatest >= first && least < first + numbers.size();
  }
  // Makes room for these combinations, and those between.
  void extend(uint32_t least, uint32_t greatest);

  uint32_t first = 0;
  Rows numbers;  // From that combination on.
};

// It lies within one step, unless that and the next are small.
class Page {
 public:
  // Neighbouring rows of one step for which a coverage has one number.
  struct Run {
    uint32_t begin;
    uint32_t end;
    uint32_t number;
    uint32_t step;
  };

  // It takes fewer than `rows` if a step begins that would not fit.
  void turn_to(const Buckets& buckets, uint32_t first_row, size_t rows, uint32_t event_time);

  uint64_t number() const { return number_; }
  uint32_t first_row() const { return first_row_; }
  size_t size() const { return sheet.batch().rows; }
  TimeRange extent() const { return extent_; }

  // Sets `rows` and runs() to those of the covered combinations. False if there is none.
  bool select(const Coverage& coverage) {
    return coverage.reaches(reach_.min, reach_.max) && select_runs(coverage);
  }
  std::span<const Run> runs() const { return {runs_.data(), run_count_}; }

  expr::Worksheet sheet;
  // For the task that is running.
  Bitmap rows;
  Rows listed_rows;
  Rows cells;
  Rows strays;
  std::vector<expr::Tally::Stretch> stretches;

 private:
  bool select_runs(const Coverage& coverage);

  uint64_t number_ = 0;
  uint32_t first_row_ = 0;
  TimeRange extent_;
  std::vector<Run> buckets_;            // With their combinations.
  std::vector<uint16_t> combinations_;  // The same alone.
  std::ranges::min_max_result<uint16_t> reach_{};
  Bitmap reached_;
  std::vector<Run> runs_;
  size_t run_count_ = 0;
};

// Decides whether something that tasks share is computed once for a whole page, or by each for its own rows.
class PageDemand {
 public:
  // True if `compute_all` has run for this page. It may throw for rows that no task wants.
  template <class ComputeAll>
  bool is_met(const Page& page, size_t rows_per_wanted, ComputeAll compute_all) {
    if (computed_for_ == page.number()) return true;
    rows_wanted_ =
        (std::exchange(wanted_for_, page.number()) == page.number() ? rows_wanted_ : 0) + page.rows.count();
    if (has_failed_ || rows_wanted_ * rows_per_wanted < page.size()) return false;
    try {
      compute_all();
      computed_for_ = page.number();
    } catch (const Error&) {
      has_failed_ = true;
    }
    return !has_failed_;
  }

 private:
  uint64_t computed_for_ = 0;
  uint64_t wanted_for_ = 0;
  size_t rows_wanted_ = 0;
  bool has_failed_ = false;
};

// One test of the records, for all the tasks that have it.
class RowTest {
 public:
  // Unless it is one predicate as it stands, it cannot fail.
  explicit RowTest(Parity parity);

  // Removes the page's selected rows that fail it. False if none is left.
  bool narrow(Page& page);

 private:
  PageDemand demand_;
  size_t rows_per_wanted_;
  size_t passing_count_ = 0;
  Bitmap passing_;
  Parity parity_;
};

// Gives codes to the values of some keys, for all the tasks that group by those. Records with equal codes
// have equal values. Values that occur together mostly have codes that are close.
class Grouping {
 public:
  // If slots serve as codes, this is NULL's.
  static constexpr uint32_t kNull = uint32_t{1} << 31;

  explicit Grouping(std::vector<expr::Formula> keys);
  // Spares it hashing these buckets' records, if its keys allow that. Call it first, with the keys of some of
  // them, or of none.
  void use_slots(const Buckets& buckets, const Batch& sample);

  std::span<const expr::Formula> formulas() const { return formulas_; }
  // For all the rows of a sheet. Not after use_slots().
  Rows codes_in(expr::Worksheet& sheet);
  // By row of the page. Only those of `rows`, which are its selected ones, need be there.
  const uint32_t* codes_on(Page& page, RowSpan rows);
  // One key's values.
  Column decode(const expr::Formula& key, RowSpan codes);
  size_t memory_bytes() const { return table_.memory_bytes() + codes_.capacity() * sizeof(uint32_t); }

 private:
  // The result is valid until the next call.
  const uint32_t* encode(Batch keys, Rows& storage);
  template <class Slot>
  void encode_wide(const Column& key, Rows& codes);
  template <class Slot>
  Bytes decode_wide(RowSpan codes) const;

  std::vector<expr::Formula> formulas_;
  bool uses_slots_ = false;  // Of its only key, as codes. The table gives those of any other values.
  Strings strings_;
  Bytes slots_;
  expr::GroupTable table_;
  Batch keys_;
  PageDemand demand_;
  Rows codes_;
  const uint32_t* page_codes_ = nullptr;
};

}  // namespace millrace::window
