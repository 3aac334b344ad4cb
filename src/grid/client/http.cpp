#include "grid/client/http.h"

#include <absl/strings/escaping.h>
#include <isa-l/igzip_lib.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <thread>

#include "base/error.h"
#include "grid/client/connection.h"

namespace millrace::grid {

namespace http = boost::beast::http;

namespace {

// Undoes gzip as it arrives.
class Inflater {
 public:
  Inflater() {
    isal_inflate_init(state_.get());
    state_->crc_flag = ISAL_GZIP;
  }

  // Empties `in`, and gives the text so far, from which the caller may take some.
  std::string& take(std::string& in) {
    state_->next_in = reinterpret_cast<uint8_t*>(in.data());
    state_->avail_in = in.size();
    do {
      state_->next_out = room_.data();
      state_->avail_out = room_.size();
      if (isal_inflate(state_.get()) < 0)
        throw Error(sqlstate::kProtocolViolation, "a gzip stream is damaged");
      text_.append(reinterpret_cast<const char*>(room_.data()), room_.size() - state_->avail_out);
    } while (state_->avail_out == 0);
    in.clear();
    return text_;
  }

 private:
  std::unique_ptr<inflate_state> state_ = std::make_unique<inflate_state>();
  std::vector<uint8_t> room_ = std::vector<uint8_t>(size_t{256} << 10);
  std::string text_;
};

}  // namespace

HttpClient::HttpClient(HttpAccess access, size_t first_node, Duration timeout)
    : access_(std::move(access)), node_(first_node % access_.nodes.size()), timeout_(timeout) {}

HttpClient::~HttpClient() = default;

void HttpClient::move_on() {
  connection_.reset();
  node_ = (node_ + 1) % access_.nodes.size();
}

HttpClient::Reply HttpClient::exchange(std::string_view method, std::string_view target,
                                       std::string_view content_type, std::string_view body,
                                       const std::function<bool(std::string&)>& on_body) try {
  const Address& node = access_.nodes[node_];
  if (!connection_) connection_ = std::make_unique<Connection>(node, timeout_, access_.tls);
  std::string request = fmt::format("{} {} HTTP/1.1\r\nHost: {}\r\n", method, target, node);
  if (const Credentials& login = access_.credentials; !login.user.empty()) {
    request +=
        fmt::format("Authorization: Basic {}\r\n", absl::Base64Escape(login.user + ":" + login.password));
  }
  if (on_body && access_.accepts_gzip) request += "Accept-Encoding: gzip\r\n";
  if (!content_type.empty())
    request += fmt::format("Content-Type: {}\r\nContent-Length: {}\r\n", content_type, body.size());
  connection_->write(request.append("\r\n").append(body));

  http::response_parser<http::string_body> parser;
  parser.body_limit(UINT64_MAX);
  parser.eager(true);
  std::optional<Inflater> inflater;
  for (std::string unread; !parser.is_done();) {
    connection_->read_more(unread);
    boost::system::error_code error;
    unread.erase(0, parser.put(boost::asio::buffer(unread), error));
    if (error && error != http::error::need_more)
      throw Error(sqlstate::kProtocolViolation, "{}: {}", node, error.message());
    if (!on_body || !parser.is_header_done() || parser.get().result_int() != 200) continue;
    if (!inflater && parser.get()[http::field::content_encoding] == "gzip") inflater.emplace();
    if (!on_body(inflater ? inflater->take(parser.get().body()) : parser.get().body())) break;
  }
  if (!parser.is_done() || !parser.keep_alive()) connection_.reset();
  Reply reply{parser.get().result_int(), std::move(parser.get().body())};
  if (reply.status == 503) throw Error(sqlstate::kUnavailable, "{}: {}", node, reply.body.substr(0, 300));
  return reply;
} catch (const Error&) {
  move_on();
  throw;
}

HttpClient HttpClient::patient(Duration timeout) {
  sql("SELECT 1", 2min);
  return {access_, node_, timeout};
}

HttpClient::Reply HttpClient::get(std::string_view target) { return exchange("GET", target, {}, {}, {}); }

HttpClient::Reply HttpClient::post(std::string_view target, std::string_view content_type,
                                   std::string_view body) {
  return exchange("POST", target, content_type, body, {});
}

void HttpClient::follow(std::string_view target, const std::function<bool(std::string_view)>& on_line) {
  bool wanted = true;
  size_t searched = 0;
  const Reply reply = exchange("GET", target, {}, {}, [&](std::string& body) {
    size_t begin = 0;
    for (size_t end = body.find('\n', searched); wanted && end != std::string::npos;
         end = body.find('\n', begin)) {
      wanted = on_line(std::string_view(body).substr(begin, end - begin));
      begin = end + 1;
    }
    searched = body.erase(0, begin).size();
    return wanted;
  });
  if (reply.status != 200) throw Error(sqlstate::kInternal, "GET {}: {}", target, reply.body);
  if (!wanted) return;
  move_on();
  throw Error(sqlstate::kUnavailable, "the stream ended");
}

simdjson::dom::array HttpClient::sql(std::string_view statement, Duration patience) {
  using Clock = std::chrono::steady_clock;
  std::optional<Clock::time_point> first_failure;
  Reply reply;
  retry([&] { reply = post("/v1/sql", "application/sql", statement); },
        [&] {
          if (!first_failure) first_failure = Clock::now();
          return Clock::now() < *first_failure + patience;
        });
  simdjson::dom::array rows;
  if (reply.status != 200 || json_.parse(reply.body)["rows"].get(rows) != simdjson::SUCCESS) {
    throw Error(sqlstate::kInternal, "{}: {}", statement, reply.body.substr(0, 500));
  }
  return rows;
}

void retry(const std::function<void()>& attempt, const std::function<bool()>& go_on) {
  while (true) {
    try {
      return attempt();
    } catch (const Error& error) {
      if (!error.is(sqlstate::kUnavailable) || !go_on()) throw;
    }
    std::this_thread::sleep_for(50ms);
  }
}

std::string url_encode(std::string_view text) {
  std::string encoded;
  for (const char c : text) {
    const auto byte = static_cast<uint8_t>(c);
    encoded += std::isalnum(byte) != 0 || c == '_' || c == '-' || c == '.' ? std::string(1, c)
                                                                           : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

}  // namespace millrace::grid
