#include "server/pg/portal_table.h"

#include "query/parse/errors.h"

namespace millrace::server::pg {
namespace {

constexpr size_t kPortalsMax = 10'000;

class PortalFetch final : public query::Execution {
 public:
  PortalFetch(query::Session& session, std::shared_ptr<Portal> portal, uint64_t wanted,
              std::function<void()> note_use)
      : session_(session), portal_(std::move(portal)), wanted_(wanted), note_use_(std::move(note_use)) {}

  Kind kind() const override { return Kind::kRows; }
  const Schema& columns() const override { return *portal_->prepared.columns; }
  std::string tag() const override { return fmt::format("FETCH {}", count_); }

  Task<> resume() override {
    note_use_();
    if (portal_->execution) co_await portal_->execution->resume();
  }

  Task<std::optional<Batch>> next() override {
    Portal& portal = *portal_;
    if (count_ == wanted_ || portal.ended) co_return std::nullopt;
    note_use_();
    if (count_ == 0) co_await resume();
    if (!portal.execution)
      portal.execution = co_await session_.execute(portal.prepared, std::move(portal.parameters));
    if (portal.unsent.rows == 0) portal.unsent = (co_await portal.execution->next()).value_or(Batch());
    portal.ended = portal.unsent.rows == 0;
    if (portal.ended) co_return std::nullopt;
    const Batch rows = portal.take(wanted_ - count_);
    count_ += rows.rows;
    co_return rows;
  }

 private:
  query::Session& session_;
  std::shared_ptr<Portal> portal_;
  uint64_t wanted_;
  std::function<void()> note_use_;
  uint64_t count_ = 0;
};

}  // namespace

void PortalTable::add(const std::string& name, Portal portal) {
  if (!name.empty()) {
    if (has(name) || session_.cursor_columns(name)) throw query::duplicate_cursor(name);
    size_t bytes = 0;
    for (const auto& [other, open] : portals_) bytes += open->bound_bytes;
    if (portals_.size() >= kPortalsMax || bytes > runtime_.memory().limit_bytes() / 10)
      throw Error(sqlstate::kLimitExceeded, "this session has too many portals; close some");
  }
  portal.number = session_.number_portal();
  portals_[name] = std::make_shared<Portal>(std::move(portal));
}

std::shared_ptr<Portal> PortalTable::at(const std::string& name) const {
  if (!has(name)) throw Error(query::code::kUndefinedCursor, "portal \"{}\" does not exist", name);
  return portals_.at(name);
}

void PortalTable::end_fetches(bool has_failed) {
  for (const std::string& name : std::exchange(fetched_, {})) {
    if (has_failed) close(name);
  }
}

std::unique_ptr<query::Execution> PortalTable::fetch(const std::string& name, uint64_t rows) {
  const std::shared_ptr<Portal> portal = at(name);
  query::refuse_if(!portal->prepared.statement.is_select(),
                   "FETCH or MOVE on a portal that is not a SELECT's");
  return std::make_unique<PortalFetch>(session_, portal, rows, [this, name] { fetched_.insert(name); });
}

void PortalTable::close_since(uint64_t number) {
  std::erase_if(portals_, [&](const auto& named) { return named.second->number >= number; });
}

}  // namespace millrace::server::pg
