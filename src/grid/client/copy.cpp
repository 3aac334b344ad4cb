#include "grid/client/copy.h"

#include <boost/endian/conversion.hpp>

#include "base/error.h"

namespace millrace::grid {
namespace {

using namespace std::string_literals;

// The first message has no type.
std::string message(std::string_view type, std::string_view body) {
  const uint32_t size = boost::endian::native_to_big(static_cast<uint32_t>(body.size() + 4));
  return std::string(type).append(reinterpret_cast<const char*>(&size), sizeof(size)).append(body);
}

std::string query(std::string_view statement) { return message("Q", std::string(statement) + '\0'); }

// A field of an error or a notice.
std::string field(std::string_view body, char tag) {
  for (size_t end = body.find('\0'); end != std::string_view::npos; end = body.find('\0')) {
    if (body.front() == tag) return std::string(body.substr(1, end - 1));
    body.remove_prefix(end + 1);
  }
  return {};
}

}  // namespace

CopySession::CopySession(const Address& address, Duration timeout) : connection_(address, timeout) {
  connection_.write(message("", "\0\3\0\0user\0millrace\0database\0millrace\0\0"s));
  read_until('Z');
}

void CopySession::execute(std::string_view statement) {
  connection_.write(query(statement));
  read_until('Z');
}

std::string CopySession::copy(std::string_view statement, std::string_view data) {
  connection_.write(query(statement));
  read_until('G');
  connection_.write(message("d", data) + message("c", ""));
  return read_until('Z');
}

std::string CopySession::read_until(char type) {
  constexpr size_t kHeaderBytes = 5;
  for (std::string warning;;) {
    while (unread_.size() < kHeaderBytes) connection_.read_more(unread_);
    const size_t size =
        1 + boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(unread_.data() + 1));
    while (unread_.size() < size) connection_.read_more(unread_);
    const char found = unread_.front();
    const std::string body = unread_.substr(kHeaderBytes, size - kHeaderBytes);
    unread_.erase(0, size);
    if (found == type) return warning;
    if (found == 'N') warning = field(body, 'M');
    if (found == 'E') throw Error(field(body, 'C'), "{}", field(body, 'M'));
    if (found == 'R' && body != "\0\0\0\0"s) throw Error(sqlstate::kUnsupported, "--via copy cannot log in");
  }
}

}  // namespace millrace::grid
