#include "server/http/connection.h"

#include <absl/strings/ascii.h>

#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>
#include <numeric>

#include "server/record_stream.h"

namespace millrace::server::http {
namespace {

namespace beast = boost::beast;

constexpr uint32_t kHeadBytesMax = 256 << 10;  // Room for a cursor for each of some thousand views.
constexpr Duration kIdleTime = 10min;

// A target may be a whole address, whose host then replaces the header's (RFC 9112, 3.2.2).
std::string origin_form(std::string_view target, Request& request) {
  const size_t scheme_end = target.find("://");
  if (target.starts_with('/') || scheme_end == std::string_view::npos) return std::string(target);
  target.remove_prefix(scheme_end + 3);
  const std::string& host = request.headers["host"] = target.substr(0, target.find_first_of("/?"));
  target.remove_prefix(host.size());
  return fmt::format("{}{}", target.starts_with('/') ? "" : "/", target);
}

}  // namespace

// Beast's parser, which does no I/O, with the head going into a Request and the body into a Buffer.
class Connection::Parser final : public beast::http::basic_parser<true> {
 public:
  Parser() {
    header_limit(kHeadBytesMax);
    body_limit(UINT64_MAX);
  }

  // Returns how much of `input` it took.
  size_t feed(std::string_view input) {
    if (input.empty()) return 0;
    beast::error_code error;
    const size_t taken = put(boost::asio::buffer(input.data(), input.size()), error);
    if (error && error != beast::http::error::need_more) {
      throw Error(sqlstate::kProtocolViolation, "malformed HTTP request: {}", error.message());
    }
    if (input.size() - taken > kHeadBytesMax && error) {
      throw Error(sqlstate::kProtocolViolation, "malformed HTTP request: a line is too long");
    }
    return taken;
  }

  Request request;
  std::string target;
  bool understands_chunks = true;
  bool head_only = false;
  Buffer body;
  bool body_in_place = false;  // What is fed is in `body` already.

 private:
  using Text = beast::string_view;
  using Failure = beast::error_code&;

