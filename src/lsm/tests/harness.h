// One tree on a simulated machine, with the log that a partition would keep for it.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <numeric>

#include "column/builder.h"
#include "column/frame_writer.h"
#include "lsm/tree.h"
#include "sim_runtime/world.h"

namespace millrace::lsm {

struct Record {
  std::string sensor;
  int64_t time;
  std::optional<int64_t> value;
  std::optional<int64_t> added;  // In the column that a tree gets later.

  auto key() const { return std::pair(sensor, time); }
  auto operator<=>(const Record&) const = default;
  friend void PrintTo(const Record& record, std::ostream* out) {
    *out << record.sensor << '@' << record.time;
  }
};

using Records = std::vector<Record>;

inline constexpr int64_t kSecond = 1'000'000;
inline const std::vector<Type> kWideTypes = {
    {TypeId::kTimestamp}, {TypeId::kText}, {TypeId::kBigint}, {TypeId::kBigint}};

inline Batch batch_of(const Records& records, size_t columns = 3) {
  BatchBuilder builder(std::span(kWideTypes).first(columns));
  for (const Record& record : records) {
    builder[0].add(record.time);
    builder[1].add_string(record.sensor);
    record.value ? builder[2].add(*record.value) : builder[2].add_null();
    if (columns > 3) record.added ? builder[3].add(*record.added) : builder[3].add_null();
  }
  return builder.view();
}

inline void add_records(const Batch& batch, Records& out) {
  const auto number = [&](size_t column, size_t row) -> std::optional<int64_t> {
    if (column >= batch.columns.size() || batch.columns[column].is_null(row)) return std::nullopt;
    return batch.columns[column].as<int64_t>()[row];
  };
  for (size_t row = 0; row < batch.rows; ++row) {
    out.push_back(
        {std::string(batch.columns[1].string(row)), *number(0, row), number(2, row), number(3, row)});
  }
}

inline Records sorted(Records records) {
  std::ranges::sort(records);
  return records;
}

inline Records scan(const Snapshot& snapshot, ScanSpec spec = {.columns = {0, 1, 2}}) {
  Records records;
  for (const auto& cursor : snapshot.scan(spec)) {
    const size_t before = records.size();
    while (const std::optional<Batch> batch = cursor->next()) add_records(*batch, records);
    for (size_t i = before; i < records.size(); ++i)
      EXPECT_TRUE(cursor->extent().contains(timestamp(records[i].time)));
  }
  return sorted(std::move(records));
}

inline std::vector<Verdict> find(const Snapshot& snapshot, const Batch& rows) {
  std::vector<Verdict> verdicts;
  for (const Finding& finding : snapshot.find({rows})) verdicts.push_back(finding.verdict);
  return verdicts;
}

inline Rows all_rows(size_t count) {
  Rows rows(count);
  std::iota(rows.begin(), rows.end(), 0);
  return rows;
}

// As two frames, of the rows before `cut` and of the rest, unless either would be empty.
inline Arrival arrival_of(const Batch& batch, size_t cut = 0) {
  const Rows rows = all_rows(batch.rows);
  Buffer frames;
  for (const RowSpan part : {RowSpan(rows).first(cut), RowSpan(rows).subspan(cut)}) {
    if (!part.empty()) FrameWriter(batch).write(part, frames);
  }
  return {frames.share(), RowFrame::all_in(frames.view()), batch, Rows{0, 1}, 0};
}

struct Replica {
  Replica(sim::World& world, const Address& name, Tuning tuning, sim::MachineOptions options = {},
          bool keyed = true)
      : world(world), machine(world.add_node(name, options)), tuning(tuning), keyed(keyed) {
    open();
  }

  void open() {
    transport = &machine.emplace<ComponentTransport>(machine.emplace<Rpc>(machine.runtime()));
    scheduler = &machine.emplace<Scheduler>(machine.runtime(), tuning);
    const Shape shape{{kWideTypes.begin(), kWideTypes.begin() + 3},
                      keyed ? std::vector{0U, 1U} : std::vector<uint32_t>{},
                      0};
    tree = &machine.emplace<Tree>(*scheduler, "tables/1", shape, [this](const Error&) { ++damage_reports; });
    tree->mirror(*transport, [this] { return source; });
  }

  void restart() {
    machine.start();
    open();
  }

  void write(const Records& records) const {
    tree->append(tree->position() + 1, batch_of(records));
    tree->commit(tree->position() + 1);
  }

  void persist() const {
    tree->persist_through(tree->position());
    ASSERT_TRUE(world.run_until([this] { return tree->durable_position() == tree->position(); }));
  }

  // Copies an export's files here, as catching up does.
  std::vector<std::string> receive(const Export& sent, bool only_missing = false) const {
    Disk& disk = machine.runtime().disk();
    disk.remove("incoming");
    disk.make_directory("incoming");
    std::vector<std::string> paths;
    for (size_t i = 0; i < sent.files.size(); ++i) {
      if (only_missing && tree->holds(sent.names[i])) {
        paths.emplace_back();
        continue;
      }
      const auto file = disk.open(paths.emplace_back("incoming/" + sent.names[i]), OpenMode::kWrite);
      file->write(0, sent.files[i]->read(0, sent.files[i]->size()).view());
      file->sync();
    }
    return paths;
  }

  size_t component_files() const {
    return std::ranges::count_if(machine.volume().files(), [](const auto& file) {
      return file.first.starts_with("tables/") && file.first.ends_with(".component");
    });
  }

  int64_t metric(std::string_view name) const { return machine.runtime().metrics()[name]; }

  sim::World& world;
  sim::Machine& machine;
  Tuning tuning;
  bool keyed;
  std::optional<Address> source;
  ComponentTransport* transport = nullptr;
  Scheduler* scheduler = nullptr;
  Tree* tree = nullptr;
  int damage_reports = 0;
};

}  // namespace millrace::lsm
