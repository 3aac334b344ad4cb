#include "format/parquet/footer.h"

#include "format/parquet/arrow_schema.h"

namespace millrace::format::parquet {
namespace {

constexpr size_t kPieceBytes = size_t{32} << 10;
constexpr size_t kKeptPlacesMax = size_t{1} << 16;
constexpr size_t kTrailerBytes = sizeof(uint32_t) + kMagic.size();
constexpr size_t kNameBytesMax = size_t{4} << 20;  // Of all fields together.

[[noreturn]] void refuse_encryption() {
  throw Error(sqlstate::kUnsupported, "encrypted Parquet is not supported");
}

// Returns the footer's length.
uint32_t check_trailer(const InputFile& file) {
  const Bytes trailer = file.size() < kMagic.size() + kTrailerBytes
                            ? Bytes()
                            : file.read(file.size() - kTrailerBytes, kTrailerBytes);
  if (trailer.view().ends_with(kEncryptedMagic)) refuse_encryption();
  if (!trailer.view().ends_with(kMagic)) {
    throw Error(
        kBadFile,
        "the Parquet file is cut short, or still being written: its {} bytes do not end with a footer",
        file.size());
  }
  uint32_t length = 0;
  std::memcpy(&length, trailer.data(), sizeof length);
  if (length > file.size() - kMagic.size() - kTrailerBytes)
    damaged(fmt::format("its footer claims {} bytes, and the whole file has {}", length, file.size()));
  return length;
}

// Each of Thrift's first fields is a small number: a page's type and then its size, or the version of a file
// without pages and then its schema.
constexpr std::string_view kFileStart = "PAR1\x15";
constexpr size_t kFileStartBytes = kFileStart.size() + 2;

bool has_file_start(std::string_view bytes) {
  for (size_t at = 0; (at = bytes.find(kFileStart, at)) != std::string_view::npos; ++at) {
    const std::string_view next = bytes.substr(at + kFileStart.size());
    if (next.size() >= 2 && static_cast<uint8_t>(next[0]) <= 6 && (next[1] == 0x15 || next[1] == 0x19))
      return true;
  }
  return false;
}

// If files have been joined, the last one's footer points into the first, and may well fit it. The last then
// begins no later than at `unexplained`, which counts the bytes between the pages and the footer. In a sound
// file those are only its indexes, so little is read.
void refuse_joined_files(const InputFile& file, uint64_t unexplained) {
  while (unexplained > 0) {
    const size_t size = std::min<uint64_t>(unexplained, kPieceBytes);
    unexplained -= size;
    if (has_file_start(file.read(1 + unexplained, size - 1 + kFileStartBytes).view()))
      throw Error(kBadFile, "the input is several Parquet files joined together; load each by itself");
  }
}

}  // namespace

Footer::Footer(const InputFile& file) : in_(file, kPieceBytes, "the footer") {
  const uint32_t length = check_trailer(file);
  end_ = file.size() - kTrailerBytes;
  begin_ = end_ - length;
  in_.seek(begin_, end_);

  std::string no_name;
  std::optional<uint64_t> row_groups_at;
  std::optional<int64_t> stated_rows;
  in_.read_by_hand([&](TProtocol& in) { in.readStructBegin(no_name); });
  while (true) {
    TType type{};
    int16_t number = 0;
    in_.read_by_hand([&](TProtocol& in) { in.readFieldBegin(no_name, type, number); });
    if (type == TType::T_STOP) break;
    const auto field = static_cast<FooterField>(number);
    if (field == FooterField::kSchema && fields_.empty()) {
      read_schema(read_list_size(type));
    } else if (field == FooterField::kRows && type == TType::T_I64) {
      in_.read_by_hand([&](TProtocol& in) { in.readI64(stated_rows.emplace()); });
    } else if (field == FooterField::kRowGroups && !row_groups_at) {
      row_groups_left_ = read_list_size(type);
      row_groups_at = check_row_groups();
    } else if (field == FooterField::kNotes &&
               std::ranges::count(fields_, Physical::kInt96, &FileField::physical) > 0) {
      read_notes(read_list_size(type));
    } else {
      in_.read_by_hand([&](TProtocol& in) { in.skip(type); });
    }
  }
  require(row_groups_at && stated_rows, "the footer is incomplete");
  if (std::cmp_not_equal(*stated_rows, rows_))
    damaged(fmt::format("it claims {} rows, and its row groups have {}", *stated_rows, rows_));
  refuse_joined_files(file, begin_ - pages_end_);
  in_.seek(*row_groups_at, end_);
}

uint32_t Footer::read_list_size(TType type) {
  uint32_t size = 0;
  TType of{};
  if (type == TType::T_LIST) in_.read_by_hand([&](TProtocol& in) { in.readListBegin(of, size); });
  require(type == TType::T_LIST && (size == 0 || of == TType::T_STRUCT),
          "the footer has no list where one belongs");
  require(size <= end_ - in_.offset(), "a list in the footer is longer than the footer");
  return size;
}

// The elements are a tree, in which each comes just before its children.
void Footer::read_schema(uint32_t elements) {
  require(elements > 0, "it has no schema");
  if (elements > kFieldsMax)
    throw Error(sqlstate::kLimitExceeded, "the Parquet file has over {} fields", kFieldsMax);
  const int32_t top_fields = in_.read<meta::SchemaElement>().num_children;
  int64_t nested_left = 0;
  size_t name_bytes = 0;
  while (--elements > 0) {
    const auto element = in_.read<meta::SchemaElement>();
    const bool is_leaf = element.num_children == 0 && element.__isset.type;
    require(element.num_children >= 0 && element.repetition_type >= 0 &&
                element.repetition_type <= std::to_underlying(Repetition::kRepeated),
            "a field's definition is impossible");
    if (nested_left > 0) {
      --nested_left;
    } else {
      const bool is_flat = is_leaf && element.repetition_type != std::to_underlying(Repetition::kRepeated);
      fields_.push_back(is_flat ? field_of(element) : FileField{.name = element.name, .flaw = "is nested"});
      fields_.back().chunk = chunks_;
      name_bytes += element.name.size();
    }
    if (name_bytes > kNameBytesMax)
      throw Error(sqlstate::kLimitExceeded, "the names in the Parquet file have over {} MiB",
                  kNameBytesMax >> 20);
    nested_left += element.num_children;
    chunks_ += is_leaf ? 1 : 0;
  }
  require(nested_left == 0 && top_fields == std::ssize(fields_), "the schema's fields do not add up");
}

// An INT96 is an instant, as Spark writes it, unless its writer says that it is a local time.
void Footer::read_notes(uint32_t notes) {
  while (notes-- > 0) {
    const auto note = in_.read<meta::KeyValue>();
    if (note.key != kArrowSchemaNote) continue;
    const std::vector<bool> are_local = local_times_in_arrow_schema(note.value);
    require(are_local.size() == fields_.size(), "its Arrow schema has other fields than the file");
    for (size_t place = 0; FileField& field : fields_) {
      if (are_local[place++] && field.physical == Physical::kInt96) field.type = {TypeId::kLocalTimestamp};
    }
  }
}

uint64_t Footer::read_row_group(std::vector<ChunkPlace>& places) {
  const auto group = in_.read<meta::RowGroup>();
  if (group.num_rows == 0) return 0;
  require(group.num_rows > 0, "a row group claims an impossible number of rows");
  require(group.columns.size() == chunks_ && chunks_ > 0, "a row group has other fields than the schema");
  for (const meta::ColumnChunk& chunk : group.columns) {
    if (chunk.__isset.crypto_metadata) refuse_encryption();
    if (!chunk.file_path.empty())
      throw Error(sqlstate::kUnsupported, "this Parquet file only lists others; load those instead");
    require(chunk.__isset.meta_data, "a column chunk has no metadata");
    places.push_back(place_of(chunk.meta_data));
    places.back().rows = group.num_rows;
  }
  return group.num_rows;
}

// Returns where the first of them is whose places are not kept.
uint64_t Footer::check_row_groups() {
  uint64_t unkept_at = in_.offset();
  uint64_t bytes = 0;
  std::vector<ChunkPlace> places;
  for (uint32_t left = row_groups_left_; left > 0; --left) {
    places.clear();
    const uint64_t rows = read_row_group(places);
    require(rows <= INT64_MAX - rows_, "its row groups claim an impossible number of rows");
    rows_ += rows;
    for (const ChunkPlace& place : places) {
      pages_end_ = std::max(pages_end_, place.end);
      bytes += place.end - place.begin;
      require(bytes <= begin_, "its column chunks claim more bytes than it has");
    }
    if (left < row_groups_left_ || places_.size() + places.size() > kKeptPlacesMax) continue;
    places_.insert(places_.end(), places.begin(), places.end());
    --row_groups_left_;
    unkept_at = in_.offset();
  }
  return unkept_at;
}

bool Footer::next_row_group() {
  if (places_taken_ == places_.size()) {
    places_.clear();
    places_taken_ = 0;
    for (; places_.empty() && row_groups_left_ > 0; --row_groups_left_) read_row_group(places_);
    if (places_.empty()) return false;
  }
  places_taken_ += chunks_;
  return true;
}

ChunkPlace Footer::place_of(const FileField& field) const {
  const ChunkPlace& place = places_[places_taken_ - chunks_ + field.chunk];
  require(place.type == field.physical, "a column chunk has another type than its field");
  return place;
}

ChunkPlace Footer::place_of(const meta::ColumnMetaData& chunk) const {
  // Some writers give the place of a dictionary that is not there as zero.
  const int64_t begin = chunk.dictionary_page_offset > 0
                            ? std::min(chunk.dictionary_page_offset, chunk.data_page_offset)
                            : chunk.data_page_offset;
  require(begin >= std::ssize(kMagic) && std::cmp_less_equal(begin, begin_) &&
              chunk.total_compressed_size >= 0 &&
              std::cmp_less_equal(chunk.total_compressed_size, begin_ - begin),
          "a column chunk lies outside the file");
  return {.begin = static_cast<uint64_t>(begin),
          .end = static_cast<uint64_t>(begin + chunk.total_compressed_size),
          .codec = static_cast<Codec>(chunk.codec),
          .type = static_cast<Physical>(chunk.type)};
}

}  // namespace millrace::format::parquet
