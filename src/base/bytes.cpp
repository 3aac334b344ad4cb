#include "base/bytes.h"

#include <isa-l/crc.h>

namespace millrace {

Bytes Bytes::copy_of(std::string_view text) {
  Buffer buffer;
  buffer.append(text);
  return buffer.share();
}

void Buffer::reserve(size_t capacity) {
  if (capacity <= capacity_) return;
  const size_t blocks = (capacity + kPadding + sizeof(Block) - 1) / sizeof(Block);
  auto storage = std::make_shared_for_overwrite<Block[]>(blocks);
  if (size_ > 0) std::memcpy(storage.get(), storage_.get(), size_);
  storage_ = std::move(storage);
  capacity_ = blocks * sizeof(Block) - kPadding;
}

uint32_t checksum(std::string_view bytes, uint32_t before) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~before);
}

}  // namespace millrace
