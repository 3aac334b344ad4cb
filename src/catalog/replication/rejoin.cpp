#include "catalog/replication/rejoin.h"

#include <spdlog/spdlog.h>

#include "base/spare_files.h"
#include "catalog/protocol.h"
#include "catalog/replication/identity.h"

namespace millrace::catalog {
namespace {

constexpr std::string_view kPrefix = "set-aside-";
constexpr Duration kMeetPatience = 2s;
constexpr Duration kJoinPatience = 3s;
constexpr Duration kRetryPause = 100ms;

// It has this name until it is whole.
constexpr const char* kUnfinished = "set-aside-unfinished";

std::string next_folder(Disk& disk) {
  for (size_t number = 1;; ++number) {
    if (std::string folder = fmt::format("{}{}", kPrefix, number); !disk.exists(folder)) return folder;
  }
}

}  // namespace

Task<> set_aside_to_rejoin(Runtime& runtime, std::vector<Address> join) {
  Disk& disk = runtime.disk();
  finish_setting_aside(disk);
  const std::optional<Identity> identity = Identity::read(disk);
  if (!identity) co_return;

  Rpc rpc(runtime);
  std::erase(join, rpc.self());
  bool own_runs = false;
  bool other_runs = false;
  const auto ask = [&](size_t index) -> Task<> {
    // It tells nothing of itself, so that it stops nobody.
    const Result<Side> side = co_await rpc.call(join[index], Meet{}, kMeetPatience);
    if (!side || side->cluster != identity->cluster || side->stop) co_return;
    if (precedes(side->incarnations, identity->incarnations)) co_return;
    const bool is_survivor = std::ranges::any_of(identity->stored_plans, [&](const RecoveryPlan& plan) {
      return is_same(plan.incarnations, side->incarnations);
    });
    if (is_survivor) co_return;
    const bool is_own = is_same(side->incarnations, identity->incarnations);
    // That one is about to stop too.
    if (is_own && identity->stop && identity->stop->is_shared) co_return;
    (is_own ? own_runs : other_runs) = true;
  };
  // The first call to a node may meet its link to this one's last process.
  for (const Instant deadline = runtime.now() + kJoinPatience;
       !own_runs && !other_runs && runtime.now() < deadline;) {
    co_await sleep(runtime, kRetryPause);
    co_await for_each_index(runtime, join.size(), join.size(), ask);
  }
  if (identity->stop ? !own_runs && !other_runs : own_runs || !other_runs) {
    spdlog::warn("--rejoin sets nothing aside, since {}",
                 own_runs ? "this node is part of its cluster"
                          : "no node in --join runs a later history of its cluster");
    co_return;
  }
  disk.make_directory(kUnfinished);
  finish_setting_aside(disk);
}

void finish_setting_aside(Disk& disk) {
  if (!disk.exists(kUnfinished)) return;
  for (const std::string& name : disk.list("")) {
    if (!name.starts_with(kPrefix) && name != "lost+found" && name != SpareFiles::kFolder)
      disk.rename(name, fmt::format("{}/{}", kUnfinished, name));
  }
  disk.sync_directory(kUnfinished);
  disk.sync_directory("");
  const std::string folder = next_folder(disk);
  disk.rename(kUnfinished, folder);
  disk.sync_directory("");
  spdlog::warn("this node's data has been set aside in {} of its directory, and it starts empty", folder);
}

std::vector<std::string> folders_set_aside(Disk& disk) {
  std::vector<std::string> names = disk.list("");
  std::erase_if(names, [](const std::string& name) { return !name.starts_with(kPrefix); });
  return names;
}

}  // namespace millrace::catalog
