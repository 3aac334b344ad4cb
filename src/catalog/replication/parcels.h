// Moves large changes between nodes a piece at a time, so that little waits behind them on a link.
#pragma once

#include "base/rpc.h"
#include "catalog/protocol.h"

namespace millrace::catalog {

// Anything larger travels in pieces.
inline constexpr size_t kWholeBytesMax = 64 << 10;

// Pieces grow for as long as they are quick, so that one takes well under a second even on a slow link.
class PieceSize {
 public:
  static constexpr size_t kBytesMax = 512 << 10;

  size_t bytes() const { return bytes_; }
  void note_time(Duration taken) {
    if (taken < 250ms) bytes_ = std::min(2 * bytes_, kBytesMax);
    if (taken > 1s) *this = {};
  }

 private:
  size_t bytes_ = 16 << 10;
};

class Parcels {
 public:
  using Name = std::pair<uint64_t, uint64_t>;

  // A proposal is fetched once, by the leader. An update is fetched by any number of nodes, which give it up
  // if their logs bring it first.
  enum class Kind : uint8_t { kProposal, kUpdate };

  explicit Parcels(Rpc& rpc);

  // Keeps the bytes until nobody has asked for them for a while. Offers under one name share them.
  // They go sooner if newer offers take much memory.
  Parcel offer(Kind kind, Name name, const std::function<Bytes()>& make);
  // Fails once it is no longer wanted.
  Task<Result<Bytes>> fetch(Address from, Parcel parcel, std::function<bool()> is_wanted);

 private:
  struct Offer {
    uint64_t id = 0;
    Bytes bytes;
    Timer expiry;
    Instant asked_at;
    bool may_go = false;  // A proposal may not until it has been fetched.
  };

  void make_room();
  void renew(Name name);
  Task<Bytes> answer(FetchPiece request);

  Rpc& rpc_;
  std::map<Name, Offer> offers_;
  std::shared_ptr<void> serving_;
};

}  // namespace millrace::catalog
