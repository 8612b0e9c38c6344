package dev.pawl.backup;

import java.util.Map;

/** The ids that a cluster has given to the objects of a backup, by their ids in the backup. */
record IdMapping(
    Map<Integer, Integer> tenantIds,
    Map<Integer, Integer> streamIds,
    Map<Integer, Integer> moduleIds) {}
