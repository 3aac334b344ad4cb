#include "format/parquet/arrow_schema.h"

#include <absl/strings/escaping.h>

#include <cstring>
#include <optional>

#include "format/parquet/format.h"

namespace millrace::format::parquet {
namespace {

constexpr const char* kUnreadable = "its Arrow schema cannot be read";

// From Arrow's Message.fbs and Schema.fbs: the numbers of the members that are read, and of two unions'
// kinds.
constexpr int kMessageHeader = 2;
constexpr int kSchemaFields = 1;
constexpr int kFieldKind = 2;
constexpr int kFieldType = 3;
constexpr int kTimestampZone = 1;
constexpr uint8_t kTimestampKind = 10;

// As much of FlatBuffers as that takes. Places are counted from the start of the bytes.
class FlatBuffer {
 public:
  explicit FlatBuffer(std::string_view bytes) : bytes_(bytes) {}

  template <class T>
  T load(int64_t place) const {
    require(place >= 0 && place + sizeof(T) <= bytes_.size(), kUnreadable);
    T value;
    std::memcpy(&value, bytes_.data() + place, sizeof value);
    return value;
  }

  int64_t follow(int64_t reference) const { return reference + load<uint32_t>(reference); }

  std::optional<int64_t> member(int64_t table, int number) const {
    const int64_t directory = table - load<int32_t>(table);
    const int entry = 4 + 2 * number;
    const uint16_t distance = entry < load<uint16_t>(directory) ? load<uint16_t>(directory + entry) : 0;
    return distance == 0 ? std::nullopt : std::optional(table + distance);
  }

  int64_t child(int64_t table, int number) const { return follow(member(table, number).value_or(-1)); }

 private:
  std::string_view bytes_;
};

bool is_local_time(const FlatBuffer& in, int64_t field) {
  const std::optional<int64_t> kind = in.member(field, kFieldKind);
  if (!kind || in.load<uint8_t>(*kind) != kTimestampKind) return false;
  const std::optional<int64_t> zone = in.member(in.child(field, kFieldType), kTimestampZone);
  return !zone || in.load<uint32_t>(in.follow(*zone)) == 0;
}

}  // namespace

std::vector<bool> local_times_in_arrow_schema(std::string_view note) {
  std::string bytes;
  require(absl::Base64Unescape({note.data(), note.size()}, &bytes), kUnreadable);
  const FlatBuffer in(bytes);
  // The message follows its length. Since Arrow 0.15, a mark comes before that.
  const int64_t message = in.follow(in.load<int32_t>(0) == -1 ? 8 : 4);
  const int64_t fields = in.child(in.child(message, kMessageHeader), kSchemaFields);
  std::vector<bool> are_local;
  for (int64_t field = 1; field <= in.load<uint32_t>(fields); ++field)
    are_local.push_back(is_local_time(in, in.follow(fields + 4 * field)));
  return are_local;
}

}  // namespace millrace::format::parquet
