// How a node asks the others which backups they have heard of.
#pragma once

#include "backup/node/status.h"

namespace millrace::backup {

struct KnownBackup {
  BackupStatus status;
  Duration silence{};
};

struct ListBackups {
  static constexpr std::string_view kName = "backup.list";
  using Reply = std::vector<KnownBackup>;

  std::monostate nothing;
};

}  // namespace millrace::backup
