#include "format/readers/decompressor.h"

#define ZLIB_CONST
#include <zlib.h>
#include <zstd.h>

#include "base/error.h"

namespace millrace::format {

class Decompressor::Codec {
 public:
  Codec() = default;
  Codec(const Codec&) = delete;
  virtual ~Codec() = default;

  // Removes what it reads from `input`, and returns how much of `output` it filled.
  virtual size_t run(std::string_view& input, std::span<char> output) = 0;
  // Whether the stream may end here.
  virtual bool complete() const = 0;
  virtual size_t window_bytes() const = 0;
};

namespace {

constexpr size_t kMagicBytes = 4;
constexpr std::string_view kZstdMagic = "\x28\xB5\x2F\xFD";
constexpr int kZstdWindowLogMax = 25;
constexpr uint64_t kReplayBytes = 256 << 10;
constexpr size_t kWorkOfAStep = 64;  // In bytes of text, so that steps which give none end too.

class Gzip final : public Decompressor::Codec {
 public:
  Gzip() { invariant(inflateInit2(&stream_, 16 + MAX_WBITS) == Z_OK, "zlib starts"); }
  ~Gzip() override { inflateEnd(&stream_); }

 private:
  size_t run(std::string_view& input, std::span<char> output) override {
    // Tape blocks and some uploaders pad a file with zeros.
    if (complete_) input.remove_prefix(std::min(input.find_first_not_of('\0'), input.size()));
    if (complete_ && input.empty()) return 0;
    if (complete_) inflateReset(&stream_);  // Files may be joined end to end.
    stream_.next_in = reinterpret_cast<const Bytef*>(input.data());
    stream_.avail_in = input.size();
    stream_.next_out = reinterpret_cast<Bytef*>(output.data());
    stream_.avail_out = output.size();
    const int status = inflate(&stream_, Z_NO_FLUSH);
    if (status != Z_OK && status != Z_STREAM_END && status != Z_BUF_ERROR) {
      throw Error(sqlstate::kInvalidText, "the gzip data is damaged: {}", zError(status));
    }
    complete_ = status == Z_STREAM_END;
    input.remove_prefix(input.size() - stream_.avail_in);
    return output.size() - stream_.avail_out;
  }
  bool complete() const override { return complete_; }
  size_t window_bytes() const override { return size_t{1} << MAX_WBITS; }

  z_stream stream_{};
  bool complete_ = false;
};

class Zstd final : public Decompressor::Codec {
 public:
  // The sender chooses the window, and we must hold it. 32 MiB admits every level up to 20.
  Zstd() { ZSTD_DCtx_setParameter(stream_, ZSTD_d_windowLogMax, kZstdWindowLogMax); }
  ~Zstd() override { ZSTD_freeDCtx(stream_); }

 private:
  size_t run(std::string_view& input, std::span<char> output) override {
    if (complete_ && input.empty()) return 0;
    ZSTD_inBuffer in{input.data(), input.size(), 0};
    ZSTD_outBuffer out{output.data(), output.size(), 0};
    const size_t status = ZSTD_decompressStream(stream_, &out, &in);
    if (ZSTD_isError(status)) {
      throw Error(sqlstate::kInvalidText, "the zstd data cannot be read: {}", ZSTD_getErrorName(status));
    }
    complete_ = status == 0;
    input.remove_prefix(in.pos);
    return out.pos;
  }
  bool complete() const override { return complete_; }
  size_t window_bytes() const override { return ZSTD_sizeof_DCtx(stream_); }

