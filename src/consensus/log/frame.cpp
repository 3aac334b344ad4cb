#include "consensus/log/frame.h"

#include <charconv>

namespace millrace::consensus {
namespace {

// A buffer that one large frame has grown past this is not kept.
constexpr size_t kKeptBufferBytesMax = 16 << 20;

static_assert(std::has_unique_object_representations_v<FrameHeader>);

uint32_t checksum_of(const FrameHeader& header) {
  const std::string_view bytes(reinterpret_cast<const char*>(&header), sizeof header);
  return checksum(bytes.substr(sizeof header.checksum));
}

}  // namespace

std::optional<Frame> parse_frame(const Bytes& bytes, uint64_t salt) {
  if (bytes.size() < sizeof(FrameHeader)) return std::nullopt;
  const auto header = Reader(bytes).get<FrameHeader>();
  if (header.salt != salt || header.checksum != checksum_of(header)) return std::nullopt;
  if (header.version > newest_layout()) {
    throw Error(sqlstate::kUnsupported, "the log has format {}, and this release reads up to {}",
                header.version, newest_layout());
  }
  activate_layout(header.version);
  Bytes body = bytes.slice(sizeof header, header.body_bytes);
  if (body.size() != header.body_bytes || checksum(body.view()) != header.body_checksum) return std::nullopt;
  return Frame{header, std::move(body), aligned_for_direct(sizeof header + header.body_bytes)};
}

size_t FrameBuilder::aligned_start() const {
  const auto address = reinterpret_cast<uintptr_t>(buffer_.data());
  return aligned_for_direct(address) - address;
}

void FrameBuilder::start() {
  if (buffer_.capacity() > kKeptBufferBytesMax) buffer_ = Buffer();
  buffer_.truncate(0);
  start_ = aligned_start();
  buffer_.extend(start_ + sizeof(FrameHeader));
  checked_ = buffer_.size();
  checksum_ = 0;
}

uint32_t FrameBuilder::checksum_through(size_t end) {
  checksum_ = checksum(buffer_.view().substr(checked_, end - checked_), checksum_);
  checked_ = end;
  return checksum_;
}

Place FrameBuilder::place_of_last(uint32_t size, uint64_t segment, uint64_t frame_offset) {
  return {segment, static_cast<uint32_t>(frame_offset + this->size() - size), size,
          checksum_through(buffer_.size() - size), checksum_through(buffer_.size())};
}

Bytes FrameBuilder::finish(uint64_t salt, uint64_t sequence, uint64_t oldest_sequence) {
  const uint32_t body_checksum = checksum_through(buffer_.size());
  const size_t used = size();
  const size_t padded = aligned_for_direct(used);
  buffer_.extend(padded - used + kDirectAlignment);
  char* const frame = buffer_.data() + aligned_start();
  if (aligned_start() != start_) std::memmove(frame, buffer_.data() + start_, used);  // The buffer grew.
  std::memset(frame + used, 0, padded - used);

  FrameHeader header{.version = active_layout(),
                     .salt = salt,
                     .sequence = sequence,
                     .oldest_sequence = oldest_sequence,
                     .body_bytes = static_cast<uint32_t>(used - sizeof(FrameHeader)),
                     .body_checksum = body_checksum};
  header.checksum = checksum_of(header);
  std::memcpy(frame, &header, sizeof header);
  return buffer_.share().slice(aligned_start(), padded);
}

std::string SegmentName::path() const {
  return fmt::format("{}/{:016x}-{:016x}", kLogDirectory, number, salt);
}

std::optional<SegmentName> SegmentName::parse(const std::string& file_name) {
  constexpr size_t kDigits = 16;
  if (file_name.size() != 2 * kDigits + 1) return std::nullopt;
  SegmentName name;
  std::from_chars(file_name.data(), file_name.data() + kDigits, name.number, 16);
  std::from_chars(file_name.data() + kDigits + 1, file_name.data() + file_name.size(), name.salt, 16);
  if (name.path() != kLogDirectory + "/" + file_name) return std::nullopt;
  return name;
}

std::optional<Witness> Witness::read(Disk& disk) {
  const std::optional<Bytes> bytes = disk.read_witness();
  if (!bytes || bytes->size() != sizeof(Witness)) return std::nullopt;
  return from_bytes<Witness>(*bytes);
}

}  // namespace millrace::consensus
