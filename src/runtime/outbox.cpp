#include "runtime/outbox.h"

namespace millrace {
namespace {

// Up to here a copy is cheaper than one more piece in a gathered write, or one more TLS record.
constexpr size_t kCopiedBytesMax = 4096;

static_assert(sizeof(FrameHeader) == 12, "every release can tell another's first header");

}  // namespace

void Parcel::add(Bytes piece) {
  bytes_ += piece.size();
  if (piece.size() <= kCopiedBytesMax) return copied_.append(piece.view());
  end_run();
  pieces_.push_back(std::move(piece));
}

void Parcel::end_run() {
  if (run_start_ < copied_.size())
    pieces_.push_back(copied_.share().slice(std::exchange(run_start_, copied_.size())));
}

Pieces Parcel::pieces() {
  end_run();
  return pieces_;
}

void Parcel::clear() {
  pieces_.clear();
  copied_.truncate(0);
  run_start_ = bytes_ = 0;
}

void Outbox::add(Pieces message, Lane lane) {
  auto& pieces = queues_[std::to_underlying(lane)].pieces;
  size_t left = size_of(message);
  bytes_ += sizeof(FrameHeader) + left;
  if (left == 0) pieces.emplace_back();
  for (const Bytes& piece : message) {
    if (!piece.empty()) pieces.push_back({piece, std::exchange(left, left - piece.size())});
  }
}

void Outbox::take(Parcel& parcel, bool with_checksums) {
  for (const Lane lane : {Lane::kUrgent, Lane::kOrdinary}) {
    auto& [next, pieces] = queues_[std::to_underlying(lane)];
    while (next < pieces.size() && parcel.bytes() < FrameHeader::kBytesMax)
      take_frame(lane, parcel, with_checksums);
    if (2 * next >= pieces.size()) pieces.erase(pieces.begin(), pieces.begin() + std::exchange(next, 0));
  }
}

void Outbox::take_frame(Lane lane, Parcel& parcel, bool with_checksum) {
  auto& [next, pieces] = queues_[std::to_underlying(lane)];
  FrameHeader header{.left = static_cast<uint32_t>(pieces[next].left), .lane = std::to_underlying(lane)};
  if (with_checksum) {
    header.checksum = header.seed();
    for (size_t at = next, rest = header.bytes(); rest > 0; ++at) {
      const std::string_view part = pieces[at].bytes.view().substr(0, rest);
      header.checksum = checksum(part, header.checksum);
      rest -= part.size();
    }
  }
  parcel.add({nullptr, {reinterpret_cast<const char*>(&header), sizeof header}});

  size_t rest = header.bytes();
  bytes_ -= rest + (rest == header.left ? sizeof header : 0);
  do {
    Piece& piece = pieces[next];
    if (piece.bytes.size() > rest) {
      parcel.add(piece.bytes.slice(0, rest));
      piece = {piece.bytes.slice(rest), piece.left - rest};
      return;
    }
    rest -= piece.bytes.size();
    parcel.add(std::move(pieces[next++].bytes));
  } while (rest > 0);
}

}  // namespace millrace
