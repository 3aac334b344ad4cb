// What CREATE TABLE and ALTER TABLE ask of a dimension.
#pragma once

#include "catalog/model/change.h"

namespace millrace::query {

// Throws if the option is one of those that only tables with an event time have.
void check_dimension_option(std::string_view name);

// `table` has its columns, key, options and valid_from. `facts` is what it is colocated with, or null.
catalog::CreateTable define_dimension(partition::TableDef table, const partition::TableDef* facts);

}  // namespace millrace::query
