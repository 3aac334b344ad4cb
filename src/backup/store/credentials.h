// Credentials for S3 that expire, and are renewed by a program of the user's.
//
// That program may ask whatever issues them. Millrace itself asks nobody, and never sends it to a node.
#pragma once

#include <stop_token>

#include "backup/store/object_store.h"
#include "base/semaphore.h"

namespace millrace::backup {

class SystemStores;

inline constexpr const char* kCredentialsCommand = "MILLRACE_S3_CREDENTIALS_COMMAND";

struct Credentials {
  std::string access_key;
  std::string secret_key;
  std::string session_token;
  std::optional<Timestamp> expires_at;
};

// Of the JSON that AWS specifies for a `credential_process`. Throws kStoreFailed, and shows none of it.
Credentials parse_credentials(std::string_view json);

// Runs a shell command, and blocks. Throws kStoreFailed if it fails, or has to be killed.
std::string output_of(const std::string& command, Duration patience, const std::stop_token& stop);

class CredentialsCommand {
 public:
  // `command` is for the shell.
  CredentialsCommand(SystemStores& stores, std::string command);

  // Gives `bucket` the current credentials. It first runs the command if they are about to expire, or if
  // they are those of `bucket` and `were_refused`.
  Task<Bucket> renew(Bucket bucket, bool were_refused);

 private:
  SystemStores& stores_;
  std::string command_;
  Semaphore running_;
  std::optional<Credentials> current_;
  Timestamp due_at_ = kEndOfTime;
};

}  // namespace millrace::backup
