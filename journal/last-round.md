# The last round

Passes so far: **4** of 4.

Pass 1, on 2027-01-09, had three independent, model-run tests of b222fc28 (the areas that end in 2), and ten of the fixes (those that end in 3 or 4).

Pass 2, on the same day, had three of d56cad7b (5), and six of its fixes (6).

Pass 3, on the same day, had three of 467ed3cd (8), and seven of its fixes (9). CI refused it ([port-collision](bugs/port-collision.md)), so it lands with pass 4.

Pass 4, on 2027-01-09 and 10, had three of a93e50a8 (10), and four of its fixes and of the memory budgets (11). The last two of those had 17 minutes.

## Cost in speed

`pawl bench --workload fleet --keys 1000000 --rate 400000 --warm-up 15s --duration 15s`, in three alternating runs on an otherwise idle machine with 32 cores, shows none.
`zipf` costs 9 to 15% more CPU at 3 million messages/s, and no longer sustains 4.5 million; [Performance](../docs/performance.md) has those runs, of db2b53aa and 1f1aab63. The cause is not traced.
In the second pair, one run of each commit missed the latency limit, with 8% and 25% steal time. In the third, a run of b222fc28 missed it through slow syncs. No connector was measured.

| Commit | Server µs per message | Acknowledgement p99, ms |
|---|---|---|
| b222fc28 | 11.32, 10.36, 11.35 | 34.6, 34.3, 34.8 |
| 9390057e | 11.03, 10.06, 10.73 | 34.0, 34.4, 34.1 |
| b222fc28, again | 11.79, 13.06, 16.39 | 35.2, 35.4, 61.2 |
| c1137cca | 16.39, 12.21, 11.93 | 58.9, 38.3, 36.0 |
| b222fc28, a third time | 12.79, 10.91, 12.17 | 37.8, 37.7, 301.8 |
| 750e4f2e | 10.76, 11.38, 10.81 | 36.0, 33.2, 33.8 |

## Untried leads

- **History:** a former voter that a cancelled drain takes back. Some rebuilds failed in mixed clusters after moves at cluster version 2, which copies no history; that cause is not confirmed.
- **Core:** 16 failed handovers of a stopping leader in 0.5 s; `EpochStarter` beside a very slow download of the catalog; handovers for stalls and cold leaders beside an expired certificate; a crash inside `Quarantine.addSegments`.
- **Copies of a cluster:** the catalog elected no leader after a move whose `set-address` commands ran, against the manual, while a learner or a voter that had missed a removal was stopped (seen on real processes, cause unknown); a dead member that is given its unchanged address; one empty disk beside one that missed a `node add`; proposals that never expire; `http-address` and `bind-address` after `set-address`; a directory in which an older release removed nodes; `node remove --data-dir` with another cluster's `--address`.
- **Timers:** an outage note that an older release never closes, or that a new leader drops before its catalog has the stream; reads while that note waits for a full volume.
- **Memory and space:** forwarding's `ANSWER` frames, which are in no pool; `UsageTotals` when streams are created and removed repeatedly; storage quotas at their defaults; queue reserves after repeated failovers; a wait of 57 s after a burst of 4 MiB outputs (`CheckpointThrottle`); 15 tenants whose idempotency keys take all marks; the output permit in both suspension slots; `pawl verify soak` on one small volume.
- **Versions:** the limits of 800 and 1,000 entries; generators that are seeded through WASI during the warm-up; gaps in a source's mark (known/09).
- **Kafka and MQTT:** a reset with no copy of the checkpoint; a sink whose cursor topic loses every record; lost commit or abort markers; a broker that is restored from a snapshot; a sink beside clients10/03's fault; a static member that is replaced while it joins; changed routing; the bridge's spool after a tenant is recreated.
- **Clients:** `pawl outputs` into a socket; Rust's `wasm32-wasip1`.
- **Operator's tools:** a full rotation under load; S3 lifecycle rules; a restore's lease after 24 hours, or with credentials that cannot delete; an idle leader with an untrusted clock during a restore; the owner of the file that `node add` rewrites.

## Bugs

A test that is marked "(fails)" is an expected failure. "Partly fixed" means that another trigger of the bug remains, and "not reproduced" that a suspected bug did not show.

