// What a statement asks before it enables a Kafka subscription.
#pragma once

#include "catalog/model/state.h"

namespace millrace::query {

struct ListReaderTerms {
  static constexpr std::string_view kName = "kafka.list_reader_terms";
  using Reply = catalog::SourceDef::Terms;  // For the readers that the node would run now.

  uint32_t table = 0;
  uint32_t readers = 0;
};

}  // namespace millrace::query
