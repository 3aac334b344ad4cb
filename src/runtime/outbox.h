// The messages that wait to leave on a link, and the frames that they leave in.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <vector>

#include "base/network.h"

namespace millrace {

// A long message is cut into frames, between which those of a more urgent lane may pass.
struct FrameHeader {
  static constexpr uint32_t kBytesMax = 256 << 10;

  std::array<char, 3> protocol = {'M', 'R', 'C'};
  char version = '6';
  uint32_t left : 31 = 0;  // Of the message, from this frame on.
  uint32_t lane : 1 = 0;
  uint32_t checksum = 0;  // CRC-32C of the frame's bytes, from seed(). Zero under TLS, which has its own.

  uint32_t bytes() const { return std::min<uint32_t>(left, kBytesMax); }
  uint32_t seed() const { return 2U * left + lane; }
};

// Frames for one system call. Headers and short pieces are copied together, and long ones only referred to.
class Parcel {
 public:
  void add(Bytes piece);
  size_t bytes() const { return bytes_; }
  Pieces pieces();
  void clear();

 private:
  void end_run();

  std::vector<Bytes> pieces_;
  Buffer copied_;
  size_t run_start_ = 0;  // In `copied_`, of what is not among the pieces yet.
  size_t bytes_ = 0;
};

class Outbox {
 public:
  void add(Pieces message, Lane lane);
  bool empty() const { return bytes_ == 0; }
  size_t bytes() const { return bytes_; }
  // Moves about FrameHeader::kBytesMax to `parcel`, the most urgent first.
  void take(Parcel& parcel, bool with_checksums);

 private:
  struct Piece {
    Bytes bytes;
    size_t left = 0;  // Of its message, from its own start.
  };

  struct Queue {
    size_t next = 0;
    boost::container::small_vector<Piece, 1> pieces;
  };

  void take_frame(Lane lane, Parcel& parcel, bool with_checksum);

  size_t bytes_ = 0;  // With a header for each message.
  std::array<Queue, kLaneCount> queues_;
};

}  // namespace millrace
