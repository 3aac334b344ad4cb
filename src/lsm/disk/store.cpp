#include "lsm/disk/store.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "base/handle.h"

namespace millrace::lsm {
namespace {

constexpr Duration kRetryDelay = 500ms;
constexpr size_t kChecksumStepBytes = 4 << 20;

void encode_manifest(Buffer& out, Manifest manifest, const Components& components) {
  manifest.components.reserve(components.size());
  for (const ComponentPtr& component : components) manifest.components.push_back(component->info);
  out.append(to_stored(manifest).view());
}

Bytes encode_meta(Manifest manifest, const Components& components) {
  Buffer meta;
  meta.put(kFormatVersion);
  encode_manifest(meta, std::move(manifest), components);
  return meta.share();
}

}  // namespace

Manifest decode_meta(Bytes meta) {
  Reader in(std::move(meta));
  if (const auto format = in.get<uint32_t>(); format > kFormatVersion) {
    throw Error(sqlstate::kUnsupported, "a peer sent components in the newer format {}", format);
  }
  return from_stored<Manifest>(in.bytes(in.remaining()));
}

Bytes in_new_log(Bytes meta, const Commit& at, uint64_t version) {
  Manifest manifest = decode_meta(std::move(meta));
  invariant(manifest.checkpoint.unsaved.empty(), "a tree that changes its log has saved all its rows");
  manifest.version = version;
  manifest.checkpoint.start_new_log();
  manifest.checkpoint.durable = at;
  manifest.checkpoint.through = at.position;
  // The positions of tombstones go on from one log to the next.
  for (ComponentInfo& component : manifest.components) {
    if (component.kind == ComponentKind::kRecords) component.last_position = 0;
  }
  return encode_meta(std::move(manifest), {});
}

Task<uint32_t> checksum_of(Runtime& runtime, std::shared_ptr<File> file) {
  uint32_t sum = 0;
  for (uint64_t offset = 0, size = file->size(); offset < size; offset += kChecksumStepBytes) {
    sum = co_await offload(runtime, Priority::kScan,
                           [=] { return checksum(file->read(offset, kChecksumStepBytes).view(), sum); });
  }
  co_return sum;
}

Store::Store(std::shared_ptr<Storage> storage, std::string directory, OnDamage on_damage)
    : runtime_(storage->runtime), applied_(runtime_) {
  auto if_present = [this, on_damage = std::move(on_damage)](uint64_t file, const Error& error) {
    const auto is_it = [file](const ComponentPtr& c) { return c->info.file == file; };
    if (file == Folder::kManifest || std::ranges::any_of(*components_, is_it)) on_damage(error);
  };
  folder_ = std::make_shared<Folder>(std::move(storage), std::move(directory), std::move(if_present));
}

void Store::load() {
  const std::optional<Bytes> stored = folder_->read_manifest();
  auto manifest = stored ? from_stored<Manifest>(*stored) : Manifest();
  Components components;
  for (ComponentInfo& info : std::exchange(manifest.components, {})) {
    components.push_back(std::make_shared<Component>(folder_, std::move(info), generation_));
  }
  show(std::move(manifest), std::move(components));
  discard_strangers();
  // All are marked, since a rebuild fetches only those that are known to be bad.
  size_t missing = 0;
  for (const ComponentPtr& component : *components_) {
    if (folder_->has(component->info.file)) continue;
    component->failed_check = true;
    ++missing;
  }
  if (missing > 0)
    throw Error(sqlstate::kDamaged, "{} of the files that its manifest names are missing", missing);
}

// Those that a crash left behind, or that only a damaged manifest named.
void Store::discard_strangers() {
  if (std::exchange(swept_, true)) return;
  std::vector<uint64_t> files;
  for (const ComponentPtr& component : *components_) files.push_back(component->info.file);
  folder_->discard_all_but(files);
}

std::shared_ptr<void> Store::on_change(std::function<void()> listener) {
  on_change_ = std::move(listener);
  return on_release([this] { on_change_ = nullptr; });
}

// Numbers are random, so that none is used twice, whatever was installed, destroyed or lost in a crash.
std::shared_ptr<Component> Store::new_component(uint64_t generation, Position last_position,
                                                bool merged) const {
  const uint64_t number = runtime_.random();
  return std::make_shared<Component>(
      folder_,
      ComponentInfo{.identity = number, .file = number, .last_position = last_position, .merged = merged},
      generation);
}

ComponentPtr Store::new_copy(ComponentInfo info) const {
  info.file = runtime_.random();
  return std::make_shared<Component>(folder_, std::move(info), generation_ + 1);
}

void Store::show(Manifest head, Components components) {
  maybe_named_.insert(maybe_named_.end(), components_->begin(), components_->end());
  for (const ComponentPtr& component : std::exchange(maybe_named_, {})) component->in_manifest = false;
  Components records;
  Components tombstones;
  Components receipts;
  for (const ComponentPtr& component : components) {
    const ComponentKind kind = component->info.kind;
    (kind == ComponentKind::kRecords    ? records
     : kind == ComponentKind::kReceipts ? receipts
                                        : tombstones)
        .push_back(component);
    component->in_manifest = true;
    generation_ = std::max(generation_, component->generation);
  }
  head_ = std::move(head);
  components_ = std::make_shared<Components>(std::move(components));
  records_ = std::make_shared<Components>(std::move(records));
  tombstones_ = std::make_shared<Components>(std::move(tombstones));
  receipts_ = std::make_shared<Components>(std::move(receipts));
  if (on_change_) on_change_();
}

Task<> Store::adopt(Manifest manifest, Components components) {
  manifest.components = {};
  std::ranges::sort(components, {}, &Component::place);
  for (const ComponentPtr& component : components) {
    if (!component->in_manifest.exchange(true)) maybe_named_.push_back(component);
  }
  co_await offload(runtime_, Priority::kFlush, [folder = folder_, serial = ++writes_, manifest, components] {
    Buffer contents;
    encode_manifest(contents, manifest, components);
    folder->write_manifest(serial, contents.view());
  });
  show(std::move(manifest), std::move(components));
}

Task<> Store::apply(Edit edit) {
  while (applying_) co_await applied_.wait();
  applying_ = true;
  const auto turn = on_release([this] {
    applying_ = false;
    applied_.notify();
  });
  Manifest head{.version = runtime_.random(),
                .checkpoint = edit.checkpoint.value_or(checkpoint()),
                .cutoff = std::max(cutoff(), edit.cutoff),
                .hidden_rows_dropped = hidden_rows_dropped() + edit.hidden_rows_dropped};
  Components components = *components_;
  std::erase_if(components, [&](const ComponentPtr& c) {
    return std::ranges::find(edit.removed, c) != edit.removed.end();
  });
  components.insert(components.end(), edit.added.begin(), edit.added.end());
  // A row that expired just as it was hidden may have gone uncounted.
  const auto hides_nothing = [](const ComponentPtr& c) {
    return c->info.kind == ComponentKind::kRecords || c->info.kind == ComponentKind::kReceipts;
  };
  if (head.checkpoint.carried_tombstones.empty() && head.checkpoint.erasure_rules.empty() &&
      std::ranges::all_of(components, hides_nothing))
    head.hidden_rows_dropped = std::max(head.hidden_rows_dropped, head.checkpoint.tombstones_logged);
  for (;;) {
    try {
      co_return co_await adopt(head, components);
    } catch (const Error& error) {
      spdlog::warn("cannot write a manifest: {}", error.message());
      ++runtime_.metrics()["lsm_failed_writes_total"];
    }
    co_await sleep(runtime_, kRetryDelay);
  }
}

Bytes Store::export_meta() const { return encode_meta(head_, *components_); }

Export Store::export_all() const {
  Export all{checkpoint().durable.position, export_meta()};
  for (const ComponentPtr& component : *components_) {
    all.files.push_back(export_file(component));
    all.names.push_back(Folder::name_of(component->info.identity));
  }
  return all;
}

std::vector<std::string> Store::paths() const {
  std::vector<std::string> paths;
  for (const ComponentInfo& info : decode_meta(export_meta()).components)
    paths.push_back(folder_->path_of(info.file));
  return paths;
}

ComponentPtr Store::find_whole(std::string_view name) const {
  uint64_t identity = 0;
  std::from_chars(name.begin(), name.end(), identity, 16);
  const auto found =
      std::ranges::find(*components_, identity, [](const ComponentPtr& c) { return c->info.identity; });
  return found == components_->end() || (*found)->failed_check ? nullptr : *found;
}

Task<> Store::install(Bytes meta, std::vector<std::string> paths) {
  Manifest manifest = decode_meta(std::move(meta));
  if (paths.size() != manifest.components.size())
    throw Error(sqlstate::kDamaged, "a peer's manifest does not match its files");
  Components components;
  for (size_t i = 0; i < paths.size(); ++i) {
    if (paths[i].empty()) {
      const std::string name = Folder::name_of(manifest.components[i].identity);
      if (!components.emplace_back(find_whole(name)))
        throw Error(sqlstate::kUnavailable, "{} is no longer here", name);
      continue;
    }
    const ComponentPtr component = components.emplace_back(new_copy(manifest.components[i]));
    const auto file = co_await offload(runtime_, Priority::kFlush, [component, path = paths[i]] {
      component->folder->move_in(path, component->info.file);
      return component->folder->open(component->info.file, true);
    });
    if (co_await checksum_of(runtime_, file) != component->info.checksum) {
      throw Error(sqlstate::kDamaged, "the copy {} fails its checksum", paths[i]);
    }
  }
  co_await adopt(std::move(manifest), std::move(components));
  discard_strangers();
}

}  // namespace millrace::lsm
