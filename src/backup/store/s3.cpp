// A prefix of an S3 bucket as an object store.
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>

#include <ranges>

#include "backup/store/s3_reply.h"
#include "backup/store/system_stores.h"
#include "catalog/model/user.h"
#include "runtime/http_client.h"

namespace millrace::backup {
namespace {

constexpr Duration kFirstRetryDelay = 50ms;
constexpr Duration kRetryDelayMax = 4s;
constexpr int kTemporaryRedirect = 307;
constexpr int kNotFound = 404;
constexpr int kPreconditionFailed = 412;
constexpr int kEmptyRange = 416;
constexpr int kRedirectsMax = 5;
// Of an upload. S3 takes 10,000 parts, each of at least 5 MiB but the last.
constexpr size_t kPartBytes = size_t{8} << 20;
constexpr size_t kPartsMax = 10'000;

bool may_pass(const Result<HttpResponse>& response) {
  if (!response) return response.error().is(sqlstate::kUnavailable);
  const int status = response->status;
  return status == 408 || status == 409 || status == 429 ||
         (status >= 500 && status != 501 && status != 507) ||
         (status == 400 && parse_s3_error(response->body.view()).code == "RequestTimeout");
}

// As S3 and its imitations say that temporary credentials are no longer good.
bool tells_of_expiry(std::string_view text) {
  constexpr std::string_view kCodes[] = {"ExpiredToken", "TokenRefreshRequired", "InvalidToken",
                                         "InvalidAccessKeyId"};
  return std::ranges::any_of(kCodes, [&](std::string_view code) { return text.contains(code); });
}

bool refuses_credentials(const Result<HttpResponse>& response) {
  return response && response->status / 100 == 4 &&
         tells_of_expiry(parse_s3_error(response->body.view()).code);
}

HttpRequest with_credentials(HttpRequest request, const Bucket& bucket) {
  request.user = bucket.access_key;
  request.password = bucket.secret_key;
  request.signed_for = fmt::format("aws:amz:{}:s3", bucket.region);
  request.authorities = bucket.authorities;
  if (!bucket.session_token.empty())
    request.headers.push_back("x-amz-security-token: " + bucket.session_token);
  return request;
}

std::string tag_in(const HttpResponse& response) {
  const auto found = response.headers.find("etag");
  if (found == response.headers.end() || found->second.empty())
    throw Error(sqlstate::kStoreFailed, "the bucket has answered without an ETag");
  return found->second;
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

// libcurl 7.88 signs a query as it is, so its parameters must be sorted as AWS would sort them.
std::string with_sorted_query(const std::string& url) {
  const size_t mark = url.find('?');
  if (mark == std::string::npos) return url;
  std::vector<std::string> parameters = absl::StrSplit(url.substr(mark + 1), '&', absl::SkipEmpty());
  std::ranges::sort(parameters, {}, [](std::string_view both) { return both.substr(0, both.find('=')); });
  return fmt::format("{}?{}", url.substr(0, mark), fmt::join(parameters, "&"));
}

// S3 redirects a request that has reached the wrong facility, mostly for a new bucket. The request is signed
// again for its new address. Its token and contents must not go there without TLS if they came with it.
Result<HttpResponse> send_and_follow(HttpRequest request, const std::stop_token& stop) {
  for (int redirects = 0;; ++redirects) {
    Result<HttpResponse> response = send_http(request, stop);
    if (!response || response->status != kTemporaryRedirect || redirects == kRedirectsMax) return response;
    const std::string& location = response->headers["location"];
    if (!location.starts_with("https://") &&
        !(location.starts_with("http://") && request.url.starts_with("http://")))
      return response;
    request.url = with_sorted_query(location);
  }
}

class S3Store final : public FencedStore {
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
      S3Page page = co_await read_page(fmt::format("{}list-type=2&prefix={}", from, percent_encoded(prefix)),
                                       parse_s3_page);
      for (ObjectInfo& object : page.objects) {
        if (!strip_prefix(object, prefix)) continue;
        found.push_back(std::move(object));
      }
      if (page.next.empty() || found.size() >= enough) co_return found;
      from = fmt::format("continuation-token={}&", percent_encoded(page.next));
    }
  }

  Task<std::vector<ObjectInfo>> list_versions(std::string prefix) override {
    if (!keeps_versions_) co_return co_await list_all(std::move(prefix));
    std::vector<ObjectInfo> found;
    for (S3Version& version : co_await versions_under(std::move(prefix)))
      found.push_back(std::move(version.object));
    co_return found;
  }

  // The oldest go first and the delete markers last, so an interruption brings no earlier version back.
  Task<> remove_versions(std::string key) override {
    if (!keeps_versions_) co_return co_await remove(std::move(key));
    const std::vector<S3Version> versions = co_await versions_under(key);
    for (const bool markers : {false, true}) {
      for (const auto& [object, id, is_delete_marker] : std::views::reverse(versions)) {
        if (object.key == key && is_delete_marker == markers) co_await remove_version(key, id);
      }
    }
  }

