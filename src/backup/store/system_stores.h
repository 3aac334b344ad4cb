// The object stores of a real process.
#pragma once

#include <stop_token>

#include "backup/store/credentials.h"
#include "backup/store/object_store.h"
#include "runtime/blocking_calls.h"

namespace millrace::backup {

// Gives a variable's value, which is empty if it is not set.
using Environment = std::function<std::string(const char* name)>;

// Of a path or an s3:// URL. Throws kInvalidParameter.
Location parse_location(const std::string& text, const Environment& environment);

// It must outlive its stores. Their calls can block for long, so they have threads of their own.
class SystemStores {
 public:
  explicit SystemStores(Runtime& runtime) : runtime_(runtime) {}

  Runtime& runtime() const { return runtime_; }
  // Has its buckets take their credentials from what a shell command prints.
  void use_credentials_command(std::string command) { credentials_.emplace(*this, std::move(command)); }
  std::optional<CredentialsCommand>& credentials() { return credentials_; }
  std::unique_ptr<ObjectStore> open(const Location& location) {
    return std::visit([this](const auto& held) { return open_store(held); }, location);
  }

  // As offload(). `work` takes a token that says when the task has been cancelled.
  template <class Work, class T = std::invoke_result_t<Work&, std::stop_token>>
  Task<T> run(Work work) {
    return calls_.run([work = std::move(work)](std::stop_token stop) mutable -> T {
      try {
        return work(std::move(stop));
      } catch (const std::exception& error) {
        throw Error(sqlstate::kStoreFailed, "{}", error.what());
      }
    });
  }

 private:
  static constexpr size_t kThreadsMax = 32;
  static constexpr int kNiceness = 10;

  std::unique_ptr<ObjectStore> open_store(const Directory& directory);
  std::unique_ptr<ObjectStore> open_store(const Bucket& bucket);

  Runtime& runtime_;
  std::optional<CredentialsCommand> credentials_;
  BlockingCalls calls_{runtime_, "backup", kThreadsMax, kNiceness};
};

}  // namespace millrace::backup
