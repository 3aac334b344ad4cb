// libprotobuf parses schemas and messages. Its own JSON has large integers as strings and knows no decimals,
// so messages are printed here.
#include <google/protobuf/compiler/importer.h>
#include <google/protobuf/descriptor.pb.h>
#include <google/protobuf/dynamic_message.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/tokenizer.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <map>

#include "format/print.h"
#include "format/printable.h"
#include "kafka/schemas/flat_protobuf.h"
#include "kafka/schemas/known_files.h"
#include "kafka/schemas/protobuf_names.h"
#include "kafka/schemas/values.h"

namespace millrace::kafka {
namespace {

namespace proto = google::protobuf;
using ProtoField = proto::FieldDescriptor;

// The parser recurses without a limit. What else is wrong with the text, it will say itself.
void check_nesting(const std::string& text) {
  struct : proto::io::ErrorCollector {
    void AddError(int /*line*/, int /*column*/, const std::string& /*message*/) override {}
  } ignored;
  proto::io::ArrayInputStream input(text.data(), static_cast<int>(text.size()));
  proto::io::Tokenizer tokens(&input, &ignored);
  for (size_t depth = 0; tokens.Next();) {
    const std::string& token = tokens.current().text;
    if ((token == "}" || token == ">") && depth > 0) --depth;
    if ((token == "{" || token == "<") && ++depth > kNestingMax)
      throw Error(sqlstate::kLimitExceeded, "it is nested over {} levels deep", kNestingMax);
  }
}

class Files final : public proto::compiler::SourceTree, public proto::compiler::MultiFileErrorCollector {
 public:
  explicit Files(std::span<const SchemaText> texts) : texts_(std::begin(kKnownFiles), std::end(kKnownFiles)) {
    for (const auto& [name, text] : kGoogleTypes)
      texts_[fmt::format("google/type/{}.proto", name)] =
          fmt::format(R"(syntax = "proto3"; package google.type; {})", text);
    for (const auto& [name, text] : texts) {
      check_nesting(text);
      texts_[name] = text;
    }
  }

  proto::io::ZeroCopyInputStream* Open(const std::string& name) override {
    const auto found = texts_.find(name);
    if (found == texts_.end()) return nullptr;
    return std::make_unique<proto::io::ArrayInputStream>(found->second.data(), found->second.size())
        .release();
  }

  void AddError(const std::string& file, int line, int /*column*/, const std::string& message) override {
    if (first_error_.empty())
      first_error_ = format::printable(fmt::format("{}, line {}: {}", file, line + 1, message));
  }

  const std::string& first_error() const { return first_error_; }

 private:
  std::map<std::string, std::string> texts_;
  std::string first_error_;
};

class ParsedFiles final : public proto::compiler::SourceTreeDescriptorDatabase {
 public:
  using SourceTreeDescriptorDatabase::SourceTreeDescriptorDatabase;

  bool FindFileByName(const std::string& name, proto::FileDescriptorProto* file) override {
    if (!SourceTreeDescriptorDatabase::FindFileByName(name, file)) return false;
    make_acceptable(*file);
    return true;
  }
};

class Printer {
 public:
  Printer(Buffer& out, const Wanted& wanted) : out_(out), start_(out.size()), path_(out, wanted) {}

  void print(const proto::Message& message, size_t depth) {
    const proto::Reflection& values = *message.GetReflection();
    if (!values.GetUnknownFields(message).empty()) throw_malformed("it has a field that the schema lacks");
    if (print_well_known(message, depth)) return;
    const proto::Descriptor& type = *message.GetDescriptor();
    std::vector<const ProtoField*> set;
    if (type.extension_range_count() > 0) values.ListFields(message, &set);
    bool is_first = true;
    const auto add = [&](const ProtoField& field) {
      out_.append(std::exchange(is_first, false) ? "\"" : ",\"");
      const size_t name_at = out_.size() - 1;
      out_.append(written_name(field));
      out_.append("\":");
      path_.in_member(name_at, [&] {
        field.is_repeated() ? print_items(message, field, depth + 1)
                            : print_value(message, field, {}, depth + 1);
      });
    };
    out_.put('{');
    for (int i = 0; i < type.field_count(); ++i) {
      const ProtoField& field = *type.field(i);
      // One that cannot be absent is not sent when it is zero.
      if (!can_be_absent(field) || values.HasField(message, &field) ||
          (field.has_default_value() && field.containing_oneof() == nullptr))
        add(field);
    }
    for (const ProtoField* field : set) {
      if (field->is_extension()) add(*field);
    }
    out_.put('}');
  }

