// Columns of every type, in the shapes that the encodings and the sort treat specially.
#pragma once

#include <bit>
#include <cmath>
#include <random>

#include "column/builder.h"

namespace millrace {

inline constexpr Type kAllTypes[] = {{TypeId::kBoolean},        {TypeId::kInteger}, {TypeId::kBigint},
                                     {TypeId::kNumeric, 30, 2}, {TypeId::kNumeric}, {TypeId::kReal},
                                     {TypeId::kDouble},         {TypeId::kText},    {TypeId::kUuid},
                                     {TypeId::kInterval},       {TypeId::kBytes},   {TypeId::kTimeOfDay}};

inline std::vector<int64_t> random_integers(std::mt19937_64& random, size_t count) {
  const uint64_t mask = ~uint64_t{0} >> random() % 64;
  const uint64_t base = random() % 3 == 0 ? uint64_t{1} << 63 : random() >> random() % 64;
  const uint64_t factor = random() % 4 == 0 ? 1000 : 1;
  const bool walks = random() % 3 == 0;
  const uint64_t run = random() % 3 == 0 ? 30 : 1;
  const uint64_t outlier_every = random() % 2 == 0 ? 40 : 1 << 30;
  std::vector<int64_t> values;
  const int calm = random() % 3 == 0 ? 8 : 0;  // By how many bits, most of the time.
  const auto step = [&] {
    const uint64_t range = values.size() / 40 % 3 == 0 ? mask : mask >> calm;
    return (random() & range) - range / 2;
  };
  for (uint64_t value = base; values.size() < count;) {
    if (random() % run == 0) value = (walks ? value : base) + step() * factor;
    values.push_back(random() % outlier_every == 0 ? random() : value);
  }
  return values;
}

inline void add_derived(ColumnBuilder& builder, int64_t value, uint64_t style) {
  constexpr double kSpecial[] = {0.0, -0.0, NAN, INFINITY, -INFINITY, 0.1, 1e300};
  const uint64_t bits = value;
  const double number = style == 0 ? kSpecial[bits % 7] : style == 1 ? value / 3.0 : value % 100000 / 100.0;
  switch (builder.type().layout()) {
    case Layout::kUint8:
      return builder.add<uint8_t>(value & 1);
    case Layout::kInt32:
      return builder.add<int32_t>(value);
    case Layout::kInt64:
      return builder.add(value);
    case Layout::kInt128:
      return builder.add(Int128{value} * (style == 0 ? 1 : value % 1000003));
    case Layout::kDouble:
      return builder.add(builder.type().id == TypeId::kReal && number != 1e300 ? static_cast<float>(number)
                                                                               : number);
    case Layout::kString:
      if (builder.type().id == TypeId::kNumeric)
        return builder.add_string(fmt::format("{:.{}f}", value % 300 / 4.0, 2 + bits % 2));
      if (style == 0) return builder.add_string(std::string(bits % 12, '\0'));
      return builder.add_string(fmt::format("{}{}", std::string(style == 1 ? 70 : 5, 'x'), value));
  }
}

inline Column random_column(std::mt19937_64& random, Type type, size_t rows) {
  constexpr uint64_t kNullEvery[] = {1, 2, 100, 1 << 30, 1 << 30, 1 << 30};
  const uint64_t null_every = kNullEvery[random() % std::size(kNullEvery)];
  const uint64_t style = random() % 4;
  ColumnBuilder builder(type);
  for (const int64_t value : random_integers(random, rows)) {
    random() % null_every == 0 ? builder.add_null() : add_derived(builder, value, style);
  }
  return builder.view();
}

}  // namespace millrace
