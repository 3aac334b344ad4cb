#include "format/gzip.h"

#include <gtest/gtest.h>
#include <zlib.h>

#include <random>

namespace millrace::format {
namespace {

TEST(Gzip, EachPieceCanBeReadAsSoonAsItIsTakenAndTheWholeHasItsChecksum) {
  z_stream reader{};
  ASSERT_EQ(inflateInit2(&reader, 16 + MAX_WBITS), Z_OK);
  GzipStream stream;
  int outcome = Z_OK;
  const auto read = [&] {
    std::string in;
    for (const std::string_view piece : stream.take()) in += piece;
    std::string out(1 << 20, 0);
    reader.next_in = reinterpret_cast<Bytef*>(in.data());
    reader.avail_in = in.size();
    reader.next_out = reinterpret_cast<Bytef*>(out.data());
    reader.avail_out = out.size();
    outcome = inflate(&reader, Z_SYNC_FLUSH);
    return out.substr(0, out.size() - reader.avail_out);
  };
  std::minstd_rand random(1);  // NOLINT(bugprone-random-generator-seed)
  for (const size_t size : {1, 9, 3000, 65'535, 65'536, 300'000}) {
    for (const unsigned letters : {1, 4, 256}) {
      std::string text(size, 0);
      for (char& c : text) c = static_cast<char>(random() % letters);
      const Deflated packed = deflated(text);
      if (letters < 256 && size > 100) EXPECT_LT(packed.blocks.size(), size / 2);
      stream.add(packed);
      stream.add(text);
      stream.add(packed);
      ASSERT_TRUE(read() == std::string(text).append(text).append(text))
          << size << " bytes of " << letters << " letters";
      ASSERT_EQ(outcome, Z_OK);
    }
  }
  stream.finish();
  EXPECT_EQ(read(), "");
  EXPECT_EQ(outcome, Z_STREAM_END);
  inflateEnd(&reader);
}

}  // namespace
}  // namespace millrace::format
