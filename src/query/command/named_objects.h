// Steps refer to users, schemas, publications and subscriptions by name alone. This remembers which ones a
// step meant, so that its transaction does not act on another that has taken the name since.
#pragma once

#include "catalog/model/change.h"

namespace millrace::query {

class NamedObjects {
 public:
  NamedObjects() = default;
  NamedObjects(const catalog::Step& step, const catalog::State& committed);

  // A name that now stands for something else, if there is one.
  std::optional<std::string> given_anew(const catalog::State& committed) const;

 private:
  using Identify = std::optional<uint64_t> (*)(const catalog::State&, const std::string& name);
  struct Object {
    std::string name;
    Identify identify;
    uint64_t identity;
  };

  std::vector<Object> objects_;
};

}  // namespace millrace::query
