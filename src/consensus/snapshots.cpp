#include "consensus/snapshots.h"

#include "base/handle.h"
#include "consensus/snapshot_messages.h"

namespace millrace::consensus {
namespace {

constexpr size_t kChunkBytes = 1 << 20;
// Dirty pages are synced as they gather, so that no one sync holds up the log's.
constexpr uint64_t kSyncEveryBytes = 8 << 20;
// Few at a time, so that each ends soon, while the log still holds what follows it.
constexpr size_t kFetchesMax = 3;
constexpr uint64_t kSentBytesPerSecondMax = uint64_t{16} << 30;
constexpr uint64_t kSharedOrigin = UINT64_MAX;  // Of a snapshot that shares its names.
constexpr Duration kPersistWait = 5s;
constexpr Duration kPersistPoll = 20ms;
constexpr Duration kCallTimeout = 20s;
constexpr Duration kOfferLifetime = 20s;

std::string staging_directory(GroupId group) {
  return fmt::format("{}/{}-{}", Snapshots::kStagingDirectory, group.table, group.index);
}

Task<> pause(Runtime& runtime, Duration delay) {
  if (delay > 0s) co_await sleep(runtime, delay);
}

}  // namespace

Snapshots::Snapshots(Rpc& rpc, Limits limits, Source source, std::function<Duration()> log_delay)
    : rpc_(rpc),
      runtime_(rpc.runtime()),
      limits_(limits),
      source_(std::move(source)),
      log_delay_(std::move(log_delay)),
      sending_(kSentBytesPerSecondMax),
      receiving_(limits.bytes_per_second),
      turns_(runtime_, kFetchesMax),
      serving_offers_(rpc.serve<OfferRequest>(std::bind_front(&Snapshots::make_offer, this))),
      serving_chunks_(rpc.serve<ChunkRequest>(std::bind_front(&Snapshots::read_chunk, this))) {
  discard_all(runtime_.disk());
}

void Snapshots::discard_all(Disk& disk) { disk.remove(kStagingDirectory); }

void Snapshots::tick() {
  std::erase_if(pinned_,
                [&](const auto& held) { return runtime_.now() - held.second.used_at > kOfferLifetime; });
}

Task<Snapshots::Offer> Snapshots::make_offer(Caller caller, OfferRequest request) {
  const Instant deadline = runtime_.now() + kPersistWait;
  std::optional<Taken> taken;
  while (!(taken = source_(request.group, request.need))) {
    if (runtime_.now() > deadline) throw Error(sqlstate::kUnavailable, "{} has no snapshot yet", rpc_.self());
    co_await sleep(runtime_, kPersistPoll);
  }
  Offer offer{runtime_.random(), taken->snapshot.shares_names ? kSharedOrigin : taken->origin,
              taken->snapshot.index, taken->snapshot.meta};
  for (const SnapshotFile& file : taken->snapshot.files)
    offer.files.emplace_back(file.name, file.file->size());
  pinned_[{caller.address, request.group}] = {offer.id, std::move(taken->snapshot.files), runtime_.now()};
  co_return offer;
}

Task<Bytes> Snapshots::read_chunk(Caller caller, ChunkRequest request) {
  const auto found = pinned_.find({caller.address, request.group});
  if (found == pinned_.end() || found->second.id != request.offer ||
      request.file >= found->second.files.size()) {
    throw Error(sqlstate::kUnavailable, "the snapshot is no longer on offer");
  }
  found->second.used_at = runtime_.now();
  const Bytes chunk =
      co_await offload(runtime_, Priority::kFlush, [file = found->second.files[request.file].file, request] {
        return file->read(request.offset, kChunkBytes);
      });
  co_await pause(runtime_, sending_.pause_after(chunk.size(), log_delay_(), runtime_.now()));
  runtime_.metrics()["raft_snapshot_bytes_sent_total"] += std::ssize(chunk);
  co_return chunk;
}

Task<ReceivedSnapshot> Snapshots::fetch(GroupId group, std::vector<Address> peers, std::function<Need()> need,
                                        const StateMachine& machine) {
  Semaphore::Permit turn;
  for (;;) {
    Offer offer = or_throw(co_await rpc_.call(peers.front(), OfferRequest{group, need()}, kCallTimeout));
    // A snapshot without files, such as the catalog's, does not queue behind large ones.
    if (!turn && !offer.files.empty()) {
      const bool waits = !turns_.has_free();
      turn = co_await turns_.acquire();
      if (waits) continue;
    }
    co_await fetch_files(group, peers, offer, machine);
    if (auto received = complete(group, offer, machine);
        received && offer.index >= need().base.last_command) {
      staged_.erase(group);
      co_return std::move(*received);
    }
    ++runtime_.metrics()["raft_snapshot_rounds_repeated_total"];
  }
}

std::optional<ReceivedSnapshot> Snapshots::complete(GroupId group, const Offer& offer,
                                                    const StateMachine& machine) {
  ReceivedSnapshot received{offer.index, offer.meta};
  for (const auto& [name, size] : offer.files) {
    const bool staged = staged_[group].sizes.contains(name);
    if (!staged && !machine.holds(name)) return std::nullopt;
    runtime_.metrics()["raft_snapshot_files_held_total"] += staged ? 0 : 1;
    received.paths.push_back(staged ? fmt::format("{}/{}", staging_directory(group), name) : "");
  }
  return received;
}

Task<> Snapshots::fetch_files(GroupId group, std::vector<Address> peers, Offer offer,
                              const StateMachine& machine) {
  const std::string directory = staging_directory(group);
  Staged kept{.origin = offer.origin};
  for (const auto& [name, size] : offer.files) {
    if (name.empty() || name.starts_with('.') || name.contains('/')) {
      throw Error(sqlstate::kProtocolViolation, "a snapshot has a file named \"{}\"", name);
    }
    if (staged_[group].origin == offer.origin && staged_[group].sizes.contains(name)) kept.sizes[name] = size;
  }
  staged_[group] = kept;
  // The work runs even if the fetch is cancelled, and must not then bring back what discard() has removed.
  const auto fetching = std::make_shared<bool>();
  co_await offload(
      runtime_, Priority::kFlush,
      [&disk = runtime_.disk(), directory, kept, mutex = staging_mutex_, fetch = std::weak_ptr(fetching)] {
        const std::scoped_lock lock(*mutex);
        if (fetch.expired()) return;
        disk.make_directory(directory);
        for (const std::string& name : disk.list(directory)) {
          if (!kept.sizes.contains(name)) disk.remove(fmt::format("{}/{}", directory, name));
        }
      });

  // Part of a snapshot would only keep the room from one that fits.
  Sizes wanted;
  uint64_t missing_bytes = 0;
  for (const auto& [name, size] : offer.files) {
    if (kept.sizes.contains(name) || machine.holds(name)) continue;
    wanted[name] = size;
    missing_bytes += size;
  }
  uint64_t all_bytes = missing_bytes;
  for (const auto& [other, bytes] : awaited_bytes_) all_bytes += bytes;
  if (missing_bytes > 0) require_room(runtime_.disk(), all_bytes, limits_.free_disk_bytes_min);
  awaited_bytes_[group] = missing_bytes;
  const auto until_done = on_release([this, group] { awaited_bytes_.erase(group); });

  if (offer.origin == kSharedOrigin && wanted.size() > 1) {
    co_await for_each_index(runtime_, peers.size(), peers.size(), [&](size_t i) {
      return i == 0 ? fetch_wanted(group, peers[i], offer, wanted)
                    : try_to_fetch_wanted(group, peers[i], wanted);
    });
  }
  co_await fetch_wanted(group, peers.front(), offer, wanted);
}

Task<> Snapshots::fetch_wanted(GroupId group, Address peer, const Offer& offer, Sizes& wanted) {
  for (uint32_t i = 0; i < offer.files.size(); ++i) {
    const auto& [name, size] = offer.files[i];
    if (wanted.erase(name) == 0) continue;
    try {
      co_await fetch_file(peer, {group, offer.id, i}, fmt::format("{}/{}", staging_directory(group), name),
                          size);
    } catch (const Error&) {
      wanted[name] = size;
      throw;
    }
    staged_[group].sizes[name] = size;
  }
}

Task<> Snapshots::try_to_fetch_wanted(GroupId group, Address peer, Sizes& wanted) {
  try {
    const Offer offer = or_throw(co_await rpc_.call(peer, OfferRequest{group}, kCallTimeout));
    co_await fetch_wanted(group, peer, offer, wanted);
  } catch (const Error&) {
    ++runtime_.metrics()["raft_snapshot_helpers_failed_total"];
  }
}

Task<> Snapshots::fetch_file(Address peer, ChunkRequest request, std::string path, uint64_t size) {
  const auto file = co_await offload(runtime_, Priority::kFlush, [&disk = runtime_.disk(), path] {
    return disk.open(path, OpenMode::kWrite);
  });
  while (request.offset < size) {
    const Bytes chunk = or_throw(co_await rpc_.call(peer, request, kCallTimeout));
    if (chunk.empty()) throw Error(sqlstate::kDamaged, "{} has only part of {}", peer, path);
    require_room(runtime_.disk(), chunk.size(), limits_.free_disk_bytes_min / 2);
    const uint64_t offset = std::exchange(request.offset, request.offset + chunk.size());
    const bool sync = request.offset >= size || request.offset % kSyncEveryBytes == 0;
    co_await offload(runtime_, Priority::kFlush, [file, chunk, offset, sync] {
      file->write(offset, chunk.view());
      if (sync) file->sync();
    });
    awaited_bytes_[request.group] -= std::min<uint64_t>(awaited_bytes_[request.group], chunk.size());
    runtime_.metrics()["raft_snapshot_bytes_fetched_total"] += static_cast<int64_t>(chunk.size());
    co_await pause(runtime_, receiving_.pause_after(chunk.size(), log_delay_(), runtime_.now()));
  }
}

Task<> Snapshots::discard(GroupId group) {
  staged_.erase(group);
  try {
    co_await offload(runtime_, Priority::kFlush, [&disk = runtime_.disk(), group, mutex = staging_mutex_] {
      const std::scoped_lock lock(*mutex);
      disk.remove(staging_directory(group));
    });
  } catch (const Error&) {
    ++runtime_.metrics()["raft_snapshot_cleanups_failed_total"];  // The next start removes it.
  }
}

}  // namespace millrace::consensus