| Id | State | Test |
|---|---|---|
| [admin6/03](bugs/admin6-03.md) | fixed by the [ledger](restore-ledger.md) | `CommandsTest.revocationBeforeClusterVersion3IsRememberedOrInDoubt`, `BackupLedgerTest.tokenThatWasRevokedAndRemovedBeforeClusterVersion3ReturnsSuspended` |
| [backlog-distance](bugs/backlog-distance.md) | fixed in 0.3.0, see [examples as functions](examples-as-functions.md) | `VehicleDistanceTest.backlogOfALapAfterOneLiveRowIsInserted` |
| [backup9/06](bugs/backup9-06.md) | no bug: an upgrade step | `CommandsTest.restoreThatNamesNoSavedTenantsKeepsATokenRevokedBeforeClusterVersion3` |
| [budgets11/01](bugs/budgets11-01.md) | fixed | `MemoryBoundsTest.aSourceCreatesNoStreamTableWhileItsTenantIsRefusedForMemory`, `MemoryBoundsTest.streamTablesOfOneTenantDoNotRefuseAnother` |
| [budgets11/02](memory-accounts.md) | fixed | `HeapAccountingTest`, `SoakTest.hostileTenantsEndNoNodeAndCostAnHonestOneNoMessage` |
| [budgets11/03](event-streams.md) | fixed | `OutputWatcherTest.idleConsumerSendsOneReadInAll` |
| [tenant/07](history-shares.md) | fixed in 0.3.0 | `HistoryShareTest.burstOfOneTenantEvictsNoHistoryOfAnother` |
| [moved-history](moved-history.md) | fixed in 0.3.0 | `HistoryExtractsTest.newReplicaCopiesTheHistoryOfALightOwner` |
| [C6](bugs/C6.md) | fixed | `DataLossTest.incarnationThatMayReuseIdsRefusesThoseOfItsSibling`, `DataLossTest.unreplicatedDeployOfACrashedLeaderDoesNotTakeAConfirmedVersionNumber`, `ClusterBindingTest.clientFollowsADescendantIncarnationButNotASibling` |
| [C9](bugs/C9.md) | fixed in 0.3.0, see [conditional writes](conditional-writes.md) | `NamedSourceTest.openSucceedsOnlyOnceItHasFencedTheEarlierProducerInEveryPartition` |
| [clients2/14](bugs/clients2-14.md) | fixed in 0.3.0, see [the MQTT spool](mqtt-spool.md) | `BridgeTest.test_refused_stream_keeps_its_order_and_holds_up_no_other` |
| [clients5/03](bugs/clients5-03.md) | partly fixed | `SourceRecoveryTest.restoreIsReportedForACompactedTopicWhoseOffsetIsAtItsStart`, `SourceRecoveryTest.restoreIsReportedForATopicThatAnEarlierPolicyHasCompacted` (fails) |
| [clients5/05](bugs/clients5-05.md) | fixed | `RecreatedStreamTest.appliedRecordIsNoDeadLetterWhileItsTenantWaitsForItsRestore` |
| [clients5/09](memory-accounts.md#replays) | fixed | `ResponseMemoryTest.tenantReadsAListWhileItsReplayRuns` |
| [clients8/03](bugs/clients8-03.md) | fixed in 0.3.0, see [examples as functions](examples-as-functions.md) | `VehicleDistanceTest.backlogAfterAShortStepIsInserted` |
| [clients8/04](csv-headers.md) | fixed | `InputOptionsTest.rowWithAColumnsNameIsRefusedUnlessItIsDeclaredData` |
| [clients9/02](csv-headers.md) | fixed | `InputOptionsTest.rowWithAColumnsNameIsRefusedUnlessItIsDeclaredData` |
| [clients9/03](bugs/clients9-03.md) | fixed | `SinkRecoveryTest.lossOfEveryCursorSinceTheFirstStartIsReported`, `SinkRecoveryTest.lossOfTheFirstTransactionIsReported` |
| [clients10/01](bugs/clients10-01.md) | fixed in 0.3.0, see [examples as functions](examples-as-functions.md) | `VehicleDistanceTest.backlogThatStartsWithAPauseIsInserted` |
| [clients10/02](csv-headers.md) | fixed | `InputOptionsTest.rowWithAColumnsNameIsRefusedUnlessItIsDeclaredData` |
| [clients10/03](bugs/clients10-03.md) | fixed | `SourcePositionsTest`, `RestoredBrokerTest`, `ReusedOffsetTest` |
| [core2/07](bugs/core2-07.md) | fixed in 0.3.0 for processes, see [proven restarts](proven-restarts.md); a reboot still waits | `FailoverTest.groupResumesAfterItsLeaderRestartsBesideASkewedClockAndADeadNode`, `FailoverTest.groupResumesAfterItsLeaderRebootsBesideASkewedClockAndADeadNode` (fails) |
| [core2/10](bugs/core2-10.md) (D23) | fixed in 0.3.0, see [conditional writes](conditional-writes.md) | `LifecycleCommandsTest.putWithOnlyAGenerationKeepsALaterMessage` |
| [core2/11](bugs/core2-11.md) (D7) | fixed in 0.3.0 for senders of `sequence_epoch`, and the contract for others; see [reused sequences](reused-sequences.md) | `AdministrationApiTest.afterAnErasureARetryIsADuplicateAndAHigherEpochApplies`, `SequenceReuseTest` |
| [core8/01](bugs/core8-01.md) | fixed in 0.3.0, see [complete replicas](complete-replicas.md) | `HistoryCopyTest.moveGetsTheInputsOfSourcesThatAreSilentForOverAMinute`, `HistoryCopyWaitTest.outagesOfEachReplicaInTurnLoseNoInput` |
| [core8/06](bugs/core8-04.md) | partly fixed | `HistoryCopyTest.diskThatIsReplacedDuringAFullStopGetsTheInputsOfBothPeers`, `HistoryCopyTest.snapshotForAReplacedDiskWaitsForASlowFlush`, `HistoryCopyTest.replacedDiskThatARestartedLeaderNeedsToCommitGetsTheInputsOfADemotedPeer` (fails) |
| [core8/07](bugs/core8-07.md) | [fixed in 0.3.0](refusals-hold-timers.md) | `RolloutTest.timerOfARefusedKeyWaitsForItsMessages`, `SilenceAlertPropertyTest` |
| [core8/08](bugs/core8-08.md) | [fixed in 0.3.0](refusals-hold-timers.md) | `QuotaDeadlockTest.timerWaitsWhileDeadLettersRefuseItsKeyAndAForwardedMessageWaits`, `SilenceAlertPropertyTest` |
| [core10/02](bugs/core10-02.md) | fixed in 0.3.0, see [complete replicas](complete-replicas.md) | `CompleteHistoryTest.replacedDiskThatItsLeaderNeedsToCommitGetsEveryInput` |
| [core10/03](bugs/core10-03.md) | fixed in 0.3.0, see [complete replicas](complete-replicas.md) | `HistoryCopyWaitTest.outageOfTheNewNodeBeyondTheReplacementTimeoutKeepsTheFormerReplica` |
| [core10/06](bugs/core10-06.md) | fixed in 0.3.0, see [complete replicas](complete-replicas.md) | `HistoryCopyWaitTest.outageOfTheNewNodeBeyondTheReplacementTimeoutKeepsTheFormerReplica` |
| [core/03](bugs/core-03.md) | fixed | `ForwardingAfterLossTest.resentMessageIsRefusedUntilTheLossIsAccepted`, `SimulationTest.keepsEveryInvariantAcrossAcceptedLosses` |
| [D4](bugs/D4.md) | fixed in 0.3.0 for processes, see [proven restarts](proven-restarts.md); a reboot still waits | `RestartLimitsTest.twoProcessesRestartBesideANodeThatIsDown`, `RestartLimitsTest.oldDiskAndALaggingOneWaitForTheNodeThatIsDown`, `RestartLimitsTest.twoMachinesRebootBesideANodeThatIsDown` (fails) |
| [D6](memory-accounts.md#followers) | fixed | `MemoryBoundsTest.followerWithLessMemoryThanItsLeaderStaysWithinIt`, `StorageReportsTest.leaderHasTheMemoryLimitOfItsLowestFollowerUntilThatRecovers` |
| [D15](bugs/D15.md) | fixed in 0.3.0, see [conditional writes](conditional-writes.md) | `PipedOutputsTest.outputsThatAFailedReaderHasReadAreNotCommitted` |
| [D16](bugs/D15.md) | no bug: the contract in `docs/http.md` | `HttpApiTest.twoRequestsWithoutAnIdentityAreTwoMessages` |
| [D18](suspension-slots.md) | fixed | `SuspensionTest.shortCallbackRunsWhileAllSuspensionSlotsAreTaken` |
| [D19](stream-shares.md) | fixed | `TenantIsolationTest.fullDeadLettersOfOneStreamRefuseNoMessageOfAnother`, `QuotaDeadlockTest.backlogOfOneStreamDoesNotStopTheTenantsOthers` |
| [D23](bugs/D23.md) | fixed in 0.3.0, see [conditional writes](conditional-writes.md) | `LifecycleCommandsTest.importOfAListingKeepsALaterMessage`, `EtagTest` |
| [D24](bugs/D24.md) | no bug: an upgrade step | `WrongStateTest.replayExposesAStateThatRelease010ComputedWrongly` |
| [D26](bugs/D26.md) | fixed in 0.3.0, see [confirmed commits](confirmed-commits.md) | `SoleVoterDamageTest`, `LostFileTest.damageToACommitJustBeforeACrashIsReported` |
| [engine9/04](suspension-slots.md) | fixed | `SuspensionTest.mediumCallbackWaitsForOneLongCallbackAndNotForAll` |
| [engine/06](stream-shares.md) | fixed | `RolloutTest.forwardedDeadLettersOfARolloutDoNotRefuseOtherKeys` |
| [engine/14](bugs/engine-14.md) | fixed in 0.3.0 by [declared layouts](declared-layouts.md) | `LayoutsTest.missedUpgradeIsOneStepOfTheCurrentBinaryAndConfiguration`, `VersionPropertyTest` |
| [expelled-member](bugs/expelled-member.md) | fixed | `StreamStartsTest`, `ExpelledMemberTest` |
| [fatigue-edge](bugs/fatigue-edge.md) | fixed in 0.3.0, see [examples as functions](examples-as-functions.md) | `DetectorExamplesTest.wrongTimesFromJustBeforeASilentBreakRaiseNoCertainLimit` |
| [stale-marker](marker-expiry.md) | fixed | `MarkerFileTest.returnFromAnotherDataDirectoryIsNotProven`, `ProvenRestartTest.staleMarkerIsNotConfirmedByAVoterThatAnOverrideSkipped`, `StaleMarkerProbe` |
| [history-start](bugs/history-start.md) | fixed in 0.3.0 | `HistoryStartTest` |
| [omitted-inputs](omitted-inputs.md) | fixed in 0.3.0 | `OmittedInputsCopyTest` |
| [forwarded-silence](pipeline-holds.md) | fixed | `SilenceAlertPropertyTest.onlyTheSilentKeyAlertsInLaterStages`, `TimeTest.forwardedMessageThatWaitsAtAnInstanceQuotaRaisesNoSilenceAlert` |
| [fixes11/03](bugs/fixes11-03.md) | [fixed in 0.3.0](refusals-hold-timers.md) | `TimeTest.restartDoesNotConsumeTheHoldOfAStream`, `SilenceAlertPropertyTest` |
| [heap-division](bugs/D6.md) | partly fixed | `HeapPlanTest.budgetsFitFromTheDocumentedMemoryOn`, `HeapPlanTest.budgetsFitInTheSmallestHeap` (fails) |
| [history11/01](bugs/history11-01.md) | fixed in 0.3.0, see [complete replicas](complete-replicas.md) | `HistoryCopyWaitTest.partitionResumesIfANodeRestartsSoonAfterTheNewNodeDied` |
| [history11/02](bugs/history11-02.md) | fixed in 0.3.0, see [complete replicas](complete-replicas.md) | `CompleteHistoryTest.replacedDiskThatItsLeaderNeedsToCommitGetsEveryInput` |
| [history/04](bugs/history-04.md) | fixed in 0.3.0 for processes, see [proven restarts](proven-restarts.md); a reboot still waits | `AvailabilityTest.catalogOfSixProcessesThatWereStoppedSlowlyResumesWithoutAny`, `AvailabilityTest.catalogOfSixNodesThatWereStoppedSlowlyResumesWithoutTheLast` (fails) |
| [J8](bugs/J8.md) | fixed | `SourcePositionsTest`, `UncleanElectionTest.truncationIsReportedAfterRetentionHasReachedTheCheckpoint` |
| [J15](suspected-engine-bugs.md) | not reproduced | None |
| [J16](suspected-engine-bugs.md) | fixed in 0.3.0 by [declared layouts](declared-layouts.md) | `LayoutsTest.readAfterARollbackRepeatsNoConversion`, `VersionPropertyTest` |
| [J20](suspected-replication-bugs.md) | not reproduced | None |
| [J21](suspected-engine-bugs.md) | not reproduced | None |
| [J23](suspected-engine-bugs.md) | not reproduced | None |
| [J26](stream-shares.md) | fixed | `SequencesTest.sequencesOfDeletedInstancesRefuseNoMessage` |
| [J29](third-script-engine.md) | fixed | `GuestRandomnessTest.firstValueOfACallbackDoesNotRevealItsSecond` |
| [J30](suspected-replication-bugs.md) | not reproduced | None |
| [kafka4/02](bugs/kafka4-02.md) (backlog-distance) | fixed in 0.3.0, see [examples as functions](examples-as-functions.md) | `VehicleDistanceTest.backlogBetweenLiveRowsOfAShuttleIsInserted` |
| [kafka-uncounted-range](kafka-batch-headers.md) | fixed in 0.3.0 | `SourcePositionsTest`, `SourceRecoveryTest.restoreIsNoErrorForTransactionsThatRelease020HasRead` |
| [kafka-expelled-writers](kafka-expelled-writers.md) | found and fixed before 0.3.0 | `SourcePositionsTest`, mix `EXPELLED` |
| [kafka-unsampled-reuse](kafka-compacted-positions.md) | fixed in 0.3.0, but for a remainder that is proven undetectable | `SourcePositionsTest`, `RestoredBrokerTest.lossIsToldFromCompactionAlthoughEverySampleIsCompacted` |
| [kafka6/01](bugs/kafka6-01.md) | fixed | `SourcePositionsTest`, `SourceRecoveryTest.restoreIsReportedForATopicThatAnEarlierPolicyHasCompacted` |
| [kafka9/03](bugs/kafka9-03.md) | fixed | `UnseenStreamTest.newStreamGetsNoRecordOfAPredecessorThatWasIdleSinceTheUpgrade`, `ConnectorCommandsTest.everyStreamIsANamesakeOnceANameIsEvicted` |
| [known/01](bugs/known-01.md) | no bug: outside the failure model | `OldDiskTest.twoOldDisksWaitUntilTheCurrentOnesReturn`, `OldDiskTest.twoOldDisksWithNoWitnessContinueAsAfterAPowerLoss` |
| [known/08](bugs/known-08.md) | [fixed in 0.3.0](accepted-time.md) | `JumpFilteringClockTest.jumpThatIsCorrectedAfterElevenMinutesLeavesNoTrace`, `ClockJumpTest` |
| [known/09](bugs/known-09.md) | fixed in 0.3.0, see [reused sequences](reused-sequences.md) | `NamedSourceTest.skippedSequenceIsNoDuplicateForAnotherProducer`, `ReusedSequencesTest` |
| [known/13](bugs/known-13.md) | fixed in 0.3.0, see [takeovers](takeovers.md) | `AvailabilityTest.groupsContinueIfOneNodeDiesAfterAnotherWasBrieflyCutOff`, `DoubleFaultTest` |
| [leads5/09](bugs/leads5-09.md) | no bug: outside the failure model | `LocalGrowthTest.firstNodeGetsTheAddedNodesAsPeers`, `OldDiskTest.diskAndConfigurationFromBeforeTheClusterGrewRestartAClusterOfOne` |
| [leads/07](bugs/leads-07.md) | no bug: an upgrade step | `DeadLettersTest.messageRunsAfterAResetButNotInANamesake`, `DeadLettersTest.messageRunsInAModuleThatWasResetBeforeClusterVersion3` |
| [loss6/02](bugs/loss6-02.md) | fixed | `DataLossTest.acceptedLossAppliesNoRemovalThatTheLostSuccessorDidNotApply`, `DecisionsTest` |
| [loss9/02](bugs/loss9-02.md) | fixed in 0.3.0 for processes, see [proven restarts](proven-restarts.md); a reboot still waits | `AvailabilityTest.groupsRecoverFromACrashBesideARunningNodeWithAnExpiredCertificate`, `AvailabilityTest.groupsRecoverFromARebootBesideARunningNodeWithAnExpiredCertificate` (fails) |
| [missed-thefts](bugs/missed-thefts.md) | fixed in 0.3.0, see [examples as functions](examples-as-functions.md) | `DetectorExamplesTest.clockChangeDoesNotSilentlyHideALoss` |
| [operator2/04](bugs/operator2-04.md) | fixed | `PeerLinkTest.nodeOfAReplacedAuthorityReceivesEpochOnlyWithAPinnedCertificate` |
| [operator2/09](bugs/operator2-09.md) (D17) | fixed by the [ledger](restore-ledger.md) | `BackupCommandsTest.restoreIntoTheSameClusterOmitsAnErasedKey`, `BackupLedgerTest`, `RESTORE_APPLIES_LEDGER` |
| [operator5/06](bugs/operator5-06.md) | no bug: an upgrade step | `BackupRacesTest.restoreOfABackupWithNoTimeContinuesFromTheClocks` |
| [pending-upgrade-engine](bugs/pending-upgrade-engine.md) | not reproduced | None |
| [replication3/06](bugs/replication3-06.md) | fixed in 0.3.0 for processes, see [proven restarts](proven-restarts.md); a reboot still waits | `AvailabilityTest.catalogOfSixProcessesInUnevenZonesResumesWithoutAVoter`, `AvailabilityTest.catalogOfSixNodesInUnevenZonesResumesWithoutAVoter` (fails) |
| [simulator/02](bugs/simulator-02.md) | fixed | `InterruptedInitTest.reportsNoClusterThatACrashUndoes` |
| [simulator/03](bugs/simulator-03.md) | fixed | `DelayedChangeTest.isolatedLeaderGivesNoFinalRefusalOfAnInvalidModule` |
| [storage6/02](bugs/storage6-02.md) | fixed in 0.3.0, see [salvage](salvage.md) | `SalvageTest`, `LogReferencesTest.storeOfASoleVoterNeverDependsOnItsLog` |
| [tools6/04](csv-headers.md) | fixed | `InputOptionsTest.rowWithAColumnsNameIsRefusedUnlessItIsDeclaredData` |
| [user/12](bugs/user-12.md) | fixed in 0.3.0, see [examples as functions](examples-as-functions.md) | `DetectorExamplesTest.useInAGapIsNeverATheft` |
| [W2](bugs/D4.md) | no bug: outside the failure model | `RestartLimitsTest.twoIntactDisksAndAnEmptyOneContinueAfterAPowerLoss`, `RestartLimitsTest.twoOldDisksAndAnEmptyOneContinueFromTheOldDisks` |
| [W3](bugs/D4.md) | no bug: outside the failure model | `RestartLimitsTest.plainOverrideContinuesFromIntactDisks`, `RestartLimitsTest.plainOverrideContinuesFromACopyOfADiskThatIsTooRecentForItsMarks` |
| [X6](bugs/X6.md) | not reached | `SoakTest.hostileTenantsAtMostDoubleTheLatencyOfAnHonestOne` (fails) (slower, not starved; [measured](isolation-latency.md), with no single cause) |
| [uncharged-loops](memory-accounts.md#uncharged-heap-of-many-loops) | fixed | `SoakTest.accountsCoverTheHeapOfNodesWithManyLoops` |
| [stream-starts](isolation-latency.md) | not reached | `StartPacerTest` and `PacedStartsTest` cover the pacing. The limit of 250 ms depends on timing, and has no test |
| [admin3/01](bugs/admin3-01.md) | fixed | `OutputConsumerTest.unavailablePartitionDelaysNoOutputAndTheCursorSkipsNoneOfItsOwn` |
| [admin3/02](bugs/admin3-02.md) | fixed | `SendFilesTest.lineWithASequenceDoesNotOvertakeOneWithout` |
| [admin3/03](bugs/admin3-03.md) | fixed | `AdministrationApiTest.changeIdCreatesNoRemovedStreamAndRepeatsADeletionsResult` |
| [admin3/04](bugs/admin3-04.md) | fixed | `AdministrationApiTest.cursorOfADeletedSubscriptionCommitsToAnotherButNotToANamesake` |
| [admin3/05](bugs/admin3-05.md) | fixed | `AdministrationApiTest.changeIdCreatesNoRemovedStreamAndRepeatsADeletionsResult` |
| [admin3/06](bugs/admin3-06.md) | fixed | `InputOptionsTest.valuesMayEqualColumnNames`, `InputOptionsTest.refusesASecondHeaderThatHasANumericName` |
| [admin6/01](bugs/admin6-01.md) | fixed | `BackupRacesTest.retentionKeepsTheBackupOfARestoreThatBeganAfterTheCut` |
| [admin6/02](bugs/admin6-02.md) | fixed | `BackupRacesTest.retentionPurgesOnlyHiddenObjectsThatNoKeptBackupNeeds` |
| [admin6/04](bugs/admin6-04.md) | fixed | `LaterVersionTest`, `ChangeIdVersionTest` |
| [admin6/05](bugs/admin6-05.md) | fixed | `EnforcementTest.reconnectingNodeNeverAcceptsARevokedToken` |
| [admin6/06](bugs/admin6-06.md) | fixed | `AdministrationApiTest.changeWithMoreStepsThanAPartitionRemembersRecordsItsCompletion` |
| [admin6/07](bugs/admin6-07.md) | fixed | `AdministrationApiTest.repeatedDeleteGetsItsFirstResult` |
| [backdate-marker](bugs/backdate-marker.md) | fixed | `SegmentExpiryTest.markerOfALostSegmentDoesNotBackdateItsReplacement` |
| [backlog-over-quota](bugs/backlog-over-quota.md) | fixed | `QuotaLoansTest.delayedRequestOfAnEarlierRoundDoesNotChangeTheLoan`, `QuotaLoansTest.totalThatOmitsTheLatestReportGrantsNoLoan` |
| [backup9/01](bugs/backup9-01.md) | fixed | `ActiveModuleTest.keyOutsideARestoredRolloutAdoptsThePreviousVersion`, `ActiveModuleTest.conversionDueToAKeptVersionWaitsIfTheNumberBeforeItIsLost` |
| [backup9/02](bugs/backup9-02.md) | fixed | `CommandsTest.removalOfANamesakeRevokesNoTokenOfAnEarlierTenant` |
| [backup9/03](bugs/backup9-03.md) | fixed | `CommandsTest.removedTenantsWithoutRevocationsDoNotEvictARevocation` |
| [backup9/04](bugs/backup9-04.md) | fixed | `BackupRacesTest.deadLetterDoesNotRunInANamesakeThatIsResetAfterARestore` |
| [backup9/05](bugs/backup9-05.md) | fixed | `CommandsTest.revocationsLackTheNameOfARemovedTenant` |
| [C4](bugs/C4.md) | fixed | `RepeatedRequestTest.requestThatIsHarmfulToRepeatIsRetriedOnlyIfItHadNoEffect` |
| [C8](bugs/C8.md) (D12) | fixed | `FileFaultMatrixTest` |
| [C13](bugs/C13.md) | fixed | `PutTest.startsALifetimeThatKeepsItsTimersAndFromWhichAReplayStarts` |
| [C14](bugs/clients2-05.md) | fixed | `RestoredSourceTest.recordsThatTheBackupLacksAndKafkaHasDroppedAreAnErrorUntilTheOffsetIsReset` |
| [C16](bugs/C16.md) | fixed | None |
| [catalog-only-in-memory](bugs/catalog-only-in-memory.md) | fixed | `DataLossTest.learnerThatHasOnlyFetchedTheCatalogHasNotCaughtUp` |
| [earlier-erasure-repeated](bugs/earlier-erasure-repeated.md) | fixed | `ErasureReporterTest` |
| [log-ends-at-snapshot](bugs/log-ends-at-snapshot.md) | fixed | `CompleteHistoryTest.logThatEndsAtAnotherReplicasSnapshotFillsItsGap` |
| [catalog-loss-unreported](bugs/catalog-loss-unreported.md) | fixed | `DataLossTest.lossOfBothCatalogVotersAfterAMoveIsReported` |
| [change-expired-after-loss](bugs/change-expired-after-loss.md) | fixed | `SimulationTest.keepsEveryInvariantAcrossAcceptedLosses` |
| [clients2/01](bugs/clients2-01.md) | fixed | `DeposedLeaderTest.compactedTopicReturnsNoStaleValue` |
| [clients2/02](bugs/clients2-02.md) | fixed | `SinkRecoveryTest.acceptedLossDoesNotCoverLaterLossAtTheSameOffset` |
| [clients2/03](bugs/clients2-03.md) | fixed | `RecreatedStreamTest.deadLetterIsNotAppliedOnceItsStreamExists` |
| [clients2/04](bugs/clients2-04.md) | fixed | `SinkRecoveryTest.sinkThatCannotCommitItsSubscriptionAtSigtermExitsWithError` |
| [clients2/05](bugs/clients2-05.md) | fixed | `RestoredSourceTest.recordsThatTheBackupLacksAndKafkaHasDroppedAreAnErrorUntilTheOffsetIsReset` |
| [clients2/06](bugs/clients2-06.md) | fixed | `ExamplesTest.test_worker_fails_on_redirect` |
| [clients2/07](bugs/clients2-07.md) | fixed | `DeposedLeaderTest.transactionIsAbortedIfTheDeposedLeaderVerifiedTheTopic` |
| [clients2/08](bugs/clients2-08.md) | fixed | `SendFilesTest.refusesACompressedFileWithADamagedLaterMember`, `SendFilesTest.decompressesAFile` |
| [clients2/09](bugs/clients2-09.md) | fixed | `CertificateExpiryTest` |
| [clients2/10](bugs/clients2-10.md) (D25) | fixed | `AdministrationCommandsTest.expiringTokenCreatesNoPermanentToken` |
| [clients2/11](bugs/clients2-11.md) | fixed | `SinkRecoveryTest.outputThatWasCommittedWithoutItsCursorIsNotRepeated` |
| [clients2/12](bugs/clients2-12.md) | fixed | `RecreatedStreamTest.deadLetterOfOldRecordHasTheCurrentTimestamp` |
| [clients2/13](bugs/clients2-13.md) | fixed | `DeposedLeaderTest.currentEpochIsNotReportedAsLost` |
| [clients2/15](bugs/clients2-15.md) | fixed | `SinkRecoveryTest.outputsAreNotRepeatedAfterTheCursorTopicLosesItsEnd` |
| [clients2/16](bugs/J17.md) (J17) | fixed | `AdministrationApiTest.resetThatIsRepeatedWithItsIdempotencyKeyAppliesOnce`, `AdministrationApiTest.erasureThatIsRepeatedWithItsIdempotencyKeyAppliesOnce` |
| [clients5/01](bugs/clients5-01.md) | fixed | `SourceRecoveryTest.runningSourceGivesARestoredStreamTheRecordsOfAnInterimOne` |
| [clients5/02](bugs/clients5-02.md) | fixed | `SourceRecoveryTest.runningSourceGivesARestoredStreamTheRecordsOfAnInterimOne` |
| [clients5/04](bugs/clients5-04.md) | fixed | `SourceRecoveryTest.compressedOversizedRecordDoesNotStopTheSource` |
| [clients5/06](bugs/clients5-06.md) | fixed | `SourceRecoveryTest.recordsThatWaitForARemovedStreamSurviveACrash` |
| [clients5/07](bugs/clients5-07.md) | fixed | `SourceRecoveryTest.runningSourceGivesARestoredStreamTheRecordsOfAnInterimOne` |
| [clients5/08](bugs/clients5-08.md) | fixed | `SourceRecoveryTest.sinkOfARestoredStreamNamesTheRemedy` |
| [clients8/01](bugs/clients8-01.md) | fixed | `SinkRecoveryTest.exitStatusAfterACommitDiffersFromThatOfAnUnhandledSigterm` |
| [clients8/02](bugs/clients8-02.md) | fixed | `DetectorExamplesTest.wrongTimesBeforeAShortBreakDoNotLengthenIt` |
| [clients8/05](bugs/clients8-05.md) | fixed | `ExamplesTest.test_largest_batch_fits_in_one_request` |
| [clients8/06](bugs/clients8-06.md) | fixed | `SinkRecoveryTest.outputsAreNotRepeatedAfterALostCursorHasReleasedSome` |
| [clients8/07](bugs/clients8-07.md) | fixed | `SendFilesTest.namesACompressedFileThatIsTruncated` |
| [clients9/01](bugs/clients9-01.md) | fixed | `InputOptionsTest.rowWithoutNumbersMayContainTheNameOfTheKey` |
| [clients9/04](bugs/clients9-04.md) | fixed | `VehicleDistanceTest.liveRowAfterOneWrongTimeAndPositionIsNoBacklog` |
| [clients9/05](bugs/clients9-05.md) | fixed | `ClusterCommandsTest.credentialsDropTheAddressOfARemovedNode`, `ClusterDirectoryTest.addressOfARemovedNodeDoesNotReturn` |
| [clients10/04](bugs/clients10-04.md) | fixed | `InputOptionsTest.refusesARowThatIsSplitBetweenQuotes` |
| [clients/01](bugs/clients-01.md) | fixed | `TenantShareTest.aTenantGetsAShareOfTheMemoryForUnreadResponses` |
| [clients/02](bugs/clients-02.md) | fixed | `RoutingTest.callsDoNotTimeOutWhileShortRepliesQueueOnTheLink` |
| [clients/03](bugs/clients-03.md) | fixed | `CommandTargetTest.delayedRequestLeavesAReplacementUnchanged` |
| [clients/04](bugs/clients-04.md) | fixed | `CommandTargetTest.concurrentDeletionsKeepTheLastSubscriptionOfUnreadOutputs` |
| [clients/05](bugs/clients-05.md) | fixed | `CommandTargetTest.delayedRequestLeavesAReplacementUnchanged` |
| [clients/06](bugs/clients-06.md) | fixed | `LauncherTest.refusesAnArgumentThatTheLocaleCannotDecode` |
| [clients/07](bugs/clients-07.md) | fixed | `RoutingTest.leavesAFormerLeaderThatAnswersOnlyPings` |
| [clients/08](bugs/clients-08.md) | fixed | `HttpWireTest.theCountOfHeadersIsLimited`, `TenantShareTest.unfinishedLargeHeadsDisplaceEachOther` |
| [clients/09](bugs/clients-09.md) | fixed | `CommandTargetTest.definiteErrorHadNoEffect` |
| [clients/10](bugs/clients-10.md) | fixed | `ProducerTest.stalledTenantTakesHalfOfTheBufferThroughAnySourcesAndStreams` |
| [clients/11](bugs/clients-11.md) | fixed | `ProducerTest.errorInACallbackStopsNoLaterSend` |
| [clients/12](bugs/clients-12.md) | fixed | `SendFilesTest.holdsBackALastRowUntilItsLineEnds` |
| [clients/13](bugs/clients-13.md) | fixed | `PutTest.requestsForARemovedModuleLeaveItsNamesakeAlone` |
| [config-byte-order-mark](bugs/config-byte-order-mark.md) | fixed | `ScriptTest.jsonMayStartWithAByteOrderMark` |
| [connector-sighup](bugs/connector-sighup.md) | fixed | `SinkRecoveryTest.exitStatusAfterSighupMakesASupervisorRestartTheConnector` |
| [connectors3/01](bugs/connectors3-01.md) | fixed | `RecreatedStreamTest.streamThatWasCreatedAfterACrashGetsItsFirstRecords` |
| [connectors3/02](bugs/connectors3-02.md) | fixed | `RestoredSourceTest.offsetThatIsSetBeforeTheFirstStartIsNoLoss` |
| [connectors3/03](bugs/connectors3-03.md) | fixed | `RestoredSourceTest.resetAcceptsTheLossOfARestoreOnlyAfterItsError` |
| [connectors3/04](bugs/connectors3-04.md) | fixed | `InputOptionsTest.refusesASecondHeaderThatRenamesTheKeyAndAnotherColumn`, `InputOptionsTest.rowMayContainTheNamesOfTheKeyAndAnotherColumn` |
| [connectors3/05](bugs/connectors3-05.md) | fixed | `SourceShutdownTest.offlinePartitionDoesNotStopTheOthersAfterACrash` |
| [connectors3/06](bugs/connectors3-06.md) | fixed | `SourceShutdownTest.sigtermDuringARebalanceCommitsOrFails` |
| [connectors/01](bugs/connectors-01.md) | fixed | `SharedPartitionTest.refusedBurstAtTheCommittedOffsetBlocksNoOtherTenant` |
| [connectors/02](bugs/connectors-02.md) | fixed | `RecreatedStreamTest.newStreamGetsNoRecordOfTheRemovedOne` |
| [connectors/03](bugs/connectors-03.md) | fixed | `SharedPartitionTest.foreignMarkStopsOnlyItsOwnStream` |
| [connectors/04](bugs/connectors-04.md) | fixed | `OutputConsumerTest.unavailablePartitionDelaysNoOutputAndResumesAtTheCommittedCursor` |
| [connectors/05](bugs/connectors-05.md) | fixed | `ExamplesTest.test_bridge_skips_deeply_nested_report` |
| [connectors/06](bugs/connectors-06.md) | fixed | `SinkRecoveryTest.abortedRecordAtLostOffsetIsNotTakenForCompaction` |
| [connectors/07](bugs/connectors-07.md) | fixed | `SharedPartitionTest.largeRefusedRecordsBlockNoOtherTenant` |
| [connectors/08](bugs/connectors-08.md) | fixed | `SharedPartitionTest.compressedBacklogThatExceedsTheHeapIsRead` |
| [connectors/09](bugs/connectors-09.md) | fixed | `SharedPartitionTest.throttledTenantWithManyStreamsDelaysNoOtherTenant` |
| [connectors/10](bugs/connectors-10.md) | fixed | `ExamplesTest.test_webhook_prints_binary_alert_once` |
| [console](bugs/console.md) | fixed | `ConsoleTest` |
| [core2/01](bugs/core2-01.md) | fixed | `TimeTest.clockThatStepsJustAfterItsCheckIsNotRecorded` |
| [core2/02](bugs/core2-02.md) | fixed | `SkewedDeployTest` |
| [core2/03](bugs/core2-03.md) | fixed | `SegmentExpiryTest.clockThatIsAheadDeletesHistoryOnlyOnceThePeersAgree` |
| [core2/04](bugs/core2-04.md) | fixed | `DataLossTest.acceptedLossKeepsACatalogThatTheSurvivorHasFetched`, `DataLossTest.fetchedCatalogKeepsItsBinariesAndAppliesNoChangeTwice` |
| [core2/05](bugs/core2-05.md) | fixed | `VersionsTest.instanceOfALostConfigurationChangeAppliesMessages` |
| [core2/06](bugs/core2-06.md) | fixed | `DataLossTest.deposedCatalogLeaderKeepsAChangeThatItsLostSuccessorCommitted` |
| [core2/08](bugs/core2-08.md) | fixed | `DataLossTest.quarantinedDataIsKeptIfOnlyAnotherNodesLossIsAccepted` |
| [core2/09](bugs/core2-09.md) | fixed | `PreparedSegmentTest.flippedBitInTheHeaderLosesNothing` |
| [core2/12](bugs/core2-12.md) (J13) | fixed | `EnforcementTest.isolatedNodeRefusesARevokedToken` |
| [core2/13](bugs/core2-13.md) | fixed | `VersionsTest.instanceOfLostVersionIsCountedAndKeepsItsMessagesUntilAForcedRollbackTakesIt` |
| [core2/14](bugs/core2-14.md) | fixed | `DataLossTest.oldDiskOfASoleSurvivorDoesNotOverwriteTheRepairedPartition` |
| [core2/15](bugs/core2-15.md) | fixed | `StalledLeaderTest.newLeaderHasNoCapacityUntilItsFirstCommandHasCommitted` |
| [core2/16](bugs/core2-16.md) | fixed | `OldDiskTest.diskFromBeforeTheClusterGrewWaitsForTheConfiguredPeers` |
| [core5/01](bugs/core5-01.md) | fixed | `HistoryCopyTest.diskThatIsReplacedDuringAFullStopGetsTheInputsOfBothPeers` |
| [core5/02](bugs/core5-02.md) | fixed | `HistoryCopyTest.historyFromASourceWhoseClockIsBehindKeepsItsAge` |
| [core5/03](bugs/core5-03.md) | fixed | `JumpFilteringClockTest.peerThatIsFarAheadConfirmsNoSmallerJump` |
| [core5/04](bugs/core5-04.md) | fixed | `TimeTest.newLeaderHoldsTimersForTheOutageOfAStream` |
| [core5/05](bugs/core5-05.md) | fixed | `HistoryCopyWaitTest.moveBesideADeadNodeKeepsTheFormerReplicaUntilTheCopyIsComplete` |
| [core8/03](bugs/core8-03.md) | fixed | `TimeTest.runningFollowerHoldsTimersForAnOutageOfItsLeader`, `TimeTest.outageThatSpansAHandoverIsHeldForItsWholeDuration`, `TimeTest.runningFollowerDoesNotRepeatAFinishedHold` |
| [core8/04](bugs/core8-04.md) | fixed | `HistoryCopyTest.changeOfLeaderWhileAReplicaReceivesTheWholeLogLosesNoInput` |
| [core8/05](bugs/history-recopied.md) | fixed | `HistoryCopyWaitTest.followerThatMissedTenMegabytesCopiesOnlyThose` |
| [core10/01](bugs/core10-01.md) | fixed in 0.3.0, see [complete replicas](complete-replicas.md) | `InputsTest.everyReplicaStoresEveryInput` |
| [core10/04](bugs/core10-04.md) | fixed | `TimeTest.replicaThatStartsFromAFlushKeepsTheHoldAfterAnOutageWithoutALeader` |
| [core10/05](bugs/core10-05.md) | fixed | `ConcurrentHistoryCopyTest.rebuiltReplicaGetsTheInputsThatPrecedeTheGapOfALaggingReplica` |
| [core10/07](bugs/core10-07.md) | fixed | `ConcurrentHistoryCopyTest.copiesDoNotWaitForEachOtherAfterTheirSilentSourcesAreRemoved` |
| [core/01](bugs/core-01.md) | fixed | `LossDuringMoveTest.groupContinuesFromTheNewestLogAtEveryStep` |
| [core/02](bugs/core-02.md) | fixed | `LossDuringMoveTest.groupContinuesFromTheNewestLogAtEveryStep` |
| [core/04](bugs/core-04.md) | fixed | `VoterPlannerTest.majorityOfTheCatalogSurvivesEachZone` |
| [core/05](bugs/core-05.md) | fixed | `CatchUpLogTest.readsOfDurableEntriesDoNotEachWaitForACommit` |
| [D12](bugs/D12.md) | fixed | `DiskDamageTest.damagedLastCommitsLeaveOlderDataAndNeedAnIntactMajority`, `LostFileTest.damagedLastFrameOfACrashedNodeLeavesOlderDataAndMarksEveryLog` |
| [delayed-rollback](bugs/delayed-rollback.md) | fixed | `CommandsTest.delayedRollbackLeavesALaterDeployInForce` |
| [deposed-out-of-order](bugs/deposed-out-of-order.md) | fixed | `IntakeTest.deposedLeaderDoesNotReportAGapThatItsSuccessorMayHaveFilled` |
| [engine3/01](bugs/engine3-01.md) | fixed | `ForwardingTest.forwardedMessagesDrainWhileTheQueuesArePastEveryLimit` |
| [engine3/02](bugs/engine3-02.md) | fixed | `ForwardingTest.forwardedMessagesDrainWhileTheQueuesArePastEveryLimit` |
| [engine3/03](bugs/engine3-03.md) | fixed | `JumpFilteringClockTest.followsAJumpAtOnceOnlyIfItWasBehindAPeer`, `PeersTest.reportsTheTimeOfAFrameToTheClock` |
| [engine3/04](bugs/engine3-04.md) | fixed | `BackupRacesTest.removalAndResetAfterTheCutNeedNoSecondCut` |
| [engine3/05](bugs/engine3-05.md) | fixed | `CatalogServiceTest.restoreIsDiscardedOnceItsCommandIsSilent` |
| [engine3/06](bugs/engine3-06.md) | fixed | `QuotaDeadlockTest.expiringTimerFreesTheQuotaBehindAWaitingRepeatingTimer` |
| [engine3/07](bugs/engine3-07.md) | fixed | `TimeTest.restoreHoldsNoTimerOfAnEarlierRestore` |
| [engine3/08](bugs/engine3-08.md) | fixed | `OutputsTest.outputsOfAnUnfinishedRestoreAreWithheldOnlyFromClusterVersion3` |
| [engine6/01](bugs/engine6-01.md) | fixed | `BackupRacesTest.restoreAcceptsATimeThatTheClusterHasReached`, `BackupRacesTest.restoreBesideOtherTenantsKeepsATimeThatIsSlightlyAhead` |
| [engine6/02](bugs/engine6-02.md) | fixed | `TenantIsolationTest.fullDeadLettersRefuseIntakeAndPauseTimersButAreNeverDropped` |
| [engine9/01](bugs/D18.md) | fixed | None; its cause was undone |
| [engine9/02](bugs/clients5-09.md) | fixed | None; its cause was undone |
| [engine9/03](bugs/D18.md) | fixed | None; its cause was undone |
| [engine9/05](bugs/D18.md) | fixed | `HeapPlanTest.budgetsFitFromTheDocumentedMemoryOn` |
| [engine/01](bugs/engine-01.md) | fixed | `ExpiredVersionsTest.rebuildRestoresAStateThatAnEarlierRebuildLeftEmpty`, `VersionPropertyTest.statesMatchAModelThatForgetsNothing` |
| [engine/02](bugs/engine-02.md) | fixed | `QuotaDeadlockTest.timersFreeTheQuotaThatFullOutboxesWaitFor`, `QuotaDeadlockTest.randomPipelineDrainsWithNoDiscardAndNoHigherQuota` |
| [engine/03](bugs/engine-03.md) | fixed | `ExpiredVersionsTest.droppedBinaryKeepsItsLayout`, `VersionRulesTest.thousandsOfDeploysKeepEveryLayoutInABoundedList` |
| [engine/04](bugs/engine-04.md) | fixed | `ExpiredVersionsTest.collectorRunsNoUpgradeOfARedeployedBinary`, `ExpiredVersionsTest.collectorAppliesNoRecentForcedRollback` |
| [engine/05](bugs/engine-05.md) | fixed | `ExpiredVersionsTest.previousVersionIsTheLastOfMergedVersions` |
| [engine/07](bugs/engine-07.md) | fixed | `ReplayTest.tenantsConcurrentReadsOfHistoryStayWithinItsShareOfMemory`, `ReplayTest.abandonedReplaysReleaseTheirMemory` |
| [engine/08](bugs/engine-08.md) | fixed | `ReplayTest.outlastsTheTimeoutOfARequest`, `ReplayTest.blocksNoRead` |
| [engine/09](bugs/engine-09.md) | fixed | `PutTest.conditionFailsIfTheLayoutHasChangedSinceTheRead` |
| [engine/10](bugs/engine-10.md) | fixed | `QuotaDeadlockTest.deadLettersThatFullOutboxesWaitForCanBeResubmitted` |
| [engine/11](bugs/engine-11.md) | fixed | `ForwardingTest.queuesStayWithinTheirMemoryWhileOtherMessagesApply` |
| [engine/12](bugs/engine-12.md) | fixed | `RolloutTest.putStateMustHaveTheLayoutOfItsKey`, `LifecycleCommandsTest.importRefusesStatesThatAreOlderThanAnUpgradeOrAReset` |
| [engine/13](bugs/engine-13.md) | fixed | `RebuildTest.trappedTimerRunsOnlyWhenItIsResubmitted`, `RebuildTest.firesAnEarlierTimerWithTheIdOfOneThatTrapped` |
| [expired-group-truncation](bugs/expired-group-truncation.md) | fixed | `UncleanElectionTest.truncationIsReportedAfterTheGroupHasExpired` |
| [fixes11/01](bugs/fixes11-01.md) | fixed | `SinkRecoveryTest.sighupAfterSigtermDoesNotChangeTheExitStatus` |
| [fixes11/02](bugs/fixes11-02.md) | fixed | `ClusterDirectoryTest.removalKeepsTheOwnerAndPermissionsOfTheCredentials` |
| [former-voter-wait](bugs/former-voter-wait.md) | fixed | `HistoryCopyTest.moveDoesNotWaitForFormerVotersThatHaveRestarted` |
| [history9/01](bugs/history9-01.md) | fixed | `HistoryCopyTest.repairWaitsForTheSourceThatARebuiltReplicaWaitsFor` |
| [history9/02](bugs/history9-01.md) | fixed | `HistoryCopyTest.runningCopyAsksTheReplicaThatAMoveHasAdded` |
| [history/01](bugs/history-01.md) | fixed | `TimeTest.leaderThatCannotCommitIsInAnOutage` |
| [history/02](bugs/history-02.md) | fixed | `StalledLeaderTest.longStallFailsTheWaitingActionsAndTheLeaderResumesInItsTerm` |
| [history/03](bugs/history-03.md) | fixed | `StalledLeaderTest.longStallFailsTheWaitingActionsAndTheLeaderResumesInItsTerm` |
| [history/05](bugs/history-05.md) | fixed | `EnforcementTest.changesReachANodeThatHasNoLinkToTheLeader` |
| [history/06](bugs/history-06.md) | fixed | `AvailabilityTest.nodeThatDiesDuringMovesIsDemotedSoThatAnotherCanRestart` |
| [history/07](bugs/history-07.md) | fixed | `OldDiskTest.rebuiltDiskThatRestartsAtOnceIsNotOld` |
| [history/08](bugs/history-08.md) | fixed | `OldDiskTest.markRisesWhileOneReplicaCannotRecover` |
| [J11](bugs/J11.md) | fixed | `IntakeQueueTest.forwardedFramesOfACongestedPartitionAreBoundedAndLeaveRoomForOthers` |
| [J12](bugs/J12.md) | fixed | `AvailabilityTest.nodeBehindTheClusterEpochHandsOverItsLeaderships` |
| [J14](suspected-engine-bugs.md) | fixed | `TenantExecutorTest.tenantKeepsItsUsedTimeBetweenTasks` |
| [J17](bugs/J17.md) | fixed | `AdministrationApiTest.resetThatIsRepeatedWithItsIdempotencyKeyAppliesOnce`, `AdministrationApiTest.erasureThatIsRepeatedWithItsIdempotencyKeyAppliesOnce` |
| [J19](bugs/J19.md) | fixed | `PurgeTest.entriesOfACatchUpExpireByTheOriginalDeadlineIfManySegmentsPrecedeAPowerLoss` |
| [J27](bugs/J27.md) | fixed | `StallTest.leaderWithAWrongClockHandsOverToAVoterThatStalls` |
| [J28](bugs/J28.md) | fixed | `ReplicaHostTest.entryOfAnUnknownTypeIsNotSkipped`, `VersionsTest.malformedRecordIsNotReportedAsMalformedInput` |
| [J34](bugs/J34.md) | fixed | `InstanceCheckerTest.letsAnUnansweredResetKeepAnEmptyInstanceOnlyOnce`, `ArchitectureTest`, `VersionRetentionTest` |
| [kafka4/01](bugs/kafka4-01.md) | fixed | `DetectorExamplesTest.lateReportKeepsAShortDriveBetweenTwoStops` |
| [kafka6/02](bugs/kafka6-02.md) | fixed | `SourceRecoveryTest.sourceThatHasDeliveredNothingReportsNoLoss` |
| [kafka6/03](bugs/kafka6-03.md) | fixed | None: no release wrote that format, and the bindings are now in the catalog |
| [kafka6/04](bugs/kafka6-04.md) | fixed | `UnseenStreamTest.restoredNamesakeWithoutAStartSkipsNothing` |
| [kafka6/05](bugs/kafka6-05.md) | fixed | `UnseenStreamTest.restoredNamesakeWithoutAStartSkipsNothing` |
| [kafka6/06](bugs/kafka6-06.md) | fixed | `RecreatedStreamTest.appliedRecordThatANarrowerTokenReadsAgainHasAnUnknownOutcome` |
| [kafka6/07](bugs/kafka6-07.md) | fixed | `UnseenStreamTest.resetAppliesTheRecordsThatWereBeyondTheReachOfTheToken` |
| [kafka6/08](bugs/kafka6-08.md) | fixed | `CompactedTopicTest.producerLeavesADeposedLeaderBeforeKafkasRequestTimeout` |
| [kafka6/09](bugs/kafka6-09.md) | fixed | `UnseenStreamTest.restoredNamesakeWithoutAStartSkipsNothing` |
| [kafka9/01](bugs/kafka9-01.md) | fixed | `StreamStartsTest`, `ExpelledMemberTest` |
| [kafka9/02](bugs/kafka9-02.md) | fixed | `UnseenStreamTest.restoredStreamGetsTheFirstDeadLettersOfANewSource` |
| [known/02](bugs/known-02.md) | fixed | `CommandTargetTest.removalOfAStreamDiscardsItsForwardedMessagesOnlyIfConfirmed` |
| [known/03](bugs/known-03.md) | fixed | `TimeTest.restoreIsAnOutageOfItsStreams` |
| [known/04](bugs/known-04.md) | fixed | `UnavailableMarkTest.sourceSendsNothingUntilEveryPartitionHasShownItsMark` |
| [known/05](bugs/known-05.md) | fixed | `SequencesTest.duplicatesLetNoMessageOvertakeAnUnappliedOne` |
| [known/06](bugs/known-06.md) | fixed | `CommandTargetTest.delayedDeletionAtAQuotaLeavesALaterLifetimeUnchanged` |
| [known/07](bugs/known-07.md) | fixed | `HistoryCopyTest.followerThatLagsIntoASnapshotCopiesWhatItMissed`, `HistoryGapTest` |
| [known/10](bugs/known-10.md) | fixed | `DataLossTest.soleSurvivorAcknowledgesNoCatalogChange` |
| [known/11](bugs/known-11.md) | fixed | `DataLossTest.overrideIsRefusedIfTheStatusBehindItIsOutdated` |
| [known/12](bugs/known-12.md) | fixed | `FullVolumeRecoveryTest.burstOfOneTenantLeavesRoomForASmallTenantAndForItsRemoval` |
| [known/14](bugs/known-14.md) | fixed | `DataLossTest.catalogContinuesFromLogsThatPrecedeTheLastChangeOfItsVoters` |
| [known/15](bugs/known-15.md) | fixed | `LostFileTest.keepsItsGroupsAfterOneFlippedBitInTheManifest` |
| [known/16](bugs/known-16.md) | fixed | `PeerLinkTest.cloneWithTheSameAddressDoesNotSupersedeTheProcessThatListensThere` |
| [known/17](bugs/known-17.md) | fixed | `ModuleLoadingTest.aRepeatedDeployNeedsNoRoomInThePool` |
| [late9/01](bugs/late9-01.md) | fixed | `TimeTest.idleTimeBeforeAnUntrustedClockIsNoOutage`, `TimeTest.untrustedClockAfterIdleTimeIsHeldForItsWholeDuration` |
| [late9/02](bugs/history9-01.md) | fixed | `HistoryCopyTest.repairWaitsForTheSourceThatARebuiltReplicaWaitsFor` |
| [lead5/01](bugs/lead5-01.md) | fixed | `DataLossTest.spareNodesReplaceTheLostVotersAtOnce` |
| [leads5/01](bugs/leads5-01.md) | fixed | `OutputConsumerTest.refusesACursorThatStandsForTheCommitsOfADeletedSubscription` |
| [leads5/02](bugs/leads5-02.md) | fixed | `BackupRacesTest.refusedRestoreDiscardsNoRunningOne` |
| [leads5/03](bugs/leads5-03.md) | fixed | `BackupRacesTest.damagedManifestDoesNotLetAnotherClusterDeleteBackups` |
| [leads5/04](bugs/leads5-04.md) | fixed | `ObjectStoreTest.uploadHasTheChecksumThatObjectLockRequires` |
| [leads5/05](bugs/leads5-05.md) | fixed | `ClusterDirectoryTest.setAddressKeepsTheNodesWhoseFilesAreElsewhere` |
| [leads5/06](bugs/leads5-06.md) | fixed | `GuestRandomnessTest` |
| [leads5/07](bugs/leads5-07.md) | fixed | `ClientGroupTest.peerWithoutTheTokenNeitherJoinsNorEndsTheRun` |
| [leads5/08](bugs/leads5-08.md) | fixed | `CatalogServiceTest.restoreOfACommandWithoutRenewalsMayTakeMinutes`, `CatalogServiceTest.restoreOfACommandWithoutRenewalsMayTakeMinutesAfterAFailover` |
| [leads8/cancelled-batch](bugs/leads8-cancelled-batch.md) | fixed | `ProducerTest.batchWhoseFutureIsCancelledLeavesItsSourceForReuse` |
| [leads8/set-address](bugs/leads8-set-address.md) | fixed | `ClusterCommandsTest.copyAtTheAddressesOfRemovedNodesNeverReachesTheOriginal`, `ClusterCommandsTest.stoppedCopyAtTheAddressesOfRemovedNodesNeverReachesTheOriginal` |
| [leads/01](bugs/leads-01.md) | fixed | `SendFilesTest.sequencedRowIsHeldBackUntilItsLineEnds` |
| [leads/02](bugs/leads-02.md) | fixed | `BackupRacesTest.restoresStreamsWhoseVersionsExceedOneRequest` |
| [leads/03](bugs/leads-03.md) | fixed | `CommandsTest.collectorSumsEachTenantsModulesOnceAndLetsTenantsTakeTurns` |
| [leads/04](bugs/leads-04.md) | fixed | `ExpiredVersionsTest.rebuildRestoresAStateThatAnEarlierRebuildLeftEmpty` |
| [leads/05](bugs/leads-05.md) | fixed | `ReplayTest.convertsNoInstance` |
| [leads/06](bugs/leads-06.md) | fixed | `CommandTargetTest.delayedRequestLeavesAReplacementUnchanged` |
| [leads/08](bugs/leads-08.md) | fixed | `BackupRacesTest.restoreThatStopsAtAnyStepLeavesNoSettingAndCanBeRepeated` |
| [leads/09](bugs/leads-09.md) | fixed | `NamedSourceTest.otherContentAtARestoredFilterIsRefused` |
| [leads/10](bugs/leads-10.md) | fixed | `BackupRacesTest.removingTheTenantOfAnInterruptedRestoreRemovesItsBinaries`, `CatalogServiceTest.restoreIsDiscardedOnceItsCommandIsSilent` |
| [leads/11](bugs/leads-11.md) | fixed | `SegmentExpiryTest.entryExpiresAfterSegmentsWithAFutureModificationTime` |
| [leads/12](bugs/leads-12.md) | fixed | `BackupRacesTest.readerOfAllTenantsGetsRestoredOutputsOnlyAfterTheRestore` |
| [leads/13](bugs/leads-13.md) | fixed | `AvailabilityTest.statusListsHungDisksAndLeadersThatCannotCommit` |
| [leads/14](bugs/leads-14.md) | fixed | `ShutdownHookTest.hookEndsWhileTheStopIsBlocked` |
| [leads/15](bugs/leads-15.md) | fixed | `BackupRacesTest.backupWhoseObjectsALaterOneHasDeletedIsNotListed` |
| [leads/16](bugs/leads-16.md) | fixed | `TimeTest.outageOfAStreamStartsWithItsFirstRefusal`, `TimeTest.timerDoesNotOvertakeAMessageThatWaitsForItsTurn` |
| [leads/17](bugs/leads-17.md) | fixed | `CommandTargetTest.definiteErrorHadNoEffect` |
| [leads/18](bugs/leads-18.md) | fixed | `CommandTargetTest.definiteErrorHadNoEffect` |
| [leads/19](bugs/leads-19.md) | fixed | `BackupRacesTest.discardsAnUnfinishedRestoreThatExceedsOneChange` |
| [loss6/01](bugs/loss6-01.md) | fixed | `AvailabilityTest.twoNodesRestartInTurnBesideAnExpiredCertificate`, `RecoveryTest.leaderPollsAVoterThatARestartedReplicaCannotReach` |
| [loss6/03](bugs/loss6-03.md) | fixed | `BackupRacesTest.deployAfterARestoreDoesNotReuseTheNumberOfALostVersion`, `VersionsTest.backupSavesAnInstanceOfALostConfigurationChangeUnderARetainedVersion`, `VersionGapsTest` |
| [loss9/01](bugs/loss9-01.md) | fixed | `PlannedHandoverTest.stoppingLeaderPrefersABusyNodeToOneThatDeclinesLeadership` |
| [loss9/03](bugs/loss9-03.md) | fixed | `PlannedHandoverTest.stoppingLeaderRefusesATransferToANodeThatDeclinesLeadership` |
| [lost-stream](bugs/lost-stream.md) | fixed | `LostStreamTest.recordsOfALostStreamAreAppliedAgainOrReported`, `StreamBindingsTest.onlyTheRecordsOfTheLastStreamBeforeAnOverrideHaveAnUnknownOutcome` |
| [manifest-copy](bugs/manifest-copy.md) | fixed | `CrashConsistencyTest.survivesADamagedManifestAfterAPowerLossAtEachOperation` |
| [memory3/01](bugs/memory3-01.md) | fixed | `MemoryBoundsTest.forwardMarksTakeSpareMemoryAndNoRoomOfSources` |
| [memory3/02](bugs/memory3-02.md) | fixed | `ResponseMemoryTest.readsThatWaitForPartitionsLeaveRoomForAReadOfTheCatalog` |
| [operator2/01](bugs/operator2-01.md) | fixed | `BackupRacesTest.versionsThatExpireAfterTheCutStayInTheBackupWithNoSecondCut` |
| [operator2/02](bugs/operator2-02.md) | fixed | `InitializationTest.warmUpEndsBeforeTheMessageThatDrawsASeed` |
| [operator2/03](bugs/operator2-03.md) | fixed | `BackupRacesTest.keepsTheForwardedMessagesOfAStreamThatDrainsAndIsRemovedAfterTheCut` |
| [operator2/05](bugs/operator2-05.md) | fixed | `ObjectStoreTest.s3ServerStoresObjects` |
| [operator2/06](bugs/operator2-06.md) | fixed | `AdministrationApiTest.retryMatchesAClaimOfAPayloadWithWhitespace` |
| [operator2/07](bugs/operator2-07.md) | fixed | `ErasureTest.forwardedMessagesThatWaitForTheirTurnDoNotBringTheKeyBack` |
| [operator2/08](bugs/operator2-08.md) | fixed | `VersionRulesTest.converterOfFormat1ThatReturnsAfterAnotherBinaryOfItsLayoutStartsALayout` |
| [operator2/10](bugs/operator2-10.md) | fixed | `BackupRacesTest.scheduledBackupDoesNotDisplaceWhatIsStillToBeRestored` |
| [operator2/11](bugs/operator2-11.md) | fixed | `ClusterDirectoryTest.laterNodeDoesNotGetReplacedToken` |
| [operator3/01](bugs/operator3-01.md) | fixed | `ResponseMemoryTest.tenantReadsAnObjectWhileItsReportIsBuilt` |
| [operator3/02](bugs/operator3-02.md) | fixed | `JumpFilteringClockTest.peerThatIsSlightlyAheadConfirmsNoLargeJump` |
| [operator3/03](bugs/operator3-03.md) | fixed | `AvailabilityTest.nodeWithAnExpiredCertificateStillVotes` |
| [operator5/01](bugs/operator5-01.md) | fixed | `ObjectStoreTest.s3ServerStoresObjects` |
| [operator5/02](bugs/operator5-02.md) | fixed | `BackupRacesTest.retentionKeepsTheBackupOfARestoreThatBeganAfterTheCut` |
| [operator5/03](bugs/operator5-03.md) | fixed | `TimeTest.restoreDoesNotEndTheHoldOfAnEarlierRestore` |
| [operator5/04](bugs/operator5-04.md) | fixed | `ErasureTest.deliveryOfAStoredMessageRequestsAPurgeThatKeepsHistory` |
| [operator5/05](bugs/operator5-05.md) | fixed | `BackupRacesTest.fullBackupDeletesEarlierDataThatARunningBackupWouldShare`, `BackupRacesTest.fullBackupReportsThatALaterOneMayShareEarlierData` |
| [operator5/07](bugs/operator5-07.md) | fixed | `HistoryCopyWaitTest.statusIsHealthyOnlyOnceAReplacedDiskHasItsHistory` |
| [operator8/01](bugs/core8-01.md) | fixed | `HistoryCopyTest.rebuiltReplicaWaitsForTheOnlySourceOfSomeInputs` |
| [operator8/02](bugs/core8-01.md) | fixed | `HistoryCopyTest.isolatedReplicaContinuesItsCopyAfterTheOutage` |
| [operator8/03](bugs/operator8-03.md) | fixed | `BackupCommandsTest.restoresEverythingIntoOtherPartitionCountsTwice` |
| [operator10/01](bugs/operator10-01.md) | fixed | `CopiedClusterTest.addressesTakeEffectWithTheLastProposalAlthoughOneDiskLacksANode` |
| [operator10/02](bugs/operator10-02.md) | fixed | `ClusterCommandsTest.clusterMovesAlthoughOneDiskLacksTheNewestNode` |
| [operator10/03](bugs/operator10-03.md) | fixed | `ClusterCommandsTest.setAddressPrefersTheAddressOptionToTheDirectory` |
| [operator10/04](bugs/operator10-04.md) | fixed | `CopiedClusterTest.movedNodeContactsNoPeerUntilItsAddressIsRegistered` |
| [operator10/05](bugs/operator10-05.md) | fixed | `ClusterCommandsTest.refusedSetAddressLeavesTheClusterUnchanged` |
| [operator10/07](bugs/operator10-07.md) | fixed | `ClusterCommandsTest.setAddressRefusesARemovedNodeAtAConfiguredAddress` |
| [operator10/08](bugs/operator10-08.md) | fixed | `CopiedClusterTest.removedNodeAcceptsNoProposedAddress` |
| [operator10/09](bugs/operator10-09.md) | fixed | `CopiedClusterTest.copyOfRemovedNodeLeadsNoClientToTheOriginal` |
| [operator/01](bugs/operator-01.md) | fixed | `ClusterCommandsTest.copyOnOtherPortsNeverReachesTheOriginal` |
| [operator/02](bugs/operator-02.md) | fixed | `BackupRacesTest.restoredTenantFollowsTheDefaultQuotas` |
| [operator/03](bugs/operator-03.md) | fixed | `BackupRacesTest.tenantWhoseRestoreEndsAfterTheCutIsBackedUpWhole` |
| [operator/04](bugs/operator-04.md) | fixed | `DeadLettersTest.storedResultOfAResubmissionOmitsTheTrapsReason`, `ChangeResultsTest.removesOnlyATrapsReasonFromAResultOfClusterVersion2` |
| [operator/05](bugs/operator-05.md) | fixed | `Format1ConversionTest.conversionFlushesInPagesAndStartsAgainAfterACrash` |
| [operator/06](bugs/operator-06.md) | fixed | `ModuleLoadingTest.aRestoreIsRefusedIfItsModulesExceedThePool` |
| [operator/07](bugs/operator-07.md) | fixed | `SendFilesTest.resumesWhereOnePartitionIsFarAheadOfAnother` |
| [operator/08](bugs/operator-08.md) | fixed | `BackupRacesTest.sharesNoDamagedObjectWithTheBackupBefore` |
| [operator/09](bugs/operator-09.md) | fixed | `BackupRacesTest.versionsThatExpireAfterTheCutStayInTheBackupWithNoSecondCut` |
| [outage-note-restart](bugs/outage-note-restart.md) | fixed | `TimeTest.newLeaderHoldsTimersForTheOutageOfAStream`, `TimeTest.flushAndRestartKeepTheHoldOfAPartition` |
| [outgoing-replica-status](bugs/outgoing-replica-status.md) | fixed | `HistoryCopyWaitTest.statusCountsARecoveringReplicaThatAMoveReplaces` |
| [pipelines-mixed-cluster](bugs/pipelines-mixed-cluster.md) | fixed | None: `--pipelines` now reads only the catalog |
| [port-collision](bugs/port-collision.md) | fixed | `PortsTest.portsOnWhichNothingListensYetAreNotReturnedAgain` |
| [quarantine-space](bugs/quarantine-space.md) | fixed | `LostFileTest.quarantineOnAFullVolumeWaitsForSpace` |
| [regexp-captures](bugs/sandbox-04.md) | fixed | `ScriptConformanceTest.generatedExpressionsMatchNode` |
| [replay-timeouts](bugs/replay-timeouts.md) | fixed | Seed 3001193 |
| [replication3/01](bugs/replication3-01.md) | fixed | `HistoryCopyTest.moveCopiesInputsThatTheLeadersUntrimmedLogLacks` |
| [replication3/02](bugs/replication3-02.md) | fixed | `AvailabilityTest.catalogOfSixNodesSurvivesARestartImmediatelyAfterTwoPlannedStops` |
| [replication3/03](bugs/replication3-03.md) | fixed | `DataLossTest.secondNodeRepairsMorePartitionsThanItsMoveLimit` |
| [replication3/04](bugs/replication3-04.md) | fixed | `AvailabilityTest.sixVotersOfAMixedClusterDemoteAStoppingNodeBeforeItExits` |
| [replication3/05](bugs/replication3-05.md) | fixed | `HistoryCopyTest.rebuiltReplicaOfAnIdleGroupCopiesItsHistory` |
| [replication3/07](bugs/replication3-07.md) | fixed | `SegmentExpiryTest.historyThatIsCopiedWhileTheClockIsAheadExpiresOnTime` |
| [restore-admission](bugs/restore-admission.md) | fixed | `RestoreAdmissionTest.workIsLinearInTheNumberOfVersions` |
| [resubmit-all-repeat](bugs/resubmit-all-repeat.md) | fixed | `AdministrationApiTest.repeatOfAResubmissionWithFailuresReportsNoSuccess` |
| [rollback-layouts](bugs/rollback-layouts.md) | fixed | `VersionRulesTest.rollbackReturnsToAnotherLayoutOfTheCurrentBinary` |
| [sandbox/01](bugs/sandbox-01.md) | fixed | `ModuleLoadingTest.aTenantDoesNotWaitForAllModulesOfAnotherAfterARestart` |
| [sandbox/02](bugs/sandbox-02.md) | fixed | `TenantShareTest.aTenantGetsAShareOfTheMemoryForUnreadResponses` |
| [sandbox/03](bugs/sandbox-03.md) | fixed | `ReplayTest.tenantsConcurrentReadsOfHistoryStayWithinItsShareOfMemory` |
| [sandbox/04](bugs/sandbox-04.md) | fixed | `ScriptConformanceTest.edgeCasesMatchNode` |
| [sandbox/05](bugs/sandbox-05.md) | fixed | `ScriptTest.failureTrapsWithTheReason` |
| [sandbox/06](bugs/sandbox-06.md) | fixed | `RequestDecodingTest.aRequestIsAuthorizedBeforeItsFieldsAreRead` |
| [sandbox/07](bugs/sandbox-07.md) | fixed | `SuspensionTest.runningMessageOutlivesTheTimeoutOfThoseBehindIt` |
| [sandbox/08](bugs/sandbox-08.md) | fixed | `MemoryBoundsTest.aTenantGetsHalfOfThePartitionsMarks` |
| [sandbox/09](bugs/sandbox-09.md) | fixed | `ForwardingTest.manyRefusedQueuesShareOneRateOfRetries` |
| [sandbox/10](bugs/sandbox-10.md) | fixed | `LoadedBytesTest.aSparseImageIsChargedForTheIndexOfItsRuns` |
| [sandbox/11](bugs/sandbox-11.md) | fixed | `MemoryBoundsTest.aMessageWithLargeOutputsHoldsAPermitUntilTheyAreStored` |
| [scripts3/01](bugs/scripts3-01.md) | fixed | `DetectorExamplesTest.silenceBetweenInfrequentReportsIsABreakFrom45Minutes` |
| [scripts3/02](bugs/scripts3-02.md) | fixed | `DetectorExamplesTest.wrongTimeInsideABreakDoesNotEndIt` |
| [scripts3/03](bugs/scripts3-03.md) | fixed | `DetectorExamplesTest.normalUseAcrossATimeStepOfMonthsRaisesNoAlert` |
| [scripts3/04](bugs/scripts3-04.md) | fixed | `VehicleDistanceTest.liveRowAfterALapWithAWrongClockIsNoBacklog` |
| [scripts3/05](bugs/scripts3-05.md) | fixed | `BackupRacesTest.olderReleasesNeverGetAModuleOfClusterVersion3` |
| [scripts3/06](bugs/scripts3-06.md) | fixed | `DetectorExamplesTest.spansHaveTheirOwnLayout` |
| [scripts3/07](bugs/scripts3-07.md) | fixed | `ScriptTest.largeOutputWithADateFitsTheMaximumFuel`, `ScriptTest.checkedStateNeedsNoMoreFuelThanOnTheFirstEngine` |
| [scripts3/08](bugs/scripts3-08.md) | fixed | `ScriptTest.exceptionInForAwaitWaitsForTheIteratorToClose` |
| [segment-size](bugs/segment-size.md) | fixed | `FullVolumeTest.segmentsFitTheReserveEvenIfTheLogBudgetExceedsTheVolume` |
| [send-timeout](bugs/send-timeout.md) | fixed | `UsageTest.usageErrorExitsWithStatus2` |
| [simulator/01](bugs/simulator-01.md) | fixed | `SimulationTest` |
| [sink-commit-race](bugs/sink-commit-race.md) | fixed | `KafkaSinkTest.commitBeginsOnlyAfterItsRecordsAreAcknowledged` |
| [storage3/01](bugs/storage3-01.md) | fixed | `StorageReportsTest.restartedFollowerExpiresHistoryByTheTimeOfAQuorum` |
| [storage3/02](bugs/replication3-07.md) (replication3/07) | fixed | `SegmentExpiryTest.historyThatIsCopiedWhileTheClockIsAheadExpiresOnTime` |
| [storage3/03](bugs/storage3-03.md) | fixed | `LostFileTest.reportsAMissingFileOfCopiedHistory` |
| [storage3/04](bugs/storage3-04.md) | fixed | `FullVolumeRecoveryTest.burstLeavesRoomOnFollowersWithSmallerVolumesThanTheLeader` |
| [storage3/05](bugs/storage3-05.md) | fixed | `FullVolumeRecoveryTest.partitionSurvivesItsLeaderWhileAFullFollowerReplacesItsRows`, `ReplacedReplicaTest` |
| [storage3/06](bugs/storage3-06.md) | fixed | `FullVolumeTest.entriesOnAFullVolumeDelayIntakeOnlyBriefly` |
| [storage6/01](bugs/storage6-01.md) | fixed | `LostFileTest.formatMarkerExcludesOlderReleasesUntilEveryGroupHasSavedItsHardState` |
| [storage6/03](bugs/storage6-03.md) | fixed | `LostFileTest.unreadableActiveSegmentMovesToTheQuarantine` |
| [storage6/04](bugs/storage6-04.md) | fixed | `HistoryCopyTest.replicaWithLostCommitsCopiesInputsThatItsLeaderLacks` |
| [storage6/05](bugs/storage6-05.md) | fixed | `LostFileTest.startFailsUntilTheCopyOfADamagedSegmentFits` |
| [storage/01](bugs/storage-01.md) | fixed | `MemoryBoundsTest.followersThatCatchUpStayNearTheInstanceBudget` |
| [storage/02](bugs/storage-02.md) | fixed | `MemoryBoundsTest.followersThatCatchUpStayNearTheInstanceBudget` |
| [storage/03](bugs/storage-03.md) | fixed | `MemoryBoundsTest.aFollowerKeepsNoReferenceToAppliedEntries` |
| [storage/04](bugs/storage-04.md) | fixed | `CatchUpLogTest.transferThatOutlastsTheHistoryBudgetCompletesOnce` |
| [storage/05](bugs/storage-05.md) | fixed | `ForwardingTest.queuesStayWithinTheirMemoryWhileOtherMessagesApply` |
| [storage/06](bugs/storage-06.md) | fixed | `LostFileTest.runsOnWithoutAFileThatHoldsNoData` |
| [storage/07](bugs/storage-07.md) | fixed | `LostFileTest.reportsAMissingHistorySegmentAndKeepsOlderOnes` |
| [storage/08](bugs/storage-08.md) | fixed | `LostFileTest.startsWithAnUnreadableRunAndEmptiesOnlyItsGroup` |
| [storage/09](bugs/storage-09.md) | fixed | `FullVolumeRecoveryTest.fullFollowerRecoversAfterMostOfItsDataIsRemoved` |
| [T1](bugs/T1.md) | fixed | `FaultRunTest.findsNoViolationWithDamagedFiles`, `FaultRunTest.replaysWholeHistoriesAfterAllNodesAreKilled` |
| [T2](bugs/T2.md) | fixed | None |
| [T3](bugs/T3.md) | fixed | `SimulationTest.keepsEveryInvariantAcrossAcceptedLosses` |
| [T4](bugs/T4.md) | fixed | `SimulationTest.keepsEveryInvariantInAPipeline` |
| [T5](bugs/T5.md) | fixed | `SimulationTest` |
| [T6](bugs/T6.md) | fixed | `SimulationTest` |
| [T7](bugs/T7.md) | fixed | `SimulationTest` |
| [T8](bugs/T8.md) | fixed | `SimulationTest` |
| [T9](bugs/T9.md) | fixed | `PreparedSegmentTest` |
| [T10](bugs/T10.md) | fixed | `TenantIsolationTest.tenantOverItsFuelWaitsWhileAnotherGoesOn` |
| [tools6/01](bugs/tools6-01.md) | fixed | `VehicleDistanceTest.backlogRightAfterParkingIsInserted` |
| [tools6/02](bugs/tools6-02.md) | fixed | `VehicleDistanceTest.liveRowAfterOneWrongTimeAndShortStepsIsNoBacklog` |
| [tools6/03](bugs/tools6-03.md) | fixed | `InputOptionsTest.refusesASecondHeaderWithANewNumericName` |
| [tools6/05](bugs/tools6-05.md) | fixed | `DetectorExamplesTest.consecutiveWrongTimesInsideAReportedBreakDoNotEndIt` |
| [tools6/06](bugs/tools6-06.md) | fixed | `ExamplesTest.test_spool_lists_streams_without_reading_their_rows` |
| [user/01](bugs/user-01.md) | fixed | `SendFilesTest.messageWithASequenceAppliesOnce`, `SendFilesTest.refusesAMessageForAnotherStream` |
| [user/02](bugs/user-02.md) | fixed | `ScriptTest.bufferViewDeliversOnlyItsOwnBytes` |
| [user/03](bugs/user-03.md) | fixed | `RebuildTest.trappedTimerRunsOnlyWhenItIsResubmitted` |
| [user/04](bugs/user-04.md) | fixed | `ScriptConformanceTest.edgeCasesMatchNode` |
| [user/05](bugs/user-05.md) | fixed | `ScriptConformanceTest.edgeCasesMatchNode` |
| [user/06](bugs/user-06.md) | fixed | `RolloutTest.withdrawnVersionStaysLimitedDuringTheNextRollout` |
| [user/07](bugs/user-07.md) | fixed | `CommandsTest.configurationOfARunningRolloutCannotBeSet` |
| [user/08](bugs/user-08.md) | fixed | `InputOptionsTest.refusesASecondHeaderWithOtherSpellings` |
| [user/09](bugs/user-09.md) | fixed | `InputOptionsTest.unnamedFirstColumnIsSentOrOmittedAsAWhole` |
| [user/10](bugs/user-10.md) | fixed | `ScriptTest.failureTrapsWithTheReason` |
| [user/11](bugs/user-11.md) | fixed | `DetectorExamplesTest.breakCountsFrom45MinutesAtAnyStartTime` |
| [user/13](bugs/user-13.md) | fixed | `ExpiredVersionsTest.droppedBinaryKeepsItsLayout` |
| [user/14](bugs/user-14.md) | fixed | `InputOptionsTest.quotesThatEncloseWholeRowsNeedADecision` |
| [versions3/01](bugs/versions3-01.md) | fixed | `ExpiredVersionsTest.messageKeepsTheGenerationOfAnEmptyInstance` |
| [versions3/02](bugs/versions3-02.md) | fixed | `RebuildTest.trappedTimerThatAnotherTimerSetRunsOnce` |
| [versions3/03](bugs/versions3-03.md) | fixed | `LifecycleCommandsTest.importRefusesStatesThatAreOlderThanAnUpgradeOrAReset` |
| [versions3/04](bugs/versions3-04.md) | fixed | `ExpiredVersionsTest.replayOfAnEmptyInstanceHasEveryMessageSinceItsReset` |
| [versions3/05](bugs/versions3-05.md) | fixed | `ReplayTest.throttledReplayBlocksNoReplayOfAnotherTenant`, `ReplayTest.throttledReplayThatFillsThePoolPausesForOtherTenantsAndKeepsItsPosition` |
| [versions3/06](bugs/versions3-06.md) | fixed | `AdministrationApiTest.rollbackWithAnOlderChangeIdLeavesALaterDeployInForce` |
| [wrong-times-in-break](bugs/wrong-times-in-break.md) | fixed | `DetectorExamplesTest.consecutiveWrongTimesInsideASilentBreakDoNotEndIt` |
| [X1](bugs/X1.md) | fixed | `LinearizabilityCheckerTest.findsAnEarlyUnknownCallBehindManyIrrelevantOnes` |
| [X2](bugs/X2.md) | fixed | `InputOptionsTest.namesGzipAsTheCause` |
| [X3](bugs/X3.md) | fixed | `HttpWireTest.aTargetInAbsoluteFormIsServed` |
| [X4](bugs/X4.md) | fixed | `PathEncodingTest.opensANonAsciiDirectoryInALatin1Locale` |
| [X5](bugs/X5.md) | fixed | `ZeroSizeVolumeTest.storageAcceptsWritesOrRefusesToOpen` |
| [C1](bugs/C1.md) | fixed in the documents | None |
| [C2](bugs/C2.md) | fixed in the documents | None |
| [C3](bugs/C3.md) | fixed in the documents | None |
| [C5](bugs/C5.md) | fixed in the documents | None |
| [C7](bugs/C7.md) | fixed in the documents | None |
| [C10](bugs/C10.md) | fixed in the documents | None |
| [C11](bugs/C11.md) | fixed in the documents | None |
| [C12](bugs/C12.md) | fixed in the documents | None |
| [C15](bugs/T4.md) | fixed in the documents | None |
| [J31](bugs/J31.md) | disproved | None |
| [operator10/06](bugs/operator10-06.md) | fixed in the documents | None: only the manual was corrected |
