#include "lsm/copy/messages.h"
#include "audit/protocol.h"
#include "backup/node/protocol.h"
#include "backup/node/status.h"
#include "backup/node/status_messages.h"
#include "base/client_event.h"
#include "catalog/protocol.h"
#include "catalog/replication/presence.h"
#include "catalog/replication/receipts.h"
#include "consensus/envelope.h"
#include "consensus/protocol.h"
#include "consensus/snapshot_messages.h"
#include "erasure/lakes.h"
#include "erasure/protocol.h"
#include "feed/cut_links.h"
#include "feed/relay.h"
#include "kafka/protocol.h"
#include "layouts/tests/contents.h"
#include "lsm/background/scheduler.h"
#include "node/consent.h"
#include "node/protocol.h"
#include "node/secret.h"
#include "partition/clock/poll.h"
#include "partition/clock/protocol.h"
#include "partition/host/epoch_messages.h"
#include "partition/replica/dimension_copies.h"
#include "partition/replica/find_records.h"
#include "partition/routing/audit_notes.h"
#include "partition/routing/erasure.h"
#include "partition/routing/protocol.h"
#include "partition/routing/tell_of_write.h"
#include "publication/lake/protocol.h"
#include "publication/protocol.h"
#include "query/command/activity_messages.h"
#include "query/exec/core/messages.h"
#include "query/exec/core/query_log_messages.h"
#include "query/source_messages.h"
#include "query/system_view_messages.h"
#include "server/oidc/protocol.h"
#include "server/remote.h"
#include "window/export/compaction_messages.h"
#include "window/export/frozen_windows.h"
#include "window/merging/protocol.h"
#include "window/merging/purge.h"
#include "window/read/readers.h"
#include "window/read/saved_scans.h"
#include "window/source/protocol.h"
#include "window/subscribe/purge.h"

namespace millrace::layouts {

void add_messages(Description& description) {
  description.add_messages<audit::ListSegments, audit::AppendEvents, audit::ReadSegment>();
  description.add_messages<catalog::CollectReceipts, catalog::OfferUpdate, catalog::FetchPiece>();
  description
      .add_messages<catalog::ReadName, catalog::HasLostNode, catalog::AwaitDrops, catalog::CheckBareName>();
  description.add_messages<backup::SavePartition, backup::CheckRestored, backup::RestorePartition,
                           backup::NextStoreCall, backup::ReportBackup, backup::ListBackups>();
  description.add_messages<ClientEvent, partition::NoteRequest, partition::NoteCorrection,
                           partition::AnnounceCorrections>();
  description.add_messages<catalog::Announcement, catalog::PassOn, catalog::Consult, catalog::AwaitVersion,
                           catalog::Load, catalog::Sizes, catalog::FloorsDue, catalog::Describe,
                           catalog::Administer, catalog::StorePlan, catalog::ActivatePlan, catalog::Meet,
                           catalog::ListTags, catalog::CheckMembers, catalog::Inquire, catalog::Found>();
  description.add_messages<consensus::Peers::Envelope, consensus::HasLost, consensus::Reaches,
                           consensus::KeepWitness, consensus::Snapshots::OfferRequest,
                           consensus::Snapshots::ChunkRequest>();
  description.add_messages<erasure::Purge, erasure::ForgetErased, erasure::PurgeLog, erasure::IsPurging,
                           erasure::VacuumIsDue, erasure::NoteErased, erasure::EndReaders>();
  description.add_messages<feed::RelayRows, feed::PassOnReport, partition::AskAfterWrites>();
  description.add_messages<kafka::AskReader, kafka::ListSettingAside, query::ListReaderTerms>();
  description.add_messages<lsm::PauseMerges, lsm::ReadManifest, lsm::ManifestChanged, lsm::ReadComponent,
                           lsm::CheckComponent>();
  description.add_messages<node::Inspect, node::InspectSecret, node::GiveConsent>();
  description.add_messages<
      partition::ReadWallClock, partition::ReadWallClocks, partition::WakeFollower, partition::ReportFeed,
      partition::FollowClock, partition::FollowHead, partition::RecordLogs, partition::RecordThroughHead,
      partition::ClockCommand, partition::ReadHeaders, partition::ReadEpoch, partition::FetchDimension,
      partition::FindRecords, partition::ErasureCommand, partition::WriteRows, partition::CheckLeading,
      partition::TellOfWrites, partition::RestatePeriod, partition::AwaitLevel>();
  description.add_messages<publication::ListSenders, publication::FindPeriods, publication::WritePeriod,
                           erasure::FlushLakes, erasure::ListSetAside>();
  description.add_messages<query::ListSessions, query::InterruptSessions, query::CancelByKey,
                           query::RunFragment, query::HelpScan, query::TakePortion, query::ReturnPage,
                           query::FragmentStarted, query::DeliverPage, query::HoldShards, query::FetchShard,
                           query::RunShard, query::ListReplicas>();
  description.add_messages<query::ReportUsage, query::FlushUsage, query::ListStatements>();
  description.add_messages<server::WatchRequest, server::VerifyRequest, server::oidc::KeysRequest>();
  description.add_messages<
      window::RewriteWindows, window::ListNeededRows, window::DropOtherRows, window::Follow, window::Nudge,
      window::ReadWindows, window::ReadPage, window::GetLayout, window::LayoutChanged, window::CopyPanes,
      window::ShedLoad, window::TakeChanges, window::DescribeShard, window::PurgePanes, window::ReadHeads,
      window::ReadSavedRows, window::PullPanes, window::GatherPanes, window::SurveyRecords,
      window::GatherSurveys, window::FetchPinnedVersion, window::WarnOfFrozenWindows,
      window::PurgeSubscribers, window::NoteReadingCosts, window::ListReadingCosts>();
}

}  // namespace millrace::layouts
