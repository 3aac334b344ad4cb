#include "window/source/survey.h"

#include "window/source/pull.h"

#include "partition/routing/agents.h"

namespace millrace::window {
namespace {

using partition::PartitionId;

// A leader answers within about a second, if only to refuse.
constexpr Duration kSurveyTimeMax = 2500ms;
constexpr size_t kChangesMax = 256;

SurveyRecords narrowed(const SurveyRecords& request, std::vector<PartitionId> partitions) {
  return {request.table,       std::move(partitions), request.range, request.level, request.changes_after, {},
          request.pinned_read, request.only_renews};
}

Task<Result<partition::Redirects>> add_answer(Task<Result<SurveyRecords::Reply>> call, Survey& found) {
  Result<SurveyRecords::Reply> reply = co_await call;
  if (!reply) co_return std::unexpected(reply.error());
  widen(found.extent, reply->extent);
  found.cutoff = std::max(found.cutoff, reply->cutoff);
  found.seal = std::min(found.seal, reply->seal);
  found.restated = std::max(found.restated, reply->restated);
  std::ranges::copy(reply->changes, std::back_inserter(found.changes));
  partition::coalesce(found.changes, kChangesMax);
  if (reply->lacked_dimension || reply->redirects.empty()) found.lacked_dimension = reply->lacked_dimension;
  if (reply->joined) (found.joined ? *found.joined : found.joined.emplace()).add(std::move(*reply->joined));
  co_return std::move(reply->redirects);
}

Task<std::shared_ptr<const Survey>> survey_as_encoded(const Context& context, std::string encoded) {
  auto [request, patience] = from_stored<std::pair<SurveyRecords, Duration>>(Bytes::copy_of(encoded));
  co_return std::make_shared<Survey>(co_await survey(context, std::move(request), patience));
}

}  // namespace

Error unreachable(const partition::Router& router, partition::TableId table,
                  std::span<const PartitionId> missing, std::optional<partition::TableId> lacked_dimension) {
  if (!lacked_dimension) return partition::unreachable(*router.table(table), missing);
  return partition::unreachable(*router.table(*lacked_dimension), std::array<PartitionId, 1>{0});
}

Task<Survey> survey_leaders(partition::Router& router, SurveyRecords request, Duration patience) {
  Survey found;
  const auto attempt = [&](Address node, std::vector<PartitionId> some) {
    return add_answer(router.rpc().call(std::move(node), narrowed(request, std::move(some)), kSurveyTimeMax),
                      found);
  };
  found.missing = co_await partition::scatter(router, request.table, request.partitions, patience, attempt);
  co_return found;
}

Task<Survey> survey(const Context& context, SurveyRecords request, Duration patience) {
  if (context.router.branches(*context.router.table(request.table)).is_flat())
    co_return co_await survey_leaders(context.router, std::move(request), patience);
  Survey found;
  const auto attempt = [&](Address node, std::vector<PartitionId> some) {
    const GatherSurveys message{narrowed(request, std::move(some)), std::min(patience / 2, kGatherPatience)};
    return add_answer(context.rpc.call(std::move(node), message, message.patience + kSurveyTimeMax), found);
  };
  // Each node keeps to its own gatherers, and so to a few links.
  found.missing = co_await partition::scatter_to_agents(context.router, request.table, request.partitions,
                                                        checksum(context.rpc.self()), patience, attempt);
  co_return found;
}

Task<Survey> shared_survey(const Context& context, SurveyRecords request, Duration patience) {
  if (!context.surveys)
    context.surveys = std::make_unique<Context::Surveys>(
        context.runtime, std::bind_front(survey_as_encoded, std::cref(context)));
  co_return *co_await context.surveys->get(std::string(to_stored(std::pair(request, patience)).view()));
}

Task<Survey> survey_changes(const Context& context, partition::TableId table, partition::ReadLevel level,
                            uint32_t number, Duration patience, Timestamp seal,
                            std::vector<partition::PartitionId> given_up) {
  level.confirmed = true;
  level.sealed_through = seal;
  Survey found = co_await survey(context,
                                 {table,
                                  without(context.router.table(table)->partition_ids(), given_up),
                                  {kEndOfTime - 1us, kEndOfTime},
                                  std::move(level),
                                  number},
                                 patience);
  found.missing.insert(found.missing.end(), given_up.begin(), given_up.end());
  std::ranges::sort(found.missing);
  co_return found;
}

}  // namespace millrace::window
