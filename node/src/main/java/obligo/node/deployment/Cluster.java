package obligo.node.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import obligo.control.Proposal;
import obligo.engine.explain.StateReader;
import obligo.engine.rules.PlanCache;
import obligo.engine.rules.Plans;
import obligo.engine.settler.InquiredStates;
import obligo.formats.Sha256;
import obligo.formats.TopologyJson;
import obligo.formats.Vocabulary;
import obligo.language.Amendment;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.WorkloadFolder;
import obligo.model.EpochOffset;
import obligo.model.EpochTimes;
import obligo.model.Layout;
import obligo.sources.settings.Sink;
import obligo.sources.settings.SourceHistory;
import obligo.sources.settings.Sources;

/**
 * What is fixed when a cluster is born, and the same at all its processes. Only the seats and the
 * sources follow later changes.
 *
 * @param rulebook holds the first version only; later ones are in the log
 * @param planCache so that a replica which takes the lead finds the rules compiled
 * @param digest of the rest. Nodes, seats and rules travel and are stored as numbers, so a process
 *     with another digest would misread them
 * @param formerDigest the one that it had, or would have had, on the old core
 */
public record Cluster(
    Layout layout,
    Seats seats,
    Rulebook rulebook,
    PlanCache planCache,
    Vocabulary vocabulary,
    EpochOffset offset,
    EpochTimes times,
    KnownSources knownSources,
    byte[] digest,
    byte[] formerDigest) {

  /** Those of the newest rules that this process has heard of. */
  public Sources sources() {
    return knownSources.history().sources();
  }

  /** Whether the node is added, and this process has yet to hear whether it has a source. */
  public boolean mayGainASource(int node) {
    SourceHistory known = knownSources.history();
    return node >= layout.participants()
        && !known.sources().isEmpty()
        && !known.rulebook().hasListed(seats.names().name(node));
  }

  /**
   * Whether a sink writes that node's met verdicts, and a restore can give its events other
   * indexes. The sink then knows them only by their triggers. An added node's first monitor starts
   * before it can know whether that is so.
   */
  public boolean needsMetTriggersOf(int node) {
    return (mayGainASource(node) || sources().at(node).isPresent())
        && sources().sinks().stream().anyMatch(Sink::writesMet);
  }

  /** Reads states from the checkpoints of this cluster. */
  public StateReader.Opener stateReaders(Rulebook newest) {
    return InquiredStates.opener(planCache.digestSecret(), newest.addedStates());
  }

  /** Compiles the rules of a deployment whose paths are absolute. */
  public static Cluster of(Deployment deployment) {
    return of(deployment, WorkloadFolder.loadStored(Path.of(deployment.rules())));
  }

  /** With these rules, in place of those that the deployment names. */
  public static Cluster of(Deployment deployment, WorkloadFolder folder) {
    RuleSet rules = folder.ruleSet();
    var _ = PlanCache.compile(rules);
    deployment.requireNodesOf(folder);
    Rulebook first = Rulebook.of(rules);
    var atBirth = SourceHistory.of(folder, first);
    Sources sources = atBirth.sources();
    deployment.settings().requireFitFor(sources);
    long secret = HexFormat.fromHexDigitsToLong(deployment.digestSecret());
    long pastEpochs = deployment.settings().timetable().offset().pastEpochs();
    return new Cluster(
        deployment.layout(),
        new Seats(deployment),
        first,
        new PlanCache(secret, pastEpochs),
        new Vocabulary(rules.schema(), rules.topology(), deployment.settings().undeclaredTypes())
            .withTimetable(deployment.settings().timetable().timesOfDay(rules.epochMillis())),
        deployment.settings().timetable().offset(),
        timesOf(deployment.settings(), rules, sources),
        new KnownSources(atBirth),
        digest(deployment, folder, sources, /* isFormer= */ false),
        digest(deployment, folder, sources, /* isFormer= */ true));
  }

  /** Where neither the rules nor a source fix the length of an epoch, the settings give it. */
  private static EpochTimes timesOf(Settings settings, RuleSet rules, Sources sources) {
    boolean isFixed = rules.epochMillis() != RuleSet.DEFAULT_EPOCH_MILLIS || !sources.isEmpty();
    return new EpochTimes(
        settings.timetable().originMs(),
        isFixed ? rules.epochMillis() : settings.tuning().epochMs());
  }

  /** Compiles a version before a monitor needs it. */
  public void prepare(Rulebook.Version version) {
    planCache.prepare(version);
  }

  /** How many epochs before their own the instances of each rule can read. */
  public long[] lookBacksOf(RuleSet rules) {
    return Plans.lookBacksOf(PlanCache.compile(rules));
  }

  /** A change, with how far back this cluster's plans read on either side of it. */
  public Proposal propose(Rulebook.Version base, Amendment change) {
    return Plans.propose(base, change);
  }

  /** What processes must agree on to talk: the digest, and who holds the control log. */
  public byte[] digestForPeers() {
    return Arrays.copyOf(Sha256.of(Arrays.toString(digest) + seats.roster().controlSeats()), 8);
  }

  /** What an operator calls a participant. */
  public String nameOf(int participant) {
    return nameOf(participant, layout, withAllNodes());
  }

  /** The first vocabulary, with every node that has seats. */
  public Vocabulary withAllNodes() {
    return vocabulary.widened(vocabulary.schema(), seats.names());
  }

  public static String nameOf(int participant, Layout layout, Vocabulary vocabulary) {
    return layout.isHub(participant)
        ? "partition " + layout.partitionOf(participant)
        : vocabulary.nodeName(participant);
  }

  private static byte[] digest(
      Deployment deployment, WorkloadFolder folder, Sources sources, boolean isFormer) {
    MessageDigest sha = Sha256.begin();
    // With another secret a process would take every key for one that it has never seen.
    sha.update(deployment.digestSecret().getBytes(UTF_8));
    Layout layout = deployment.layout();
    for (int participant = 0; participant < layout.participants(); participant++) {
      String seats = String.join(",", deployment.seats(participant));
      sha.update((layout.partitionOf(participant) + ":" + seats + "\n").getBytes(UTF_8));
    }
    if (deployment.settings().undeclaredTypes()) {
      // Were it turned on later, a process could take an added event for payload as it starts.
      sha.update("undeclared types\n".getBytes(UTF_8));
    }
    if (!isFormer) {
      // Stored labels have these words in their digests.
      sha.update("new core\n".getBytes(UTF_8));
    }
    if (!deployment.settings().incarnation().isEmpty()) {
      sha.update(("incarnation " + deployment.settings().incarnation() + "\n").getBytes(UTF_8));
    }
    long firstEpoch = deployment.settings().timetable().firstEpoch();
    if (firstEpoch != 0) {
      sha.update(("first epoch " + firstEpoch + "\n").getBytes(UTF_8));
    }
    if (deployment.settings().timetable().offset().pastEpochs() > 0) {
      sha.update("has a past\n".getBytes(UTF_8));
    }
    if (!sources.isEmpty()) {
      // A node that lost its source would never place the events that it had acknowledged.
      sha.update(("sources at " + sources.nodes() + "\n").getBytes(UTF_8));
    }
    if (!sources.nodesWithTopics().isEmpty()) {
      sha.update(("topics at " + sources.nodesWithTopics() + "\n").getBytes(UTF_8));
    }
    sha.update(TopologyJson.toText(folder.topology()).getBytes(UTF_8));
    folder.sources().forEach(source -> sha.update((source.text() + "\n").getBytes(UTF_8)));
    return Arrays.copyOf(sha.digest(), 8);
  }
}
