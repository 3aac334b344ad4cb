// millrace feed

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include "catalog/replication/client.h"
#include "catalog/replication/remote_table.h"
#include "cli/client.h"
#include "cli/command.h"
#include "cli/load_feed.h"
#include "cli/tell.h"
#include "cli/temporary_file.h"
#include "server/record_stream.h"
#include "server/upload.h"
#include "window/export/frozen_windows.h"

namespace millrace::cli {
namespace {

using feed::Outcome;

const std::map<std::string, format::Syntax> kSyntaxes = {{"auto", format::Syntax::kDetect},
                                                         {"csv", format::Syntax::kCsv},
                                                         {"ndjson", format::Syntax::kNdjson},
                                                         {"json", format::Syntax::kJson},
                                                         {"parquet", format::Syntax::kParquet}};

struct Options {
  std::string table;
  std::vector<std::string> files;
  std::string name;
  std::string format = "auto";
  format::Options values;
  format::Conventions conventions{.spelling = format::Conventions::Spelling::kFlag};
  std::string on_error = "error";
  bool hold = false;
  bool keep_open = false;
  bool resend = false;
  ClientOptions client;
};

// A file, or standard input for "-". Reading blocks, so it happens on a worker.
class Input {
 public:
  explicit Input(const std::string& path)
      : name_(path == "-" ? "standard input" : path),
        descriptor_(path == "-" ? ::dup(STDIN_FILENO) : ::open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
    if (descriptor_ < 0) throw Error(sqlstate::kIo, "cannot open {}: {}", name_, std::strerror(errno));
  }
  Input(const Input&) = delete;
  ~Input() { ::close(descriptor_); }

  const std::string& name() const { return name_; }

  // Empty at the end, and nothing if the writer of a pipe has been quiet for a while.
  std::optional<Bytes> read(size_t bytes_max) const {
    constexpr int kQuietMillis = 100;
    Buffer data;
    pollfd readable{.fd = descriptor_, .events = POLLIN};
    if (::poll(&readable, 1, kQuietMillis) <= 0) return std::nullopt;
    char* const room = data.extend(bytes_max);
    size_t size = 0;
    const auto deadline = std::chrono::steady_clock::now() + server::kGatherTime;
    do {
      const ssize_t got = ::read(descriptor_, room + size, bytes_max - size);
      if (got < 0) throw Error(sqlstate::kIo, "{}", std::strerror(errno));
      if (got == 0) break;
      size += got;
    } while (size < bytes_max && std::chrono::steady_clock::now() < deadline && ::poll(&readable, 1, 5) > 0);
    return data.share().slice(0, size);
  }

  // Null for a pipe. Call it before the first read, and keep this for as long as the result.
  format::ReadAgain read_again() const {
    const off_t start = ::lseek(descriptor_, 0, SEEK_CUR);
    if (start < 0) return nullptr;
    return [descriptor = descriptor_, start](uint64_t offset, size_t size) {
      return read_at(descriptor, start + offset, size);
    };
  }

