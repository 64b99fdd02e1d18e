package obligo.formats;

import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Every encoding that outlives a process or passes between two, with the version that this build
 * reads and writes. Golden files pin each one, so a change of encoding fails the build until its
 * version is raised here. docs/formats.md says how.
 *
 * <pre>
 * header   = tag (1 byte) version (varint)       begins a file, an entry or a body
 * manifest = id (" " id)*                        in a data folder's label, and in a link's greeting
 * </pre>
 */
public enum Format {
  /** The file that says where a replica's log begins. */
  SNAPSHOT(Scope.STORED, 'S', 2),

  /** Ratis's log files, and how a command is cut into their entries. */
  RAFT_LOG(Scope.STORED, 'E', 1),

  /** A journal's commands, the batches in them, and its state in a snapshot. */
  JOURNAL(Scope.STORED, 'J', 2),

  /**
   * What owners send to the verdict log, and the state machine's state in a snapshot. Records refer
   * to the coder's learnt probabilities and to compiled triggers, so those are part of this format.
   */
  VERDICT_RECORDS(Scope.STORED, 'R', 7),

  /** A partition's commands, its archive of verdict blocks, and its own part of a snapshot. */
  VERDICT_LOG(Scope.STORED, 'V', 3),

  /** What a monitor saves for its successor. */
  CHECKPOINT(Scope.STORED, 'C', 11),

  /** The frames and datagrams of a connection between two processes. */
  LINK(Scope.BETWEEN_PROCESSES, 'L', 4),

  /** What the replicas of a Raft group say to each other. */
  REPLICATION(Scope.BETWEEN_PROCESSES, 'P', 3),

  /** What monitors say to each other. */
  MONITOR_PACKETS(Scope.BETWEEN_PROCESSES, 'M', 15),

  /** The binary body of {@code POST /v1/batches}. */
  BATCH_REQUEST(Scope.EXTERNAL, 'B', 1),

  /** The binary answer to {@code GET /v1/verdicts}. */
  VERDICT_STREAM(Scope.EXTERNAL, 'W', 2),

  /** Version 1 named no history. */
  CURSOR(Scope.EXTERNAL, 'c', 2),

  /** The cursor file of {@code obligo alert}. */
  ALERT_FILE(Scope.EXTERNAL, 'A', 1),

  DEPLOYMENT_FILE(Scope.EXTERNAL, 'D', 3),

  TOKEN_FILE(Scope.EXTERNAL, 'T', 1);

  /** Who must agree on a format's version. */
  public enum Scope {
    /** It is in a data folder. Replicas also copy it to each other. */
    STORED,
    /** Its version is agreed once for a connection, and its messages carry none. */
    BETWEEN_PROCESSES,
    /** Clients or operators hold it, and they are not upgraded together with the cluster. */
    EXTERNAL
  }

  private final Scope scope;
  private final char tag;
  private final int version;

  Format(Scope scope, char tag, int version) {
    this.scope = scope;
    this.tag = tag;
    this.version = version;
  }

  public int version() {
    return version;
  }

  /** The name with the version, such as {@code raft-log.1}. */
  public String id() {
    return word() + "." + version;
  }

  public void writeHeader(ByteWriter out) {
    out.writeByte(tag);
    out.writeVarint(version);
  }

  /** Throws {@link UnreadableData} unless this build's header comes next. */
  public void readHeader(ByteReader in) {
    if (in.remaining() < 2 || in.readByte() != tag) {
      throw unversioned();
    }
    require(in.readVarint());
  }

  /** A reader of what follows the header of these bytes. Throws as {@link #readHeader} does. */
  public ByteReader open(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    readHeader(in);
    return in;
  }

  /** Throws {@link UnreadableData} unless this build reads that version. */
  public void require(long found) {
    if (found != version) {
      throw new UnreadableData(
          "it is in version %d of the %s format, and this build of Obligo reads only version %d"
              .formatted(found, word(), version));
    }
  }

  /** The versions of all formats of these scopes. */
  public static String manifest(Scope... scopes) {
    return Arrays.stream(values())
        .filter(format -> Set.of(scopes).contains(format.scope))
        .map(Format::id)
        .collect(Collectors.joining(" "));
  }

  /** Throws {@link UnreadableData} unless that is this build's manifest for these scopes. */
  public static void requireManifest(String found, Scope... scopes) {
    String ours = manifest(scopes);
    if (found.isEmpty()) {
      throw new UnreadableData("it is from a build of Obligo whose formats had no versions");
    } else if (!found.equals(ours)) {
      throw new UnreadableData(
          "it has the formats [%s], where this build of Obligo has [%s]"
              .formatted(without(found, ours), without(ours, found)));
    }
  }

  private static String without(String manifest, String other) {
    var common = Arrays.asList(other.split(" "));
    return Arrays.stream(manifest.split(" "))
        .filter(id -> !common.contains(id))
        .collect(Collectors.joining(" "));
  }

  private UnreadableData unversioned() {
    return new UnreadableData(
        "it is not in the %s format, or is from a build of Obligo whose formats had no versions"
            .formatted(word()));
  }

  private String word() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
