#include "server/service/operation_list.h"

#include <array>

namespace shoal {

std::span<const Operation* const> list_operations() {
  static constexpr std::array kOperations{
      &kAcknowledgeRecallOperation,
      &kAdvanceAccessTimeOperation,
      &kAnnounceMoveOperation,
      &kAppendOperation,
      &kChangePageLeaseOperation,
      &kCheckHoleSpaceOperation,
      &kCheckReplicationOperation,
      &kCheckUndecidedOperation,
      &kConfirmMissingInodeOperation,
      &kDescribeClientsOperation,
      &kDescribeDirectoryShareOperation,
      &kDescribeSetOperation,
      &kDetachDirectoryOperation,
      &kEvictClientOperation,
      &kExecuteOperation,
      &kFenceMovesOperation,
      &kFetchDirectoryOperation,
      &kFindLockConflictOperation,
      &kGetActivityOperation,
      &kGetAttributesOperation,
      &kGetDirectoryTimeOperation,
      &kGetExactTimesOperation,
      &kGetInodeOperation,
      &kGetManyAttributesOperation,
      &kGetPermissionsOperation,
      &kGetUsageOperation,
      &kHeartbeatOperation,
      &kImportBatchOperation,
      &kInitializeSetOperation,
      &kLeaseShareOperation,
      &kListDataRangesOperation,
      &kListNarrowDirectoryOperation,
      &kListWatcherOperation,
      &kListWideDirectoryOperation,
      &kLookupOperation,
      &kPinListingOperation,
      &kPingOperation,
      &kPollDirectoryTimeOperation,
      &kPrepareOperation,
      &kProxyReadOperation,
      &kPullEntriesOperation,
      &kReadBatchOperation,
      &kReadBlobsOperation,
      &kReadChunkOperation,
      &kRecallReadLeaseOperation,
      &kRecoverTransactionOperation,
      &kRelayMoveOperation,
      &kReleaseEvictedClientOperation,
      &kReleaseReadLeaseOperation,
      &kReleaseWriteLeaseOperation,
      &kRenewAppendOperation,
      &kRenewHandlesOperation,
      &kRenewPageLeaseOperation,
      &kRenewLeasesOperation,
      &kRepairDirectoryOperation,
      &kReportClosedFilesOperation,
      &kReserveChunksOperation,
      &kResolveOperation,
      &kRestoreEntriesOperation,
      &kRunMoveOperation,
      &kScanRecordsOperation,
      &kScanUsageOperation,
      &kSetAttributesOperation,
      &kSetExtendedAttributeOperation,
      &kSetFileLocksOperation,
      &kSetIncarnationOperation,
      &kTouchDirectoriesOperation,
      &kTransferFileUsesOperation,
      &kTrimChunksOperation,
      &kUnpinListingOperation,
      &kWriteChunkOperation,
      &kWriteInodeOperation,
  };
  return kOperations;
}

std::span<const MaintenanceOperation* const> list_maintenance_operations() {
  static constexpr std::array kOperations{
      &kAbortWideningOperation,      &kAdoptMovesOperation,       &kAdvanceMoveOperation,
      &kBeginWideningOperation,      &kCollectGarbageOperation,   &kCountInodesOperation,
      &kDefragmentChunkOperation,    &kExpireFileLocksOperation,  &kExpireOpenWritesOperation,
      &kFenceWriteLeaseOperation,    &kFinishTruncationOperation, &kFinishWideningOperation,
      &kInstallEntriesOperation,     &kMarkRecordOperation,       &kRaiseClockOperation,
      &kRecordProxyClientsOperation, &kRecordSilencesOperation,   &kRemoveNarrowEntriesOperation,
      &kSetShareLeaseOperation,      &kUpdateLeasesOperation,
  };
  return kOperations;
}

}  // namespace shoal
