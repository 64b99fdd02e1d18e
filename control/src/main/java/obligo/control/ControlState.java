package obligo.control;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import obligo.control.ControlRecord.Confirmed;
import obligo.control.ControlRecord.Founded;
import obligo.control.ControlRecord.GivenBack;
import obligo.control.ControlRecord.Granted;
import obligo.control.ControlRecord.Halted;
import obligo.control.ControlRecord.Inherited;
import obligo.control.ControlRecord.JournalEnded;
import obligo.control.ControlRecord.LanesSet;
import obligo.control.ControlRecord.LossAccepted;
import obligo.control.ControlRecord.Reopened;
import obligo.control.ControlRecord.RulesChanged;
import obligo.control.ControlRecord.SiteLost;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.model.Layout;
import org.jspecify.annotations.Nullable;

/**
 * What the records of the control log add up to. A state never changes once it has been returned,
 * so any thread may read it.
 *
 * <pre>
 * command  = header mark-of-the-last-record count record*
 * snapshot = header mark count record* count account* count digest*
 * </pre>
 */
public final class ControlState {
  /** See {@link #lanes}. */
  public static final int LANES_AS_NEEDED = -1;

  private static final int RECENT_DIGESTS = 1_024;

  /** The records that no later one replaces. */
  private final List<ControlRecord> lasting = new ArrayList<>();

  private final List<RuleVersion> versions = new ArrayList<>();

  /** By node, oldest first. The lists never change, so states share them. */
  private final Map<Integer, List<JournalEnd>> ends = new HashMap<>();

  /** By partition. */
  private final List<PartitionAccount> accounts = new ArrayList<>();

  /** The digests of the last records, oldest first. */
  private final List<Long> recent = new ArrayList<>();

  private long incarnation;
  private int lanes = LANES_AS_NEEDED;
  private ChainMark head = ChainMark.NONE;
  private Rulebook rulebook;
  private @Nullable Roster roster;
  private @Nullable String haltReason;
  private @Nullable Reopened reopened;

  /** The state before any record, in a cluster that began with these rules. */
  public ControlState(Rulebook first) {
    rulebook = first;
  }

  private ControlState(ControlState before) {
    lasting.addAll(before.lasting);
    versions.addAll(before.versions);
    ends.putAll(before.ends);
    accounts.addAll(before.accounts);
    reopened = before.reopened;
    recent.addAll(before.recent);
    incarnation = before.incarnation;
    lanes = before.lanes;
    head = before.head;
    rulebook = before.rulebook;
    roster = before.roster;
    haltReason = before.haltReason;
  }

  /** Reads a {@link #snapshot}, or throws {@link BadInput}. */
  public static ControlState load(Rulebook first, ByteReader in) {
    Format.CONTROL_LOG.readHeader(in);
    var state = new ControlState(first);
    ChainMark head = ChainMark.read(in);
    Lists.read(in, ControlRecord::read).forEach(state::follow);
    state.head = head;
    state.accounts.clear();
    state.accounts.addAll(Lists.read(in, PartitionAccount::read));
    state.recent.addAll(Lists.read(in, ByteReader::readLong));
    in.expectEnd();
    return state;
  }

