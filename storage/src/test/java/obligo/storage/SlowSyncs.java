package obligo.storage;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import obligo.storage.raft.Replica;
import org.apache.ratis.util.function.CheckedConsumer;

/**
 * Delays each sync of a replica's log. Ratis first has the log's folder synced if that has changed,
 * so this takes the place of that sync, and changes the folder's time again.
 */
final class SlowSyncs {
  private SlowSyncs() {}

  static void install(Store store, Runnable delay)
      throws ReflectiveOperationException, IOException {
    var changes = new AtomicLong();
    CheckedConsumer<Path, IOException> sync =
        folder -> {
          delay.run();
          Files.setLastModifiedTime(folder, FileTime.fromMillis(changes.incrementAndGet()));
        };
    for (Object replica : ((Map<?, ?>) field(store, "replicas").get(store)).values()) {
      Object disk = ((Replica) replica).disk();
      Object names = field(disk, "logNames").get(disk);
      synchronized (names) {
        field(names, "sync").set(names, sync);
        sync.accept((Path) field(names, "folder").get(names));
      }
    }
  }

  private static Field field(Object of, String name) throws NoSuchFieldException {
    Field field = of.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
