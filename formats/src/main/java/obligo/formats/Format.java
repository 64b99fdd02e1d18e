package obligo.formats;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Every encoding that outlives a process or passes between two. This build writes one version of
 * each, and reads all from the oldest that a release has stored. Golden files pin each one, so a
 * change of encoding fails the build until its version is raised here. docs/formats.md says how.
 *
 * <pre>
 * header   = tag (1 byte) version (varint)       begins a file, an entry or a body
 * manifest = "level." level (" " id)*            in a data folder's label, and in a link's greeting
 * </pre>
 */
public enum Format {
  /** The file that says where a replica's log begins. */
  SNAPSHOT(Scope.STORED, 'S', 2),

  /** The end of a snapshot, which says who wrote its last entry. */
  SNAPSHOT_LEADER(Scope.STORED, 'I', 1),

  /** Ratis's log files, and how a command is cut into their entries. */
  RAFT_LOG(Scope.STORED, 'E', 1),

  /**
   * A journal's commands, the batches in them, and its state in a snapshot. Version 3 adds the
   * posts and seals of sources, and version 4 what it remembers of a loss, and the commits of the
   * state store. Version 5 adds the writers' clock to a source's position, and version 6 when a
   * source began to watch, a batch's late events, and the order of a post's changes of states.
   * Version 7 adds to a topic's offsets a digest of the last message that was read, to a batch how
   * late its events are and where it restates, and to a snapshot all late events. Version 8 adds to
   * a post the digests of its records' undeclared members, and a list of its late events. Version 9
   * adds the paths of those members, a source's exact writers and doubts, and repeats that count
   * beside a restatement. Version 10 adds a batch's bookmark, and whether a late event's time is
   * exact, and one match of a count may be the total of several epochs. It adds to a position its
   * writers' habits and tokens, and the machines' monotonic clocks. Version 11 says which late
   * events may repeat those of a lost journal, and in a position until when. From version 11 a
   * position may say which version of the rules its settings are from. From version 12 it may say
   * how many types of events a change of the rules is about to declare. Version 13 adds to a
   * position the order of its writers, and the end of a gap to the nanosecond. Version 14 adds what
   * a journal has promised to a change of the rules. Version 15 adds how many types of events a
   * ledger's restatement knows, and a mark of its own for a twin of an event of the same epoch. It
   * adds to a position how long a writer has stood still, and when the ticks of a topic began.
   */
  JOURNAL(Scope.STORED, 'J', 2, 15),

  /**
   * What owners send to the verdict log, and the state machine's state in a snapshot. Records refer
   * to the coder's learnt probabilities and to compiled triggers, so those are part of this format.
   * Version 9 adds to a change of rules the epoch from which its states are followed. In version
   * 10, evidence may name a node that its version lacks, and a change may spare nodes from its
   * abandonment. Version 11 adds the verdicts of late events under rules that are no longer in
   * force. In version 12 the control log may pass on a version that a restore has put back, and an
   * owner may retract an instance. In version 13 evidence says how late its trigger came, and a met
   * verdict may have a trigger. From version 13 a change of rules may have details. From version 14
   * a part of an epoch may be shelved, and a slice may skip entries.
   */
  VERDICT_RECORDS(Scope.STORED, 'R', 7, 14),

  /** The verdict log's old open instances: their records, files and parts of a snapshot. */
  SHELF(Scope.STORED, 'O', 1),

  /** A partition's commands, its archive of verdict blocks, and its own part of a snapshot. */
  VERDICT_LOG(Scope.STORED, 'V', 3),

  /** The end of a partition's snapshot, which says where in its log each epoch was undeclared. */
  DECLARED_EPOCHS(Scope.STORED, 'd', 1),

  /**
   * The control log's commands and snapshot, and what hubs and its leader say to each other.
   * Version 6 marks the versions of the rules that a restore has put back. Version 7 adds the
   * details of a change: its sources, its time, and who made it and why.
   */
  CONTROL_LOG(Scope.STORED, 'K', 1, 7),

