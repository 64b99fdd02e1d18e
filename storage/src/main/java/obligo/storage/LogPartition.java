package obligo.storage;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import obligo.formats.LogPosition;
import obligo.language.Rulebook;
import obligo.verdicts.Partition;

/** One replica of a partition of the verdict log. Any thread may call it. */
public interface LogPartition {
  /**
   * Proposes commands for one term of leadership; their replies come in order, on the store's
   * thread. A command is never skipped: if one cannot be appended then neither is any later one,
   * and the leadership is lost.
   */
  Partition proposer(long term);

  /** As {@link Partition#isShortOfDisk}. */
  boolean isShortOfDisk();

  /** As {@link Partition#isOutOfDisk}. */
  boolean isOutOfDisk();

  /** Whether this replica led when that verdict was logged, as far back as its own start. */
  boolean wasProposedHere(long verdict);

  /** The versions that this replica's state machine knows. */
  Rulebook rulebook();

  /** The epoch before which verdicts may be missing, since a loss was accepted; or 0. */
  long lossCut();

  /** The first epoch of an owner whose instances this replica lacks. Empty while it is down. */
  OptionalLong nextEpochOf(int owner);

  /**
   * Which of an event's instances are open, by the monitors' number of its epoch. The verdicts of
   * its other declared instances can be read when this returns. It may wait for some seconds.
   */
  OpenRules openRules(int node, long epoch, int index);

  /** Whether it is known to have dropped and lost no verdict of that epoch, numbered likewise. */
  boolean keepsAllOf(int owner, long epoch);

  /** If this replica lacks a file of its archive: which, and what an operator can do. */
  Optional<String> whyTorn();

  /**
   * It will soon give up the files that no replica has. No verdict may be of that epoch or later.
   */
  void acceptLoss(long beforeEpoch);

  /** The number of the oldest verdict that is kept. */
  long first();

  /** The number after the last verdict that this replica holds. The last few may be unconfirmed. */
  long end();

  /**
   * An {@link #end} that covers every verdict which any replica had applied before this call, and
   * up to which all are confirmed. Fails if no leader confirms that within a few seconds.
   */
  CompletableFuture<Long> committedEnd();

  /**
   * Whether the log passes through that position. A replica that is behind must not refuse a good
   * one, so the answer is no only after it has caught up. Fails as {@link #committedEnd} does.
   */
  CompletableFuture<Boolean> contains(LogPosition position);

  /** The position so many verdicts before the {@link #end}, or else at the {@link #first}. */
  LogPosition beforeEnd(long verdicts);

  /**
   * The blocks from the one that holds verdict {@code from}: about {@code maxBytes} of them, and at
   * least one unless {@code from} is past the confirmed verdicts. Those are the ones whose checksum
   * is committed too, which takes one more entry. May wait for the disk.
   *
   * @throws IOException if this replica cannot serve them now; another may
   * @throws obligo.formats.CursorRefused if {@code from} is older than what is kept
   */
  List<StoredBlock> read(long from, int maxBytes) throws IOException;

  /** The same, up to the {@link #end}. It is for statistics: these may not be shown to anybody. */
  List<StoredBlock> peek(long from, int maxBytes) throws IOException;

  /**
   * The next verdicts that may have what the probe wants. None from {@code from} up to their start
   * has it, and all of those are confirmed. The range may begin before {@code from}, but not after
   * {@code limit}. It throws as {@link #read} does.
   */
  LogRange nextRange(VerdictProbe probe, long from, long limit) throws IOException;

  /**
   * The last such verdicts that end no later than {@code before}, which is an {@link #end} or the
   * start of a range.
   */
  Optional<LogRange> previousRange(VerdictProbe probe, long before) throws IOException;

  /**
   * Completes, on the store's thread, once this replica can read verdict {@code number}, or sooner:
   * read again, and wait again.
   */
  CompletableFuture<Void> await(long number);

  ReplicaStatus status();

  /** If the barrier holds its group up: who waits for whom, and what an operator can do. */
  Optional<String> whyHalted();
}
