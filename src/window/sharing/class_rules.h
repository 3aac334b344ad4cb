// A pane set's classes as tests, for records whose place in some of the dimensions is known beforehand.
//
// Few classes are then left to tell apart, so a few bitmaps do it, which other sets may want too.
#pragma once

#include "expr/worksheet.h"
#include "window/sharing/classes.h"

namespace millrace::window {

// Chooses some of a dimension's values: those for which an odd number of the predicates hold, or else an even
// one. For example, `x >= 3` and `x > 7` choose BETWEEN 3 AND 7.
struct Parity {
  std::vector<expr::Predicate> predicates;
  bool is_odd = true;

  bool operator==(const Parity&) const = default;
  friend size_t hash_value(const Parity& parity) {
    return boost::hash_value(parity.predicates) + parity.is_odd;
  }
};

// Sets `rows` to those that it chooses.
void choose(expr::Worksheet& sheet, const Parity& parity, Bitmap& rows);

struct ClassRules {
  struct Rule {
    uint32_t test;
    uint32_t class_id;  // Of the records that pass it.
  };

  // Nothing if a Classifier would be quicker.
  static std::optional<ClassRules> of(const Classes& classes, const std::vector<bool>& is_known);

  // Made of the known dimensions. Records of one of these classes have the same rules.
  Classes cases;
  std::vector<std::vector<Rule>> rules;  // By case. No record passes two of one case.
  std::vector<std::vector<Parity>> tests;
};

}  // namespace millrace::window
