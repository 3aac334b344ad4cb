#include "cluster_sim/eraser.h"

#include "cluster_sim/old_cursor.h"
#include "cluster_sim/statements.h"

namespace millrace::simulation {
namespace {

// Without `before`, an erasure covers the event times before its call.
constexpr Timestamp kAllTime = sim::World::kStart;

}  // namespace

void Eraser::tick() {
  if (!stage_.scenario.erases) return;
  if (pending_ != nullptr || (!stage_.healed && stage_.random.chance(chance_)))
    calls_.start_alone(std::bind_front(&Eraser::erase, this));
  if (!stage_.healed && !stage_.scenario.steady && stage_.random.chance(chance_))
    others_.start_alone(
        std::bind_front(stage_.random.chance(0.3) ? &Eraser::vacuum : &Eraser::read_aside, this));
}

bool Eraser::may_cut(const Erasure& erasure, const ViewSpec& view) const {
  const Timestamp start = view.start_of(view.end_after(erasure.before));
  const auto is_at_edge = [&](const Key& key) { return key.id == erasure.meter; };
  const TimeRange edge{erasure.before, erasure.before + 1us};
  if (view.joins_right && view.wiring != ViewSpec::Join::kNone &&
      std::ranges::any_of(std::views::keys(stage_.model.readings.within(edge)), is_at_edge))
    return true;
  return view.is_rollup && view.by_meter &&
         start < std::min(erasure.before, stage_.model.kept_from() + view.reach);
}

bool Eraser::reaches_expired_total(const Erasure& erasure) const {
  const std::vector<ViewSpec>& views = stage_.scenario.views;
  const auto is_saved_total = [&](const ViewSpec& view) {
    if (!view.is_rollup || !view.by_meter || !view.joins_groups) return false;
    return views[view.source.value()].is_rollup && !views[*view.source].joins_groups;
  };
  const Timestamp expired_before = stage_.model.gone_before(erasure.sent_at);
  const auto covers = [&](const Key& key) { return erasure.covers(key); };
  return std::ranges::any_of(views, is_saved_total) &&
         std::ranges::any_of(std::views::keys(stage_.model.readings.within({.end = expired_before})), covers);
}

Task<> Eraser::erase(size_t at) {
  const bool is_first_call = pending_ == nullptr;
  if (is_first_call) {
    const auto meter = static_cast<int32_t>(stage_.random.below(stage_.scenario.meters));
    const bool is_whole = meter % 3 == 0 && stage_.random.chance(0.5);
    pending_ = &stage_.model.begin_erasure(
        meter, is_whole ? kAllTime : floor_to(stage_.draw_event_time(), Scenario::kErasureGrain));
  }
  const std::string before = pending_->before == kAllTime ? "" : ", before => " + literal(pending_->before);
  const auto answer = co_await attempt_sql(
      stage_, at, fmt::format(R"(CALL erase('readings', '{{"meter": {}}}'{}))", pending_->meter, before),
      "22023");
  if (!answer) co_return;
  Erasure& erasure = *std::exchange(pending_, nullptr);
  if (!answer->is_refused) {
    stage_.model.note_known(erasure);
    erasure.promised_at = erasure.known_at;
    ++stage_.counters[before.empty() ? "meters_erased" : "meters_erased_before_a_time"];
    stage_.counters["erasures_under_expired_totals"] += reaches_expired_total(erasure) ? 1 : 0;
    co_return;
  }
  const auto is_cut = [&](const ViewSpec& view) { return may_cut(erasure, view); };
  if (before.empty() || std::ranges::none_of(stage_.scenario.views, is_cut))
    stage_.fail("an erasure was refused, though it cuts no window without records and no join");
  if (is_first_call) erasure.sent_at = kNever;
  ++stage_.counters["erasures_refused"];
}

Task<> Eraser::vacuum(size_t at) {
  if (stage_.random.chance(0.5)) co_return co_await vacuum_under_cursor(stage_, at);
  const Moment began = stage_.model.now();
  if (co_await attempt_sql(stage_, at, "VACUUM readings")) stage_.on_vacuumed(began);
}

Task<> Eraser::read_aside(size_t at) {
  const Moment began = stage_.model.now();
  const auto answer = co_await attempt_sql(stage_, at, select_all(kReadings) + "_aside");
  if (!answer) co_return;
  for (const Row& row : rows_in(answer->batches)) {
    if (stage_.model.readings.is_erased(row.key, began))
      stage_.fail(fmt::format("the audit trail showed {}, which was erased", note_of(row.key)));
  }
}

Task<bool> Eraser::check_purge(size_t at, Moment erased_by) {
  if (!co_await attempt_sql(stage_, at, "VACUUM")) co_return false;
  stage_.on_vacuumed(erased_by);
  std::set<std::string, std::less<>> notes;
  for (const Erasure& erasure : stage_.model.erasures()) {
    if (erasure.known_at > erased_by) continue;
    for (const Key& key : std::views::keys(stage_.model.readings.within({.end = erasure.before}))) {
      // The older windows of a roll-up that is not by the key stay as they are. So do any roll-up's rows of
      // later records, which may have had this one for a predecessor.
      const auto may_keep = [&](const ViewSpec& view) {
        return view.is_rollup && (!view.by_meter || (view.reach > 0s && erasure.before != kAllTime)) &&
               view.aggregates == ViewSpec::Aggregates::kMany &&
               view.needed_from(view.end_after(key.time)) < stage_.model.kept_from(erasure.known_at);
      };
      if (erasure.covers(key) && std::ranges::none_of(stage_.scenario.views, may_keep))
        notes.insert(note_of(key));
    }
  }
  for (size_t node = 0; node < stage_.nodes.size(); ++node) {
    if (stage_.nodes.newest_catalog()->find_node(stage_.nodes.addresses()[node]) == nullptr) continue;
    for (const auto& [path, file] : stage_.nodes.machine(node).volume().files()) {
      const std::string_view bytes = file->bytes();
      for (size_t next = 0; (next = bytes.find("<key ", next)) != std::string_view::npos; ++next) {
        const std::string_view note = bytes.substr(next, bytes.find('>', next) + 1 - next);
        if (notes.contains(note))
          stage_.fail(fmt::format("after VACUUM, n{}'s {} has {}, which was erased", node, path, note));
      }
    }
  }
  co_return true;
}

}  // namespace millrace::simulation
