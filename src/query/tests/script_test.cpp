// Runs the scripts in tests/sql. A statement ends with a semicolon at the end of a line, and the lines after
// it that start with "> " are its outcome. With MILLRACE_REWRITE=1 the outcomes are written back, to be
// reviewed. As in psql, a line "\ir FILE" stands for another script.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <filesystem>
#include <fstream>
#include <random>
#include <regex>

#include "query/tests/sql_cluster.h"

namespace millrace::query {
namespace {

namespace fs = std::filesystem;

const fs::path kScripts = "../../tests/sql";  // Unit tests run in the folder of their layer.

std::vector<std::string> scripts() {
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(kScripts)) {
    const fs::path& path = entry.path();
    if (path.extension() == ".sql") names.push_back(path.lexically_relative(kScripts));
  }
  std::ranges::sort(names);
  return names;
}

std::optional<fs::path> included_by(const fs::path& script, const std::string& line) {
  constexpr std::string_view kInclude = "\\ir ";
  return line.starts_with(kInclude) ? std::optional(script.parent_path() / line.substr(kInclude.size()))
                                    : std::nullopt;
}

class Script : public testing::TestWithParam<std::string> {};

void check(SqlCluster& cluster, const fs::path& script) {
  std::ifstream file(script);
  std::string expected;
  std::string actual;
  std::string statement;
  for (std::string line; std::getline(file, line);) {
    expected += line + '\n';
    if (line.starts_with('>')) continue;
    actual += line + '\n';
    const std::optional<fs::path> other = included_by(script, line);
    if (other) check(cluster, *other);
    if (other || line.empty() || line.starts_with("--")) continue;
    statement += line + '\n';
    if (!line.ends_with(';')) continue;
    for (const std::string& outcome : cluster.sql(std::exchange(statement, {})))
      actual += "> " + outcome + '\n';
  }
  if (std::getenv("MILLRACE_REWRITE")) {
    std::ofstream{script} << actual;
  } else {
    EXPECT_EQ(expected, actual);
  }
}

TEST_P(Script, GivesTheWrittenOutcomes) {
  SqlCluster cluster;
  cluster[0].session.set("TimeZone", "UTC", true);  // As a startup packet would.
  check(cluster, kScripts / GetParam());
}

// The words and signs of each statement of a script.
std::vector<Lines> tokens_of(const fs::path& script) {
  static const std::regex kToken(R"re('[^']*'|("[^"]*")+|[\w.$]+|[<>=:|-]+|\S)re");
  std::vector<Lines> statements(1);
  std::ifstream file(kScripts / script);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with('>') || line.starts_with("--")) continue;
    if (const std::optional<fs::path> other = included_by(script, line)) {
      const std::vector<Lines> included = tokens_of(*other);
      statements.insert(statements.end() - 1, included.begin(), included.end());
      continue;
    }
    for (std::sregex_iterator token(line.begin(), line.end(), kToken), end; token != end; ++token) {
      token->str() == ";" ? statements.push_back({}) : statements.back().push_back(token->str());
    }
  }
  statements.pop_back();
  return statements;
}

// Replaces a few tokens with a few from another statement, until the text parses.
std::string garbled(const Lines& statement, const std::vector<Lines>& donors, std::mt19937_64& random) {
  const auto part_of = [&](const Lines& tokens) {
    const size_t begin = random() % (tokens.size() + 1);
    return std::pair(begin,
                     begin + random() % (std::min<size_t>(tokens.size() - begin, random() % 2 ? 1 : 12) + 1));
  };
  while (true) {
    Lines tokens = statement;
    const Lines& donor = random() % 3 == 0 ? statement : donors[random() % donors.size()];
    const auto [begin, end] = part_of(tokens);
    const auto [from, to] = part_of(donor);
    tokens.insert(tokens.erase(tokens.begin() + begin, tokens.begin() + end), donor.begin() + from,
                  donor.begin() + to);
    try {
      std::string sql = fmt::format("{}", fmt::join(tokens, " "));
      if (Statement::parse(sql).size() == 1) return sql;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): most tries are not SQL.
    }
  }
}

// For a longer search: --gtest_filter='*Garbled*' --gtest_repeat=100 --gtest_shuffle
TEST_P(Script, GarbledNeverCrashes) {
  std::vector<Lines> donors;
  for (const std::string& script : scripts())
    std::ranges::move(tokens_of(script), std::back_inserter(donors));
  std::mt19937_64 random(GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 1);
  SqlCluster cluster;
  cluster[0].session.set("TimeZone", "UTC", true);
  for (const Lines& statement : tokens_of(GetParam())) {
    for (int round = 0; round < 12; ++round) {
      const std::string sql =
          round == 0 ? fmt::format("{}", fmt::join(statement, " ")) : garbled(statement, donors, random);
      spdlog::debug("{}", sql);
      cluster[0].session.set("statement_timeout", "1s");
      const std::string outcome = cluster.sql(sql).front();
      EXPECT_FALSE(outcome.starts_with("ERROR XX")) << sql << '\n' << outcome;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Sql, Script, testing::ValuesIn(scripts()),
                         [](const auto& test) { return fs::path(test.param).stem().string(); });

}  // namespace
}  // namespace millrace::query
