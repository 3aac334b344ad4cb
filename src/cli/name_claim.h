// Keeps the running commands of one host from choosing the same name.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "runtime/descriptor.h"

namespace millrace::cli {

// Holds the first of `wanted`, `wanted`-2 and so on that no other process holds in `scope`. The kernel frees
// it however the process ends.
class NameClaim {
 public:
  NameClaim(std::string_view scope, const std::string& wanted);

  const std::string& name() const { return name_; }

 private:
  std::optional<Descriptor> socket_;
  std::string name_;
};

}  // namespace millrace::cli
