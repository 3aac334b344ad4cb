// Finds the class of each record.
#pragma once

#include "expr/worksheet.h"
#include "window/sharing/classes.h"

namespace millrace::window {

// Immutable, and safe on any thread.
class Classifier {
 public:
  explicit Classifier(const Classes& classes);

  // Terms that every wanted record satisfies, and that are quicker to test than a class is to find.
  const Terms& screen() const { return screen_; }

  // Narrows `rows` (all of them if empty) to the wanted ones, and returns the class of each of those.
  Column classify(expr::Worksheet& sheet, std::optional<Rows>& rows) const;

 private:
  // Where a dimension's digit changes: at a constant, or just above it.
  struct Step {
    uint32_t constant;
    bool is_above;
    uint32_t rise;  // Modulo 2^32.
  };

  struct Search {
    expr::Formula operand;
    Column constants;
    std::vector<uint32_t> digits;  // By place: the code times its weight in the table's index.
    std::vector<Step> steps;
    // If there are many steps, and the constants are integers close together: digits by value, from just
    // below the least to just above the greatest.
    std::vector<uint32_t> digits_by_value;
  };

  static Search search_for(const Dimension& dimension, std::vector<uint32_t> digits);
  static void add_string_digits(const Search& search, const Column& values, std::span<uint32_t> sums);
  template <class T>
  static void add_steps(const Search& search, const Column& values, std::span<uint32_t> sums);
  static void add_digits(const Search& search, const Column& values, std::span<uint32_t> sums);

  std::vector<Search> searches_;
  std::vector<int32_t> table_;  // Empty if there is one dimension, whose digits are then the classes.
  Terms screen_;
};

}  // namespace millrace::window
