#include "server/record_stream.h"

#include <algorithm>

#include "base/finalized.h"
#include "base/handle.h"
#include "base/memory_gate.h"
#include "base/refusable.h"
#include "base/spill_space.h"
#include "column/builder.h"
#include "format/readers/invalid_key.h"
#include "query/parse/errors.h"
#include "query/service.h"

namespace millrace::server {

namespace {

// `extra` then lives until the rows have been acknowledged and dropped.
void keep_with(Batch& rows, std::shared_ptr<const void> extra) {
  Bytes& values = rows.columns.front().values;
  values = {std::make_shared<std::pair<Bytes, std::shared_ptr<const void>>>(values, std::move(extra)),
            values.view()};
}

std::shared_ptr<void> released_on_loop(Runtime& runtime, std::shared_ptr<void> handle) {
  return on_release(
      [&runtime, handle = std::move(handle)]() mutable { runtime.post([last = std::move(handle)] {}); });
}

std::shared_ptr<format::RecordReader> make_reader(format::ReadOptions options, Runtime& runtime) {
  options.memory_bytes = runtime.memory().limit_bytes();
  options.admit_parquet = [] { refuse_before_layout_8("Parquet"); };
  return std::make_shared<format::RecordReader>(std::move(options));
}

class SpilledInput final : public format::SpoolFile {
 public:
  explicit SpilledInput(std::shared_ptr<SpillSpace> space) : file_(std::move(space)) {}

  uint64_t append(std::string_view bytes) override try {
    return file_.append(bytes);
  } catch (const Error& error) {
    if (!error.is(query::code::kDiskFull)) throw;
    throw Error(sqlstate::kUnavailable,
                "the input must wait on disk until more of it is read, and this node has no room for it");
  }
  Bytes read(uint64_t offset, size_t size) const override { return file_.read(offset, size); }

