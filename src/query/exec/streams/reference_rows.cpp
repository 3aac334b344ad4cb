#include "query/exec/streams/reference_rows.h"

#include "column/dropped.h"
#include "expr/rewrite.h"
#include "query/engine.h"
#include "query/exec/streams/sources.h"
#include "query/exec/streams/subscription_source.h"
#include "query/optimize/optimize.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

constexpr Duration kRetryPause = 500ms;

template <class Test>
bool has_source(Plan plan, Test test) {
  bool found = false;
  for_each_source(plan, [&](const Plan& each) { found |= test(each.source); });
  return found;
}

bool is_reference_table(const Source& source) {
  return std::holds_alternative<Opaque>(source) && std::get<Opaque>(source).reference_table;
}

bool has_records(const Source& source) {
  return std::holds_alternative<TableScan>(source) || std::holds_alternative<ViewScan>(source);
}

class InletStream : public Stream {
 public:
  explicit InletStream(std::function<Task<std::optional<Batch>>()> next) : next_(std::move(next)) {}

  Task<std::optional<Batch>> next() override { return next_(); }

 private:
  std::function<Task<std::optional<Batch>>()> next_;
};

// A window's last row has the cursor.
bool ends_window(const Batch& rows) {
  return !rows.columns[cursor_place(rows.columns.size())].is_null(rows.rows - 1);
}

// The catalog as it was when a subscription's present window arrived.
using Moment = std::shared_ptr<const catalog::State>;

// Passes a subscription's rows on, and keeps their moment. A window may be many batches.
class MomentStream : public Stream {
 public:
  MomentStream(Run& run, std::unique_ptr<Stream> input, std::shared_ptr<Moment> moment)
      : run_(run), input_(std::move(input)), moment_(std::move(moment)) {}

  Task<std::optional<Batch>> next() override {
    std::optional<Batch> rows = co_await input_->next();
    if (!rows) co_return rows;
    if (!is_within_window_) {
      // Old rows would make wrong results, so a window waits for the catalog as it would for a partition.
      while (!co_await run_.engine.confirm_catalog()) co_await sleep(run_.engine.runtime(), kRetryPause);
      *moment_ = co_await run_.catalog();
    }
    co_await run_.rights->check();
    is_within_window_ = !ends_window(*rows);
    co_return rows;
  }

 private:
  Run& run_;
  std::unique_ptr<Stream> input_;
  std::shared_ptr<Moment> moment_;
  bool is_within_window_ = false;
};

// Where a subscription's cursor is, before and after some steps. Each column of a list has it.
struct CursorPlaces {
  std::vector<uint32_t> before;
  std::vector<uint32_t> after;  // Empty if the steps cannot lose, repeat or move it.
};

// Runs `steps`, whose operators keep nothing from one row to the next, over an endless input. They are
// started anew whenever a reference table that they read has changed.
//
// It gives them a batch at a time, and sees when they have made all that they make of it. So it can put a
// message's cursor on the last of those rows, and on no other. Given the `subscription` that the input is, it
// also gives a notice for a message that needs one, if they have kept none of its rows.
class FollowingStream : public Stream {
 public:
  FollowingStream(Run& run, Plan input, Plan steps, std::shared_ptr<const Moment> moment,
                  CursorPlaces cursors, std::optional<SubscriptionSource> subscription)
      : run_(run),
        input_(open_plan(run, std::move(input))),
        steps_(std::move(steps)),
        moment_(std::move(moment)),
        cursors_(std::move(cursors)),
        subscription_(std::move(subscription)),
        moved_(run.engine.runtime()) {
    steps_.source =
        Opaque{"", [this](Run&) { return std::make_unique<InletStream>([this] { return feed(); }); }};
  }

  Task<std::optional<Batch>> next() override {
    if (!std::exchange(has_begun_, true)) tasks_.spawn(run_steps());
    is_wanted_ = true;
    moved_.notify();
    while (!ready_ && !has_ended_) co_await moved_.wait();
    if (failure_) std::rethrow_exception(failure_);
    co_return std::exchange(ready_, std::nullopt);
  }

