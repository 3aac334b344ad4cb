// A wire protocol's portals, as its Session sees them. As in PostgreSQL, SQL can name them like cursors.
#pragma once

#include <memory>

#include "query/execution.h"

namespace millrace::query {

class Portals {
 public:
  virtual ~Portals() = default;

  virtual bool has(const std::string& name) const = 0;
  // At most so many of the next rows of one that it has. Nothing runs until they are asked for.
  virtual std::unique_ptr<Execution> fetch(const std::string& name, uint64_t rows) = 0;
  virtual void close(const std::string& name) = 0;
  // See Session::number_portal().
  virtual void close_since(uint64_t number) = 0;
};

}  // namespace millrace::query
