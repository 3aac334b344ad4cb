#include "cluster_sim/change_follower.h"

#include "cluster_sim/sql_clients.h"
#include "lsm/rows/keys.h"

namespace millrace::simulation {
namespace {

auto hashes_of(const Batch& rows) {
  std::vector<std::pair<uint64_t, uint64_t>> hashes;
  if (rows.rows == 0) return hashes;
  const std::vector<uint64_t> keys = hash_rows(rows, Rows{1});
  for (const uint64_t whole : hash_rows(rows, lsm::consecutive(rows.columns.size())))
    hashes.emplace_back(keys[hashes.size()], whole);
  return hashes;
}

}  // namespace

void ChangeFollower::tick() {
  if (!seat_.keep()) return;
  const size_t at = seat_.node();
  const window::ViewPtr view = catalog::find(stage_.nodes.node(at)->catalog.state()->views, view_);
  if (!view) return seat_.leave();
  stage_.nodes.spawn(at, [this, at, view, seat = seat_.number()] { return follow(at, view, seat); });
}

Task<> ChangeFollower::follow(size_t at, window::ViewPtr view, uint64_t seat) {
  const auto is_seated = [&] { return seat == seat_.number() && stage_.nodes.machine(at).running(); };
  window::SubscribeRequest request{
      .views = {view}, .emit = window::Emit::kChanges, .from = Scenario::kFirstEventTime - 1min};
  if (!cursor_.empty()) request.after = {cursor_};
  try {
    const auto subscription = stage_.nodes.node(at)->windows.subscribe(std::move(request));
    while (is_seated()) {
      for (const window::EventPtr& event : co_await subscription->next()) {
        if (!is_seated()) co_return;
        take(*event);
        if (!event->cursor.empty()) cursor_ = event->cursor + subscription->cursor_suffix(*event);
      }
    }
  } catch (const Error& error) {
    if (is_seated()) stage_.fail(fmt::format("a subscription to {} failed: {}", view_, error.message()));
  }
}

void ChangeFollower::take(const window::Event& event) {
  if (event.type != window::Event::Type::kWindow) return;
  Window& window = windows_[event.window.end];
  if (event.whole) window.clear();
  for (const auto& [key, row] : hashes_of(event.removed)) window.erase(key);
  for (const auto& [key, row] : hashes_of(event.rows)) window[key] = row;
  if (window.empty()) windows_.erase(event.window.end);
  if (!event.whole) ++stage_.counters["corrections_followed"];
}

Task<bool> ChangeFollower::is_up_to_date(size_t at) {
  const auto read = co_await attempt_sql(
      stage_, at, fmt::format("SELECT * FROM {} WHERE window_status IN ('final', 'restated')", view_));
  if (!read) co_return false;
  std::map<Timestamp, Window> windows;
  for (Batch rows : *read) {
    rows.columns.pop_back();
    for (size_t row = 0; const auto& hashes : hashes_of(rows))
      windows[timestamp(rows.columns[0].as<int64_t>()[row++])].insert(hashes);
  }
  if (windows != windows_) spdlog::info("the subscriber of {} lacks a change", view_);
  co_return windows == windows_;
}

}  // namespace millrace::simulation
