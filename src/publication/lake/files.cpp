#include "publication/lake/files.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "format/print.h"
#include "publication/sink.h"

namespace millrace::publication {
namespace {

constexpr const char* kOwner = "_publication.json";
constexpr const char* kProgress = "_manifests/progress.json";
constexpr const char* kBegun = "_begun/";
constexpr const char* kExpired = "_expired";
// The marks of so many periods share a folder, so that a change has few of them listed.
constexpr int kGroupPeriods = 256;
constexpr size_t kGroupsListedMax = 64;
constexpr size_t kStrangersListedMax = 1000;

std::string stem_of(Timestamp period) {
  return absl::FormatTime("date=%E4Y-%m-%d/%E4Y%m%dT%H%M%SZ", absl::FromUnixMicros(micros(period)),
                          absl::UTCTimeZone());
}

std::string file_of(Timestamp period, partition::PartitionId partition) {
  return fmt::format("{}-{:04}.parquet", stem_of(period), partition);
}

std::string manifest_of(Timestamp period) { return fmt::format("_manifests/{}.json", stem_of(period)); }

size_t partitions_of(const catalog::State& state, partition::TableId id) {
  const partition::TablePtr table = catalog::find(state.tables, id);
  if (!table) throw Error(sqlstate::kUndefinedTable, "its table has been dropped");
  return table->partitions.size();
}

std::optional<Timestamp> parse_seconds(const std::string& text) {
  int64_t seconds = 0;
  if (!absl::SimpleAtoi(text, &seconds) ||
      seconds !=
          std::clamp(seconds, kBeginningOfTime.time_since_epoch() / 1s, kEndOfTime.time_since_epoch() / 1s))
    return std::nullopt;
  return Timestamp{1s * seconds};
}

std::string as_json(Timestamp time) { return format::to_json_string(format::to_rfc3339(micros(time))); }

}  // namespace

LakeFiles::LakeFiles(const OpenLake& open, const catalog::State& state, const catalog::PublicationDef& def)
    : open_(open),
      lake_(catalog::lake_of(def).value()),
      partitions_(partitions_of(state, lake_.table)),
      owner_(fmt::format(
          R"({{"publication": {}, "cluster": "{:016x}", "id": {}, "period_seconds": {}, "partitions": {}}})"
          "\n",
          format::to_json_string(def.name), state.cluster, def.id, lake_.period / 1s, partitions_)),
      store_(open(lake_.location)) {}

Task<std::optional<std::string>> LakeFiles::find_stranger() {
  // A bucket lists a lake's marks first, and they may be all that the list has room for.
  for (const backup::ObjectInfo& object : co_await store_->list("", kStrangersListedMax)) {
    if (object.key.ends_with(".parquet") || object.key.ends_with(kOwner) || object.key.contains(kBegun))
      co_return fmt::format("has {} already; empty it", object.key);
  }
  const size_t scheme = lake_.location.find("://");
  const size_t root = scheme == std::string::npos ? 1 : scheme + 3;
  for (size_t end = lake_.location.find('/', root); end != std::string::npos;
       end = lake_.location.find('/', end + 1)) {
    const std::string above = lake_.location.substr(0, end);
    try {
      const std::unique_ptr<backup::FencedStore> store = open_(above);
      if (co_await store->get(kOwner))
        co_return fmt::format("lies within the lake at {}; remove that", above);
    } catch (const Error& error) {
      // Keys are often good for the location alone.
      spdlog::debug("cannot look for a lake at {}: {}", above, error.message());
    }
  }
  co_return std::nullopt;
}

Task<> LakeFiles::take_location() {
  std::optional<std::string> stranger;
  if (!co_await store_->get(kOwner)) stranger = co_await find_stranger();
  // An earlier sender may have taken it just now.
  if (stranger && !co_await store_->get(kOwner)) {
    throw Error(kUnfitDestination, "{} {}, or create the publication with another location", lake_.location,
                *stranger);
  }
  if (co_await put_unless_present(kOwner, owner_) == owner_) co_return;
  throw Error(kUnfitDestination,
              "{} belongs to another publication, which its {} names; empty it, or create this one with "
              "another location",
              lake_.location, kOwner);
}

Task<> LakeFiles::check_location() {
  const std::optional<Bytes> owner = co_await store_->get(kOwner);
  if (owner && owner->view() == owner_) co_return;
  throw Error(sqlstate::kStoreFailed, "{} lacks this publication's {}; all nodes must share the location",
              lake_.location, kOwner);
}

Task<std::string> LakeFiles::put_unless_present(std::string key, std::string contents) {
  if (const std::optional<Bytes> present = co_await store_->get(key)) co_return std::string(present->view());
  const std::unique_ptr<backup::Replacement> object = co_await store_->replace(key);
  if (object->has_predecessor()) throw backup::replaced_by_another(key);
  co_await object->append(Bytes::copy_of(contents));
  co_await object->commit();
  co_return contents;
}

std::string LakeFiles::group_of(Timestamp period) const {
  return fmt::format("{}{}/", kBegun, floor_to(period, kGroupPeriods * lake_.period).time_since_epoch() / 1s);
}

Task<> LakeFiles::note_begun(Timestamp period) {
  co_await check_location();
  co_await put_unless_present(fmt::format("{}{}", group_of(period), period.time_since_epoch() / 1s), "\n");
}

Task<std::set<Timestamp>> LakeFiles::begun_within(window::EndSet times) {
  const Duration step = kGroupPeriods * lake_.period;
  std::set<std::string> folders;
  for (const TimeRange range : times.ranges()) {
    for (Timestamp time = floor_to(range.begin, step); time < range.end && folders.size() <= kGroupsListedMax;
         time += step)
      folders.insert(group_of(time));
  }
  if (folders.size() > kGroupsListedMax) folders = {kBegun};
  std::set<Timestamp> begun;
  for (const std::string& folder : folders) {
    for (const backup::ObjectInfo& object : co_await store_->list_all(folder)) {
      const std::optional<Timestamp> period = parse_seconds(object.key.substr(object.key.rfind('/') + 1));
      if (period && period == lake_.edge_by(*period) && times.contains(*period)) begun.insert(*period);
    }
  }
  co_await check_location();  // A directory that is not mounted looks empty.
  co_return begun;
}

Task<std::unique_ptr<backup::Replacement>> LakeFiles::replace_file(Timestamp period,
                                                                   partition::PartitionId partition) {
  return store_->replace(file_of(period, partition));
}

Task<> LakeFiles::note_complete(Timestamp period) {
  std::vector<std::string> files;
  while (files.size() < partitions_) files.push_back(format::to_json_string(file_of(period, files.size())));
  co_await put_unless_present(
      manifest_of(period),
      fmt::format(R"({{"period_start": {}, "period_end": {}, "files": [{}]}})"
                  "\n",
                  as_json(period), as_json(period + lake_.period), fmt::join(files, ", ")));
}

Task<bool> LakeFiles::is_complete(Timestamp period) {
  co_return (co_await store_->get(manifest_of(period))).has_value();
}

Task<> LakeFiles::note_complete_before(Timestamp time, std::function<Task<>()> confirm) {
  co_await check_location();
  const std::unique_ptr<backup::Replacement> progress = co_await store_->replace(kProgress);
  co_await confirm();
  co_await progress->append(Bytes::copy_of(fmt::format("{{\"complete_before\": {}}}\n", as_json(time))));
  co_await progress->commit();
}

Task<> LakeFiles::note_expired_before(Timestamp time) {
  co_await check_location();
  const std::unique_ptr<backup::Replacement> mark = co_await store_->replace(kExpired);
  if (co_await expired_before() >= time) co_return;
  co_await mark->append(Bytes::copy_of(fmt::format("{}\n", time.time_since_epoch() / 1s)));
  co_await mark->commit();
}

Task<Timestamp> LakeFiles::expired_before() {
  const std::optional<Bytes> mark = co_await store_->get(kExpired);
  if (!mark) co_return kBeginningOfTime;
  if (const std::optional<Timestamp> time = parse_seconds(std::string(mark->view()))) co_return *time;
  throw Error(sqlstate::kStoreFailed, "{}/{} is damaged", lake_.location, kExpired);
}

}  // namespace millrace::publication
