#include "format/parquet/compression.h"

#define ZLIB_CONST
#include <brotli/decode.h>
#include <isa-l/crc.h>
#include <lz4.h>
#include <snappy.h>
#include <zlib.h>
#include <zstd.h>

#include "format/pg_binary.h"

namespace millrace::format::parquet {
namespace {

// Each of these says whether it has filled `out` exactly.

bool undo_snappy(std::string_view in, std::span<char> out) {
  size_t size = 0;
  return snappy::GetUncompressedLength(in.data(), in.size(), &size) && size == out.size() &&
         snappy::RawUncompress(in.data(), in.size(), out.data());
}

// A page may have several members.
bool undo_gzip(std::string_view in, std::span<char> out) {
  z_stream stream{.next_in = reinterpret_cast<const Bytef*>(in.data()),
                  .avail_in = static_cast<uInt>(in.size()),
                  .next_out = reinterpret_cast<Bytef*>(out.data()),
                  .avail_out = static_cast<uInt>(out.size())};
  invariant(inflateInit2(&stream, 32 + MAX_WBITS) == Z_OK, "zlib starts");
  int status = inflate(&stream, Z_FINISH);
  while (status == Z_STREAM_END && stream.avail_out > 0 && stream.avail_in > 0) {
    inflateReset(&stream);
    status = inflate(&stream, Z_FINISH);
  }
  inflateEnd(&stream);
  return status == Z_STREAM_END && stream.avail_out == 0;
}

bool undo_brotli(std::string_view in, std::span<char> out) {
  size_t size = out.size();
  return BrotliDecoderDecompress(in.size(), reinterpret_cast<const uint8_t*>(in.data()), &size,
                                 reinterpret_cast<uint8_t*>(out.data())) == BROTLI_DECODER_RESULT_SUCCESS &&
         size == out.size();
}

bool undo_zstd(std::string_view in, std::span<char> out) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  return ZSTD_decompressDCtx(context.get(), out.data(), out.size(), in.data(), in.size()) == out.size();
}

// Negative if it is damaged.
int undo_lz4_block(std::string_view in, std::span<char> out) {
  return LZ4_decompress_safe(in.data(), out.data(), static_cast<int>(in.size()),
                             static_cast<int>(out.size()));
}

bool undo_lz4(std::string_view in, std::span<char> out) {
  return std::cmp_equal(undo_lz4_block(in, out), out.size());
}

// Hadoop writes the size of some text, and then as many blocks as that takes, each after its own size.
bool undo_hadoop_lz4(std::string_view in, std::span<char> out) {
  const auto take_size = [&in] {
    const size_t size = in.size() < sizeof(uint32_t) ? SIZE_MAX : load_big_endian<uint32_t>(in.data());
    in.remove_prefix(std::min(in.size(), sizeof(uint32_t)));
    return size;
  };
  while (!out.empty()) {
    size_t left = take_size();
    if (left > out.size()) return false;
    while (left > 0) {
      const size_t stored = take_size();
      const int size = stored > in.size() ? -1 : undo_lz4_block(in.substr(0, stored), out.first(left));
      if (size < 0) return false;
      in.remove_prefix(stored);
      out = out.subspan(size);
      left -= size;
    }
  }
  return true;
}

bool undo(Codec codec, std::string_view in, std::span<char> out) {
  switch (codec) {
    case Codec::kSnappy:
      return undo_snappy(in, out);
    case Codec::kGzip:
      return undo_gzip(in, out);
    case Codec::kBrotli:
      return undo_brotli(in, out);
    case Codec::kZstd:
      return undo_zstd(in, out);
    case Codec::kLz4:
      return undo_lz4(in, out);
    case Codec::kHadoopLz4:  // Some writers have given this number to plain blocks.
      return undo_hadoop_lz4(in, out) || undo_lz4(in, out);
    default:
      throw Error(sqlstate::kUnsupported,
                  "Parquet's compression {} is not supported; use Snappy, gzip, Brotli, LZ4 or zstd",
                  codec == Codec::kLzo ? "LZO" : fmt::format("number {}", std::to_underlying(codec)));
  }
}

}  // namespace

Bytes decompress(Codec codec, const Bytes& stored, size_t size) {
  if (codec == Codec::kNone) {
    require(stored.size() == size, "a page has two sizes, though it is not compressed");
    return stored;
  }
  if (size == 0) return stored.slice(0, 0);
  Buffer page;
  require(undo(codec, stored.view(), {page.extend(size), size}), "a page cannot be decompressed");
  return page.share();
}

void compress(std::string_view page, Buffer& out) {
  constexpr int kLevel = 1;
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  const size_t before = out.size();
  const size_t room = ZSTD_compressBound(page.size());
  const size_t size =
      ZSTD_compressCCtx(context.get(), out.extend(room), room, page.data(), page.size(), kLevel);
  if (ZSTD_isError(size) != 0) throw Error(sqlstate::kInternal, "zstd failed: {}", ZSTD_getErrorName(size));
  out.truncate(before + size);
}

int32_t page_checksum(std::string_view stored) {
  return static_cast<int32_t>(
      crc32_gzip_refl(0, reinterpret_cast<const unsigned char*>(stored.data()), stored.size()));
}

}  // namespace millrace::format::parquet
