#include "window/subscribe/baselines.h"

#include "base/handle.h"

namespace millrace::window {

Baselines::Baselines(Runtime& runtime)
    : limit_bytes_(runtime.memory().windows_bytes_max() / 4), charge_(runtime.memory()) {}

Baselines::Baseline Baselines::keep(const SharedWindowVersion& window_version) {
  if (const auto known = by_address_.find(window_version.get()); known != by_address_.end())
    return known->second->given.lock();
  const size_t bytes = window_version->memory_bytes();
  if (window_version->is_paged() || bytes > limit_bytes_ / 2) return nullptr;
  while (charge_.bytes() + bytes > limit_bytes_) {
    drop(kept_.front());
    dropped_.splice(dropped_.end(), kept_, kept_.begin());
  }
  charge_.set(charge_.bytes() + bytes);
  const auto place = kept_.insert(kept_.end(), {window_version});
  by_address_[window_version.get()] = &*place;
  const auto forget = [this, place] {
    std::list<Kept>& list = place->window_version ? kept_ : dropped_;
    if (place->window_version) drop(*place);
    list.erase(place);
  };
  Baseline baseline(on_release(forget), &place->window_version);
  place->given = baseline;
  return baseline;
}

void Baselines::drop(Kept& kept) {
  charge_.set(charge_.bytes() - kept.window_version->memory_bytes());
  by_address_.erase(kept.window_version.get());
  kept.window_version = nullptr;
}

}  // namespace millrace::window
