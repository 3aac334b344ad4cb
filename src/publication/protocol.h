// How a node is asked about the publications that it sends.
#pragma once

#include <map>

#include "base/rpc.h"
#include "catalog/model/state.h"

namespace millrace::publication {

// The count starts when the node takes the publication over.
struct SenderStatus {
  bool is_troubled() const { return !error.empty(); }

  std::string state =
      "starting";  // Then "running", "failing", or "stopped" if going on would skip something.
  std::string error;
  std::optional<Timestamp> sent_through;
  std::optional<Duration> lag;  // How far the watermark is past the first window that is not delivered.
  uint64_t rows = 0;
  uint64_t claim = 0;  // Of two nodes that answer for it, the one with the higher has taken over.
  Address node;
  Since<8> since_8;
  std::string mode;  // Of a Kafka publication, once the sender knows it.
};

struct ListSenders {
  static constexpr std::string_view kName = "publication.list_senders";
  using Reply = std::map<uint32_t, SenderStatus>;  // By the publication's id.

  Permission permission() const { return {Right::kAdmin}; }
};

// For every publication. One that no node answers for soon is "down" or "disabled". It serves clients too.
Task<ListSenders::Reply> list_senders(Rpc& rpc, const catalog::State& state);

}  // namespace millrace::publication
