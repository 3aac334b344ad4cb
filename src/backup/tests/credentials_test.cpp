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

}  // namespace
}  // namespace millrace::backup
