// Runs the scripts in tests/sql. A statement ends with a semicolon at the end of a line, and the lines after
// it that start with "> " are its outcome. With MILLRACE_REWRITE=1 the outcomes are written back, to be
// reviewed.
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "query/tests/sql_cluster.h"

namespace millrace::query {
namespace {

namespace fs = std::filesystem;

const fs::path kScripts = MILLRACE_SQL_SCRIPTS;

std::vector<std::string> scripts() {
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(kScripts)) {
    const fs::path& path = entry.path();
    if (path.extension() == ".sql") names.push_back(path.lexically_relative(kScripts));
  }
  std::ranges::sort(names);
  return names;
}

class Script : public testing::TestWithParam<std::string> {};

TEST_P(Script, GivesTheWrittenOutcomes) {
  SqlCluster cluster;
  std::ifstream file(kScripts / GetParam());
  std::string expected;
  std::string actual;
  std::string statement;
  for (std::string line; std::getline(file, line);) {
    expected += line + '\n';
    if (line.starts_with('>')) continue;
    actual += line + '\n';
    if (line.empty() || line.starts_with("--")) continue;
    statement += line + '\n';
    if (!line.ends_with(';')) continue;
    for (const std::string& outcome : cluster.sql(std::exchange(statement, {})))
      actual += "> " + outcome + '\n';
  }
  if (std::getenv("MILLRACE_REWRITE")) {
    std::ofstream(kScripts / GetParam()) << actual;
  } else {
    EXPECT_EQ(expected, actual);
  }
}

INSTANTIATE_TEST_SUITE_P(Sql, Script, testing::ValuesIn(scripts()),
                         [](const auto& test) { return fs::path(test.param).stem().string(); });

}  // namespace
}  // namespace millrace::query
