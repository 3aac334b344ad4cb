// Their renewal is tested in tests/operations/test_backup_locations.py.
#include "backup/store/credentials.h"

#include <gmock/gmock.h>

namespace millrace::backup {
namespace {

using testing::HasSubstr;

TEST(Credentials, ThatAreMalformedAreRefusedUnseen) {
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

TEST(Credentials, ACommandThatDoesNotEndIsKilled) {
  const auto fails_with = [](const char* text) { return testing::ThrowsMessage<Error>(HasSubstr(text)); };
  EXPECT_EQ(output_of("echo one; echo two", 1h, {}), "one\ntwo\n");
  EXPECT_THAT([] { output_of("echo one; exit 3", 1h, {}); }, fails_with("has failed"));
  EXPECT_THAT([] { output_of("exec yes", 1h, {}); }, fails_with("has printed over"));
  for (const char* command : {"exec sleep 3600", "exec sleep 3600 >&-"})
    EXPECT_THAT([&] { output_of(command, 50ms, {}); }, fails_with("has not ended"));
  std::stop_source cancelled;
  cancelled.request_stop();
  EXPECT_THAT([&] { output_of("exec sleep 3600", 1h, cancelled.get_token()); }, fails_with("was stopped"));
}

}  // namespace
}  // namespace millrace::backup
