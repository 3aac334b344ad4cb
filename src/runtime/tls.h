// The cluster's certificate authority, and TLS contexts that rest on it.
//
// The authority's key is derived from the cluster's secret. So every holder of the secret can issue itself a
// certificate, nothing has to be copied or renewed, and to present such a certificate is to be a node.
#pragma once

#include <memory>
#include <string>
#include <vector>

namespace boost::asio::ssl {
class context;
}

namespace millrace {

using TlsContext = std::shared_ptr<boost::asio::ssl::context>;

// These all throw Error.
class Authority {
 public:
  static constexpr size_t kSecretBytesMin = 16;

  explicit Authority(std::string_view secret);

  // In PEM, for clients to trust.
  std::string certificate() const;
  // For either end of a link on the cluster's port. A peer's certificate must be this authority's, but a
  // client may come without one.
  TlsContext node_context() const;
  // For SQL and HTTP, with a certificate for the given host names and IP addresses.
  TlsContext server_context(const std::vector<std::string>& hosts) const;

 private:
  struct Identity;
  std::shared_ptr<const Identity> root_;
};

// For a client of the cluster's port, given the authority's certificate.
TlsContext client_context(const std::string& authority_file);
// For SQL and HTTP, with the operator's certificate chain and key.
TlsContext server_context(const std::string& certificate_file, const std::string& key_file);

}  // namespace millrace
