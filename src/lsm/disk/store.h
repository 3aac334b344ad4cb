// The durable half of a tree: its manifest, and the components that it names.
#pragma once

#include "base/async.h"
#include "lsm/disk/component.h"
#include "lsm/disk/owner.h"

namespace millrace::lsm {

// What it reports is always on disk. Use it only on the event loop. A task may be abandoned at any point, and
// its awaiter resumes in the same turn of the loop as its change shows.
class Store {
 public:
  // A change to the manifest.
  struct Edit {
    std::optional<Checkpoint> checkpoint;
    Components added;
    Components removed;
    Timestamp cutoff = kBeginningOfTime;
    uint64_t hidden_rows_dropped = 0;  // By this change.
  };

  // `on_damage` is told only about the present contents.
  Store(std::shared_ptr<Storage> storage, std::string directory, OnDamage on_damage);
  ~Store() { folder_->close(); }

  // Reads the manifest, if there is one. Throws, and stays empty, if it cannot.
  void load();

  const std::shared_ptr<Folder>& folder() const { return folder_; }
  // Zero until there is a manifest.
  uint64_t version() const { return head_.version; }
  const Checkpoint& checkpoint() const { return head_.checkpoint; }
  Timestamp cutoff() const { return head_.cutoff; }
  uint64_t hidden_rows_dropped() const { return head_.hidden_rows_dropped; }
  // In the order of their beginnings: all, and those of each sort.
  const std::shared_ptr<const Components>& components() const { return components_; }
  const std::shared_ptr<const Components>& records() const { return records_; }
  const std::shared_ptr<const Components>& tombstones() const { return tombstones_; }
  const std::shared_ptr<const Components>& receipts() const { return receipts_; }
  // The greatest of the components', or of any that there have been.
  uint64_t generation() const { return generation_; }
  // Has one listener, until the returned handle is destroyed.
  [[nodiscard]] std::shared_ptr<void> on_change(std::function<void()> listener);

  // For a writer to fill in.
  std::shared_ptr<Component> new_component(uint64_t generation, Position last_position, bool merged) const;
  // For the bytes of another replica's component.
  ComponentPtr new_copy(ComponentInfo info) const;

  // Waits its turn, and tries until the disk takes it.
  Task<> apply(Edit edit);

  Bytes export_meta() const;
  Export export_all() const;
  std::vector<std::string> paths() const;
  // By its name in an export. Null if it is not here, or has failed a check.
  ComponentPtr find_whole(std::string_view name) const;
  // These two replace everything, so no apply() may be running. `components` are copies of the manifest's.
  Task<> adopt(Manifest manifest, Components components);
  Task<> install(Bytes meta, std::vector<std::string> paths);
  void destroy(TrashBatch& trash) { folder_->destroy(trash); }

 private:
  void show(Manifest head, Components components);
  void discard_strangers();

  Runtime& runtime_;
  std::shared_ptr<Folder> folder_;
  Manifest head_;  // Without its components.
  std::shared_ptr<const Components> components_ = std::make_shared<Components>();
  std::shared_ptr<const Components> records_ = components_;
  std::shared_ptr<const Components> tombstones_ = components_;
  std::shared_ptr<const Components> receipts_ = components_;
  Components maybe_named_;  // By writes that failed, were abandoned, or are running.
  uint64_t generation_ = 1;
  uint64_t writes_ = 0;
  bool applying_ = false;
  bool swept_ = false;  // Of strangers, which is safe only before this store has begun any file.
  Signal applied_;
  std::function<void()> on_change_;
};

// Of an export. Throws kUnsupported for a newer format.
Manifest decode_meta(Bytes meta);
// The meta of an export that leaves nothing to its log, for a tree whose log is another and goes on after
// `at`.
Bytes in_new_log(Bytes meta, const Commit& at, uint64_t version);

// Of a whole file, read in steps on a worker.
Task<uint32_t> checksum_of(Runtime& runtime, std::shared_ptr<File> file);

}  // namespace millrace::lsm
