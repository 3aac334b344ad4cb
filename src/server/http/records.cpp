// POST /v1/tables/{table}/records

#include <absl/strings/ascii.h>

#include "catalog/model/names.h"
#include "column/dropped.h"
#include "feed/fields.h"
#include "format/parquet/format.h"
#include "format/parse.h"
#include "format/print.h"
#include "format/readers/local_times.h"
#include "format/scan.h"
#include "partition/routing/tell_of_write.h"
#include "query/column_room.h"
#include "query/parse/errors.h"
#include "query/service.h"
#include "query/wide_writes.h"
#include "server/http/body_writer.h"
#include "server/http/call.h"
#include "server/record_stream.h"
#include "server/upload.h"
#include "window/export/frozen_windows.h"

namespace millrace::server::http {
namespace {

using feed::Outcome;
using format::Syntax;

// A reply that lists unacknowledged rows is due within 5 s.
constexpr Duration kPatience = 4s;
constexpr Duration kReplyTime = 4500ms;
constexpr Duration kMoment = 500ms;
constexpr size_t kCausesMax = 100;

// Nothing if the body is of a kind that cannot be read.
std::optional<Syntax> syntax_of(const Request& request) {
  const std::string encoding = absl::AsciiStrToLower(std::string(request.header("content-encoding")));
  if (!encoding.empty() && encoding != "identity" && encoding != "gzip" && encoding != "zstd")
    return std::nullopt;
  const std::string_view header = request.header("content-type");
  const std::string type = absl::AsciiStrToLower(std::string(header.substr(0, header.find_first_of("; "))));
  if (type.ends_with("ndjson") || type.ends_with("jsonl") || type.ends_with("jsonlines"))
    return Syntax::kNdjson;
  if (type == "application/json") return Syntax::kJson;
  if (type == "text/csv" || type == "text/tab-separated-values") return Syntax::kCsv;
  // An empty body is no Parquet file, but may report progress.
  if (type == format::parquet::kMediaType)
    return request.header("content-length") == "0" ? Syntax::kDetect : Syntax::kParquet;
  // What tools send when they were told no type.
  for (const char* vague : {"", "application/x-www-form-urlencoded", "application/octet-stream", "text/plain",
                            "application/gzip", "application/zstd"}) {
    if (type == vague) return Syntax::kDetect;
  }
  return std::nullopt;
}

format::ReadOptions read_options_of(const Call& call, const partition::TableDef& table) {
  const Request& request = call.request;
  format::Options values;
  format::Conventions conventions{.spelling = format::Conventions::Spelling::kParameter};
  for (const format::InputOption& option : format::input_options()) {
    if (!option.repeats && !request.parameter(option.name)) continue;
    for (const std::string& value : request.parameter_list(option.name))
      option.set(value, values, conventions);
  }
  format::ReadOptions options = read_options_for(table, values, std::move(conventions));
  options.syntax = syntax_of(request).value();
  options.keep_invalid = request.chooses("on_error", "error", "aside");
  options.make_spool_file = spool_files_of(call.services.queries);
  return options;
}

feed::Progress progress_of(const Request& request, const format::Options& options) {
  const std::optional<std::string> text = request.parameter("progress");
  if (!text) return {};
  if (text == "now") return {.kind = feed::Progress::Kind::kNow, .as_of = request.began_at};
  // Of two times, only the earlier is sure to have been reached.
  return {feed::Progress::Kind::kStated, timestamp(format::parse_earliest(*text, options))};
}

Task<partition::TablePtr> find_table(const Call& call, std::string name) {
  const auto state = co_await call.catalog_for(Right::kWrite, name);
  name = key_named(*state, name);
  partition::TablePtr table = state->stream_table(name);
  if (!table && state->has_relation(name)) throw Error("42809", "\"{}\" is not a stream table", name);
  if (!table) throw Error(sqlstate::kUndefinedTable, "table \"{}\" does not exist", name);
  call.require(Right::kWrite, table->id, name);
  co_return table;
}

// The rows that the reply has to list, as runs with one outcome.
class UnsavedRows {
 public:
  explicit UnsavedRows(Runtime& runtime) : charge_(runtime) {}

  // Records are expected in order, and their outcomes are then added in the same batches.
  void expect(const format::Records& records) {
    std::ranges::copy(records.empty_rows, std::back_inserter(empty_rows_));
    rest_on_others_.push_back(records.rest_on_others);
  }

  // The row's number as the sender counts, of a record that is expected.
  uint64_t row_of(uint64_t record) const {
    const auto later = std::ranges::upper_bound(empty_rows_, record, {}, &format::EmptyRows::before_record);
    return record + (later == empty_rows_.begin() ? 0 : std::prev(later)->total);
  }

