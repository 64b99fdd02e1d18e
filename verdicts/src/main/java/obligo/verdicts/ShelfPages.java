package obligo.verdicts;

import java.util.function.Consumer;
import obligo.formats.ByteReader;
import obligo.verdicts.shelf.InstanceList;
import obligo.verdicts.shelf.ShelfKey;
import org.jspecify.annotations.Nullable;

/** Fetches an owner's shelved instances from the log, one page at a time. */
final class ShelfPages {
  private @Nullable ShelfKey wanted;
  private @Nullable InstanceList arrived;
  private long dueMs = Long.MAX_VALUE;
  private boolean hasAsked;

  /** See {@link VerdictProducer#shelvedFrom}. */
  @Nullable InstanceList take(ShelfKey from) {
    if (!from.equals(wanted)) {
      wanted = from;
      arrived = null;
      dueMs = 0;
      hasAsked = false;
    }
    InstanceList page = arrived;
    if (page != null) {
      wanted = null;
      arrived = null;
    }
    return page;
  }

  void receive(Message.ShelfPage page) {
    if (page.from().equals(wanted)) {
      arrived = new InstanceList().read(new ByteReader(page.instances()));
      dueMs = Long.MAX_VALUE;
    }
  }

  long dueMs() {
    return dueMs;
  }

  boolean isOverdue(long nowMs) {
    return hasAsked && nowMs >= dueMs;
  }

  void send(long fencingToken, long nowMs, Consumer<byte[]> toHub) {
    if (wanted != null && nowMs >= dueMs) {
      dueMs = nowMs + Outbox.RESEND_MS;
      hasAsked = true;
      toHub.accept(new Message.ShelfQuery(fencingToken, wanted).toBytes());
    }
  }
}
