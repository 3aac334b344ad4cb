#include "upgrade/catalog.h"

namespace millrace::upgrade {

catalog::State converted(catalog::State state) {
  if (state.layout == kLayout) return state;
  state.layout = kLayout;
  return state;
}

}  // namespace millrace::upgrade
