package obligo.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import obligo.control.ControlState;
import obligo.control.Proposal;
import obligo.formats.AddedTypes;
import obligo.formats.Json;
import obligo.language.Amendment;
import obligo.language.ChangeDetails;
import obligo.language.Circumstances;
import obligo.language.Difference;
import obligo.language.RuleSetJson;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.model.Deferred;
import obligo.model.EpochOffset;
import obligo.model.Epochs;
import obligo.model.Topology;
import obligo.node.deployment.AddedNodes;
import obligo.node.deployment.Deployment;
import obligo.node.host.ControlReplica;
import obligo.node.host.Depth;
import obligo.node.host.Host;
import obligo.node.report.ClusterStatus;
import obligo.node.report.LateStart;
import obligo.node.report.ReportJson;
import obligo.node.report.RuleChange;
import obligo.node.report.RuleHistory;
import obligo.node.report.RuleVersions;
import obligo.node.report.Stragglers;
import obligo.sources.SourceStatus;
import obligo.sources.settings.SourceChange;
import obligo.sources.settings.SourceHistory;
import obligo.sources.settings.Sources;
import obligo.storage.ChangePromise;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows and changes the rules. The leader of the control log does; other processes pass requests
 * on.
 */
final class Rulebooks {
  private static final Logger LOG = LoggerFactory.getLogger(Rulebooks.class);
  private static final int PASS_ON_MS = 30_000;
  private static final long FAR_BEHIND_MS = 10_000;
  private static final int MAX_BODY_BYTES = 40 << 20;

  /** What the leader does with a request. */
  interface Answer {
    void send(Rulebook rulebook) throws IOException;
  }

  private final Host host;
  private final Peers peers;
  private final Status status;
  private final SourcePromises promises;
  private final JournalPromises journalPromises;
  private final Semaphore changing = new Semaphore(2);
  private final AnswerLimit showing = AnswerLimit.of("the text of the rules");

  Rulebooks(
      Host host,
      Peers peers,
      Status status,
      SourcePromises promises,
      JournalPromises journalPromises) {
    this.journalPromises = journalPromises;
    this.promises = promises;
    this.status = status;
    this.host = host;
    this.peers = peers;
  }

  void list(Request request) throws IOException {
    serve(
        request,
        null,
        rulebook ->
            request.json(ReportJson.write(RuleVersions.of(rulebook, host.cluster().offset()))));
  }

  void show(Request request, int version) throws IOException {
    serve(request, null, rulebook -> showing.json(request, () -> textOf(rulebook, version)));
  }

  void history(Request request) throws IOException {
    serve(
        request,
        null,
        _ ->
            showing.json(
                request,
                () -> ReportJson.write(RuleHistory.of(host.controlLog().orElseThrow().state()))));
  }

  void change(Request request) throws IOException {
    if (!changing.tryAcquire()) {
      throw Problem.busy("other changes of the rules are under way");
    }
    try {
      byte[] body =
          request.body(
              MAX_BODY_BYTES, "a change of the rules may have " + (MAX_BODY_BYTES >> 20) + " MiB");
      request.memory().reserve(body.length);
      String text = new String(body, UTF_8);
      serve(
          request,
          text,
          rulebook ->
              request.json(
                  ReportJson.write(
                      change(
                          rulebook,
                          Json.parse(text, request.memory()::reserve),
                          request.token()))));
    } finally {
      changing.release();
    }
  }

  /** Answers at the leader of the control log, to which any other process passes the request. */
  void serve(Request request, @Nullable String body, Answer answer) throws IOException {
    Optional<Rulebook> confirmed = host.controlLog().flatMap(ControlReplica::confirmedRules);
    if (confirmed.isPresent()) {
      answer.send(confirmed.get());
      return;
    }
    String token = request.token();
    List<String> others =
        host.cluster().seats().roster().controlSeats().stream()
            .filter(seat -> !request.relayed() && !seat.equals(host.name()))
            .toList();
    String process =
        peers
            .firstToGive(others, "/v1/rules", token)
            .orElseThrow(
                () ->
                    Problem.unavailable(
                        host.controlLog()
                            .flatMap(ControlReplica::whyHalted)
                            .orElse("no leader of the control log answers")));
    try (PeerAnswer theirs = peers.call(process, request.path(), body, token, PASS_ON_MS)) {
      if (theirs.status() == 429 || theirs.status() == 503) {
        throw Problem.unavailable(
            theirs
                .text(request::countAnswer)
                .flatMap(problem -> Json.parse(problem).find("detail"))
                .map(Json::text)
                .orElse(process + " did not answer; send the request again"));
      }
      theirs.passTo(request);
    }
  }

