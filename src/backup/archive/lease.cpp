#include "backup/archive/lease.h"

#include <spdlog/spdlog.h>

#include <map>

namespace millrace::backup {
namespace {

constexpr const char* kLeasePrefix = "leases/";
constexpr Duration kRenewalPeriod = 2s;
constexpr Duration kPollInterval = 500ms;

std::string prefix_of(Lease::Kind kind) {
  return fmt::format("{}{}-", kLeasePrefix, kind == Lease::Kind::kUse ? "use" : "delete");
}

}  // namespace

Task<> Lease::take() {
  renewing_.cancel();
  if (!key_.empty()) co_await store_.remove(key_);
  // A new one, since a rival may be about to remove one that it has seen expire.
  key_ = fmt::format("{}{:016x}", prefix_of(kind_), runtime_.random());
  const Timestamp began_at = runtime_.wall_time();
  co_await store_.put(key_, {});
  renewed_at_ = began_at;
  renewing_.spawn(keep_renewing());
}

bool Lease::is_unbroken() const {
  return renewed_at_ && std::chrono::abs(runtime_.wall_time() - *renewed_at_) < kLifetime / 2;
}

void Lease::check_unbroken() const {
  if (!is_unbroken())
    throw Error(sqlstate::kCancelled, "the lease on the location has lapsed; run the command again");
}

Task<> Lease::while_unbroken(Task<> work) {
  bool has_ended = false;
  Signal ended(runtime_);
  const auto watch = [&] -> Task<> {
    while (!has_ended && !co_await ended.wait_for(kPollInterval)) check_unbroken();
  };
  const auto run = [&] -> Task<> {
    co_await work;
    has_ended = true;
    ended.notify();
  };
  std::vector<Task<>> both;
  both.push_back(watch());
  both.push_back(run());
  co_await when_all(runtime_, std::move(both));
}

Task<> Lease::keep_renewing() {
  for (;;) {
    co_await sleep(runtime_, kRenewalPeriod);
    const Timestamp began_at = runtime_.wall_time();
    try {
      co_await store_.put(key_, {});
      renewed_at_ = is_unbroken() ? std::optional(began_at) : std::nullopt;
    } catch (const Error& error) {
      spdlog::debug("a lease was not renewed: {}", error.message());
    }
  }
}

Task<> Lease::release_after(Task<> work) {
  std::exception_ptr failure;
  try {
    co_await work;
  } catch (const Error&) {
    failure = std::current_exception();
  }
  try {
    const bool is_taken = renewing_.size() > 0;
    renewing_.cancel();
    if (is_taken) co_await store_.remove(key_);
  } catch (const Error& error) {
    spdlog::debug("a lease is left to expire: {}", error.message());
  }
  if (failure) std::rethrow_exception(failure);
}

Task<std::vector<ObjectInfo>> Lease::rivals() {
  const std::vector<ObjectInfo> all = co_await store_.list_all(kLeasePrefix);
  const auto own = std::ranges::find(all, key_, &ObjectInfo::key);
  std::vector<ObjectInfo> rivals;
  for (const ObjectInfo& lease : all) {
    if (own != all.end() && own->modified_at - lease.modified_at > kLifetime) {
      if (kind_ == Kind::kDelete) co_await store_.remove(lease.key);
    } else if (!lease.key.starts_with(prefix_of(kind_))) {
      rivals.push_back(lease);
    }
  }
  co_return rivals;
}

Task<> Lease::await_rivals() {
  while (!(co_await rivals()).empty()) co_await sleep(runtime_, kPollInterval);
}

Task<bool> Lease::has_living_rival() {
  for (std::map<std::string, Timestamp> first_seen;; co_await sleep(runtime_, kPollInterval)) {
    const std::vector<ObjectInfo> leases = co_await rivals();
    if (leases.empty()) co_return false;
    for (const ObjectInfo& lease : leases) {
      if (first_seen.try_emplace(lease.key, lease.modified_at).first->second != lease.modified_at)
        co_return true;
    }
  }
}

}  // namespace millrace::backup
