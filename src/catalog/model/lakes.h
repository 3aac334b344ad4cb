// A lake is a publication that keeps a table's records in Parquet files. Its PublicationDef::view is the id
// of that table.
#pragma once

#include "catalog/model/state.h"

namespace millrace::catalog {

// The names in PublicationDef::options. Times and lengths are stored in microseconds.
namespace lake_option {
inline constexpr const char* kLocation = "location";
inline constexpr const char* kPeriod = "period";
inline constexpr const char* kRewriteEvery = "rewrite_every";
inline constexpr const char* kBegan = "began";
}  // namespace lake_option

struct Lake {
  // The edges of periods. Both leave the beginning and the end of time as they are.
  Timestamp edge_by(Timestamp time) const;
  Timestamp edge_from(Timestamp time) const;

  partition::TableId table;
  std::string location;
  Duration period;
  Duration rewrite_every;
  Timestamp first;  // It follows the periods from here on.
  Timestamp began;  // What `first` was at its creation.
};

// Nothing for any other publication, and in a state that does not show destinations.
std::optional<Lake> lake_of(const PublicationDef& def);
std::vector<std::shared_ptr<const PublicationDef>> lakes_of(const State& state, partition::TableId table);

// The table that has the records of any publication.
partition::TableId table_of(const State& state, const PublicationDef& def);
// The partition whose leader runs it.
partition::PartitionId home_of(const PublicationDef& def, const partition::TableDef& table);

// Throws if it is a lake, and another has its location, or one above or below that.
void check_location_is_free(const State& state, const PublicationDef& def);

}  // namespace millrace::catalog
