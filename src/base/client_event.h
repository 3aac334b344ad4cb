// What a node tells itself about the clients of its --listen port, for its audit log.
#pragma once

#include <optional>
#include <unordered_map>

#include "base/error.h"
#include "base/network.h"

namespace millrace {

struct ClientEvent {
  static constexpr std::string_view kName = "rpc.client_event";

  enum class Kind : uint8_t { kLogin, kRequest, kRecovery };

  Kind kind = Kind::kLogin;
  Address client;
  std::string user;  // Only claimed, if the login is refused.
  std::optional<Error> refusal;
};

inline bool refuses_login(const Error& error) { return error.code().starts_with("28"); }
inline bool is_refusal(const Error& error) { return refuses_login(error) || error.is(sqlstate::kNotAllowed); }

// A real network ends its name for a client with this and the client's IP address.
inline constexpr char kBeforeClientHost = '@';

// Empty for a node.
inline std::string host_of_client(const Address& client) {
  const size_t mark = client.find(kBeforeClientHost);
  return mark == Address::npos ? "" : client.substr(mark + 1);
}

// Tells of each link that first passes the gate, and of each request that is refused.
class ClientWatch {
 public:
  ClientWatch(const Network& network, std::function<void(const ClientEvent&)> tell)
      : network_(network), tell_(std::move(tell)) {}

  // Takes the gate's answer, and returns it.
  Result<std::string> note_verdict(const Address& client, Result<std::string> user);
  void note_failure(const Address& client, const Error& error);
  void forget(const Address& client) { users_.erase(client); }

 private:
  const Network& network_;
  std::function<void(const ClientEvent&)> tell_;
  std::unordered_map<Address, std::string> users_;  // Of the links that have logged in.
};

}  // namespace millrace
