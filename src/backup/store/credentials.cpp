#include "backup/store/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <simdjson.h>

#include <cstdio>

#include "backup/store/system_stores.h"

namespace millrace::backup {
namespace {

constexpr size_t kOutputBytesMax = size_t{64} << 10;
constexpr Duration kMargin = 5min;

[[noreturn]] void refuse(std::string_view why) {
  throw Error(sqlstate::kStoreFailed, "{} {}", kCredentialsCommand, why);
}

std::string output_of(const std::string& command) {
  // NOLINTNEXTLINE(bugprone-command-processor): it is the user's own, from this process's environment.
  FILE* const pipe = ::popen(command.c_str(), "re");
  if (pipe == nullptr) refuse("cannot be run");
  std::string output(kOutputBytesMax, '\0');
  output.resize(std::fread(output.data(), 1, output.size(), pipe));
  if (::pclose(pipe) != 0) refuse("has failed");
  return output;
}

}  // namespace

Credentials parse_credentials(std::string_view json) {
  simdjson::dom::parser parser;
  simdjson::dom::object fields;
  int64_t version = 0;
  if (parser.parse(json.data(), json.size()).get(fields) != simdjson::SUCCESS ||
      fields["Version"].get(version) != simdjson::SUCCESS || version != 1)
    refuse("must print a JSON object with \"Version\": 1, as AWS's credential_process does");
  const auto text_of = [&](const char* name, bool is_needed) {
    std::string_view text;
    const bool is_absent = fields[name].error() != simdjson::SUCCESS || fields[name].is_null();
    // They go into a request's headers.
    const bool is_valid = fields[name].get(text) == simdjson::SUCCESS && !text.empty() &&
                          std::ranges::all_of(text, absl::ascii_isgraph);
    if (!is_valid && (is_needed || !is_absent)) refuse(fmt::format("has printed no valid {}", name));
    return std::string(text);
  };
  Credentials credentials{text_of("AccessKeyId", true), text_of("SecretAccessKey", true),
                          text_of("SessionToken", false)};
  if (const std::string text = text_of("Expiration", false); !text.empty()) {
    absl::Time time;
    if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) refuse("has printed no valid Expiration");
    credentials.expires_at = timestamp(absl::ToUnixMicros(std::max(time, absl::UnixEpoch())));
  }
  return credentials;
}

CredentialsCommand::CredentialsCommand(SystemStores& stores, std::string command)
    : stores_(stores), command_(std::move(command)), running_(stores.runtime(), 1) {}

Task<Bucket> CredentialsCommand::renew(Bucket bucket, bool were_refused) {
  const Semaphore::Permit permit = co_await running_.acquire();
  Runtime& runtime = stores_.runtime();
  if (!current_ || runtime.wall_time() >= due_at_ ||
      (were_refused && bucket.access_key == current_->access_key &&
       bucket.session_token == current_->session_token)) {
    current_ = parse_credentials(
        co_await stores_.run([command = command_](std::stop_token) { return output_of(command); }));
    // A program that caches them gives the same ones again, so it is asked ever sooner, but not at every
    // call.
    const Timestamp now = runtime.wall_time();
    const Duration left = current_->expires_at.value_or(now) - now;
    due_at_ = current_->expires_at ? now + std::max<Duration>({left - kMargin, left / 2, 1s}) : kEndOfTime;
  }
  bucket.access_key = current_->access_key;
  bucket.secret_key = current_->secret_key;
  bucket.session_token = current_->session_token;
  co_return bucket;
}

}  // namespace millrace::backup
