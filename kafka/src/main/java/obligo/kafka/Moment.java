package obligo.kafka;

import java.util.concurrent.TimeUnit;

/** By both clocks, since the steady one may stand still while a machine is suspended. */
record Moment(long steadyMs, long wallMs) {
  static Moment now() {
    return new Moment(TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), System.currentTimeMillis());
  }

  long mostMsAfter(Moment other) {
    return Math.max(steadyMs - other.steadyMs, wallMs - other.wallMs);
  }

  long leastMsAfter(Moment other) {
    return Math.min(steadyMs - other.steadyMs, wallMs - other.wallMs);
  }
}
