#include "cluster_sim/lake_store.h"

namespace millrace::simulation {

class LakeStore::Upload final : public backup::Replacement {
 public:
  Upload(LakeStore& store, Runtime& runtime, std::string key)
      : store_(store), runtime_(runtime), write_{key, store.find(key)} {}

  bool has_predecessor() const override { return write_.expected.has_value(); }

  Task<> append(Bytes bytes) override {
    contents_.append(bytes.view());
    co_return;
  }

  Task<> commit() override {
    write_.contents = contents_.share();
    if (store_.is_faulty && store_.random_.chance(0.03)) {
      store_.held_up_.push_back(write_);
      throw Error(sqlstate::kStoreFailed, "the store has not answered");
    }
    co_await store_.travel(runtime_);
    const bool is_applied = store_.apply(write_);
    co_await store_.travel(runtime_);
    if (!is_applied) throw backup::replaced_by_another(write_.key);
  }

 private:
  LakeStore& store_;
  Runtime& runtime_;
  Write write_;
  Buffer contents_;
};

class LakeStore::Client final : public backup::FencedStore {
 public:
  Client(LakeStore& store, Runtime& runtime) : store_(store), runtime_(runtime) {}

  Task<std::optional<Bytes>> get(std::string key) override {
    co_await store_.travel(runtime_);
    const std::optional<Bytes> found = store_.find(key);
    co_await store_.travel(runtime_);
    co_return found;
  }

  Task<std::vector<backup::ObjectInfo>> list(std::string prefix, size_t /*enough*/) override {
    co_await store_.travel(runtime_);
    std::vector<backup::ObjectInfo> found;
    for (const auto& [key, contents] : store_.objects_) {
      if (key.starts_with(prefix)) found.push_back({key, contents.size()});
    }
    co_await store_.travel(runtime_);
    co_return found;
  }

  Task<std::unique_ptr<backup::Replacement>> replace(std::string key) override {
    co_await store_.travel(runtime_);
    auto upload = std::make_unique<Upload>(store_, runtime_, std::move(key));
    co_await store_.travel(runtime_);
    co_return upload;
  }

  Task<> put(std::string /*key*/, Bytes /*contents*/) override { return refuse(); }
  Task<> remove(std::string /*key*/) override { return refuse(); }

 private:
  static Task<> refuse() {
    invariant(false, "a lake's writes are fenced");
    co_return;
  }

  LakeStore& store_;
  Runtime& runtime_;
};

std::unique_ptr<backup::FencedStore> LakeStore::open(Runtime& runtime) {
  return std::make_unique<Client>(*this, runtime);
}

Task<> LakeStore::travel(Runtime& runtime) {
  co_await sleep(runtime, random_.between(1ms, is_faulty && random_.chance(0.01) ? 3s : 10ms));
  if (is_faulty && (is_cut_off || random_.chance(0.005)))
    throw Error(sqlstate::kStoreFailed, "the store has not answered");
}

std::optional<Bytes> LakeStore::find(const std::string& key) const {
  const auto found = objects_.find(key);
  return found == objects_.end() ? std::nullopt : std::optional(found->second);
}

bool LakeStore::apply(const Write& write) {
  if (find(write.key) != write.expected) return false;
  objects_[write.key] = write.contents;
  on_write(write.key, write.contents);
  return true;
}

void LakeStore::deliver_one() {
  if (held_up_.empty()) return;
  const auto write = held_up_.begin() + static_cast<ptrdiff_t>(random_.below(held_up_.size()));
  fenced += apply(*write) ? 0 : 1;
  held_up_.erase(write);
}

}  // namespace millrace::simulation
