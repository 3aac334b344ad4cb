#include "format/readers/typed_values.h"

#include <simdjson.h>

#include <cmath>

#include "base/simd.h"
#include "format/check_values.h"
#include "format/readers/cells.h"

namespace millrace::format {
namespace {

constexpr int64_t kExactInDouble = int64_t{1} << 53;
constexpr int64_t kExactInFloat = int64_t{1} << 24;

constexpr int64_t micros_at_year(int64_t year) { return (year - 1970) * 31'556'952 * kMicrosPerSecond; }

Int128 power_of_ten(int exponent) {
  Int128 power = 1;
  while (exponent-- > 0) power *= 10;
  return power;
}

bool is_exact(Type type) { return is_integer(type) || (type.id == TypeId::kNumeric && type.precision > 0); }

// Of its slots. The type is exact.
Int128 greatest_of(Type type) {
  if (type.id == TypeId::kNumeric) return power_of_ten(type.precision) - 1;
  return type.id == TypeId::kBigint ? INT64_MAX : type.id == TypeId::kInteger ? INT32_MAX : INT16_MAX;
}

// `convert(value, slot)` sets the slot, and says whether it could.
template <class From, class To, class Convert>
TypedValues convert_each(const Column& from, Type to, Convert convert) {
  const size_t rows = from.size();
  Buffer values;
  Buffer nulls;
  char* const is_null = nulls.extend(rows);
  from.nulls.empty() ? std::memset(is_null, 0, rows) : std::memcpy(is_null, from.nulls.data(), rows);
  const bool leaves_some =
      vectorized([=, in = from.as<From>().data(), out = values.extend<To>(rows)]() mutable {
        char any_left = 0;
        for (size_t row = 0; row < rows; ++row) {
          To slot{};
          const char is_left = convert(in[row], slot) ? 0 : 1;
          any_left |= is_left & ~is_null[row];
          is_null[row] |= is_left;
          out[row] = is_null[row] != 0 ? To{} : slot;
        }
        return any_left != 0;
      });
  return {{to, values.share(), leaves_some ? nulls.share() : from.nulls}, leaves_some};
}

TypedValues unchanged(Column values, Type to) {
  values.type = to;
  return {std::move(values)};
}

template <class T>
TypedValues within(const Column& from, Type to, T low, T high) {
  const bool all_fit = vectorized([=, values = from.as<T>()] {
    int outside = 0;
    for (const T value : values) outside |= value < low || value > high ? 1 : 0;
    return outside == 0;
  });
  if (all_fit) return unchanged(from, to);
  return convert_each<T, T>(from, to,
                            [=](T value, T& slot) { return slot = value, value >= low && value <= high; });
}

template <class Visit>
auto with_exact_slot(Type type, Visit visit) {
  if (type.layout() == Layout::kInt32) return visit(int32_t{});
  return type.layout() == Layout::kInt64 ? visit(int64_t{}) : visit(Int128{});
}

template <class From, class To>
std::optional<TypedValues> rescaled(const Column& from, Type to) {
  using Wide = std::conditional_t<sizeof(From) == 16 || sizeof(To) == 16, Int128, int64_t>;
  const int more_places = to.scale - from.type.scale;
  if (std::abs(more_places) > 18) return std::nullopt;
  const auto greatest = static_cast<Wide>(greatest_of(to));
  const auto factor = static_cast<Wide>(power_of_ten(std::abs(more_places)));
  if constexpr (std::is_same_v<From, To>) {
    if (more_places == 0) return within<To>(from, to, static_cast<To>(-greatest), static_cast<To>(greatest));
  }
  if (more_places >= 0) {
    return convert_each<From, To>(from, to, [=, most = greatest / factor](Wide value, To& slot) {
      const bool fits = value >= -most && value <= most;
      slot = static_cast<To>((fits ? value : 0) * factor);
      return fits;
    });
  }
  // A numeric is rounded half away from zero, and an integer not at all.
  return convert_each<From, To>(from, to, [=, may_round = !is_integer(to)](Wide value, To& slot) {
    const Wide whole = value / factor;
    const Wide rest = value - whole * factor;
    const Wide rounded = whole + (2 * rest >= factor ? 1 : 0) - (2 * rest <= -factor ? 1 : 0);
    slot = static_cast<To>(rounded);
    return (may_round || rest == 0) && rounded >= -greatest && rounded <= greatest;
  });
}

// A float stands for the shortest digits that give it. Those are rounded as it is, unless it is near a half.
template <class To>
std::optional<TypedValues> exact_of_floats(const Column& from, Type to) {
  if (to.scale > 18) return std::nullopt;
  const bool is_real = from.type.id == TypeId::kReal;
  const auto greatest =
      static_cast<double>(std::min<Int128>(greatest_of(to), is_real ? kExactInFloat : kExactInDouble));
  const auto factor = static_cast<double>(power_of_ten(to.scale));
  const double error = is_integer(to) ? 0 : is_real ? 6e-8 : 4e-16;
  const double slack = is_integer(to) ? 0 : 0.4999;
  return convert_each<double, To>(from, to, [=](double value, To& slot) {
    const double scaled = value * factor;
    const double whole = std::nearbyint(scaled);
    const bool fits =
        std::abs(scaled - whole) + error * std::abs(scaled) <= slack && std::abs(whole) <= greatest;
    slot = static_cast<To>(static_cast<int64_t>(fits ? whole : 0));
    return fits;
  });
}

// The quotient of two exact numbers is the nearest float, as a parser gives it.
template <class From, class Float>
std::optional<TypedValues> floats_of_exact(const Column& from, Type to) {
  constexpr int64_t kMost = std::is_same_v<Float, float> ? kExactInFloat : kExactInDouble;
  if (from.type.scale > (std::is_same_v<Float, float> ? 10 : 22)) return std::nullopt;
  return convert_each<From, double>(
      from, to, [divisor = static_cast<Float>(power_of_ten(from.type.scale))](From value, double& slot) {
        slot = static_cast<Float>(static_cast<int64_t>(value)) / divisor;
        return value >= -kMost && value <= kMost;
      });
}

std::optional<TypedValues> numbers(const Column& from, Type to) {
  const bool are_floats = from.type.layout() == Layout::kDouble;
  if (from.type.layout() == Layout::kString || to.layout() == Layout::kString) return std::nullopt;
  if (is_exact(to)) {
    return with_exact_slot(to, [&]<class To>(To) {
      if (are_floats) return exact_of_floats<To>(from, to);
      return with_exact_slot(from.type, [&]<class From>(From) { return rescaled<From, To>(from, to); });
    });
  }
  if (!are_floats) {
    return with_exact_slot(from.type, [&]<class From>(From) {
      return to.id == TypeId::kReal ? floats_of_exact<From, float>(from, to)
                                    : floats_of_exact<From, double>(from, to);
    });
  }
  if (to.id == TypeId::kDouble || from.type.id == TypeId::kReal) return unchanged(from, to);
  return convert_each<double, double>(from, to, [](double value, double& slot) {
    const bool fits = value == 0 || (std::abs(value) >= std::numeric_limits<float>::min() &&
                                     std::abs(value) <= std::numeric_limits<float>::max());
    slot = static_cast<float>(fits ? value : 0);
    return fits;
  });
}

// Numbers far from today may be in another unit than was said, which their text shows.
template <class From>
TypedValues times_of_numbers(const Column& from, Type to, EpochUnit unit) {
  const int64_t factor = unit == EpochUnit::kSeconds  ? kMicrosPerSecond
                         : unit == EpochUnit::kMillis ? 1000
                                                      : 1;
  const int64_t low = micros_at_year(1981) / factor;
  const int64_t high = micros_at_year(2100) / factor;
  return convert_each<From, int64_t>(from, to, [=](int64_t value, int64_t& slot) {
    const bool fits = value >= low && value <= high;
    slot = (fits ? value : 0) * factor;
    return fits;
  });
}

// A zone's offset, for local times that are well away from any change of its clocks.
class SteadyOffsets {
 public:
  explicit SteadyOffsets(absl::TimeZone zone) : zone_(zone) {}

