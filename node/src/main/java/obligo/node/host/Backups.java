package obligo.node.host;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import obligo.formats.Folders;
import obligo.node.report.BackupReply;
import obligo.node.report.BackupReply.Step;
import obligo.storage.PinnedFile;
import obligo.storage.Store;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The backups that are under way at this process. Their links keep deleted files on the disk, so
 * they go when the command falls silent, when the disk runs short, and at every start.
 */
public final class Backups {
  private static final Logger LOG = LoggerFactory.getLogger(Backups.class);
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final int MOST_AT_ONCE = 8;

  private final Host host;
  private final Store store;
  private final Path data;
  private final Path pins;
  private final long reserveBytes;
  private final Map<String, BackupSession> sessions = new ConcurrentHashMap<>();

  Backups(Host host, Store store, Path data, long reserveBytes) {
    this.host = host;
    this.store = store;
    this.data = data;
    this.reserveBytes = reserveBytes;
    pins = data.resolve("pins");
    delete(pins);
  }

  /**
   * The id must be fit to name a folder. The backup ends here if a step fails, or nothing is led
   * here.
   */
  public BackupReply take(String id, Step step) throws IOException, InterruptedException {
    if (step == Step.END) {
      end(id);
      return new BackupReply("", "", List.of(), List.of(), 0, Map.of(), List.of());
    }
    BackupSession session = step == Step.BEGIN ? begin(id) : session(id);
    boolean goesOn = false;
    try {
      BackupReply reply = step == Step.RENEW ? session.reply(List.of()) : session.take(step);
      goesOn = !reply.groups().isEmpty();
      return reply;
    } finally {
      if (!goesOn) {
        end(id);
      }
    }
  }

  /** A pinned file, once it has matched its checksums. */
  public Path checkedFile(String id, int number) throws IOException {
    PinnedFile file =
        session(id).file(number).orElseThrow(() -> new IOException("no such file is pinned"));
    file.check().of(file.path());
    return file.path();
  }

  /** Any thread may call it. It does not wait for the disk. */
  public void tend(long nowNanos) {
    endIf(session -> session.isSilentFor(PATIENCE, nowNanos), "its command has fallen silent");
    endIf(_ -> data.toFile().getUsableSpace() < reserveBytes, "the disk is short of room");
  }

  private void endIf(Predicate<BackupSession> isDue, String why) {
    sessions.forEach(
        (id, session) -> {
          if (isDue.test(session) && sessions.remove(id, session)) {
            LOG.warn("The backup {} is given up, since {}", id, why);
            Thread.startVirtualThread(() -> delete(session.end()));
          }
        });
  }

  private synchronized BackupSession begin(String id) throws IOException {
    if (sessions.containsKey(id) || sessions.size() >= MOST_AT_ONCE) {
      throw new IOException("this backup, or too many others, are under way");
    }
    Path folder = pins.resolve(id);
    var session = new BackupSession(host, folder, store.beginBackup(folder, host.lostProcesses()));
    sessions.put(id, session);
    return session;
  }

  private BackupSession session(String id) throws IOException {
    BackupSession session = sessions.get(id);
    if (session == null) {
      throw new IOException(
          "it has no such backup. It has restarted, was short of disk, or heard nothing for a minute");
    }
    session.renew();
    return session;
  }

  private void end(String id) {
    BackupSession session = sessions.remove(id);
    if (session != null) {
      delete(session.end());
    }
  }

  private static void delete(Path folder) {
    try {
      Folders.delete(folder);
    } catch (IOException e) {
      LOG.warn("Cannot delete {}, which goes at the next start: {}", folder, e.toString());
    }
  }
}
