#include "runtime/tls.h"

#include <fmt/ranges.h>
#include <openssl/core_names.h>
#include <openssl/hmac.h>
#include <openssl/param_build.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <boost/asio/ip/address.hpp>
#include <boost/asio/ssl/context.hpp>

#include "base/finalized.h"

namespace millrace {
namespace {

namespace ssl = boost::asio::ssl;

void check(bool succeeded) {
  if (succeeded) return;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  throw Error(sqlstate::kInternal, "cannot set up TLS: {}", reason ? reason : "unknown error");
}

template <class T>
std::shared_ptr<T> own(T* object, auto release) {
  check(object != nullptr);
  return {object, release};
}

const unsigned char* bytes_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

// A byte short, and so less than the order of the curve.
constexpr size_t kSeedBytes = 31;

// Slow on purpose, for whoever has recorded a link's handshake and would test guesses against it.
std::string stretched(std::string_view secret) {
  constexpr std::string_view kSalt = "millrace certificate authority 1";
  constexpr int kIterations = 100'000;
  std::string key(kSeedBytes, '\0');
  check(PKCS5_PBKDF2_HMAC(secret.data(), secret.size(), bytes_of(kSalt), kSalt.size(), kIterations,
                          EVP_sha256(), key.size(), reinterpret_cast<unsigned char*>(key.data())));
  return key;
}

std::string derived(std::string_view key, std::string_view purpose) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  check(HMAC(EVP_sha256(), key.data(), key.size(), bytes_of(purpose), purpose.size(),
             reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr);
  return digest;
}

std::string link_key(std::string_view stretched_secret) { return derived(stretched_secret, "links"); }

// P-256, because browsers and PostgreSQL's clients do not all take Ed25519.
std::shared_ptr<EVP_PKEY> key_from(std::string_view seed) {
  const auto scalar = own(BN_bin2bn(bytes_of(seed), kSeedBytes, nullptr), BN_clear_free);
  const auto curve = own(EC_GROUP_new_by_curve_name(NID_X9_62_prime256v1), EC_GROUP_free);
  const auto point = own(EC_POINT_new(curve.get()), EC_POINT_free);
  std::array<unsigned char, 65> public_key;
  check(EC_POINT_mul(curve.get(), point.get(), scalar.get(), nullptr, nullptr, nullptr) &&
        EC_POINT_point2oct(curve.get(), point.get(), POINT_CONVERSION_UNCOMPRESSED, public_key.data(),
                           public_key.size(), nullptr));

  const auto builder = own(OSSL_PARAM_BLD_new(), OSSL_PARAM_BLD_free);
  check(OSSL_PARAM_BLD_push_utf8_string(builder.get(), OSSL_PKEY_PARAM_GROUP_NAME, "P-256", 0) &&
        OSSL_PARAM_BLD_push_BN(builder.get(), OSSL_PKEY_PARAM_PRIV_KEY, scalar.get()) &&
        OSSL_PARAM_BLD_push_octet_string(builder.get(), OSSL_PKEY_PARAM_PUB_KEY, public_key.data(),
                                         public_key.size()));
  const auto parameters = own(OSSL_PARAM_BLD_to_param(builder.get()), OSSL_PARAM_free);
  const auto maker = own(EVP_PKEY_CTX_new_from_name(nullptr, "EC", nullptr), EVP_PKEY_CTX_free);
  EVP_PKEY* key = nullptr;
  check(EVP_PKEY_fromdata_init(maker.get()) > 0 &&
        EVP_PKEY_fromdata(maker.get(), &key, EVP_PKEY_KEYPAIR, parameters.get()) > 0);
  return own(key, EVP_PKEY_free);
}

TlsContext make_context() {
  auto context = std::make_shared<ssl::context>(ssl::context::tls);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  check(SSL_CTX_set_cipher_list(context->native_handle(), "ECDHE+AESGCM:ECDHE+CHACHA20") > 0);
  return context;
}

TlsContext make_cluster_context() {
  TlsContext context = make_context();
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context->native_handle(), "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(context->native_handle(), 0);
  context->set_verify_mode(ssl::verify_peer);
  return context;
}

constexpr std::string_view kSharedKeyName = "millrace node";

struct SharedKeys {
  std::string key;
  // A dialler sends it as its protocol's name, which 0.5.1 ignores. The key's own name cannot say which key
  // is meant, since 0.5.1 knows only one name.
  std::string fingerprint;
  std::optional<std::string> old_key;
};

// Where a context owns its SharedKeys.
int shared_key_slot() {
  static const int kSlot = SSL_CTX_get_ex_new_index(
      0, nullptr, nullptr, nullptr,
      [](void*, void* key, CRYPTO_EX_DATA*, int, long, void*) { delete static_cast<SharedKeys*>(key); });
  return kSlot;
}

SharedKeys& keys_of(const SSL* link) {
  return *static_cast<SharedKeys*>(SSL_CTX_get_ex_data(SSL_get_SSL_CTX(link), shared_key_slot()));
}

// Where a link has its own copy of the old key, as a std::string, if that is the one to try.
int old_key_slot() {
  static const int kSlot = SSL_get_ex_new_index(
      0, nullptr, nullptr, nullptr,
      [](void*, void* key, CRYPTO_EX_DATA*, int, long, void*) { delete static_cast<std::string*>(key); });
  return kSlot;
}

int choose_key(SSL* link, int* /*alert*/, void* /*argument*/) {
  const SharedKeys& keys = keys_of(link);
  if (!keys.old_key || has_layout_8() || SSL_get_ex_data(link, old_key_slot()) != nullptr)
    return SSL_CLIENT_HELLO_SUCCESS;
  const unsigned char* names = nullptr;
  size_t size = 0;
  SSL_client_hello_get0_ext(link, TLSEXT_TYPE_application_layer_protocol_negotiation, &names, &size);
  if (!std::string_view(reinterpret_cast<const char*>(names), size).ends_with(keys.fingerprint))
    SSL_set_ex_data(link, old_key_slot(), new std::string(*keys.old_key));
  return SSL_CLIENT_HELLO_SUCCESS;
}

// OpenSSL takes a pre-shared key in the form of a session. Null on failure.
SSL_SESSION* shared_key_session(SSL* link) {
  constexpr std::array<unsigned char, 2> kAes128GcmSha256{0x13, 0x01};
  const auto* old_key = static_cast<std::string*>(SSL_get_ex_data(link, old_key_slot()));
  const std::string& key = old_key != nullptr ? *old_key : keys_of(link).key;
  std::unique_ptr<SSL_SESSION, decltype(&SSL_SESSION_free)> session(SSL_SESSION_new(), SSL_SESSION_free);
  const bool is_made =
      session && SSL_SESSION_set1_master_key(session.get(), bytes_of(key), key.size()) == 1 &&
      SSL_SESSION_set_cipher(session.get(), SSL_CIPHER_find(link, kAes128GcmSha256.data())) == 1 &&
      SSL_SESSION_set_protocol_version(session.get(), TLS1_3_VERSION) == 1;
  return is_made ? session.release() : nullptr;
}

// No tickets are issued, so a session that counts as resumed can only be this key's.
void share_keys(SSL_CTX* context, SharedKeys keys) {
  const std::string protocols = static_cast<char>(keys.fingerprint.size()) + keys.fingerprint;
  check(SSL_CTX_set_alpn_protos(context, bytes_of(protocols), protocols.size()) == 0);
  check(SSL_CTX_set_ex_data(context, shared_key_slot(), new SharedKeys(std::move(keys))));
  SSL_CTX_set_client_hello_cb(context, choose_key, nullptr);
  SSL_CTX_set_psk_use_session_callback(
      context, [](SSL* link, const EVP_MD*, const unsigned char** name, size_t* size, SSL_SESSION** session) {
        *name = bytes_of(kSharedKeyName);
        *size = kSharedKeyName.size();
        *session = shared_key_session(link);
        return *session != nullptr ? 1 : 0;
      });
  SSL_CTX_set_psk_find_session_callback(
      context, [](SSL* link, const unsigned char* name, size_t size, SSL_SESSION** session) {
        const bool is_ours = std::string_view(reinterpret_cast<const char*>(name), size) == kSharedKeyName;
        *session = is_ours ? shared_key_session(link) : nullptr;
        return 1;
      });
}

}  // namespace

// A key and its certificate. Certificates never expire, so that no wrong clock can split the cluster. A
// node's key is never stored, and so lasts only as long as its process.
struct Authority::Identity {
  using Extensions = std::vector<std::pair<int, std::string>>;

