#include "window/merging/assembly_room.h"

#include "base/handle.h"

namespace millrace::window {
namespace {

// What a group takes while a window is assembled, beside its sums: if it gives a row, and if it seldom does.
constexpr size_t kRowBytes = 88;
constexpr size_t kTestedRowBytes = 16;
// There are only as many such as workers.
constexpr size_t kSmallBytes = size_t{1} << 20;
constexpr Duration kLookEvery = 5ms;

}  // namespace

size_t assembly_bytes(const Panes& panes, std::span<const Served> views) {
  const bool gives_all =
      std::ranges::any_of(views, [](const Served& one) { return !one.binding->view->having; });
  return panes.keys.rows * (panes.set->cell_bytes + (gives_all ? kRowBytes : kTestedRowBytes));
}

Task<std::shared_ptr<void>> reserve_assembly(const Context& context, size_t bytes) {
  if (bytes <= kSmallBytes) co_return nullptr;
  Metrics::Value& all = context.runtime.metrics()["window_assembly_bytes"];
  while (all > 0 && !context.memory->has_room_for(bytes)) co_await sleep(context.runtime, kLookEvery);
  // On the node's budget alone, since a set that fits must not be suspended for another's final. That still
  // takes back what views have borrowed, and has rows flushed.
  MemoryCharge charge(context.runtime.memory());
  charge.set(bytes);
  all += static_cast<int64_t>(bytes);
  co_return on_release([&all, charge = std::move(charge)] { all -= static_cast<int64_t>(charge.bytes()); });
}

}  // namespace millrace::window
