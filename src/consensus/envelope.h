// What one node sends another for all the groups that they share.
#pragma once

#include "consensus/peers.h"

namespace millrace::consensus {

// More than any message takes beyond its entries and its addresses.
inline constexpr size_t kOverheadBytes = 128;

inline std::span<Entry> entries_of(Message& message) {
  auto* append = std::get_if<Append>(&message.body);
  return append != nullptr ? append->entries : std::span<Entry>();
}

// The entries' data comes last, so that the link can take it from where it lies.
struct Peers::Envelope {
  static constexpr std::string_view kName = "consensus.envelope";
  static constexpr Lane kLane = Lane::kUrgent;

  struct Head {
    uint64_t from_run = 0;
    // An answer meant for an earlier process must not reach its successor, which may have a different disk.
    uint64_t to_run = 0;
    bool watching = false;  // The sender expects heartbeats.
    bool unheard = false;   // And has long had none.
    Testimony testimony;
  };

  Head head;
  Messages messages;
  std::vector<uint32_t> data_sizes;

  std::vector<Bytes> detach_data() {
    std::vector<Bytes> data;
    for (auto& [group, message] : messages) {
      for (Entry& entry : entries_of(message)) {
        data_sizes.push_back(static_cast<uint32_t>(entry.data.size()));
        data.push_back(std::exchange(entry.data, {}));
      }
    }
    return data;
  }

  void encode(Buffer& out) const {
    out.reserve(out.size() + (2 + messages.size()) * kOverheadBytes);
    millrace::encode(out, head);
    millrace::encode(out, messages);
    out.append({reinterpret_cast<const char*>(data_sizes.data()), data_sizes.size() * sizeof(uint32_t)});
  }

  static Envelope decode(Reader& in) {
    Envelope envelope{millrace::decode<Head>(in)};
    const size_t message_count = in.get<uint32_t>();
    envelope.messages.reserve(std::min(message_count, in.remaining() / sizeof(GroupId)));
    while (envelope.messages.size() < message_count)
      envelope.messages.push_back(millrace::decode<Messages::value_type>(in));
    size_t count = 0;
    for (auto& [group, message] : envelope.messages) count += entries_of(message).size();
    Reader sizes(in.bytes(count * sizeof(uint32_t)));
    for (auto& [group, message] : envelope.messages) {
      for (Entry& entry : entries_of(message)) entry.data = in.bytes(sizes.get<uint32_t>());
    }
    return envelope;
  }
};

}  // namespace millrace::consensus
