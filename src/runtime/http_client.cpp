#include "runtime/http_client.h"

#include <absl/strings/ascii.h>
#include <curl/curl.h>

#include <algorithm>
#include <array>
#include <cstdlib>

namespace millrace {
namespace {

constexpr Duration kConnectTimeMax = 10s;
constexpr long kBufferBytes = 512 << 10;

// The thread's own, which holds its connections.
CURL* handle() {
  [[maybe_unused]] static const CURLcode kStarted = curl_global_init(CURL_GLOBAL_DEFAULT);
  thread_local const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> kHandle(curl_easy_init(),
                                                                                 curl_easy_cleanup);
  invariant(kHandle != nullptr, "libcurl starts");
  return kHandle.get();
}

class Transfer {
 public:
  Transfer(const HttpRequest& request, std::stop_token stop) : request_(request), stop_(std::move(stop)) {}
  Transfer(const Transfer&) = delete;
  ~Transfer() {
    curl_easy_reset(curl_);
    curl_slist_free_all(headers_);
  }

  Result<HttpResponse> run() {
    set_request();
    set_security();
    set_limits();
    const CURLcode code = curl_easy_perform(curl_);
    long status = 0;
    curl_easy_getinfo(curl_, CURLINFO_RESPONSE_CODE, &status);
    if (!request_.needs_body && status >= 200) return HttpResponse{static_cast<int>(status)};
    if (code == CURLE_WRITE_ERROR)
      return fail(sqlstate::kLimitExceeded, "the response is over {} bytes", request_.response_bytes_max);
    if (code != CURLE_OK) {
      const bool is_lasting = code == CURLE_UNSUPPORTED_PROTOCOL || code == CURLE_URL_MALFORMAT ||
                              code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CACERT_BADFILE;
      return fail(is_lasting ? sqlstate::kInvalidParameter : sqlstate::kUnavailable, "{}",
                  error_[0] != '\0' ? error_.data() : curl_easy_strerror(code));
    }
    return HttpResponse{static_cast<int>(status), received_.share(), response_headers()};
  }

 private:
  void set(CURLoption option, auto value) { curl_easy_setopt(curl_, option, value); }

  std::map<std::string, std::string, std::less<>> response_headers() const {
    std::map<std::string, std::string, std::less<>> headers;
    for (curl_header* next = nullptr;
         (next = curl_easy_nextheader(curl_, CURLH_HEADER, -1, next)) != nullptr;)
      headers.emplace(absl::AsciiStrToLower(next->name), next->value);
    return headers;
  }

  void set_request() {
    set(CURLOPT_URL, request_.url.c_str());
    set(CURLOPT_CUSTOMREQUEST, request_.method.c_str());
    for (const std::string& header : request_.headers) headers_ = curl_slist_append(headers_, header.c_str());
    set(CURLOPT_HTTPHEADER, headers_);
    set(CURLOPT_ERRORBUFFER, error_.data());
    set(CURLOPT_BUFFERSIZE, kBufferBytes);
    set(CURLOPT_WRITEFUNCTION, &Transfer::receive);
    set(CURLOPT_WRITEDATA, this);
    if (!request_.body) return;
    set(CURLOPT_UPLOAD, 1L);
    set(CURLOPT_UPLOAD_BUFFERSIZE, kBufferBytes);
    set(CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(request_.body->size()));
    set(CURLOPT_READFUNCTION, &Transfer::send);
    set(CURLOPT_READDATA, this);
    set(CURLOPT_SEEKFUNCTION, &Transfer::rewind);
    set(CURLOPT_SEEKDATA, this);
  }