 private:
  // It is a task of its own, since rows must go out while the steps wait for their next input.
  Task<> run_steps() {
    try {
      co_await take_input();
      while (waiting_) {
        is_outdated_ = false;
        const std::unique_ptr<Stream> output = open_plan(run_, steps_);
        while (std::optional<Batch> rows = co_await output->next()) co_await keep(std::move(*rows));
        if (is_outdated_) continue;
        // They have found that no row can match, as in a join with an empty table.
        waiting_.reset();
        co_await move_on();
      }
    } catch (...) {
      failure_ = std::current_exception();
    }
    has_ended_ = true;
    moved_.notify();
  }

  Task<std::optional<Batch>> feed() {
    if (!waiting_ && !is_outdated_) is_outdated_ = co_await move_on() || !waiting_;
    co_return is_outdated_ ? std::nullopt : std::exchange(waiting_, std::nullopt);
  }

  // Returns once the rows have been taken, and more are wanted.
  Task<> give(Batch rows) {
    ready_ = std::move(rows);
    is_wanted_ = false;
    moved_.notify();
    while (!is_wanted_) co_await moved_.wait();
  }

  // The last row so far waits to see if it gets the cursor.
  Task<> keep(Batch rows) {
    if (rows.rows == 0) co_return;
    has_kept_rows_ = true;
    if (cursors_.after.empty()) co_return co_await give(std::move(rows));
    for (const uint32_t place : cursors_.after)
      rows.columns[place] = Column::all_null(expr::kText, rows.rows);
    co_await give_held();
    held_ = rows.slice(rows.rows - 1, rows.rows);
    if (rows.rows > 1) co_await give(rows.slice(0, rows.rows - 1));
  }

  Task<> give_held() {
    if (held_) co_await give(*std::exchange(held_, std::nullopt));
  }

  // For when the steps are done with the last batch. Returns whether they have changed since.
  Task<bool> move_on() {
    if (!cursors_.before.empty() && !last_row_.columns[cursors_.before.front()].is_null(0)) {
      for (size_t i = 0; held_ && i < cursors_.after.size(); ++i)
        held_->columns[cursors_.after[i]] = last_row_.columns[cursors_.before.front()];
      co_await give_held();
      if (subscription_ && needs_notice(std::exchange(has_kept_rows_, false))) {
        const std::unique_ptr<Stream> notice = open_plan(run_, subscription_->notice_for(last_row_, steps_));
        while (std::optional<Batch> row = co_await notice->next()) co_await give(std::move(*row));
      }
    }
    const bool changed = co_await take_input();
    if (!waiting_ || is_failure()) {
      co_await give_held();
      has_kept_rows_ = false;
    }
    co_return changed;
  }

  // For the message that has just ended. One is also due if the subscriber's last cursor is getting old.
  bool needs_notice(bool has_rows) {
    const Timestamp through = subscription_->through_of(last_row_);
    if (!given_through_) given_through_ = subscription_->resumed_from().value_or(through);
    const bool is_due = !has_rows && (subscription_->needs_notice(last_row_) ||
                                      subscription_->renews_cursor(*run_.engine.catalog.state(), last_row_,
                                                                   through - *given_through_));
    if (has_rows || is_due) given_through_ = through;
    return is_due;
  }

  // A large window can fail after some of its rows, which that takes back.
  bool is_failure() const {
    return subscription_ &&
           last_row_.columns[subscription_->place_of(MessageColumn::kStatus)].string(0) == "failed";
  }

