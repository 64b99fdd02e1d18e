package obligo.control;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import obligo.control.ControlRecord.Confirmed;
import obligo.control.ControlRecord.Founded;
import obligo.control.ControlRecord.GivenBack;
import obligo.control.ControlRecord.Granted;
import obligo.control.ControlRecord.Halted;
import obligo.control.ControlRecord.RulesChanged;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;

/**
 * What the records of the control log add up to. A state never changes once it has been returned,
 * so any thread may read it.
 *
 * <pre>
 * command  = header mark-of-the-last-record count record*
 * snapshot = header mark count record* count grant* count confirmed* count digest*
 * </pre>
 */
public final class ControlState {
  private static final int RECENT_DIGESTS = 1_024;

  /** The records that no later one replaces. */
  private final List<ControlRecord> lasting = new ArrayList<>();

  private final List<RuleVersion> versions = new ArrayList<>();

  // Both are by partition.
  private final List<EpochGrant> grants = new ArrayList<>();
  private final List<Long> confirmed = new ArrayList<>();

  /** The digests of the last records, oldest first. */
  private final List<Long> recent = new ArrayList<>();

  private long incarnation;
  private ChainMark head = ChainMark.NONE;
  private Rulebook rulebook;
  private @Nullable Roster roster;
  private @Nullable String haltReason;

  /** The state before any record, in a cluster that began with these rules. */
  public ControlState(Rulebook first) {
    rulebook = first;
  }

  private ControlState(ControlState before) {
    lasting.addAll(before.lasting);
    versions.addAll(before.versions);
    grants.addAll(before.grants);
    confirmed.addAll(before.confirmed);
    recent.addAll(before.recent);
    incarnation = before.incarnation;
    head = before.head;
    rulebook = before.rulebook;
    roster = before.roster;
    haltReason = before.haltReason;
  }

  /** Reads a {@link #snapshot}, or throws {@link BadInput}. */
  public static ControlState load(Rulebook first, ByteReader in) {
    Format.CONTROL_LOG.readHeader(in);
    var state = new ControlState(first);
    state.head = ChainMark.read(in);
    Lists.read(in, ControlRecord::read).forEach(state::follow);
    state.grants.clear();
    state.grants.addAll(Lists.read(in, EpochGrant::read));
    state.confirmed.clear();
    state.confirmed.addAll(Lists.read(in, ByteReader::readVarint));
    state.recent.addAll(Lists.read(in, ByteReader::readLong));
    in.expectEnd();
    return state;
  }

  public byte[] snapshot() {
    ByteWriter out = headerWith(lasting);
    Lists.write(grants, out, EpochGrant::write);
    Lists.write(confirmed, out, (commands, to) -> to.writeVarint(commands));
    Lists.write(recent, out, (digest, to) -> to.writeLong(digest));
    return out.toByteArray();
  }

  /**
   * Returns the state after a committed command.
   *
   * @throws BadInput if it is malformed, does not continue the chain, or has an illegal record
   */
  public ControlState apply(byte[] command) {
    ByteReader in = Format.CONTROL_LOG.open(command);
    require(ChainMark.read(in).equals(head), "it does not follow the record before it");
    var next = new ControlState(this);
    for (int left = in.readCount(); left > 0; left--) {
      int from = in.position();
      ControlRecord record = ControlRecord.read(in);
      next.head = next.head.after(in.bytesSince(from));
      next.recent.add(next.head.digest());
      next.follow(record);
    }
    next.recent.subList(0, Math.max(0, next.recent.size() - RECENT_DIGESTS)).clear();
    in.expectEnd();
    return next;
  }

  public ControlPosition position() {
    return roster == null ? ControlPosition.NONE : new ControlPosition(incarnation, head);
  }

  /**
   * Whether the log has passed through that position. Of an old one it can tell only the
   * incarnation.
   */
  public boolean contains(ControlPosition position) {
    long age = head.index() - position.mark().index();
    return position.equals(ControlPosition.NONE)
        || (roster != null
            && position.incarnation() == incarnation
            && age >= 0
            && (age >= recent.size()
                || recent.reversed().get((int) age) == position.mark().digest()));
  }

  public Rulebook rulebook() {
    return rulebook;
  }

  /**
   * The command that appends these records. It is tried first, since it could stop every replica.
   */
  byte[] command(List<ControlRecord> records) {
    byte[] command = headerWith(records).toByteArray();
    var _ = apply(command);
    return command;
  }

  /** Empty until the log is founded. */
  Optional<Roster> roster() {
    return Optional.ofNullable(roster);
  }

  /** Why the log takes no more records, for an operator. */
  public Optional<String> haltReason() {
    return Optional.ofNullable(haltReason);
  }

  Optional<RuleVersion> versionAfter(int number) {
    return versions.stream().filter(version -> version.number() == number + 1).findAny();
  }

  EpochGrant grantOf(int partition) {
    return roster == null ? EpochGrant.NONE : grants.get(partition);
  }

  long confirmedBy(int partition) {
    return confirmed.get(partition);
  }

  private ByteWriter headerWith(List<ControlRecord> records) {
    var out = new ByteWriter();
    Format.CONTROL_LOG.writeHeader(out);
    head.write(out);
    Lists.write(records, out, ControlRecord::write);
    return out;
  }

  private void follow(ControlRecord record) {
    require(haltReason == null, "the log has halted");
    switch (record) {
      case Founded founded -> {
        require(roster == null, "the log is founded already");
        incarnation = founded.incarnation();
        roster = founded.roster();
        grants.addAll(Collections.nCopies(roster.partitions(), EpochGrant.NONE));
        confirmed.addAll(Collections.nCopies(roster.partitions(), 0L));
        lasting.add(record);
      }
      case RulesChanged(RuleVersion version) -> {
        require(
            grants.stream().allMatch(grant -> grant.limit() <= version.notice()),
            "a version claims epochs that are granted");
        rulebook = version.addTo(rulebook, /* isAdopted= */ false);
        versions.add(version);
        lasting.add(record);
      }
      case Granted(int partition, long limit) -> {
        EpochGrant last = lastGrant(partition);
        require(limit >= last.limit(), "a grant takes back epochs");
        grants.set(
            partition, new EpochGrant(head, last.mark(), rulebook.version(), rulebook.id(), limit));
      }
      case GivenBack(int partition, long limit) -> {
        EpochGrant last = lastGrant(partition);
        require(limit <= last.limit(), "a partition keeps more than it was granted");
        grants.set(partition, last.withLimit(limit));
      }
      case Confirmed(int partition, long commands) -> {
        require(partition < confirmed.size(), "there is no such partition");
        confirmed.set(partition, commands);
      }
      case Halted(String reason) -> {
        haltReason = reason;
        lasting.add(record);
      }
    }
  }

  private EpochGrant lastGrant(int partition) {
    require(partition < grants.size(), "there is no such partition");
    return grants.get(partition);
  }

  private void require(boolean isLegal, String otherwise) {
    if (!isLegal) {
      throw new BadInput("at record " + head.index() + " of the control log, " + otherwise);
    }
  }
}
