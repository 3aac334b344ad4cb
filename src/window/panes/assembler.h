// Turns the sum of a window's panes into views' rows.
#pragma once

#include <map>

#include "window/definition/allowance.h"
#include "window/definition/event.h"
#include "window/panes/slider.h"

namespace millrace::window {

// Views with the same keys and classes share their roll-up and finished states. Use it on one thread at a
// time, with the panes of one store.
class Assembler {
 public:
  Assembler();
  Assembler(Assembler&&) noexcept;
  Assembler& operator=(Assembler&&) noexcept;
  ~Assembler();

  // A result for each view, with the given status unless it fails. `slider` is at `window`, and has the
  // views' states. With `shared`, a view that exceeds its allowance has none. See also View::finished().
  std::vector<std::optional<WindowResult>> assemble(const Panes& panes, const Slider& slider,
                                                    TimeRange window, Status status,
                                                    std::span<const SharedBinding> views,
                                                    ResultCpuBudget* shared = nullptr);

  size_t memory_bytes() const;

 private:
  class Grouping;
  class Totals;

  uint64_t generation_ = 0;
  std::map<std::pair<std::vector<uint32_t>, ClassMask>, std::unique_ptr<Grouping>> groupings_;
};

}  // namespace millrace::window
