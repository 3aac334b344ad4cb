#include "audit/event.h"
#include "backup/archive/manifest.h"
#include "catalog/model/change.h"
#include "catalog/replication/identity.h"
#include "catalog/replication/replica.h"
#include "column/integer_format.h"
#include "consensus/continuity.h"
#include "consensus/envelope.h"
#include "consensus/log/frame.h"
#include "consensus/small_group.h"
#include "layouts/tests/contents.h"
#include "lsm/disk/index.h"
#include "lsm/disk/summary_index.h"
#include "lsm/rows/erasures.h"
#include "lsm/rows/manifest.h"
#include "partition/clock/record.h"
#include "partition/replica/store.h"
#include "partition/routing/change_log.h"
#include "publication/checkpoint.h"
#include "query/plan/fragment.h"
#include "runtime/hello.h"
#include "window/definition/plan.h"
#include "window/definition/replacement.h"
#include "window/merging/pane_files.h"
#include "window/read/records.h"
#include "window/results/window_version.h"
#include "window/sharing/layout.h"

namespace millrace::layouts {

void add_stored(Description& description) {
  description.add_types<Hello, integer_format::Encoding>();
  description.add_types<consensus::Membership, consensus::Witness, consensus::Continuity::Notes,
                        consensus::SmallGroup::Saved, consensus::Peers::Envelope::Head, consensus::Message,
                        consensus::FrameHeader>();
  description
      .add_types<lsm::Manifest, lsm::FieldLocation, lsm::SummaryIndex, lsm::Erasure, lsm::ErasureShape>();
  description.add_types<partition::Entry, partition::PartitionState, partition::LoggedChanges,
                        partition::ClockRecord, partition::RollupMark>();
  description.add_types<catalog::Identity, catalog::CatalogReplica::Stored>();
  description.add_types<audit::Event>();
  description
      .add_types<window::ViewPlan, window::Layout, window::PaneSetDef, window::PaneFiles::Manifest,
                 window::PackedPane, window::WindowResult, window::Basis, window::Piece, window::Head>();
  description.add_types<query::Fragment>();
  description.add_types<backup::Manifest, backup::Contents, backup::ObjectInfo>();
  description.add_types<publication::Position, window::FormerWindows>();
  description.add_variant<consensus::Record>("consensus::Record");
  description.add_variant<catalog::Change>("catalog::Change");
  description.add_variant<catalog::CatalogReplica::Command>("catalog::CatalogReplica::Command");
}

}  // namespace millrace::layouts
