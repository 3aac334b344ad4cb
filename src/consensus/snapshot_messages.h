// How a replica fetches a snapshot from a peer.
#pragma once

#include "consensus/snapshots.h"

namespace millrace::consensus {

struct Snapshots::Offer {
  uint64_t id = 0;
  uint64_t origin = 0;
  LogIndex index = 0;
  Bytes meta;
  std::vector<std::pair<std::string, uint64_t>> files;  // Names and sizes.
};

struct Snapshots::OfferRequest {
  static constexpr std::string_view kName = "consensus.offer";
  using Reply = Offer;

  GroupId group;
  Need need;
};

struct Snapshots::ChunkRequest {
  static constexpr std::string_view kName = "consensus.chunk";
  using Reply = Bytes;

  GroupId group;
  uint64_t offer = 0;
  uint32_t file = 0;
  uint64_t offset = 0;
};

}  // namespace millrace::consensus
