package obligo.verdicts;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import obligo.control.ChainMark;
import obligo.control.ControlAnswer;
import obligo.control.ControlLink;
import obligo.control.Lineage;
import obligo.control.PartitionReport;
import obligo.control.PartitionStanding;
import obligo.control.RuleVersion;
import obligo.model.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * A hub's side of the exchange with the control log. It keeps the partition's grant well ahead of
 * its owners, and passes on to the partition's log whatever the control log says that is new.
 */
final class ControlSession {
  /**
   * How long verdicts go on without the control log, and how long a change of rules takes to start.
   * A failover of that log must fit in it.
   */
  private static final int LEAD_MS = 5_000;

  private static final int RENEW_MS = 1_000;
  private static final int URGENT_EVERY_MS = 250;

  /** A wait is not worth an operator's notice until it is longer than a failover. */
  private static final int USUAL_WAIT_MS = 5_000;

  private static final String SILENT =
      "the control log does not answer. Bring back two of its three processes, or mend the network"
          + " between them and this one";

  private final int partition;
  private final int leadEpochs;
  private final int renewEpochs;
  private final ControlLink link;
  private final List<Message.Version> versions;
  private final Consumer<Message> toTheLog;
  private @Nullable PartitionStanding standing;
  private @Nullable PartitionReport reported;
  private ControlAnswer.@Nullable Terms terms;
  private ControlAnswer.@Nullable Refusal refusal;

  /**
   * The terms that were last put to the log. It applies all that a hub proposes, so once will do.
   */
  private ControlAnswer.@Nullable Terms proposed;

  private Lineage lineage = Lineage.NONE;

  /** How many commands the partition had when this hub began. */
  private long commandsAtFirst;

  private boolean hasMarkedItsStart;
  private int newestVersion;
  private long reached;
  private long beganMs;
  private long reportedMs;
  private long unhinderedMs;

  /** Whether the control log has granted more epochs since the last step. */
  private boolean isGrantedMore;

  /** The list holds the partition's versions after the first, and grows. */
  ControlSession(
      int partition,
      int epochMs,
      ControlLink link,
      List<Message.Version> versions,
      Consumer<Message> toTheLog) {
    this.partition = partition;
    this.link = link;
    this.versions = versions;
    this.toTheLog = toTheLog;
    leadEpochs = Math.ceilDiv(LEAD_MS, epochMs);
    renewEpochs = Math.ceilDiv(RENEW_MS, epochMs);
  }

  /** An owner has declared the epochs before this one. */
  void reach(long end) {
    reached = Math.max(reached, end);
  }

  long reached() {
    return reached;
  }

  /** Takes what the partition's state machine has committed. */
  void stand(PartitionStanding committed) {
    if (proposed != null && standing != null && hasTakenTheCutOf(proposed, standing, committed)) {
      proposed = null;
    }
    commandsAtFirst = standing == null ? committed.commands() : commandsAtFirst;
    standing = committed;
    reach(committed.furthest());
  }

  /** It has then passed over the rest of those terms, which may show that it was lost again. */
  private static boolean hasTakenTheCutOf(
      ControlAnswer.Terms given, PartitionStanding before, PartitionStanding now) {
    return given.lossNewTo(before.commands()).isPresent()
        && given.lossNewTo(now.commands()).isEmpty();
  }

  /**
   * Whether the partition is level, and the control log has confirmed a command of this hub. Any
   * copy from before the hub began is then found out, however soon it is put back.
   */
  boolean isVouchedFor() {
    return isLevel() && isStartConfirmed() && !hasTermsToLog();
  }

  private boolean isStartConfirmed() {
    return terms != null && terms.confirmed() > commandsAtFirst;
  }

  /**
   * Whether the control log has answered this hub, knows of nothing that the partition lacks, and
   * has made its grant. One that it has not made may be for the rules of a history that was undone.
   * It may lack the grant that follows its own, which is then on its way through its log.
   */
  boolean isLevel() {
    return standing != null
        && terms != null
        && !standing.hasHalted()
        && terms.lossNewTo(standing.commands()).isEmpty()
        && (!terms.affect(standing) || onlyRenew(terms, standing))
        && standing.grant().index() <= terms.grant().mark().index()
        && standing.version() >= newestVersion;
  }

  private boolean hasTermsToLog() {
    return terms != null && standing != null && terms.affect(standing);
  }

  private boolean onlyRenew(ControlAnswer.Terms given, PartitionStanding own) {
    return given.confirmed() <= own.commands()
        && given.grant().follows().equals(own.grant())
        && isProposed(given, own);
  }

  /**
   * Whether a hub that began on a halted partition should stay: the control log may be about to let
   * the partition go on.
   */
  boolean expectsACut(long nowMs) {
    if (terms != null) {
      return standing != null
          && terms.lossNewTo(standing.commands()).isPresent()
          && (terms.affect(standing) || standing.version() < terms.version());
    }
    return reported == null || nowMs - beganMs < PartitionReport.EVERY_MS;
  }

