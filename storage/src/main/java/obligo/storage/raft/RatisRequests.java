package obligo.storage.raft;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.ResourceSemaphore;

/**
 * Works round a defect in how a leader of Ratis 3.3.0 counts the requests that it has to answer.
 */
final class RatisRequests {
  private RatisRequests() {}

  /**
   * A leader that steps down takes all permits from its semaphores. If a request is being answered
   * just then, its permit's return fails an assertion. So they are marked as reduced already, and
   * stay as they are. Ratis refuses later requests all the same, since it no longer leads.
   */
  static void keepPermitsAtAStepDown(RaftServer.Division division) {
    for (Object semaphore :
        ofTheLeader(division).map(RatisRequests::semaphoresOf).orElse(List.of())) {
      ((AtomicBoolean) RatisFields.get(semaphore, "reducePermits")).set(true);
    }
  }

  /** Ratis's {@code RequestMap}, while it leads. */
  static Optional<Object> ofTheLeader(RaftServer.Division division) {
    var leader =
        (AtomicReference<?>) RatisFields.get(RatisFields.get(division, "role"), "leaderState");
    return Optional.ofNullable(leader.get())
        .map(state -> RatisFields.get(state, "pendingRequests"))
        .map(requests -> RatisFields.get(requests, "pendingRequests"));
  }

  private static List<?> semaphoresOf(Object requests) {
    Object limits = RatisFields.get(requests, "resource");
    return (List<?>) RatisFields.get(ResourceSemaphore.Group.class, limits, "resources");
  }
}
