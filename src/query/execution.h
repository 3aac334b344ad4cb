// A running statement, as a wire protocol sees it.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "base/task.h"
#include "base/time.h"
#include "column/column.h"
#include "column/rules.h"

namespace millrace::query {

// The options of a COPY, with the defaults of its format filled in.
struct CopyOptions {
  enum class Format : uint8_t { kText, kCsv, kBinary, kParquet };

  Format format = Format::kText;
  bool header = false;
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null_text = "\\N";
  // COPY FROM only.
  std::string table;
  ColumnRules rules;  // By place among the fields. They have defaults only for Parquet.
  // Parquet's fields go by name. If the statement lists columns, it picks those, and otherwise the others go
  // into the open column.
  bool picks_fields = false;
  std::optional<size_t> open_column;
  std::vector<uint32_t> key;  // Of a stream table, by place among the fields.
  std::optional<size_t> event_time;
  // The session's, or else the table's. Nothing if neither has one.
  std::optional<std::string> zone;
  std::optional<std::string> repeated_hour;  // Valid for format::parse_hour_pass().
  bool is_wide = false;                      // See Execution::take_turn().
};

// Destroying it cancels the statement. After an exception, or after destroying a task that it returned, only
// destroy it. It must not outlive its Session.
class Execution {
 public:
  enum class Kind : uint8_t {
    kCommand,  // Already done: only tag() is left.
    kRows,     // Call next() until it gives nothing.
    kCopyOut,  // As kRows, to be written as copy_options() say.
    kCopyIn,   // Parse the client's data as copy_options() say, write() it, then finish().
  };

  virtual ~Execution() = default;

  virtual Kind kind() const = 0;
  // Of the batches that next() gives or write() takes.
  virtual const Schema& columns() const;
  virtual const CopyOptions& copy_options() const;

  // The next rows, never an empty batch; nothing at the end. Over subscribe() there is no end, so send each
  // batch as it comes.
  virtual Task<std::optional<Batch>> next();
  // The client asks for more rows after a pause of its own, so statement_timeout counts from here. Throws if
  // the user may no longer have them, which goes for those that next() has given and are unsent too.
  virtual Task<> resume();
  // Before the first next(): no more rows than this will be asked for, so it may leave out the others.
  virtual void limit_rows(uint64_t /*rows*/) {}
  // Runs `work`, such as the formatting of its rows, on a worker and in its user's turn. It must capture by
  // value. Several calls may be under way.
  virtual Task<> run_job(Runtime& runtime, std::function<void()> work);

  // When statement_timeout ends a COPY FROM. The caller's own waits for its data count too.
  virtual std::optional<Instant> deadline() const { return std::nullopt; }
  // Waits while too much is unacknowledged.
  virtual Task<> write(Batch rows);
  // Sets aside input that could not be parsed, with why. Only under Session::sets_invalid_aside().
  virtual Task<> write_invalid(std::vector<std::string> raw_rows, std::vector<std::string> causes);
  // While the result lives, the client is not taken for silent: its rows are being kept waiting.
  virtual std::shared_ptr<void> note_wait() { return nullptr; }
  // Before each batch is parsed, if its table is wide. See WideWrites.
  virtual Task<std::shared_ptr<void>> take_turn() { co_return nullptr; }
  // Waits for every row's outcome. Throws unless all are saved, or the session expects rows set aside.
  virtual Task<> finish();

  // PostgreSQL's command tag, such as "INSERT 0 3", once the statement has ended.
  virtual std::string tag() const = 0;

  // Keeps what was reserved for the statement, for as long as this lives.
  void keep(std::shared_ptr<void> room) { room_ = std::move(room); }

 private:
  std::shared_ptr<void> room_;
};

}  // namespace millrace::query
