package obligo.storage;

import java.util.concurrent.CompletableFuture;

/** How one process's {@link Store} reaches the others'. */
@FunctionalInterface
public interface Transport {
  /** No request and no reply is longer. */
  int MAX_MESSAGE_BYTES = 2 << 20;

  /**
   * Hands the request to {@link Store#serve} at that process, and gives its reply. Never blocks.
   * The future should fail soon if the process cannot be reached. It may also never complete: the
   * store completes it itself when it gives up waiting, so that the transport can forget it.
   *
   * @param participant whose group the request is for, so that traffic can be counted by kind
   */
  CompletableFuture<byte[]> call(String process, int participant, byte[] request);
}