  std::optional<int64_t> at(int64_t local) {
    if (local >= last_.from && local < last_.until) return last_.offset;
    if (local < kFirst || local >= kLast) return std::nullopt;
    auto found = std::ranges::upper_bound(known_, local, {}, &Stretch::until);
    if (found == known_.end() || local < found->from) found = known_.insert(found, stretch_around(local));
    last_ = *found;
    return last_.offset;
  }

 private:
  static constexpr int64_t kFirst = micros_at_year(1900);
  static constexpr int64_t kLast = micros_at_year(2200);

  // Of local times.
  struct Stretch {
    int64_t from = 0;
    int64_t until = 0;
    std::optional<int64_t> offset;
  };

  static int64_t micros_of(absl::CivilSecond time) { return (time - absl::CivilSecond()) * kMicrosPerSecond; }

  [[gnu::noinline]] Stretch stretch_around(int64_t local) const {
    const absl::Time instant = zone_.At(absl::UTCTimeZone().At(absl::FromUnixMicros(local)).cs).post;
    Stretch stretch{kFirst, kLast, zone_.At(instant).offset * kMicrosPerSecond};
    for (const bool is_next : {false, true}) {
      absl::TimeZone::CivilTransition change;
      if (!(is_next ? zone_.NextTransition(instant, &change)
                    : zone_.PrevTransition(instant + absl::Seconds(1), &change)))
        continue;
      const int64_t begin = micros_of(std::min(change.from, change.to)) - kMicrosPerHour;
      const int64_t end = micros_of(std::max(change.from, change.to)) + kMicrosPerHour;
      if (local >= begin && local < end) return {begin, end};
      is_next ? stretch.until = begin : stretch.from = end;
    }
    return local >= stretch.from && local < stretch.until ? stretch : Stretch{local, local + 1};
  }

