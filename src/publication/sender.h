// Sends one publication, from the node that has it now.
#pragma once

#include "catalog/service.h"
#include "partition/clock/follower.h"
#include "publication/checkpoint.h"
#include "publication/lake/files.h"
#include "publication/options.h"
#include "publication/protocol.h"
#include "publication/sink.h"

namespace millrace::publication {

// What a node's senders share.
struct Surroundings {
  catalog::Service& catalog;
  partition::Host& partitions;
  partition::Router& router;
  window::Service& windows;
  Connectors connectors;
  std::optional<Vault> vault;  // Without one, secrets are stored as they are.
  size_t key_bytes_max;        // What the Kafka publications may remember of their topics, together.
  OpenLake open_lake;
};

// It subscribes to the view's changes from the saved cursor. After any failure it begins there again.
class Sender final : private Sink::Observer {
 public:
  using Def = std::shared_ptr<const catalog::PublicationDef>;

  Sender(const Surroundings& surroundings, Def def, partition::TableId table);

  const catalog::PublicationDef& def() const { return *def_; }
  SenderStatus status();
  // Once it has sent the changes of that restatement, it forgets the rows that they removed.
  void forget_erased(partition::TableId table, uint32_t restated);
  // It may be retrying a batch of such rows, and should be replaced.
  bool is_stuck_with_erased() const { return forgets_after_ && status_.is_troubled(); }

 private:
  class Attempt;

  Task<> keep_sending();
  void note_answer(uint64_t rows) override;
  void note_error(const Error& error) override;
  std::optional<Duration> lag();

  const Surroundings& surroundings_;
  Runtime& runtime_;
  Def def_;
  partition::TableId table_;
  std::shared_ptr<partition::ClockFollower> clock_;
  SenderStatus status_;
  std::optional<Timestamp> next_end_;  // Of the first window that is not delivered, once that is known.
  Instant answered_at_;
  std::optional<uint32_t> forgets_after_;
  TaskScope tasks_;
};

}  // namespace millrace::publication
