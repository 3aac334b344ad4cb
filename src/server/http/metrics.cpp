// GET /metrics, in Prometheus's text format.

#include <absl/strings/str_replace.h>

#include "server/http/call.h"

namespace millrace::server::http {
namespace {

// Prometheus wants the samples of one name together, after a line that gives their type.
class Exposition {
 public:
  void add(const std::string& sample, auto value) {
    families_[sample.substr(0, sample.find('{'))] += fmt::format("{} {}\n", sample, value);
  }

  std::string text() const {
    std::string text;
    for (const auto& [name, samples] : families_) {
      text += fmt::format("# TYPE {} {}\n{}", name, name.ends_with("_total") ? "counter" : "gauge", samples);
    }
    return text;
  }

 private:
  std::map<std::string, std::string> families_;
};

std::string as_label(const std::string& text) {
  return absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}});
}

// These name tables and feeds, so they are left out unless the user's right can be confirmed.
Task<> add_slowdowns(const Call& call, Exposition& metrics) {
  const std::shared_ptr<const catalog::State> state = call.services.catalog.state();
  for (const auto& [name, table] : state->tables) {
    const std::vector<partition::Slowdown> slowdowns = call.services.slowdowns(table->id);
    if (slowdowns.empty()) continue;
    if (!co_await call.services.catalog.confirm_rights({&table->id, 1})) co_return;
    const std::shared_ptr<const catalog::State> confirmed = call.services.catalog.state();
    call.login.check(*confirmed, call.services.runtime.wall_time());
    if (!confirmed->allows(call.login.user, Right::kRead, table->id)) continue;
    for (const partition::Slowdown& slowdown : slowdowns) {
      metrics.add(fmt::format(R"(millrace_feed_waiting_seconds{{table="{}",feed="{}",cause="{}"}})",
                              as_label(name), as_label(slowdown.feed), name_of(slowdown.cause)),
                  std::chrono::duration<double>(slowdown.waited).count());
    }
  }
}

}  // namespace

Task<> get_metrics(const Call& call) {
  Runtime& runtime = call.services.runtime;
  Exposition metrics;
  std::map<std::string, int64_t> values = runtime.metrics().read();
  for (const auto& [name, value] : values) metrics.add("millrace_" + name, value);
  metrics.add("millrace_memory_used_bytes", runtime.memory().used_bytes());
  metrics.add("millrace_memory_limit_bytes", runtime.memory().limit_bytes());
  co_await add_slowdowns(call, metrics);
  // Under the names that Prometheus's own clients give them.
  metrics.add("process_cpu_seconds_total", static_cast<double>(values["process_cpu_micros_total"]) / 1e6);
  metrics.add("process_resident_memory_bytes", values["process_resident_bytes"]);
  co_await call.connection.respond({.content_type = "text/plain; version=0.0.4; charset=utf-8"},
                                   metrics.text());
}

}  // namespace millrace::server::http