  void add(std::span<const Outcome> outcomes) {
    needs_all_ |= rest_on_others_.front() && std::ranges::count(outcomes, Outcome::kUnacknowledged) > 0;
    rest_on_others_.pop_front();
    for (const Outcome outcome : outcomes) {
      ++records_;
      if (is_accepted(outcome)) continue;
      const uint64_t row = row_of(records_);
      if (runs_.empty() || runs_.back().outcome != outcome ||
          (runs_.back().end != row && !may_list_empty_rows(outcome)))
        runs_.push_back({row, row, outcome});
      runs_.back().end = row + 1;
      last_listed_ = records_;
    }
    while (empty_rows_.size() > 1 && empty_rows_[1].before_record <= records_) empty_rows_.pop_front();
    full_ |= runs_.size() > kRunsMax || !charge_.try_set(runs_.size() * sizeof(Run));
  }

  // Once this is true the rest of the body goes unacknowledged, which takes one run more.
  bool full() const { return full_; }

  // Rows that were read with the help of others would not mean the same without them. So if one of those is
  // unacknowledged, this makes all so, and returns true.
  bool widen() {
    if (needs_all_) runs_ = {{1, row_of(records_) + 1, Outcome::kUnacknowledged}};
    return needs_all_;
  }

  // Writes a JSON list's elements: `describe(row, outcome)` for the rows that are, or are not,
  // unacknowledged.
  Task<> write(BodyWriter& body, bool unacknowledged, std::function<void(uint64_t, Outcome)> describe) const {
    std::string_view comma;
    for (const Run& run : runs_) {
      if ((run.outcome == Outcome::kUnacknowledged) != unacknowledged) continue;
      for (uint64_t row = run.begin; row < run.end; ++row) {
        body.out().append(std::exchange(comma, ","));
        describe(row, run.outcome);
        co_await body.send_if_large();
      }
    }
  }

 private:
  static constexpr size_t kRunsMax = 2'000'000;

  struct Run {
    uint64_t begin;
    uint64_t end;
    Outcome outcome;
  };

  // So that the rest of a body takes one run, whatever is in it.
  bool may_list_empty_rows(Outcome outcome) const {
    return full_ && outcome == Outcome::kUnacknowledged && last_listed_ + 1 == records_;
  }

  uint64_t records_ = 0;
  uint64_t last_listed_ = 0;
  std::deque<format::EmptyRows> empty_rows_;
  std::deque<bool> rest_on_others_;
  bool needs_all_ = false;
  std::deque<Run> runs_;
  InputCharge charge_;
  bool full_ = false;
};

class RecordsCall {
 public:
  RecordsCall(const Call& call, partition::TablePtr table, const format::ReadOptions& options,
              feed::Purpose purpose)
      : call_(call),
        expects_aside_(options.keep_invalid),
        table_(std::move(table)),
        room_(query::try_reserve_columns(call.services.runtime, query::ColumnUse::kWriting,
                                         table_->schema.size())),
        stream_(room_ ? open_stream(options) : nullptr),
        upload_(call.services.runtime,
                call.services.feeds.begin(table_, call.request.parameter("feed").value_or(""),
                                          terms_of(options), purpose),
                [this](std::span<const Outcome> outcomes) { unsaved_.add(outcomes); }) {}

  Task<> run(feed::Progress progress) {
    if (const std::optional<Error> error = co_await failure_of(load())) {
      call_.audit_failure("INSERT", *error);
      co_await failure_of(upload_.drain());
      co_return co_await refuse_rest(co_await confirmed(*error));
    }
    body_accounted_for_ = true;
    std::optional<Error> error = co_await failure_of(finish(progress));
    if (error) call_.audit_failure("INSERT", *error);

    Response response = error ? response_for(*error, call_.request) : Response{};
    const feed::Tally& tally = upload_.tally();
    all_unacknowledged_ = unsaved_.widen();
    if (!error && all_unacknowledged_) {
      error =
          Error(sqlstate::kUnavailable,
                "some rows are unacknowledged, and can only be read with the others; send them all again");
      response = response_for(*error);
    } else if (!error && tally[Outcome::kUnacknowledged] > 0) {
      error = Error(sqlstate::kUnavailable, "{} rows are unacknowledged, as {}; send them again",
                    tally[Outcome::kUnacknowledged],
                    unsaved_.full() ? "the reply is full" : "a partition has no majority or no room");
      response = response_for(*error);
    } else if (!error && tally.set_aside() > 0) {
      response.status = expects_aside_ ? 207 : 422;
      if (!expects_aside_) error = Error("22000", "{}{}", tally.describe_aside(), tally.advice_on_late());
    }
    co_await reply(std::move(response), std::move(error));
  }

