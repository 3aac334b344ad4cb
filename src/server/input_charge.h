// Limits on what all clients together can make a node hold.
#pragma once

#include "base/runtime.h"
#include "server/running.h"

namespace millrace::server {

inline constexpr std::string_view kTooMuchInput = "53400";

// Each has a share of memory to itself, so that a flood of one kind does not shut out the others.
enum class InputKind : uint8_t {
  kMessage,  // Heads, statements, parse trees and replies. Those of over 1 MiB have their own share.
  kLongRecord,
  kCompressionWindow,
  kParquet,
  kLongRows,  // Of results, until they are sent.
};

// Some bytes of a share, for as long as this lives. A few kilobytes are never refused, nor is a charge that
// is alone. It may be destroyed on any thread.
class InputCharge {
 public:
  // Called when a wait for room begins. Its result lives until that ends.
  using OnWait = std::function<std::shared_ptr<void>()>;

  explicit InputCharge(Runtime& runtime, InputKind kind = InputKind::kMessage)
      : runtime_(runtime), kind_(kind) {}
  InputCharge(const InputCharge&) = delete;
  ~InputCharge() { release(); }

  // False, with nothing changed, if there is no room for it to grow.
  [[nodiscard]] bool try_set(size_t bytes) { return try_set(bytes, false); }
  // These throw kTooMuchInput instead: at once, or after waiting for room.
  void set(size_t bytes);
  Task<> wait_to_set(size_t bytes, OnWait on_wait = {});

  // Runs `read`, which waits for the client. Throws kTooMuchInput if the client sends next to nothing for
  // some seconds, while it holds room that others are refused. Tell note_received() of what it does send.
  template <class T>
  Task<T> await_sender(Task<T> read) {
    return bytes_ == 0 ? std::move(read) : watch(std::move(read));
  }
  void note_received(size_t bytes) { trial_.received_bytes += bytes; }

 private:
  // A sender is judged each time that it has been waited for this long in all.
  static constexpr Duration kTrialTime = 5s;

  struct Trial {
    Duration waited{};
    size_t received_bytes = 0;
    std::optional<int64_t> refusals_before;
  };

  template <class T>
  Task<T> watch(Task<T> read) {
    Signal wake(runtime_);
    Running reading(std::move(read), wake);
    while (!reading.done()) co_await wait_and_judge(wake);
    co_return reading.take();
  }
  bool try_set(size_t bytes, bool would_wait);
  Task<> wait_and_judge(Signal& wake);
  void release();

  Runtime& runtime_;
  InputKind kind_;
  Metrics::Value* share_ = nullptr;
  int64_t bytes_ = 0;
  Trial trial_;
};

}  // namespace millrace::server