  // Returns whether the steps have changed.
  Task<bool> take_input() {
    waiting_ = co_await input_->next();
    if (waiting_) last_row_ = waiting_->slice(waiting_->rows - 1, waiting_->rows);
    if (!waiting_ || std::exchange(state_, *moment_) == *moment_) co_return false;
    bool changed = false;
    size_t place = 0;
    for_each_source(steps_, [&](Plan& plan) {
      if (!is_reference_table(plan.source)) return;
      const catalog::ReferenceTable& table = *std::get<Opaque>(plan.source).reference_table;
      if (place == bound_tables_.size()) bound_tables_.emplace_back(table.id, table.name);
      const auto& [id, name] = bound_tables_[place++];
      changed |= renew_source(plan, id, name);
    });
    if (changed) run_.shared.clear();
    co_return changed;
  }

  // A table that is gone is looked up by name, since a transaction may reload it by dropping and creating it.
  // ReadRights judges the table that the same rule finds, so both go by the id and name that were bound.
  bool renew_source(Plan& plan, uint32_t id, const std::string& name) const {
    auto* source = std::get_if<Opaque>(&plan.source);
    auto table = catalog::find(state_->reference_tables, id);
    if (!table) table = catalog::find(state_->reference_tables, name);
    const Schema& columns = plan.source_columns;
    const auto same = [&](const Field& a, const Field& b) {
      return (table->id == source->reference_table->id || a.name == b.name) && a.type == b.type;
    };
    if (!table || !std::ranges::equal(table->columns | std::views::take(columns.size()), columns, same))
      throw Error(sqlstate::kUndefinedTable, "table \"{}\" has been dropped", name);
    if (table == source->reference_table) return false;
    for (size_t column = 0; column < columns.size(); ++column) {
      if (is_dropped(table->columns[column]) && !is_dropped(source->reference_table->columns[column]))
        throw lost_column(name);
    }
    *source = reference_rows(table, columns.size());
    return true;
  }

  Run& run_;
  std::unique_ptr<Stream> input_;
  Plan steps_;
  std::shared_ptr<const Moment> moment_;
  CursorPlaces cursors_;
  std::optional<SubscriptionSource> subscription_;
  std::shared_ptr<const catalog::State> state_;  // Which `steps_` reads.
  // The id and name of each reference table in `steps_`, as the query was bound.
  std::vector<std::pair<uint32_t, std::string>> bound_tables_;
  std::optional<Batch> waiting_;  // For the steps to take.
  Batch last_row_;                // Of the latest input.
  bool is_outdated_ = false;    // The running steps must end, and leave the waiting rows to their successors.
  bool has_kept_rows_ = false;  // Of the present message.
  std::optional<Batch> held_;
  std::optional<Timestamp> given_through_;  // Of the last cursor that the subscriber has had.

  // Between next() and run_steps().
  std::optional<Batch> ready_;
  bool has_begun_ = false;
  bool is_wanted_ = false;
  bool has_ended_ = false;
  std::exception_ptr failure_;
  Signal moved_;
  TaskScope tasks_;
};

// A plan that has no source yet, and takes what `input` gives.
Plan continuing(const Plan& input, std::vector<Plan::Scalar> scalars) {
  Schema columns;
  for (const Type type : input.types) columns.push_back({"", type});
  Plan next(Values(), std::move(columns));
  next.scalars = std::move(scalars);
  return next;
}

Plan followed(Plan input, Plan steps, std::shared_ptr<const Moment> moment, CursorPlaces cursors,
              std::optional<SubscriptionSource> subscription) {
  Plan others = steps;
  std::erase_if(others.ops, [](const Op& op) { return std::holds_alternative<Lookup>(op); });
  refuse_if(has_source(std::move(others), has_records),
            "joining subscribe() with a stream table or a materialized view");
  Plan output = continuing(steps, steps.scalars);
  output.source =
      Opaque{"", [input = std::move(input), steps = std::move(steps), moment = std::move(moment),
                  cursors = std::move(cursors), subscription = std::move(subscription)](Run& run) {
               return std::make_unique<FollowingStream>(run, input, steps, moment, cursors, subscription);
             }};
  return output;
}

