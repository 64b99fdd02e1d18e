package obligo.storage.raft;

import java.lang.ref.WeakReference;
import org.apache.ratis.util.Daemon;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads of one member's Ratis server. After a failed write, Ratis closes its log under them,
 * and one that reads it just then dies. That must not end the process, as the death of any other
 * thread does: the member is about to be replaced, and all those threads with it.
 */
final class RatisThreads extends ThreadGroup {
  private static final Logger LOG = LoggerFactory.getLogger(RatisThreads.class);

  /** A thread that one of these starts joins the group, and may outlive the member. */
  private final WeakReference<Member> member;

  RatisThreads(Member member, Peers peers) {
    super(peers.toString());
    this.member = new WeakReference<>(member);
  }

  @Override
  public void uncaughtException(Thread thread, Throwable failure) {
    Member own = member.get();
    if (thread instanceof Daemon
        && failure instanceof RuntimeException
        && own != null
        && own.isEnding()) {
      LOG.info(
          "{} is stopping, and its thread {} has ended: {}",
          getName(),
          thread.getName(),
          failure.toString());
    } else {
      super.uncaughtException(thread, failure);
    }
  }
}
