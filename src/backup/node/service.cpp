#include "backup/node/service.h"

#include "backup/node/copy.h"
#include "backup/node/relay.h"
#include "catalog/model/change.h"
#include "consensus/snapshots.h"
#include "partition/host/disk_watch.h"
#include "partition/host/hosted_table.h"
#include "partition/replica/colocated_store.h"

namespace millrace::backup {
namespace {

// A request keeps both alive, since a replica refers to its table.
struct Held {
  std::shared_ptr<partition::HostedTable> table;
  std::shared_ptr<partition::Replica> replica;  // Null if the node has none.
};

}  // namespace

class Service::Impl {
 public:
  Impl(Rpc& rpc, const consensus::Host& groups, partition::Host& partitions, lsm::Scheduler& scheduler,
       OpenStore open_store)
      : runtime_(rpc.runtime()),
        partitions_(partitions),
        scheduler_(scheduler),
        open_store_(std::move(open_store)),
        throttle_(runtime_, groups),
        handlers_{serve_copy(rpc, &Impl::save), rpc.serve<CheckRestored>(std::bind_front(&Impl::check, this)),
                  serve_copy(rpc, &Impl::restore),
                  rpc.serve<NextStoreCall>(std::bind_front(&Impl::next_call, this))} {}

 private:
  // A copy may rightly take hours, so its caller cannot tell when to turn to another replica.
  template <class Request>
  std::shared_ptr<void> serve_copy(Rpc& rpc, Task<typename Request::Reply> (Impl::*copy)(Request)) {
    return rpc.serve<Request>([this, copy](Caller /*caller*/, Request request) {
      const partition::TableId table = request.table;
      return partition::unless_disk_hangs(runtime_, partitions_, table, (this->*copy)(std::move(request)));
    });
  }

  Held find(partition::TableId id, partition::PartitionId partition) const {
    const std::shared_ptr<partition::HostedTable> table = partitions_.find(id);
    table->note_use();
    const auto found = table->replicas().find(partition);
    return {table, found == table->replicas().end() ? nullptr : found->second};
  }

  // Either the request or its relay may come first.
  std::shared_ptr<RelayedStore> channel(uint64_t number) {
    std::erase_if(channels_, [](const auto& entry) { return entry.second.expired(); });
    std::shared_ptr<RelayedStore> store = channels_[number].lock();
    if (!store) channels_[number] = store = std::make_shared<RelayedStore>(runtime_);
    return store;
  }

  Task<std::shared_ptr<ObjectStore>> open(const Access& access) {
    if (const auto* relayed = std::get_if<Relayed>(&access)) co_return channel(relayed->channel);
    const auto& [location, proof] = std::get<Direct>(access);
    std::shared_ptr<ObjectStore> store = open_store_ ? open_store_(location) : nullptr;
    if (!store || !co_await store->get(proof))
      throw Error(sqlstate::kStoreFailed, "it does not have the same files");
    co_return store;
  }

  Task<StoreCall> next_call(Caller /*caller*/, NextStoreCall request) {
    const std::shared_ptr<RelayedStore> store = channel(request.channel);
    co_return co_await store->serve(std::move(request));
  }

  Task<SavePartition::Reply> save(SavePartition request) {
    const std::shared_ptr<ObjectStore> store = co_await open(request.access);
    const Held held = find(request.table, request.partition);
    std::optional<partition::Image> image;
    if (held.replica) image = co_await held.replica->take_image();
    if (!image) co_return SavePartition::Reply{{held.table->redirect(request.partition)}};
    for (const auto& [id, columns] : request.columns) {
      const partition::Store& own = held.replica->store();
      const partition::ColocatedStore* dimension = own.colocated(id);
      const std::string& name = held.table->table(id)->name;
      if (id != request.table && dimension == nullptr)
        throw Error(sqlstate::kUnavailable, "table {} has not reached every partition yet", name);
      if ((dimension != nullptr ? dimension->rows : own).records().shape().types.size() > columns)
        throw Error(sqlstate::kChangedMeanwhile, "table {} has been altered", name);
    }
    const CopyContext context{{runtime_, *store}, scheduler_, throttle_};
    co_return co_await upload(context, *held.replica, std::move(*image), request);
  }

  Task<CheckRestored::Reply> check(Caller /*caller*/, CheckRestored request) {
    const Held held = find(request.table, request.partition);
    if (!held.replica) co_return {};
    co_return {held.replica->is_restored() && !held.replica->group().status().lacking,
               held.replica->can_restore()};
  }

  Task<std::monostate> restore(RestorePartition request) {
    const std::shared_ptr<ObjectStore> store = co_await open(request.access);
    const Held held = find(request.table, request.partition);
    const partition::TablePtr table = held.table->table();
    if (!table->is_restoring)
      throw Error(sqlstate::kInvalidParameter, "table {} is not being restored", table->name);
    if (!held.replica || !held.replica->can_restore()) co_return {};

    const std::string directory =
        fmt::format("{}/restore-{:016x}", consensus::Snapshots::kStagingDirectory, runtime_.random());
    const auto until_done =
        on_release([storage = scheduler_.storage(), directory] { storage->discard(directory); });
    const CopyContext context{{runtime_, *store}, scheduler_, throttle_};
    consensus::ReceivedSnapshot files = co_await download(context, table, request, directory);
    for (partition::TableId unused = UINT32_MAX;
         partition::AttachedDimension& dimension : request.saved.header.colocated)
      dimension.id =
          request.dimensions.contains(dimension.id) ? request.dimensions.at(dimension.id) : unused--;
    // Receipts in no file are those of a table that this cluster has, or that was dropped.
    co_await held.replica->restore(std::move(files), request.saved.header, !request.erasures.given.empty());
    co_return {};
  }

  Runtime& runtime_;
  partition::Host& partitions_;
  lsm::Scheduler& scheduler_;
  OpenStore open_store_;
  Throttle throttle_;
  std::map<uint64_t, std::weak_ptr<RelayedStore>> channels_;
  std::vector<std::shared_ptr<void>> handlers_;
};

Service::Service(Rpc& rpc, const consensus::Host& groups, partition::Host& partitions,
                 lsm::Scheduler& scheduler, OpenStore open_store)
    : impl_(std::make_unique<Impl>(rpc, groups, partitions, scheduler, std::move(open_store))) {}

Service::~Service() = default;

}  // namespace millrace::backup
