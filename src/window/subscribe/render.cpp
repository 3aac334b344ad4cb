#include "window/subscribe/render.h"

#include <cmath>
#include <numeric>

#include "column/flags.h"
#include "column/kernels.h"
#include "expr/columns.h"
#include "expr/group_table.h"
#include "expr/key_words.h"
#include "format/print.h"

namespace millrace::window {
namespace {

constexpr uint32_t kNoRow = expr::GroupTable::kNoGroup;

constexpr size_t kRowBytesExpectedMax = 512;
// Less saves hardly a packet.
constexpr size_t kDeflatedBytesMin = 2048;

bool have_same_slots(const Column& a, const Column& b) {
  const bool same_strings = a.strings.offsets == b.strings.offsets && a.strings.chars == b.strings.chars;
  return a.values == b.values && a.nulls == b.nulls && same_strings;
}

// For each row of `now`, the row of `before` with the same key.
Rows match_rows(const Batch& before, const Batch& now) {
  Rows matches(now.rows);
  // One merger keeps its groups in one order.
  if (before.rows == now.rows && std::ranges::equal(before.columns, now.columns, have_same_slots)) {
    std::iota(matches.begin(), matches.end(), 0);
    return matches;
  }
  std::vector<Type> types;
  types.reserve(before.columns.size());
  for (const Column& column : before.columns) types.push_back(column.type);
  expr::GroupTable groups(std::move(types));
  groups.assign(before, matches);
  groups.find(now, matches);
  return matches;
}

// Keeps those of `rows` whose value in `now` is identical to that of their match in `before`.
void keep_identical(const Column& now, const Column& before, RowSpan matches, Rows& rows) {
  size_t kept = 0;
  const auto keep_if = [&](auto is_identical) {
    for (const uint32_t row : rows) {
      rows[kept] = row;
      kept += is_identical(row, matches[row]) ? 1 : 0;
    }
  };
  with_slot_type(now.type.layout(), [&]<class T>(T) {
    if (std::is_same_v<T, uint32_t> || std::is_same_v<T, double> || !now.nulls.empty() ||
        !before.nulls.empty())
      return keep_if([&](uint32_t row, uint32_t match) { return identical_values(now, row, before, match); });
    keep_if(
        [a = now.as<T>(), b = before.as<T>()](uint32_t row, uint32_t match) { return a[row] == b[match]; });
  });
  rows.resize(kept);
}

Rows unflagged(std::span<const uint8_t> flags) {
  return rows_where(flags.size(), [flags](size_t row) { return flags[row] == 0; });
}

struct Changes {
  Batch changed;
  Batch removed;
  Batch replaced;  // What the changed rows were. Only if the rows do not show their groups.
};

Changes changes_between(const View& view, const WindowResult& before, const WindowResult& now) {
  if (before.rows.rows == 0 || now.rows.rows == 0) return {now.rows, before.rows};
  const Rows matches = match_rows(before.keys, now.keys);
  std::vector<uint8_t> stays(before.rows.rows);
  Rows unchanged =
      rows_where(matches.size(), [matches = matches.data()](size_t row) { return matches[row] != kNoRow; });
  for (const uint32_t row : unchanged) stays[matches[row]] = 1;
  // Aggregates tend to come last, and to differ.
  for (size_t column = now.rows.columns.size(); column-- > 0;)
    keep_identical(now.rows.columns[column], before.rows.columns[column], matches, unchanged);
  std::vector<uint8_t> is_unchanged(now.rows.rows);
  for (const uint32_t row : unchanged) is_unchanged[row] = 1;
  const Rows changed = unflagged(is_unchanged);
  const Rows removed = unflagged(stays);
  Rows replaced = shows_groups(view.plan) ? Rows() : expr::gather(matches, changed);
  std::erase(replaced, kNoRow);
  return {changed.size() == now.rows.rows ? now.rows : now.rows.take(changed), before.rows.take(removed),
          before.rows.take(replaced)};
}

class JsonLine {
 public:
  JsonLine(std::string_view type, const Event& event) {
    out_.append(R"({"type":)");
    format::print_json_string(out_, type);
    text("view", event.view->name);
  }

