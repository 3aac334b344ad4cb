// Reads flat Protobuf messages from their wire format, without the objects that libprotobuf would make.
#pragma once

#include <google/protobuf/descriptor.h>

#include "kafka/schemas/schema.h"

namespace millrace::kafka {

// As in MessageSchema, for one type of message. It takes only what any encoder writes: known fields, once
// each. Immutable.
class FlatProtobuf {
 public:
  // The type has been through make_acceptable(), and must outlive this.
  explicit FlatProtobuf(const google::protobuf::Descriptor& type);

  std::span<const std::string> fields() const { return names_; }
  bool read(std::string_view bytes, std::span<Scalar> values) const;

 private:
  struct Field {
    const google::protobuf::FieldDescriptor* descriptor;
    google::protobuf::FieldDescriptor::Type type;
    int number;
    int oneof;  // Negative if it is in none.
    bool is_readable;
  };

  std::vector<std::string> names_;  // None, unless such messages can be flat.
  std::vector<Field> fields_;
  std::vector<Scalar> unsent_;  // The values of an empty message.
};

}  // namespace millrace::kafka
