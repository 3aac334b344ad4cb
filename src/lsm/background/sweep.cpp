// The part of Upkeep that carries out a sweep.
//
// A sweep begins with a log entry, so whichever replica does the tree's upkeep goes on with it. First all
// that was logged by then is flushed. Then each older component that has a hidden row is written again, once.
// A last flush replaces the rules by their receipts.
#include "lsm/background/upkeep.h"
#include "lsm/rows/receipts.h"

namespace millrace::lsm {
namespace {

constexpr size_t kReceiptComponentsMax = 4;

}  // namespace

const Sweeps& Upkeep::sweeps() const { return contents_.memory().tombstones().view()->sweeps; }

void Upkeep::persist_for_sweep() {
  const Position earlier = contents_.store().checkpoint().earlier_positions;
  if (sweeps().is_running() && sweeps().begun > earlier)
    persist_through_ =
        std::max(persist_through_, std::min(sweeps().begun - earlier, contents_.latest().position));
}

bool Upkeep::sweeps_components() const {
  const Checkpoint& checkpoint = contents_.store().checkpoint();
  return sweeps().is_running() && !leader_merges_ &&
         checkpoint.earlier_positions + checkpoint.durable.position >= sweeps().begun;
}

bool Upkeep::is_unswept(const Component& component) const {
  return std::max(component.info.tombstones_applied, component.passed_by_sweep.load()) < sweeps().begun;
}

ComponentPtr Upkeep::next_records_to_sweep() const {
  const Tombstones tombstones = contents_.tombstones();
  for (const ComponentPtr& component : *contents_.store().records()) {
    if (is_unswept(*component) && tombstones.may_hide(component->info)) return component;
  }
  return nullptr;
}

Position Upkeep::records_swept() const {
  return sweeps_components() && !next_records_to_sweep() ? sweeps().begun : 0;
}

Position Upkeep::applied_to_tombstones(const Checkpoint& checkpoint, Position swept) const {
  const Position through = checkpoint.earlier_positions + checkpoint.through;
  return sweeps().is_running() && swept < sweeps().begun ? std::min(through, sweeps().begun - 1) : through;
}

Components Upkeep::next_to_sweep() const {
  if (!sweeps_components()) return {};
  if (const ComponentPtr records = next_records_to_sweep()) return {records};
  const Store& store = contents_.store();
  for (const ComponentPtr& component : *store.tombstones()) {
    if (is_unswept(*component)) return {component};
  }
  return store.receipts()->size() >= kReceiptComponentsMax ? *store.receipts() : Components();
}

bool Upkeep::can_end_sweep() const { return sweeps_components() && next_to_sweep().empty(); }

Task<> Upkeep::sweep(Components inputs) {
  const ComponentPtr first = inputs.front();
  const Position begun = sweeps().begun;
  const auto has_work = [first, tombstones = contents_.tombstones(), shape = contents_.memory().shape()] {
    ComponentReader reader(first);
    return first->info.kind != ComponentKind::kRecords ||
           HiddenInComponent(tombstones, first->info).changes_any(reader, shape);
  };
  if (co_await offload(runtime_, scheduler_.merge_priority(), has_work)) {
    co_await run_merge(std::move(inputs));
    ++runtime_.metrics()["lsm_swept_components_total"];
  } else {
    first->passed_by_sweep = begun;
  }
}

Task<ComponentPtr> Upkeep::write_receipts(std::function<Batch()> make) {
  const Store& store = contents_.store();
  auto output = store.new_component(store.generation(), 0, false);
  output->info.kind = ComponentKind::kReceipts;
  return offload(runtime_, Priority::kFlush,
                 [writer = std::make_shared<ComponentWriter>(std::move(output), receipt_shape()),
                  make = std::move(make)] {
                   if (const Batch receipts = make(); receipts.rows > 0) writer->add(RowSource::of(receipts));
                   return writer->finish();
                 });
}

Task<> Upkeep::save_rules(std::shared_ptr<const TombstoneView> view, bool ends_sweep, Checkpoint& checkpoint,
                          Store::Edit& edit) {
  const std::shared_ptr<const ErasureRules> rules = view->rules;
  const Position swept = ends_sweep ? view->sweeps.begun : view->sweeps.ended;
  checkpoint.sweeps = {view->sweeps.begun, swept};
  checkpoint.erasure_shape = rules->shape();
  if (rules->empty()) co_return;
  if (ends_sweep && rules->shape().secret) {
    const ComponentPtr receipts =
        co_await write_receipts([rules, swept] { return receipts_for(rules->through(swept)); });
    if (receipts) edit.added.push_back(receipts);
  }
  checkpoint.erasure_rules = co_await offload(runtime_, Priority::kFlush, [rules, swept, ends_sweep] {
    const Batch left = ends_sweep ? rules->after(swept).rows() : rules->rows();
    return left.rows > 0 ? to_bytes(left) : Bytes();
  });
}

}  // namespace millrace::lsm
