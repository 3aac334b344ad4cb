// By https://protobuf.dev/programming-guides/encoding/.
#include "kafka/schemas/flat_protobuf.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <bitset>

#include "kafka/schemas/protobuf_names.h"
#include "kafka/schemas/values.h"

namespace millrace::kafka {
namespace {

namespace proto = google::protobuf;
using ProtoField = proto::FieldDescriptor;
using Wire = proto::internal::WireFormatLite;
using Kind = Scalar::Kind;

constexpr int kFieldsMax = 256;

proto::io::CodedInputStream stream_of(std::string_view bytes) {
  return proto::io::CodedInputStream(reinterpret_cast<const uint8_t*>(bytes.data()),
                                     static_cast<int>(bytes.size()));
}

// A schema may define something else under that name.
bool is_timestamp(const proto::Descriptor& type) {
  const auto has = [&](int place, ProtoField::Type wanted) {
    const ProtoField& field = *type.field(place);
    return field.number() == place + 1 && field.type() == wanted && !field.is_repeated() &&
           !field.has_default_value() && field.real_containing_oneof() == nullptr;
  };
  return type.full_name() == "google.protobuf.Timestamp" && type.field_count() == 2 &&
         has(0, ProtoField::TYPE_INT64) && has(1, ProtoField::TYPE_INT32);
}

bool is_readable(const ProtoField& field) {
  if (field.type() == ProtoField::TYPE_MESSAGE) return is_timestamp(*field.message_type());
  return field.cpp_type() == ProtoField::CPPTYPE_STRING ? is_text(field)
                                                        : field.type() != ProtoField::TYPE_GROUP;
}

bool read_timestamp(std::string_view bytes, Scalar& value) {
  proto::io::CodedInputStream in = stream_of(bytes);
  uint64_t seconds = 0;
  uint64_t nanos = 0;
  if (in.ExpectTag(Wire::MakeTag(1, Wire::WIRETYPE_VARINT)) && !in.ReadVarint64(&seconds)) return false;
  if (in.ExpectTag(Wire::MakeTag(2, Wire::WIRETYPE_VARINT)) && !in.ReadVarint64(&nanos)) return false;
  const std::optional<int64_t> micros = micros_of(TimeKind::kInstant, static_cast<int64_t>(seconds), 1);
  if (!micros || nanos >= 1'000'000'000 || std::cmp_not_equal(in.CurrentPosition(), bytes.size()))
    return false;
  value = {Kind::kInstant, *micros + static_cast<int64_t>(nanos / 1000)};
  return true;
}

// `bits` are those of a varint or of a fixed width.
bool read_number(const ProtoField& field, ProtoField::Type type, uint64_t bits, Scalar& value) {
  value = {Kind::kInteger, static_cast<int64_t>(bits)};
  switch (type) {
    case ProtoField::TYPE_INT32:
    case ProtoField::TYPE_SFIXED32:
      value.integer = static_cast<int32_t>(bits);
      return true;
    case ProtoField::TYPE_UINT32:
      return bits <= UINT32_MAX;
    case ProtoField::TYPE_UINT64:
    case ProtoField::TYPE_FIXED64:
      return bits <= INT64_MAX;
    case ProtoField::TYPE_SINT32:
      value.integer = Wire::ZigZagDecode32(bits);
      return true;
    case ProtoField::TYPE_SINT64:
      value.integer = Wire::ZigZagDecode64(bits);
      return true;
    case ProtoField::TYPE_BOOL:
      value.kind = Kind::kBoolean;
      return bits <= 1;
    case ProtoField::TYPE_FLOAT:
      value = {.kind = Kind::kFloat, .number = std::bit_cast<float>(static_cast<uint32_t>(bits))};
      return true;
    case ProtoField::TYPE_DOUBLE:
      value = {.kind = Kind::kDouble, .number = std::bit_cast<double>(bits)};
      return true;
    case ProtoField::TYPE_ENUM: {
      const auto* known =
          bits <= INT32_MAX ? find_value(*field.enum_type(), static_cast<int>(bits)) : nullptr;
      if (known != nullptr) value = {.kind = Kind::kText, .bytes = written_name(*known)};
      // A zero that is sent may count as not sent, and so stand for another value.
      return known != nullptr && (bits != 0 || known == &default_of(field));
    }
    default:
      return true;
  }
}

Scalar unsent(const ProtoField& field) {
  if (can_be_absent(field)) return {};
  if (field.type() == ProtoField::TYPE_ENUM)
    return {.kind = Kind::kText, .bytes = written_name(default_of(field))};
  Scalar zero{Kind::kText};
  if (field.cpp_type() != ProtoField::CPPTYPE_STRING) read_number(field, field.type(), 0, zero);
  return zero;
}

}  // namespace

FlatProtobuf::FlatProtobuf(const proto::Descriptor& type) {
  // Well-known types are printed as single values.
  const std::string_view name = type.full_name();
  if (type.field_count() > kFieldsMax || name.starts_with("google.") || name.starts_with("confluent.") ||
      type.file()->name().starts_with("google/"))
    return;
  for (int i = 0; i < type.field_count(); ++i) {
    const ProtoField& field = *type.field(i);
    if (field.is_repeated() || field.has_default_value() || (!is_readable(field) && !can_be_absent(field))) {
      names_.clear();
      return;
    }
    const proto::OneofDescriptor* oneof = field.real_containing_oneof();
    names_.emplace_back(written_name(field));
    fields_.push_back(
        {&field, field.type(), field.number(), oneof != nullptr ? oneof->index() : -1, is_readable(field)});
    unsent_.push_back(unsent(field));
  }
}

bool FlatProtobuf::read(std::string_view bytes, std::span<Scalar> values) const {
  std::ranges::copy(unsent_, values.begin());
  std::bitset<kFieldsMax> seen;
  std::bitset<kFieldsMax> seen_oneofs;
  proto::io::CodedInputStream in = stream_of(bytes);
  for (size_t place = 0; std::cmp_less(in.CurrentPosition(), bytes.size()); ++place) {
    const int start = in.CurrentPosition();
    const uint32_t tag = in.ReadTagNoLastTag();
    const int number = Wire::GetTagFieldNumber(tag);
    if (place >= fields_.size() || fields_[place].number != number)
      place = std::ranges::find(fields_, number, &Field::number) - fields_.begin();
    // libprotobuf's two parsers differ on numbers that are padded beyond their length.
    const auto is_shortest = [&](int from, uint32_t value) {
      return std::cmp_equal(in.CurrentPosition() - from, proto::io::CodedOutputStream::VarintSize32(value));
    };
    if (place == fields_.size() || seen[place] || !is_shortest(start, tag)) return false;
    const Field& field = fields_[place];
    const Wire::WireType wire = Wire::WireTypeForFieldType(static_cast<Wire::FieldType>(field.type));
    if (!field.is_readable || Wire::GetTagWireType(tag) != wire ||
        (field.oneof >= 0 && seen_oneofs[field.oneof]))
      return false;
    seen[place] = true;
    if (field.oneof >= 0) seen_oneofs[field.oneof] = true;

    const int value_start = in.CurrentPosition();
    uint32_t narrow = 0;
    uint64_t bits = 0;
    if (!(wire == Wire::WIRETYPE_FIXED32   ? in.ReadLittleEndian32(&narrow)
          : wire == Wire::WIRETYPE_FIXED64 ? in.ReadLittleEndian64(&bits)
                                           : in.ReadVarint64(&bits)))
      return false;
    Scalar& value = values[place];
    if (wire != Wire::WIRETYPE_LENGTH_DELIMITED) {
      if (!read_number(*field.descriptor, field.type, bits | narrow, value)) return false;
      continue;
    }
    if (bits > bytes.size() - in.CurrentPosition() || !is_shortest(value_start, bits)) return false;
    value = {.kind = Kind::kText, .bytes = bytes.substr(in.CurrentPosition(), bits)};
    in.Skip(static_cast<int>(bits));
    if (field.type == ProtoField::TYPE_MESSAGE && !read_timestamp(value.bytes, value)) return false;
  }
  return true;
}

}  // namespace millrace::kafka
