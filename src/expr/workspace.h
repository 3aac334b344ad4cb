// Counts the strings that the calling thread computes, whose size no count of rows tells.
#pragma once

#include <cstddef>
#include <exception>

namespace millrace::expr {

// What may be computed for the rows of one batch, unless it has only one.
inline constexpr size_t kBatchBytesMax = size_t{4} << 20;

// Strings count as held until the outermost workspace ends, or keep() lets them go.
class Workspace {
 public:
  // Thrown only under expect_to_fit().
  class TooManyRows : public std::exception {};

  Workspace();
  Workspace(const Workspace&) = delete;
  ~Workspace();

  // Throws kOutOfMemory if the node has no room for more. Outside any workspace it does nothing.
  static void take(size_t bytes);

  // While this lives, more than kBatchBytesMax that grow with the rows throw TooManyRows.
  void expect_to_fit();
  // While this lives, so many bytes are taken as needed for any number of rows.
  void expect_shared(size_t bytes);

  // Of what was taken since this began.
  size_t row_bytes() const;
  // Lets go of all but so many bytes of that.
  void keep(size_t bytes);

 private:
  size_t held_before_;
  size_t row_bytes_before_;
  size_t outer_row_bytes_max_;
  size_t outer_shared_bytes_;
};

}  // namespace millrace::expr
