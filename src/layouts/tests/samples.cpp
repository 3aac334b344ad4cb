#include <numeric>

#include "column/frame_writer.h"
#include "column/kernels.h"
#include "expr/aggregation.h"
#include "expr/tests/notation.h"
#include "layouts/tests/contents.h"
#include "partition/table/table.h"

namespace millrace::layouts {
namespace {

constexpr auto kColumns = std::to_array<std::string_view>({
    "{t,NULL,f}::bool",
    "{7,7,7,7}::int2",
    "{1,NULL,-3}::int",
    "{1000,2000,3000,4000,5000,6000,7000,8000,9000}::int8",
    "{1.5,-20.25}::numeric(9,3)",
    "{1e30,-1}::numeric(38,2)",
    "{1.50,1e40}::numeric",
    "{0.25,NaN}::real",
    "{0.1,230.4}::float8",
    "{north,NULL,south,north}::text",
    "{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}::uuid",
    "{2024-01-01T00:00:00Z,2024-01-01T00:00:20Z}::timestamptz",
    "{1999-12-31T23:00:00}::timestamp",
    "{2000-01-01,1969-12-31}::date",
    "{P1M2DT3S}::interval",
    "{[1],true,1.50}::jsonb",
});

constexpr auto kAggregates = std::to_array<std::string_view>({
    "count({1,NULL,3}::int)",
    "count(distinct {1,1,3}::int)",
    "sum({1,-30}::int)",
    "sum({9e18,9e18}::numeric(38,0))",
    "sum({1.5,2.25}::numeric)",
    "sum({0.1,1e300,Infinity}::float8)",
    "variance({1,2,4}::float8)",
    "min({2,1}::int8)",
    "max({a,b}::text)",
    "last({a,b}::text) within group (order by {2,1}::int8)",
    "approx_count_distinct({a,b}::text)",
    "approx_percentile({1,2,400}::float8, 0.5)",
    "percentile_cont(0.5) within group (order by {1,2}::float8)",
    "string_agg({a,b}::text, '-')",
});

void add_column(Description& description, std::string_view notation) {
  const Batch batch = expr::parse_notation(notation).input;
  description.add_sample(fmt::format("batch of {}", notation), to_bytes(batch).view());

  Rows rows(batch.rows);
  std::iota(rows.begin(), rows.end(), 0);
  Buffer frame;
  FrameWriter(batch).write(rows, frame);
  description.add_sample(fmt::format("frame of {}", notation), frame.view());

  // These choose a record's partition and a group's shard.
  description.add_sample(fmt::format("hashes of {}", notation), to_bytes(hash_rows(batch, Rows{0})).view());
}

void add_aggregate(Description& description, std::string_view notation) {
  const expr::Parsed parsed = expr::parse_notation(notation);
  expr::Aggregation aggregation({}, parsed.states);
  aggregation.add(parsed.input);
  Buffer saved;
  aggregation.save(saved);
  description.add_sample(fmt::format("state of {}", notation), saved.view());
}

void add_table_options(Description& description) {
  const partition::TableOptions options{.lateness = 1s,
                                        .max_ahead = 2s,
                                        .retention = 3s,
                                        .feed_timeout = 4s,
                                        .idle_advance = 5s,
                                        .open_column = 6,
                                        .retention_in_doubt = true,
                                        .allowed_lateness = 7s,
                                        .frozen_before = Timestamp(8s),
                                        .zone = "UTC",
                                        .closed_column = 9,
                                        .version_column = 10};
  Buffer out;
  out.set_layout(description.layout());
  options.encode(out);
  description.add_sample("partition::TableOptions", out.view());
}

}  // namespace

void add_samples(Description& description) {
  for (const std::string_view notation : kColumns) add_column(description, notation);
  for (const std::string_view notation : kAggregates) add_aggregate(description, notation);
  add_table_options(description);
}

}  // namespace millrace::layouts
