#include "cluster_sim/epilogue.h"
#include "cluster_sim/statements.h"

#include <fmt/ranges.h>

namespace millrace::simulation {
namespace {

constexpr Duration kPatience = 60s;

}  // namespace

Epilogue::Epilogue(Stage& stage, Timestamp watermark) : stage_(stage), watermark_(watermark) {
  std::ranges::fill(stage.sound_since, Duration::zero());
  stage.model.limit_watermark(kEndOfTime);
  for (size_t index = 0; index < stage.nodes.size(); ++index) stage.nodes.start(index);
}

// The processes hold tasks that refer to this.
Epilogue::~Epilogue() {
  for (size_t index = 0; index < stage_.nodes.size(); ++index) stage_.nodes.machine(index).kill();
}

void Epilogue::subscribe() {
  for (const ViewSpec& view : stage_.scenario.views) listeners_.push_back({view, Seat(stage_)});
}

void Epilogue::insert(Timestamp time, bool is_safe) {
  Ledger& readings = stage_.model.readings;
  const Moment sent_at = stage_.model.now();
  std::vector<Row> rows;
  std::vector<std::string> values;
  for (int32_t meter = 0; meter < stage_.scenario.meters; ++meter) {
    const auto load = static_cast<int32_t>(stage_.random.below(Scenario::kLoadMax));
    rows.push_back(readings.offer_next_version({time, meter}, load));
    values.push_back(
        fmt::format("({}, {}, {}, 1, {})", meter, literal(time), load, meter % Scenario::kFeeders));
  }
  sql(fmt::format("INSERT INTO readings (meter, ts, load, version, feeder) VALUES {}",
                  fmt::join(values, ", ")));
  // After a long run, retention's edge has overtaken the event time, and the rows may have been set aside.
  if (time < stage_.scenario.kept_from(stage_.world.elapsed())) return;
  for (const Row& row : rows) {
    if (is_safe && !readings.may_be_erased(row.key))
      readings.on_outcome(row, partition::Outcome::kSaved, sent_at);
  }
}

void Epilogue::seal() { sql(fmt::format("CALL seal('readings', {})", literal(watermark_))); }

void Epilogue::write_steps(bool is_safe) {
  for (uint64_t steps = 1 + stage_.random.below(3); steps > 0; --steps) {
    insert(watermark_ + 1s, is_safe);
    watermark_ += kStep;
    seal();
  }
}

void Epilogue::judge_views() {
  watermark_ += 30s;
  seal();
  for (Ledger* ledger : stage_.model.ledgers()) {
    const Moment began = stage_.model.now();
    ledger->check_scan(rows_in(sql(select_all(ledger->table()))), kBeginningOfTime, began);
    ledger->close();
  }
  for (const Listener& listener : listeners_) {
    Windows read;
    for (const Batch& batch : sql("SELECT * FROM " + listener.view.name)) {
      for (size_t row = 0; row < batch.rows; ++row)
        add_row(read[timestamp(batch.columns[1].as<int64_t>()[row])], batch, row);
    }
    const std::string fault = fault_in(listener.view, read);
    require(fault.empty(), "in the epilogue, a read was wrong: {}", fault);
    await_last_word([&] { return fault_in(listener.view, listener.windows); });
  }
}

std::string Epilogue::fault_in(const ViewSpec& view, const Windows& copy) const {
  const Model& model = stage_.model;
  for (const Timestamp end : view.ends_in({Scenario::kBeforeAllWindows, watermark_ + 1us})) {
    if (view.start_of(end) < model.shown_from(view, kNever) && !copy.contains(end)) continue;
    if (std::string fault = fault_of(model, view, copy, end, model.now()); !fault.empty()) return fault;
  }
  return "";
}

void Epilogue::await_last_word(const std::function<std::string()>& fault) {
  const Duration deadline = stage_.world.elapsed() + kChangeDelayMax;
  for (std::string found; !(found = fault()).empty(); wait(1s))
    require(stage_.world.elapsed() <= deadline, "in the epilogue, the last word never came: {}", found);
}

Task<> Epilogue::listen(Listener& listener, node::Node& node, const sim::Machine& machine,
                        window::ViewPtr view) {
  window::SubscribeRequest request{
      .views = {view}, .emit = window::Emit::kFinal, .from = Scenario::kBeforeAllWindows};
  if (!listener.cursor.empty()) request.after = {listener.cursor};
  WindowRows rows;
  bool is_within_window = false;
  try {
    for (const auto subscription = node.windows.subscribe(std::move(request));;) {
      const std::vector<window::EventPtr> events = co_await subscription->next();
      if (!machine.running()) co_return;
      for (const window::EventPtr& event : events) {
        if (event->type != window::Event::Type::kWindow) continue;
        for (size_t row = 0; row < event->rows.rows; ++row) add_row(rows, event->rows, row);
        is_within_window = event->more;
        if (event->more) continue;
        spdlog::debug("{} has a {} window ending at {}, of {} rows", view->name, name_of(event->status),
                      show(event->window.end), rows.size());
        if (!event->cursor.empty()) listener.cursor = event->cursor;
        if (event->status != window::Status::kFinal && event->status != window::Status::kRestated) {
          rows.clear();
          continue;
        }
        listener.windows.erase(event->window.end);
        if (!rows.empty()) listener.windows[event->window.end] = std::exchange(rows, {});
      }
    }
  } catch (const Error& error) {
    if (!machine.running()) co_return;
    // Amid the epilogue's faults, the rest of a window that comes in pages may not be had in time.
    if (error.is(sqlstate::kUnavailable) && is_within_window) co_return listener.seat.leave();
    if (!error.is("72000") || !stage_.scenario.retention ||
        stage_.model.lowest_rollup(listener.view) != nullptr)
      stage_.fail("in the epilogue, a subscription failed: " + error.message());
    listener.cursor.clear();
    listener.windows.clear();
    listener.seat.leave();
  }
}

void Epilogue::seat_listeners() {
  for (Listener& listener : listeners_) {
    if (!listener.seat.keep()) continue;
    const size_t at = listener.seat.node();
    node::Node& node = *stage_.nodes.node(at);
    const window::ViewPtr view = find_by_path(node.catalog.state()->views, listener.view.name);
    if (!view) {
      listener.seat.leave();
      continue;
    }
    stage_.nodes.spawn(at, [this, &listener, &node, at, view] {
      return listen(listener, node, stage_.nodes.machine(at), view);
    });
  }
}

std::vector<Batch> Epilogue::sql(const std::string& text) {
  spdlog::debug("{}", text.substr(0, 100));
  std::optional<std::vector<Batch>> answer;
  bool is_asking = false;
  std::string failure;
  const auto ask = [&](size_t at) -> Task<> {
    try {
      answer = (co_await run_sql(*stage_.nodes.node(at), text)).batches;
    } catch (const Error& error) {
      if (error.is("22000") || error.is("55000")) {
        answer.emplace();
      } else if (!error.is(sqlstate::kUnavailable)) {
        stage_.fail(fmt::format("{} failed with {}: {}", text.substr(0, 60), error.code(), error.message()));
      }
      failure = error.message();
    }
    is_asking = false;
  };
  const bool is_answered = is_reached([&] {
    if (const auto at = answer || is_asking ? std::nullopt : stage_.draw_node()) {
      is_asking = true;
      stage_.nodes.spawn(*at, [&ask, at] { return ask(*at); });
    }
    return answer.has_value();
  });
  require(is_answered, "{} had no answer: {}{}", text.substr(0, 60), failure, stage_.nodes.trouble());
  return std::move(*answer);
}

void Epilogue::await_health() {
  const std::string troubles = run("`status --wait`", stage_.operators.await_health(kPatience - 10s));
  require(troubles.empty(), "`status --wait` failed:{}{}", troubles, stage_.nodes.trouble());
}

std::string Epilogue::run(std::string_view what, Task<std::string> command) {
  std::optional<std::string> outcome;
  const auto keep = [&]() -> Task<> { outcome = co_await command; };
  TaskScope running;
  running.spawn(keep());
  run_until(what, [&] { return outcome.has_value(); });
  return *outcome;
}

void Epilogue::wait(Duration time) {
  const Duration end = stage_.world.elapsed() + time;
  while (!is_reached([&] { return stage_.world.elapsed() >= end; })) continue;
}

void Epilogue::run_until(std::string_view what, const std::function<bool()>& done) {
  if (!is_reached(done))
    throw Error(sqlstate::kInternal, "waited in vain for {}{}", what, stage_.nodes.trouble());
}

bool Epilogue::is_reached(const std::function<bool()>& done) {
  for (const Duration deadline = stage_.world.elapsed() + kPatience; !done();) {
    if (stage_.world.elapsed() > deadline) return false;
    seat_listeners();
    stage_.world.run_for(100ms);
    require(stage_.failure.empty(), "stopping");
  }
  return true;
}

}  // namespace millrace::simulation