 private:
  SpillFile file_;
};

}  // namespace

RecordStream::RecordStream(Runtime& runtime, format::ReadOptions options, Source source,
                           InputCharge::OnWait on_wait)
    : runtime_(runtime),
      streams_(runtime.metrics()["intake_streams"]),
      no_records_{.batch = BatchBuilder(types_of(options.schema)).view()},
      reader_(make_reader(std::move(options), runtime)),
      source_(std::move(source)),
      on_wait_(std::move(on_wait)) {
  ++streams_;
}

// A node's streams share a tenth of its memory, so with many senders each gets smaller batches and none
// waits.
size_t RecordStream::piece_bytes() const {
  constexpr size_t kPiecesHeld = 16;  // As text, as batches in flight, and as the messages that carry those.
  const size_t share = runtime_.memory().limit_bytes() / 10 / streams_ / kPiecesHeld;
  return std::clamp(share, size_t{16} << 10, size_t{1} << 20);
}

// What a stream needs beyond its share, it waits for. A long record asks at once for all that nearly any can
// come to. Only one whose text is longer than its values may be asks a second time.
Task<> RecordStream::make_room() {
  constexpr size_t kCopies = 4;
  co_await window_.wait_to_set(reader_->window_bytes(), on_wait_);
  co_await parquet_.wait_to_set(reader_->parquet_bytes(), on_wait_);
  const size_t unfinished = reader_->unfinished_bytes();
  if (!long_record_ && unfinished > piece_bytes()) {
    long_record_ = std::make_shared<InputCharge>(runtime_, InputKind::kLongRecord);
    co_await long_record_->wait_to_set(kCopies * format::kRecordBytesMax, on_wait_);
  }
  if (unfinished > format::kRecordBytesMax)
    co_await long_record_->wait_to_set(kCopies * format::kRecordTextBytesMax, on_wait_);
}

Task<Bytes> RecordStream::receive() {
  Task<Bytes> read = window_.await_sender(source_(piece_bytes()));
  Bytes chunk = co_await (long_record_ ? long_record_->await_sender(std::move(read)) : std::move(read));
  received_bytes_ += chunk.size();
  window_.note_received(chunk.size());
  if (long_record_) long_record_->note_received(chunk.size());
  co_return chunk;
}

// A few records are as likely to be live, and take next to nothing.
bool RecordStream::is_bulk() const {
  constexpr size_t kFewBytes = size_t{64} << 10;
  return gives_way_ && (received_bytes_ > kFewBytes || reader_->parquet_bytes() > 0);
}

Task<std::shared_ptr<void>> RecordStream::take_memory_turn() {
  const std::shared_ptr<void> waiting = on_wait_ ? on_wait_() : nullptr;
  co_return released_on_loop(runtime_, co_await wait_for_memory(runtime_, BulkWork::kLoad));
}

Task<std::optional<format::Records>> RecordStream::parse() try {
  std::shared_ptr<void> memory_turn;
  if (is_bulk() && is_near_memory_limit(runtime_)) memory_turn = co_await take_memory_turn();
  std::shared_ptr<void> turn;
  if (take_turn_) turn = co_await take_turn_();
  // A source may overshoot, which should not leave a sliver for a batch of its own.
  const auto step = [reader = reader_, bytes = 2 * piece_bytes(), gives_way = gives_way_] {
    if (!gives_way) return reader->next(bytes);
    const size_t held_bytes = reader->unfinished_bytes() + reader->window_bytes() + reader->parquet_bytes();
    return Refusable::run(held_bytes, [&] { return reader->next(bytes); }, Refusable::AtBrink::kGoesOn);
  };
  std::optional<format::Records> records;
  if (reader_->has_much_to_do()) {
    records = co_await offload(runtime_, Priority::kIntake, step);
  } else {
    records = step();  // Cheaper than waking a worker.
  }
  if (!records || records->size() == 0) co_return records;
  if (records->generation != no_records_.generation)
    no_records_ = {.batch = records->batch.take(Rows{}), .generation = records->generation};
  if (long_record_) keep_with(records->batch, std::move(long_record_));
  if (turn) keep_with(records->batch, released_on_loop(runtime_, std::move(turn)));
  if (memory_turn) keep_with(records->batch, std::move(memory_turn));
  co_return records;
} catch (const Error& error) {
  if (!gives_way_ || !error.is(sqlstate::kOutOfMemory)) throw;
  throw Error(kTooMuchInput, "{}", error.message());
}

Task<std::optional<format::Records>> RecordStream::next() {
  constexpr Duration kSilenceMax = 200ms;
  for (const Instant began = runtime_.now();;) {
    if (runtime_.now() - began >= kSilenceMax && holds_records()) co_return no_records_;
    co_await make_room();
    std::optional<format::Records> records = co_await parse();
    if (records && records->size() > 0) co_return records;
    if (records) continue;
    if (reader_->awaits_columns()) {
      co_await look_up_columns_();
      reader_->resume();
      continue;
    }
    if (ended_ || reader_->has_all_input()) co_return std::nullopt;
    co_await make_room();  // Input that gave no text yet has taken some too.
    Bytes chunk = co_await receive();
    ended_ = chunk.empty();
    ended_ ? reader_->finish() : reader_->push(std::move(chunk));
  }
}

format::ReadOptions read_options_for(const partition::TableDef& table, format::Options values,
                                     format::Conventions conventions) {
  if (!conventions.names_zone && table.options.zone) values.zone = format::find_zone(*table.options.zone);
  format::ReadOptions options{.schema = table.schema,
                              .rules = table.rules,
                              .open_column = table.options.open_column,
                              .key = table.key,
                              .event_time = table.event_time,
                              .values = values,
                              .lacks_zone = !conventions.names_zone && !table.options.zone,
                              .conventions = std::move(conventions)};
  for (const uint32_t column : table.key) options.schema[column].not_null = true;
  return options;
}

feed::Terms terms_for(const format::ReadOptions& options) {
  return {.named_fields = options.values,
          .conventions = options.conventions,
          .takes_table_zone = !options.conventions.names_zone};
}

format::MakeSpoolFile spool_files_of(const query::Service& queries) {
  return [space = queries.spill_space()] { return std::make_unique<SpilledInput>(space); };
}

std::vector<std::string> raw_rows_of(const format::Records& records) {
  std::vector<std::string> raw_rows;
  raw_rows.reserve(records.invalid.size());
  for (const format::InvalidRecord& record : records.invalid) raw_rows.push_back(record.raw);
  return raw_rows;
}

std::vector<std::string> causes_of(const format::Records& records) {
  std::vector<std::string> causes;
  causes.reserve(records.invalid.size());
  for (const format::InvalidRecord& record : records.invalid)
    causes.push_back(format::cause_with_key(record.cause.message(), record.key));
  return causes;
}

}  // namespace millrace::server
