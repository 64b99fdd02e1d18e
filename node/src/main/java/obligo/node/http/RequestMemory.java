package obligo.node.http;

/**
 * The heap that one request holds, reserved from the process's {@link TokenQuota} before it is
 * allocated: its body, what that is decoded to, and a large answer. For one thread at a time.
 */
final class RequestMemory implements AutoCloseable {
  /** Stands for a request's thread, its headers and its buffers, and so bounds their number. */
  private static final long BASE_BYTES = 256 << 10;

  /** Reservations are rounded up by this, so that the quota is not locked for each event. */
  private static final long STEP_BYTES = 64 << 10;

  private static final int MOST_HUGE_ANSWERS = 8;

  private final long capacity;
  private final TokenQuota.Reservation reservation;
  private long reserved;
  private long acquired;
  private long forAnswer;

  /** Throws a 429 if this token's other requests leave no room for one more. */
  RequestMemory(long capacity, TokenQuota.Reservation reservation) {
    this.capacity = capacity;
    this.reservation = reservation;
    reserve(BASE_BYTES);
  }

  /** Throws a 429 if there is no room now, and a 413 if there may never be. */
  void reserve(long bytes) {
    reserved += bytes;
    if (reserved <= acquired) {
      return;
    }
    // Less than the half that a token may hold, or others' requests could keep it out for ever.
    long limit = capacity / 12 * 5;
    if (reserved > limit) {
      throw Problem.tooLarge(
          "a request may take %d MiB of this process's memory once it is decoded; send less at a time"
              .formatted(limit >> 20));
    }
    long more = Math.min(reserved + STEP_BYTES, limit) - acquired;
    if (!reservation.tryAcquire(more)) {
      throw noRoom();
    }
    acquired += more;
  }

  /**
   * Counts an answer. No client can make it smaller, so one that does not fit takes all that is
   * left of its token's share. That must be a good part of the whole, or the crumbs that refused
   * requests give back would let in any number. What was counted for an earlier form of the answer
   * serves for this one.
   */
  void reserveAnswer(long bytes) {
    long granted = reservation.acquireUpTo(Math.max(0, bytes - forAnswer));
    forAnswer += granted;
    reserved += granted;
    acquired += granted;
    if (forAnswer < Math.min(bytes, capacity / MOST_HUGE_ANSWERS)) {
      throw noRoom();
    }
  }

  long reserved() {
    return reserved;
  }

  /** Takes note that whatever was reserved beyond this many bytes is now garbage. */
  void shrinkTo(long bytes) {
    reserved = bytes;
  }

  @Override
  public void close() {
    reservation.close();
    acquired = 0;
  }

  private Problem noRoom() {
    return Problem.busy(
        "this token's requests hold its share of the %d MiB that this process has for requests; send fewer at once"
            .formatted(capacity >> 20));
  }
}