  absl::TimeZone zone_;
  Stretch last_;
  std::vector<Stretch> known_;  // In order.
};

std::optional<TypedValues> times(const Column& from, const ReadOptions& options, size_t column) {
  const Type to = options.schema[column].type;
  const EpochUnit unit = options.values.epoch;
  if (is_integer(from.type) && unit != EpochUnit::kNone) {
    return from.type.width() == 4 ? times_of_numbers<int32_t>(from, to, unit)
                                  : times_of_numbers<int64_t>(from, to, unit);
  }
  if (from.type.id != TypeId::kLocalTimestamp || lacks_zone(options, column)) return std::nullopt;
  SteadyOffsets offsets(options.values.zone);
  TypedValues placed = convert_each<int64_t, int64_t>(from, to, [&offsets](int64_t local, int64_t& slot) {
    const std::optional<int64_t> offset = offsets.at(local);
    slot = local - offset.value_or(0);
    return offset.has_value();
  });
  placed.has_used_zone = true;
  return placed;
}

bool are_valid_texts(const Strings& strings) {
  const std::string_view chars = strings.chars.view();
  if (chars.empty()) return true;
  if (chars.contains('\0') || !simdjson::validate_utf8(chars)) return false;
  // Then each is valid by itself, unless one begins within a character.
  for (size_t entry = 0; entry < strings.size(); ++entry) {
    if (!strings[entry].empty() && (strings[entry].front() & 0xC0) == 0x80) return false;
  }
  return true;
}

}  // namespace

std::optional<TypedValues> convert_typed(const Column& from, const ReadOptions& options, size_t column) {
  const Type to = options.schema[column].type;
  if (is_number(from.type) && is_number(to)) return numbers(from, to);
  if (to.id == TypeId::kText && from.type.layout() == Layout::kString) {
    const std::optional<uint32_t> length = rule_of(options.rules, column).length_max;
    if (!are_valid_texts(from.strings) || (length && !is_within_length(from, *length))) return std::nullopt;
    return unchanged(from, to);
  }
  if (from.type != to) return to.id == TypeId::kTimestamp ? times(from, options, column) : std::nullopt;
  if (to.id == TypeId::kDate) return within(from, to, kFirstDay, kLastDay);
  if (to.id == TypeId::kTimeOfDay) return within<int64_t>(from, to, 0, kMicrosPerDay);
  if (to.layout() == Layout::kInt64) return within(from, to, kMicrosMin, kMicrosMax);
  return to.id == TypeId::kJsonb ? std::nullopt : std::optional(unchanged(from, to));
}

}  // namespace millrace::format