 private:
  // A schema may define something else under such a name, so the fields are checked too.
  bool print_well_known(const proto::Message& message, size_t depth) {
    const proto::Descriptor& type = *message.GetDescriptor();
    const proto::Reflection& values = *message.GetReflection();
    const auto is = [&](std::string_view name, std::initializer_list<ProtoField::CppType> fields) {
      int i = 0;
      return type.full_name() == name && std::cmp_equal(type.field_count(), fields.size()) &&
             std::ranges::all_of(fields, [&](ProtoField::CppType wanted) {
               const ProtoField& field = *type.field(i++);
               return field.cpp_type() == wanted && !field.is_repeated();
             });
    };
    if (is("google.protobuf.Timestamp", {ProtoField::CPPTYPE_INT64, ProtoField::CPPTYPE_INT32})) {
      constexpr int64_t kSecondsMax = int64_t{1} << 40;  // Out of range, but safe to multiply.
      const int64_t seconds = std::clamp(values.GetInt64(message, type.field(0)), -kSecondsMax, kSecondsMax);
      const int32_t nanos = values.GetInt32(message, type.field(1));
      if (nanos < 0 || nanos >= 1'000'000'000)
        throw Error(sqlstate::kOutOfRange, "a timestamp's nanos are out of range");
      print_time(out_, TimeKind::kInstant, seconds * 1'000'000 + nanos / 1000, 1'000'000);
    } else if (is("google.protobuf.Duration", {ProtoField::CPPTYPE_INT64, ProtoField::CPPTYPE_INT32})) {
      out_.put('"');
      format::print_numeric(out_,
                            Int128{values.GetInt64(message, type.field(0))} * 1'000'000'000 +
                                Int128{values.GetInt32(message, type.field(1)) / 1000} * 1000,
                            9);
      out_.append("s\"");
    } else if (is("confluent.type.Decimal",
                  {ProtoField::CPPTYPE_STRING, ProtoField::CPPTYPE_UINT32, ProtoField::CPPTYPE_INT32})) {
      print_decimal(out_, values.GetString(message, type.field(0)), values.GetInt32(message, type.field(2)));
    } else if (is("google.type.Date",
                  {ProtoField::CPPTYPE_INT32, ProtoField::CPPTYPE_INT32, ProtoField::CPPTYPE_INT32})) {
      const auto part = [&](int place) { return values.GetInt32(message, type.field(place)); };
      out_.append(fmt::format(R"("{:04}-{:02}-{:02}")", part(0), part(1), part(2)));
    } else if (is("google.type.Decimal", {ProtoField::CPPTYPE_STRING}) ||
               type.file()->name() == "google/protobuf/wrappers.proto" ||
               type.file()->name() == "google/protobuf/struct.proto") {
      print_wrapped(message, depth);
    } else {
      return false;
    }
    return true;
  }

  // It stands for its only field, or for the one that is set.
  void print_wrapped(const proto::Message& message, size_t depth) {
    const proto::Descriptor& type = *message.GetDescriptor();
    const ProtoField* field = type.field_count() == 1 ? type.field(0) : nullptr;
    if (type.real_oneof_decl_count() == 1)
      field = message.GetReflection()->GetOneofFieldDescriptor(message, type.oneof_decl(0));
    if (field == nullptr || written_name(*field) == "null_value") return out_.append("null");
    field->is_repeated() ? print_items(message, *field, depth) : print_value(message, *field, {}, depth);
  }

  void print_items(const proto::Message& message, const ProtoField& field, size_t depth) {
    const proto::Reflection& values = *message.GetReflection();
    const bool is_map = field.message_type() != nullptr && is_map_entry(*field.message_type());
    std::vector<std::string> members;
    out_.put(is_map ? '{' : '[');
    for (int i = 0; i < values.FieldSize(message, &field); ++i) {
      if (is_map) {
        members.push_back(member_of(values.GetRepeatedMessage(message, &field, i), depth + 1));
        continue;
      }
      if (i > 0) out_.put(',');
      print_value(message, field, i, depth + 1);
    }
    // A map's order differs from one reading to the next.
    std::ranges::sort(members);
    for (const std::string& member : members) out_.truncate(out_.size() - member.size());
    for (const std::string& member : members) {
      if (&member != members.data()) out_.put(',');
      out_.append(member);
    }
    out_.put(is_map ? '}' : ']');
  }

  // Prints it too, so that it counts towards the limit.
  std::string member_of(const proto::Message& entry, size_t depth) {
    const size_t begin = out_.size();
    const ProtoField& key = *entry.GetDescriptor()->field(0);
    const std::string_view quote = key.cpp_type() == ProtoField::CPPTYPE_STRING ? "" : "\"";
    out_.append(quote);
    print_value(entry, key, {}, depth);
    out_.append(quote);
    out_.put(':');
    path_.in_member(begin, [&] { print_value(entry, *entry.GetDescriptor()->field(1), {}, depth); });
    return std::string(out_.view().substr(begin));
  }

  void print_value(const proto::Message& message, const ProtoField& field, std::optional<int> item,
                   size_t depth) {
    using proto::Reflection;
    const Reflection& values = *message.GetReflection();
    const auto get = [&](auto single, auto repeated) {
      return item ? (values.*repeated)(message, &field, *item) : (values.*single)(message, &field);
    };
    switch (field.cpp_type()) {
      case ProtoField::CPPTYPE_INT32:
        format::print_integer(out_, get(&Reflection::GetInt32, &Reflection::GetRepeatedInt32));
        break;
      case ProtoField::CPPTYPE_INT64:
        format::print_integer(out_, get(&Reflection::GetInt64, &Reflection::GetRepeatedInt64));
        break;
      case ProtoField::CPPTYPE_UINT32:
        format::print_integer(out_, get(&Reflection::GetUInt32, &Reflection::GetRepeatedUInt32));
        break;
      case ProtoField::CPPTYPE_UINT64:
        format::print_numeric(out_, get(&Reflection::GetUInt64, &Reflection::GetRepeatedUInt64), 0);
        break;
      case ProtoField::CPPTYPE_FLOAT:
        print_float(out_, get(&Reflection::GetFloat, &Reflection::GetRepeatedFloat));
        break;
      case ProtoField::CPPTYPE_DOUBLE:
        print_float(out_, get(&Reflection::GetDouble, &Reflection::GetRepeatedDouble));
        break;
      case ProtoField::CPPTYPE_BOOL:
        out_.append(get(&Reflection::GetBool, &Reflection::GetRepeatedBool) ? "true" : "false");
        break;
      case ProtoField::CPPTYPE_ENUM: {
        const int number = get(&Reflection::GetEnumValue, &Reflection::GetRepeatedEnumValue);
        const proto::EnumValueDescriptor* known = item || values.HasField(message, &field)
                                                      ? find_value(*field.enum_type(), number)
                                                      : &default_of(field);
        known != nullptr ? print_text(out_, written_name(*known)) : format::print_integer(out_, number);
        break;
      }
      case ProtoField::CPPTYPE_STRING:
        path_.print_or(R"("")", [&] {
          (is_text(field) ? print_text : print_bytes)(
              out_, get(&Reflection::GetString, &Reflection::GetRepeatedString));
        });
        break;
      case ProtoField::CPPTYPE_MESSAGE:
        path_.print_or("null", [&] {
          print(item ? values.GetRepeatedMessage(message, &field, *item) : values.GetMessage(message, &field),
                depth);
        });
    }
    check_limits(out_, start_, depth);
  }

  Buffer& out_;
  size_t start_;
  FieldPath path_;
};

class ProtobufSchema final : public MessageSchema {
 public:
  explicit ProtobufSchema(std::span<const SchemaText> texts) : files_(texts) {
    database_.RecordErrorsTo(&files_);
    file_ = pool_.FindFileByName(texts.back().name);
    if (file_ == nullptr) throw Error(sqlstate::kInvalidText, "{}", files_.first_error());
    if (file_->message_type_count() > 0) first_type_.emplace(*file_->message_type(0));
  }

