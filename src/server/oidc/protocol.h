// What nodes ask each other about the identity provider.
#pragma once

#include <string>

#include "base/time.h"

namespace millrace::server::oidc {

// The text of the provider's JWK set. Empty if the node has none of that issuer.
struct PublishedKeys {
  std::string text;
  Timestamp fetched_at;
};

// From a node that has started while the provider is down.
struct KeysRequest {
  static constexpr std::string_view kName = "server.oidc_keys";
  using Reply = PublishedKeys;

  std::string issuer;
};

}  // namespace millrace::server::oidc
