// What no command uses yet. The rest of the client is tested in tests/operations/test_backup_locations.py.
#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include "backup/store/system_stores.h"
#include "runtime/descriptor.h"
#include "runtime/system_runtime.h"

namespace millrace::backup {
namespace {

using testing::HasSubstr;

// Answers each request on loopback with the next of its replies. An empty one closes the connection instead.
class ScriptedBucket {
 public:
  explicit ScriptedBucket(std::vector<std::string> replies) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    auto* const generic = reinterpret_cast<sockaddr*>(&address);
    invariant(::bind(listener_.number(), generic, size) == 0 && ::listen(listener_.number(), 1) == 0 &&
                  ::getsockname(listener_.number(), generic, &size) == 0,
              "a test can listen");
    url_ = fmt::format("http://127.0.0.1:{}/lake", ntohs(address.sin_port));
    thread_ = std::jthread([this, replies = std::move(replies)] {
      for (const std::string& reply : replies) answer(reply);
    });
  }
  ~ScriptedBucket() { ::shutdown(listener_.number(), SHUT_RDWR); }

  Bucket location() const { return {.url = url_, .region = "r", .access_key = "a", .secret_key = "s"}; }
  std::vector<std::string> requests() {
    ::shutdown(listener_.number(), SHUT_RDWR);
    thread_.join();
    return requests_;
  }

 private:
  void answer(std::string_view reply) {
    const int connection = ::accept(listener_.number(), nullptr, nullptr);
    if (connection < 0) return;
    std::string& request = requests_.emplace_back();
    for (char byte = 0; !request.ends_with("\r\n\r\n") && ::read(connection, &byte, 1) == 1;) request += byte;
    ::send(connection, reply.data(), reply.size(), MSG_NOSIGNAL);
    // Closing with unread input would reset the connection.
    ::shutdown(connection, SHUT_WR);
    for (char byte = 0; ::read(connection, &byte, 1) == 1;) continue;
    ::close(connection);
  }

  Descriptor listener_{::socket(AF_INET, SOCK_STREAM, 0)};
  std::string url_;
  std::vector<std::string> requests_;
  std::jthread thread_;
};

std::string reply(int status, std::string_view body, std::string_view tag = "\"none\"") {
  return fmt::format("HTTP/1.1 {} X\r\nConnection: close\r\nETag: {}\r\nContent-Length: {}\r\n\r\n{}", status,
                     tag, body.size(), body);
}

std::string refusal(int status, std::string_view code) {
  return reply(status, fmt::format("<Error><Code>{}</Code></Error>", code));
}

TEST(S3, AConditionalWriteKnowsItsOwnLostTryFromAnotherWriter) {
  ScriptedBucket bucket(
      {refusal(404, "NoSuchKey"), refusal(409, "ConditionalRequestConflict"), reply(200, "", "\"1\""), "",
       refusal(412, "PreconditionFailed"), reply(200, "two", "\"2\""), refusal(412, "PreconditionFailed"),
       reply(200, "other", "\"3\""), refusal(404, "NoSuchKey"), refusal(404, "NoSuchBucket")});
  SystemRuntime runtime({});
  SystemStores stores(runtime);
  const std::unique_ptr<ObjectStore> store = stores.open(bucket.location());
  const auto put_if = [&](std::string_view contents, const std::string& tag) {
    return runtime.run(store->put_if("k", Bytes::copy_of(contents), tag));
  };
  EXPECT_EQ(runtime.run(store->tag_of("k")), "");
  EXPECT_EQ(put_if("one", ""), "\"1\"");
  EXPECT_EQ(put_if("two", "\"1\""), "\"2\"");
  EXPECT_EQ(put_if("three", "\"2\""), std::nullopt);
  EXPECT_EQ(put_if("four", "\"3\""), std::nullopt);
  EXPECT_THROW(put_if("five", "\"3\""), Error);
  const std::vector<std::string> requests = bucket.requests();
  EXPECT_THAT(requests.at(2), HasSubstr("If-None-Match: *\r\n"));
  EXPECT_THAT(requests.at(4), HasSubstr("If-Match: \"1\"\r\n"));
}

TEST(S3, CredentialsThatAreMalformedAreRefusedUnseen) {
  EXPECT_EQ(
      parse_credentials(R"({"Version": 1, "AccessKeyId": "a", "SecretAccessKey": "s", "SessionToken": null,
                                  "Expiration": "1970-01-01T01:00:01+01:00"})")
          .expires_at,
      timestamp(1'000'000));
  for (const char* json :
       {"hidden", R"({"Version": 2, "AccessKeyId": "a", "SecretAccessKey": "hidden"})",
        R"({"Version": 1, "SecretAccessKey": "hidden"})",
        R"({"Version": 1, "AccessKeyId": "a", "SecretAccessKey": "s", "SessionToken": "hidden\r\nA: b"})",
        R"({"Version": 1, "AccessKeyId": "a", "SecretAccessKey": "s", "Expiration": "hidden"})"})
    EXPECT_THAT([&] { parse_credentials(json); },
                testing::ThrowsMessage<Error>(testing::Not(HasSubstr("hidden"))));
}

}  // namespace
}  // namespace millrace::backup