  // What is left of a file. Call it before the first read too.
  std::optional<uint64_t> size() const {
    struct stat status{};
    if (::fstat(descriptor_, &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
    return std::max<off_t>(status.st_size - ::lseek(descriptor_, 0, SEEK_CUR), 0);
  }

 private:
  std::string name_;
  int descriptor_;
};

// Nothing for a pipe or a terminal.
std::optional<uint64_t> size_of(const std::string& path) {
  struct stat status{};
  if ((path == "-" ? ::fstat(STDIN_FILENO, &status) : ::stat(path.c_str(), &status)) != 0) {
    throw Error(sqlstate::kIo, "cannot open {}: {}", path, std::strerror(errno));
  }
  if (S_ISDIR(status.st_mode)) throw Error(sqlstate::kIo, "{} is a directory", path);
  return S_ISREG(status.st_mode) ? std::optional<uint64_t>(status.st_size) : std::nullopt;
}

// As a shell gives for <(xzcat FILE).
bool is_descriptor(const std::string& path) {
  return path.starts_with("/dev/fd/") || path.starts_with("/proc/self/fd/");
}

bool is_live(const Options& options) {
  return options.files.size() == 1 && !options.hold && !is_descriptor(options.files[0]) &&
         !size_of(options.files[0]);
}

class Feeder {
 public:
  Feeder(const Options& options, Client& client) : options_(options), client_(client) {
    for (const std::string& file : options.files) {
      const std::optional<uint64_t> size = size_of(file);
      total_bytes_ = size && total_bytes_ ? std::optional(*total_bytes_ + *size) : std::nullopt;
    }
  }

  // Returns the exit status.
  Task<int> run() {
    if (is_live_ && options_.conventions.repeated_hour == format::HourPass::kInOrder) {
      throw Error(sqlstate::kInvalidParameter,
                  "--repeated-hour in_order needs a whole file, since a live pipe's rows would wait for two "
                  "hours; to read the pipe as a file, add --hold");
    }
    co_await table_.open(options_.table);
    read_under_ = generations_.emplace_back(table_.definition());
    feed_.emplace(feeds_, read_under_,
                  LoadFeed::Options{options_.name, is_live_, options_.keep_open, options_.resend});
    client_.runtime.on_interrupt([this] { interruption_.spawn(exit_interrupted()); });
    if (::isatty(STDERR_FILENO) != 0) background_.spawn(show_progress());

    const std::optional<Error> error = co_await server::failure_of(send_all());
    const bool all_answered = !upload_ || !co_await server::failure_of(upload_->drain());
    co_await stop_if_interrupted();
    background_.cancel();
    print_summary();
    if (error) {
      if (error->is(sqlstate::kUndefinedTable)) throw Error(*error);
      co_await server::failure_of(feed_->stop(all_answered && tally_.stored() == 0));
      throw Error(error->code(), "{}{}", error->message(), feed_->how_to_release(table_.definition()->name));
    }
    co_await feed_->finish();
    co_return tally_.set_aside() > 0 && options_.on_error != "aside" ? 1 : 0;
  }

 private:
  // A stream's requests end this often, so that its progress moves.
  static constexpr Duration kRequestTime = 500ms;
  // The user is told when a live pipe has kept its rows waiting for so long.
  static constexpr Duration kChecksumNotice = 3s;
  static constexpr Duration kWaitToClose = 3s;  // After an interrupt.
  static constexpr uint64_t kCausesMax = 10;

  // Rows may be in flight, and the cluster may be what the user got tired of waiting for.
  Task<> exit_interrupted() {
    const auto exit = [this] {
      constexpr int kInterrupted = 130;
      print_summary();
      tell(stderr, "millrace: interrupted{}\n", feed_->how_to_release(table_.definition()->name));
      std::_Exit(kInterrupted);
    };
    const Timer patience = client_.runtime.after(kWaitToClose, exit);
    co_await server::failure_of(feed_->interrupt());
    exit();
  }

  // A request that began after an interrupt would open the feed again.
  Task<> stop_if_interrupted() const {
    while (interruption_.size() > 0) co_await sleep(client_.runtime, kWaitToClose);
  }

  Task<> send_all() {
    co_await feed_->open();
    for (const std::string& file : options_.files) {
      // A named pipe opens only once it has a writer, and the lease must be kept meanwhile.
      const auto open = [file] { return std::make_shared<const Input>(file); };
      const auto input = co_await offload(client_.runtime, Priority::kIntake, open);
      if (const auto error = co_await server::failure_of(send(input, is_live_))) {
        throw Error(error->code(), "{}: {}", input->name(), error->message());
      }
    }
    co_await end_request();
  }

  format::ReadOptions read_options(const partition::TableDef& table) const {
    return server::read_options_for(table, options_.values, options_.conventions);
  }

  Task<> send(std::shared_ptr<const Input> input, bool endless) {
    format::ReadOptions reading = read_options(*read_under_);
    // A Parquet file that is empty, or whose start is damaged, would be taken for CSV.
    const bool is_named_parquet = options_.format == "auto" && input->name().ends_with(".parquet");
    reading.syntax = kSyntaxes.at(is_named_parquet ? "parquet" : options_.format);
    reading.keep_invalid = options_.on_error == "aside";
    reading.read_again = input->read_again();
    const std::optional<uint64_t> size = reading.input_bytes = input->size();
    const uint64_t read_before = read_bytes_;
    reading.may_be_cut = !reading.read_again;
    reading.may_gain_columns = endless;
    reading.make_spool_file = [] { return std::make_unique<TemporaryFile>(); };
    server::RecordStream stream(client_.runtime, std::move(reading),
                                [&](size_t bytes) { return read(input, bytes, endless, stream); });
    stream.on_new_field([&] { return look_up_columns(stream); });
    bool has_begun = false;
    while (std::optional<format::Records> records = co_await stream.next()) {
      if (size && records->rows_in_input > 0)
        read_bytes_ =
            read_before + static_cast<uint64_t>(Int128{*size} * (records->first_row - 1 + records->size()) /
                                                records->rows_in_input);
      for (const format::InvalidRecord& invalid : records->invalid) {
        if (++causes_ <= kCausesMax)
          tell(stderr, "{}{}: {}\n", erase_line(), input->name(), invalid.cause.message());
      }
      if (records->batch.rows > 0 && !std::exchange(has_begun, true)) {
        co_await stop_if_interrupted();
        co_await feed_->begin_input(records->batch);
      }
      if (read_under_ != generations_[records->generation]) {
        co_await end_request();
        read_under_ = generations_[records->generation];
      }
      if (!upload_) co_await begin_request();
      co_await upload_->add(std::move(*records), feed::Request::kForever);
    }
  }

  Task<> look_up_columns(server::RecordStream& stream) {
    co_await table_.refresh_from_replicas();
    take_new_columns(stream);
  }

  void take_new_columns(server::RecordStream& stream) {
    const partition::TableDef& before = *generations_.back();
    const partition::TableDef& now = *table_.definition();
    if (now.schema == before.schema && now.options.open_column == before.options.open_column) return;
    const auto next = std::make_shared<partition::TableDef>(now);
    if (now.options.zone != before.options.zone || now.name != before.name) {
      // One input has one zone and one table, so its sender must go on noticing that either has changed.
      next->name = before.name;
      next->options.zone = before.options.zone;
      next->epoch = before.epoch;
    }
    generations_.push_back(next);
    stream.set_columns(read_options(*next));
  }

  Task<Bytes> read(std::shared_ptr<const Input> input, size_t bytes, bool endless,
                   server::RecordStream& stream) {
    if (!stream.awaits_checksum()) awaited_checksum_ = {};
    while (true) {
      if (endless && client_.runtime.now() - request_began_ >= kRequestTime) co_await end_request();
      if (stream.holds_records() && !upload_)
        co_await begin_request();  // Or the feed would be taken for silent.
      if (awaited_checksum_ >= kChecksumNotice && !std::exchange(has_told_of_checksum_, true)) {
        tell(stderr,
             "{}{}: rows are not saved until the checksum of their compression has come; for a live stream, "
             "end a gzip member or zstd frame every second or so, or do not compress it\n",
             erase_line(), input->name());
      }
      const auto read_input = [input, bytes] { return input->read(bytes); };
      const Instant began = client_.runtime.now();
      const std::optional<Bytes> data = co_await offload(client_.runtime, Priority::kIntake, read_input);
      if (endless && stream.awaits_checksum()) awaited_checksum_ += client_.runtime.now() - began;
      if (data) {
        read_bytes_ += data->size();
        if (endless) take_new_columns(stream);
        co_return *data;
      }
    }
  }

  Task<> begin_request() {
    co_await stop_if_interrupted();
    request_began_ = client_.runtime.now();
    feed::Terms terms = server::terms_for(read_options(*read_under_));
    terms.is_of_client = true;
    terms.cannot_read_again = is_live_;
    upload_.emplace(client_.runtime,
                    feeds_.begin(read_under_, feed_->name(), std::move(terms),
                                 options_.resend ? feed::Purpose::kResend : feed::Purpose::kDeliver),
                    [this](std::span<const Outcome> outcomes) { tally_.add(outcomes); });
  }

  Task<> end_request() {
    if (!upload_) co_return;
    co_await upload_->finish({});
    const Timestamp earliest = upload_->earliest_change();
    upload_.reset();
    if (earliest == kEndOfTime) co_return;
    const std::string warning = co_await warning_of_frozen_windows(earliest);
    if (!warning.empty() && std::exchange(last_warning_, warning) != warning)
      tell(stderr, "{}warning: {}\n", erase_line(), warning);
  }

  Task<std::string> warning_of_frozen_windows(Timestamp since) {
    const window::WarnOfFrozenWindows request{read_under_->id, since};
    for (const Address& node : client_.seeds) {
      if (Result<std::string> warning = co_await client_.rpc.call(node, request, 1min))
        co_return std::move(*warning);
    }
    co_return "no node could tell whether the change reaches back to saved windows whose records have "
              "expired";
  }

  uint64_t handled() const { return tally_.accepted() + tally_.set_aside(); }
  double seconds() const { return std::chrono::duration<double>(client_.runtime.now() - began_).count(); }
  static std::string_view erase_line() { return ::isatty(STDERR_FILENO) != 0 ? "\r\033[K" : ""; }

  Task<> show_progress() {
    constexpr uint64_t kBarWidth = 30;
    while (true) {
      co_await sleep(client_.runtime, 200ms);
      std::string bar;
      if (const uint64_t total = total_bytes_.value_or(0); total > 0) {
        const uint64_t done = std::min(read_bytes_, total);
        bar = fmt::format("[{:<{}}] {:3}%  ", std::string(done * kBarWidth / total, '#'), kBarWidth,
                          done * 100 / total);
      }
      tell(stderr, "{}{}{} records, {:.0f} a second", erase_line(), bar, handled(), handled() / seconds());
    }
  }

  void print_summary() const {
    tell(stderr, "{}", erase_line());
    std::string rarer;
    for (const Outcome outcome : {Outcome::kCorrected, Outcome::kSuperseded, Outcome::kErased}) {
      if (tally_[outcome] > 0) rarer += fmt::format("{} {}, ", tally_[outcome], name_of(outcome));
    }
    tell(stdout, "{} saved, {} duplicate, {}{} set aside, in {:.1f} s\n", tally_[Outcome::kSaved],
         tally_[Outcome::kDuplicate], rarer, tally_.set_aside(), seconds());
    std::ignore = std::fflush(stdout);
    if (tally_.set_aside() == 0) return;
    tell(stderr, "{}; see {}_aside{}\n", tally_.describe_aside(), options_.table, tally_.advice_on_late());
  }

  const Options& options_;
  Client& client_;
  bool is_live_ = is_live(options_);
  catalog::RemoteTable table_{client_.rpc, client_.seeds};
  std::vector<partition::TablePtr> generations_;  // As in format::Records.
  partition::TablePtr read_under_;                // That of the records which are being sent.
  feed::Client feeds_{table_.router()};
  std::optional<LoadFeed> feed_;
  std::optional<server::Upload> upload_;
  Instant began_ = client_.runtime.now();
  Instant request_began_;
  Duration awaited_checksum_{};
  bool has_told_of_checksum_ = false;
  std::optional<uint64_t> total_bytes_ = 0;
  uint64_t read_bytes_ = 0;
  uint64_t causes_ = 0;
  feed::Tally tally_;
  std::string last_warning_;
  TaskScope background_;
  TaskScope interruption_;
};

int run_feed(Options options) {
  if (options.files.empty()) options.files = {"-"};
  Client client(options.client);
  Feeder feeder(options, client);
  return client.runtime.run(feeder.run());
}

void add_input_options(CLI::App& app, const std::shared_ptr<Options>& options) {
  for (const format::InputOption& input : format::input_options()) {
    const auto set = [options, &input](const std::vector<std::string>& values) {
      try {
        for (const std::string& value : values) input.set(value, options->values, options->conventions);
      } catch (const Error& error) {
        throw CLI::ValidationError(format::flag_for(input.name), error.message());
      }
    };
    app.add_option_function<std::vector<std::string>>(format::flag_for(input.name), set,
                                                      std::string(input.help))
        ->option_text(std::string(input.value))
        ->group("How the input is written")
        ->expected(1)
        ->allow_extra_args(false)
        ->multi_option_policy(input.repeats ? CLI::MultiOptionPolicy::TakeAll
                                            : CLI::MultiOptionPolicy::Throw);
  }
}

const Command kCommand(
    "feed", "Send CSV, JSON or Parquet from files or standard input to a table",
    [](CLI::App& app) -> Command::Action {
      const auto options = std::make_shared<Options>();
      app.add_option("table", options->table, "The stream table")->required();
      app.add_option(
          "files", options->files,
          "CSV with a header, NDJSON, JSON or Parquet; plain, gzip or zstd. None, or -, for standard input");
      app.add_option("--name", options->name, "The feed's name. By default the load has a feed of its own");
      app.add_option("--format", options->format, "For input that is not what it starts like")
          ->check(CLI::IsMember(kSyntaxes))
          ->capture_default_str();
      app.add_option("--on-error", options->on_error,
                     "With aside, invalid rows are set aside too, and that is no failure")
          ->check(CLI::IsMember({"error", "aside"}))
          ->capture_default_str();
      app.add_flag("--hold", options->hold,
                   "Hold progress until a pipe ends, as for a file that is not in time order");
      app.add_flag(
             "--keep-open", options->keep_open,
             "Leave the feed open, so that the watermark waits for its next load. A live pipe always does")
          ->needs("--name");
      app.add_flag("--resend", options->resend,
                   "For records that were sent before: open no feed, so that the watermark does not wait")
          ->excludes("--hold", "--keep-open");
      add_input_options(app, options);
      app.footer(
          "Progress is held until the last file is in, so files may be in any order. Sending a record again "
          "is safe.\n"
          "Exits with 1 if a row is invalid or was set aside.\n\nExamples:\n"
          "  millrace feed readings monday.csv tuesday.csv.gz\n"
          "  millrace feed readings export.csv --zone Europe/Berlin --date-order dmy --decimal comma\n"
          "  tail -F readings.ndjson | millrace feed readings --name north");
      options->client.add_to(app);
      return [options] { return run_feed(*options); };
    });

}  // namespace
}  // namespace millrace::cli
