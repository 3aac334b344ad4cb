// Which rule reads each offset of a Kafka subscription. See kafka/reader_passes.cpp.
#pragma once

#include "catalog/model/state.h"

namespace millrace::catalog {

inline constexpr const char* kTableZone = "table_zone";

// Some of the subscription's options, and the table's zone.
SourceDef::Rule rule_of(const SourceDef& source, const partition::TableDef& table);
uint32_t number_of(const SourceDef::Rule& rule);

// Puts down to its present rule whatever it read when no passes were kept.
void add_first_passes(SourceDef& source, const partition::TableDef& table);

// Throws if its records could get other keys while no passes are kept yet.
void check_new_rule(const State& state, const SourceDef& source, SourceDef::Rule rule);

}  // namespace millrace::catalog