  private String textOf(Rulebook rulebook, int number) {
    if (number < 1 || number > rulebook.version()) {
      throw Problem.notFound("the rules have the versions 1 to " + rulebook.version());
    }
    Rulebook.Version version = rulebook.version(number);
    return Json.write(
        out -> {
          out.writeStartObject()
              .writeNumberProperty("version", number)
              .writeNumberProperty("start", host.cluster().offset().external(version.start()));
          RuleSetJson.write(version.ruleSet(), out);
          String sources =
              host.cluster().knownSources().history().under(rulebook.upTo(number)).text();
          out.writeStringProperty("sources", sources.isEmpty() ? null : sources);
          out.writeEndObject();
        });
  }

  /** A node that has closed proves no absence, so it would blind the groups that it joins. */
  private void refuseClosedNodes(Topology before, Topology after, String token) {
    List<String> joining =
        after.namesIn("all").stream().filter(name -> before.members(name).isEmpty()).toList();
    if (joining.isEmpty()) {
      return;
    }
    for (ClusterStatus.Node node : status.glance(token).nodes()) {
      if (node.closed() && joining.contains(node.name())) {
        throw Problem.badRequest(
            "the node '%s' was retired and has closed for good. Add one with another name"
                .formatted(node.name()));
      }
    }
  }

