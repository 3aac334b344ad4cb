// Which of its two passes the rows of an hour that comes twice belong to, as far as their order proves it.
//
// A series is the rows whose keys are the same but for the time. It proves its passes by going through the
// hour twice in a way that a repeated, misplaced or missing row would not explain. The rows of other series
// are placed only if the input as a whole is in the order of time.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>

namespace millrace::format {

enum class Pass : uint8_t { kFirst, kSecond };

// The evidence of one stretch of input. A position is the time on the wall since the hour began, in
// microseconds. The hour includes its end, since files with the ends of intervals have that twice too.
class RepeatedHour {
 public:
  static constexpr size_t kSeriesMax = 900'000;

  // What earlier stretches have shown of the input.
  struct Habits {
    uint64_t series = 0;
    uint64_t disorders = 0;
    bool has_interval_ends = false;
  };

  RepeatedHour(int64_t length, uint64_t first_row) : length_(length), first_row_(first_row) {}

  // Rows come in order. Those that are outside the hour have their real distance from the nearer pass. Throws
  // if too many series are within it. `line` is a hash of the whole row.
  void add_before(uint64_t series, int64_t position);
  void add_within(uint64_t row, uint64_t series, uint32_t line, int64_t position, bool comes_from_after);
  void add_after(uint64_t series, int64_t position);

  // Whether a row that far before the hour can show how far apart the rows of its series are.
  static bool is_close_before(int64_t position, int64_t length) { return -position <= length + length / 4; }
  // Whether later rows could still tell something about one that is within the hour.
  bool is_open() const { return open_series_ > 0 && rows_far_after_ <= open_series_; }

  // Call once, after the last row and before pass_of().
  void settle(Habits& habits);
  // Nothing if it is not proven.
  std::optional<Pass> pass_of(uint64_t row, uint64_t series, int64_t position) const;

  size_t memory_bytes() const { return series_.capacity() * (sizeof(decltype(series_)::value_type) + 1); }

 private:
  // Rows are counted from `first_row_`.
  struct Series {
    int64_t last = 0;
    int64_t peak = 0;  // The last position of the first run.
    // Between its rows: into the hour, and the least and the greatest within it.
    float step_in = 0, step_min = 0, step_max = 0;
    uint32_t peak_row = 0;
    uint32_t turn_row = 0;
    uint32_t last_line = 0;
    uint8_t first_rows = 0, second_rows = 0;  // Up to three.
    bool overlaps : 1 = false;                // Each run has two rows or more in the other's span.
    bool turns_quickly : 1 = false;
    bool turns_at_a_copy : 1 = false;  // The second run begins with the very line that ended the first.
    bool went_back : 1 = false;        // As the clocks do, and before any row at the hour's end.
    bool has_end_row : 1 = false;
    bool leaves_in_step : 1 = false;
    bool has_inner_row : 1 = false;
    bool closed : 1 = false;
    bool flawed : 1 = false;
  };

  // Of all rows within the hour, whatever their series.
  struct Order {
    std::optional<int64_t> last;
    uint64_t last_series = 0;
    uint32_t turn_row = 0;
    uint32_t turns = 0;
    bool turns_quickly = false;
    std::array<uint32_t, 2> handovers{};  // Before and after the turn: later times that were another series'.
    bool has_left = false;
    bool broken = false;
    bool interleaved = false;
  };

  void follow_order(uint32_t row, uint64_t series, int64_t position);
  void note_series(uint64_t series, bool is_new);
  void step(Series& series, uint32_t row, int64_t position);
  void close(Series& series);
  bool is_quick(int64_t turn_step) const { return turn_step <= length_ / 2 + length_ / 20; }
  bool is_proven(const Series& series) const;

  int64_t length_;
  uint64_t first_row_;
  absl::flat_hash_map<uint64_t, Series> series_;
  size_t open_series_ = 0;
  size_t rows_far_after_ = 0;  // In a run.
  uint64_t disorders_ = 0;
  Order order_;

  // Once settled.
  // In shuffled input, some series are in order by chance.
  bool mostly_in_order_ = false;
  bool half_in_order_ = false;
  bool has_interval_ends_ = false;
  bool has_unlike_passes_ = false;  // Some series turns at a row that is no copy.
  // If the input is in the order of time, the first pass goes on until one row and the second from another.
  std::optional<std::pair<uint32_t, uint32_t>> change_between_;
};

}  // namespace millrace::format
