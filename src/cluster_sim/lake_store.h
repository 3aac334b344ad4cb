// A bucket with conditional writes, for the simulated nodes to keep a lake in.
#pragma once

#include "backup/store/fenced_store.h"
#include "sim_runtime/world.h"

namespace millrace::simulation {

class LakeStore {
 public:
  explicit LakeStore(sim::World& world) : random_(world.random()) {}

  std::unique_ptr<backup::FencedStore> open(Runtime& runtime);
  // A write that was held up in the network arrives now, if there is one.
  void deliver_one();

  // While it is set, calls fail before or after they take effect, and writes are held up.
  bool is_faulty = false;
  bool is_cut_off = false;
  std::function<void(const std::string& key, const Bytes& contents)> on_write;
  uint64_t fenced = 0;  // How many writes that were held up it has refused.

 private:
  class Client;
  class Upload;

  // As in S3, the condition is on the contents.
  struct Write {
    std::string key;
    std::optional<Bytes> expected;
    Bytes contents;
  };

  // One way of a call. Throws if it is lost.
  Task<> travel(Runtime& runtime);
  std::optional<Bytes> find(const std::string& key) const;
  bool apply(const Write& write);

  sim::Random& random_;
  std::map<std::string, Bytes> objects_;
  std::vector<Write> held_up_;
};

}  // namespace millrace::simulation