  private RuleChange change(Rulebook rulebook, Json body, String token) {
    long wanted = body.get("base").integer();
    if (wanted < 1 || wanted > rulebook.version()) {
      throw stale(rulebook.version());
    }
    Rulebook.Version base = rulebook.version((int) wanted);
    boolean isDryRun = body.find("dry_run").map(Json::bool).orElse(false);
    Amendment amendment =
        RuleSetJson.readAmendment(
            base.ruleSet(), body, written -> number(written, base.ruleSet().topology(), isDryRun));
    rulebook.checkAbandoned(base.number(), amendment);
    Difference difference = amendment.difference();
    if (!difference.declared().isEmpty() && host.cluster().vocabulary().allowsUndeclared()) {
      throw Problem.badRequest(
          "the event '"
              + difference.declared().getFirst()
              + "' is new, but this cluster takes undeclared types, so a node that had not heard of"
              + " the change would save such events as payload; start another cluster for that");
    }
    SourceHistory sources =
        host.cluster().knownSources().follow(rulebook).under(rulebook.upTo(base.number()));
    Optional<String> sourcesJson = body.find("sources").map(Json::text);
    List<SourceChange> ofSources =
        sourcesJson.map(text -> changesOf(sources, text, amendment)).orElse(List.of());
    if (!difference.declared().isEmpty()) {
      AddedTypes.requireDistinct(amendment.next().schema());
    }
    boolean isOfTheNewest = base.number() == rulebook.version();
    long unbegun =
        isOfTheNewest && !difference.states().isEmpty()
            ? firstUnbegunEpoch(base.ruleSet().topology(), token)
            : 0;
    Circumstances circumstances =
        isOfTheNewest
            ? new Circumstances(present(amendment, base, unbegun), spared(difference, base, token))
            : Circumstances.NONE;
    ChangeDetails details =
        amendment
            .details()
            .with(
                SourceChange.toLog(ofSources, sourcesJson.orElse(""), amendment.next().topology()))
            .madeAt(host.clock().nowMs());

    Proposal proposal = propose(base, amendment.with(details).madeIn(circumstances));
    Proposal ifItWaited =
        details.startsNow()
            ? host.cluster().propose(base, amendment.with(ChangeDetails.NONE))
            : proposal;
    var planned =
        new RuleChange(
            base.number(),
            null,
            ifItWaited.lookBacks().extra(),
            List.of(),
            details.startsNow() ? stillWaiting(rulebook, base, amendment) : List.of(),
            ofSources,
            difference);
    refuseLateAbandonment(rulebook, difference.abandoned(), token);
    // Each look at the cluster can take seconds while a process is silent.
    var glance = new Deferred<>(() -> status.glance(token));
    LongSupplier earliest = new Deferred<>(() -> earliestStart(glance.get()))::get;
    var events = new AddedEvents(host.cluster(), earliest, glance::get);
    if (isOfTheNewest) {
      refuseAbandonmentAfterALeap(difference.abandoned(), token);
      refuseClosedNodes(base.ruleSet().topology(), amendment.next().topology(), token);
      events.requireSavedSinceRead(base.ruleSet(), amendment);
      new MappedEvents(host.cluster(), sources, earliest, glance::get)
          .requireSavedSinceRead(amendment.with(details));
      if (!difference.states().isEmpty() && !sources.sources().isEmpty()) {
        events.requireSavedForStates(base.ruleSet(), amendment);
        new AddedStates(sources, glance::get)
            .requireThatNoneIsMisread(difference.states().getFirst());
      }
      var fields =
          new AddedFields(
              host.cluster(),
              rulebook,
              earliest,
              () -> status.reports(host.cluster().seats().deployment(), Depth.GLANCE, token));
      fields.requireSavedSinceRead(amendment);
      fields.requireThatRepeatsCanBeTold(amendment);
    }
    Map<Integer, ChangePromise.Holds> toHold =
        isOfTheNewest
            ? JournalPromises.neededBy(
                amendment.with(details), base.ruleSet().topology(), glance::get)
            : Map.of();
    if (planned.changesNothing() || isDryRun) {
      if (!isOfTheNewest) {
        throw stale(rulebook.version());
      }
      Optional<Proposal.TooLate> late = proposal.tooLateIn(controlState());
      if (late.isPresent() && !planned.changesNothing()) {
        throw refusalOf(late.get());
      }
      return planned;
    }
    Optional<Runnable> ofEvents =
        isOfTheNewest ? events.preparationOf(amendment, promises, token) : Optional.empty();
    Supplier<Proposal> preparation =
        () -> {
          // A source that has stopped for the change can no longer promise to expect its events.
          ofEvents.ifPresent(Runnable::run);
          long promised = journalPromises.collect(toHold, token);
          long present = present(amendment, base, Math.max(unbegun, promised));
          var now = new Circumstances(present, circumstances.sparedFrom());
          return now.equals(circumstances)
              ? proposal
              : propose(base, amendment.with(details).madeIn(now));
        };
    return switch (host.controlLog()
        .flatMap(
            leader ->
                ofEvents.isEmpty() && toHold.isEmpty()
                    ? leader.amend(proposal)
                    : leader.amendAfter(preparation, ofEvents.isPresent()))
        .orElseThrow(Rulebooks::unknown)) {
      case Proposal.Enacted(int version, long internalStart) -> {
        long start = host.cluster().offset().external(internalStart);
        LOG.info("Version {} of the rules starts at epoch {}", version, start);
        if (!difference.abandoned().isEmpty()) {
          LOG.warn("Version {} abandons the open instances of {}", version, difference.abandoned());
        }
        Rulebook.Version made = host.controlLog().orElseThrow().state().rulebook().version(version);
        if (!difference.declared().isEmpty() && !host.cluster().sources().isEmpty()) {
          Schemas.outwaitEarlierWords();
        }
        yield planned.madeAs(
            version, start, RuleVersions.LateRule.allOf(made, host.cluster().offset()));
      }
      case Proposal.Stale(int version) -> throw stale(version);
      case Proposal.TooLate late -> throw refusalOf(late);
      case Proposal.Failed(String reason) ->
          throw Problem.unavailable("nothing was changed: " + reason);
    };
  }

