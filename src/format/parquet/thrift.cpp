#include "format/parquet/thrift.h"

namespace millrace::format::parquet {

using apache::thrift::protocol::TCompactProtocolT;
using apache::thrift::transport::TVirtualTransport;

// Thrift multiplies the size of a map by up to 16, in an int.
constexpr int32_t kSkippedItemsMax = INT32_MAX / 16;

// NOLINTBEGIN(bugprone-derived-method-shadowing-base-method): that is how Thrift avoids virtual calls.
class ThriftReader::Source final : public TVirtualTransport<Source> {
 public:
  struct Exhausted {};

  Source(const InputFile& file, size_t piece_bytes) : file_(file), piece_bytes_(piece_bytes) {}

  uint64_t offset() const { return read_to_ - rest_.size(); }
  bool is_at_end() const { return offset() == end_; }

  void seek(uint64_t offset, uint64_t end) {
    rest_ = {};
    read_to_ = offset;
    end_ = end;
  }

  void allow(uint64_t bytes) { allowed_to_ = offset() + bytes; }

  // Most calls are for one byte.
  [[gnu::always_inline]] uint32_t readAll(uint8_t* to, uint32_t size) {
    if (size > rest_.size()) return apache::thrift::transport::readAll(*this, to, size);
    std::copy_n(rest_.data(), size, to);
    rest_.remove_prefix(size);
    return size;
  }

  uint32_t read(uint8_t* to, uint32_t size) {
    if (rest_.empty()) refill();
    const size_t count = std::min<size_t>(size, rest_.size());
    std::copy_n(rest_.data(), count, to);
    rest_.remove_prefix(count);
    return count;
  }

  const uint8_t* borrow(uint8_t* /*unused*/, const uint32_t* size) const {
    return rest_.size() >= *size ? reinterpret_cast<const uint8_t*>(rest_.data()) : nullptr;
  }
  void consume(uint32_t size) { rest_.remove_prefix(size); }

 private:
  [[gnu::noinline]] void refill() {
    if (read_to_ >= std::min(end_, allowed_to_)) throw Exhausted();
    piece_ = file_.read(read_to_, std::min<uint64_t>(piece_bytes_, end_ - read_to_));
    rest_ = piece_.view();
    read_to_ += rest_.size();
  }

  const InputFile& file_;
  size_t piece_bytes_;
  Bytes piece_;
  std::string_view rest_;
  uint64_t read_to_ = 0;
  uint64_t end_ = 0;
  uint64_t allowed_to_ = 0;
};

class ThriftWriter::Sink final : public TVirtualTransport<Sink> {
 public:
  void write(const uint8_t* bytes, uint32_t size) {
    written.append({reinterpret_cast<const char*>(bytes), size});
  }

  Buffer written;
};
// NOLINTEND(bugprone-derived-method-shadowing-base-method)

ThriftReader::ThriftReader(const InputFile& file, size_t piece_bytes, std::string_view what)
    : what_(what),
      source_(std::make_shared<Source>(file, piece_bytes)),
      items_(std::make_unique<TCompactProtocolT<Source>>(source_, kItemBytesMax, kFieldsMax)),
      by_hand_(std::make_unique<TCompactProtocolT<Source>>(source_, kItemBytesMax, kSkippedItemsMax)) {}

void ThriftReader::seek(uint64_t offset, uint64_t end) { source_->seek(offset, end); }

uint64_t ThriftReader::offset() const { return source_->offset(); }

void ThriftReader::read_by_hand(const std::function<void(TProtocol&)>& action) {
  run([&] { action(*by_hand_); });
}

void ThriftReader::run(const std::function<void()>& action) try {
  source_->allow(kItemBytesMax);
  action();
} catch (const Source::Exhausted&) {
  if (source_->is_at_end()) damaged(fmt::format("{} runs past its end", what_));
  throw Error(sqlstate::kLimitExceeded, "an item in {} of the Parquet file has over {} MiB", what_,
              kItemBytesMax >> 20);
} catch (const apache::thrift::TException& error) {
  damaged(fmt::format("{} cannot be read ({})", what_, error.what()));
}

ThriftWriter::ThriftWriter()
    : sink_(std::make_shared<Sink>()), protocol_(std::make_unique<TCompactProtocolT<Sink>>(sink_)) {}

std::string_view ThriftWriter::take() {
  const std::string_view bytes = sink_->written.view();
  sink_->written.truncate(0);
  return bytes;
}

}  // namespace millrace::format::parquet
