// The streams that plans start from.
#pragma once

#include "query/exec/streams/stream.h"
#include "query/plan/fragment.h"
#include "window/service.h"

namespace millrace::query {

std::unique_ptr<Stream> open_rows(Batch rows);
std::unique_ptr<Stream> open_rows(std::function<Task<Batch>()> compute);
std::unique_ptr<Stream> open_batches(std::function<Task<std::optional<Batch>>()> next);
std::unique_ptr<Stream> open_values(Runtime& runtime, Values values, std::vector<Type> types);
std::unique_ptr<Stream> open_series(Runtime& runtime, const Series& series);
std::unique_ptr<Stream> open_append(Run& run, Append append);

// Runs a fragment on the leaders of its partitions, and gives each partition's results exactly once.
std::unique_ptr<Stream> open_fragment(Run& run, Fragment fragment);

// Likewise for a fragment with a shuffle. Only if its results are large, this calls `take_shard_ops`, and
// gives what those operators make of them on many nodes.
Task<std::unique_ptr<Stream>> open_shuffle(Run& run, Fragment fragment,
                                           std::function<std::vector<Op>()> take_shard_ops);

std::unique_ptr<Stream> open_shared(Run& run, const Shared& shared);
std::unique_ptr<Stream> open_recursion(Run& run, Recursion recursion);

// Gives the windows in order: the view's columns, then window_status and missing_feeds.
std::unique_ptr<Stream> open_view(Run& run, window::ReadRequest request);
// One value: the time from which retention has left the view's windows whole. It warns as open_view() does.
std::unique_ptr<Stream> open_start_of_view(Run& run, window::ViewPtr view);

// Its columns end with the window's edges, and then with `restatement` and `whole`.
inline constexpr size_t kEdgeColumns = 2;
inline constexpr size_t kChangeColumns = 2;
// The cursor comes just before those.
constexpr size_t cursor_place(size_t columns) { return columns - kChangeColumns - kEdgeColumns - 1; }
Schema subscription_columns(const catalog::ViewDef& view);
std::unique_ptr<Stream> open_subscription(Run& run, window::SubscribeRequest request);

// Runs a lookup that holds no rows. It seeks those that it needs, for some of its input at a time.
std::unique_ptr<Stream> open_seeking_lookup(Run& run, std::unique_ptr<Stream> input, std::vector<Type> types,
                                            Lookup lookup);

// Runs a join's right side for the distinct values of its correlations, many at a time if it can.
std::unique_ptr<Stream> open_correlated_join(Run& run, std::unique_ptr<Stream> input, std::vector<Type> types,
                                             Join join);

}  // namespace millrace::query
