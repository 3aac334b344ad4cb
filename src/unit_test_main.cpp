// The main function of each layer's unit tests.
#include <gmock/gmock.h>

#include "base/layout.h"

int main(int count, char** arguments) {
  // The active layout never falls, so without this it would depend on which tests have run before.
  millrace::activate_layout(millrace::newest_layout());
  testing::InitGoogleMock(&count, arguments);
  return RUN_ALL_TESTS();
}
