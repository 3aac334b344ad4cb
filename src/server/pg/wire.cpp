#include "server/pg/wire.h"

#include "format/parse.h"
#include "query/parse/errors.h"

namespace millrace::server::pg {
namespace {

// A buffer that has grown beyond this is given back once it is empty.
constexpr size_t kKeptBytesMax = size_t{256} << 10;
constexpr char kCopyData = 'd';
constexpr char kTerminate = 'X';

}  // namespace

std::string_view Message::bytes(size_t size) {
  if (size > rest_.size()) throw Error(sqlstate::kProtocolViolation, "insufficient data left in message");
  return std::exchange(rest_, rest_.substr(size)).substr(0, size);
}

std::string_view Message::text() {
  const std::string_view text = bytes(rest_.find('\0'));
  bytes(1);
  format::check_utf8(text);
  return text;
}

std::optional<Message> Wire::take_buffered(bool typed) {
  const std::string_view unread = input_.view().substr(taken_);
  if (copy_bytes_left_ > 0) {
    const std::string_view part = unread.substr(0, copy_bytes_left_);
    copy_bytes_left_ -= part.size();
    taken_ += part.size();
    return part.empty() ? std::nullopt : std::optional(Message(kCopyData, part));
  }
  const size_t length_at = typed ? 1 : 0;
  if (unread.size() < length_at + 4) return std::nullopt;
  const size_t length = format::load_big_endian<uint32_t>(&unread[length_at]);
  if (length < 4 || length > message_bytes_max_) {
    broken_ = true;
    throw Error(sqlstate::kProtocolViolation, "a message's length is {}; the limit is {} bytes", length,
                message_bytes_max_);
  }
  if (unread.size() < length_at + length) {
    if (!typed || unread.front() != kCopyData) return std::nullopt;
    taken_ += length_at + 4;
    copy_bytes_left_ = length - 4;
    return take_buffered();
  }
  taken_ += length_at + length;
  return Message(typed ? unread.front() : '\0', unread.substr(length_at + 4, length - 4));
}

std::optional<char> Wire::next_type_but(std::string_view skipped) const {
  for (std::string_view unread = input_.view().substr(taken_); !unread.empty();) {
    if (!skipped.contains(unread.front())) return unread.front();
    if (unread.size() < 5) break;
    unread.remove_prefix(std::min(unread.size(), size_t{1} + format::load_big_endian<uint32_t>(&unread[1])));
  }
  return std::nullopt;
}

Task<bool> Wire::receive(size_t bytes_max, Instant deadline) {
  if (taken_ > 0) std::memmove(input_.data(), input_.data() + taken_, input_.size() - taken_);
  input_.truncate(input_.size() - std::exchange(taken_, 0));
  if (input_.empty() && input_.capacity() > 2 * bytes_max) input_ = {};
  try {
    const size_t before = input_.size();
    charge_.set(2 * before);  // The buffer grows by doubling.
    const bool received = co_await charge_.await_sender(socket_.read(input_, bytes_max, deadline));
    charge_.note_received(input_.size() - before);
    // A request to cancel still counts, and so does a goodbye.
    const bool is_goodbye = copy_bytes_left_ == 0 && input_.view().starts_with(kTerminate);
    if (message_bytes_max_ > kEarlyBytesMax && !is_goodbye) socket_.refuse_if_given_up();
    co_return received;
  } catch (const Error&) {
    broken_ = true;  // The rest of the message is never read.
    throw;
  }
}

Task<Message> Wire::read(Instant deadline, bool typed) {
  while (true) {
    if (const std::optional<Message> message = take_buffered(typed)) co_return *message;
    if (!co_await receive(kUsualReadBytes, deadline)) throw Disconnected();
  }
}

void Wire::send_error(const Error& error, std::string_view severity) {
  Reply reply = send(severity == "NOTICE" || severity == "WARNING" ? 'N' : 'E');
  reply.number('S').text(severity).number('V').text(severity);
  reply.number('C').text(error.code()).number('M').text(error.message());
  // JDBC and asyncpg prepare a statement again only if the error names this routine of PostgreSQL's.
  if (error.message() == query::changed_result_type().message())
    reply.number('R').text("RevalidateCachedQuery");
  reply.number('\0');
}

Task<> Wire::flush() {
  if (output_.empty()) co_return;
  is_flushing_ = true;
  co_await socket_.write({output_.view()});
  is_flushing_ = false;
  output_.truncate(0);
  if (output_.capacity() > kKeptBytesMax) output_ = {};
}

}  // namespace millrace::server::pg
