#include "query/exec/streams/reference_rows.h"

#include "column/dropped.h"
#include "expr/rewrite.h"
#include "query/engine.h"
#include "query/exec/streams/sources.h"
#include "query/exec/streams/subscription_source.h"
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

// Runs `steps`, whose operators keep nothing from one row to the next, over an endless input. They are
// started anew whenever a reference table that they read has changed. Given the `subscription` that the input
// is, it also runs them apart on each message that needs a notice, to see whether they keep any of its rows.
class FollowingStream : public Stream {
 public:
  FollowingStream(Run& run, Plan input, Plan steps, std::shared_ptr<const Moment> moment,
                  std::optional<SubscriptionSource> subscription)
      : run_(run),
        input_(open_plan(run, std::move(input))),
        steps_(std::move(steps)),
        moment_(std::move(moment)),
        subscription_(std::move(subscription)) {
    steps_.source =
        Opaque{"", [this](Run&) { return std::make_unique<InletStream>([this] { return feed(); }); }};
  }

  Task<std::optional<Batch>> next() override {
    while (true) {
      if (!output_ && !outdated_ && last_rows_) {
        const Batch rows = *std::exchange(last_rows_, std::nullopt);
        is_apart_ = false;
        if (!std::exchange(has_kept_rows_, false))
          output_ = open_plan(run_, subscription_->notice_for(rows, steps_));
      }
      if (!output_) {
        if (!outdated_) co_await take_input();
        if (!waiting_) co_return std::nullopt;
        outdated_ = false;
        is_apart_ = needs_notice();
        if (is_apart_ && is_failure()) has_kept_rows_ = false;
        output_ = open_plan(run_, steps_);
      }
      if (std::optional<Batch> rows = co_await output_->next()) {
        has_kept_rows_ |= is_apart_ && rows->rows > 0;
        co_return rows;
      }
      // Unless they are outdated, they have found that no row can match, as in a join with an empty table.
      output_.reset();
    }
  }

 private:
  Task<std::optional<Batch>> feed() {
    if (!waiting_ && !last_rows_) {
      const bool changed = co_await take_input();
      outdated_ = changed || (needs_notice() && (!is_apart_ || is_failure()));
    }
    co_return outdated_ ? std::nullopt : std::exchange(waiting_, std::nullopt);
  }

  bool needs_notice() const { return subscription_ && waiting_ && subscription_->needs_notice(*waiting_); }

  // A large window can fail after some of its rows, which that takes back.
  bool is_failure() const {
    return waiting_->columns[subscription_->place_of(MessageColumn::kStatus)].string(0) == "failed";
  }

  // Returns whether the steps have changed.
  Task<bool> take_input() {
    waiting_ = co_await input_->next();
    if (needs_notice() && ends_window(*waiting_)) last_rows_ = waiting_;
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
  std::optional<SubscriptionSource> subscription_;
  std::shared_ptr<const catalog::State> state_;  // Which `steps_` reads.
  // The id and name of each reference table in `steps_`, as the query was bound.
  std::vector<std::pair<uint32_t, std::string>> bound_tables_;
  std::optional<Batch> waiting_;
  bool outdated_ = false;           // `output_` must end, and leave the waiting rows to its successor.
  bool is_apart_ = false;           // `output_` runs on just one message, which needs a notice.
  bool has_kept_rows_ = false;      // Of that message.
  std::optional<Batch> last_rows_;  // Likewise, once they have come.
  std::unique_ptr<Stream> output_;
};

// A plan that has no source yet, and takes what `input` gives.
Plan continuing(const Plan& input, std::vector<Plan::Scalar> scalars) {
  Schema columns;
  for (const Type type : input.types) columns.push_back({"", type});
  Plan next(Values(), std::move(columns));
  next.scalars = std::move(scalars);
  return next;
}

Plan followed(Plan input, Plan steps, std::shared_ptr<const Moment> moment,
              std::optional<SubscriptionSource> subscription) {
  Plan others = steps;
  std::erase_if(others.ops, [](const Op& op) { return std::holds_alternative<Lookup>(op); });
  refuse_if(has_source(std::move(others), has_records),
            "joining subscribe() with a stream table or a materialized view");
  Plan output = continuing(steps, steps.scalars);
  output.source = Opaque{"", [input = std::move(input), steps = std::move(steps), moment = std::move(moment),
                              subscription = std::move(subscription)](Run& run) {
                           return std::make_unique<FollowingStream>(run, input, steps, moment, subscription);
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

// Tells each join of a subscription where its cursor is.
void trace_cursor(Plan& plan) {
  std::vector<Expr> cursors{expr::column(cursor_place(plan.source_columns.size()), expr::kText)};
  bool is_hidden = false;  // Within another value.
  for (Op& op : plan.ops) {
    if (auto* join = std::get_if<Join>(&op); join && !join->adds_mark()) {
      refuse_if(is_hidden, "computing with the cursor of subscribe() before a join");
      join->cursors = cursors;
    } else if (const auto* project = std::get_if<Project>(&op)) {
      const std::vector<Expr> given = std::exchange(cursors, {});
      for (uint32_t i = 0; i < project->values.size(); ++i) {
        const Expr& value = project->values[i];
        bool has_cursor = false;
        expr::for_each_node(value,
                            [&](const Expr& node) { has_cursor |= std::ranges::count(given, node) > 0; });
        if (has_cursor && value.is_column()) cursors.push_back(expr::column(i, value.type));
        is_hidden |= has_cursor && !value.is_column();
      }
    } else if (gathers(op)) {
      return;  // These come after a LIMIT, and their rows are no longer by window.
    }
  }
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
  const auto joins = [](const Op& op) { return std::holds_alternative<Join>(op); };
  std::optional<SubscriptionSource> subscription = *SubscriptionSource::of(plan);
  if (std::ranges::none_of(plan.ops, joins) && !has_source(plan, is_reference_table) &&
      !subscription->drops_rows)
    return;
  trace_cursor(plan);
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
    for (; !rest.empty() && !remembers(rest.front()); rest = rest.subspan(1)) {
      forget_unmatched_right(rest.front());
      steps.add(std::move(rest.front()));
    }
    done = followed(std::move(done), std::move(steps), moment, std::exchange(subscription, std::nullopt));
    for (; !rest.empty() && remembers(rest.front()); rest = rest.subspan(1))
      done.add(std::move(rest.front()));
  }
  for (Op& op : plan.ops | std::views::drop(count)) done.add(std::move(op));
  plan = std::move(done);
}

}  // namespace millrace::query
