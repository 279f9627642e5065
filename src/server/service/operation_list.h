// Declares every descriptor. Each is defined in the file that has the name of its field.
#pragma once

#include "server/service/operation.h"

namespace shoal {

extern const Operation kAcknowledgeRecallOperation;
extern const Operation kAdvanceAccessTimeOperation;
extern const Operation kAnnounceMoveOperation;
extern const Operation kAppendOperation;
extern const Operation kChangePageLeaseOperation;
extern const Operation kCheckHoleSpaceOperation;
extern const Operation kCheckReplicationOperation;
extern const Operation kCheckUndecidedOperation;
extern const Operation kConfirmMissingInodeOperation;
extern const Operation kDescribeClientsOperation;
extern const Operation kDescribeDirectoryShareOperation;
extern const Operation kDescribeSetOperation;
extern const Operation kDetachDirectoryOperation;
extern const Operation kEvictClientOperation;
extern const Operation kExecuteOperation;
extern const Operation kFenceMovesOperation;
extern const Operation kFetchDirectoryOperation;
extern const Operation kFindLockConflictOperation;
extern const Operation kGetActivityOperation;
extern const Operation kGetAttributesOperation;
extern const Operation kGetDirectoryTimeOperation;
extern const Operation kGetInodeOperation;
extern const Operation kGetManyAttributesOperation;
extern const Operation kGetPermissionsOperation;
extern const Operation kGetUsageOperation;
extern const Operation kImportBatchOperation;
extern const Operation kInitializeSetOperation;
extern const Operation kListDataRangesOperation;
extern const Operation kListNarrowDirectoryOperation;
extern const Operation kListWatcherOperation;
extern const Operation kListWideDirectoryOperation;
extern const Operation kLookupOperation;
extern const Operation kPinListingOperation;
extern const Operation kPingOperation;
extern const Operation kPollDirectoryTimeOperation;
extern const Operation kPrepareOperation;
extern const Operation kProxyReadOperation;
extern const Operation kPullEntriesOperation;
extern const Operation kReadBatchOperation;
extern const Operation kReadBlobsOperation;
extern const Operation kReadChunkOperation;
extern const Operation kRecallReadLeaseOperation;
extern const Operation kRecoverTransactionOperation;
extern const Operation kRelayMoveOperation;
extern const Operation kReleaseEvictedClientOperation;
extern const Operation kReleaseReadLeaseOperation;
extern const Operation kReleaseWriteLeaseOperation;
extern const Operation kRenewAppendOperation;
extern const Operation kRenewHandlesOperation;
extern const Operation kRenewPageLeaseOperation;
extern const Operation kRenewLeasesOperation;
extern const Operation kRepairDirectoryOperation;
extern const Operation kReportClosedFilesOperation;
extern const Operation kReserveChunksOperation;
extern const Operation kResolveOperation;
extern const Operation kRestoreEntriesOperation;
extern const Operation kRunMoveOperation;
extern const Operation kScanRecordsOperation;
extern const Operation kScanUsageOperation;
extern const Operation kSetAttributesOperation;
extern const Operation kSetExtendedAttributeOperation;
extern const Operation kSetFileLocksOperation;
extern const Operation kSetIncarnationOperation;
extern const Operation kTouchDirectoriesOperation;
extern const Operation kTransferFileUsesOperation;
extern const Operation kTrimChunksOperation;
extern const Operation kUnpinListingOperation;
extern const Operation kWriteChunkOperation;
extern const Operation kWriteInodeOperation;

extern const MaintenanceOperation kAbortWideningOperation;
extern const MaintenanceOperation kAdoptMovesOperation;
extern const MaintenanceOperation kAdvanceMoveOperation;
extern const MaintenanceOperation kBeginWideningOperation;
extern const MaintenanceOperation kCollectGarbageOperation;
extern const MaintenanceOperation kCountInodesOperation;
extern const MaintenanceOperation kDefragmentChunkOperation;
extern const MaintenanceOperation kExpireFileLocksOperation;
extern const MaintenanceOperation kExpireOpenWritesOperation;
extern const MaintenanceOperation kFenceWriteLeaseOperation;
extern const MaintenanceOperation kFinishTruncationOperation;
extern const MaintenanceOperation kFinishWideningOperation;
extern const MaintenanceOperation kInstallEntriesOperation;
extern const MaintenanceOperation kMarkRecordOperation;
extern const MaintenanceOperation kRaiseClockOperation;
extern const MaintenanceOperation kRecordProxyClientsOperation;
extern const MaintenanceOperation kRecordSilencesOperation;
extern const MaintenanceOperation kRemoveNarrowEntriesOperation;
extern const MaintenanceOperation kUpdateLeasesOperation;

}  // namespace shoal
