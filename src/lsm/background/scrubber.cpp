#include "lsm/background/scrubber.h"

#include "base/handle.h"
#include "lsm/disk/store.h"

namespace millrace::lsm {
namespace {

constexpr uint64_t kStepsMin = 8;
constexpr Duration kStepMax = 1min;
constexpr size_t kReadBytes = 1 << 20;
// A read that fails this often is taken for a bad sector.
constexpr int kTriesMax = 4;
constexpr Duration kRetryDelay = 1s;

bool can_write_and_read(Disk& disk) {
  const std::string path = "probe";
  try {
    write_document(disk, path, 1, {});
    check_document(disk, path);
    disk.remove(path);
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

Scrubber::Scrubber(Runtime& runtime, const Tuning& tuning)
    : runtime_(runtime),
      tuning_(tuning),
      steps_(std::max<uint64_t>(kStepsMin, tuning.scrub_every / kStepMax)),
      rounds_(runtime.metrics()["lsm_scrub_rounds_total"]),
      bytes_(runtime.metrics()["lsm_scrubbed_bytes_total"]) {
  tasks_.spawn(keep_scrubbing());
}

std::shared_ptr<void> Scrubber::enrol(const Store& store) {
  members_.push_back({&store, runtime_.random()});
  return on_release([this, &store] {
    std::erase_if(members_, [&](const Member& member) { return member.store == &store; });
  });
}

// Starting where the wall clock points lets a node that restarts carry on about where it was.
Task<> Scrubber::keep_scrubbing() {
  const Duration step_length = tuning_.scrub_every / steps_;
  const uint64_t first = runtime_.wall_time().time_since_epoch() / step_length;
  Instant due = runtime_.now();
  for (uint64_t done = 1;; ++done) {
    due += step_length;
    co_await sleep(runtime_, std::max(due - runtime_.now(), Duration::zero()));
    co_await scrub((first + done) % steps_);
    if (done % steps_ == 0) ++rounds_;
  }
}

Task<> Scrubber::scrub(uint64_t step) {
  std::vector<Task<>> checks;
  for (const auto& [store, manifest_number] : members_) {
    if (manifest_number % steps_ == step && store->version() != 0)
      checks.push_back(scrub_manifest(store->folder()));
    for (const ComponentPtr& component : *store->components()) {
      if (component->info.file % steps_ == step) checks.push_back(scrub_component(component));
    }
  }
  for (Task<>& check : checks) co_await check;
}

Task<> Scrubber::scrub_manifest(std::shared_ptr<Folder> folder) {
  const Result<> checked = co_await persevere(
      [&] { return offload(runtime_, Priority::kMerge, [folder] { folder->check_manifest(); }); });
  if (checked) co_return;
  ++runtime_.metrics()["lsm_scrub_findings_total"];
  folder->report(Folder::kManifest, checked.error());
}

Task<> Scrubber::scrub_component(std::weak_ptr<const Component> unpinned) {
  const ComponentPtr component = unpinned.lock();
  if (!component || component->failed_check) co_return;
  const Result<> checked = co_await persevere([&] { return read_through(component); });
  if (checked) co_return;
  ++runtime_.metrics()["lsm_scrub_findings_total"];
  component->report_damage(checked.error());
}

Task<> Scrubber::read_through(ComponentPtr component) {
  uint32_t sum = 0;
  for (uint64_t offset = 0; offset < component->info.bytes; offset += kReadBytes) {
    const size_t size = std::min<uint64_t>(kReadBytes, component->info.bytes - offset);
    sum = co_await offload(runtime_, Priority::kMerge, [=] {
      const auto file = component->folder->open(component->info.file, true);
      return checksum(file->read(offset, aligned_for_direct(size)).view(), sum);
    });
    bytes_ += static_cast<int64_t>(size);
    co_await sleep(runtime_, Duration(size * std::micro::den / tuning_.scrub_bytes_per_second_max));
  }
  if (sum != component->info.checksum) throw Error(sqlstate::kDamaged, "the file fails its checksum");
}

// Fails if the file is damaged, or stays unreadable while the disk as a whole works. When a disk is away for
// a while, as all those of a storage network may be at once, its files are not given up.
Task<Result<>> Scrubber::persevere(std::function<Task<>()> check) {
  for (int failures = 0;; co_await sleep(runtime_, kRetryDelay)) {
    Result<> outcome;
    try {
      co_await check();
    } catch (const Error& error) {
      outcome = std::unexpected(error);
    }
    if (outcome || outcome.error().is(sqlstate::kDamaged)) co_return outcome;
    ++runtime_.metrics()["lsm_scrub_failed_reads_total"];
    const bool disk_works = co_await offload(runtime_, Priority::kMerge,
                                             [&disk = runtime_.disk()] { return can_write_and_read(disk); });
    if (!disk_works) co_return {};
    if (++failures == kTriesMax) co_return outcome;
  }
}

}  // namespace millrace::lsm
