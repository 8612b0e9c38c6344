package dev.pawl.control.status;

import dev.pawl.replication.ReplicaEvent;
import dev.pawl.replication.ReplicaListener;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and counts the events of all of a node's replicas. Thread-safe. */
public final class ReplicaEventLog implements ReplicaListener {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaEventLog.class);

  private final Map<ReplicaEvent, Long> countsByEvent = new ConcurrentHashMap<>();

  @Override
  public void onEvent(int groupId, long term, ReplicaEvent event, String description) {
    countsByEvent.merge(event, 1L, Long::sum);
    LOG.info("Group {}, term {}: this replica {}", groupId, term, description);
  }

  public long getCount(ReplicaEvent event) {
    return countsByEvent.getOrDefault(event, 0L);
  }
}