  ZSTD_DCtx* stream_ = ZSTD_createDCtx();
  bool complete_ = false;
};

// A frame for other programs to read, such as each index of pzstd.
bool starts_skippable_frame(std::string_view start) {
  return start.size() >= kMagicBytes && (start[0] & 0xF0) == 0x50 &&
         start.substr(1).starts_with("\x2A\x4D\x18");
}

// Roughly, from a frame's header (RFC 8878), so that room can be made before the window is.
size_t stated_zstd_window_bytes(std::string_view start) {
  constexpr char kSingleSegment = 0x20;
  while (starts_skippable_frame(start))
    start.remove_prefix(std::min(ZSTD_findFrameCompressedSize(start.data(), start.size()), start.size()));
  if (start.size() < kMagicBytes + 2 || !start.starts_with(kZstdMagic)) return 0;
  const uint64_t bytes = (start[kMagicBytes] & kSingleSegment) != 0
                             ? ZSTD_getFrameContentSize(start.data(), start.size())
                             : uint64_t{1024} << (static_cast<uint8_t>(start[kMagicBytes + 1]) >> 3);
  constexpr size_t kContextBytesMax = 640 << 10;  // Or it would wait for more while it holds the window.
  return std::min(bytes, uint64_t{1} << kZstdWindowLogMax) + kContextBytesMax;
}

// Null for plain input.
std::unique_ptr<Decompressor::Codec> codec_for(std::string_view start) {
  if (start.starts_with("\x1F\x8B")) return std::make_unique<Gzip>();
  if (start.starts_with(kZstdMagic) || starts_skippable_frame(start)) return std::make_unique<Zstd>();
  return nullptr;
}

}  // namespace

Decompressor::Decompressor(MakeSpoolFile make_file, ReadAgain read_again)
    : spool_(std::move(make_file)), read_again_(std::move(read_again)) {}
Decompressor::~Decompressor() = default;

size_t Decompressor::window_bytes() const {
  return codec_ ? codec_->window_bytes() : started_ ? 0 : stated_zstd_window_bytes(input_.view());
}

void Decompressor::push(Bytes chunk) {
  input_ =
      input_.empty() ? std::move(chunk) : Bytes::copy_of(std::string(input_.view()).append(chunk.view()));
}

bool Decompressor::is_plain() {
  if (!started_ && (input_.size() >= kMagicBytes || finished_)) {
    codec_ = codec_for(input_.view());
    started_ = true;
  }
  return started_ && !codec_;
}

Bytes Decompressor::take(size_t bytes_max) {
  if (input_.size() <= bytes_max) return std::exchange(input_, {});
  return std::exchange(input_, input_.slice(bytes_max)).slice(0, bytes_max);
}

size_t Decompressor::read(Buffer& out, size_t bytes_max) {
  if (is_plain()) {
    const Bytes text = take(bytes_max);
    out.append(text.view());
    return text.size();
  }
  if (!codec_) return 0;
  const size_t size_before = out.size();
  const std::span<char> room(out.extend(bytes_max), bytes_max);
  size_t filled = 0;
  busy_ = true;
  for (size_t work = 0; busy_ && filled < bytes_max && work < 4 * bytes_max; work += kWorkOfAStep) {
    const bool gives_text = replaying_;
    const std::optional<size_t> used =
        gives_text ? replay(room.subspan(filled)) : check(room.subspan(filled));
    busy_ = used.has_value();
    (gives_text ? filled : work) += used.value_or(0);
  }
  out.truncate(size_before + filled);
  if (filled == 0 && !busy_ && finished_ && !codec_->complete()) {
    throw Error(sqlstate::kInvalidText, "the compressed data is cut short");
  }
  return filled;
}

std::optional<size_t> Decompressor::check(std::span<char> room) {
  std::string_view rest = input_.view();
  const size_t used = codec_->run(rest, room);
  const size_t taken = input_.size() - rest.size();
  if (used == 0 && taken == 0) return std::nullopt;
  if (taken > 0 && !read_again_) spool_.push(input_.view().substr(0, taken));
  input_ = input_.slice(taken);
  checked_ += taken;
  replaying_ = codec_->complete();
  return used;
}

std::optional<size_t> Decompressor::replay(std::span<char> room) {
  if (replay_.empty() && replayed_ < checked_) {
    replay_ =
        read_again_ ? read_again_(replayed_, std::min(checked_ - replayed_, kReplayBytes)) : spool_.pop();
    replayed_ += replay_.size();
  }
  std::string_view rest = replay_.view();
  const size_t used = codec_->run(rest, room);
  const size_t taken = replay_.size() - rest.size();
  replay_ = replay_.slice(taken);
  replaying_ = !codec_->complete() || !replay_.empty() || replayed_ < checked_;
  return used > 0 || taken > 0 || !replaying_ ? std::optional(used) : std::nullopt;
}

}  // namespace millrace::format
