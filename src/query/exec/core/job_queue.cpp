#include "query/exec/core/job_queue.h"

namespace millrace::query {
namespace {

// A job is charged this when it starts, so that one user does not get all the places that are free at once.
constexpr Duration kDeposit = 200us;
// A query that has had much time lets its user's others do this much work ahead of each of its jobs, at most.
constexpr Duration kYieldMax = 250ms;
constexpr int kYieldShare = 8;

}  // namespace

class JobQueue::Ticket final : public Turn {
 public:
  Ticket(JobQueue& queue, User& user, Duration taken)
      : admitted(queue.runtime_),
        queue_(queue),
        user_(user),
        place_(user.line.emplace(user.used + std::min(taken / kYieldShare, kYieldMax), this)) {
    ++user_.tickets;
    ++queue_.waiting_;
  }
  Ticket(const Ticket&) = delete;

  ~Ticket() override {
    number_ ? void(queue_.running_.erase(*number_)) : leave_line();
    --user_.tickets;
    queue_.admit_soon();
  }

  void start() {
    leave_line();
    number_ = queue_.started_++;
    queue_.running_.emplace(*number_, queue_.runtime_.now());
    user_.used += kDeposit;
    admitted.set();
  }

  void charge(Duration time) override { user_.used += std::max(time - kDeposit, Duration()); }

  const Future<> admitted;

 private:
  void leave_line() {
    user_.line.erase(place_);
    --queue_.waiting_;
  }

  JobQueue& queue_;
  User& user_;
  std::multimap<Duration, Ticket*>::iterator place_;
  std::optional<uint64_t> number_;
};

Task<std::unique_ptr<JobQueue::Turn>> JobQueue::enter(std::string user, Duration taken) {
  User& entering = users_[std::move(user)];
  if (entering.tickets == 0) entering.used = std::max(entering.used, clock_);
  auto ticket = std::make_unique<Ticket>(*this, entering, taken);
  admit();
  co_await ticket->admitted;
  co_return ticket;
}

// Not at once, so that a query whose job has just ended can ask for its next before the place is given away.
void JobQueue::admit_soon() {
  if (waiting_ == 0 || std::exchange(*is_admitting_, true)) return;
  runtime_.post([this, flag = std::weak_ptr(is_admitting_)] {
    if (flag.expired()) return;
    *is_admitting_ = false;
    admit();
  });
}

void JobQueue::admit() {
  std::erase_if(users_, [](const auto& entry) { return entry.second.tickets == 0; });
  const Instant now = runtime_.now();
  while (!running_.empty() && running_.begin()->second + turn_max_ <= now) running_.erase(running_.begin());
  while (true) {
    User* next = nullptr;
    for (auto& [name, user] : users_) {
      if (!user.line.empty() && (next == nullptr || user.used < next->used)) next = &user;
    }
    if (next == nullptr) return;
    if (running_.size() >= places_) break;
    clock_ = std::max(clock_, next->used);
    next->line.begin()->second->start();
  }
  if (lapse_) return;
  lapse_ = runtime_.after(running_.begin()->second + turn_max_ - now, [this] {
    const Timer fired = std::exchange(lapse_, nullptr);
    admit();
  });
}

}  // namespace millrace::query
