// HTTP/1.1 on one socket: requests in turn, with bodies that stream both ways.
#pragma once

#include "server/http/request.h"
#include "server/input_charge.h"
#include "server/socket.h"

namespace millrace::server::http {

struct Response {
  int status = 200;
  std::string_view content_type = "application/json";
  std::string headers;  // Any more, each ending in CRLF.
};

class Connection {
 public:
  Connection(Runtime& runtime, Socket& socket);
  ~Connection();

  Runtime& runtime() const { return runtime_; }
  Socket& socket() const { return socket_; }

  // Waits for the next request's head. Throws Error if it is malformed.
  Task<Request> read_request();
  // The next piece of its body, and an empty one at the end. Nothing more is read until it is asked for,
  // which is what slows a sender.
  Task<Bytes> read_body(size_t wanted_bytes);

  Task<> respond(Response response, std::string_view body);

  // Or, for a body whose length is not known:
  void begin_stream(const Response& response);
  Task<> stream(std::vector<std::string_view> pieces);
  Task<> end_stream();

  // Whether the next read_body() tells the client to go ahead.
  bool owes_continue() const { return owes_continue_; }
  bool has_whole_body() const;
  // Of a body whose length was stated, and which the client is sending.
  uint64_t unread_bytes() const;
  bool has_responded() const { return state_ != State::kReading; }
  // Whether the response is complete, and another request may follow.
  bool reusable() const { return state_ == State::kDone && keep_alive_; }

 private:
  enum class State : uint8_t { kReading, kStreaming, kDone };
  class Parser;

  Task<bool> receive(size_t bytes_max, Instant deadline);
  Task<bool> receive_body(size_t bytes_max, Instant deadline);
  std::string head_of(const Response& response, std::string_view framing);

  Runtime& runtime_;
  Socket& socket_;
  Buffer input_;
  InputCharge head_charge_;  // A head comes before any login, and on every connection at once.
  size_t parsed_ = 0;
  std::unique_ptr<Parser> parser_;
  State state_ = State::kReading;
  bool keep_alive_ = false;
  bool owes_continue_ = false;
  std::string unsent_head_;
};

}  // namespace millrace::server::http
