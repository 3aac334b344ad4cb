// Who does something, as the audit log names them.
#pragma once

#include <cstdint>
#include <string>

namespace millrace::audit {

// These numbers are stored.
enum class Port : uint8_t { kSql, kHttp, kListen };

struct Actor {
  std::string user;
  std::string client;  // An IP address.
  Port port = Port::kSql;

  auto operator<=>(const Actor&) const = default;
};

// Of a change that is no statement of its own.
struct Author {
  Actor actor;
  std::string detail;
};

}  // namespace millrace::audit
