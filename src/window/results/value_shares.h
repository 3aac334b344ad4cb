// The results of a set that is divided by value: see Spread.
//
// Each merger has all the groups, with all their states but for the counts of distinct values. It sends every
// group as HAVING would see it. The subscriber's node adds up those counts, and only then makes the rows.
#pragma once

#include "window/definition/view.h"

namespace millrace::window {

// What one merger would have given that had all the values. An error of the view's expressions makes it fail.
WindowResult added_up(const View& view, std::vector<WindowResult> shares);

}  // namespace millrace::window