  std::span<const std::string> flat_fields() const override {
    return first_type_ ? first_type_->fields() : std::span<const std::string>();
  }

  bool read_flat(std::string_view body, std::span<Scalar> values) const override {
    return body.starts_with('\0') && first_type_->read(body.substr(1), values);
  }

  void print_json(std::string_view body, Buffer& out, const Wanted& wanted) const override {
    // Parsed, two bytes can become a whole object.
    if (body.size() > kBodyBytesMax)
      throw Error(sqlstate::kLimitExceeded, "a Protobuf message can have at most {} MiB",
                  kBodyBytesMax >> 20);
    BinaryInput in(body);
    const proto::Descriptor* type = take_type(in);
    alignas(8) std::array<char, 2048> first_block;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    proto::Arena arena(first_block.data(), first_block.size());
    proto::Message& message = *factory_.GetPrototype(type)->New(&arena);
    proto::io::CodedInputStream stream(reinterpret_cast<const uint8_t*>(in.rest().data()),
                                       static_cast<int>(in.rest().size()));
    stream.SetRecursionLimit(kNestingMax);
    stream.SetExtensionRegistry(&pool_, &factory_);
    if (!message.MergePartialFromCodedStream(&stream) || !stream.ConsumedEntireMessage())
      throw_malformed("it is not a " + type->full_name());
    Printer(out, wanted).print(message, 0);
  }

