// libprotobuf checks a schema as a compiler must, and refuses much that a registry takes and that has nothing
// to do with reading a message. It also refuses a whole message for one string that is not UTF-8. So each
// file is rewritten before the library sees it. Names get a suffix that keeps them apart, strings become
// bytes, and maps become lists. The suffixes say what was there, and the functions below read them.
#pragma once

#include <google/protobuf/descriptor.h>
#include <google/protobuf/descriptor.pb.h>

#include <string_view>

namespace millrace::kafka {

void make_acceptable(google::protobuf::FileDescriptorProto& file);

// These give what the schema's text says.
std::string_view written_name(const google::protobuf::FieldDescriptor& field);
std::string_view written_name(const google::protobuf::EnumValueDescriptor& value);
bool is_text(const google::protobuf::FieldDescriptor& field);
bool is_map_entry(const google::protobuf::Descriptor& type);
// Whether a field that is not sent is absent, and not just at its default.
bool can_be_absent(const google::protobuf::FieldDescriptor& field);
// The value of an enum field that is not sent.
const google::protobuf::EnumValueDescriptor& default_of(const google::protobuf::FieldDescriptor& field);
// Null if it has none with that number.
const google::protobuf::EnumValueDescriptor* find_value(const google::protobuf::EnumDescriptor& type,
                                                        int number);

}  // namespace millrace::kafka
