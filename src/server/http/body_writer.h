// A response that is sent whole if it turns out small, and streamed if not.
#pragma once

#include "server/http/connection.h"

namespace millrace::server::http {

class BodyWriter {
 public:
  BodyWriter(Connection& connection, Response response)
      : connection_(connection), response_(std::move(response)) {}

  Buffer& out() { return out_; }
  // Until it first sends.
  Response& response() { return response_; }

  // Until it first sends, the route may still throw, and get an error status.
  Task<> send_if_large() {
    if (out_.size() < kChunkBytes) co_return;
    if (!connection_.has_responded() && out_.size() < kWholeBytesMax && charge_.try_set(out_.capacity()))
      co_return;
    if (!connection_.has_responded()) connection_.begin_stream(response_);
    co_await send();
  }

  Task<> send() {
    co_await connection_.stream({out_.view()});
    out_.truncate(0);
    if (out_.capacity() > kWholeBytesMax) out_ = {};
  }

  Task<> finish() {
    if (!connection_.has_responded()) co_return co_await connection_.respond(response_, out_.view());
    co_await send();
    co_await connection_.end_stream();
  }

 private:
  static constexpr size_t kWholeBytesMax = size_t{4} << 20;
  static constexpr size_t kChunkBytes = size_t{128} << 10;

  Connection& connection_;
  Response response_;
  Buffer out_;
  InputCharge charge_{connection_.runtime()};
};

}  // namespace millrace::server::http
