# The last round

Passes so far: **2** of 4.

Pass 1, on 2027-01-09, had three independent, model-run tests of b222fc28 (the areas that end in 2), and ten of the fixes (those that end in 3 or 4).

## Cost in speed

`pawl bench --workload fleet --keys 1000000 --rate 400000 --warm-up 15s --duration 15s`, in three alternating runs on an idle machine with 32 cores, shows none. No saturated load and no connector was measured.

| Commit | Server µs per message | Acknowledgement p99, ms |
|---|---|---|
| b222fc28 | 11.32, 10.36, 11.35 | 34.6, 34.3, 34.8 |
| 9390057e | 11.03, 10.06, 10.73 | 34.0, 34.4, 34.1 |

## Untried leads

- **Core:** `OUT_OF_ORDER` from a deposed leader, and for the first batch after an accepted loss; `Controller.canProgress`; stale pages in `RunFileReader`; `InstanceCache.evict`; `MembershipChange.canReplace`; J7 (b) and (c); power loss on XFS, and between the two renames of the manifest; jumps of all clocks under load; a clone that reaches a restarted peer first; `cluster up --nodes 3` that reports a cluster of one node healthy; a catalog that hung in about 1 of 1,000 data-loss seeds, whose suspected fix is unconfirmed.
- **Memory and space:** queue reserves after repeated failovers; stalls of a tenant with outputs of 32 MiB after faults; 15 tenants whose idempotency keys take all marks; messages that wait for the output permit in both suspension slots; `Quarantine.createDirectory` on a full volume; `pawl verify soak` on one small volume.
- **Versions:** the limits of 800 and 1,000 entries; a paged replay across a failover; a rollback between two layouts of one 0.1.0 binary; the engine of an idle instance's pending `onUpgrade`; generators that are seeded through WASI during the warm-up.
- **Kafka and MQTT:** a source or sink beside an isolated broker; two unclean elections in a row; changed routing, or another Kafka cluster; TLS and SASL; a sink's restart of 30 s on 200 partitions; dead letters of a token with too narrow a scope; the bridge's spool after a tenant is recreated; `bindNewStreams` in an expelled member; a reset with no copy of the checkpoint.
- **Operator's tools:** a brief clock error past a certificate's expiry; `cluster status --wait` beside a skewed clock, or during a copy of history; S3 Object Lock and lifecycle rules; a late write of a manifest; `now_millis` after a restore; b222fc28's restore, which sends no renewals; `set-address` with only some nodes' files; a consumer that resumes with a deleted subscription's cursor.
- **Checks:** the default faults still excuse a damaged replay (T1); the simulator sends no paged replay (T5); two probes escape the bound on time (T6); `VersionRetentionTest` accepts any refusal for a dropped binary; `PlacementTest` accepts replication3/06; the trips of `driver_fatigue` are no longer compared with a model; a reset of unknown outcome excuses an unchanged generation of an empty instance for the rest of a simulation.
- **From the list of suspected bugs:** D18, D19, D26, J11, J12, J14 to J16, J19 to J23, J26 to J30, J37 and J38.

## Bugs

A test that is marked "(fails)" is an expected failure. "Partly fixed" means that another trigger of the bug remains.