 private:
  std::unique_ptr<RecordStream> open_stream(format::ReadOptions options) {
    auto stream = std::make_unique<RecordStream>(call_.services.runtime, std::move(options),
                                                 std::bind_front(&RecordsCall::read_body, this),
                                                 [this] { return upload_.note_wait(); });
    if (call_.request.parameter("feed").value_or("").empty()) stream->give_way();
    if (query::WideWrites::is_wide(*table_)) {
      stream->take_turns(
          [this] { return call_.services.queries.wide_writes().take_turn(table_, upload_.note_wait()); });
    }
    return stream;
  }

  // The request has begun, so the watermark knows of it meanwhile.
  Task<> wait_for_room() {
    const std::shared_ptr<void> waiting = upload_.note_wait();
    room_ = co_await query::reserve_columns(call_.services.runtime, query::ColumnUse::kWriting,
                                            table_->schema.size(), kTooMuchInput);
    stream_ = open_stream(read_options_of(call_, *table_));
  }

  feed::Terms terms_of(const format::ReadOptions& options) const {
    feed::Terms terms = terms_for(options);
    terms.authorise = [this] { call_.require(Right::kWrite, table_->id, table_->name); };
    terms.may_correct = [this] {
      return call_.services.catalog.state()->allows(call_.login.user, Right::kUpdate, table_->id);
    };
    terms.author = {call_.actor()};
    terms.arrived_at = call_.request.arrived_at;
    return terms;
  }

  Task<> ask_to_begin() {
    co_await upload_.ask_to_begin();
    try {
      co_await partition::tell_a_partition(call_.services.feeds.router(), table_, upload_.unheard(),
                                           call_.arrived_at + kPatience);
    } catch (const Error& error) {
      if (!error.is(sqlstate::kUnavailable)) throw;
      is_unknown_ = true;
    }
  }

  Task<Bytes> read_body(size_t wanted_bytes) {
    Connection& connection = call_.connection;
    if (connection.owes_continue()) co_await ask_to_begin();
    Bytes piece = co_await connection.read_body(wanted_bytes);
    // Its client is keeping it waiting, so it is a stream.
    if (piece.size() < wanted_bytes && !connection.has_whole_body()) upload_.stop_gathering();
    co_return piece;
  }

  Task<> load() {
    // The first rows have already waited for as long as the catalog took.
    for (Duration waited = std::min(call_.services.runtime.now() - call_.arrived_at, kPatience - kMoment);;
         waited = 0s) {
      if (!stream_) co_await wait_for_room();
      std::optional<format::Records> records = co_await stream_->next();
      // A token's expiry changes no epoch, so no partition would have the terms met again.
      call_.login.check(*call_.services.catalog.state(), call_.services.runtime.wall_time());
      if (!records) co_return co_await upload_.drain();
      reply_due_ = call_.services.runtime.now() + kReplyTime - waited;
      unsaved_.expect(*records);
      for (const format::InvalidRecord& invalid : records->invalid) {
        if (causes_.size() < kCausesMax)
          causes_.emplace(unsaved_.row_of(invalid.row), invalid.cause.message());
      }
      // After one wait in vain the rest is only counted, so that the reply is not long in coming.
      const bool gave_up = is_unknown_ || upload_.tally()[Outcome::kUnacknowledged] > 0 || unsaved_.full();
      co_await upload_.add(std::move(*records), gave_up ? 0s : kPatience - waited);
    }
  }

  // A refusal that rests on the catalog stands only if the catalog confirms it.
  Task<Error> confirmed(Error error) const {
    // The column that lacks a value may have been dropped. Usually it has not, so that needs no majority.
    if (error.is(query::code::kNotNullViolation) && co_await call_.services.catalog.sync()) {
      const partition::TablePtr now = catalog::find(call_.services.catalog.state()->tables, table_->id);
      if (now && count_dropped(now->schema) > count_dropped(table_->schema))
        co_return feed::columns_changed(*now);
    }
    const bool may_lack_zone = error.is(format::kInvalidDatetime) && !table_->options.zone;
    if (!error.is(feed::kUnknownField) && !error.is(sqlstate::kUndefinedTable) && !may_lack_zone)
      co_return error;
    if (const Result<> synced = co_await call_.services.catalog.sync(); !synced) co_return synced.error();
    const partition::TablePtr now = catalog::find(call_.services.catalog.state()->tables, table_->name);
    if (!now || (now->id == table_->id && now->epoch == table_->epoch)) co_return error;
    co_return feed::columns_changed(*now);
  }

