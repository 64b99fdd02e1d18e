package obligo.storage;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import obligo.control.ControlState;

/** One replica of the control log. Any thread may call it. */
public interface ControlLog {
  /** Stands for the control log where a participant's number is needed. None will ever have it. */
  int GROUP = Integer.MAX_VALUE;

  /** What this replica has applied. */
  ControlState state();

  /** Appends a command in that term, and gives the state after it. Fails if the term is over. */
  CompletableFuture<ControlState> append(long term, byte[] command);

  /**
   * A state with all that was committed before this call. Fails if no leader confirms that soon.
   */
  CompletableFuture<ControlState> committedState();

  ReplicaStatus status();

  /** If the barrier holds its group up: who waits for whom, and what an operator can do. */
  Optional<String> whyHalted();
}
