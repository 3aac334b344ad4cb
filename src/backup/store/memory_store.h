// An object store for simulations.
#pragma once

#include <map>

#include "backup/store/object_store.h"

namespace millrace::backup {

// Each process has its own, and all share the objects.
class MemoryStore final : public ObjectStore {
 public:
  struct Objects {
    std::function<Timestamp()> clock;
    std::map<std::string, std::pair<Bytes, Timestamp>> by_key;
    Duration latency = 10ms;
  };

  MemoryStore(Runtime& runtime, Objects& objects) : runtime_(runtime), objects_(objects) {}

  Task<std::optional<Bytes>> get(std::string key) override {
    co_await travel();
    const auto found = objects_.by_key.find(key);
    co_return found == objects_.by_key.end() ? std::nullopt : std::optional(found->second.first);
  }

  Task<> put(std::string key, Bytes contents) override {
    co_await travel();
    objects_.by_key[key] = {contents, objects_.clock()};
  }

  Task<> remove(std::string key) override {
    co_await travel();
    objects_.by_key.erase(key);
  }

  Task<std::vector<ObjectInfo>> list(std::string prefix, size_t /*enough*/) override {
    co_await travel();
    std::vector<ObjectInfo> found;
    for (const auto& [key, object] : objects_.by_key) {
      if (key.starts_with(prefix)) found.emplace_back(key, object.first.size(), object.second);
    }
    co_return found;
  }

 private:
  Task<> travel() { return sleep(runtime_, jittered(runtime_, objects_.latency)); }

  Runtime& runtime_;
  Objects& objects_;
};

}  // namespace millrace::backup