  // The answer to a HEAD would not say whether it is the key or the bucket that is missing.
  Task<std::unique_ptr<Replacement>> replace(std::string key) override {
    HttpRequest request{.url = url_of(key), .headers = {"Range: bytes=0-0"}};
    Result<HttpResponse> response = co_await send_patiently(request, {});
    if (response && response->status == kEmptyRange) {
      request.headers.clear();
      response = co_await send_patiently(request, {});
    }
    std::string tag = body_of(request, response) ? tag_in(*response) : "";
    co_return std::make_unique<Upload>(*this, std::move(key), std::move(tag));
  }

  Task<Location> renewed(Location location, std::string failure) override {
    co_return co_await renew(std::get<Bucket>(location), tells_of_expiry(failure));
  }

 private:
  using Check = std::function<void(std::string_view body)>;

  // It takes effect only if the object still has the ETag that it had at first. A large one goes in parts.
  class Upload final : public Replacement {
   public:
    Upload(S3Store& store, std::string key, std::string tag)
        : store_(store), key_(std::move(key)), url_(store.url_of(key_)), tag_(std::move(tag)) {}

    bool has_predecessor() const override { return !tag_.empty(); }

    // Some stores want all parts but the last to have one size.
    Task<> append(Bytes bytes) override {
      for (std::string_view left = bytes.view(); !left.empty();) {
        if (part_.size() == kPartBytes) co_await send_part();
        const std::string_view some = left.substr(0, kPartBytes - part_.size());
        part_.append(some);
        left.remove_prefix(some.size());
      }
    }

    Task<> commit() override {
      HttpRequest request{
          .method = "PUT", .url = url_, .headers = {tag_.empty() ? "If-None-Match: *" : "If-Match: " + tag_}};
      Check check;
      if (part_tags_.empty()) {
        request.body = part_.share();
      } else {
        co_await send_part();
        request.method = "POST";
        request.url = fmt::format("{}?uploadId={}", url_, percent_encoded(id_));
        request.body = Bytes::copy_of(s3_completion(part_tags_));
        check = check_s3_completed;
      }
      const Result<HttpResponse> response = co_await store_.send_patiently(request, check);
      // What stands in its way may also be an earlier try of its own, whose answer was lost.
      if (response &&
          (response->status == kPreconditionFailed ||
           (response->status == kNotFound && parse_s3_error(response->body.view()).code != "NoSuchBucket")))
        throw replaced_by_another(key_);
      store_.body_of(request, response);
      if (!store_.keeps_versions_) co_return;
      // Once versioning is suspended, the earlier versions stay, and a new one's id is "null" or left out.
      const auto version = response->headers.find("x-amz-version-id");
      co_await store_.remove_versions_before(key_,
                                             version == response->headers.end() ? "null" : version->second);
    }

   private:
    Task<> send_part() {
      if (id_.empty()) co_await begin_parts();
      if (part_tags_.size() == kPartsMax)
        throw Error(sqlstate::kStoreFailed, "{} would have over {} GB", key_,
                    kPartsMax * kPartBytes / 1'000'000'000);
      const HttpRequest request{.method = "PUT",
                                .url = fmt::format("{}?partNumber={}&uploadId={}", url_,
                                                   part_tags_.size() + 1, percent_encoded(id_)),
                                .body = std::exchange(part_, {}).share()};
      const Result<HttpResponse> response = co_await store_.send_patiently(request, {});
      store_.body_of(request, response);
      part_tags_.push_back(tag_in(*response));
    }

    // The bucket keeps the parts of writers that were killed, so their uploads are ended first.
    Task<> begin_parts() {
      const std::string key = store_.bucket_.prefix + key_;
      const std::vector<S3Upload> earlier = co_await store_.read_page(
          fmt::format("prefix={}&uploads=", percent_encoded(key)), parse_s3_uploads);
      for (const S3Upload& upload : earlier) {
        if (upload.key == key)
          co_await store_.send(
              {.method = "DELETE", .url = fmt::format("{}?uploadId={}", url_, percent_encoded(upload.id))});
      }
      co_await store_.send({.method = "POST", .url = url_ + "?uploads=", .body = Bytes()},
                           [this](std::string_view xml) { id_ = parse_s3_upload_id(xml); });
    }

    S3Store& store_;
    std::string key_;
    std::string url_;
    std::string tag_;  // Empty if there was no object.
    std::string id_;
    std::vector<std::string> part_tags_;
    Buffer part_;
  };

  Task<> remove_version(std::string key, std::string id) {
    co_await send(
        {.method = "DELETE", .url = fmt::format("{}?versionId={}", url_of(key), percent_encoded(id))});
  }

  // If that version is gone itself, a later writer is removing the others.
  Task<> remove_versions_before(std::string key, std::string id) {
    bool is_older = false;
    for (const S3Version& version : co_await versions_under(key)) {
      if (version.object.key != key) continue;
      if (is_older) co_await remove_version(key, version.id);
      is_older |= version.id == id;
    }
  }

