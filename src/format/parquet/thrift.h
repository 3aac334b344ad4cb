// Parquet's metadata is in Thrift's compact protocol. These connect Thrift to a file and to a Buffer.
#pragma once

#include <metadata_types.h>
#include <thrift/protocol/TCompactProtocol.h>
#include <thrift/transport/TVirtualTransport.h>

#include "format/parquet/format.h"
#include "format/parquet/input_file.h"

namespace millrace::format::parquet {

using apache::thrift::protocol::TProtocol;
using apache::thrift::protocol::TType;

// Of a file, counting those within nested ones.
inline constexpr size_t kFieldsMax = 16'384;

// Nothing that a file claims makes it take more than a few times kItemBytesMax.
class ThriftReader {
 public:
  static constexpr size_t kItemBytesMax = size_t{16} << 20;

  // It reads `piece_bytes` at a time. `what` names what it reads, for messages.
  ThriftReader(const InputFile& file, size_t piece_bytes, std::string_view what);

  void seek(uint64_t offset, uint64_t end);
  uint64_t offset() const;

  template <class Item>
  Item read() {
    Item item;
    run([&] { item.read(items_.get()); });
    return item;
  }

  // For what has no struct, because it may be too long for memory. `action` must not keep what it reads.
  void read_by_hand(const std::function<void(TProtocol&)>& action);

 private:
  class Source;

  void run(const std::function<void()>& action);

  std::string_view what_;
  std::shared_ptr<Source> source_;
  std::unique_ptr<TProtocol> items_;
  std::unique_ptr<TProtocol> by_hand_;
};

class ThriftWriter {
 public:
  ThriftWriter();

  TProtocol& protocol() { return *protocol_; }
  // What has been written since the last call. It lasts until the next write.
  std::string_view take();

  std::string_view bytes_of(const auto& item) {
    item.write(protocol_.get());
    return take();
  }

 private:
  class Sink;

  std::shared_ptr<Sink> sink_;
  std::unique_ptr<TProtocol> protocol_;
};

}  // namespace millrace::format::parquet
