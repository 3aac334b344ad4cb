// The changes of Kafka subscriptions and of publications. Each throws Error if it cannot be made.
#pragma once

#include "catalog/model/change.h"

namespace millrace::catalog {

void apply_change(State& state, CreateSource create);
void apply_change(State& state, const AlterSource& alter);
void apply_change(State& state, const NoteReading& note);
void apply_change(State& state, const DropSource& drop);
void apply_change(State& state, PutPublication given);
void apply_change(State& state, const DropPublication& drop);
void apply_change(State& state, const RenewPasswords& renewal);

}  // namespace millrace::catalog
