#include "base/client_event.h"

namespace millrace {

Result<std::string> ClientWatch::note_verdict(const Address& client, Result<std::string> user) {
  if (user && client.contains(kBeforeClientHost) && users_.try_emplace(client, *user).second)
    tell_({ClientEvent::Kind::kLogin, client, *user});
  return user;
}

void ClientWatch::note_failure(const Address& client, const Error& error) {
  const Credentials* claimed = is_refusal(error) ? network_.credentials(client) : nullptr;
  if (claimed == nullptr || !client.contains(kBeforeClientHost)) return;
  const auto known = users_.find(client);
  if (known == users_.end() || refuses_login(error))
    return tell_({ClientEvent::Kind::kLogin, client, claimed->user, error});
  tell_({ClientEvent::Kind::kRequest, client, known->second, error});
}

}  // namespace millrace
