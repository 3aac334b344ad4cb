// Sends records to a Millrace table, straight to its partitions' leaders. This is the installed library's one
// header: it needs only C++17, and includes nothing else of Millrace.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

namespace millrace::client {

using Time = std::chrono::time_point<std::chrono::system_clock, std::chrono::microseconds>;

// For a column of the type time.
struct TimeOfDay {
  std::chrono::microseconds since_midnight;
};

// For a column of the type bytea, which gets these bytes as they are.
struct Binary {
  std::string_view bytes;
};

// Text is read as SQL would read it for the column's type, so it serves for uuid, jsonb and exact numerics.
using Value = std::variant<std::nullptr_t, bool, int64_t, double, std::string_view, Time, TimeOfDay, Binary>;

struct Options {
  std::vector<std::string> cluster = {"127.0.0.1:7400"};  // The --listen addresses of some nodes.
  std::string user;
  std::string password;
  std::string ca_file;  // Turns TLS on, trusting this certificate.
  // How long records are retried while their partition has no majority or no room.
  std::chrono::seconds patience = std::chrono::minutes(5);
  // If not, progress moves only by advance(), as it must for records that are not in time order.
  bool progress_from_records = true;
  // If not, flush() throws when records were set aside.
  bool expect_aside = false;
  // For records that were sent before. The feed is then neither opened nor closed, holds no watermark, and
  // has no progress to advance().
  bool resend = false;
  // Of times that are given as text without an offset, such as "Europe/Berlin". By default the table's. With
  // neither, add() refuses such an event time.
  std::string zone;
  // "first" or "second": the pass of such times in the hour that comes twice. Without it, add() refuses them.
  std::string repeated_hour;
};

struct Counts {
  uint64_t saved = 0;
  uint64_t duplicate = 0;
  uint64_t set_aside = 0;
  // In a table with a version_column. Both are as good as saved.
  uint64_t corrected = 0;
  uint64_t superseded = 0;
  uint64_t erased = 0;  // An erasure covers them, so they were stored nowhere.
};

struct Failure : std::runtime_error {
  Failure(std::string code, const std::string& message) : runtime_error(message), sqlstate(std::move(code)) {}

  std::string sqlstate;
};

// One named sender, for one thread at a time. Every method may throw Failure. A wrong value or records set
// aside leave it usable. After any other failure, make a new Feed of the same name and send again all that
// came after the last flush(), which is always safe.
class Feed {
 public:
  // Connects, and opens the feed, so that the table's watermark waits for it.
  Feed(const Options& options, const std::string& table, const std::string& name);
  // Does not wait: records since the last flush() may or may not be saved. The feed stays open.
  ~Feed();

  // One record, in the order of the table's columns when the feed was opened; those left out at the end are
  // NULL. Records are sent in the background as batches fill, and this waits while too many are
  // unacknowledged.
  void add(const std::vector<Value>& record);
  // Sends the rest, and waits until every record has its outcome. Counts those since the previous call.
  Counts flush();
  // Flushes, and then states that nothing older than `progress` is left to send.
  Counts advance(Time progress);
  // Flushes, and then lets the watermark go on without this feed.
  Counts close();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace millrace::client
