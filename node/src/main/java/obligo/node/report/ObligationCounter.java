package obligo.node.report;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import obligo.engine.session.SessionMeter;
import obligo.protocol.Obligations;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the obligations that any number of monitors send, and the matches that they refuse. Any
 * thread may call it.
 */
public final class ObligationCounter implements SessionMeter {
  private static final Logger LOG = LoggerFactory.getLogger(ObligationCounter.class);

  private final AtomicLong lateMatches = new AtomicLong();
  private final LongAdder atoms = new LongAdder();

  @Override
  public void asked(Obligations batch) {
    atoms.add(batch.size());
  }

  /** One defect can bring very many, so only the first, second, fourth and so on are logged. */
  @Override
  public void lateMatch(String what) {
    long count = lateMatches.incrementAndGet();
    if (Long.bitCount(count) == 1) {
      LOG.error("A defect, seen {} times here, may have made a verdict wrong: {}", count, what);
    }
  }

  public long lateMatches() {
    return lateMatches.get();
  }

  public ObligationCounts counts() {
    return new ObligationCounts(atoms.sum());
  }
}
