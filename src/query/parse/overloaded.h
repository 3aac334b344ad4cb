// A visitor made of lambdas, for std::visit.
#pragma once

namespace millrace::query {

template <class... Cases>
struct Overloaded : Cases... {
  using Cases::operator()...;
};

}  // namespace millrace::query
