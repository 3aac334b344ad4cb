#include "lsm/store.h"

#include <spdlog/spdlog.h>

#include "base/handle.h"

namespace millrace::lsm {
namespace {

constexpr Duration kRetryDelay = 500ms;
constexpr size_t kVerifyStepBytes = 4 << 20;

Bytes encode_manifest(const Checkpoint& checkpoint, Timestamp cutoff, const Components& components) {
  Manifest manifest{checkpoint, cutoff};
  manifest.components.reserve(components.size());
  for (const ComponentPtr& component : components) manifest.components.push_back(component->info);
  return to_bytes(manifest);
}

Task<> verify_copy(Runtime& runtime, std::string path, ComponentInfo info) {
  Disk& disk = runtime.disk();
  const auto file =
      co_await offload(runtime, Priority::kScan, [&disk, path] { return disk.open(path, OpenMode::kRead); });
  uint32_t sum = 0;
  for (uint64_t offset = 0; offset < info.bytes; offset += kVerifyStepBytes) {
    sum = co_await offload(runtime, Priority::kScan,
                           [=] { return checksum(file->read(offset, kVerifyStepBytes).view(), sum); });
  }
  if (sum != info.checksum) throw Error(sqlstate::kDamaged, "the copy {} fails its checksum", path);
}

}  // namespace

Store::Store(std::shared_ptr<Storage> storage, std::string directory, Tree::OnDamage on_damage)
    : runtime_(storage->runtime), written_(runtime_) {
  auto if_present = [this, on_damage = std::move(on_damage)](uint64_t file, const Error& error) {
    if (std::ranges::any_of(*components_, [file](const ComponentPtr& c) { return c->info.file == file; }))
      on_damage(error);
  };
  folder_ = std::make_shared<Folder>(std::move(storage), std::move(directory), std::move(if_present));
}

void Store::load() {
  const std::optional<Bytes> stored = folder_->read_manifest();
  auto manifest = stored ? from_bytes<Manifest>(*stored) : Manifest();
  std::vector<uint64_t> files;
  Components components;
  for (ComponentInfo& info : manifest.components) {
    files.push_back(info.file);
    components.push_back(std::make_shared<Component>(folder_, std::move(info), generation_));
  }
  adopt(std::move(manifest.checkpoint), manifest.cutoff, std::move(components));
  folder_->discard_all_but(files);
}

// Numbers are random, so that none is used twice, whatever was installed, destroyed or lost in a crash.
std::shared_ptr<Component> Store::new_component(uint64_t generation, Position last_position,
                                                bool merged) const {
  return std::make_shared<Component>(
      folder_, ComponentInfo{.file = runtime_.random(), .last_position = last_position, .merged = merged},
      generation);
}

void Store::adopt(Checkpoint checkpoint, Timestamp cutoff, Components components) {
  for (const ComponentPtr& component : *components_) {
    if (!std::ranges::binary_search(components, component->place(), {}, &Component::place))
      component->in_manifest = false;
  }
  for (const ComponentPtr& component : components) {
    component->in_manifest = true;
    generation_ = std::max(generation_, component->generation);
  }
  checkpoint_ = std::move(checkpoint);
  cutoff_ = cutoff;
  components_ = std::make_shared<Components>(std::move(components));
}

Task<> Store::replace(Checkpoint checkpoint, Timestamp cutoff, Components components) {
  std::ranges::sort(components, {}, &Component::place);
  // A write that fails or is abandoned may still have reached the disk.
  for (const ComponentPtr& component : components) component->in_manifest = true;
  co_await offload(runtime_, Priority::kFlush,
                   [folder = folder_, serial = ++writes_, checkpoint, cutoff, components] {
                     folder->write_manifest(serial, encode_manifest(checkpoint, cutoff, components).view());
                   });
  adopt(std::move(checkpoint), cutoff, std::move(components));
}

Task<> Store::apply(Edit edit) {
  while (writing_) co_await written_.wait();
  writing_ = true;
  const auto turn = on_release([this] {
    writing_ = false;
    written_.notify();
  });
  Components components = *components_;
  std::erase_if(components, [&](const ComponentPtr& c) {
    return std::ranges::find(edit.removed, c) != edit.removed.end();
  });
  components.insert(components.end(), edit.added.begin(), edit.added.end());
  for (;;) {
    try {
      co_return co_await replace(edit.checkpoint.value_or(checkpoint_), std::max(cutoff_, edit.cutoff),
                                 components);
    } catch (const Error& error) {
      spdlog::warn("cannot write a manifest: {}", error.message());
      ++runtime_.metrics()["lsm_failed_writes_total"];
    }
    co_await sleep(runtime_, kRetryDelay);
  }
}

Export Store::export_all() const {
  Export all{checkpoint_.durable.position,
             to_bytes(std::pair(kFormatVersion, encode_manifest(checkpoint_, cutoff_, *components_)))};
  for (const ComponentPtr& component : *components_) {
    all.files.push_back(export_file(component));
    all.names.push_back(Folder::name_of(component->info.file));
  }
  return all;
}

Task<> Store::install(Bytes meta, std::vector<std::string> paths) {
  const auto [version, contents] = from_bytes<std::pair<uint32_t, Bytes>>(std::move(meta));
  if (version > kFormatVersion)
    throw Error(sqlstate::kUnsupported, "a peer sent components in the newer format {}", version);
  auto manifest = from_bytes<Manifest>(contents);
  if (paths.size() != manifest.components.size())
    throw Error(sqlstate::kDamaged, "a peer's manifest does not match its files");

  Components components;
  for (size_t i = 0; i < paths.size(); ++i) {
    ComponentInfo& info = manifest.components[i];
    co_await verify_copy(runtime_, paths[i], info);
    info.file = runtime_.random();
    const auto component = std::make_shared<const Component>(folder_, std::move(info), generation_ + 1);
    co_await offload(runtime_, Priority::kFlush, [component, path = paths[i]] {
      component->folder->move_in(path, component->info.file);
    });
    components.push_back(component);
  }
  // The decoded parts share the message that they came in.
  co_await replace(from_bytes<Checkpoint>(to_bytes(manifest.checkpoint)), manifest.cutoff,
                   std::move(components));
}

}  // namespace millrace::lsm
