#include "server/pg/catalog_dialect.h"

#include <gtest/gtest.h>

namespace millrace::server::pg {
namespace {

TEST(CatalogDialect, RewordsPhrasesHoweverTheyAreSpaced) {
  EXPECT_EQ(reword_catalog_query(
                "select 1 from pg_catalog.pg_class k where PG_CATALOG.pg_table_is_visible( k.oid\n);"),
            "select 1 from pg_catalog.pg_class k where  k.relvisible ;");
}

TEST(CatalogDialect, LeavesLiteralsAndOtherStatementsAlone) {
  const std::string phrase = "pg_catalog.pg_table_is_visible(c.oid)";
  for (const std::string& quoted :
       {"'" + phrase + "'", "E'\\'" + phrase + "'", "$$" + phrase + "$$", "\"" + phrase + "\""}) {
    const std::string sql = "SELECT " + quoted + " FROM pg_catalog.pg_class c";
    EXPECT_EQ(reword_catalog_query(sql), sql);
  }
  EXPECT_EQ(reword_catalog_query("SELECT " + phrase + " FROM readings c"), std::nullopt);
}

}  // namespace
}  // namespace millrace::server::pg
