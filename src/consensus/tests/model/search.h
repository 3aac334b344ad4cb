// The ways of looking for a history that fails.
#pragma once

#include <string>

#include "consensus/tests/model/model.h"

namespace millrace::consensus::model {

struct Verdict {
  uint64_t explored = 0;  // States, or walks.
  std::string failure;    // Empty if there is none.
  std::string story;      // The steps that lead to it, one a line.
};

// Visits every state within the bounds. States are told apart by a 64-bit hash, after renaming the nodes.
Verdict search(const Model& model);

// Takes random walks, which reach far deeper. They are the same every time.
Verdict walk(const Model& model, uint64_t walks);

// Takes those of the steps that are allowed. If they fail, it leaves out all that it can.
Verdict replay(const Model& model, Trace trace);

}  // namespace millrace::consensus::model
