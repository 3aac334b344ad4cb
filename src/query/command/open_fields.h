// Keeps ALTER TABLE from taking away the open fields that views read.
#pragma once

#include "query/command/transaction_state.h"

namespace millrace::query {

// Throws if a view reads a field that new records put in the open column `before`, and would not put there
// `after`. Returns AlterTable::views_checked.
Task<std::optional<std::set<std::string>>> check_open_fields(Engine& engine, CatalogPtr state,
                                                             partition::TablePtr before,
                                                             partition::TablePtr after);

// Adds the steps by which a view's definition fails if its tables have lost open fields since `state`.
void expect_open_fields(const catalog::State& state, const catalog::ViewDef& view,
                        std::vector<catalog::Step>& steps);
void expect_open_fields(const catalog::State& state, const catalog::PlainView& view,
                        std::vector<catalog::Step>& steps);

}  // namespace millrace::query
