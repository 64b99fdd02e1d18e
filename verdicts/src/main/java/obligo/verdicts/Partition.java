package obligo.verdicts;

import java.util.function.Consumer;

/** One partition of the verdict log, as its leader sees it. */
@FunctionalInterface
public interface Partition {
  /**
   * Appends a command for the {@link VerdictStateMachine}. Commands are applied in the order
   * proposed. Once this one is committed and applied, {@code onReply} gets the state machine's
   * reply, on the monitor's thread. If leadership is lost first, it may never be called.
   */
  void propose(byte[] command, Consumer<byte[]> onReply);

  /**
   * How many bytes of commands the state machine applies in about a second, at its present pace.
   * That is no measure of how long a command takes to be committed. It is less where their verdicts
   * could fill the disk.
   */
  default long bytesASecond() {
    return Long.MAX_VALUE;
  }

  /** A count that grows by the bytes which each command's verdicts take on a disk. */
  default long archivedBytes() {
    return 0;
  }

  /** Whether more commands would use up a disk's reserve, whichever two replicas saved them. */
  default boolean isShortOfDisk() {
    return false;
  }

  /** Whether so little of the reserve is left that no more instances or verdicts may be logged. */
  default boolean isOutOfDisk() {
    return false;
  }
}
