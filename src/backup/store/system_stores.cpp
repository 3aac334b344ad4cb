#include "backup/store/system_stores.h"

namespace millrace::backup {

struct SystemStores::Turns {
  explicit Turns(Runtime& runtime) : ended(runtime) {}

  size_t taken = 0;
  Signal ended;
};

Task<std::shared_ptr<void>> SystemStores::take_turn(std::string location, std::optional<Duration> time_max) {
  std::erase_if(turns_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Turns> turns = turns_[location].lock();
  if (!turns) turns_[location] = turns = std::make_shared<Turns>(runtime_);
  const Instant began_at = runtime_.now();
  while (turns->taken == limits_.calls_per_location) {
    if (!time_max) {
      co_await turns->ended.wait();
    } else if (!co_await turns->ended.wait_until(began_at + *time_max)) {
      throw Error(sqlstate::kUnavailable, "no answer came in {} s", *time_max / 1s);
    }
  }
  ++turns->taken;
  co_return on_release([&runtime = runtime_, turns = std::move(turns)] mutable {
    runtime.post([turns = std::move(turns)] {
      --turns->taken;
      turns->ended.notify();
    });
  });
}

}  // namespace millrace::backup