  public byte[] snapshot() {
    ByteWriter out = headerWith(lasting);
    Lists.write(accounts, out, PartitionAccount::write);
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

  /**
   * This state with the further versions of the rules that a later state of this log had, at the
   * same epochs. Grants are never taken back, so those all begin after what is granted here. They
   * are {@linkplain RuleVersion#isAdopted adopted}, and so abandon nothing.
   *
   * @param ofLog the incarnation of the log that made them
   * @param others in order. It may lack some that this state has
   * @throws BadInput if they are of another log or history
   */
  public ControlState withVersions(long ofLog, List<RuleVersion> others) {
    int known = rulebook.version();
    if (incarnation != ofLog
        || !others.stream()
            .filter(it -> it.number() <= known)
            .allMatch(it -> it.isTheSameChangeAs(versions.get(it.number() - 2)))) {
      throw new BadInput("it is of another cluster, or of another history of this one");
    }
    List<ControlRecord> more =
        others.stream()
            .filter(it -> it.number() > known)
            .<ControlRecord>map(it -> new RulesChanged(it.adopted()))
            .toList();
    return more.isEmpty() ? this : apply(command(more));
  }

  /** The same with the versions of that state. */
  public ControlState withVersionsOf(ControlState other) {
    return withVersions(other.incarnation, other.versions);
  }

  public ControlPosition position() {
    return roster == null ? ControlPosition.NONE : new ControlPosition(incarnation, head);
  }

  /**
   * Whether the log has passed through that position. Of an old one it can tell only the
   * incarnation. All from before its own loss was accepted count as passed.
   */
  public boolean contains(ControlPosition position) {
    long age = head.index() - position.mark().index();
    return position.equals(ControlPosition.NONE)
        || (reopened != null && position.mark().index() < reopened.stamp())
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

  /** Whether it was founded with that roster, or has yet to be founded. */
  boolean admits(Roster other) {
    return roster == null || roster.equals(other);
  }

  /** Why the log takes no more records, for an operator. */
  public Optional<String> haltReason() {
    return Optional.ofNullable(haltReason);
  }

  Optional<RuleVersion> versionAfter(int number) {
    return versions.stream().filter(version -> version.number() == number + 1).findAny();
  }

  /** By partition: the cut of its last {@link AcceptedLoss}, or 0. */
  public List<Long> cuts() {
    return accounts.stream()
        .map(account -> account.loss().map(AcceptedLoss::cut).orElse(0L))
        .toList();
  }

  /** How many lanes an operator has set for each hub, or {@link #LANES_AS_NEEDED}. */
  public int lanes() {
    return lanes;
  }

  /** Whether {@link #lanes} can have this value. */
  public static boolean isLaneSetting(int lanes) {
    return lanes == LANES_AS_NEEDED || Layout.isLaneCount(lanes);
  }

  /** Oldest first. */
  public List<JournalEnd> endsOf(int node) {
    return ends.getOrDefault(node, List.of());
  }

  /** All that were ever lost with a site. */
  public List<LostProcess> lostProcesses() {
    return lasting.stream()
        .flatMap(
            record -> record instanceof SiteLost lost ? lost.processes().stream() : Stream.empty())
        .toList();
  }

  /** Present from when the log's own loss is accepted until it is founded again. */
  Optional<Reopened> reopening() {
    return Optional.ofNullable(roster == null ? reopened : null);
  }

  PartitionAccount accountOf(int partition) {
    return accounts.isEmpty() ? PartitionAccount.NEW : accounts.get(partition);
  }

  /** The first epoch that the next version could claim. */
  public long earliestNotice() {
    return accounts.stream()
        .mapToLong(account -> account.grant().limit())
        .reduce(rulebook.versions().getLast().start() + 1, Math::max);
  }

  public EpochGrant grantOf(int partition) {
    return accountOf(partition).grant();
  }

  private ByteWriter headerWith(List<ControlRecord> records) {
    var out = new ByteWriter();
    Format.CONTROL_LOG.writeHeader(out);
    head.write(out);
    Lists.write(records, out, ControlRecord::write);
    return out;
  }

  private void follow(ControlRecord record) {
    require(
        (haltReason != null) == (record instanceof Reopened),
        "only a log that has halted is reopened, and it takes nothing else");
    switch (record) {
      case Founded founded -> {
        require(roster == null, "the log is founded already");
        incarnation = founded.incarnation();
        roster = founded.roster();
        accounts.addAll(
            Collections.nCopies(roster.partitions() - accounts.size(), PartitionAccount.NEW));
        lasting.add(record);
      }
      case RulesChanged(RuleVersion version) -> {
        require(
            roster == null
                || accounts.stream().allMatch(each -> each.grant().limit() <= version.notice()),
            "a version claims epochs that are granted");
        rulebook = version.addTo(rulebook);
        versions.add(version);
        lasting.add(record);
      }
      case Granted(int partition, long limit) -> {
        EpochGrant last = lastGrant(partition);
        require(limit >= last.limit(), "a grant takes back epochs");
        setGrant(partition, grantAfter(last.mark(), limit));
      }
      case GivenBack(int partition, long limit) -> {
        EpochGrant last = lastGrant(partition);
        require(limit <= last.limit(), "a partition keeps more than it was granted");
        setGrant(partition, last.withLimit(limit));
      }
      case Confirmed(int partition, long commands) ->
          accounts.set(
              partition,
              new PartitionAccount(lastGrant(partition), commands, accountOf(partition).loss()));
      case LossAccepted(int partition, long cut, long stamp, var readThrough) -> {
        require(cut >= lastGrant(partition).limit(), "a cut lies below what was granted");
        var loss = new AcceptedLoss(grantAfter(ChainMark.NONE, cut), stamp, readThrough);
        accounts.set(partition, new PartitionAccount(loss.grant(), 0, Optional.of(loss)));
      }
      case Inherited(int partition, long limit, ChainMark mark, long cut) -> {
        var grant = new EpochGrant(mark, lastGrant(partition).mark(), 1, 0, limit);
        // With a stamp of 0 the loss is new to nobody, and only readers are told of it.
        var loss = Optional.of(new AcceptedLoss(grant.withLimit(cut), 0)).filter(_ -> cut > 0);
        accounts.set(
            partition, new PartitionAccount(grant, accountOf(partition).confirmed(), loss));
      }
      case SiteLost _ -> lasting.add(record);
      case LanesSet set -> {
        require(isLaneSetting(set.lanes()), "no hub has so many lanes");
        lanes = set.lanes();
        lasting.removeIf(LanesSet.class::isInstance);
        lasting.add(record);
      }
      case JournalEnded(JournalEnd end) -> {
        ends.put(end.node(), Stream.concat(endsOf(end.node()).stream(), Stream.of(end)).toList());
        lasting.add(record);
      }
      case Reopened again -> {
        reopened = again;
        haltReason = null;
        roster = null;
        head = new ChainMark(again.stamp(), head.digest());
        lasting.add(record);
      }
      case Halted(String reason) -> {
        haltReason = reason;
        lasting.add(record);
      }
    }
  }

  private EpochGrant lastGrant(int partition) {
    require(partition < accounts.size(), "there is no such partition");
    return grantOf(partition);
  }

  private EpochGrant grantAfter(ChainMark last, long limit) {
    return new EpochGrant(head, last, rulebook.version(), rulebook.id(), limit);
  }

  private void setGrant(int partition, EpochGrant grant) {
    accounts.set(partition, accountOf(partition).with(grant));
  }

  private void require(boolean isLegal, String otherwise) {
    if (!isLegal) {
      throw new BadInput("at record " + head.index() + " of the control log, " + otherwise);
    }
  }
}
