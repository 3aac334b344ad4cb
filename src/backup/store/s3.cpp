// A prefix of an S3 bucket as an object store.
#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include "backup/store/s3_reply.h"
#include "backup/store/system_stores.h"
#include "catalog/model/user.h"
#include "runtime/http_client.h"

namespace millrace::backup {
namespace {

constexpr Duration kFirstRetryDelay = 50ms;
constexpr Duration kRetryDelayMax = 4s;
constexpr Duration kPatience = 30s;  // From the first failure of a request.

bool may_pass(const Result<HttpResponse>& response) {
  if (!response) return response.error().is(sqlstate::kUnavailable);
  const int status = response->status;
  return status == 408 || status == 409 || status == 429 ||
         (status >= 500 && status != 501 && status != 507) ||
         (status == 400 && parse_s3_error(response->body.view()).code == "RequestTimeout");
}

std::string md5(std::string_view text) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  size_t size = 0;
  if (EVP_Q_digest(nullptr, "MD5", nullptr, text.data(), text.size(), digest.data(), &size) != 1)
    throw Error(sqlstate::kStoreFailed, "OpenSSL computes no MD5 here, which uploads to S3 need");
  return {digest.begin(), digest.begin() + size};
}

// libcurl 7.88 does not hash what it uploads. S3 requires the SHA-256, and with Object Lock the MD5 too.
HttpRequest with_payload_hash(HttpRequest request) {
  if (request.body)
    request.headers.push_back("Content-MD5: " + absl::Base64Escape(md5(request.body->view())));
  const std::string hash = catalog::sha256(request.body.value_or(Bytes()).view());
  request.headers.push_back("x-amz-content-sha256: " + absl::BytesToHexString(hash));
  return request;
}

class S3Store final : public ObjectStore {
 public:
  S3Store(SystemStores& stores, Bucket bucket) : stores_(stores), bucket_(std::move(bucket)) {}

  Task<std::optional<Bytes>> get(std::string key) override { return send({.url = url_of(key)}); }

  Task<> put(std::string key, Bytes contents) override {
    co_await send({.method = "PUT", .url = url_of(key), .body = contents});
  }

  Task<> remove(std::string key) override { co_await send({.method = "DELETE", .url = url_of(key)}); }

  Task<std::vector<ObjectInfo>> list(std::string prefix, size_t enough) override {
    prefix = bucket_.prefix + prefix;
    std::vector<ObjectInfo> found;
    for (std::string from;;) {
      // libcurl 7.88 signs the query as it is, so this is sorted and encoded as AWS would.
      const std::optional<Bytes> xml = co_await send(
          {.url = fmt::format("{}/?{}list-type=2&prefix={}", bucket_.url, from, percent_encoded(prefix))});
      S3Page page = parse_s3_page(xml.value_or(Bytes()).view());
      for (ObjectInfo& object : page.objects) {
        // Consoles make an empty object to show a folder.
        if (!object.key.starts_with(prefix) || object.key.ends_with('/')) continue;
        object.key.erase(0, bucket_.prefix.size());
        found.push_back(std::move(object));
      }
      if (page.next.empty() || found.size() >= enough) co_return found;
      from = fmt::format("continuation-token={}&", percent_encoded(page.next));
    }
  }

 private:
  std::string url_of(const std::string& key) const {
    check_key(key);
    return fmt::format("{}/{}", bucket_.url, percent_encoded(bucket_.prefix + key, "/"));
  }

  // Returns the response's body, or nothing if there is no such key.
  Task<std::optional<Bytes>> send(HttpRequest request) {
    request.user = bucket_.access_key;
    request.password = bucket_.secret_key;
    request.signed_for = fmt::format("aws:amz:{}:s3", bucket_.region);
    request.authorities = bucket_.authorities;
    if (!bucket_.session_token.empty())
      request.headers.push_back("x-amz-security-token: " + bucket_.session_token);

    const Result<HttpResponse> response = co_await send_patiently(request);
    if (response && response->status / 100 == 2) co_return response->body;
    std::string why = response ? fmt::format("status {}", response->status) : response.error().message();
    if (const S3Error error = parse_s3_error(response ? response->body.view() : ""); !error.code.empty()) {
      if (error.code == "NoSuchKey" && !request.body) co_return std::nullopt;
      why = fmt::format("{} ({})", error.code, error.message);
    }
    throw Error(sqlstate::kStoreFailed, "{} {} failed: {}", request.method, request.url, why);
  }

  Task<Result<HttpResponse>> send_patiently(HttpRequest request) {
    Runtime& runtime = stores_.runtime();
    std::optional<Instant> deadline;
    for (Duration delay = kFirstRetryDelay;; delay = std::min(2 * delay, kRetryDelayMax)) {
      const auto [response] = co_await stores_.run([request](std::stop_token stop) {
        return std::tuple(send_http(with_payload_hash(request), stop));
      });
      if (!deadline) deadline = runtime.now() + kPatience;
      if (!may_pass(response) || runtime.now() > *deadline) co_return response;
      ++runtime.metrics()["backup_retries_total"];
      co_await sleep(runtime, jittered(runtime, delay));
    }
  }

  SystemStores& stores_;
  Bucket bucket_;
};

}  // namespace

std::unique_ptr<ObjectStore> SystemStores::open_store(const Bucket& bucket) {
  return std::make_unique<S3Store>(*this, bucket);
}

}  // namespace millrace::backup
