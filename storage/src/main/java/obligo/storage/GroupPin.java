package obligo.storage;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A leader's or a last surviving replica's part in one backup, which journal/mechanisms/storage.md
 * describes. The calls come in the order in which they stand here. All are for the term in which it
 * began, and fail once that is over. Whatever it holds back goes on by itself after a while.
 */
public interface GroupPin extends AutoCloseable {
  int participant();

  /** The name of its folder. */
  String name();

  /**
   * Links a journal's state store. That is then no newer than the cut, and the log has the rest.
   */
  void pinStore() throws IOException;

  /** Holds back the commands that rest on what other groups have committed. */
  void hold();

  /** Chooses the image's last entry, which follows all that was committed before this call. */
  CompletableFuture<?> cut();

  /** Throws unless its commands were held all the time since {@link #hold}. */
  void release() throws IOException;

  /** Links its files, and lets trimming go on. */
  List<PinnedFile> pin() throws IOException, InterruptedException;

  @Override
  void close();
}
