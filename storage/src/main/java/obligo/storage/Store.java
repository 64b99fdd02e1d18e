package obligo.storage;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import obligo.model.Schema;
import obligo.verdicts.Register;

/** All the replicas of one process. */
@SuppressWarnings("DoNotCallSuggester")
public final class Store implements AutoCloseable {
  public Store(Settings settings, Transport transport) {}

  /** Starts this process's replica of a node's journal. Does not wait for the others. */
  public Journal openJournal(Group group, Schema schema, Leadership leadership) {
    throw new UnsupportedOperationException();
  }

  /**
   * Starts this process's replica of a partition. Does not wait for the others.
   *
   * @param emptyRegister makes the register as it is before any command
   */
  public LogPartition openPartition(
      Group group, Supplier<Register> emptyRegister, Leadership leadership) {
    throw new UnsupportedOperationException();
  }

  /**
   * Answers another process's {@link Transport#call}. Never blocks. The future fails for a request
   * that is malformed, or that this caller may not make.
   *
   * @param process the caller, as the transport has authenticated it
   */
  public CompletableFuture<byte[]> serve(String process, byte[] request) {
    throw new UnsupportedOperationException();
  }

  /**
   * The operator's word that a process is gone for good with its disk. Replicas that wait at the
   * gate for it stop waiting. This is the way out when one member is dead and a second has
   * restarted; it can lose what was saved if that second one came back with an old disk.
   */
  public void giveUpOn(String process) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
