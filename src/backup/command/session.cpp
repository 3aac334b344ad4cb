#include "backup/command/commands.h"

namespace millrace::backup {
namespace {

constexpr Duration kPatience = 30s;
constexpr Duration kRetryPause = 200ms;

}  // namespace

Task<catalog::State> Session::state() const {
  catalog::State state = or_throw(co_await catalog::fetch_state(rpc, seeds, 10s, {.whole = true}));
  check_layout(state.layout);
  co_return state;
}

Task<> Session::change(catalog::Administer request, IsMade is_made) const {
  const Instant deadline = runtime().now() + kPatience;
  for (bool is_in_doubt = false;; co_await sleep(runtime(), kRetryPause)) {
    std::optional<Error> failure;
    try {
      co_return co_await catalog::administer(rpc, seeds, request);
    } catch (const Error& error) {
      failure = error;
    }
    const bool is_unanswered = failure->is(sqlstate::kUnavailable);
    is_in_doubt |= is_unanswered;
    if (is_in_doubt && is_made(co_await state())) co_return;
    if (!is_unanswered || runtime().now() >= deadline) throw Error(*failure);
  }
}

Task<> Session::drop(std::string table, partition::TableId id) const {
  return change(
      {catalog::DropTable{.name = std::move(table), .cascade = true, .id = id}},
      [id](const catalog::State& state) { return id < state.next_id && !catalog::find(state.tables, id); });
}

}  // namespace millrace::backup