 private:
  static constexpr size_t kBodyBytesMax = size_t{1} << 20;

  // The body starts with a path of positions to its type. An empty one means the file's first.
  const proto::Descriptor* take_type(BinaryInput& in) const {
    const auto length = static_cast<uint64_t>(in.take_zigzag());
    const proto::Descriptor* type = nullptr;
    for (uint64_t step = 0; step < std::max<uint64_t>(length, 1); ++step) {
      const int64_t position = length == 0 ? 0 : in.take_zigzag();
      type = declared_at(position, type);
    }
    return type;
  }

  // Positions count the messages in the schema's text, and so not the entries that the parser makes for maps.
  const proto::Descriptor* declared_at(int64_t position, const proto::Descriptor* outer) const {
    if (outer == nullptr && position >= 0 && position < file_->message_type_count())
      return file_->message_type(static_cast<int>(position));
    for (int i = 0; outer != nullptr && i < outer->nested_type_count() && position >= 0; ++i) {
      const proto::Descriptor* nested = outer->nested_type(i);
      if (proto::SourceLocation place; is_map_entry(*nested) && !nested->GetSourceLocation(&place)) continue;
      if (position-- == 0) return nested;
    }
    throw_malformed("it names a type that the schema lacks");
  }

  Files files_;
  proto::DescriptorPoolDatabase built_in_{*proto::DescriptorPool::generated_pool()};
  ParsedFiles database_{&files_, &built_in_};
  proto::DescriptorPool pool_{&database_, database_.GetValidationErrorCollector()};
  mutable proto::DynamicMessageFactory factory_;
  const proto::FileDescriptor* file_;
  std::optional<FlatProtobuf> first_type_;
};

}  // namespace

SchemaPtr parse_protobuf_schema(std::span<const SchemaText> texts) {
  // Or it would write a line to the log for each bad message.
  static const proto::LogSilencer kSilencer;
  return std::make_shared<ProtobufSchema>(texts);
}

}  // namespace millrace::kafka
