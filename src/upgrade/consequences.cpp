#include "upgrade/consequences.h"

#include <fmt/ranges.h>

#include "catalog/model/source_rules.h"
#include "window/definition/erasures.h"

namespace millrace::upgrade {

std::vector<std::string> consequences_of_finalizing(const catalog::State& state) {
  std::vector<std::string> sentences;
  if (const std::vector<std::string> totals = window::saved_totals(state); !totals.empty()) {
    sentences.push_back(fmt::format(
        "A later erasure can lower the saved totals of {}, even where their records have expired. They then "
        "lose the shares of keys that were erased earlier too. A roll-up on the table itself keeps such "
        "totals.",
        fmt::join(totals, ", ")));
  }
  if (const std::vector<std::string> names = catalog::sources_that_inferred_passes(state); !names.empty()) {
    sentences.push_back(fmt::format(
        "The Kafka subscriptions {} no longer infer the pass of the hour that comes twice in their zone. A "
        "local time in that hour is invalid, unless the producer or a transform adds its offset.",
        fmt::join(names, ", ")));
  }
  return sentences;
}

}  // namespace millrace::upgrade