  Task<std::vector<S3Version>> versions_under(std::string prefix) {
    prefix = bucket_.prefix + prefix;
    std::vector<S3Version> found;
    for (std::string from;;) {
      S3VersionPage page = co_await read_page(
          fmt::format("{}prefix={}&versions=", from, percent_encoded(prefix)), parse_s3_versions);
      for (S3Version& version : page.versions) {
        if (!strip_prefix(version.object, prefix)) continue;
        found.push_back(std::move(version));
      }
      if (page.next_key.empty()) co_return found;
      from = fmt::format("key-marker={}&", percent_encoded(page.next_key));
      if (!page.next_id.empty()) from += fmt::format("version-id-marker={}&", percent_encoded(page.next_id));
    }
  }

  // Makes the key one of the location. False if it is none that was asked for, or only the empty object that
  // consoles make to show a folder.
  bool strip_prefix(ObjectInfo& object, std::string_view asked_for) const {
    if (!object.key.starts_with(asked_for) || object.key.ends_with('/')) return false;
    object.key.erase(0, bucket_.prefix.size());
    return true;
  }

  // S3 may answer a list with status 200 and broken XML, which is then asked for again.
  template <class Page>
  Task<Page> read_page(std::string query, Page (*parse)(std::string_view)) {
    std::optional<Page> page;
    co_await send({.url = with_sorted_query(fmt::format("{}/?{}", bucket_.url, query))},
                  [&](std::string_view xml) { page = parse(xml); });
    co_return page ? std::move(*page) : parse("");
  }

  std::string url_of(const std::string& key) const {
    check_key(key);
    return fmt::format("{}/{}", bucket_.url, percent_encoded(bucket_.prefix + key, "/"));
  }

  // Returns the response's body, or nothing if there is no such key. If `check` throws at a body, that
  // counts as a failure which may pass.
  Task<std::optional<Bytes>> send(HttpRequest request, Check check = {}) {
    co_return body_of(request, co_await send_patiently(request, std::move(check)));
  }

  std::optional<Bytes> body_of(const HttpRequest& request, const Result<HttpResponse>& response) {
    if (response && response->status / 100 == 2) {
      keeps_versions_ |=
          response->headers.contains("x-amz-version-id") || response->headers.contains("x-amz-delete-marker");
      return response->body;
    }
    std::string why = response ? fmt::format("status {}", response->status) : response.error().message();
    if (const S3Error error = parse_s3_error(response ? response->body.view() : ""); !error.code.empty()) {
      const bool is_missing =
          error.code == "NoSuchKey" || error.code == "NoSuchVersion" || error.code == "NoSuchUpload";
      if (is_missing && !request.body) return std::nullopt;
      why = fmt::format("{} ({})", error.code, error.message);
    }
    const bool keeps_version = response && !may_pass(response) && request.url.contains("?versionId=");
    throw Error(keeps_version ? sqlstate::kStoreRefused : sqlstate::kStoreFailed, "{} {} failed: {}",
                request.method, request.url, why);
  }

  Task<Bucket> renew(Bucket bucket, bool were_refused) {
    if (!stores_.credentials()) co_return bucket;
    co_return co_await stores_.credentials()->renew(std::move(bucket), were_refused);
  }

  Task<Result<HttpResponse>> send_patiently(HttpRequest request, Check check) {
    Runtime& runtime = stores_.runtime();
    std::optional<Instant> deadline;
    for (Duration delay = kFirstRetryDelay;; delay = std::min(2 * delay, kRetryDelayMax)) {
      const Bucket used = co_await renew(bucket_, false);
      auto [response] =
          co_await stores_.run(bucket_.url + "/" + bucket_.prefix,
                               [request = with_credentials(request, used)](std::stop_token stop) {
                                 return std::tuple(send_and_follow(with_payload_hash(request), stop));
                               });
      try {
        if (check && response && response->status / 100 == 2) check(response->body.view());
      } catch (const Error& error) {
        response = fail(sqlstate::kUnavailable, "{}", error.message());
      }
      if (!deadline) deadline = runtime.now() + stores_.limits().patience;
      const bool has_others = refuses_credentials(response) && co_await renew(used, true) != used;
      if (!(has_others || may_pass(response)) || runtime.now() > *deadline) co_return response;
      ++runtime.metrics()["backup_retries_total"];
      co_await sleep(runtime, jittered(runtime, delay));
    }
  }

  SystemStores& stores_;
  Bucket bucket_;
  // The answers about objects tell of that. So a bucket without versioning is never asked for its
  // versions, which takes further permissions.
  bool keeps_versions_ = false;
};

}  // namespace

std::unique_ptr<FencedStore> SystemStores::open_store(const Bucket& bucket) {
  return std::make_unique<S3Store>(*this, bucket);
}

}  // namespace millrace::backup