  Identity(std::shared_ptr<EVP_PKEY> own_key, std::string_view name, Extensions extensions,
           const Identity* issuer)
      : key(std::move(own_key)) {
    X509* subject = certificate.get();
    const Identity& signer = issuer ? *issuer : *this;
    uint64_t serial = 1;
    if (issuer) check(RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) > 0);
    check(X509_set_version(subject, X509_VERSION_3) && X509_set_pubkey(subject, key.get()) &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(subject), serial) &&
          ASN1_TIME_set_string_X509(X509_getm_notBefore(subject), "19700101000000Z") &&
          ASN1_TIME_set_string_X509(X509_getm_notAfter(subject), "99991231235959Z") &&
          X509_NAME_add_entry_by_NID(X509_get_subject_name(subject), NID_commonName, MBSTRING_ASC,
                                     bytes_of(name), name.size(), -1, 0) &&
          X509_set_issuer_name(subject, X509_get_subject_name(signer.certificate.get())));

    X509V3_CTX scope{};
    X509V3_set_ctx(&scope, signer.certificate.get(), subject, nullptr, nullptr, 0);
    extensions.emplace_back(NID_subject_key_identifier, "hash");
    if (issuer) extensions.emplace_back(NID_authority_key_identifier, "keyid");
    for (const auto& [id, value] : extensions) {
      const auto extension =
          own(X509V3_EXT_conf_nid(nullptr, &scope, id, value.c_str()), X509_EXTENSION_free);
      check(X509_add_ext(subject, extension.get(), -1));
    }
    check(X509_sign(subject, signer.key.get(), EVP_sha256()) > 0);
  }

  void issue_to(ssl::context& context, Extensions extensions) const {
    const Identity node(own(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free),
                        "Millrace node", std::move(extensions), this);
    check(SSL_CTX_use_certificate(context.native_handle(), node.certificate.get()) > 0 &&
          SSL_CTX_use_PrivateKey(context.native_handle(), node.key.get()) > 0);
  }

  std::shared_ptr<EVP_PKEY> key;
  std::shared_ptr<X509> certificate = own(X509_new(), X509_free);
};