| Id | State | Test |
|---|---|---|
| [backlog-distance](bug-backlog-distance.md) | partly fixed | `VehicleDistanceTest.backlogThatPassesNearTheNewestPositionIsInserted`, `VehicleDistanceTest.backlogOfALapAfterOneLiveRowIsInserted` (fails) |
| [C6](bug-C6.md) | open, not tried | None |
| [C8](bug-C8.md) (D12) | partly fixed | `FileFaultMatrixTest`, `LostFileTest.damagedLastFrameOfACrashedNodeEmptiesOnlyItsGroup` (fails) |
| [C9](bug-C9.md) | open, not tried | None |
| [clients2/10](bug-clients2-10.md) (D25) | open, not tried | `AdministrationCommandsTest.expiringTokenCreatesNoPermanentToken` (fails) |
| [clients2/14](bug-clients2-14.md) | partly fixed | `ExamplesTest.test_bridge_spools_refused_stream_and_sends_it_in_order` |
| [connectors3/01](bug-connectors3-01.md) | partly fixed | `RecreatedStreamTest.streamThatWasCreatedBeforeACrashGetsItsFirstRecords`, `RecreatedStreamTest.streamThatWasCreatedAfterACrashGetsItsFirstRecords` (fails) |
| [connectors3/04](bug-connectors3-04.md) | open, not tried | `InputOptionsTest.refusesASecondHeaderThatRenamesTheKeyAndAnotherColumn` (fails), `InputOptionsTest.rowMayContainTheNamesOfTheKeyAndAnotherColumn` (fails) |
| [core2/02](bug-core2-02.md) | partly fixed | `RetentionClockTest.followsNeitherAnUntrustedClockNorAJumpAhead` |
| [core2/04](bug-core2-04.md) | open, not tried | `DataLossTest.acceptedLossKeepsACatalogThatTheSurvivorHasFetched` (fails) |
| [core2/05](bug-core2-05.md) | open, not tried | `VersionsTest.instanceOfALostConfigurationChangeAppliesMessages` (fails) |
| [core2/06](bug-core2-06.md) | partly fixed | `OverrideTest.staleLeadersUncommittedCommandsAreKept`, `DataLossTest.deposedCatalogLeaderKeepsAChangeThatItsLostSuccessorCommitted` (fails) |
| [core2/07](bug-core2-07.md) | partly fixed | `FailoverTest.clockStaysTrustedWhenTheOnlyAgreeingPeerStops`, `FailoverTest.groupResumesAfterItsLeaderStallsBesideASkewedClockAndADeadNode` (fails) |
| [core2/10](bug-core2-10.md) (D23) | partly fixed | `LifecycleCommandsTest.putWithOnlyAGenerationKeepsALaterMessage` (fails) |
| [core2/11](bug-core2-11.md) (D7) | open, not tried | `AdministrationApiTest.restartedCounterIsAppliedOrRefusedAfterAnErasure` (fails) |
| [core2/12](bug-core2-12.md) (J13) | open, not tried | `EnforcementTest.isolatedNodeRefusesARevokedToken` (fails) |
| [core/03](bug-core-03.md) | open, not tried | `ForwardingAfterLossTest.resentMessageIsForwardedOnce` (fails) |
| [D4](bug-D4.md) | open, not tried | `RestartLimitsTest.twoIntactNodesRestartBesideANodeThatIsDown` (fails) |
| [D6](bug-D6.md) | partly fixed | `RunWriterTest.theIndexOfARunIsCountedUntilItsRelease`, `MemoryBoundsTest.theLargestTenantIsRefusedWhenDataThatCannotBeEvictedFillsTheHeap` |
| [D12](bug-D12.md) | partly fixed | `DiskFaultTest.quarantinesDamagedLastCommitInsteadOfTruncatingIt`, `LostFileTest.damagedLastFrameOfACrashedNodeEmptiesOnlyItsGroup` (fails) |
| [D15](bug-D15.md) | open, not tried | `PipedOutputsTest.outputsThatStayInThePipeAreNotCommitted` (fails) |
| [D16](bug-D15.md) | open, argued to have no fix | None |
| [D23](bug-D23.md) | partly fixed | `PutTest.stateConditionKeepsAMessageThatArrivedSinceTheRead`, `LifecycleCommandsTest.putWithAStateHashKeepsALaterMessage` |
| [D24](bug-D24.md) | open, argued to have no fix | None |
| [engine3/06](bug-engine3-06.md) | partly fixed | `QuotaDeadlockTest.timerThatSendsAndRepeatsWaitsAtTheBoundOfTheOutboxes`, `QuotaDeadlockTest.expiringTimerFreesTheQuotaBehindAWaitingRepeatingTimer` (fails) |
| [engine/06](bug-engine-06.md) | partly fixed | `RolloutTest.forwardedMessagesOfOtherKeysPassThoseOfATrappingVersion`, `RolloutTest.forwardedDeadLettersOfARolloutDoNotRefuseOtherKeys` (fails) |
| [engine/14](bug-engine-14.md) | open, argued to have no fix | `ExpiredVersionsTest.missedUpgradeSeesTheCurrentConfiguration` (fails) |
| [heap-division](bug-D6.md) | partly fixed | `HeapPlanTest.budgetsFitFromTheDocumentedMemoryOn`, `HeapPlanTest.budgetsFitInASmallHeap` (fails) |
| [history/04](bug-history-04.md) | partly fixed | `AvailabilityTest.catalogOfSixNodesThatWereStoppedInTurnResumesWithoutTheFirst`, `AvailabilityTest.catalogOfSixNodesThatWereStoppedSlowlyResumesWithoutTheFirst` (fails) |
| [J8](bug-J8.md) | open, argued to have no fix | None |
| [J17](bug-J17.md) | partly fixed | `AdministrationApiTest.resetThatIsRepeatedWithItsIdempotencyKeyAppliesOnce`, `AdministrationApiTest.erasureThatIsRepeatedWithItsIdempotencyKeyAppliesOnce` |
| [kafka4/01](bug-kafka4-01.md) | open, not tried | `DetectorExamplesTest.lateReportKeepsAShortDriveBetweenTwoStops` (fails) |
| [kafka4/02](bug-kafka4-02.md) (backlog-distance) | open, not tried | `VehicleDistanceTest.backlogOfALapAfterOneLiveRowIsInserted` (fails) |
| [known/01](bug-known-01.md) | partly fixed | `OldDiskTest.twoOldDisksWaitUntilTheCurrentOnesReturn`, `OldDiskTest.twoOldDisksWaitIfTheirOnlyWitnessHasLostItsDisk` (fails) |
| [known/07](bug-known-07.md) | partly fixed | `HistoryCopyTest.historyKeepsItsInputsAndItsAgeWhenEveryReplicaMoves`, `HistoryCopyTest.followerThatLagsIntoASnapshotCopiesWhatItMissed` (fails) |
| [known/08](bug-known-08.md) | partly fixed | `JumpFilteringClockTest.correctedJumpLeavesNoTrace`, `JumpFilteringClockTest.jumpThatIsCorrectedAfterElevenMinutesLeavesNoTrace` (fails) |
| [known/09](bug-known-09.md) | partly fixed | `NamedSourceTest.skippedSequenceIsNoDuplicateAfterAnotherReopen`, `NamedSourceTest.skippedSequenceIsNoDuplicateForAnotherProducer` (fails) |
| [known/10](bug-known-10.md) | partly fixed | `LossDuringMoveTest.soleSurvivorAcknowledgesNothingUntilItHasASecondVoter`, `DataLossTest.soleSurvivorAcknowledgesNoCatalogChange` (fails) |
| [known/13](bug-known-13.md) | open, argued to have no fix | `AvailabilityTest.statusNamesTheCommandThatReplacesOneOfTwoVoters`, `AvailabilityTest.groupsContinueIfOneNodeDiesAfterAnotherWasBrieflyCutOff` (fails) |
| [leads/07](bug-leads-07.md) | partly fixed | `DeadLettersTest.messageRunsAfterAResetButNotInANamesake`, `CommandsTest.resetKeepsTheFirstIdFromClusterVersion3`, `DeadLettersTest.messageDoesNotRunInANamesakeThatWasResetBeforeClusterVersion3` (fails) |
| [missed-thefts](bug-missed-thefts.md) | tried and failed | `DetectorExamplesTest.clockChangeBetweenInfrequentReportsDoesNotHideTheft` (fails) |
| [operator2/04](bug-operator2-04.md) | partly fixed | `PeerLinkTest.nodeWithReplacedSecretReceivesEpoch`, `PeerLinkTest.nodeAddedAfterRotationPresentsEpoch` (fails) |
| [operator2/06](bug-operator2-06.md) | open, not tried | `AdministrationApiTest.retryMatchesAClaimOfAPayloadWithWhitespace` (fails) |
| [operator2/09](bug-operator2-09.md) (D17) | open, not tried | `BackupCommandsTest.restoreIntoTheSameClusterOmitsAnErasedKey` (fails), `BackupCommandsTest.restoreIntoTheSameClusterOmitsARevokedToken` (fails) |
| [operator3/03](bug-operator3-03.md) | open, not tried | `AvailabilityTest.nodeWithAnExpiredCertificateStillVotes` (fails) |
| [replication3/02](bug-replication3-02.md) | partly fixed | `AvailabilityTest.catalogOfSixNodesSurvivesARestartAfterTwoPlannedStops`, `AvailabilityTest.catalogOfSixNodesSurvivesARestartImmediatelyAfterTwoPlannedStops` (fails) |
| [replication3/06](bug-replication3-06.md) | open, not tried | `AvailabilityTest.catalogOfSixNodesInUnevenZonesResumesWithoutOne` (fails) |
| [scripts3/07](bug-scripts3-07.md) | open, not tried | `ScriptTest.largeOutputWithADateFitsTheDefaultFuel` (fails) |
| [scripts3/08](bug-scripts3-08.md) | open, not tried | `ScriptTest.exceptionInForAwaitWaitsForTheIteratorToClose` (fails) |
| [storage3/03](bug-storage3-03.md) | open, not tried | `LostFileTest.reportsAMissingFileOfCopiedHistory` (fails) |
| [storage3/04](bug-storage3-04.md) | open, not tried | `FullVolumeRecoveryTest.burstLeavesRoomOnFollowersWithSmallerVolumesThanTheLeader` (fails) |
| [storage3/05](bug-storage3-05.md) | open, not tried | `FullVolumeRecoveryTest.partitionSurvivesItsLeaderWhileAFullFollowerReplacesItsRows` (fails) |
| [storage/04](bug-storage-04.md) | partly fixed | `CatchUpLogTest.entriesAfterASnapshotOutliveAHistoryAgeOfZeroForALimitedTime`, `CatchUpLogTest.transferThatOutlastsTheHistoryBudgetCompletesOnce` (fails) |
| [T4](bug-T4.md) | partly fixed | `SimulationTest` |
| [T5](bug-T5.md) | partly fixed | `SimulationTest` |
| [T8](bug-T8.md) | partly fixed | `SimulationTest` |
| [user/12](bug-user-12.md) | partly fixed | `DetectorExamplesTest.levelOfZeroIsBelievedOnlyAfterAMinute`, `DetectorExamplesTest.odometerThatSticksAcrossAGapThatEndsParkedRaisesNoAlert` (fails) |
| [versions3/05](bug-versions3-05.md) | open, not tried | `ReplayTest.throttledReplayBlocksNoReplayOfAnotherTenant` (fails) |
| [versions3/06](bug-versions3-06.md) | open, not tried | `AdministrationApiTest.rollbackWithAnOlderChangeIdLeavesALaterDeployInForce` (fails) |
| [W2](bug-D4.md) | open, not tried | `RestartLimitsTest.twoOldDisksAndAnEmptyOneDoNotContinueWithoutAnAcknowledgedChange` (fails) |
| [W3](bug-D4.md) | open, not tried | `RestartLimitsTest.plainOverrideDoesNotContinueFromARecentCopyOfADisk` (fails) |
| [wrong-times-in-break](bug-wrong-times-in-break.md) | open, not tried | `DetectorExamplesTest.consecutiveWrongTimesInsideASilentBreakDoNotEndIt` (fails) |
| [X6](bug-X6.md) | not reached | None |
| [admin3/01](bug-admin3-01.md) | fixed | `OutputConsumerTest.unavailablePartitionDelaysNoOutputAndTheCursorSkipsNoneOfItsOwn` |
| [admin3/02](bug-admin3-02.md) | fixed | `SendFilesTest.lineWithASequenceDoesNotOvertakeOneWithout` |
| [admin3/03](bug-admin3-03.md) | fixed | `AdministrationApiTest.changeIdCreatesNoRemovedStreamAndRepeatsADeletionsResult` |
| [admin3/04](bug-admin3-04.md) | fixed | `AdministrationApiTest.cursorOfADeletedSubscriptionCommitsToAnotherButNotToANamesake` |
| [admin3/05](bug-admin3-05.md) | fixed | `AdministrationApiTest.changeIdCreatesNoRemovedStreamAndRepeatsADeletionsResult` |
| [admin3/06](bug-admin3-06.md) | fixed | `InputOptionsTest.valuesMayEqualColumnNames`, `InputOptionsTest.refusesASecondHeaderThatHasANumericName` |
| [C1](bug-C1.md) | fixed in the documents | None |
| [C2](bug-C2.md) | fixed in the documents | None |
| [C3](bug-C3.md) | fixed in the documents | None |
| [C4](bug-C4.md) | fixed | `RepeatedRequestTest.requestThatIsHarmfulToRepeatIsRetriedOnlyIfItHadNoEffect` |
| [C5](bug-C5.md) | fixed in the documents | None |
| [C7](bug-C7.md) | fixed in the documents | None |
| [C10](bug-C10.md) | fixed in the documents | None |
| [C11](bug-C11.md) | fixed in the documents | None |
| [C12](bug-C12.md) | fixed in the documents | None |
| [C13](bug-C13.md) | fixed | `PutTest.startsALifetimeThatKeepsItsTimersAndFromWhichAReplayStarts` |
| [C14](bug-clients2-05.md) | fixed | `RestoredSourceTest.recordsThatTheBackupLacksAndKafkaHasDroppedAreAnErrorUntilTheOffsetIsReset` |
| [C15](bug-T4.md) | fixed in the documents | None |
| [C16](bug-C16.md) | fixed | None |
| [clients2/01](bug-clients2-01.md) | fixed | `DeposedLeaderTest.compactedTopicReturnsNoStaleValue` |
| [clients2/02](bug-clients2-02.md) | fixed | `SinkRecoveryTest.acceptedLossDoesNotCoverLaterLossAtTheSameOffset` |
| [clients2/03](bug-clients2-03.md) | fixed | `RecreatedStreamTest.deadLetterIsNotAppliedOnceItsStreamExists` |
| [clients2/04](bug-clients2-04.md) | fixed | `SinkRecoveryTest.sinkThatCannotCommitItsSubscriptionAtSigtermExitsWithError` |
| [clients2/05](bug-clients2-05.md) | fixed | `RestoredSourceTest.recordsThatTheBackupLacksAndKafkaHasDroppedAreAnErrorUntilTheOffsetIsReset` |
| [clients2/06](bug-clients2-06.md) | fixed | `ExamplesTest.test_worker_fails_on_redirect` |
| [clients2/07](bug-clients2-07.md) | fixed | `DeposedLeaderTest.transactionIsAbortedIfTheDeposedLeaderVerifiedTheTopic` |
| [clients2/08](bug-clients2-08.md) | fixed | `SendFilesTest.refusesACompressedFileWithADamagedLaterMember`, `SendFilesTest.decompressesAFile` |
| [clients2/09](bug-clients2-09.md) | fixed | `CertificateExpiryTest` |
| [clients2/11](bug-clients2-11.md) | fixed | `SinkRecoveryTest.outputThatWasCommittedWithoutItsCursorIsNotRepeated` |
| [clients2/12](bug-clients2-12.md) | fixed | `RecreatedStreamTest.deadLetterOfOldRecordHasTheCurrentTimestamp` |
| [clients2/13](bug-clients2-13.md) | fixed | `DeposedLeaderTest.currentEpochIsNotReportedAsLost` |
| [clients2/15](bug-clients2-15.md) | fixed | `SinkRecoveryTest.outputsAreNotRepeatedAfterTheCursorTopicLosesItsEnd` |
| [clients2/16](bug-J17.md) (J17) | fixed | `AdministrationApiTest.resetThatIsRepeatedWithItsIdempotencyKeyAppliesOnce`, `AdministrationApiTest.erasureThatIsRepeatedWithItsIdempotencyKeyAppliesOnce` |
| [clients/01](bug-clients-01.md) | fixed | `TenantShareTest.aTenantGetsAShareOfTheMemoryForUnreadResponses` |
| [clients/02](bug-clients-02.md) | fixed | `RoutingTest.callsDoNotTimeOutWhileShortRepliesQueueOnTheLink` |
| [clients/03](bug-clients-03.md) | fixed | `CommandTargetTest.delayedRequestLeavesAReplacementUnchanged` |
| [clients/04](bug-clients-04.md) | fixed | `CommandTargetTest.concurrentDeletionsKeepTheLastSubscriptionOfUnreadOutputs` |
| [clients/05](bug-clients-05.md) | fixed | `CommandTargetTest.delayedRequestLeavesAReplacementUnchanged` |
| [clients/06](bug-clients-06.md) | fixed | `LauncherTest.refusesAnArgumentThatTheLocaleCannotDecode` |
| [clients/07](bug-clients-07.md) | fixed | `RoutingTest.leavesAFormerLeaderThatAnswersOnlyPings` |
| [clients/08](bug-clients-08.md) | fixed | `HttpWireTest.theCountOfHeadersIsLimited`, `TenantShareTest.unfinishedLargeHeadsDisplaceEachOther` |
| [clients/09](bug-clients-09.md) | fixed | `CommandTargetTest.definiteErrorHadNoEffect` |
| [clients/10](bug-clients-10.md) | fixed | `ProducerTest.stalledTenantTakesHalfOfTheBufferThroughAnySourcesAndStreams` |
| [clients/11](bug-clients-11.md) | fixed | `ProducerTest.errorInACallbackStopsNoLaterSend` |
| [clients/12](bug-clients-12.md) | fixed | `SendFilesTest.holdsBackALastRowUntilItsLineEnds` |
| [clients/13](bug-clients-13.md) | fixed | `PutTest.requestsForARemovedModuleLeaveItsNamesakeAlone` |
| [config-byte-order-mark](bug-config-byte-order-mark.md) | fixed | `ScriptTest.jsonMayStartWithAByteOrderMark` |
| [connectors3/02](bug-connectors3-02.md) | fixed | `RestoredSourceTest.offsetThatIsSetBeforeTheFirstStartIsNoLoss` |
| [connectors3/03](bug-connectors3-03.md) | fixed | `RestoredSourceTest.resetAcceptsTheLossOfARestoreOnlyAfterItsError` |
| [connectors3/05](bug-connectors3-05.md) | fixed | `SourceShutdownTest.offlinePartitionDoesNotStopTheOthersAfterACrash` |
| [connectors3/06](bug-connectors3-06.md) | fixed | `SourceShutdownTest.sigtermDuringARebalanceCommitsOrFails` |
| [connectors/01](bug-connectors-01.md) | fixed | `SharedPartitionTest.refusedBurstAtTheCommittedOffsetBlocksNoOtherTenant` |
| [connectors/02](bug-connectors-02.md) | fixed | `RecreatedStreamTest.newStreamGetsNoRecordOfTheRemovedOne` |
| [connectors/03](bug-connectors-03.md) | fixed | `SharedPartitionTest.foreignMarkStopsOnlyItsOwnStream` |
| [connectors/04](bug-connectors-04.md) | fixed | `OutputConsumerTest.unavailablePartitionDelaysNoOutputAndResumesAtTheCommittedCursor` |
| [connectors/05](bug-connectors-05.md) | fixed | `ExamplesTest.test_bridge_skips_deeply_nested_report` |
| [connectors/06](bug-connectors-06.md) | fixed | `SinkRecoveryTest.abortedRecordAtLostOffsetIsNotTakenForCompaction` |
| [connectors/07](bug-connectors-07.md) | fixed | `SharedPartitionTest.largeRefusedRecordsBlockNoOtherTenant` |
| [connectors/08](bug-connectors-08.md) | fixed | `SharedPartitionTest.compressedBacklogThatExceedsTheHeapIsRead` |
| [connectors/09](bug-connectors-09.md) | fixed | `SharedPartitionTest.throttledTenantWithManyStreamsDelaysNoOtherTenant` |
| [connectors/10](bug-connectors-10.md) | fixed | `ExamplesTest.test_webhook_prints_binary_alert_once` |
| [console](bug-console.md) | fixed | `ConsoleTest` |
| [core2/01](bug-core2-01.md) | fixed | `TimeTest.clockThatStepsJustAfterItsCheckIsNotRecorded` |
| [core2/03](bug-core2-03.md) | fixed | `SegmentExpiryTest.clockThatIsAheadDeletesHistoryOnlyOnceThePeersAgree` |
| [core2/08](bug-core2-08.md) | fixed | `DataLossTest.quarantinedDataIsKeptIfOnlyAnotherNodesLossIsAccepted` |
| [core2/09](bug-core2-09.md) | fixed | `PreparedSegmentTest.flippedBitInTheHeaderLosesNothing` |
| [core2/13](bug-core2-13.md) | fixed | `VersionsTest.instanceOfLostVersionIsCountedAndKeepsItsMessagesUntilAForcedRollbackTakesIt` |
| [core2/14](bug-core2-14.md) | fixed | `DataLossTest.oldDiskOfASoleSurvivorDoesNotOverwriteTheRepairedPartition` |
| [core2/15](bug-core2-15.md) | fixed | `StalledLeaderTest.newLeaderHasNoCapacityUntilItsFirstCommandHasCommitted` |
| [core2/16](bug-core2-16.md) | fixed | `OldDiskTest.diskFromBeforeTheClusterGrewWaitsForTheConfiguredPeers` |
| [core/01](bug-core-01.md) | fixed | `LossDuringMoveTest.groupContinuesFromTheNewestLogAtEveryStep` |
| [core/02](bug-core-02.md) | fixed | `LossDuringMoveTest.groupContinuesFromTheNewestLogAtEveryStep` |
| [core/04](bug-core-04.md) | fixed | `VoterPlannerTest.majorityOfTheCatalogSurvivesEachZone` |
| [core/05](bug-core-05.md) | fixed | `CatchUpLogTest.readsOfDurableEntriesDoNotEachWaitForACommit` |
| [delayed-rollback](bug-delayed-rollback.md) | fixed | `CommandsTest.delayedRollbackLeavesALaterDeployInForce` |
| [engine3/01](bug-engine3-01.md) | fixed | `ForwardingTest.forwardedMessagesDrainWhileTheQueuesArePastEveryLimit` |
| [engine3/02](bug-engine3-02.md) | fixed | `ForwardingTest.forwardedMessagesDrainWhileTheQueuesArePastEveryLimit` |
| [engine3/03](bug-engine3-03.md) | fixed | `JumpFilteringClockTest.followsAJumpAtOnceOnlyIfItWasBehindAPeer` |
| [engine3/04](bug-engine3-04.md) | fixed | `BackupRacesTest.removalAndResetAfterTheCutNeedNoSecondCut` |
| [engine3/05](bug-engine3-05.md) | fixed | `CatalogServiceTest.restoreIsDiscardedOnceItsCommandIsSilent` |
| [engine3/07](bug-engine3-07.md) | fixed | `TimeTest.restoreHoldsNoTimerOfAnEarlierRestore` |
| [engine3/08](bug-engine3-08.md) | fixed | `OutputsTest.outputsOfAnUnfinishedRestoreAreWithheldOnlyFromClusterVersion3` |
| [engine/01](bug-engine-01.md) | fixed | `ExpiredVersionsTest.rebuildRestoresAStateThatAnEarlierRebuildLeftEmpty`, `VersionPropertyTest.statesMatchAModelThatForgetsNothing` |
| [engine/02](bug-engine-02.md) | fixed | `QuotaDeadlockTest.timersFreeTheQuotaThatFullOutboxesWaitFor`, `QuotaDeadlockTest.randomPipelineDrainsWithNoDiscardAndNoHigherQuota` |
| [engine/03](bug-engine-03.md) | fixed | `ExpiredVersionsTest.droppedBinaryKeepsItsLayout`, `VersionRulesTest.thousandsOfDeploysKeepEveryLayoutInABoundedList` |
| [engine/04](bug-engine-04.md) | fixed | `ExpiredVersionsTest.collectorRunsNoUpgradeOfARedeployedBinary`, `ExpiredVersionsTest.collectorAppliesNoRecentForcedRollback` |
| [engine/05](bug-engine-05.md) | fixed | `ExpiredVersionsTest.previousVersionIsTheLastOfMergedVersions` |
| [engine/07](bug-engine-07.md) | fixed | `ReplayTest.tenantsConcurrentReadsOfHistoryStayWithinItsShareOfMemory`, `ReplayTest.abandonedReplaysReleaseTheirMemory` |
| [engine/08](bug-engine-08.md) | fixed | `ReplayTest.outlastsTheTimeoutOfARequest`, `ReplayTest.blocksNoRead` |
| [engine/09](bug-engine-09.md) | fixed | `PutTest.conditionFailsIfTheLayoutHasChangedSinceTheRead` |
| [engine/10](bug-engine-10.md) | fixed | `QuotaDeadlockTest.deadLettersThatFullOutboxesWaitForCanBeResubmitted` |
| [engine/11](bug-engine-11.md) | fixed | `ForwardingTest.queuesStayWithinTheirMemoryWhileOtherMessagesApply` |
| [engine/12](bug-engine-12.md) | fixed | `RolloutTest.putStateMustHaveTheLayoutOfItsKey`, `LifecycleCommandsTest.importRefusesStatesThatAreOlderThanAnUpgradeOrAReset` |
| [engine/13](bug-engine-13.md) | fixed | `RebuildTest.trappedTimerRunsOnlyWhenItIsResubmitted`, `RebuildTest.firesAnEarlierTimerWithTheIdOfOneThatTrapped` |
| [history/01](bug-history-01.md) | fixed | `TimeTest.leaderThatCannotCommitIsInAnOutage` |
| [history/02](bug-history-02.md) | fixed | `StalledLeaderTest.longStallFailsTheWaitingActionsAndTheLeaderResumesInItsTerm` |
| [history/03](bug-history-03.md) | fixed | `StalledLeaderTest.longStallFailsTheWaitingActionsAndTheLeaderResumesInItsTerm` |
| [history/05](bug-history-05.md) | fixed | `EnforcementTest.changesReachANodeThatHasNoLinkToTheLeader` |
| [history/06](bug-history-06.md) | fixed | `AvailabilityTest.nodeThatDiesDuringMovesIsDemotedSoThatAnotherCanRestart` |
| [history/07](bug-history-07.md) | fixed | `OldDiskTest.rebuiltDiskThatRestartsAtOnceIsNotOld` |
| [history/08](bug-history-08.md) | fixed | `OldDiskTest.markRisesWhileOneReplicaCannotRecover` |
| [J31](bug-J31.md) | disproved | None |
| [J34](bug-J34.md) | fixed | None |
| [known/02](bug-known-02.md) | fixed | `CommandTargetTest.removalOfAStreamDiscardsItsForwardedMessagesOnlyIfConfirmed` |
| [known/03](bug-known-03.md) | fixed | `TimeTest.restoreIsAnOutageOfItsStreams` |
| [known/04](bug-known-04.md) | fixed | `UnavailableMarkTest.sourceSendsNothingUntilEveryPartitionHasShownItsMark` |
| [known/05](bug-known-05.md) | fixed | `SequencesTest.duplicatesLetNoMessageOvertakeAnUnappliedOne` |
| [known/06](bug-known-06.md) | fixed | `CommandTargetTest.delayedDeletionAtAQuotaLeavesALaterLifetimeUnchanged` |
| [known/11](bug-known-11.md) | fixed | `DataLossTest.overrideIsRefusedIfTheStatusBehindItIsOutdated` |
| [known/12](bug-known-12.md) | fixed | `FullVolumeRecoveryTest.burstOfOneTenantLeavesRoomForASmallTenantAndForItsRemoval` |
| [known/14](bug-known-14.md) | fixed | `DataLossTest.catalogContinuesFromLogsThatPrecedeTheLastChangeOfItsVoters` |
| [known/15](bug-known-15.md) | fixed | `LostFileTest.keepsItsGroupsAfterOneFlippedBitInTheManifest` |
| [known/16](bug-known-16.md) | fixed | `PeerLinkTest.cloneWithTheSameAddressDoesNotSupersedeTheProcessThatListensThere` |
| [known/17](bug-known-17.md) | fixed | `ModuleLoadingTest.aRepeatedDeployNeedsNoRoomInThePool` |
| [leads/01](bug-leads-01.md) | fixed | `SendFilesTest.sequencedRowIsHeldBackUntilItsLineEnds` |
| [leads/02](bug-leads-02.md) | fixed | `BackupRacesTest.restoresStreamsWhoseVersionsExceedOneRequest` |
| [leads/03](bug-leads-03.md) | fixed | `CommandsTest.collectorSumsEachTenantsModulesOnceAndLetsTenantsTakeTurns` |
| [leads/04](bug-leads-04.md) | fixed | `ExpiredVersionsTest.rebuildRestoresAStateThatAnEarlierRebuildLeftEmpty` |
| [leads/05](bug-leads-05.md) | fixed | `ReplayTest.convertsNoInstance` |
| [leads/06](bug-leads-06.md) | fixed | `CommandTargetTest.delayedRequestLeavesAReplacementUnchanged` |
| [leads/08](bug-leads-08.md) | fixed | `BackupRacesTest.restoreThatStopsAtAnyStepLeavesNoSettingAndCanBeRepeated` |
| [leads/09](bug-leads-09.md) | fixed | `NamedSourceTest.otherContentAtARestoredFilterIsRefused` |
| [leads/10](bug-leads-10.md) | fixed | `BackupRacesTest.removingTheTenantOfAnInterruptedRestoreRemovesItsBinaries`, `CatalogServiceTest.restoreIsDiscardedOnceItsCommandIsSilent` |
| [leads/11](bug-leads-11.md) | fixed | `SegmentExpiryTest.entryExpiresAfterSegmentsWithAFutureModificationTime` |
| [leads/12](bug-leads-12.md) | fixed | `BackupRacesTest.readerOfAllTenantsGetsRestoredOutputsOnlyAfterTheRestore` |
| [leads/13](bug-leads-13.md) | fixed | `AvailabilityTest.statusListsHungDisksAndLeadersThatCannotCommit` |
| [leads/14](bug-leads-14.md) | fixed | `ShutdownHookTest.hookEndsWhileTheStopIsBlocked` |
| [leads/15](bug-leads-15.md) | fixed | `BackupRacesTest.backupWhoseObjectsALaterOneHasDeletedIsNotListed` |
| [leads/16](bug-leads-16.md) | fixed | `TimeTest.outageOfAStreamStartsWithItsFirstRefusal`, `TimeTest.timerDoesNotOvertakeAMessageThatWaitsForItsTurn` |
| [leads/17](bug-leads-17.md) | fixed | `CommandTargetTest.definiteErrorHadNoEffect` |
| [leads/18](bug-leads-18.md) | fixed | `CommandTargetTest.definiteErrorHadNoEffect` |
| [leads/19](bug-leads-19.md) | fixed | `BackupRacesTest.discardsAnUnfinishedRestoreThatExceedsOneChange` |
| [memory3/01](bug-memory3-01.md) | fixed | `MemoryBoundsTest.forwardMarksTakeSpareMemoryAndNoRoomOfSources` |
| [memory3/02](bug-memory3-02.md) | fixed | `ResponseMemoryTest.readsThatWaitForPartitionsLeaveRoomForAReadOfTheCatalog` |
| [operator2/01](bug-operator2-01.md) | fixed | `BackupRacesTest.versionsThatExpireAfterTheCutStayInTheBackupWithNoSecondCut` |
| [operator2/02](bug-operator2-02.md) | fixed | `InitializationTest.warmUpEndsBeforeTheMessageThatDrawsASeed` |
| [operator2/03](bug-operator2-03.md) | fixed | `BackupRacesTest.keepsTheForwardedMessagesOfAStreamThatDrainsAndIsRemovedAfterTheCut` |
| [operator2/05](bug-operator2-05.md) | fixed | `ObjectStoreTest.s3ServerStoresObjects` |
| [operator2/07](bug-operator2-07.md) | fixed | `ErasureTest.forwardedMessagesThatWaitForTheirTurnDoNotBringTheKeyBack` |
| [operator2/08](bug-operator2-08.md) | fixed | `VersionRulesTest.converterOfFormat1ThatReturnsAfterAnotherBinaryOfItsLayoutStartsALayout` |
| [operator2/10](bug-operator2-10.md) | fixed | `BackupRacesTest.scheduledBackupDoesNotDisplaceWhatIsStillToBeRestored` |
| [operator2/11](bug-operator2-11.md) | fixed | `ClusterDirectoryTest.laterNodeDoesNotGetReplacedToken` |
| [operator3/01](bug-operator3-01.md) | fixed | `ResponseMemoryTest.tenantReadsAnObjectWhileItsReportIsBuilt` |
| [operator3/02](bug-operator3-02.md) | fixed | `JumpFilteringClockTest.peerThatIsSlightlyAheadConfirmsNoLargeJump` |
| [operator/01](bug-operator-01.md) | fixed | `ClusterCommandsTest.copyOnOtherPortsNeverReachesTheOriginal` |
| [operator/02](bug-operator-02.md) | fixed | `BackupRacesTest.restoredTenantFollowsTheDefaultQuotas` |
| [operator/03](bug-operator-03.md) | fixed | `BackupRacesTest.tenantWhoseRestoreEndsAfterTheCutIsBackedUpWhole` |
| [operator/04](bug-operator-04.md) | fixed | `DeadLettersTest.storedResultOfAResubmissionOmitsTheTrapsReason`, `ChangeResultsTest.removesOnlyATrapsReasonFromAResultOfClusterVersion2` |
| [operator/05](bug-operator-05.md) | fixed | `Format1ConversionTest.conversionFlushesInPagesAndStartsAgainAfterACrash` |
| [operator/06](bug-operator-06.md) | fixed | `ModuleLoadingTest.aRestoreIsRefusedIfItsModulesExceedThePool` |
| [operator/07](bug-operator-07.md) | fixed | `SendFilesTest.resumesWhereOnePartitionIsFarAheadOfAnother` |
| [operator/08](bug-operator-08.md) | fixed | `BackupRacesTest.sharesNoDamagedObjectWithTheBackupBefore` |
| [operator/09](bug-operator-09.md) | fixed | `BackupRacesTest.versionsThatExpireAfterTheCutStayInTheBackupWithNoSecondCut` |
| [regexp-captures](bug-sandbox-04.md) | fixed | `ScriptConformanceTest.generatedExpressionsMatchNode` |
| [replication3/01](bug-replication3-01.md) | fixed | `HistoryCopyTest.moveCopiesInputsThatTheLeadersUntrimmedLogLacks` |
| [replication3/03](bug-replication3-03.md) | fixed | `DataLossTest.secondNodeRepairsMorePartitionsThanItsMoveLimit` |
| [replication3/04](bug-replication3-04.md) | fixed | `AvailabilityTest.sixVotersOfAMixedClusterDemoteAStoppingNodeBeforeItExits` |
| [replication3/05](bug-replication3-05.md) | fixed | `HistoryCopyTest.rebuiltReplicaOfAnIdleGroupCopiesItsHistory` |
| [replication3/07](bug-replication3-07.md) | fixed | `SegmentExpiryTest.historyThatIsCopiedWhileTheClockIsAheadExpiresOnTime` |
| [sandbox/01](bug-sandbox-01.md) | fixed | `ModuleLoadingTest.aTenantDoesNotWaitForAllModulesOfAnotherAfterARestart` |
| [sandbox/02](bug-sandbox-02.md) | fixed | `TenantShareTest.aTenantGetsAShareOfTheMemoryForUnreadResponses` |
| [sandbox/03](bug-sandbox-03.md) | fixed | `ReplayTest.tenantsConcurrentReadsOfHistoryStayWithinItsShareOfMemory` |
| [sandbox/04](bug-sandbox-04.md) | fixed | `ScriptConformanceTest.edgeCasesMatchNode` |
| [sandbox/05](bug-sandbox-05.md) | fixed | `ScriptTest.failureTrapsWithTheReason` |
| [sandbox/06](bug-sandbox-06.md) | fixed | `RequestDecodingTest.aRequestIsAuthorizedBeforeItsFieldsAreRead` |
| [sandbox/07](bug-sandbox-07.md) | fixed | `SuspensionTest.runningMessageOutlivesTheTimeoutOfThoseBehindIt` |
| [sandbox/08](bug-sandbox-08.md) | fixed | `MemoryBoundsTest.aTenantGetsHalfOfThePartitionsMarks` |
| [sandbox/09](bug-sandbox-09.md) | fixed | `ForwardingTest.manyRefusedQueuesShareOneRateOfRetries` |
| [sandbox/10](bug-sandbox-10.md) | fixed | `LoadedBytesTest.aSparseImageIsChargedForTheIndexOfItsRuns` |
| [sandbox/11](bug-sandbox-11.md) | fixed | `MemoryBoundsTest.aMessageWithLargeOutputsHoldsAPermitUntilTheyAreStored` |
| [scripts3/01](bug-scripts3-01.md) | fixed | `DetectorExamplesTest.silenceBetweenInfrequentReportsIsABreakFrom45Minutes` |
| [scripts3/02](bug-scripts3-02.md) | fixed | `DetectorExamplesTest.wrongTimeInsideABreakDoesNotEndIt` |
| [scripts3/03](bug-scripts3-03.md) | fixed | `DetectorExamplesTest.normalUseAcrossATimeStepOfMonthsRaisesNoAlert` |
| [scripts3/04](bug-scripts3-04.md) | fixed | `VehicleDistanceTest.liveRowAfterALapWithAWrongClockIsNoBacklog` |
| [scripts3/05](bug-scripts3-05.md) | fixed | `BackupRacesTest.olderReleasesNeverGetAModuleOfClusterVersion3` |
| [scripts3/06](bug-scripts3-06.md) | fixed | `DetectorExamplesTest.spansHaveTheirOwnLayout` |
| [simulator/01](bug-simulator-01.md) | fixed | `SimulationTest` |
| [storage3/01](bug-storage3-01.md) | fixed | `HistoryCopyTest.historyExpiresOnARestartedNodeWhoseClockIsSlightlyAhead` |
| [storage3/02](bug-replication3-07.md) (replication3/07) | fixed | `SegmentExpiryTest.historyThatIsCopiedWhileTheClockIsAheadExpiresOnTime` |
| [storage3/06](bug-storage3-06.md) | fixed | `FullVolumeTest.entriesOnAFullVolumeDelayIntakeOnlyBriefly` |
| [storage/01](bug-storage-01.md) | fixed | `MemoryBoundsTest.followersThatCatchUpStayNearTheInstanceBudget` |
| [storage/02](bug-storage-02.md) | fixed | `MemoryBoundsTest.followersThatCatchUpStayNearTheInstanceBudget` |
| [storage/03](bug-storage-03.md) | fixed | `MemoryBoundsTest.aFollowerKeepsNoReferenceToAppliedEntries` |
| [storage/05](bug-storage-05.md) | fixed | `ForwardingTest.queuesStayWithinTheirMemoryWhileOtherMessagesApply` |
| [storage/06](bug-storage-06.md) | fixed | `LostFileTest.runsOnWithoutAFileThatHoldsNoData` |
| [storage/07](bug-storage-07.md) | fixed | `LostFileTest.reportsAMissingHistorySegmentAndKeepsOlderOnes` |
| [storage/08](bug-storage-08.md) | fixed | `LostFileTest.startsWithAnUnreadableRunAndEmptiesOnlyItsGroup` |
| [storage/09](bug-storage-09.md) | fixed | `FullVolumeRecoveryTest.fullFollowerRecoversAfterMostOfItsDataIsRemoved` |
| [T1](bug-T1.md) | fixed | `FaultRunTest.replaysWholeHistoriesAfterAllNodesAreKilled` |
| [T2](bug-T2.md) | fixed | None |
| [T3](bug-T3.md) | fixed | `SimulationTest.keepsEveryInvariantAcrossAcceptedLosses` |
| [T6](bug-T6.md) | fixed | `SimulationTest` |
| [T7](bug-T7.md) | fixed | `SimulationTest` |
| [T9](bug-T9.md) | fixed | `PreparedSegmentTest` |
| [T10](bug-T10.md) | fixed | `TenantIsolationTest.tenantOverItsFuelWaitsWhileAnotherGoesOn` |
| [user/01](bug-user-01.md) | fixed | `SendFilesTest.messageWithASequenceAppliesOnce`, `SendFilesTest.refusesAMessageForAnotherStream` |
| [user/02](bug-user-02.md) | fixed | `ScriptTest.bufferViewDeliversOnlyItsOwnBytes` |
| [user/03](bug-user-03.md) | fixed | `RebuildTest.trappedTimerRunsOnlyWhenItIsResubmitted` |
| [user/04](bug-user-04.md) | fixed | `ScriptConformanceTest.edgeCasesMatchNode` |
| [user/05](bug-user-05.md) | fixed | `ScriptConformanceTest.edgeCasesMatchNode` |
| [user/06](bug-user-06.md) | fixed | `RolloutTest.withdrawnVersionStaysLimitedDuringTheNextRollout` |
| [user/07](bug-user-07.md) | fixed | `CommandsTest.configurationOfARunningRolloutCannotBeSet` |
| [user/08](bug-user-08.md) | fixed | `InputOptionsTest.refusesASecondHeaderWithOtherSpellings` |
| [user/09](bug-user-09.md) | fixed | `InputOptionsTest.unnamedFirstColumnIsSentOrOmittedAsAWhole` |
| [user/10](bug-user-10.md) | fixed | `ScriptTest.failureTrapsWithTheReason` |
| [user/11](bug-user-11.md) | fixed | `DetectorExamplesTest.breakCountsFrom45MinutesAtAnyStartTime` |
| [user/13](bug-user-13.md) | fixed | `ExpiredVersionsTest.droppedBinaryKeepsItsLayout` |
| [user/14](bug-user-14.md) | fixed | `InputOptionsTest.quotesThatEncloseWholeRowsNeedADecision` |
| [versions3/01](bug-versions3-01.md) | fixed | `ExpiredVersionsTest.messageKeepsTheGenerationOfAnEmptyInstance` |
| [versions3/02](bug-versions3-02.md) | fixed | `RebuildTest.trappedTimerThatAnotherTimerSetRunsOnce` |
| [versions3/03](bug-versions3-03.md) | fixed | `LifecycleCommandsTest.importRefusesStatesThatAreOlderThanAnUpgradeOrAReset` |
| [versions3/04](bug-versions3-04.md) | fixed | `ExpiredVersionsTest.messageKeepsTheGenerationOfAnEmptyInstance` |
| [X1](bug-X1.md) | fixed | `LinearizabilityCheckerTest.findsAnEarlyUnknownCallBehindManyIrrelevantOnes` |
| [X2](bug-X2.md) | fixed | `InputOptionsTest.namesGzipAsTheCause` |
| [X3](bug-X3.md) | fixed | `HttpWireTest.aTargetInAbsoluteFormIsServed` |
| [X4](bug-X4.md) | fixed | `PathEncodingTest.opensANonAsciiDirectoryInALatin1Locale` |
| [X5](bug-X5.md) | fixed | `ZeroSizeVolumeTest.storageAcceptsWritesOrRefusesToOpen` |
