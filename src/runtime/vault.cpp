#include "runtime/vault.h"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include <memory>

#include "base/finalized.h"

namespace millrace {
namespace {

// What is stored is the nonce, the tag and then the ciphertext.
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;
constexpr size_t kHeadBytes = kNonceBytes + kTagBytes;

const unsigned char* bytes_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

// Encrypts the text in `box` and sets its tag, or decrypts it and checks the tag.
bool transform(std::string& box, const unsigned char* key, std::string_view purpose, bool encrypts) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* const cipher = owner.get();
  auto* const nonce = reinterpret_cast<unsigned char*>(box.data());
  unsigned char* const tag = nonce + kNonceBytes;
  unsigned char* const text = nonce + kHeadBytes;
  int size = 0;
  return cipher != nullptr && (!encrypts || RAND_bytes(nonce, kNonceBytes) == 1) &&
         EVP_CipherInit_ex(cipher, EVP_aes_256_gcm(), nullptr, key, nonce, encrypts ? 1 : 0) == 1 &&
         EVP_CipherUpdate(cipher, nullptr, &size, bytes_of(purpose), purpose.size()) == 1 &&
         EVP_CipherUpdate(cipher, text, &size, text, box.size() - kHeadBytes) == 1 &&
         (encrypts || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_SET_TAG, kTagBytes, tag) == 1) &&
         EVP_CipherFinal_ex(cipher, text + size, &size) == 1 &&
         (!encrypts || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_GET_TAG, kTagBytes, tag) == 1);
}

Vault::Key key_of(std::string_view secret) {
  constexpr std::string_view kSalt = "millrace subscription secrets 1";
  constexpr int kIterations = 100'000;
  Vault::Key key;
  if (PKCS5_PBKDF2_HMAC(secret.data(), secret.size(), bytes_of(kSalt), kSalt.size(), kIterations,
                        EVP_sha256(), key.size(), key.data()) != 1) {
    throw Error(sqlstate::kInternal, "cannot derive a key from the secret");
  }
  return key;
}

std::string encrypted_by(const Vault::Key& key, std::string_view text, std::string_view purpose) {
  std::string box = std::string(kHeadBytes, '\0').append(text);
  if (!transform(box, key.data(), purpose, true)) throw Error(sqlstate::kInternal, "cannot encrypt");
  return box;
}

std::optional<std::string> decrypted_by(const std::optional<Vault::Key>& key, std::string_view encrypted,
                                        std::string_view purpose) {
  std::string box(encrypted);
  if (!key || box.size() < kHeadBytes || !transform(box, key->data(), purpose, false)) return std::nullopt;
  return box.substr(kHeadBytes);
}

}  // namespace

Vault::Vault(std::string_view cluster_secret, const std::optional<std::string>& old_secret)
    : key_(key_of(cluster_secret)), old_key_(old_secret.transform(key_of)) {
  if (old_key_ == key_) old_key_.reset();
}

std::string Vault::encrypt(std::string_view text, std::string_view purpose) const {
  return encrypted_by(has_layout_8() ? key_ : old_key_.value_or(key_), text, purpose);
}

std::optional<std::string> Vault::decrypt(std::string_view encrypted, std::string_view purpose) const {
  return decrypted_by(key_, encrypted, purpose).or_else([&] {
    return decrypted_by(old_key_, encrypted, purpose);
  });
}

std::optional<std::string> Vault::renew(std::string_view encrypted, std::string_view purpose) const {
  return decrypted_by(old_key_, encrypted, purpose).transform([&](const std::string& text) {
    return encrypted_by(key_, text, purpose);
  });
}

}  // namespace millrace
