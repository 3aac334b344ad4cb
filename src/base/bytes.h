// Shared immutable bytes, and the append-only buffer that makes them.
#pragma once

#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>

namespace millrace {

// Immutable bytes that keep their storage alive. Copying and slicing are cheap, and safe across threads.
class Bytes {
 public:
  Bytes() = default;
  Bytes(std::shared_ptr<const void> owner, std::string_view view) : owner_(std::move(owner)), view_(view) {}
  static Bytes copy_of(std::string_view text);

  const char* data() const { return view_.data(); }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  std::string_view view() const { return view_; }
  Bytes slice(size_t offset, size_t size = std::string_view::npos) const {
    return {owner_, view_.substr(offset, size)};
  }

  // The bytes must be aligned for T, as those at the start of a Buffer are.
  template <class T>
  std::span<const T> as() const {
    return {reinterpret_cast<const T*>(data()), size() / sizeof(T)};
  }

  friend bool operator==(const Bytes& a, const Bytes& b) { return a.view_ == b.view_; }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

// Growable storage, aligned to 16 bytes. Growing never moves what share() has handed out, so other threads
// may read that while the owner goes on appending.
class Buffer {
 public:
  // This many bytes past the end can always be read, so that kernels may load whole vectors.
  static constexpr size_t kPadding = 64;

  Buffer() = default;
  Buffer(Buffer&& other) noexcept { *this = std::move(other); }
  Buffer& operator=(Buffer&& other) noexcept {
    storage_ = std::move(other.storage_);
    size_ = std::exchange(other.size_, 0);
    capacity_ = std::exchange(other.capacity_, 0);
    layout_ = other.layout_;
    return *this;
  }

  char* data() const { return reinterpret_cast<char*>(storage_.get()); }
  size_t size() const { return size_; }
  size_t capacity() const { return capacity_; }
  bool empty() const { return size_ == 0; }
  std::string_view view() const { return {data(), size_}; }
  Bytes share() const { return {storage_, view()}; }

  void reserve(size_t capacity);

  // Adds `count` uninitialised elements and returns the first.
  template <class T = char>
  T* extend(size_t count) {
    const size_t offset = size_;
    const size_t size = offset + count * sizeof(T);
    if (size > capacity_) [[unlikely]]
      reserve(size > 2 * capacity_ ? size : 2 * capacity_);
    size_ = size;
    return reinterpret_cast<T*>(data() + offset);
  }

  void append(std::string_view text) {
    if (!text.empty()) std::memcpy(extend(text.size()), text.data(), text.size());
  }

  // Appends the bytes of `value`, at any alignment.
  template <class T>
  void put(const T& value) {
    std::memcpy(extend(sizeof(T)), &value, sizeof(T));
  }

  // Later appends overwrite the dropped bytes, so nobody may still be reading them.
  void truncate(size_t size) { size_ = size; }

  // The layout that its bytes name (see codec.h), or zero.
  uint32_t layout() const { return layout_; }
  void set_layout(uint32_t layout) { layout_ = layout; }

 private:
  struct alignas(16) Block {
    char bytes[16];
  };

  std::shared_ptr<Block[]> storage_;
  size_t size_ = 0;
  size_t capacity_ = 0;
  uint32_t layout_ = 0;
};

// CRC-32C. Pass an earlier result as `before` to continue it.
uint32_t checksum(std::string_view bytes, uint32_t before = 0);

}  // namespace millrace
