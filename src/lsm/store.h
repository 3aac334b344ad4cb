// The durable half of a tree: its manifest, and the components that it names.
#pragma once

#include "base/async.h"
#include "lsm/component.h"
#include "lsm/tree.h"

namespace millrace::lsm {

// What it reports is always on disk. Use it only on the event loop.
class Store {
 public:
  // A change to the manifest.
  struct Edit {
    std::optional<Checkpoint> checkpoint;
    Components added;
    Components removed;
    Timestamp cutoff = kBeginningOfTime;
  };

  // `on_damage` is told only about the present contents.
  Store(std::shared_ptr<Storage> storage, std::string directory, Tree::OnDamage on_damage);
  ~Store() { folder_->close(); }

  // Reads the manifest, if there is one. Throws, and stays empty, if it cannot.
  void load();

  const Checkpoint& checkpoint() const { return checkpoint_; }
  Timestamp cutoff() const { return cutoff_; }
  // In the order of their beginnings.
  const std::shared_ptr<const Components>& components() const { return components_; }
  // The greatest of the components', or of any that there have been.
  uint64_t generation() const { return generation_; }

  // For a writer to fill in.
  std::shared_ptr<Component> new_component(uint64_t generation, Position last_position, bool merged) const;

  // Waits its turn, and tries until the disk takes it. The awaiter resumes in the same turn of the loop as
  // the change shows.
  Task<> apply(Edit edit);

  Export export_all() const;
  // As Tree::install. No apply() may be running.
  Task<> install(Bytes meta, std::vector<std::string> paths);
  void destroy() { folder_->destroy(); }

 private:
  Task<> replace(Checkpoint checkpoint, Timestamp cutoff, Components components);
  void adopt(Checkpoint checkpoint, Timestamp cutoff, Components components);

  Runtime& runtime_;
  std::shared_ptr<Folder> folder_;
  Checkpoint checkpoint_;
  Timestamp cutoff_ = kBeginningOfTime;
  std::shared_ptr<const Components> components_ = std::make_shared<Components>();
  uint64_t generation_ = 1;
  uint64_t writes_ = 0;
  bool writing_ = false;
  Signal written_;
};

}  // namespace millrace::lsm