  Buffer& field(std::string_view name) {
    out_.append(",\"");
    out_.append(name);
    out_.append("\":");
    return out_;
  }

  void text(std::string_view name, std::string_view value) { format::print_json_string(field(name), value); }

  void time(std::string_view name, std::optional<Timestamp> value) {
    if (!value) return field(name).append("null");
    text(name, format::to_rfc3339(micros(*value)));
  }

  void texts(std::string_view name, std::span<const std::string> values) {
    field(name).append("[");
    for (const std::string& value : values) {
      if (&value != values.data()) out_.append(",");
      format::print_json_string(out_, value);
    }
    out_.append("]");
  }

  void rows(std::string_view name, const JsonRows& writer, const Batch& batch) {
    field(name).append("[");
    if (batch.rows > 0) {
      // The first row tells how much room to make, which saves growing the buffer step by step.
      const size_t before = out_.size();
      writer.write_row(out_, batch, 0);
      const size_t row_bytes = out_.size() - before + 1;
      out_.truncate(before);
      out_.reserve(before + std::min(row_bytes + row_bytes / 8, kRowBytesExpectedMax) * batch.rows +
                   kRowBytesExpectedMax);
      writer.write_rows(out_, batch);
    }
    out_.append("]");
  }

  void restatement(const Event& event) {
    if (event.restatement) format::print_integer(field("restatement"), *event.restatement);
  }

  // The line goes on from there.
  format::Deflated deflate_if_long() {
    return out_.size() < kDeflatedBytesMin ? format::Deflated()
                                           : format::deflated(std::exchange(out_, {}).view());
  }

  Bytes finish() {
    out_.append("}\n");
    return out_.share();
  }

