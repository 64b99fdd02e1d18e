package obligo.backtest;

import obligo.engine.Monitor;

/**
 * The processor and the outgoing link that a simulated monitor has. A turn takes virtual time in
 * proportion to counted work, and never to measured time, so a run can be repeated exactly.
 *
 * @param nanosPerWork for each unit of {@link Monitor#workDone}
 * @param nanosPerPacket for each packet that is sent or received
 * @param nanosPerByte for each byte of those packets
 * @param linkMbits how many megabits a second the link sends, headers included
 * @param queueBytes how much may wait for the link. A packet that finds more waiting is lost
 * @param coldNanos so much of the work of a monitor that takes over lasts {@link #COLD_SLOWNESS}
 *     times as long
 * @param threads how many such processors a busy node's monitor can use
 */
public record Capacity(
    double nanosPerWork,
    double nanosPerPacket,
    double nanosPerByte,
    double linkMbits,
    long queueBytes,
    long coldNanos,
    int threads) {
  /** How many times as long a process takes over code that it has yet to compile. */
  public static final int COLD_SLOWNESS = 5;

  /** Neither computing nor sending takes time. */
  public static final Capacity UNLIMITED =
      new Capacity(0, 0, 0, Double.POSITIVE_INFINITY, Long.MAX_VALUE);

  /**
   * About one core of a server, and one process's share of a modest network. The figures are from
   * journal/finite-capacity.md.
   */
  public static final Capacity ONE_CORE = new Capacity(1_500, 30_000, 100, 200, 8 << 20);

  /** The same with the prices and the cold start of journal/a-harsher-simulator.md. */
  public static final Capacity MEASURED = new Capacity(600, 70_000, 200, 200, 8 << 20, 500_000_000);

  /** For a monitor with one thread. */
  public Capacity(
      double nanosPerWork,
      double nanosPerPacket,
      double nanosPerByte,
      double linkMbits,
      long queueBytes,
      long coldNanos) {
    this(nanosPerWork, nanosPerPacket, nanosPerByte, linkMbits, queueBytes, coldNanos, 1);
  }

  /** For a monitor that is warm from its start. */
  public Capacity(
      double nanosPerWork,
      double nanosPerPacket,
      double nanosPerByte,
      double linkMbits,
      long queueBytes) {
    this(nanosPerWork, nanosPerPacket, nanosPerByte, linkMbits, queueBytes, 0);
  }

  /** The same link, with a processor that is so many times as fast. */
  public Capacity withCores(double cores) {
    return new Capacity(
        nanosPerWork / cores,
        nanosPerPacket / cores,
        nanosPerByte / cores,
        linkMbits,
        queueBytes,
        (long) (coldNanos / cores),
        threads);
  }

  public Capacity withLinkMbits(double mbits) {
    return new Capacity(
        nanosPerWork, nanosPerPacket, nanosPerByte, mbits, queueBytes, coldNanos, threads);
  }

  public Capacity withThreads(int count) {
    return new Capacity(
        nanosPerWork, nanosPerPacket, nanosPerByte, linkMbits, queueBytes, coldNanos, count);
  }

  long processingNanos(long work, long packets, long bytes) {
    return (long) (work * nanosPerWork + packets * nanosPerPacket + bytes * nanosPerByte);
  }

  long sendingNanos(long bytes) {
    return (long) (bytes * 8_000.0 / linkMbits);
  }
}
