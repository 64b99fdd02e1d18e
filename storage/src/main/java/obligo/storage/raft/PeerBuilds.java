package obligo.storage.raft;

import java.io.IOException;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import org.slf4j.LoggerFactory;

/**
 * Knows whether the other seats run the same code as this one. A request for a {@link Standing}
 * ends with its sender's build, and so does the reply. Another build comes only with a restart,
 * after which the barrier has it ask.
 */
final class PeerBuilds {
  private static final long OWN = checksumOfTheCode();

  private final Map<Integer, Boolean> isSame = new ConcurrentHashMap<>();

  static void writeOwn(ByteWriter out) {
    out.writeVarint(OWN);
  }

  /** Must come before the standing is read, which then covers all that was served without this. */
  void noteRequest(int seat, ByteReader rest) {
    isSame.put(seat, isOwn(rest));
  }

  /** A reply may be from before that seat's last restart, so it clears no doubt. */
  void noteReply(int seat, ByteReader rest) {
    isSame.merge(seat, isOwn(rest), Boolean::logicalAnd);
  }

  /** One that is gone for good will never lead. */
  void giveUpOn(int seat) {
    isSame.putIfAbsent(seat, true);
  }

  boolean areAllSame(List<Integer> seats) {
    return seats.stream().allMatch(seat -> isSame.getOrDefault(seat, false));
  }

  private static boolean isOwn(ByteReader rest) {
    return rest.hasMore() && rest.readVarint() == OWN;
  }

  /** Adds up the checksums that the jars list for their classes, so it reads none of those. */
  private static long checksumOfTheCode() {
    var source = PeerBuilds.class.getProtectionDomain().getCodeSource().getLocation();
    Path folder = Path.of(URI.create(source.toString())).resolveSibling("");
    long sum = 0;
    try (DirectoryStream<Path> jars = Files.newDirectoryStream(folder, "obligo-*.jar")) {
      for (Path jar : jars) {
        try (var zip = new ZipFile(jar.toFile())) {
          sum +=
              zip.stream()
                  .filter(it -> it.getName().endsWith(".class"))
                  .mapToLong(ZipEntry::getCrc)
                  .sum();
        }
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(PeerBuilds.class)
          .warn(
              "Cannot read {}, so this build counts as unlike any other: {}", folder, e.toString());
      return new SecureRandom().nextLong(Long.MAX_VALUE);
    }
    return sum;
  }
}