 private:
  Buffer out_;
};

void add_json(const View& view, Event& event, const Batch& replaced, bool deflates) {
  JsonLine line("window", event);
  line.time("window_start", event.window.begin);
  line.time("window_end", event.window.end);
  line.text("status", name_of(event.status));
  format::print_integer(line.field("revision"), event.revision);
  line.restatement(event);
  if (event.restatement) line.field("whole").append(event.whole ? "true" : "false");
  line.rows("rows", view.json, event.rows);
  line.rows("removed", view.json, event.removed);
  if (replaced.rows > 0) line.rows("replaced", view.json, replaced);
  if (deflates) event.json_head = line.deflate_if_long();
  line.texts("missing_feeds", event.missing_feeds);
  if (event.error) line.field("error").append(json_of(*event.error));
  line.field("more").append(event.more ? "true" : "false");
  if (!event.more) line.text("cursor", event.cursor);
  event.json = line.finish();
}

Batch part_of(const Batch& batch, size_t first, size_t count) {
  if (first >= batch.rows) return {};
  return batch.slice(first, std::min(first + count, batch.rows));
}

std::string error_of(const WindowResult& result) { return result.error ? result.error->message() : ""; }

// An error makes the window fail, as one in the view's HAVING would.
WindowResult passing(const WindowResult& all, const std::optional<expr::Evaluator>& filter) {
  if (!filter || all.rows.rows == 0) return all;
  WindowResult result = slice_of(all, 0, 0);
  try {
    const Rows passed = filter->filter(all.rows);
    result.rows = all.rows.take(passed);
    result.keys = all.keys.take(passed);
  } catch (const Error& error) {
    if (!is_closed(result.status)) return result;
    result.status = Status::kFailed;
    result.error = error;
  }
  return result;
}

// The rows of `result` whose groups are not in `other`.
WindowResult without(WindowResult result, const WindowResult& other) {
  if (result.rows.rows == 0 || other.rows.rows == 0) return result;
  const Rows matches = match_rows(other.keys, result.keys);
  const Rows kept = rows_where(matches.size(), [&](size_t row) { return matches[row] == kNoRow; });
  result.rows = result.rows.take(kept);
  result.keys = result.keys.take(kept);
  return result;
}

// `result`, with `rows` in place of the groups that `change` has.
WindowResult patched(const WindowResult& result, const WindowChange& change, const WindowResult& rows) {
  return united({rows, without(without(result, change.before->result), change.after->result)});
}

// One change that has the effect of all, on whichever of their versions the subscriber has. Its `before` has
// only the groups that leave.
WindowChange sum_of(std::span<const WindowChange> changes, const std::optional<expr::Evaluator>& filter) {
  WindowResult changed = slice_of(changes.back().after->result, 0, 0);
  WindowResult removed = changed;
  for (const WindowChange& change : changes) {
    const WindowResult after = passing(change.after->result, filter);
    if (after.error) return change;
    WindowResult gone = without(passing(change.before->result, filter), after);
    gone.error.reset();
    changed = patched(changed, change, after);
    removed = united({gone, without(without(removed, gone), after)});
  }
  return {changed.window, std::make_shared<WindowVersion>(std::move(removed)),
          std::make_shared<WindowVersion>(std::move(changed))};
}

// mix_hashes() goes by value, but a subscriber sees the difference between 1.0 and 1.00, or 0 and -0.
void mix_spellings(const Column& column, std::span<uint64_t> hashes) {
  if (column.type.layout() == Layout::kDouble) {
    for (size_t row = 0; const double value : column.as<double>())
      hashes[row++] += value == 0 && std::signbit(value) ? checksum("-0") : 0;
  } else if (expr::is_spelled(column.type)) {
    for (size_t row = 0; row < hashes.size(); ++row)
      hashes[row] += checksum(expr::bytes_of(column, row).value_or(""));
  }
}

uint64_t digest_of_passing(const View& view, const WindowResult& result) {
  if (result.error) return checksum(result.error->message()) | 1;
  if (result.rows.rows == 0) return 0;
  std::vector<uint64_t> hashes(result.rows.rows);
  if (view.ranking) std::iota(hashes.begin(), hashes.end(), 0);  // The order of a top is part of it.
  for (const Column& column : result.rows.columns) {
    mix_spellings(column, hashes);
    mix_hashes(column, hashes);
  }
  return std::reduce(hashes.begin(), hashes.end());
}

bool tells_anything(const Delivery& delivery, const WindowResult& result, const Changes& changes) {
  const SharedWindowVersion& previous = delivery.previous;
  if (changes.changed.rows > 0 || changes.removed.rows > 0) return true;
  if (error_of(result) != (previous ? error_of(previous->result) : "")) return true;
  if (delivery.more) return false;
  if (is_closed(result.status)) return !previous;
  return result.rows.rows > 0 && previous->result.status != result.status;
}

// The first event has up to `count` rows. `take` is given each, and says how many the next may have. Returns
// the digest.
uint64_t make_events(const View& view, const std::optional<expr::Evaluator>& filter, Delivery delivery,
                     size_t count, const std::function<size_t(Draft)>& take) {
  if (!delivery.changes.empty()) {
    const WindowChange sum = sum_of(delivery.changes, filter);
    delivery.window_version = sum.after;
    if (delivery.previous) delivery.previous = sum.before;
  }
  if (!delivery.patches.empty()) {
    const WindowChange sum = sum_of(delivery.patches, std::nullopt);
    delivery.previous =
        std::make_shared<WindowVersion>(patched(delivery.previous->result, sum, sum.after->result));
  }
  if (delivery.had) {
    const WindowResult& before = delivery.previous->result;
    delivery.previous = std::make_shared<WindowVersion>(
        without(before, without(before, passing(delivery.had->result, filter))));
  }
  WindowResult result = passing(delivery.window_version->result, filter);
  if (delivery.is_restated && result.status == Status::kFinal) result.status = Status::kRestated;
  const uint64_t digest = is_closed(result.status) ? digest_of_passing(view, result) : 0;
  const bool whole = is_closed(result.status) && (!delivery.previous || result.error);
  if (digest == delivery.known_digest) return digest;
  if (delivery.notes_failure && whole && result.error) delivery.cursor.note_failure(result.window.end);
  const Changes changes = delivery.previous && !whole
                              ? changes_between(view, passing(delivery.previous->result, filter), result)
                              : Changes{result.rows};
  if (!tells_anything(delivery, result, changes)) return digest;

  const size_t rows = std::max(changes.changed.rows, changes.removed.rows);
  for (size_t first = 0; first == 0 || first < rows;) {
    Event event{.view = view.def,
                .restatement = delivery.restatement,
                .window = view.plan.window.shown(result.window),
                .status = result.status,
                .revision = delivery.revision,
                .rows = part_of(changes.changed, first, count),
                .removed = part_of(changes.removed, first, count),
                .whole = whole,
                .missing_feeds = result.missing_feeds,
                .more = (delivery.more && !result.error) || first + count < rows,
                .error = result.error};
    if (!event.more) event.cursor = delivery.cursor.to_string();
    first += std::exchange(count, take({std::move(event), part_of(changes.replaced, first, count)}));
  }
  return digest;
}

Event finished(const View& view, Draft draft, const Delivery& delivery) {
  return delivery.json ? with_json(view, std::move(draft), delivery.deflates) : std::move(draft.event);
}

}  // namespace

uint64_t digest_of(const View& view, const std::optional<expr::Evaluator>& filter,
                   const WindowResult& result) {
  return digest_of_passing(view, passing(result, filter));
}

Drafts draft(const View& view, const std::optional<expr::Evaluator>& filter, const Delivery& delivery) {
  Drafts drafts;
  drafts.digest = make_events(view, filter, delivery, Event::kRowsMax, [&](Draft one) {
    drafts.events.push_back(std::move(one));
    return Event::kRowsMax;
  });
  return drafts;
}

Event with_json(const View& view, Draft draft, bool deflates) {
  add_json(view, draft.event, draft.replaced, deflates);
  return std::move(draft.event);
}

Rendered render(const View& view, const std::optional<expr::Evaluator>& filter, const Delivery& delivery) {
  Drafts drafts = draft(view, filter, delivery);
  Rendered rendered{.digest = drafts.digest};
  for (Draft& one : drafts.events)
    rendered.events.push_back(std::make_shared<Event>(finished(view, std::move(one), delivery)));
  return rendered;
}

void render(const View& view, const std::optional<expr::Evaluator>& filter, const Delivery& delivery,
            Spool& spool) {
  constexpr size_t kFirstRows = 16;
  make_events(view, filter, delivery, kFirstRows, [&](Draft one) {
    Event event = finished(view, std::move(one), delivery);
    event.view = nullptr;
    Buffer bytes;
    bytes.set_layout(newest_layout());  // Only this process reads it.
    encode(bytes, event);
    const Bytes page = bytes.share();
    spool.add(page);
    const size_t rows = std::max(event.rows.rows, event.removed.rows);
    const size_t slots =
        event.rows.rows * event.rows.columns.size() + event.removed.rows * event.removed.columns.size();
    return std::clamp<size_t>(rows * kSpooledEventBytes / (page.size() + slots * sizeof(int64_t)), 1,
                              Event::kRowsMax);
  });
}

EventPtr render_notice(Event notice, bool json) {
  if (json && notice.type == Event::Type::kChanged) {
    JsonLine line("changed", notice);
    line.time("window_start", notice.window.begin);
    line.time("window_end", notice.window.end);
    line.restatement(notice);
    line.text("cursor", notice.cursor);
    notice.json = line.finish();
  } else if (json) {
    JsonLine line("progress", notice);
    line.time("watermark", notice.watermark);
    line.time("final_through", notice.final_through);
    line.texts("waiting_for", notice.waiting_for);
    line.restatement(notice);
    notice.json = line.finish();
  }
  return std::make_shared<Event>(std::move(notice));
}

}  // namespace millrace::window
