// The greatest string by its bytes, kept as a column is: a code for each group, and a dictionary. A string
// that is beaten keeps its room, which suits only groups that seldom have a second value.
#include "expr/states/carried_strings.h"

#include "column/builder.h"
#include "expr/states/cells.h"

namespace millrace::expr {
namespace {

class CarriedStrings final : public Cells {
 public:
  explicit CarriedStrings(Type type) : dictionary_(type) {}

  size_t size() const override { return codes_.size(); }
  void grow(size_t groups) override { codes_.resize(groups, kNone); }
  size_t memory_bytes() const override {
    return codes_.capacity() * sizeof(uint32_t) + dictionary_.memory_bytes();
  }

  void update(const Batch& inputs, RowSpan groups) override {
    const Column& values = inputs.columns[0];
    offer(values.strings, {groups.size(), groups.data()}, codes_of(values));
  }

  void merge(const Cells& from, const Mapping& mapping, Direction) override {
    const auto& other = static_cast<const CarriedStrings&>(from);
    offer(other.strings(), mapping, other.codes_);
  }

  void flag_changes(const Cells& from, const Mapping& mapping, uint8_t* flags) const override {
    const auto& other = static_cast<const CarriedStrings&>(from);
    const Strings theirs = other.strings();
    mapping.for_each([&](size_t to, size_t source) {
      const uint32_t code = other.codes_[source];
      *flags++ |= code != kNone && beats(theirs[code], to) ? 1 : 0;
    });
  }

  // It has no string but the groups' own, so nothing that was erased is sent or saved with it.
  Column finish() const override {
    if (std::ranges::count(codes_, kNone) == std::ssize(codes_))
      return Column::all_null(dictionary_.type(), size());
    if (has_beaten_strings_) {
      CarriedStrings clean(dictionary_.type());
      clean.grow(size());
      clean.merge(*this, {size()}, Direction::kAdd);
      return clean.finish();
    }
    const uint32_t* const codes = codes_.data();
    Column values = dictionary_.view();
    values.values =
        generate<uint32_t>(size(), [codes](size_t i) { return codes[i] == kNone ? 0 : codes[i]; });
    if (std::ranges::count(codes_, kNone) > 0)
      values.nulls = generate<uint8_t>(size(), [codes](size_t i) { return codes[i] == kNone; });
    return values;
  }

  void save(Buffer& out) const override { finish().encode(out); }
  void load(Reader& in) override { take_saved(Column::decode(in)); }
  bool load_some(Reader& in, RowSpan groups) override {
    take_saved(Column::decode(in).take(groups));
    return true;
  }

 private:
  static constexpr uint32_t kNone = UINT32_MAX;

  static Rows codes_of(const Column& values) {
    Rows codes(values.as<uint32_t>().begin(), values.as<uint32_t>().end());
    for (size_t row = 0; row < values.nulls.size(); ++row)
      codes[row] = values.is_null(row) ? kNone : codes[row];
    return codes;
  }

  Strings strings() const { return dictionary_.borrow().strings; }
  bool beats(std::string_view value, size_t group) const {
    return codes_[group] == kNone || value > strings()[codes_[group]];
  }

  void offer(const Strings& theirs, const Mapping& mapping, RowSpan their_codes) {
    // Each string is looked up once, unless few of them are wanted.
    Rows known(theirs.size() <= 2 * mapping.count ? theirs.size() : 0, kNone);
    mapping.for_each([&](size_t to, size_t source) {
      const uint32_t code = their_codes[source];
      if (code == kNone || (codes_[to] != kNone && !beats(theirs[code], to))) return;
      has_beaten_strings_ |= codes_[to] != kNone;
      if (!known.empty() && known[code] == kNone) known[code] = dictionary_.code_of(theirs[code]);
      codes_[to] = known.empty() ? dictionary_.code_of(theirs[code]) : known[code];
    });
  }

  void take_saved(const Column& saved) {
    check_saved(saved.type == dictionary_.type());
    grow(saved.size());
    offer(saved.strings, {size()}, codes_of(saved));
  }

  ColumnBuilder dictionary_;  // It has no rows.
  Rows codes_;
  bool has_beaten_strings_ = false;
};

}  // namespace

State carrying(const Expr& value) {
  State state{State::Kind::kMax, {value}};
  if (value.type.layout() == Layout::kString) state.inputs.push_back(boolean(false));
  return state;
}

bool carries_strings(const State& state) {
  return state.kind == State::Kind::kMax && state.inputs.size() == 2 &&
         state.type().layout() == Layout::kString;
}

std::unique_ptr<Cells> make_carried_strings(const State& state) {
  return std::make_unique<CarriedStrings>(state.type());
}

}  // namespace millrace::expr
