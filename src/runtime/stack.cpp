#include "runtime/stack.h"

#include <pthread.h>

#include <future>

#include "base/error.h"

namespace millrace {
namespace {

constexpr size_t kStackBytes = size_t{8} << 20;

}  // namespace

int run_with_known_stacks(std::function<int()> body) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  const bool is_set = pthread_attr_setstacksize(&attributes, kStackBytes) == 0 &&
                      pthread_setattr_default_np(&attributes) == 0;
  pthread_attr_destroy(&attributes);
  invariant(is_set, "threads can be given their stacks");
  return std::async(std::launch::async, std::move(body)).get();
}

}  // namespace millrace
