#include "publication/webhook_sink.h"

#include <absl/strings/escaping.h>
#include <xxhash.h>

#include "format/print.h"

namespace millrace::publication {
namespace {

constexpr size_t kBatchBytes = size_t{256} << 10;
constexpr Duration kRequestTimeMax = 30s;
constexpr Duration kBackoffMax = 20s;
constexpr size_t kResponseBytesMax = size_t{1} << 20;

struct Message {
  std::string json;
  uint64_t digest;
  size_t end;  // Of its rows, among the part's.
};

// Of the part's rows from `first` on, as many as fill `bytes`. `digest` is that of the messages before it.
Message message_of(const WindowPart& part, size_t first, size_t bytes, uint64_t digest) {
  const window::Event& event = *part.event;
  Buffer rows;
  Buffer removed;
  size_t end = first;
  for (; end < part.size() && rows.size() + removed.size() < bytes; ++end) {
    const bool has_left = end < event.removed.rows;
    Buffer& out = has_left ? removed : rows;
    if (!out.empty()) out.put(',');
    part.format->write_row(out, has_left ? event.removed : event.rows,
                           has_left ? end : end - event.removed.rows);
  }
  const std::string effect = fmt::format(
      R"({},"whole":{},"rows":[{}],"removed":[{}],{}"more":{})", ViewFormat::bounds_of(event.window),
      event.whole && part.is_first && first == 0, rows.view(), removed.view(),
      event.error ? fmt::format(R"("error":{},)", window::json_of(*event.error)) : "",
      event.more || end < part.size());
  return {fmt::format(R"({{"type":"window","view":{},"status":"{}","restatement":{},"missing_feeds":{},{}}})",
                      format::to_json_string(event.view->name), name_of(event.status),
                      event.restatement.value(), json_array_of(event.missing_feeds), effect),
          XXH3_64bits_withSeed(effect.data(), effect.size(), digest), end};
}

}  // namespace

WebhookSink::WebhookSink(Runtime& runtime, const Connectors& connectors, WebhookAddress address, Names names,
                         Checkpoint& checkpoint, std::function<void()> advance, Observer& observer)
    : runtime_(runtime),
      connectors_(connectors),
      address_(std::move(address)),
      names_(std::move(names)),
      checkpoint_(checkpoint),
      advance_(std::move(advance)),
      observer_(observer),
      charge_(runtime.memory()) {}

Task<std::set<Timestamp>> WebhookSink::open(Timestamp through) {
  const std::set<Timestamp>& in_doubt = checkpoint_.position().in_doubt;
  co_return std::set(in_doubt.upper_bound(through), in_doubt.end());
}

Task<> WebhookSink::add(WindowPart part) {
  part.is_first |= part.event->error.has_value();  // It takes back the rows that came before the failure.
  size_t first = 0;
  do {
    const auto write = [part, first, room = kBatchBytes - pending_.messages.size(),
                        digest = pending_.digest] { return message_of(part, first, room, digest); };
    // One change can bring thousands of empty windows.
    const Message message =
        part.size() == 0 ? write() : co_await offload(runtime_, Priority::kRevision, write);
    checkpoint_.position().in_doubt.insert(part.event->window.end);
    pending_.rows += message.end - std::exchange(first, message.end);
    co_await append(message.json, message.digest);
  } while (first < part.size());
}

Task<std::set<Timestamp>> WebhookSink::clear(TimeRange ends, const window::Event& next) {
  const std::string json = fmt::format(R"({{"type":"clear","view":{},"restatement":{},{}}})",
                                       format::to_json_string(next.view->name), next.restatement.value(),
                                       ViewFormat::around(ends));
  co_await append(json, XXH3_64bits_withSeed(json.data(), json.size(), pending_.digest));
  co_return {};
}

Task<> WebhookSink::append(std::string_view json, uint64_t digest) {
  if (!pending_.messages.empty()) pending_.messages.put(',');
  pending_.messages.append(json);
  pending_.digest = digest;
  charge_.set(pending_.messages.capacity());
  if (pending_.messages.size() >= kBatchBytes) co_await commit();
}

Task<> WebhookSink::commit() {
  if (pending_.messages.empty()) co_return;
  // A batch that only repeats the last, as the first of a new sender usually does, keeps its number and key.
  Position& position = checkpoint_.position();
  if (std::exchange(position.batch_digest, pending_.digest) != pending_.digest) advance_();
  co_await checkpoint_.save();

  const std::string key = fmt::format("{}-{}", names_.id, position.batch);
  const Bytes body = Bytes::copy_of(fmt::format(R"({{"publication":{},"sequence":{},"messages":[{}]}})",
                                                format::to_json_string(names_.publication), position.batch,
                                                pending_.messages.view()));
  const uint64_t rows = std::exchange(pending_, {}).rows;
  for (Backoff backoff(kBackoffMax);; co_await backoff.wait(runtime_)) {
    const Result<> posted = co_await post(key, body);
    if (posted) break;
    observer_.note_error(posted.error());
  }
  charge_.set(0);
  observer_.note_answer(rows);
}

Task<Result<>> WebhookSink::post(std::string key, Bytes body) {
  const int64_t seconds = runtime_.wall_time().time_since_epoch() / 1s;
  HttpRequest request{
      .method = "POST",
      .url = address_.url,
      // Without the last, libcurl would wait a second for a server that ignores it.
      .headers = {"Content-Type: application/json", "User-Agent: millrace", "Idempotency-Key: " + key,
                  "webhook-id: " + key, fmt::format("webhook-timestamp: {}", seconds), "Expect:"},
      .body = body,
      .authorities = address_.authorities,
      .timeout = kRequestTimeMax,
      .response_bytes_max = kResponseBytesMax,
      .needs_body = false};
  if (!address_.key.empty()) {
    const std::string signature =
        co_await offload(runtime_, Priority::kRevision, [secret = address_.key, key, seconds, body] {
          return signature_of(secret, key, seconds, body.view());
        });
    request.headers.push_back("webhook-signature: " + signature);
  }
  const Result<HttpResponse> response = co_await connectors_.send_http(std::move(request));
  if (!response) co_return std::unexpected(response.error());
  if (response->status / 100 == 2) co_return {};
  // Its body is left out, since it may repeat the URL.
  co_return fail(sqlstate::kUnavailable, "the webhook answered with status {}{}", response->status,
                 response->status / 100 == 3 ? ", and redirects are not followed" : "");
}

std::string signature_of(std::string_view key, std::string_view id, int64_t seconds, std::string_view body) {
  return "v1," + absl::Base64Escape(catalog::hmac(key, fmt::format("{}.{}.{}", id, seconds, body)));
}

}  // namespace millrace::publication