// A right row is unmatched only once the left ones have ended, which they never do.
void forget_unmatched_right(Op& op) {
  auto* join = std::get_if<Join>(&op);
  if (join && join->keeps_unmatched_right())
    join->kind = join->kind == Join::Kind::kFull ? Join::Kind::kLeft : Join::Kind::kInner;
}

bool gathers(const Op& op) {
  return std::holds_alternative<Aggregate>(op) || std::holds_alternative<Sort>(op) ||
         std::holds_alternative<Window>(op);
}

// It keeps something from row to row, so it cannot be started anew.
bool remembers(const Op& op) {
  return std::holds_alternative<Distinct>(op) || std::holds_alternative<Limit>(op);
}

// How many of a subscription's operators run as each window arrives. Past a LIMIT there may be others, which
// need the end of their input or read records. From there on it is a query like any other.
size_t count_followed(const Plan& plan) {
  const bool scalars_have_records = std::ranges::any_of(
      plan.scalars, [](const Plan::Scalar& scalar) { return has_source(*scalar.plan, has_records); });
  bool ends = false;
  for (const Op& op : plan.ops) {
    ends |= std::holds_alternative<Limit>(op) && std::get<Limit>(op).ends();
    const auto* join = std::get_if<Join>(&op);
    const bool is_ordinary = join && (join->keeps_unmatched_right() || has_source(*join->right, has_records));
    if (ends && (scalars_have_records || is_ordinary || gathers(op))) return &op - plan.ops.data();
  }
  return plan.ops.size();
}

// Follows a subscription's cursor through the operators.
class CursorTrace {
 public:
  explicit CursorTrace(uint32_t place) : places_{place} {}

  const std::vector<uint32_t>& places() const { return places_; }

  // Whether the condition holds for the row that has the cursor, as `... OR cursor IS NOT NULL` does.
  bool asks_for_it(const Expr& term) const {
    if (term.is_call("or"))
      return std::ranges::any_of(term.args, [this](const Expr& arg) { return asks_for_it(arg); });
    return std::ranges::any_of(places_, [&](uint32_t place) {
      return term == expr::call("is not null", {expr::column(place, expr::kText)});
    });
  }

  // Whether the operator may drop, repeat or reorder the rows of a message, other than for such a condition.
  bool may_move_it(const Op& op) const {
    if (const auto* filter = std::get_if<Filter>(&op)) {
      return std::ranges::any_of(expr::conjuncts(filter->condition), [this](const Expr& term) {
        return !term.is_constant() && !asks_for_it(term);
      });
    }
    return !std::holds_alternative<Project>(op) && !remembers(op);
  }

  void pass(const Op& op) {
    const auto* join = std::get_if<Join>(&op);
    const bool keeps_its_row = (join && join->adds_mark()) || std::holds_alternative<Lookup>(op);
    refuse_if(is_hidden_ && may_move_it(op) && !keeps_its_row,
              "computing with the cursor of subscribe() before a join or a condition");
    const auto* project = std::get_if<Project>(&op);
    if (!project) return;
    std::vector<uint32_t> places;
    for (uint32_t place = 0; const Expr& value : project->values) {
      if (is_it(value)) places.push_back(place);
      if (!is_it(value)) expr::for_each_node(value, [this](const Expr& node) { is_hidden_ |= is_it(node); });
      ++place;
    }
    places_ = std::move(places);
  }

 private:
  bool is_it(const Expr& value) const {
    return value.is_column() && std::ranges::count(places_, value.index) > 0;
  }

  std::vector<uint32_t> places_;
  bool is_hidden_ = false;  // Within another value.
};

