#include "kafka/schemas/protobuf_names.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <set>

namespace millrace::kafka {
namespace {

namespace proto = google::protobuf;
using FieldText = proto::FieldDescriptorProto;

// A suffix is an underscore, eight digits of a hash, and then a letter for each of these two.
enum class Kind : char {
  kPlain = 'p',
  kText = 't',
  kImplicit = 'i',  // A proto3 field of a named type that was given presence here.
  kFiller = 'f',    // An enum's value that was added here.
};
enum class Place : char { kPlain = 'p', kMapEntry = 'm' };
constexpr size_t kSuffixBytes = 11;

std::string with_suffix(const std::string& name, std::string_view scope, Kind kind = Kind::kPlain,
                        Place place = Place::kPlain) {
  const std::string whole = fmt::format("{}.{}", scope, name);
  return fmt::format("{}_{:08x}{}{}", name, XXH32(whole.data(), whole.size(), 0), std::to_underlying(kind),
                     std::to_underlying(place));
}

Kind kind_of(const std::string& name) { return Kind{name[name.size() - 2]}; }
std::string_view without_suffix(std::string_view name) { return name.substr(0, name.size() - kSuffixBytes); }

// The parser leaves the options that it finds in the text uninterpreted.
bool is_set(const proto::MessageOptions& options, std::string_view name) {
  return std::ranges::any_of(options.uninterpreted_option(), [&](const proto::UninterpretedOption& option) {
    return option.name_size() == 1 && !option.name(0).is_extension() && option.name(0).name_part() == name &&
           option.identifier_value() == "true";
  });
}

bool has_key_and_value(const proto::DescriptorProto& type) {
  constexpr FieldText::Type kNoKeys[] = {FieldText::TYPE_DOUBLE, FieldText::TYPE_FLOAT,
                                         FieldText::TYPE_BYTES};
  const auto is_single = [](const FieldText& field) { return field.label() != FieldText::LABEL_REPEATED; };
  return type.field_size() == 2 && std::ranges::all_of(type.field(), is_single) &&
         type.field(0).number() == 1 && !type.field(0).has_type_name() &&
         std::ranges::count(kNoKeys, type.field(0).type()) == 0;
}

void rewrite(proto::EnumDescriptorProto& type, bool is_proto3) {
  type.clear_options();
  type.clear_reserved_name();
  type.clear_reserved_range();
  for (proto::EnumValueDescriptorProto& value : *type.mutable_value()) {
    value.clear_options();
    value.set_name(with_suffix(value.name(), type.name()));
  }
  if (is_proto3 && type.value_size() > 0 && type.value(0).number() != 0) {
    proto::EnumValueDescriptorProto& zero = *type.add_value();
    zero.set_name(with_suffix("zero", type.name(), Kind::kFiller));
    zero.set_number(0);
    for (int i = type.value_size() - 1; i > 0; --i) type.mutable_value()->SwapElements(i, i - 1);
  }
  std::set<int32_t> numbers;
  for (const proto::EnumValueDescriptorProto& value : type.value()) {
    if (!numbers.insert(value.number()).second) type.mutable_options()->set_allow_alias(true);
  }
}

// An extension keeps its name and type, since proto3 has none that a message could carry.
void rewrite_any(FieldText& field) {
  field.clear_options();
  field.clear_json_name();
  if (!field.has_type_name() || !field.has_default_value()) return;
  const std::string& type = field.type_name();
  field.set_default_value(with_suffix(field.default_value(), type.substr(type.rfind('.') + 1)));
}

void rewrite(proto::DescriptorProto& type, bool is_proto3) {
  const bool is_entry = type.options().map_entry() || is_set(type.options(), "map_entry");
  const bool is_message_set = is_set(type.options(), "message_set_wire_format");
  const Place place = is_entry && has_key_and_value(type) ? Place::kMapEntry : Place::kPlain;
  type.clear_options();
  if (is_message_set) type.mutable_options()->set_message_set_wire_format(true);
  if (is_entry && place != Place::kMapEntry) type.mutable_options()->set_map_entry(true);  // To be refused.
  type.clear_reserved_name();
  type.clear_reserved_range();
  for (auto& range : *type.mutable_extension_range()) range.clear_options();
  for (auto& oneof : *type.mutable_oneof_decl()) oneof.clear_options();

  for (FieldText& field : *type.mutable_field()) {
    rewrite_any(field);
    Kind kind = Kind::kPlain;
    if (field.has_type() && field.type() == FieldText::TYPE_STRING) {
      kind = Kind::kText;
      field.set_type(FieldText::TYPE_BYTES);
      if (field.has_default_value()) field.set_default_value(absl::CEscape(field.default_value()));
    } else if (is_proto3 && field.has_type_name() && !field.has_oneof_index() &&
               field.label() != FieldText::LABEL_REPEATED) {
      // It may be of an enum that does not start at zero. Then a zero that is sent is not the default.
      kind = Kind::kImplicit;
      field.set_proto3_optional(true);
      field.set_oneof_index(type.oneof_decl_size());
      type.add_oneof_decl()->set_name(with_suffix(field.name(), "oneof"));
    }
    field.set_name(with_suffix(field.name(), "", kind, place));
  }
  for (FieldText& field : *type.mutable_extension()) rewrite_any(field);
  for (auto& inner : *type.mutable_enum_type()) rewrite(inner, is_proto3);
  for (auto& inner : *type.mutable_nested_type()) rewrite(inner, is_proto3);
}

}  // namespace

// A registry takes options that are newer than the library, or whose file is not imported. So all go, but for
// those that say how a message is read.
void make_acceptable(proto::FileDescriptorProto& file) {
  const bool is_proto3 = file.syntax() == "proto3";
  file.clear_options();
  file.clear_service();
  for (FieldText& field : *file.mutable_extension()) rewrite_any(field);
  for (auto& type : *file.mutable_enum_type()) rewrite(type, is_proto3);
  for (auto& type : *file.mutable_message_type()) rewrite(type, is_proto3);
}

std::string_view written_name(const proto::FieldDescriptor& field) {
  return field.is_extension() ? field.full_name() : without_suffix(field.name());
}

std::string_view written_name(const proto::EnumValueDescriptor& value) {
  return without_suffix(value.name());
}

bool is_text(const proto::FieldDescriptor& field) {
  return field.is_extension() ? field.type() == proto::FieldDescriptor::TYPE_STRING
                              : kind_of(field.name()) == Kind::kText;
}

bool is_map_entry(const proto::Descriptor& type) {
  return type.field_count() == 2 && Place{type.field(0)->name().back()} == Place::kMapEntry;
}

bool can_be_absent(const proto::FieldDescriptor& field) {
  return field.has_presence() && (field.enum_type() == nullptr || kind_of(field.name()) != Kind::kImplicit);
}

// As in Java, that is the first value, whatever its number.
const proto::EnumValueDescriptor& default_of(const proto::FieldDescriptor& field) {
  const proto::EnumValueDescriptor& value = *field.default_value_enum();
  return kind_of(value.name()) == Kind::kFiller ? *value.type()->value(1) : value;
}

const proto::EnumValueDescriptor* find_value(const proto::EnumDescriptor& type, int number) {
  const proto::EnumValueDescriptor* found = type.FindValueByNumber(number);
  if (found == nullptr || kind_of(found->name()) != Kind::kFiller) return found;
  for (int i = 1; i < type.value_count(); ++i) {
    if (type.value(i)->number() == number) return type.value(i);
  }
  return nullptr;
}

}  // namespace millrace::kafka