  private Proposal propose(Rulebook.Version base, Amendment change) {
    return host.cluster().propose(base, change).delayedByAtMost(LateStart.LONG_WAIT_EPOCHS);
  }

  private static List<SourceChange> changesOf(SourceHistory base, String text, Amendment change) {
    try {
      return SourceChange.between(base, text, change);
    } catch (BadInput e) {
      throw new BadInput(Sources.FILE + ": " + e.getMessage(), e);
    }
  }

  /** The rules that a change keeps, and which the base would start after it. */
  private List<String> stillWaiting(Rulebook rulebook, Rulebook.Version base, Amendment change) {
    long earliest =
        base.number() < rulebook.version()
            ? rulebook.version(base.number() + 1).notice()
            : controlState().earliestNotice();
    return base.starts()
        .lateRules()
        .filter(rule -> base.starts().of(rule) > earliest)
        .mapToObj(base::ruleName)
        .filter(name -> !change.difference().removed().contains(name))
        .toList();
  }

  /**
   * See {@link Circumstances#present}. New states are followed from now on, so that a ledger may
   * restate as soon as the change is made. They begin no earlier than a version could if their
   * events are new too, since until the commit no restatement can hold those, or with sources,
   * whose open epochs were read without them.
   *
   * @param unbegun no journal has begun this epoch, as ledgers count
   */
  private long present(Amendment change, Rulebook.Version base, long unbegun) {
    if (change.difference().states().isEmpty()) {
      return Epochs.FOREVER;
    }
    int types = base.ruleSet().schema().types().size();
    boolean mayBeginEarly =
        host.cluster().sources().isEmpty()
            && change.next().states().stream()
                .allMatch(it -> Math.max(it.from().id(), it.to().id()) < types);
    long earliestVersion = controlState().earliestNotice();
    long present = host.cluster().offset().internal(Math.max(unbegun, firstEpochByTheClock()));
    return mayBeginEarly || present > earliestVersion ? present : Epochs.FOREVER;
  }

  /**
   * Records up to the present may be on their way to a source, as in its topic. And a ledger whose
   * epochs are times of day may have any that is over in its backlog.
   */
  private long firstEpochByTheClock() {
    long nowMs = host.clock().nowMs();
    return host.cluster().sources().isEmpty()
        ? host.cluster().vocabulary().timetable().map(it -> it.epochAt(nowMs)).orElse(0L)
        : host.cluster().times().epochAt(nowMs) + 1;
  }

  /** A node that does not answer may have saved a restatement in any epoch, so it must be heard. */
  private long firstUnbegunEpoch(Topology listed, String token) {
    long first = host.cluster().offset().firstEpoch();
    for (ClusterStatus.Node node : status.glance(token).nodes()) {
      Optional<Long> unbegun =
          LateStart.firstUnbegun(node).flatMap(it -> beyondItsOpenEpochs(node, listed, it));
      if (unbegun.isEmpty() && listed.members(node.name()).isPresent()) {
        throw Problem.unavailable(
            "nothing was changed: %s does not say how far its journal is, so an old restatement there could pass for one of the new state"
                .formatted(node.name()));
      }
      first = Math.max(first, unbegun.orElse(first));
    }
    return first;
  }

  /** A source holds records in epochs that its journal has not begun, even ahead of the clock. */
  private Optional<Long> beyondItsOpenEpochs(ClusterStatus.Node node, Topology listed, long epoch) {
    boolean restates =
        host.cluster()
            .sources()
            .at(listed.number(node.name()).orElse(-1))
            .filter(it -> it.shape().restatingType() != null && !node.closed())
            .isPresent();
    return Optional.ofNullable(node.source())
        .map(SourceStatus::firstEmptyEpoch)
        .map(empty -> Math.max(empty, epoch))
        .or(() -> restates ? Optional.empty() : Optional.of(epoch));
  }