  /**
   * What a monitor of the old core saved for its successor. It is only read. Version 12 says how
   * late a trigger came. Version 13 adds other nodes' late events, and the gaps that keep states.
   */
  CHECKPOINT(Scope.STORED, 'C', 11, 13),

  /**
   * The residuals that a hub logs. Version 3 adds the late events, 4 which are exact, and 5 which
   * may be repeats.
   */
  HUB_CHECKPOINT(Scope.STORED, 'H', 1, 5),

  /** How far a node had read its topic, which the verdict log keeps as the node's checkpoint. */
  BOOKMARK(Scope.STORED, 'M', 1),

  /** The states that a node's settler saves. */
  NODE_CHECKPOINT(Scope.STORED, 'N', 1, 2),
  /**
   * The rows of a node's state store, and the commits that change them. From version 3, a row may
   * have matches that its cursor does not cover yet. Version 4 says how late a trigger came, and
   * version 5 adds other nodes' late events. In version 6 an obligation may have only a prefix of
   * its key, and a group fewer than eight shares. Version 7 says whether a late event's time is
   * exact, and version 8 whether it may be a repeat. In version 9 a gap may hold only from some
   * instance on. In version 10 each gap has a row of its own, the copying may have stopped within
   * an epoch, and steps may lie there. In version 11 matches of any slot may wait outside their
   * row.
   */
  STATE_STORE(Scope.STORED, 'Q', 1, 11),

  /** The frames and datagrams of a connection between two processes. */
  LINK(Scope.BETWEEN_PROCESSES, 'L', 4),

  /** What the replicas of a Raft group say to each other. */
  REPLICATION(Scope.BETWEEN_PROCESSES, 'P', 10),

  /** What monitors say in their sessions. */
  MONITOR_FRAMES(Scope.BETWEEN_PROCESSES, 'F', 11),

  /**
   * The binary body of {@code POST /v1/batches}. In version 2 a restatement may say which types of
   * events it knows.
   */
  BATCH_REQUEST(Scope.EXTERNAL, 'B', 1, 2),

  /** The binary answer to {@code GET /v1/verdicts}. */
  VERDICT_STREAM(Scope.EXTERNAL, 'W', 2),

  /** Version 1 named no history. */
  CURSOR(Scope.EXTERNAL, 'c', 2),

  /**
   * The cursor file of {@code obligo alert}. Version 2 adds each rule's newest instance, and
   * version 3 the one that names its alert.
   */
  ALERT_FILE(Scope.EXTERNAL, 'A', 1, 3),

  /** The manifest of a backup. The files that it lists are in the stored formats. */
  BACKUP(Scope.EXTERNAL, 'b', 1),

  /** Where the topics' old messages ended when a cluster was made. */
  OFFSETS_AT_BIRTH(Scope.EXTERNAL, 'o', 1),

  /** A copy of the versions of the rules, from which the sources are known without the log. */
  APPLIED_RULES(Scope.EXTERNAL, 'a', 1),
  /** Version 4 drops the settings of the old core. */
  DEPLOYMENT_FILE(Scope.EXTERNAL, 'D', 3, 4),

  /** Version 3 names the tokens that were revoked. */
  TOKEN_FILE(Scope.EXTERNAL, 'T', 1, 3);

  /** Who must agree on a format's version. */
  public enum Scope {
    /** It is in a data folder. Replicas also copy it to each other. */
    STORED,
    /** Its version is agreed once for a connection, and its messages carry none. */
    BETWEEN_PROCESSES,
    /** Clients or operators hold it, and they are not upgraded together with the cluster. */
    EXTERNAL
  }

  /**
   * Numbers the sets of formats that releases have written. A release opens a folder of its own
   * level or any earlier one, and refuses a later one.
   */
  public static final int LEVEL = 15;