// Puts each condition that asks for the cursor behind those that it is joined with.
void split_conditions(Plan& plan, CursorTrace trace) {
  for (auto op = plan.ops.begin(); op != plan.ops.end() && !gathers(*op); ++op) {
    if (std::holds_alternative<Project>(*op)) trace.pass(*op);
    auto* filter = std::get_if<Filter>(&*op);
    if (!filter || !trace.may_move_it(*op)) continue;
    std::vector<Expr> others;
    std::vector<Expr> asking;
    for (Expr& term : expr::conjuncts(filter->condition))
      (trace.asks_for_it(term) ? asking : others).push_back(std::move(term));
    if (asking.empty()) continue;
    filter->condition = expr::conjunction(std::move(others));
    op = plan.ops.emplace(op + 1, Filter{expr::conjunction(std::move(asking)), filter->is_barrier});
  }
}

// How many of these operators run together. They end before one that remembers. They also end with the last
// that may move the cursor, so that what comes after it sees the cursor in its new place.
size_t count_together(std::span<const Op> ops, CursorTrace trace) {
  size_t count = 0;
  std::optional<size_t> moving;
  for (; count < ops.size() && !remembers(ops[count]); ++count) {
    if (trace.may_move_it(ops[count])) moving = count + 1;
    trace.pass(ops[count]);
  }
  return moving.value_or(count);
}

}  // namespace

Opaque reference_rows(std::shared_ptr<const catalog::ReferenceTable> table, size_t width) {
  Batch rows = table->rows;
  rows.columns.resize(width);
  return {.label = table->name, .open = [rows](Run&) { return open_rows(rows); }, .reference_table = table};
}

Error lost_column(std::string_view table) {
  return {sqlstate::kChangedMeanwhile, "a column of \"{}\" has been dropped; run the query again", table};
}

void follow_reference_tables(Plan& plan) {
  const auto* source = std::get_if<Opaque>(&plan.source);
  if (!source || !source->endless) return;
  for (Op& op : plan.ops) {
    if (auto* lookup = std::get_if<Lookup>(&op)) lookup->is_live = true;
  }
  std::optional<SubscriptionSource> subscription = *SubscriptionSource::of(plan);
  CursorTrace trace(subscription->place_of(MessageColumn::kCursor));
  const auto adds_rows = [](const Op& op) {
    return std::holds_alternative<Join>(op) || std::holds_alternative<Unnest>(op);
  };
  const bool splits_messages = expr::columns_used(subscription->message_filter)
                                   .contains(subscription->place_of(MessageColumn::kRemoved));
  if (std::ranges::none_of(plan.ops, adds_rows) && !has_source(plan, is_reference_table) &&
      !subscription->drops_rows && !splits_messages)
    return;
  split_conditions(plan, trace);
  prune_columns(plan);  // Each part is optimized alone, and cannot know what the next one needs.
  Plan done(plan.source, plan.source_columns);
  if (!subscription->request.filters.empty()) done.scalars = plan.scalars;
  if (!subscription->drops_rows) subscription.reset();
  const size_t count = count_followed(plan);
  if (count == 0) return;
  const auto moment = std::make_shared<Moment>();
  if (has_source(plan, is_reference_table)) {
    done.source = Opaque{"", [open = source->open, moment](Run& run) {
                           return std::make_unique<MomentStream>(run, open(run), moment);
                         }};
  }
  for (std::span<Op> rest(plan.ops.data(), count); !rest.empty();) {
    Plan steps = continuing(done, plan.scalars);
    CursorPlaces cursors{trace.places()};
    bool may_move = false;
    for (size_t left = count_together(rest, trace); left > 0; --left, rest = rest.subspan(1)) {
      may_move |= trace.may_move_it(rest.front());
      trace.pass(rest.front());
      forget_unmatched_right(rest.front());
      steps.add(std::move(rest.front()));
    }
    if (may_move) cursors.after = trace.places();
    done = followed(std::move(done), std::move(steps), moment, std::move(cursors),
                    std::exchange(subscription, std::nullopt));
    for (; !rest.empty() && remembers(rest.front()); rest = rest.subspan(1))
      done.add(std::move(rest.front()));
  }
  for (Op& op : plan.ops | std::views::drop(count)) done.add(std::move(op));
  plan = std::move(done);
}

}  // namespace millrace::query
