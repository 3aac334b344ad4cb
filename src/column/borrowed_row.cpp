#include "column/borrowed_row.h"

namespace millrace {

Cell Cell::of(const Column& column, size_t row) {
  if (column.is_null(row)) return {.null = true};
  return with_slot_type(column.type.layout(), [&]<class T>(T) {
    Cell cell;
    if constexpr (std::is_same_v<T, uint32_t>) {
      cell.text = column.string(row);
    } else {
      std::memcpy(&cell.slot, &column.as<T>()[row], sizeof(T));
    }
    return cell;
  });
}

const Batch& BorrowedRow::as_batch(std::span<const Type> types) {
  const auto borrowed = [](const void* start, size_t size) {
    return Bytes(nullptr, {static_cast<const char*>(start), size});
  };
  offsets_.resize(cells.size());
  batch_.columns.clear();
  for (size_t i = 0; i < cells.size(); ++i) {
    const Cell& cell = cells[i];
    Column& column = batch_.columns.emplace_back(types[i], borrowed(&cell.slot, types[i].width()),
                                                 borrowed(&cell.null, 1));
    if (types[i].layout() != Layout::kString) continue;
    offsets_[i] = {0, static_cast<uint32_t>(cell.text.size())};
    column.strings = {borrowed(&offsets_[i], sizeof offsets_[i]), {nullptr, cell.null ? "" : cell.text}};
  }
  return batch_;
}

}  // namespace millrace
