#include "format/parquet/chunk_reader.h"

#include "base/simd.h"
#include "format/parquet/compression.h"

namespace millrace::format::parquet {

ChunkReader::ChunkReader(const InputFile& file, ThriftReader& headers, const FileField& field,
                         ChunkPlace place)
    : file_(file), headers_(headers), field_(field), place_(place) {
  size_t dictionary_bytes = 0;
  uint64_t rows = 0;
  for (uint64_t offset = place.begin; rows < place.rows;) {
    if (offset == place.end) damaged(fmt::format("a row group claims {} rows, and has {}", place.rows, rows));
    const bool is_first = offset == place.begin;
    const Page page = read_header(offset);
    if (first_pages_.size() < first_pages_.capacity()) {
      first_pages_.push_back(page);
      next_page_ = offset;
    }
    const size_t bytes = page.header.uncompressed_page_size;
    const size_t stored_bytes = page.header.compressed_page_size;
    passing_bytes_ = std::max(passing_bytes_, stored_bytes);
    if (page.type == PageType::kDictionary) {
      require(is_first, "a dictionary is not its column chunk's first page");
      require(page.values <= bytes, "a dictionary ends before its last value");
      may_repeat_ = false;  // Its writer gives up the dictionary only for values that seldom do.
      dictionary_bytes = Dictionary::memory_bytes(bytes, page.values, field.width);
    } else {
      held_bytes_ = std::max(held_bytes_, bytes);
      rows += page.values;
    }
  }
  require(rows == place.rows, "a column chunk's pages have more rows than its row group");
  held_bytes_ += dictionary_bytes;
}

ChunkReader::Page ChunkReader::read_header(uint64_t& offset) {
  headers_.seek(offset, place_.end);
  Page page{headers_.read<meta::PageHeader>()};
  const meta::PageHeader& header = page.header;
  page.type = static_cast<PageType>(header.type);
  page.offset = headers_.offset();
  int32_t values = -1;
  if (page.type == PageType::kData && header.__isset.data_page_header)
    values = header.data_page_header.num_values;
  if (page.type == PageType::kDataV2 && header.__isset.data_page_header_v2)
    values = header.data_page_header_v2.num_values;
  if (page.type == PageType::kDictionary && header.__isset.dictionary_page_header)
    values = header.dictionary_page_header.num_values;
  if (page.type == PageType::kIndex) values = 0;
  require(values >= 0 && header.uncompressed_page_size >= 0, "a page's header is impossible");
  require(header.compressed_page_size >= 0 &&
              std::cmp_less_equal(header.compressed_page_size, place_.end - page.offset),
          "a page claims more bytes than its column chunk has");
  page.values = values;
  offset = page.offset + header.compressed_page_size;
  return page;
}

void ChunkReader::begin_page() {
  decoder_.reset();
  levels_ = values_ = {};
  const auto [header, type, offset, values] =
      first_pages_.empty() ? read_header(next_page_) : first_pages_.front();
  if (!first_pages_.empty()) first_pages_.erase(first_pages_.begin());
  if (values == 0) return;
  const size_t size = header.uncompressed_page_size;
  require(header.compressed_page_size > 0, "a page has values, and no bytes");
  require(size <= held_bytes_, "it changed while it was read");
  const Bytes stored = file_.read(offset, header.compressed_page_size);
  require(!header.__isset.crc || header.crc == page_checksum(stored.view()), "a page's checksum is wrong");

  if (type == PageType::kDictionary) {
    const auto encoding = static_cast<Encoding>(header.dictionary_page_header.encoding);
    require(encoding == Encoding::kPlain || encoding == Encoding::kPlainDictionary,
            "a dictionary has an unknown encoding");
    dictionary_.emplace(decompress(place_.codec, stored, size), values, field_.width);
    return;
  }
  if (type == PageType::kData) {
    encoding_ = static_cast<Encoding>(header.data_page_header.encoding);
    values_ = decompress(place_.codec, stored, size);
    if (field_.is_optional) {
      if (header.data_page_header.definition_level_encoding != std::to_underlying(Encoding::kRuns))
        throw Error(sqlstate::kUnsupported, "Parquet's obsolete encoding BIT_PACKED is not supported");
      std::string_view rest = values_.view();
      levels_ = values_.slice(sizeof(uint32_t), take_counted(rest).size());
      values_ = values_.slice(values_.size() - rest.size());
    }
  } else {  // Its levels come first, and are not compressed.
    const meta::DataPageHeaderV2& data = header.data_page_header_v2;
    const int64_t skipped = data.repetition_levels_byte_length;
    const int64_t end = skipped + data.definition_levels_byte_length;
    require(skipped >= 0 && end >= skipped && std::cmp_less_equal(end, std::min(size, stored.size())),
            "a page's levels claim more bytes than it has");
    encoding_ = static_cast<Encoding>(data.encoding);
    levels_ = Bytes::copy_of(stored.view().substr(skipped, end - skipped));
    values_ = decompress(data.is_compressed ? place_.codec : Codec::kNone, stored.slice(end), size - end);
  }
  level_runs_ = RunDecoder(levels_.view(), 1);
  page_rows_left_ = values;
}

// The level of a flat field is 1 where it has a value.
void ChunkReader::read_nulls() {
  nulls_.resize(std::min(page_rows_left_, ValueDecoder::kValuesMax));
  if (!field_.is_optional) return;
  std::array<uint32_t, ValueDecoder::kValuesMax + Buffer::kPadding> levels;
  level_runs_.read(levels.data(), nulls_.size());
  vectorized([from = levels.data(), to = nulls_.data(), count = nulls_.size()] {
    for (size_t row = 0; row < count; ++row) to[row] = static_cast<uint8_t>(1 - from[row]);
  });
}

Column ChunkReader::read(size_t rows_max, size_t bytes_max) {
  constexpr size_t kSampleValues = 1000;
  rows_max = std::min<uint64_t>(rows_max, rows_left_);
  if (field_.width > sizeof(Int128)) rows_max = std::min(rows_max, 1 + bytes_max / field_.width);
  StoredValues values(field_.width, bytes_max, may_repeat_);
  values.reserve(rows_max, chars_before_ + chars_before_ / 8);
  if (dictionary_) dictionary_->forget_codes();
  Buffer nulls;
  nulls.reserve(rows_max);
  while (nulls.size() < rows_max && !values.is_full()) {
    while (page_rows_left_ == 0) begin_page();
    if (nulls_.empty()) read_nulls();
    size_t rows = std::min(rows_max - nulls.size(), nulls_.size());
    const size_t wanted = rows - vectorized([flags = nulls_.data(), rows] {
                            return std::reduce(flags, flags + rows, uint32_t{0}, std::plus<uint32_t>());
                          });
    if (wanted > 0) {
      if (!decoder_)
        decoder_ =
            make_decoder(encoding_, field_.physical, values_.view(), dictionary_ ? &*dictionary_ : nullptr);
      // The rows end just before the first value that found no room.
      for (size_t lacking = wanted - decoder_->read(wanted, values); lacking > 0;)
        lacking -= 1 - nulls_[--rows];
    }
    std::copy_n(nulls_.data(), rows, nulls.extend<uint8_t>(rows));
    nulls_.erase(nulls_.begin(), nulls_.begin() + static_cast<ptrdiff_t>(rows));
    page_rows_left_ -= rows;
  }
  rows_left_ -= nulls.size();
  const Strings strings = values.strings();
  chars_before_ = strings.chars.size();
  may_repeat_ &= values.size() < kSampleValues || 10 * strings.size() < 9 * values.size();
  return to_column(field_, values, nulls.share());
}

}  // namespace millrace::format::parquet
