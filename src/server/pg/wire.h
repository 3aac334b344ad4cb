// The messages of PostgreSQL's protocol, version 3: a type letter, a length, and big-endian fields.
#pragma once

#include "format/pg_binary.h"
#include "server/input_charge.h"
#include "server/socket.h"

namespace millrace::server::pg {

// Takes a message's fields in order. Reading past its end throws.
class Message {
 public:
  Message(char type, std::string_view body) : type_(type), rest_(body) {}

  char type() const { return type_; }
  std::string_view rest() const { return rest_; }

  std::string_view bytes(size_t size);
  // Up to a zero byte. It is checked to be UTF-8.
  std::string_view text();

  template <std::integral T>
  T number() {
    return format::load_big_endian<T>(bytes(sizeof(T)).data());
  }

 private:
  char type_;
  std::string_view rest_;
};

// Writes a length that is filled in when this is destroyed, and counts all that was appended meanwhile.
class LengthPrefix {
 public:
  LengthPrefix(Buffer& out, bool counts_itself) : out_(out), at_(out.size()), counts_itself_(counts_itself) {
    out.extend(4);
  }
  LengthPrefix(const LengthPrefix&) = delete;
  ~LengthPrefix() {
    const uint32_t length = std::byteswap<uint32_t>(out_.size() - at_ - (counts_itself_ ? 0 : 4));
    std::memcpy(out_.data() + at_, &length, 4);
  }

 private:
  Buffer& out_;
  size_t at_;
  bool counts_itself_;
};

// Appends one message, which ends when this is destroyed.
class Reply {
 public:
  Reply(Buffer& out, char type) : out_(out), length_((out.put(type), out), true) {}

  Reply& bytes(std::string_view bytes) {
    out_.append(bytes);
    return *this;
  }
  Reply& text(std::string_view text) { return bytes(text.substr(0, text.find('\0'))).number('\0'); }
  Reply& number(std::integral auto value) {
    format::put_big_endian(out_, value);
    return *this;
  }

 private:
  Buffer& out_;
  LengthPrefix length_;
};

class Wire {
 public:
  // Before a client has logged in, and after.
  static constexpr size_t kEarlyBytesMax = 10'000;
  static constexpr size_t kTokenBytesMax = 65'535;
  static constexpr size_t kMessageBytesMax = size_t{64} << 20;

  Wire(Socket& socket, Runtime& runtime) : socket_(socket), charge_(runtime) {}

  Socket& socket() const { return socket_; }
  void admit_token() { message_bytes_max_ = kTokenBytesMax; }
  void admit_large_messages() { message_bytes_max_ = kMessageBytesMax; }

  // A message is valid until the next is asked for. One whose length is impossible throws, and nothing can be
  // read after it. The first of a connection has no type. CopyData, whose bounds mean nothing, comes in parts
  // as it arrives.
  std::optional<Message> take_buffered(bool typed = true);
  // Waits for more input. False at the deadline.
  Task<bool> receive(size_t bytes_max, Instant deadline);
  Task<Message> read(Instant deadline = kNoDeadline, bool typed = true);
  bool has_unread_input() const { return taken_ < input_.size(); }
  // The type of the next message that has none of these types, if it has begun to arrive.
  std::optional<char> next_type_but(std::string_view skipped) const;
  bool broken() const { return broken_; }

  Buffer& out() { return output_; }
  Reply send(char type) { return {output_, type}; }
  // `severity` is "NOTICE", "WARNING", "ERROR" or "FATAL".
  void send_error(const Error& error, std::string_view severity);
  Task<> flush();
  // Also if that call was cancelled.
  bool is_flushing() const { return is_flushing_; }
  bool should_flush() const { return output_.size() >= kFlushBytes; }

 private:
  static constexpr size_t kFlushBytes = size_t{64} << 10;

  Socket& socket_;
  Buffer input_;
  InputCharge charge_;
  size_t taken_ = 0;
  size_t copy_bytes_left_ = 0;
  size_t message_bytes_max_ = kEarlyBytesMax;
  bool broken_ = false;
  bool is_flushing_ = false;
  Buffer output_;
};

}  // namespace millrace::server::pg
