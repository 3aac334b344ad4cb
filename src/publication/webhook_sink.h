// Posts windows to a URL in numbered, signed batches, one at a time.
#pragma once

#include "publication/checkpoint.h"
#include "publication/options.h"
#include "publication/sink.h"

namespace millrace::publication {

// Each batch is recorded in the checkpoint before it is posted. So a sender that has been replaced posts no
// new batch, and its successor knows which windows may have arrived and which number comes next.
class WebhookSink final : public Sink {
 public:
  struct Names {
    std::string publication;
    std::string id;  // Unique among all clusters.
  };

  // `advance` gives the checkpoint's position the number of the next batch.
  WebhookSink(Runtime& runtime, const Connectors& connectors, WebhookAddress address, Names names,
              Checkpoint& checkpoint, std::function<void()> advance, Observer& observer);

  Task<std::set<Timestamp>> open(Timestamp through) override;
  Task<> add(WindowPart part) override;
  // Tries until the receiver has taken the batch.
  Task<> commit() override;
  Task<std::set<Timestamp>> clear(TimeRange ends, const window::Event& next) override;

 private:
  struct Pending {
    Buffer messages;
    uint64_t digest = 0;  // Of their effect, which any sender would give them.
    uint64_t rows = 0;
  };

  // `digest` is that of the batch with this message.
  Task<> append(std::string_view json, uint64_t digest);
  Task<Result<>> post(std::string key, Bytes body);

  Runtime& runtime_;
  const Connectors& connectors_;
  WebhookAddress address_;
  Names names_;
  Checkpoint& checkpoint_;
  std::function<void()> advance_;
  Observer& observer_;
  Pending pending_;
  MemoryCharge charge_;
};

// The value of the header webhook-signature, as in Standard Webhooks.
std::string signature_of(std::string_view key, std::string_view id, int64_t seconds, std::string_view body);

}  // namespace millrace::publication