  /** See {@link Circumstances#sparedFrom}. */
  private Map<Integer, Long> spared(Difference difference, Rulebook.Version base, String token) {
    if (difference.abandoned().isEmpty()) {
      return Map.of();
    }
    Stragglers stragglers = status.stragglers(token);
    Optional<String> unknown = stragglers.anyUnknown();
    if (unknown.isPresent()) {
      throw Problem.unavailable(
          "nothing was changed: neither %s nor its partition of the verdict log says which of its instances are open"
              .formatted(unknown.get()));
    }
    EpochOffset offset = host.cluster().offset();
    long far = 1 + Math.ceilDiv(FAR_BEHIND_MS, host.cluster().times().epochMs());
    Map<Integer, Long> spared = new HashMap<>();
    stragglers
        .behindByMoreThan(far, offset.external(base.start()))
        .forEach(
            (node, epoch) ->
                spared.put(
                    Records.numberOf(host.cluster(), node), Math.max(0, offset.internal(epoch))));
    return spared;
  }

  private ControlState controlState() {
    return host.controlLog()
        .orElseThrow(
            () -> Problem.unavailable("nothing was changed: the control log has another leader"))
        .state();
  }

  private long earliestStart(ClusterStatus glance) {
    ControlState state = controlState();
    long granted =
        IntStream.range(0, host.cluster().layout().partitions())
            .mapToLong(partition -> state.grantOf(partition).limit())
            .reduce(0, Math::max);
    EpochOffset offset = host.cluster().offset();
    return LateStart.earliest(offset.external(granted), offset.firstEpoch(), glance);
  }

  /** A dry run comes before new nodes have their processes, so it supposes some. */
  private Topology number(Topology written, Topology base, boolean isDryRun) {
    Deployment deployment = host.followDeployment();
    Topology placed = deployment.names();
    for (String name : written.nodes()) {
      if (isDryRun && placed.number(name).isEmpty()) {
        deployment = AddedNodes.place(name, deployment.process(host.name()).machine(), deployment);
      }
    }
    return AddedNodes.number(written, base, deployment);
  }

  private static Problem stale(int version) {
    return Problem.conflict(
        "the rules are at version "
            + version
            + ", which is not this change's base; look at them again",
        null);
  }

  private static Problem refusalOf(Proposal.TooLate late) {
    return Problem.badRequest(
        "nothing was changed: a changed rule, or one of 'on start', reads "
            + late.delay()
            + " epochs further back than the journals reach, and every change would have to wait that long."
            + " Add a changed rule's new form under another name, which waits by itself, and remove the old form once that has started. Or give --start now, and what needs the older time is undecided");
  }

  private static Problem unknown() {
    return Problem.unavailable(
        "the change may or may not have been made; send it again to find out");
  }

  private void refuseAbandonmentAfterALeap(List<String> abandoned, String token) {
    long leapt = abandoned.isEmpty() ? 0 : LateStart.epochsLeapt(status.glance(token));
    if (leapt > LateStart.LONG_WAIT_EPOCHS) {
      throw Problem.badRequest(
          ("nothing was changed: this change could start only in %d epochs, because a ledger is that far ahead of the others,"
                  + " and until then every new instance of %s would be undecided; abandon nothing until then")
              .formatted(leapt, String.join(", ", abandoned)));
    }
  }

  /**
   * Until a change starts, each new instance of a rule that it abandons would be undecided. Only
   * format level 1 logged such late starts.
   */
  private void refuseLateAbandonment(Rulebook rulebook, List<String> abandoned, String token) {
    long putOffUntil =
        rulebook.versions().stream()
            .filter(each -> each.start() > each.notice())
            .mapToLong(Rulebook.Version::start)
            .max()
            .orElse(0);
    if (abandoned.isEmpty() || putOffUntil <= LateStart.LONG_WAIT_EPOCHS) {
      return;
    }
    EpochOffset offset = host.cluster().offset();
    long queued =
        LateStart.epochsUntil(
            offset.external(putOffUntil), offset.firstEpoch(), status.glance(token));
    if (queued > LateStart.LONG_WAIT_EPOCHS) {
      throw Problem.badRequest(
          ("nothing was changed: this change could start only in %d epochs, because an earlier one looks further back,"
                  + " and until then every new instance of %s would be undecided; abandon nothing until then")
              .formatted(queued, String.join(", ", abandoned)));
    }
  }
}