  // The rows and the progress share one deadline, though progress always gets a moment.
  Task<> finish(feed::Progress progress) {
    Runtime& runtime = call_.services.runtime;
    Signal ended(runtime);
    Running finishing(upload_.finish(progress), ended);
    if (!finishing.done()) co_await ended.wait_until(std::max(reply_due_, runtime.now() + kMoment));
    if (finishing.done()) co_return finishing.take();
    // The report goes on without us. Only a sender that stated its progress needs to know.
    if (progress.kind == feed::Progress::Kind::kFromRecords) co_return;
    throw Error(sqlstate::kUnavailable,
                "every row has its outcome, but the progress is not recorded yet; state it again");
  }

  // A 503 tells the sender to repeat only the rows that it lists, and unread rows cannot be listed.
  Task<> refuse_rest(Error error) {
    Response response = response_for(error, call_.request);
    if (response.status != 503) return reply(std::move(response), std::move(error));
    response.status = 429;
    return respond_with(call_.connection, std::move(error), std::move(response));
  }

  Task<> reply(Response response, std::optional<Error> error) {
    const std::string warning = co_await window::warning_of_frozen_windows(
        call_.services.feeds.router(), call_.services.catalog.state(), table_->id, upload_.earliest_change());
    BodyWriter body(call_.connection, std::move(response));
    Buffer& out = body.out();
    const feed::Tally tally = all_unacknowledged_ ? feed::Tally() : upload_.tally();
    out.append(
        fmt::format(R"({{"saved":{},"duplicate":{},)", tally[Outcome::kSaved], tally[Outcome::kDuplicate]));
    if (table_->options.version_column) {
      out.append(fmt::format(R"("corrected":{},"superseded":{},)", tally[Outcome::kCorrected],
                             tally[Outcome::kSuperseded]));
    }
    if (tally[Outcome::kErased] > 0) out.append(fmt::format(R"("erased":{},)", tally[Outcome::kErased]));
    out.append(R"("aside":[)");
    co_await unsaved_.write(body, false, [&](uint64_t row, Outcome outcome) {
      out.append(fmt::format(R"({{"row":{},"reason":"{}"}})", row, partition::name_of(outcome)));
    });
    out.append("]");
    if (body_accounted_for_) {
      out.append(R"(,"unacknowledged":[)");
      co_await unsaved_.write(body, true, [&](uint64_t row, Outcome) { format::print_integer(out, row); });
      out.append("]");
    }
    if (!causes_.empty() && !all_unacknowledged_) write_causes(out);
    if (!warning.empty()) out.append(",\"warning\":" + format::to_json_string(warning));
    if (error) out.append(",\"error\":" + to_json(*error));
    out.append("}\n");
    co_await body.finish();
  }

  void write_causes(Buffer& out) const {
    out.append(R"(,"causes":[)");
    for (std::string_view comma; const auto& [row, message] : causes_) {
      out.append(fmt::format(R"({}{{"row":{},"message":{}}})", std::exchange(comma, ","), row,
                             format::to_json_string(message)));
    }
    out.append("]");
  }

  const Call& call_;
  bool expects_aside_;
  bool body_accounted_for_ = false;  // Every row has an outcome, so the unacknowledged ones can be listed.
  bool all_unacknowledged_ = false;
  Instant reply_due_ = call_.arrived_at + kReplyTime;
  UnsavedRows unsaved_{call_.services.runtime};
  std::map<uint64_t, std::string> causes_;  // Of the first invalid rows.
  partition::TablePtr table_;
  std::optional<query::ColumnRoom> room_;
  std::unique_ptr<RecordStream> stream_;  // Once there is room for it.
  Upload upload_;
  bool is_unknown_ = false;  // Neither the clock nor a partition has heard of it, so it must write nothing.
};

}  // namespace

Task<> post_records(const Call& call, std::string table_name) {
  const Request& request = call.request;
  std::vector<std::string_view> known = {"feed", "progress", "resend", "on_error"};
  for (const format::InputOption& option : format::input_options()) known.push_back(option.name);
  request.allow_parameters(known);
  const partition::TablePtr table = co_await find_table(call, std::move(table_name));
  if (!syntax_of(request)) {
    co_return co_await respond_with(
        call.connection,
        Error(sqlstate::kUnsupported,
              "send application/x-ndjson, application/json, text/csv or {}, plain or with gzip or zstd",
              format::parquet::kMediaType),
        {.status = 415});
  }

  format::ReadOptions options = read_options_of(call, *table);
  const feed::Progress progress = progress_of(request, options.values);
  const bool resends = request.chooses("resend", "false", "true");
  if (resends) feed::check_resend(progress);
  // A request that waits for room must not keep a copy of the columns.
  RecordsCall records(call, table, std::exchange(options, {}),
                      resends ? feed::Purpose::kResend : feed::Purpose::kDeliver);
  co_await records.run(progress);
}

}  // namespace millrace::server::http