  /** The manifests of level 1 name no level. */
  private static final Pattern NAMED_LEVEL = Pattern.compile("level\\.(\\d{1,9}) ");

  private final Scope scope;
  private final char tag;
  private final int oldest;
  private final int version;

  /** A format of which this build reads only the version that it writes. */
  Format(Scope scope, char tag, int version) {
    this(scope, tag, version, version);
  }

  Format(Scope scope, char tag, int oldest, int version) {
    this.oldest = oldest;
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

  /** The ids of all the versions that this build reads, oldest first. */
  public List<String> readableIds() {
    return IntStream.rangeClosed(oldest, version).mapToObj(each -> word() + "." + each).toList();
  }

  public void writeHeader(ByteWriter out) {
    writeHeader(version, out);
  }

  /** For what needs nothing of the later versions, and may go to an earlier release. */
  void writeHeader(int needed, ByteWriter out) {
    out.writeByte(tag);
    out.writeVarint(needed);
  }

  /**
   * Returns the version in the header that comes next. Throws {@link UnreadableData} unless it is
   * one of this format that this build reads.
   */
  public int readHeader(ByteReader in) {
    if (in.remaining() < 2 || in.readByte() != tag) {
      throw unversioned();
    }
    return require(in.readVarint());
  }

  /** Whether these bytes begin as any version of this format does. */
  public boolean isFormatOf(byte[] bytes) {
    return bytes.length > 0 && bytes[0] == tag;
  }

  /** A reader of what follows the header of these bytes. Throws as {@link #readHeader} does. */
  public ByteReader open(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    readHeader(in);
    return in;
  }

  /** Returns that version, or throws {@link UnreadableData} if this build does not read it. */
  public int require(long found) {
    if (found < oldest || found > version) {
      String readable =
          oldest == version ? "version " + version : "versions " + oldest + " to " + version;
      throw new UnreadableData(
          "it is in version %d of the %s format, and this build of Obligo reads only %s"
              .formatted(found, word(), readable));
    }
    return (int) found;
  }

  /** This build's level, and the versions in which it writes all formats of these scopes. */
  public static String manifest(Scope... scopes) {
    return Arrays.stream(values())
        .filter(format -> Set.of(scopes).contains(format.scope))
        .map(Format::id)
        .collect(Collectors.joining(" ", "level." + LEVEL + " ", ""));
  }

  /** Throws {@link UnreadableData} unless this build reads a data folder with that manifest. */
  public static void requireReadable(String manifest) {
    requireVersions(manifest);
    Matcher level = NAMED_LEVEL.matcher(manifest);
    boolean namesLevel = level.lookingAt();
    if (namesLevel && Integer.parseInt(level.group(1)) > LEVEL) {
      throw new UnreadableData(
          "a later release has raised it to format level %s, and this build of Obligo reads levels 1 to %d"
              .formatted(level.group(1), LEVEL));
    }
    String readable =
        Arrays.stream(values())
            .flatMap(format -> format.readableIds().stream())
            .collect(Collectors.joining(" "));
    String unknown = without(manifest.substring(namesLevel ? level.end() : 0), readable);
    if (!unknown.isEmpty()) {
      throw new UnreadableData(
          "it has the formats [%s], which this build of Obligo does not read".formatted(unknown));
    }
  }

  /** Throws {@link UnreadableData} unless that is this build's manifest for these scopes. */
  public static void requireManifest(String found, Scope... scopes) {
    String ours = manifest(scopes);
    requireVersions(found);
    if (!found.equals(ours)) {
      throw new UnreadableData(
          "it has the formats [%s], where this build of Obligo has [%s]"
              .formatted(without(found, ours), without(ours, found)));
    }
  }

  private static void requireVersions(String manifest) {
    if (manifest.isEmpty()) {
      throw new UnreadableData("it is from a build of Obligo whose formats had no versions");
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
