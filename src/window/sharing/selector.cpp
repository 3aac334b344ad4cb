#include "window/sharing/selector.h"

#include "expr/columns.h"
#include "expr/rewrite.h"

namespace millrace::window {
namespace {

// Finding a record's place in one dimension takes about as long as this many tests of a range.
constexpr size_t kTestsPerDimension = 40;

std::optional<Classifier> classifier_for(const Classes& classes) {
  return classes.dimensions.empty() ? std::nullopt : std::optional<Classifier>(classes);
}

Terms screened(Terms filter, const std::optional<Classifier>& classifier) {
  if (classifier) std::ranges::copy(classifier->screen(), std::back_inserter(filter));
  return filter;
}

std::optional<Rows> listed(const Bitmap& rows, const Batch& batch) {
  return rows.count() == batch.rows ? std::nullopt : std::optional(rows.rows());
}

}  // namespace

Selector::Selector(const Terms& filter, const Classes& classes)
    : class_count_(classes.count),
      classifier_(classifier_for(classes)),
      classifier_cost_(kTestsPerDimension * classes.dimensions.size()),
      terms_(screened(filter, classifier_)),
      condition_(terms_),
      evaluator_(expr::conjunction(terms_)) {
  std::vector<ClassMask> accepted;
  for (const Terms& terms : classes.filters) {
    choices_.emplace_back(terms);
    choices_cost_ += 1 + terms.size();
    accepted.push_back(accepted_classes(classes, terms).value());
  }
  for (uint32_t id = 0; id < classes.count && !choices_.empty(); ++id)
    signatures_.push_back(signature_of(id, accepted));
}

// It names only the choices that rule out some other class.
Selector::Signature Selector::signature_of(uint32_t id, std::span<const ClassMask> accepted) {
  Signature signature;
  Rows rivals = expr::all_rows(accepted[0].size());
  for (const uint8_t passes : {1, 0}) {
    for (uint32_t choice = 0; choice < accepted.size(); ++choice) {
      const ClassMask& classes = accepted[choice];
      if (classes[id] == passes &&
          std::erase_if(rivals, [&](uint32_t rival) { return classes[rival] != passes; }) > 0)
        (passes != 0 ? signature.passed : signature.failed).push_back(choice);
    }
  }
  return signature;
}

Selector::Selected Selector::select(expr::Worksheet& sheet) const {
  Bitmap wanted;
  wanted.assign_all(sheet.batch().rows);
  sheet.narrow(condition_, wanted);
  if (!choices_.empty() && choices_cost_ * sheet.batch().rows < classifier_cost_ * wanted.count())
    return select_by_choices(sheet, std::move(wanted));
  Selected selected{listed(wanted, sheet.batch())};
  if (classifier_ && !(selected.rows && selected.rows->empty()))
    selected.classes = classifier_->classify(sheet, selected.rows);
  return selected;
}

Selector::Selected Selector::select_by_choices(expr::Worksheet& sheet, Bitmap wanted) const {
  const size_t count = sheet.batch().rows;
  std::vector<Bitmap> passing(choices_.size(), wanted);
  wanted.assign_none(count);
  for (size_t i = 0; i < choices_.size(); ++i) {
    sheet.narrow(choices_[i], passing[i]);
    wanted.add(passing[i]);
  }
  Selected selected{listed(wanted, sheet.batch())};
  if (class_count_ <= 1 || (selected.rows && selected.rows->empty())) return selected;

  std::vector<uint8_t> class_of_row(count + kMaskRows);
  Bitmap members;
  for (uint32_t id = 1; id < class_count_; ++id) {
    members = wanted;
    for (const uint32_t choice : signatures_[id].passed) members.keep(passing[choice]);
    for (const uint32_t choice : signatures_[id].failed) members.remove(passing[choice]);
    members.paint(id, class_of_row.data());
  }
  const uint8_t* const ids = class_of_row.data();
  selected.classes = {
      expr::kInteger,
      selected.rows ? expr::generate<int32_t>(selected.rows->size(), [ids, rows = selected.rows->data()](
                                                                         size_t i) { return ids[rows[i]]; })
                    : expr::generate<int32_t>(count, [ids](size_t row) { return ids[row]; })};
  return selected;
}

}  // namespace millrace::window
