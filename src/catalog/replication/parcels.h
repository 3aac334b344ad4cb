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

  explicit Parcels(Rpc& rpc);

  // Keeps the bytes until nobody has asked for them for a while. Offers under one name share them.
  Parcel offer(Name name, const std::function<Bytes()>& make);
  // Fails once it is no longer wanted.
  Task<Result<Bytes>> fetch(Address from, Parcel parcel, std::function<bool()> is_wanted);

 private:
  struct Offer {
    uint64_t id = 0;
    Bytes bytes;
    Timer expiry;
  };

  void renew(Name name);
  Task<Bytes> answer(FetchPiece request);

  Rpc& rpc_;
  std::map<Name, Offer> offers_;
  std::shared_ptr<void> serving_;
};

}  // namespace millrace::catalog
