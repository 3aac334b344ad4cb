#include "grid/run/monitor.h"

#include "base/error.h"

namespace millrace::grid {

void Monitor::start() {
  if (!active_) return;
  crew_.start([this](const std::stop_token& stop) {
    // The questions go to every node, so a large cluster is asked less often.
    const Duration period = std::max<Duration>(1s, 50ms * std::ssize(target_.cluster.listen));
    HttpClient http(target_.cluster.http, 0, 5s);
    while (sleep_until(now() + period, stop)) {
      read_usage();
      read_storage(http);
    }
  });
}

Sample Monitor::recent() const {
  const std::scoped_lock lock(mutex_);
  return {now(), target_.ledger.saved_count(), site_.local() != nullptr ? site_.usage() : usage_, storage_};
}

Sample Monitor::fresh() {
  if (!active_) return recent();
  HttpClient http(target_.cluster.http, 0, 5s);
  read_storage(http);
  read_usage();
  return recent();
}

void Monitor::read_usage() {
  const Usage usage = site_.usage();
  const std::scoped_lock lock(mutex_);
  usage_ = usage;
}

void Monitor::read_storage(HttpClient& http) {
  try {
    const simdjson::dom::element row =
        http.sql(fmt::format("SELECT records, bytes, components, merge_backlog_bytes FROM millrace.tables "
                             "WHERE table_name = '{}'",
                             target_.table),
                 1s)
            .at(0);
    const auto cell = [&](size_t i) { return row.at(i).is_null() ? 0 : row.at(i).get_int64().value(); };
    const std::scoped_lock lock(mutex_);
    storage_ = {cell(0), cell(1), cell(2), cell(3)};
  } catch (const Error& error) {
    if (!error.is(sqlstate::kUnavailable)) throw;
  }
}

}  // namespace millrace::grid
