// Lets the simulator disable one safety rule, to show that its checks detect the resulting bug.
// No option, file or request of the shoal executable disables a rule.
#pragma once

#include <cstdint>

namespace shoal {

enum class SafetyRule : std::uint8_t {
  kNone,
  kFlushIndexBeforeSegmentDeletion,
  kRecordAbortDecision,
  kKeepCommitDecisionUntilResolved,
  kFenceWideningInstall,
  kCheckRetryRecord,
  kCheckDataEpoch,
  kStopServingAtHandoff,
  kRefuseDuplicateImport,
  kVerifyMovedRecords,
  kVerifyWidenedEntries,
  kVerifySegmentUsage,
  kConfirmWrites,
  kRebuildFromOneIndex,
  kConfirmTermBeforeRejoin,
  kRequireProofOfDisk,
  kCheckMemberEpoch,
  kCheckDirectoryOwner,
  kFenceAttach,
  kWaitOutPreviousLeases,
  kRaiseClockBeforeListing,
  kBreakTransactionDeadlock,
  kCheckDirectoryLayout,
  kMoveIdCounter,
  kLockAncestors,
  kFenceChunkBeforeRead,
  kCheckDirectoryVersion,
  kCheckPageLease,
  kWaitOutPreviousWatches,
  kWatchBeforeLeaseEnds,
  kRecallPagePermits,
  kRecallInheritedPagePermits,
  kRefusePermitDuringOpenWrite,
  kKnowEveryOpener,
  kFenceUnloggedRefusal,
  kCheckStagedAppend,
  kCheckLinkDrop,
  kKeepWrittenBlocks,
  kCarryRecallsInRenewal,
  kDiscardOvertakenGrant,
  kEndLeasesWithEpoch,
  kWaitForProxyClients,
  kWaitOutPreviousProxy,
  kWaitOutRemovedProxy,
  kDrainProxyClients,
  kConfirmProxyLeadership,
  kConfirmOwnerLeadership,
  kEndLeasesOfSilentOwner,
  kRecallEndedProxyLeases,
  kRecallMovedLeases,
  kRefetchForLateReader,
  kLogProxySets,
  kCountProxiedOpeners,
  kRecallDirectoryAttributes,
  kVerifyCheckedInode,
  kRefuseExpiredRequest,
  kRefuseEvictedMutation,
  kMoveEvictions,
  kWaitOutEvictedCaches,
  kFenceOverdueWrite,
  kRefuseBatchedHardLinks,
  kOrderBatchedEntryAndInode,
  kRecallShortLeases,
  kWaitOutShortLeases,
  kDrainShortLeases,
  kRefuseShortLeaseDuringChange,
  kDiscardOvertakenShortLease,
  kRecallMissingNames,
};

inline SafetyRule disabled_safety_rule = SafetyRule::kNone;

inline bool is_enforced(SafetyRule rule) { return rule != disabled_safety_rule; }

}  // namespace shoal
