// Reads a node's components and manifests back just to check them, so that damage is repaired while the other
// replicas are whole.
#pragma once

#include <vector>

#include "base/async.h"
#include "lsm/disk/folder.h"

namespace millrace::lsm {

class Store;
struct Component;

// A round is cut into steps, and a file's random number says at which step its turn comes. So the work is
// spread evenly, nothing is remembered for a file, and one that is soon merged away is hardly ever read.
// Damage is reported as any reader reports it.
class Scrubber {
 public:
  Scrubber(Runtime& runtime, const Tuning& tuning);

  // Until the returned handle is destroyed.
  [[nodiscard]] std::shared_ptr<void> enrol(const Store& store);

 private:
  struct Member {
    const Store* store;
    uint64_t manifest_number;
  };

  Task<> keep_scrubbing();
  Task<> scrub(uint64_t step);
  Task<> scrub_manifest(std::shared_ptr<Folder> folder);
  Task<> scrub_component(std::weak_ptr<const Component> unpinned);
  Task<> read_through(std::shared_ptr<const Component> component);
  Task<Result<>> persevere(std::function<Task<>()> check);

  Runtime& runtime_;
  const Tuning& tuning_;
  const uint64_t steps_;
  std::vector<Member> members_;
  Metrics::Value& rounds_;
  Metrics::Value& bytes_;
  TaskScope tasks_;
};

}  // namespace millrace::lsm
