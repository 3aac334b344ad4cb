// Building columns and batches, by value or in bulk.
#pragma once

#include <memory>

#include "column/column.h"

namespace millrace {

class DenseRows;

// An append-only column. What view() returned stays valid, on any thread, while more is appended.
class ColumnBuilder {
 public:
  explicit ColumnBuilder(Type type);
  ColumnBuilder(ColumnBuilder&&) noexcept;
  ColumnBuilder& operator=(ColumnBuilder&&) noexcept;
  ~ColumnBuilder();

  Type type() const { return type_; }
  size_t size() const { return size_; }
  void reserve(size_t rows);

  // T is the type's slot (see TypeId).
  template <class T>
  void add(T value) {
    *extend<T>(1) = value;
  }
  void add_string(std::string_view value);
  // The slot that stands for a string, to be added any number of times.
  uint32_t code_of(std::string_view value);
  void add_null() { add_nulls(1); }
  void add_nulls(size_t rows);

  // Adds `rows` values that are not NULL, for the caller to fill in.
  template <class T>
  T* extend(size_t rows) {
    size_ += rows;
    if (has_nulls_) std::memset(nulls_.extend(rows), 0, rows);
    return values_.extend<T>(rows);
  }

  void append(const Column& from, size_t begin, size_t end);
  void append(const Column& from, RowSpan rows);
  void append(const Column& from, const DenseRows& rows);

  // Drops the rows from `rows` on, which nobody may still be reading.
  void truncate(size_t rows);

  Column view() const;
  // Cheaper than view(), but valid only until the next change.
  Column borrow() const;
  size_t memory_bytes() const;

 private:
  class Dictionary;

  template <class Selection>
  void append_selected(const Column& from, Selection rows);
  template <class Selection>
  void append_codes(const Column& from, Selection rows, uint32_t* codes);
  void start_nulls();

  Type type_;
  size_t size_ = 0;
  bool has_nulls_ = false;
  Buffer values_;
  Buffer nulls_;
  std::unique_ptr<Dictionary> dictionary_;
};

// A string column may share a far larger dictionary than it uses. A small one is left alone.
Column without_unused_strings(const Column& column);

class BatchBuilder {
 public:
  explicit BatchBuilder(std::span<const Type> types);

  // For adding values one at a time: give every column the same number.
  ColumnBuilder& operator[](size_t column) { return columns_[column]; }
  size_t size() const;
  void reserve(size_t rows);

  // Columns that `from` lacks at the end, because they were added to the table since, become NULL.
  void append(const Batch& from, size_t begin, size_t end);
  void append(const Batch& from, RowSpan rows);
  void append(const Batch& from) { append(from, 0, from.rows); }
  void truncate(size_t rows);
  // Adds a column that is NULL in the rows so far.
  void add_column(Type type);

  Batch view() const;
  Batch borrow() const;
  size_t memory_bytes() const;

 private:
  std::vector<ColumnBuilder> columns_;
  size_t rows_without_columns_ = 0;
};

}  // namespace millrace
