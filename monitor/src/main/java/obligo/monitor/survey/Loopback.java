package obligo.monitor.survey;

import java.util.function.Consumer;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.time.Pace;

/** The channel between a hub's owner and its own gatherer, which reads what it writes. */
public final class Loopback {
  private final Pace pace;
  private final SurveyChannel channel;
  private long dueMs = Long.MAX_VALUE;

  public Loopback(Pace pace, Consumer<StandingOrder> server) {
    this.pace = pace;
    channel = new SurveyChannel(pace, deadlineMs -> dueMs = Math.min(dueMs, deadlineMs), server);
  }

  public SurveyChannel channel() {
    return channel;
  }

  public long dueMs() {
    return dueMs;
  }

  public void step() {
    if (dueMs <= pace.nowMs()) {
      dueMs = Long.MAX_VALUE;
      BitWriter out = new BitWriter();
      channel.write(out);
      channel.read(new BitReader(out.finish()));
    }
  }
}
