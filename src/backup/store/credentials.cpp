#include "backup/store/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <poll.h>
#include <simdjson.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>

#include "backup/store/system_stores.h"
#include "base/handle.h"
#include "runtime/descriptor.h"

namespace millrace::backup {
namespace {

constexpr size_t kOutputBytesMax = size_t{64} << 10;
constexpr Duration kMargin = 5min;
constexpr Duration kPatience = 1min;  // It may ask a person for a code.
constexpr int kPollMillis = 10;

[[noreturn]] void refuse(std::string_view why) {
  throw Error(sqlstate::kStoreFailed, "{} {}", kCredentialsCommand, why);
}

// It stays in this process's group, so that it can use the terminal and an interrupt reaches it.
pid_t start_shell(std::string command, const Descriptor& output) {
  std::string shell = "/bin/sh";
  std::string flag = "-c";
  const std::array<char*, 4> arguments = {shell.data(), flag.data(), command.data(), nullptr};
  posix_spawn_file_actions_t actions{};
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, output.number(), STDOUT_FILENO);
  pid_t child = 0;
  const int failure = ::posix_spawn(&child, shell.c_str(), &actions, nullptr, arguments.data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (failure != 0) refuse("cannot be run");
  return child;
}

}  // namespace

std::string output_of(const std::string& command, Duration patience, const std::stop_token& stop) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) refuse("cannot be run");
  const Descriptor from(ends[0]);
  const Descriptor to(ends[1]);
  pid_t child = start_shell(command, to);
  const auto killing = on_release([&child] {
    if (child != 0 && ::kill(child, SIGKILL) == 0) ::waitpid(child, nullptr, 0);
  });

  // The command's end counts, and not its pipe's, which an agent that it has started may keep open.
  const auto deadline = std::chrono::steady_clock::now() + patience;
  std::string output;
  int status = 0;
  while (true) {
    if (child != 0 && ::waitpid(child, &status, WNOHANG) != 0) child = 0;
    if (pollfd readable{.fd = from.number(), .events = POLLIN};
        ::poll(&readable, 1, child == 0 ? 0 : kPollMillis) > 0) {
      std::array<char, 4096> piece{};
      output.append(piece.data(), std::max<ssize_t>(::read(from.number(), piece.data(), piece.size()), 0));
    } else if (child == 0) {
      break;
    }
    if (output.size() > kOutputBytesMax)
      refuse(fmt::format("has printed over {} KiB", kOutputBytesMax >> 10));
    if (stop.stop_requested()) refuse("was stopped");
    if (child != 0 && std::chrono::steady_clock::now() > deadline)
      refuse(fmt::format("has not ended in {} s", patience / 1s));
  }
  if (status != 0) refuse("has failed");
  return output;
}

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
    current_ = parse_credentials(co_await stores_.run(
        kCredentialsCommand,
        [command = command_](std::stop_token stop) { return output_of(command, kPatience, stop); }));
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
