// The object stores of a real process.
#pragma once

#include <stop_token>

#include "backup/store/credentials.h"
#include "backup/store/fenced_store.h"
#include "runtime/blocking_calls.h"

namespace millrace::backup {

// Gives a variable's value, which is empty if it is not set.
using Environment = std::function<std::string(const char* name)>;

std::string process_environment(const char* name);

// Of a path or an s3:// URL. Throws kInvalidParameter.
Location parse_location(const std::string& text, const Environment& environment);

struct StoreLimits {
  Duration patience = 30s;  // A request to a bucket is tried again for so long, from its first failure.
  // Each location has so many threads at most, so those that hang leave the others theirs.
  size_t calls_per_location = 32;
  size_t locations = 1;  // That are sure of their threads.
  // A directory fails a call that takes longer, but for a listing. The call keeps its thread.
  std::optional<Duration> directory_call_time_max;
};

// It must outlive its stores. Their calls can block for long, so they have threads of their own.
class SystemStores {
 public:
  explicit SystemStores(Runtime& runtime, StoreLimits limits = {}) : runtime_(runtime), limits_(limits) {}

  Runtime& runtime() const { return runtime_; }
  const StoreLimits& limits() const { return limits_; }
  // Has its buckets take their credentials from what the shell command in kCredentialsCommand prints, if any.
  void use_credentials_command(const Environment& environment) {
    if (std::string command = environment(kCredentialsCommand); !command.empty())
      credentials_.emplace(*this, std::move(command));
  }
  std::optional<CredentialsCommand>& credentials() { return credentials_; }
  std::unique_ptr<FencedStore> open(const Location& location) {
    return std::visit([this](const auto& held) { return open_store(held); }, location);
  }

  // As offload(). `work` takes a token that says when the task has been cancelled. `location` is any name of
  // what it waits for.
  template <class Work, class T = std::invoke_result_t<Work&, std::stop_token>>
  Task<T> run(std::string location, Work work, std::optional<Duration> time_max = {}) {
    std::shared_ptr<void> turn = co_await take_turn(std::move(location), time_max);
    co_return co_await calls_.run(
        [work = std::move(work), turn = std::move(turn)](std::stop_token stop) mutable -> T {
          try {
            return work(std::move(stop));
          } catch (const std::exception& error) {
            throw Error(sqlstate::kStoreFailed, "{}", error.what());
          }
        },
        time_max);
  }

 private:
  struct Turns;

  static constexpr int kNiceness = 10;

  // Any thread may release the result. A call keeps it until it returns, even if nobody waits for that.
  Task<std::shared_ptr<void>> take_turn(std::string location, std::optional<Duration> time_max);

  std::unique_ptr<FencedStore> open_store(const Directory& directory);
  std::unique_ptr<FencedStore> open_store(const Bucket& bucket);

  Runtime& runtime_;
  StoreLimits limits_;
  std::map<std::string, std::weak_ptr<Turns>> turns_;  // By location.
  std::optional<CredentialsCommand> credentials_;
  BlockingCalls calls_{runtime_, "backup", limits_.calls_per_location * limits_.locations, kNiceness};
};

}  // namespace millrace::backup
