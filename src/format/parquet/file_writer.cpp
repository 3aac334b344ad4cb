#include "format/parquet/file_writer.h"

#include "base/layout.h"
#include "column/builder.h"
#include "format/parquet/chunk_writer.h"

namespace millrace::format::parquet {
namespace {

constexpr size_t kRowGroupRowsMax = size_t{1} << 20;
constexpr size_t kPieceBytes = size_t{256} << 10;  // Small column chunks are given together.
constexpr size_t kFewCells = 2000;

void check_names(const Schema& schema) {
  if (schema.empty()) throw Error(sqlstate::kUnsupported, "a Parquet file needs at least one column");
  std::set<std::string_view> names;
  for (const Field& field : schema) {
    if (names.insert(field.name).second) continue;
    throw Error("42701", "a Parquet file cannot have two columns named \"{}\"; rename one with AS",
                field.name);
  }
}

}  // namespace

class FileWriter::Impl {
 public:
  Impl(Schema schema, size_t row_group_bytes, MakeSpoolFile make_file)
      : schema_(std::move(schema)), row_group_bytes_(row_group_bytes), row_groups_(std::move(make_file)) {
    check_names(schema_);
  }

  void set_gap(size_t bytes) { gap_bytes_ = bytes; }
  void add(Batch rows) { added_ = std::move(rows); }
  void finish(std::map<std::string, std::string> notes) { notes_ = std::move(notes); }

  bool has_much_to_do() const {
    const size_t rows = added_.rows + (notes_ || is_full() ? gathered_.size() : 0) + group_.rows;
    return rows * schema_.size() > kFewCells || (notes_ && row_group_count_ > 1);
  }

  size_t memory_bytes() const {
    return 2 * (gathered_bytes_ + added_.memory_bytes() + group_.memory_bytes());
  }

  std::optional<Bytes> next() {
    if (added_.rows > 0) {
      gathered_.append(std::exchange(added_, {}));
      gathered_bytes_ = gathered_.borrow().memory_bytes();
      return Bytes();
    }
    if (group_.rows == 0 && (notes_ || is_full())) {
      group_ = std::exchange(gathered_, BatchBuilder(types_of(schema_))).view();
      gathered_bytes_ = 0;
    }
    if (group_.rows == 0 && (!notes_ || is_complete_)) return std::nullopt;
    Buffer out;
    if (offset_ == 0) out.append(kMagic);
    if (offset_ == 0 && group_.rows > 0) out.append(std::string(gap_bytes_, '\0'));
    group_.rows > 0 ? write_chunks(out) : write_footer(out);
    offset_ += out.size();
    return out.share();
  }

 private:
  bool is_full() const { return gathered_.size() >= kRowGroupRowsMax || gathered_bytes_ >= row_group_bytes_; }

  void write_chunks(Buffer& out) {
    std::vector<meta::ColumnChunk>& chunks = described_.columns;
    while (chunks.size() < schema_.size() && out.size() < kPieceBytes) {
      const Column column = std::exchange(group_.columns[chunks.size()], {});
      chunks.push_back(write_chunk(schema_[chunks.size()], column, offset_ + out.size(), thrift_, out));
      described_.total_byte_size += chunks.back().meta_data.total_uncompressed_size;
    }
    if (chunks.size() < schema_.size()) return;
    described_.num_rows = static_cast<int64_t>(std::exchange(group_, {}).rows);
    rows_ += described_.num_rows;
    ++row_group_count_;
    row_groups_.push(thrift_.bytes_of(std::exchange(described_, {})));
  }

  // A piece of it.
  void write_footer(Buffer& out) {
    if (!footer_at_) {
      footer_at_ = offset_ + out.size();
      begin_footer();
      out.append(thrift_.take());
    }
    while (!row_groups_.empty() && out.size() < kPieceBytes) out.append(row_groups_.pop().view());
    if (!row_groups_.empty()) return;
    end_footer();
    out.append(thrift_.take());
    const uint64_t length = offset_ + out.size() - *footer_at_;
    if (length > INT32_MAX)
      throw Error(sqlstate::kLimitExceeded, "the rows are too many for one Parquet file");
    out.put(static_cast<uint32_t>(length));
    out.append(kMagic);
    is_complete_ = true;
  }

  TProtocol& begin_field(FooterField field, TType type) {
    thrift_.protocol().writeFieldBegin("", type, std::to_underlying(field));
    return thrift_.protocol();
  }

  TProtocol* begin_list(FooterField field, size_t size) {
    begin_field(field, TType::T_LIST).writeListBegin(TType::T_STRUCT, size);
    return &thrift_.protocol();
  }

  void begin_footer() {
    thrift_.protocol().writeStructBegin("");
    begin_field(FooterField::kVersion, TType::T_I32).writeI32(1);
    TProtocol* const elements = begin_list(FooterField::kSchema, 1 + schema_.size());
    meta::SchemaElement root;
    root.name = "schema";
    root.__set_num_children(static_cast<int32_t>(schema_.size()));
    root.write(elements);
    for (const Field& field : schema_) element_of(field).write(elements);
    begin_field(FooterField::kRows, TType::T_I64).writeI64(rows_);
    begin_list(FooterField::kRowGroups, row_group_count_);
  }

  void end_footer() {
    TProtocol* const notes = notes_->empty() ? nullptr : begin_list(FooterField::kNotes, notes_->size());
    for (const auto& [key, value] : *notes_) {
      meta::KeyValue note;
      note.key = key;
      note.__set_value(value);
      note.write(notes);
    }
    begin_field(FooterField::kCreatedBy, TType::T_STRING)
        .writeString(fmt::format("millrace version {} (build release)", release()));
    // Readers trust the statistics only if they are told that each type has its usual order.
    TProtocol* const orders = begin_list(FooterField::kColumnOrders, schema_.size());
    meta::ColumnOrder usual;
    usual.__isset.type_order = true;
    for (size_t left = schema_.size(); left > 0; --left) usual.write(orders);
    thrift_.protocol().writeFieldStop();
    thrift_.protocol().writeStructEnd();
  }

  Schema schema_;
  size_t row_group_bytes_;
  size_t gap_bytes_ = 0;
  ThriftWriter thrift_;
  uint64_t offset_ = 0;

  // Rows pass through these in turn.
  Batch added_;
  BatchBuilder gathered_{types_of(schema_)};
  size_t gathered_bytes_ = 0;
  Batch group_;
  meta::RowGroup described_;  // The chunks of group_ that have been written.

  // For the footer.
  int64_t rows_ = 0;
  size_t row_group_count_ = 0;
  Spool row_groups_;
  std::optional<std::map<std::string, std::string>> notes_;  // Once it has been finished.
  std::optional<uint64_t> footer_at_;
  bool is_complete_ = false;
};

FileWriter::FileWriter(Schema schema, size_t row_group_bytes, MakeSpoolFile make_file)
    : impl_(std::make_unique<Impl>(std::move(schema), row_group_bytes, std::move(make_file))) {}
FileWriter::~FileWriter() = default;

void FileWriter::set_gap(size_t bytes) { impl_->set_gap(bytes); }
void FileWriter::add(Batch rows) { impl_->add(std::move(rows)); }
void FileWriter::finish(std::map<std::string, std::string> notes) { impl_->finish(std::move(notes)); }
std::optional<Bytes> FileWriter::next() { return impl_->next(); }
bool FileWriter::has_much_to_do() const { return impl_->has_much_to_do(); }
size_t FileWriter::memory_bytes() const { return impl_->memory_bytes(); }

}  // namespace millrace::format::parquet
