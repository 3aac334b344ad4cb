// What a lake's location has. See docs/internals/lake.md.
#pragma once

#include "backup/store/fenced_store.h"
#include "catalog/model/lakes.h"
#include "window/definition/end_set.h"

namespace millrace::publication {

// Throws if this node cannot use the location.
using OpenLake = std::function<std::unique_ptr<backup::FencedStore>(const std::string& location)>;

// Every call throws if the store fails, and can be repeated. A period is named by its start.
class LakeFiles {
 public:
  LakeFiles(const OpenLake& open, const catalog::State& state, const catalog::PublicationDef& def);

  // Makes the location this publication's. Throws kUnfitDestination if it is another's, or has other files.
  Task<> take_location();
  // Throws unless that has happened, as far as this node sees.
  Task<> check_location();

  // Comes before the first write of any of the period's files, so that it tells of writes that are under way.
  Task<> note_begun(Timestamp period);
  Task<std::set<Timestamp>> begun_within(window::EndSet times);

  Task<std::unique_ptr<backup::Replacement>> replace_file(Timestamp period, partition::PartitionId partition);

  // Writes the manifest, which says that the period has all its files.
  Task<> note_complete(Timestamp period);
  Task<bool> is_complete(Timestamp period);
  // Says that no earlier period has records and lacks a manifest. `confirm` throws if the caller is deposed.
  Task<> note_complete_before(Timestamp time, std::function<Task<>()> confirm);

  // The table has lost records of the earlier periods to retention, so their files may be the only copy. The
  // location keeps that time, since an accepted loss can make the cluster forget it. It never falls.
  Task<> note_expired_before(Timestamp time);
  Task<Timestamp> expired_before();

 private:
  // The key of something that another lake has left within the location, or the path of one around it.
  Task<std::optional<std::string>> find_stranger();
  // Returns what the object has in the end.
  Task<std::string> put_unless_present(std::string key, std::string contents);
  std::string group_of(Timestamp period) const;

  OpenLake open_;
  catalog::Lake lake_;
  size_t partitions_;
  std::string owner_;
  std::unique_ptr<backup::FencedStore> store_;
};

}  // namespace millrace::publication
