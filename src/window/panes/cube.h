// Decides which pane sets of one scan are cheaper to roll up from a single finer aggregation.
//
// Sets by store, by region and by product line each cost a pass over the records, though a table by all three
// may have only a few thousand cells. Only the data shows that, so each scan judges from a sample.
#pragma once

#include "window/panes/filler.h"

namespace millrace::window {

struct Cube {
  SharedRecipe recipe;         // As Filler::roll_up needs it.
  std::vector<size_t> served;  // Indexes of the recipes that roll up from it.
};

// Whether a recipe could roll up at all.
bool suits_cube(const Recipe& recipe);

// The cubes that would save time. `sample` is some of `records`, with the grouped columns of the recipes that
// suit.
std::vector<Cube> choose_cubes(std::span<const SharedRecipe> recipes, const Batch& sample, uint64_t records);

}  // namespace millrace::window
