// Finding out where in time a table's records are, from metadata alone.
#pragma once

#include "window/source/protocol.h"

namespace millrace::window {

struct Survey {
  std::optional<TimeRange> extent;  // Covers every record in the range. Nothing if there is none.
  std::vector<partition::PartitionId> missing;
  Timestamp cutoff = kBeginningOfTime;     // Of the time before this it can tell nothing.
  Timestamp seal = kEndOfTime;             // The least that a partition has logged.
  uint32_t restated = 0;                   // The last restatement that any has logged.
  std::vector<partition::Change> changes;  // See SurveyRecords::changes_after.
  std::optional<JoinedState> joined;
  std::optional<partition::TableId> lacked_dimension;  // As in Pulled.
};

// Names the dimension, if that is why a Survey or a Pulled has missing partitions.
Error unreachable(const partition::Router& router, partition::TableId table,
                  std::span<const partition::PartitionId> missing,
                  std::optional<partition::TableId> lacked_dimension);

Task<Survey> survey(const Context& context, SurveyRecords request, Duration patience);
// Has all that was acknowledged before, also in the dimensions that the view joins.
inline partition::ReadLevel confirmed_for(const catalog::ViewDef& view) {
  return {.confirmed = true, .joins = !view.dimensions.empty(), .dimensions = view.dimensions};
}
// Finds all the changes after restatement `number` that were acknowledged before the call, or before their
// partition was sealed through `seal`. Those of small dimensions are waited for as `level` says.
Task<Survey> survey_changes(const Context& context, partition::TableId table, partition::ReadLevel level,
                            uint32_t number, Duration patience, Timestamp seal = kBeginningOfTime,
                            std::vector<partition::PartitionId> given_up = {});
// The same, shared with all on this node who ask alike, as the views of one kind of window do after a
// restatement. It may wait for one that is under way first.
Task<Survey> shared_survey(const Context& context, SurveyRecords request, Duration patience);
// Straight from the leaders, for a node that gathers for another.
Task<Survey> survey_leaders(partition::Router& router, SurveyRecords request, Duration patience);

}  // namespace millrace::window
