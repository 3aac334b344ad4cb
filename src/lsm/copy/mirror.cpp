#include "lsm/copy/mirror.h"

#include <spdlog/spdlog.h>

#include "lsm/background/upkeep.h"
#include "lsm/disk/file_writer.h"

namespace millrace::lsm {
namespace {

// Notices can be lost, and a new leader knows nobody to send them to.
constexpr Duration kUrgentPollInterval = 250ms;
constexpr Duration kBusyPollInterval = 3s;
constexpr Duration kUnfinishedPollInterval = 1min;  // While it has copies that it could not adopt.
constexpr Duration kIdlePollInterval = 20min;
constexpr Duration kCallTimeout = 10s;
constexpr Duration kCheckTimeout = 10min;
constexpr Duration kLogWaitStep = 20ms;
constexpr Duration kLogWaitMax = 500ms;
// One may have failed only because the leader merged a component that it was about to copy.
constexpr size_t kVainPollsMax = 2;

}  // namespace

Mirror::Mirror(ComponentTransport& transport, std::string directory, Source source, Contents& contents,
               Upkeep& upkeep)
    : transport_(transport),
      runtime_(transport.rpc().runtime()),
      directory_(std::move(directory)),
      source_(std::move(source)),
      contents_(contents),
      upkeep_(upkeep),
      woken_(runtime_) {
  enrolments_.push_back(transport.enrol(directory_, *this));
  enrolments_.push_back(contents.store().on_change([this] {
    for (const Address& follower : std::exchange(followers_, {}))
      transport_.rpc().send(follower, ManifestChanged{directory_});
  }));
  enrolments_.push_back(upkeep.rely_on_leader([this] { return ask_leader(); }));
}

ReadManifest::Reply Mirror::offer_manifest(const Address& follower, const ReadManifest& request) {
  followers_.insert(follower);
  ReadManifest::Reply reply{.is_worth_waiting = upkeep_.persist_for_follower(request.wanted)};
  if (contents_.store().version() != request.known_version) reply.meta = contents_.store().export_meta();
  return reply;
}

ComponentPtr Mirror::offer(uint64_t identity) const {
  for (const ComponentPtr& component : *contents_.store().components() | std::views::reverse) {
    if (component->info.identity == identity) return component;
  }
  throw Error(sqlstate::kUnavailable, "the component has been merged or has expired");
}

void Mirror::wake() {
  poll_wanted_ = true;
  woken_.notify();
}

void Mirror::keep_following() {
  last_entry_ = runtime_.now();
  if (scope_.size() == 0) {
    scope_.spawn(follow());
  } else if (runtime_.now() - last_poll_ >= kBusyPollInterval) {
    wake();
  }
}

void Mirror::stop_following() {
  if (scope_.size() == 0) return;
  scope_.cancel();
  fetched_.clear();
  settled_version_ = 0;
  polled_.reset();
  vain_polls_ = 0;
}

bool Mirror::ask_leader() {
  if (runtime_.now() - last_poll_ >= kUrgentPollInterval) wake();
  const std::optional<Address> source = source_();
  return source && (!polled_ || polled_ == source) && vain_polls_ < kVainPollsMax;
}

Task<> Mirror::follow() {
  for (;;) {
    last_poll_ = runtime_.now();
    poll_wanted_ = false;
    if (const std::optional<Address> source = polled_ = source_()) {
      bool is_worth_waiting = false;
      try {
        is_worth_waiting = co_await poll(*source);
      } catch (const Error& error) {
        spdlog::debug("{} could not take the components of {}: {}", directory_, *source, error.message());
        ++runtime_.metrics()["lsm_failed_adoptions_total"];
      }
      vain_polls_ = is_worth_waiting ? 0 : vain_polls_ + 1;
      polled_.reset();
    }
    // The last flush of a stream comes some time after its last entry.
    const Duration pause =
        std::clamp<Duration>(runtime_.now() - last_entry_, kBusyPollInterval,
                             fetched_.empty() ? kIdlePollInterval : kUnfinishedPollInterval);
    // A node's busy trees ask at one moment, so that each of their leaders wakes once for all.
    const Duration until_all_ask = kBusyPollInterval - runtime_.now().time_since_epoch() % kBusyPollInterval;
    if (!poll_wanted_)
      co_await woken_.wait_for(pause == kBusyPollInterval ? until_all_ask : jittered(runtime_, pause));
  }
}

// Every entry that the checkpoint leaves to the log must still be at hand, encoded.
bool Mirror::can_adopt(const Checkpoint& checkpoint) const {
  return checkpoint.durable.position >= contents_.applied().position;
}

// For as long as entries come. None do while the log is full.
Task<bool> Mirror::await_log(Position position) {
  for (Instant moved_at = runtime_.now(); contents_.latest().position < position;) {
    if (runtime_.now() - moved_at >= kLogWaitMax) co_return false;
    const Position before = contents_.latest().position;
    co_await sleep(runtime_, kLogWaitStep);
    if (contents_.latest().position > before) moved_at = runtime_.now();
  }
  co_return true;
}

Task<bool> Mirror::poll(Address source) {
  const ReadManifest request{directory_, settled_version_, upkeep_.wanted_of_leader()};
  const ReadManifest::Reply reply = or_throw(co_await transport_.rpc().call(source, request, kCallTimeout));
  if (!reply.meta) co_return reply.is_worth_waiting;
  Manifest manifest = decode_meta(*reply.meta);
  if (!can_adopt(manifest.checkpoint)) {
    settled_version_ = manifest.version;
    co_return reply.is_worth_waiting;
  }
  Components components = co_await gather(source, manifest);
  if (!co_await await_log(manifest.checkpoint.through) || !can_adopt(manifest.checkpoint)) co_return false;

  const std::shared_ptr<void> paused = upkeep_.pause();
  const uint64_t version = manifest.version;
  co_await contents_.store().adopt(std::move(manifest), std::move(components));
  contents_.rebase();
  upkeep_.leave_merges_to_leader();
  settled_version_ = version;
  fetched_.clear();
  ++runtime_.metrics()["lsm_adoptions_total"];
  co_return reply.is_worth_waiting;
}

Task<Components> Mirror::gather(Address source, const Manifest& manifest) {
  std::map<uint64_t, ComponentPtr> earlier = std::exchange(fetched_, {});
  for (const ComponentPtr& component : *contents_.store().components())
    earlier[component->info.identity] = component;
  Components components;
  uint64_t missing_bytes = 0;
  for (const ComponentInfo& info : manifest.components) {
    const auto found = earlier.find(info.identity);
    const ComponentPtr& held = components.emplace_back(found != earlier.end() ? found->second : nullptr);
    if (!held) missing_bytes += info.bytes;
    if (held && !held->in_manifest) fetched_[info.identity] = held;
  }
  earlier.clear();
  if (missing_bytes > upkeep_.spare_disk_bytes())
    throw Error(sqlstate::kIo, "the disk has no room for copies");
  for (size_t i = 0; i < components.size(); ++i) {
    if (components[i]) continue;
    components[i] = co_await fetch(source, manifest.components[i]);
    fetched_[components[i]->info.identity] = components[i];
  }
  co_return components;
}

Task<ComponentPtr> Mirror::fetch(Address source, ComponentInfo info) {
  std::shared_ptr<void> turn = co_await transport_.take_fetch_turn();
  const ComponentPtr component = contents_.store().new_copy(info);
  const auto copy = std::make_shared<FileWriter>(component->folder, component->info.file, false);
  const uint32_t piece_bytes = transport_.piece_bytes();
  bool whole = true;
  for (uint64_t offset = 0; whole && offset < info.bytes; offset += piece_bytes) {
    const ReadComponent request{directory_, info.identity, offset, piece_bytes};
    const Bytes bytes = or_throw(co_await transport_.rpc().call(source, request, kCallTimeout));
    whole = bytes.size() == std::min<uint64_t>(piece_bytes, info.bytes - offset);
    if (whole)
      co_await offload(runtime_, Priority::kFlush, [component, copy, bytes] {
        copy->append(bytes.view());
        copy->size() < component->info.bytes ? copy->write_some() : void(copy->finish());
      });
  }
  if (whole && copy->checksum() == info.checksum) {
    runtime_.metrics()["lsm_copied_bytes_total"] += info.bytes;
    co_return component;
  }
  turn = nullptr;
  const CheckComponent request{directory_, info.identity};
  std::ignore = co_await transport_.rpc().call(source, request, kCheckTimeout);
  throw Error(sqlstate::kDamaged, "a copy fails its checksum");
}

}  // namespace millrace::lsm
