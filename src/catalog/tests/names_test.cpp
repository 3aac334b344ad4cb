#include "catalog/model/names.h"

#include <gtest/gtest.h>

namespace millrace::catalog {
namespace {

// All of up to `length` letters, among those that matter.
std::vector<std::string> texts(size_t length) {
  std::vector<std::string> all{""};
  for (size_t next = 0; all[next].size() < length; ++next) {
    for (const char letter : {'a', '.', '"'}) all.push_back(all[next] + letter);
  }
  all.erase(all.begin());
  return all;
}

TEST(Names, EachKeyGivesBackItsParts) {
  const State state{.layout = 8};
  std::vector<std::string> schemas = texts(4);
  schemas.emplace_back(kPublic);
  for (const std::string& schema : schemas) {
    for (const std::string& name : texts(4)) {
      const std::string key = key_of(state, {schema, name});
      ASSERT_EQ(parts_of(state, key), QualifiedName(schema, name)) << key;
    }
  }
}

TEST(Names, AnyTextLeadsToOneKey) {
  const State state{.layout = 8};
  for (const std::string& text : texts(9)) {
    const std::string key = key_named(state, text);
    ASSERT_EQ(key_named(state, key), key) << text;
    ASSERT_EQ(key_named(State{.layout = 7}, text), text);
  }
}

}  // namespace
}  // namespace millrace::catalog
