// The feeds that send text.
#include <thread>

#include "grid/client/copy.h"
#include "grid/load/senders.h"

namespace millrace::grid {
namespace {

using partition::Outcome;

// A node says within 5 s that it cannot save a request, so a longer silence means that it is gone.
constexpr Duration kReplyTimeout = 7s;

// `send` is given the text and its deliveries, and returns their outcomes.
template <class Send>
void send_text(const Target& target, int feed, TextFormat format, const std::stop_token& stop, Send send) {
  const Shape& shape = target.workload.options().shape;
  RequestPlan plan(target.workload, target.pace, feed);
  std::string text;
  while (const std::optional<RequestPlan::Request> request = plan.next()) {
    text = header_line(format, shape);
    for (const Record& record : target.workload.records(request->deliveries))
      append_line(text, record, format, shape);
    std::this_thread::sleep_until(request->send_at);
    if (stop.stop_requested()) return;
    retry([&] { target.acknowledged(*request, send(text, request->deliveries)); },
          [&] { return !stop.stop_requested(); });
  }
}

std::string records_target(const Target& target, int feed) {
  return fmt::format("/v1/tables/{}/records?feed={}&on_error=aside", target.table, feed_name(feed));
}

void require_success(const HttpClient::Reply& reply) {
  if (reply.status != 200 && reply.status != 207)
    throw Error(sqlstate::kInternal, "a write failed: {}", reply.body.substr(0, 300));
}

Outcome outcome_named(std::string_view name) {
  for (const Outcome outcome : {Outcome::kLate, Outcome::kFuture, Outcome::kExpired, Outcome::kConflict}) {
    if (name == name_of(outcome)) return outcome;
  }
  return Outcome::kInvalid;
}

}  // namespace

void send_http(const Target& target, int feed, TextFormat format, const std::stop_token& stop) {
  HttpClient http(target.cluster.http, feed, kReplyTimeout);
  simdjson::dom::parser json;
  const std::string url = records_target(target, feed);
  send_text(target, feed, format, stop, [&](std::string_view text, std::span<const Delivery> deliveries) {
    const HttpClient::Reply reply =
        http.post(url, format == TextFormat::kCsv ? "text/csv" : "application/x-ndjson", text);
    require_success(reply);
    std::vector outcomes(deliveries.size(), Outcome::kSaved);
    for (const simdjson::dom::element aside : json.parse(reply.body)["aside"].get_array()) {
      outcomes.at(aside["row"].get_uint64() - 1) = outcome_named(aside["reason"]);
    }
    return outcomes;
  });
}

void send_copy(const Target& target, int feed, const std::stop_token& stop) {
  const std::string statement = fmt::format("COPY {} FROM STDIN (FORMAT csv, HEADER)", target.table);
  size_t node = feed;
  std::unique_ptr<CopySession> idle;
  send_text(
      target, feed, TextFormat::kCsv, stop, [&](std::string_view text, std::span<const Delivery> deliveries) {
        std::unique_ptr<CopySession> session = std::move(idle);
        if (!session) {
          session = std::make_unique<CopySession>(target.cluster.sql[node++ % target.cluster.sql.size()],
                                                  kReplyTimeout);
          session->execute(
              fmt::format("SET millrace.feed = '{}'; SET millrace.on_error = 'aside'", feed_name(feed)));
        }
        const std::string warning = session->copy(statement, text);
        idle = std::move(session);

        // COPY only counts the rows that it sets aside.
        std::vector<Outcome> outcomes;
        for (const Delivery& delivery : deliveries) outcomes.push_back(target.ledger.expected(delivery.id));
        const int64_t aside = std::ssize(outcomes) - std::ranges::count(outcomes, Outcome::kSaved);
        if (aside != (warning.empty() ? 0 : std::stoll(warning))) {
          throw Error(sqlstate::kInternal, "COPY should have set {} rows aside, and said \"{}\"", aside,
                      warning);
        }
        return outcomes;
      });
}

void state_progress(const Target& target, HttpClient& http, int feed, int64_t time) {
  const std::string url = fmt::format("{}&progress={}", records_target(target, feed), time_text(time));
  const Instant deadline = now() + 30s;
  retry([&] { require_success(http.post(url, "application/x-ndjson", "")); },
        [&] { return now() < deadline; });
}

}  // namespace millrace::grid