  void set_security() {
    set(CURLOPT_PROTOCOLS_STR, "http,https");
    // A proxy that the environment names would take these for itself.
    for (const char* loopback : {"://127.", "://localhost:", "://localhost/", "://[::1]"}) {
      if (request_.url.find(loopback) == request_.url.find(':')) set(CURLOPT_PROXY, "");
    }
    if (!request_.user.empty()) {
      set(CURLOPT_USERNAME, request_.user.c_str());
      set(CURLOPT_PASSWORD, request_.password.c_str());
    }
    if (!request_.signed_for.empty()) set(CURLOPT_AWS_SIGV4, request_.signed_for.c_str());
    if (request_.authorities.empty()) return trust_system();
    std::string pem = request_.authorities;
    curl_blob authorities{pem.data(), pem.size(), CURL_BLOB_COPY};
    set(CURLOPT_CAINFO_BLOB, &authorities);
    set(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
  }

  // libcurl has Debian's places built in, and unlike OpenSSL and the curl program it reads no variable.
  void trust_system() {
    for (const auto& [variable, option] :
         {std::pair{"SSL_CERT_FILE", CURLOPT_CAINFO}, std::pair{"SSL_CERT_DIR", CURLOPT_CAPATH}}) {
      if (const char* place = std::getenv(variable); place != nullptr && *place != '\0') set(option, place);
    }
  }

  void set_limits() {
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_CONNECTTIMEOUT_MS, long{std::min(request_.silence_max, kConnectTimeMax) / 1ms});
    set(CURLOPT_LOW_SPEED_LIMIT, 1L);
    set(CURLOPT_LOW_SPEED_TIME, std::max(1L, long{request_.silence_max / 1s}));
    if (request_.timeout) set(CURLOPT_TIMEOUT_MS, std::max(1L, long{*request_.timeout / 1ms}));
    set(CURLOPT_NOPROGRESS, 0L);
    set(CURLOPT_XFERINFOFUNCTION, &Transfer::check_stop);
    set(CURLOPT_XFERINFODATA, this);
  }

  static size_t receive(char* data, size_t /*one*/, size_t size, void* transfer) {
    Transfer& self = *static_cast<Transfer*>(transfer);
    const size_t bytes_max = self.request_.response_bytes_max;
    if (self.received_.size() + size > bytes_max) return 0;
    if (curl_off_t length = 0; self.received_.empty()) {
      curl_easy_getinfo(self.curl_, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &length);
      if (length > 0) self.received_.reserve(std::min<size_t>(length, bytes_max));
    }
    self.received_.append({data, size});
    return size;
  }

  static size_t send(char* data, size_t /*one*/, size_t size, void* transfer) {
    Transfer& self = *static_cast<Transfer*>(transfer);
    const size_t copied = self.request_.body->view().copy(data, size, self.sent_);
    self.sent_ += copied;
    return copied;
  }

  // A connection that was kept may turn out to be closed, and the request is then sent on a new one.
  static int rewind(void* transfer, curl_off_t offset, int /*from_the_start*/) {
    static_cast<Transfer*>(transfer)->sent_ = offset;
    return CURL_SEEKFUNC_OK;
  }

  static int check_stop(void* transfer, curl_off_t /*to_receive*/, curl_off_t /*received*/,
                        curl_off_t /*to_send*/, curl_off_t /*sent*/) {
    return static_cast<Transfer*>(transfer)->stop_.stop_requested() ? 1 : 0;
  }

  const HttpRequest& request_;
  std::stop_token stop_;
  CURL* curl_ = handle();
  curl_slist* headers_ = nullptr;
  std::array<char, CURL_ERROR_SIZE> error_{};
  size_t sent_ = 0;
  Buffer received_;
};

}  // namespace

Result<HttpResponse> send_http(const HttpRequest& request, const std::stop_token& stop) {
  const auto breaks_line = [](const std::string& text) { return text.find_first_of("\r\n") != text.npos; };
  if (std::ranges::any_of(request.headers, breaks_line) || breaks_line(request.user + request.signed_for))
    return fail(sqlstate::kInvalidParameter, "a header of the request has a line break");
  return Transfer(request, stop).run();
}

std::string percent_encoded(std::string_view text, std::string_view kept) {
  std::string encoded;
  for (const char c : text) {
    const bool is_plain = (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9') ||
                          std::string_view("-._~").contains(c) || kept.contains(c);
    encoded += is_plain ? std::string(1, c) : fmt::format("%{:02X}", static_cast<uint8_t>(c));
  }
  return encoded;
}

}  // namespace millrace
