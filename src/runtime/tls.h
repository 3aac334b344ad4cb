// The cluster's secret and certificate authority, and TLS contexts that rest on them.
//
// Holders of the secret know each other by a pre-shared key, and to have that is to be a node. Clients know
// the nodes by certificates. The authority's key is derived from the secret and from a random salt that only
// the nodes keep. So each node issues its own certificate, nothing has to be copied or renewed, and no
// certificate lets anybody test a guess at the secret.
#pragma once

#include <memory>
#include <string>
#include <vector>

struct ssl_st;

namespace boost::asio::ssl {
class context;
}

namespace millrace {

using TlsContext = std::shared_ptr<boost::asio::ssl::context>;

// These all throw Error.
class Authority {
 public:
  static constexpr size_t kSecretBytesMin = 16;

  // Takes tens of milliseconds. An empty salt gives the authority that 0.4.0 and earlier had.
  Authority(std::string_view secret, std::string_view salt);
  // That of the same secret. It is quick.
  Authority with_salt(std::string_view salt) const;

  // Tells two secrets apart.
  std::string fingerprint() const;
  // In PEM, for clients to trust.
  std::string certificate() const;
  // For either end of a link on the cluster's port. It dials only holders of the secret, whatever their salt.
  // A client that lacks the secret is shown a certificate.
  TlsContext node_context() const;
  // The same, for a node that is changing from the secret of `old` to this one. Until the upgrade is
  // finalized, holders of either may link to it. Clients are shown the certificate that they already trust.
  TlsContext node_context(const Authority& old) const;
  // For SQL and HTTP, with a certificate for the given host names and IP addresses.
  TlsContext server_context(const std::vector<std::string>& hosts) const;

 private:
  struct Identity;
  void derive_root(std::string_view salt);

  std::string stretched_secret_;
  std::shared_ptr<const Identity> root_;
};

// Whether an accepted link has been let in by the old secret.
bool is_by_old_secret(const ssl_st* link);

// For a client of the cluster's port, given the authority's certificate.
TlsContext client_context(const std::string& authority_file);
// For SQL and HTTP, with the operator's certificate chain and key.
TlsContext server_context(const std::string& certificate_file, const std::string& key_file);

}  // namespace millrace
