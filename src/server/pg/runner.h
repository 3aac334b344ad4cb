// Carries a running statement's rows over the wire, in either direction.
#pragma once

#include "query/service.h"
#include "query/session.h"
#include "server/pg/row_encoder.h"
#include "server/pg/wire.h"
#include "server/running.h"

namespace millrace::server::pg {

// A statement with its parameters, and how far it has run.
struct Portal {
  // Takes at most so many of the unsent rows, which count as sent.
  Batch take(size_t rows_max);

  query::Prepared prepared;
  std::vector<Column> parameters;
  size_t bound_bytes = 0;  // What those two take.
  query::SessionMemory::Held memory;
  query::SessionMemory::Held memory_of_rows;  // If it is read in steps.
  Formats formats;
  std::unique_ptr<query::Execution> execution;
  Batch unsent;
  uint64_t rows_sent = 0;
  bool ended = false;
  bool has_run = false;
  bool reads_cursor = false;  // Its statement is a FETCH that stands for an Execute.
  uint64_t number = 0;
};

class Runner {
 public:
  Runner(Runtime& runtime, Wire& wire, query::Session& session, const query::Service& queries)
      : runtime_(runtime), queries_(queries), wire_(wire), session_(session), wake_(runtime) {}

  // Runs a portal that has its execution to the end, or until it has sent `rows_max` rows if that is not
  // zero.
  Task<> run(Portal& portal, size_t rows_max);

  // Awaits a call into the session. If that takes a while, the client gets what is ready meanwhile, as a
  // subscriber must. Throws if the statement is cancelled before it commits, or the client hangs up.
  template <class T>
  Task<T> guarded(Task<T> task) {
    throw_if_cancelled();
    const uint64_t commits = session_.commits();
    Running running(std::move(task), wake_);
    while (!running.done()) {
      const bool woken = co_await wake_.wait_for(wire_.out().empty() ? 1s : kHoldTime);
      if (running.done()) break;
      if (session_.commits() == commits) throw_if_cancelled();
      if (woken) continue;
      if (wire_.out().empty() && wire_.socket().hung_up()) throw Disconnected();
      co_await wire_.flush();
    }
    co_return running.take();
  }

  // Ends the statements so far, for which it is too late to cancel.
  Task<> commit_group() {
    const bool was_cancelled = std::exchange(cancelled_, false);
    co_await guarded(session_.commit_group());
    cancelled_ |= was_cancelled;
  }

  void cancel();
  // A request to cancel is for the statement that was running when it came.
  void forget_cancel() { cancelled_ = false; }

  void send_warnings();
  format::Options format_options();

 private:
  static constexpr Duration kHoldTime = 5ms;

  void throw_if_cancelled() const;
  Task<> send_rows(Portal& portal, size_t rows_max);
  Task<> send_parquet(query::Execution& copy);
  Task<> send_copy_data(std::string_view bytes);
  Task<> receive_rows(query::Execution& copy);
  Task<Bytes> gather_copy_data(size_t wanted_bytes, bool& done);

  Runtime& runtime_;
  const query::Service& queries_;
  Wire& wire_;
  query::Session& session_;
  Signal wake_;
  bool cancelled_ = false;
};

}  // namespace millrace::server::pg