  void on_request_impl(beast::http::verb verb, Text method, Text path, int version, Failure) override {
    head_only = verb == beast::http::verb::head;
    request.method = head_only ? "GET" : std::string(method);
    target = path;
    understands_chunks = version >= 11;
  }
  void on_field_impl(beast::http::field, Text name, Text value, Failure) override {
    if (is_header_done()) return;  // A trailer.
    std::string& values = request.headers[absl::AsciiStrToLower(std::string(name))];
    values.append(values.empty() ? "" : ", ").append(value.data(), value.size());
  }
  size_t on_body_impl(Text bytes, Failure) override {
    if (!body_in_place) body.append({bytes.data(), bytes.size()});
    return bytes.size();
  }
  size_t on_chunk_body_impl(uint64_t, Text bytes, Failure error) override {
    return on_body_impl(bytes, error);
  }
  void on_response_impl(int, Text, int, Failure) override {}
  void on_header_impl(Failure) override {}
  void on_body_init_impl(const boost::optional<uint64_t>&, Failure) override {}
  void on_chunk_header_impl(uint64_t, Text, Failure) override {}
  void on_finish_impl(Failure) override {}
};

Connection::Connection(Runtime& runtime, Socket& socket)
    : runtime_(runtime), socket_(socket), head_charge_(runtime) {}
Connection::~Connection() = default;

// Parses what has come or, if that gets nowhere, waits for more. False at the deadline.
Task<bool> Connection::receive(size_t bytes_max, Instant deadline) {
  const size_t taken = parser_->feed(input_.view().substr(parsed_));
  parsed_ += taken;
  if (taken > 0) co_return true;
  if (parsed_ > 0) std::memmove(input_.data(), input_.data() + parsed_, input_.size() - parsed_);
  input_.truncate(input_.size() - std::exchange(parsed_, 0));
  co_return co_await socket_.read(input_, bytes_max, deadline);
}

// A body of known length is read straight to where it is wanted.
Task<bool> Connection::receive_body(size_t bytes_max, Instant deadline) {
  const auto left = parser_->content_length_remaining();
  if (!left || parsed_ < input_.size()) co_return co_await receive(bytes_max, deadline);
  input_ = {};
  parsed_ = 0;
  Buffer& body = parser_->body;
  const size_t before = body.size();
  if (!co_await socket_.read(body, std::min(*left, bytes_max), deadline)) co_return false;
  parser_->body_in_place = true;
  const size_t end = before + parser_->feed(body.view().substr(before));
  parser_->body_in_place = false;
  input_.append(body.view().substr(end));  // TLS may give some of the next request.
  body.truncate(end);
  co_return true;
}

Task<Request> Connection::read_request() {
  constexpr size_t kHeadReadBytes = 4096;
  constexpr uint64_t kSocketBytesMin = 32 << 10;
  parser_ = std::make_unique<Parser>();
  head_charge_.set(0);
  if (parsed_ == input_.size()) {  // An idle connection holds no buffer.
    input_ = {};
    parsed_ = 0;
  }
  socket_.set_idle(true);
  state_ = State::kReading;
  keep_alive_ = false;
  const Instant deadline = runtime_.now() + kIdleTime;
  for (size_t head_bytes = 0; !parser_->is_header_done();) {
    const size_t unparsed = input_.size() - parsed_;
    if (!co_await head_charge_.await_sender(receive(kHeadReadBytes, deadline))) throw Disconnected();
    head_bytes += std::max(input_.size() - parsed_, unparsed) - unparsed;
    head_charge_.set(2 * head_bytes);  // The buffer grows by doubling.
  }
  socket_.set_idle(false);
  socket_.refuse_if_given_up();
  Request request = std::move(parser_->request);
  request.began_at = socket_.input_arrived_at();
  // The close of a client that has given up is hidden behind a body that its socket cannot hold.
  const bool is_wanted =
      parser_->is_done() || parser_->content_length().value_or(UINT64_MAX) <= kSocketBytesMin;
  request.arrived_at = is_wanted ? runtime_.now() : request.began_at;
  if (!request.header("transfer-encoding").empty() && !parser_->chunked()) {
    throw Error(sqlstate::kProtocolViolation, "the only transfer encoding is chunked");
  }
  keep_alive_ = parser_->keep_alive() && parser_->understands_chunks;
  owes_continue_ = !request.header("expect").empty() && parser_->understands_chunks;
  parser_->eager(true);
  request.set_target(origin_form(parser_->target, request));
  co_return request;
}

Task<Bytes> Connection::read_body(size_t wanted_bytes) {
  if (std::exchange(owes_continue_, false)) co_await socket_.write({"HTTP/1.1 100 Continue\r\n\r\n"});
  Buffer& body = parser_->body;
  if (const auto left = parser_->content_length_remaining(); left && !parser_->is_done()) {
    body.reserve(std::min(*left, wanted_bytes + wanted_bytes / 4));
  }
  Instant deadline = kNoDeadline;
  while (!parser_->is_done() && body.size() < wanted_bytes &&
         co_await receive_body(wanted_bytes / 4, deadline)) {
    socket_.refuse_if_given_up();
    if (deadline == kNoDeadline && !body.empty()) deadline = runtime_.now() + kGatherTime;
  }
  co_return std::exchange(body, {}).share();
}

bool Connection::has_whole_body() const { return parser_->is_done(); }

uint64_t Connection::unread_bytes() const {
  if (!parser_ || !parser_->is_header_done() || parser_->is_done() || owes_continue_) return 0;
  const uint64_t left = parser_->content_length_remaining().value_or(0);
  return left - std::min<uint64_t>(left, input_.size() - parsed_);
}

std::string Connection::head_of(const Response& response, std::string_view framing) {
  // What is left of an unread body could be mistaken for the next request.
  keep_alive_ = keep_alive_ && parser_->is_done();
  const auto reason = obsolete_reason(beast::http::int_to_status(response.status));
  return fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}\r\n{}{}{}Cache-Control: no-store\r\nX-Content-Type-Options: "
      "nosniff\r\n\r\n",
      response.status, std::string_view(reason), response.content_type, framing, response.headers,
      keep_alive_ ? "" : "Connection: close\r\n");
}

Task<> Connection::respond(Response response, std::string_view body) {
  const std::string head = head_of(response, fmt::format("Content-Length: {}\r\n", body.size()));
  state_ = State::kDone;
  co_await socket_.write({head, parser_->head_only ? "" : body});
}

void Connection::begin_stream(const Response& response) {
  unsent_head_ = head_of(response, parser_->understands_chunks ? "Transfer-Encoding: chunked\r\n" : "");
  state_ = State::kStreaming;
}

Task<> Connection::stream(std::vector<std::string_view> pieces) {
  std::string prefix = std::exchange(unsent_head_, {});
  if (parser_->head_only) {
    co_await socket_.write({prefix});
    throw Disconnected();
  }
  const size_t size =
      std::transform_reduce(pieces.begin(), pieces.end(), size_t{0}, std::plus(), std::ranges::size);
  if (parser_->understands_chunks && size > 0) {
    prefix += fmt::format("{:x}\r\n", size);
    pieces.emplace_back("\r\n");
  }
  pieces.insert(pieces.begin(), prefix);
  co_await socket_.write(std::move(pieces));
}

Task<> Connection::end_stream() {
  state_ = State::kDone;
  if (parser_->understands_chunks) co_await socket_.write({"0\r\n\r\n"});
}

}  // namespace millrace::server::http
