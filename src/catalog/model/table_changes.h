// The changes of stream tables, dimensions and reference tables. Each throws Error if it cannot be made.
#pragma once

#include "catalog/model/change.h"

namespace millrace::catalog {

void apply_change(State& state, CreateTable create);
void apply_change(State& state, AlterTable alter);
void apply_change(State& state, const ExpectOpenFields& expected);
void apply_change(State& state, CreateReferenceTable create);
void apply_change(State& state, ReplaceReferenceTable replace);
void apply_change(State& state, const DropTable& drop);
void apply_change(State& state, const RenameRelation& rename);

}  // namespace millrace::catalog
