package obligo.storage.raft;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import obligo.storage.Settings;
import obligo.storage.disk.Pieces;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where Ratis's defaults, which suit a few large servers, do not suit many small ones. */
final class RatisProperties {
  private RatisProperties() {}

  static RaftProperties of(Settings settings, Path directory, boolean alone) {
    RaftProperties properties = storingIn(directory);
    RaftConfigKeys.Rpc.setType(properties, new RatisTransport.Type());
    setTimes(properties, settings.electionTimeout().toMillis(), alone);
    setLog(properties, SizeInBytes.valueOf(settings.segmentBytes()));
    // Those who submit have tighter bounds of their own.
    RaftServerConfigKeys.Write.setElementLimit(properties, 1 << 16);
    RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf("1GB"));
    return properties;
  }

  /** As a property's text, a path would be split at its commas, and its ${...} replaced. */
  private static RaftProperties storingIn(Path directory) {
    return new RaftProperties() {
      @Override
      public List<File> getFiles(String name, List<File> ifUnset) {
        return name.equals(RaftServerConfigKeys.STORAGE_DIR_KEY)
            ? List.of(directory.toFile())
            : super.getFiles(name, ifUnset);
      }
    };
  }

  private static void setTimes(RaftProperties properties, long timeoutMs, boolean alone) {
    Rpc.setTimeoutMin(properties, millis(timeoutMs));
    Rpc.setTimeoutMax(properties, millis(timeoutMs * 3 / 2));
    if (alone) {
      Rpc.setFirstElectionTimeoutMin(properties, millis(10));
      Rpc.setFirstElectionTimeoutMax(properties, millis(20));
    }
    // How long a leader that has heard no majority stays out of elections.
    LeaderElection.setLeaderStepDownWaitTime(properties, millis(timeoutMs * 2));
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(1_000));
  }

  private static void setLog(RaftProperties properties, SizeInBytes segment) {
    Log.setSegmentSizeMax(properties, segment);
    Log.setPreallocatedSize(properties, segment);
    Log.setSegmentCacheNumMax(properties, 2);
    Log.setPurgeGap(properties, 1);
    Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(Pieces.ENTRY_BYTES));
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(Pieces.ENTRY_BYTES + 8));
    // These entries would double the writes and the messages, only to speed up a restart.
    Log.setLogMetadataEnabled(properties, false);
    // Appends reach a follower one at a time already.
    Log.setAppendEntriesComposeEnabled(properties, false);
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
