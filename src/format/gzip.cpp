#include "format/gzip.h"

#include <isa-l/crc.h>
#include <isa-l/igzip_lib.h>
#include <zlib.h>

#include "base/error.h"

namespace millrace::format {
namespace {

using namespace std::string_view_literals;

// RFC 1952: deflate, with no name, no time and no known system.
constexpr std::string_view kHeader = "\x1f\x8b\x08\0\0\0\0\0\0\xff"sv;
constexpr size_t kStoredBytesMax = 0xffff;

uint32_t crc_after(uint32_t crc, std::string_view text) {
  return crc32_gzip_refl(crc, reinterpret_cast<const unsigned char*>(text.data()), text.size());
}

std::string little_endian(uint64_t value, size_t bytes) {
  std::string text(bytes, 0);
  for (size_t i = 0; i < bytes; ++i) text[i] = static_cast<char>(value >> 8 * i);
  return text;
}

// RFC 1951, section 3.2.4.
std::string stored_header(size_t size, bool is_last) {
  return little_endian(is_last ? 1 : 0, 1) + little_endian(size, 2) + little_endian(~size, 2);
}

}  // namespace

Deflated deflated(std::string_view text) {
  invariant(text.size() < size_t{1} << 31, "text is deflated in pieces");
  thread_local const auto stream = std::make_unique<isal_zstream>();
  thread_local std::vector<uint8_t> tokens(ISAL_DEF_LVL1_DEFAULT);
  const size_t room = text.size() + text.size() / 8 + 1024;
  Buffer out;
  isal_deflate_stateless_init(stream.get());
  stream->level = 1;
  stream->level_buf = tokens.data();
  stream->level_buf_size = tokens.size();
  stream->flush = FULL_FLUSH;
  stream->end_of_stream = 0;
  stream->next_in = reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  stream->avail_in = text.size();
  stream->next_out = out.extend<uint8_t>(room);
  stream->avail_out = room;
  const int outcome = isal_deflate_stateless(stream.get());
  invariant(outcome == COMP_OK, "deflate has room for text that it cannot shorten");
  return {Bytes::copy_of(out.view().substr(0, stream->total_out)), crc_after(0, text), text.size()};
}

void GzipStream::begin_piece() {
  if (pieces_.empty()) own_.clear();
  if (!std::exchange(has_begun_, true)) pieces_.push_back(kHeader);
}

void GzipStream::add_own(std::string bytes) { pieces_.emplace_back(own_.emplace_back(std::move(bytes))); }

void GzipStream::add(const Deflated& text) {
  if (text.size == 0) return;
  begin_piece();
  pieces_.push_back(text.blocks.view());
  crc_ = crc32_combine(crc_, text.crc, static_cast<z_off_t>(text.size));
  size_ += text.size;
}

void GzipStream::add(std::string_view text) {
  begin_piece();
  for (size_t at = 0; at < text.size(); at += kStoredBytesMax) {
    const std::string_view some = text.substr(at, kStoredBytesMax);
    add_own(stored_header(some.size(), false));
    pieces_.push_back(some);
  }
  crc_ = crc_after(crc_, text);
  size_ += text.size();
}

void GzipStream::finish() {
  begin_piece();
  add_own(stored_header(0, true) + little_endian(crc_, 4) + little_endian(size_, 4));
}

}  // namespace millrace::format