  /** Whether that is the newest version, and the hub has not heard that another is being made. */
  boolean isSettledAt(int version) {
    return standing != null
        && !standing.expectsChange()
        && standing.version() == version
        && newestVersion == version;
  }

  /** While a change is being made, the first epoch that it may claim. Otherwise {@code FOREVER}. */
  long limitOfChange() {
    return standing != null && standing.expectsChange() ? standing.limit() : Epochs.FOREVER;
  }

  /** The grant that the partition holds, if it has yet to log that a change is coming. */
  Optional<ChainMark> grantAtChange() {
    return standing != null && terms != null && terms.announcesChange() && !standing.expectsChange()
        ? Optional.of(standing.grant()).filter(terms.grant().mark()::equals)
        : Optional.empty();
  }

  /** Why owners have had to wait for the control log, if they have for long. */
  Optional<String> whyWaiting(long nowMs) {
    return reported == null || nowMs - unhinderedMs < USUAL_WAIT_MS
        ? Optional.empty()
        : Optional.of("it logs nothing, since " + (refusal == null ? SILENT : refusal.reason()));
  }

  /** Returns when to call again. {@code isCold} says whether all waits for the first answer. */
  long step(long nowMs, boolean isCold) {
    PartitionStanding own = standing;
    if (own == null) {
      return Long.MAX_VALUE;
    }
    beganMs = reported == null ? nowMs : beganMs;
    // A slow hub may use up each grant before it has logged it, which is no fault of that log.
    if (reported == null || (!isCold && (reached <= own.limit() || isGrantedMore))) {
      unhinderedMs = nowMs;
    }
    isGrantedMore = false;
    boolean hasCommitted = own.commands() > commandsAtFirst;
    if (isCold && !hasCommitted && !hasMarkedItsStart && isLevel() && !hasTermsToLog()) {
      hasMarkedItsStart = true; // These terms change nothing, but count as a command.
      toTheLog.accept(new Message.FromControl(Objects.requireNonNull(terms)));
    }
    boolean isFirst = terms == null || (isCold && hasCommitted && !isStartConfirmed());
    var report = new PartitionReport(partition, own, wanted(), isFirst, offer(), lineageIfOfUse());
    boolean isUrgent = report.isFirst() || own.expectsChange() || report.wanted() > own.limit();
    int everyMs = isUrgent ? URGENT_EVERY_MS : PartitionReport.EVERY_MS;
    if (reported == null || differ(reported, report) || nowMs - reportedMs >= everyMs) {
      reported = report;
      reportedMs = nowMs;
      link.call(report, this::receive);
    }
    return reportedMs + everyMs;
  }

  /** A report that is answered as soon as the control log has confirmed it. */
  PartitionReport firstReport() {
    return new PartitionReport(
        partition, Objects.requireNonNull(standing), wanted(), true, offer(), lineageIfOfUse());
  }

  /** Nothing is wanted until an epoch has ended, so that a change before then starts at once. */
  private long wanted() {
    long ahead = Math.ceilDiv(reached + leadEpochs, renewEpochs) * renewEpochs;
    return reached == 0 ? 0 : Math.min(ahead, Epochs.FOREVER - 1);
  }

  /**
   * Only a control log that has halted needs it. The hub of a halted partition tells it unasked,
   * since it does not stay until a refusal comes.
   */
  private Lineage lineageIfOfUse() {
    if (refusal == null && !Objects.requireNonNull(standing).hasHalted()) {
      return Lineage.NONE;
    }
    while (lineage.version() <= versions.size()) {
      lineage = lineage.with(versions.get(lineage.version() - 1).content());
    }
    return lineage;
  }

  private @Nullable RuleVersion offer() {
    int wanted = refusal == null ? 0 : refusal.wantedVersion();
    return wanted >= 2 && wanted - 2 < versions.size() ? versions.get(wanted - 2).content() : null;
  }

  void receive(ControlAnswer answer) {
    switch (answer) {
      case ControlAnswer.Refusal why -> refusal = why;
      case ControlAnswer.Terms given -> {
        refusal = null;
        isGrantedMore |= given.grant().limit() > Objects.requireNonNull(standing).limit();
        terms = given;
        newestVersion = Math.max(newestVersion, given.version());
        if (given.affect(Objects.requireNonNull(standing)) && !isProposed(given, standing)) {
          proposed = given;
          toTheLog.accept(new Message.FromControl(given));
        }
      }
    }
  }

  private boolean isProposed(ControlAnswer.Terms given, PartitionStanding own) {
    return proposed != null
        && proposed.affect(own)
        && proposed.grant().equals(given.grant())
        && (given.next() == null || proposed.next() != null)
        && given.confirmed() <= Math.max(own.commands(), proposed.confirmed());
  }

  /** Whether they differ in more than the partition's progress, which can wait. */
  private static boolean differ(PartitionReport before, PartitionReport now) {
    return before.wanted() != now.wanted()
        || before.isFirst() != now.isFirst()
        || !Objects.equals(before.offered(), now.offered())
        || before.standing().version() != now.standing().version()
        || before.standing().expectsChange() != now.standing().expectsChange()
        || !before.standing().grant().equals(now.standing().grant());
  }
}
