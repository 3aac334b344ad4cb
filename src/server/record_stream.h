// Records from a source of bytes, parsed beside the event loop.
#pragma once

#include "base/async.h"
#include "feed/sender.h"
#include "format/readers/record_reader.h"
#include "partition/table/table.h"
#include "server/input_charge.h"

namespace millrace::query {
class Service;
}

namespace millrace::server {

// How long a source waits for more, once it has something. Large batches are what makes a record cheap in
// every later stage.
inline constexpr Duration kGatherTime = 20ms;

class RecordStream {
 public:
  // Gives the next piece of input, of about the given size if that comes in time; and an empty one at the
  // end.
  using Source = std::function<Task<Bytes>(size_t)>;

  RecordStream(Runtime& runtime, format::ReadOptions options, Source source,
               InputCharge::OnWait on_wait = {});
  RecordStream(const RecordStream&) = delete;
  ~RecordStream() { --streams_; }

  // At least one record, or nothing at the end. Reads no more input than that takes. Throws as
  // format::RecordReader does. But while input comes and is held back, it gives a batch without rows a few
  // times a second. Writing that keeps the feed from being taken for silent.
  Task<std::optional<format::Records>> next();

  // These are for the source, and as in format::RecordReader.
  bool holds_records() const { return reader_->holds_records(); }
  bool awaits_checksum() const { return reader_->awaits_checksum(); }
  // Takes them from `options`. Only the source and `look_up` may call it.
  void set_columns(format::ReadOptions options) {
    reader_->set_columns(std::move(options.schema), std::move(options.rules), options.open_column);
  }
  // Needed with ReadOptions::may_gain_columns. The reading goes on once `look_up` has ended.
  void on_new_field(std::function<Task<>()> look_up) { look_up_columns_ = std::move(look_up); }
  // Has each batch wait for a turn before it is parsed. It keeps that until its rows are dropped.
  using TakeTurn = std::function<Task<std::shared_ptr<void>>()>;
  void take_turns(TakeTurn take_turn) { take_turn_ = std::move(take_turn); }
  // For a load that is no feed. Near the node's limit of memory it waits, and it may fail with kTooMuchInput.
  void give_way() { gives_way_ = true; }

 private:
  size_t piece_bytes() const;
  Task<> make_room();
  Task<Bytes> receive();
  bool is_bulk() const;
  Task<std::shared_ptr<void>> take_memory_turn();
  Task<std::optional<format::Records>> parse();

  Runtime& runtime_;
  Metrics::Value& streams_;
  format::Records no_records_;  // With the columns of the last that were given.
  std::shared_ptr<format::RecordReader> reader_;
  Source source_;
  std::function<Task<>()> look_up_columns_;
  TakeTurn take_turn_;
  InputCharge::OnWait on_wait_;
  InputCharge window_{runtime_, InputKind::kCompressionWindow};
  InputCharge parquet_{runtime_, InputKind::kParquet};
  std::shared_ptr<InputCharge> long_record_;  // While one that is longer than a piece is arriving.
  size_t received_bytes_ = 0;
  bool gives_way_ = false;
  bool ended_ = false;
};

// For records that name their fields, and go to `table`. Its zone counts unless the sender has named one.
format::ReadOptions read_options_for(const partition::TableDef& table, format::Options values,
                                     format::Conventions conventions);
// The terms of a request whose records are read in that way.
feed::Terms terms_for(const format::ReadOptions& options);

// On a node, input waits where queries spill.
format::MakeSpoolFile spool_files_of(const query::Service& queries);

std::vector<std::string> raw_rows_of(const format::Records& records);
std::vector<std::string> causes_of(const format::Records& records);

}  // namespace millrace::server