Authority::Authority(std::string_view secret, std::string_view salt) {
  if (secret.size() < kSecretBytesMin) {
    throw Error(sqlstate::kInvalidParameter,
                "the secret needs at least {} bytes; make one with `millrace secret`", kSecretBytesMin);
  }
  stretched_secret_ = stretched(secret);
  derive_root(salt);
}

Authority Authority::with_salt(std::string_view salt) const {
  Authority salted = *this;
  salted.derive_root(salt);
  return salted;
}

void Authority::derive_root(std::string_view salt) {
  const std::string seed =
      salt.empty() ? stretched_secret_ : derived(stretched_secret_, fmt::format("authority {}", salt));
  const Identity::Extensions powers = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                       {NID_key_usage, "critical,keyCertSign"}};
  root_ = std::make_shared<Identity>(key_from(seed), "Millrace cluster authority", powers, nullptr);
}

std::string Authority::certificate() const {
  const auto text = own(BIO_new(BIO_s_mem()), BIO_free);
  check(PEM_write_bio_X509(text.get(), root_->certificate.get()));
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(text.get(), &data);
  return {data, size};
}

TlsContext Authority::node_context() const {
  TlsContext context = make_cluster_context();
  root_->issue_to(*context, {{NID_ext_key_usage, "serverAuth"}});
  share_keys(context->native_handle(), {link_key(stretched_secret_), fingerprint()});
  return context;
}

TlsContext Authority::node_context(const Authority& old) const {
  TlsContext context = make_cluster_context();
  old.root_->issue_to(*context, {{NID_ext_key_usage, "serverAuth"}});
  share_keys(context->native_handle(),
             {link_key(stretched_secret_), fingerprint(), link_key(old.stretched_secret_)});
  return context;
}

std::string Authority::fingerprint() const {
  const std::string digest = derived(stretched_secret_, "fingerprint");
  return fmt::format("{:02x}", fmt::join(bytes_of(digest), bytes_of(digest) + 8, ""));
}

bool is_by_old_secret(const SSL* link) {
  return SSL_session_reused(link) == 1 && SSL_get_ex_data(link, old_key_slot()) != nullptr;
}

TlsContext Authority::server_context(const std::vector<std::string>& hosts) const {
  std::string names = "DNS:localhost,IP:127.0.0.1,IP:::1";
  for (const std::string& host : hosts) {
    boost::system::error_code not_numeric;
    boost::asio::ip::make_address(host, not_numeric);
    names += (not_numeric ? ",DNS:" : ",IP:") + host;
  }
  TlsContext context = make_context();
  root_->issue_to(*context, {{NID_ext_key_usage, "serverAuth"}, {NID_subject_alt_name, names}});
  return context;
}

TlsContext client_context(const std::string& authority_file) {
  TlsContext context = make_cluster_context();
  if (SSL_CTX_load_verify_file(context->native_handle(), authority_file.c_str()) <= 0) {
    throw Error(sqlstate::kInvalidParameter, "cannot read a PEM certificate from {}", authority_file);
  }
  return context;
}

TlsContext server_context(const std::string& certificate_file, const std::string& key_file) {
  TlsContext context = make_context();
  SSL_CTX* handle = context->native_handle();
  if (SSL_CTX_use_certificate_chain_file(handle, certificate_file.c_str()) <= 0 ||
      SSL_CTX_use_PrivateKey_file(handle, key_file.c_str(), SSL_FILETYPE_PEM) <= 0 ||
      SSL_CTX_check_private_key(handle) <= 0) {
    throw Error(sqlstate::kInvalidParameter, "{} and {} are not a PEM certificate and its key",
                certificate_file, key_file);
  }
  return context;
}

}  // namespace millrace
