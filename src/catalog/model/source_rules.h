// Which rule reads each offset of a Kafka subscription. A rule changes only while the subscription is
// disabled and every pass is closed, so no message is left that the old rule may or may not have saved. See
// also kafka/reader_passes.cpp.
#pragma once

#include "catalog/model/change.h"

namespace millrace::catalog {

inline constexpr const char* kTableZone = "table_zone";
// Marks a stored rule by which 0.5.1 may have read, and so inferred the pass of a repeated hour. It does not
// count in the rule's number.
inline constexpr const char* kMayHaveInferred = "may_have_inferred";

// Some of the subscription's options, and the table's zone.
SourceDef::Rule rule_of(const SourceDef& source, const partition::TableDef& table);
uint32_t number_of(const SourceDef::Rule& rule);

bool is_enabled(const SourceDef& source);
uint32_t reader_count(const SourceDef& source, const partition::TableDef& table);
// The option group.id, if it has that. A dropped subscription keeps no other.
std::map<std::string, std::string> group_option(const SourceDef& source);
// The dropped subscription whose offsets and passes a new one takes over. Null if there is none.
std::shared_ptr<const SourceDef> forerunner_of(const State& state, const SourceDef& created);

// Puts down to its present rule whatever it read when no passes were kept.
void add_first_passes(SourceDef& source, const partition::TableDef& table);
// For a subscription from before layout 8. See kMayHaveInferred.
void mark_old_rules(SourceDef& source);
// Opens the next pass of every partition, if the subscription is enabled or has an unfinished reading.
void begin_reading(const State& state, SourceDef& source, SourceDef::Terms terms);
// Whether a reader has yet to close a pass of this subscription, which is disabled.
bool is_finishing(const SourceDef& source);

// A statement that changes an enabled subscription pauses it first, which is to disable it with this option
// set to "true". Any node resumes one that has been paused for kPauseMax, since the statement's may have
// died.
inline constexpr const char* kPaused = "paused";
inline constexpr Duration kPauseMax = 30s;
bool is_paused(const SourceDef& source);
AlterSource pausing(const std::string& name);
AlterSource resuming(const std::string& name);
// Neither of those two overrides a user's ENABLE or DISABLE that has come in between.
void set_options(const State& state, SourceDef& source, std::map<std::string, std::string> options);

// Whether a change gives a subscription another rule or other readers, and so needs its passes closed.
bool changes_reading(const State& state, const SourceDef& source, const SourceDef& altered);
std::vector<std::string> sources_changed_by(const State& state, const partition::TableDef& altered);

// These throw if a change would give a subscription another rule, or other readers, before its passes are
// closed.
void check_new_options(const State& state, const SourceDef& source, const SourceDef& altered);
void check_new_zone(const State& state, const partition::TableDef& altered);
void check_rule_of_heir(const State& state, const SourceDef& created);

// The subscriptions to which 0.5.1 would give the pass of a repeated hour by the order of their messages.
std::vector<std::string> sources_that_inferred_passes(const State& state);

}  // namespace millrace::catalog
