// A scan's expressions see one row of inputs: some stored columns, and the attributes that its sets use.
//
// Stored columns have the even numbers, so that a table can gain some while its sets run. An attribute has
// the same odd number in all of a table's sets, so that they can share tasks.
#pragma once

#include "window/definition/attribute.h"
#include "window/sharing/pane_set.h"

namespace millrace::window {

constexpr uint32_t input_of_column(uint32_t column) { return 2 * column; }
constexpr bool is_stored_input(uint32_t input) { return input % 2 == 0; }
constexpr uint32_t column_of_input(uint32_t input) { return input / 2; }

// By their numbers, each of which is taken for as long as its attribute is held. They use the table's own
// numbers for its columns.
using NumberedAttributes = std::map<uint32_t, std::shared_ptr<const expr::Expr>>;

// The set with inputs in place of its columns and attributes. Adds the latter to `attributes`.
PaneSetDef over_inputs(PaneSetDef def, NumberedAttributes& attributes);
// And back.
PaneSetDef over_table(PaneSetDef def, const NumberedAttributes& attributes);

}  // namespace millrace::window
