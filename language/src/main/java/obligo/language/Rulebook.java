package obligo.language;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import obligo.formats.Sha256;
import obligo.model.BadInput;
import obligo.model.Deferred;
import obligo.model.Epochs;
import obligo.model.Schema;

/**
 * Every rule set that has been in force, oldest first. Each has the nodes, states and events of the
 * one before, under the same numbers.
 */
public record Rulebook(List<Version> versions) {
  /**
   * A rule set, which starts the instances of the epochs from {@code start} to the next version.
   *
   * @param number counts from 1
   * @param id a digest of this version and all before it, or 0 for the first. A restore can undo a
   *     version and free its number, so whatever may outlive the log must go by this
   * @param notice no owner gets to this epoch without knowing the version. It is before {@code
   *     start} if journals must begin to keep more
   * @param abandoned the names of the rules whose open instances the operator gave up with this
   *     version. That holds for each earlier form of such a rule that has been changed or removed,
   *     by this version or before it
   * @param isAdopted whether a restore had undone the version, and it was put back. It then
   *     abandons nothing. This is no part of the id
   * @param removed the names of the rules of events that earlier versions have, and this one lacks
   * @param change the bytes that it was made from, or none for the first
   * @param earlierTypes how many types of events the version before has
   */
  @SuppressWarnings("ArrayRecordComponent") // Versions are compared by their ids.
  public record Version(
      int number,
      long id,
      long notice,
      long start,
      CompiledVersion compilation,
      List<String> abandoned,
      boolean isAdopted,
      RuleStarts starts,
      Circumstances circumstances,
      ChangeDetails details,
      byte[] change,
      Deferred<List<String>> removed,
      Deferred<Integer> earlierTypes) {
    /**
     * Of the states that it adds. Its own start follows the monitors, and a ledger may be ahead.
     */
    public StateStart stateStart() {
      long present = circumstances.present();
      return new StateStart(
          Math.min(present, start),
          present == Epochs.FOREVER ? start : present,
          earlierTypes.get());
    }

    /**
     * This may take a while before the start, so only a spare thread should ask then. So it may for
     * an old version that nothing has held on to, whose rules are then new objects.
     */
    public RuleSet ruleSet() {
      return compilation.ruleSet();
    }

    /** This takes a while only if the version has never been compiled. */
    public RuleSetSummary summary() {
      return compilation.summary();
    }

    /**
     * What the rules' numbers mean in the verdicts of its epochs. The removed ones follow its own,
     * since a late event may have happened while they were in force. It compiles the version.
     */
    public List<String> ruleNames() {
      return Stream.concat(summary().rules().stream(), removed.get().stream()).toList();
    }

    /** One of the {@link #ruleNames}. */
    public String ruleName(int number) {
      List<String> own = summary().rules();
      return number < own.size() ? own.get(number) : removed.get().get(number - own.size());
    }
  }

  public static Rulebook of(RuleSet first) {
    return new Rulebook(
        List.of(
            new Version(
                1,
                0,
                0,
                0,
                new CompiledVersion(first),
                List.of(),
                false,
                RuleStarts.OF_THE_FIRST_VERSION,
                Circumstances.NONE,
                ChangeDetails.NONE,
                new byte[0],
                Deferred.of(List.of()),
                Deferred.of(0))));
  }

  /**
   * This book with one more version, which must start after the last one does.
   *
   * @param change the bytes of an {@link Amendment} from the last one
   * @throws BadInput if they are damaged
   */
  public Rulebook extend(long notice, long start, byte[] change) {
    return extend(notice, start, change, false);
  }

  /** The same for a version that may be {@linkplain Version#isAdopted adopted}. */
  public Rulebook extend(long notice, long start, byte[] change, boolean isAdopted) {
    Revision revision = RevisionCodec.read(change);
    CompiledVersion next = Amendment.outcomeOf(revision, change, versions.getLast().compilation());
    long id = idAfter(versions.getLast().id(), notice, start, change);
    var starts = new RuleStarts(notice, start, versions.getLast(), revision.lookBacks());
    Version version =
        new Version(
            version() + 1,
            id,
            notice,
            start,
            next,
            revision.abandoned(),
            isAdopted,
            starts,
            revision.circumstances(),
            revision.details(),
            change,
            new Deferred<>(() -> removedIn(next.summary())),
            new Deferred<>(() -> versions.getLast().summary().schema().types().size()));
    return new Rulebook(Stream.concat(versions.stream(), Stream.of(version)).toList());
  }

  /** The id that {@link #extend} gives to the version after the one with this id. */
  public static long idAfter(long id, long notice, long start, byte[] change) {
    MessageDigest digest = Sha256.begin();
    digest.update(
        ByteBuffer.allocate(3 * Long.BYTES).putLong(id).putLong(notice).putLong(start).flip());
    return ByteBuffer.wrap(digest.digest(change)).getLong();
  }

  /** This book as it was when that version was its newest. */
  public Rulebook upTo(int number) {
    return new Rulebook(versions.subList(0, number));
  }

  /** The id of the newest version. */
  public long id() {
    return versions.getLast().id();
  }

  /** Whether its version of that number has that id. */
  public boolean has(long number, long id) {
    return number >= 1 && number <= version() && version((int) number).id() == id;
  }

  /** The number of the newest version, which may not be in force yet. */
  public int version() {
    return versions.size();
  }

  public Version version(int number) {
    return versions.get(number - 1);
  }

  /** See {@link Version#ruleSet}. */
  public RuleSet newest() {
    return versions.getLast().ruleSet();
  }

  /**
   * Whether any version lists the node. One whose adding was interrupted may have a number all the
   * same, because a later one was added.
   */
  public boolean hasListed(String node) {
    return versions.reversed().stream()
        .map(version -> version.summary().topology())
        .takeWhile(topology -> topology.number(node).isPresent())
        .anyMatch(topology -> topology.members(node).isPresent());
  }

  /** Whether an earlier version lists the node, and the newest does not. */
  public boolean hasRetired(String node) {
    return newest().topology().members(node).isEmpty() && hasListed(node);
  }

  /** Each state that the first version lacks, by its name. */
  public Map<String, StateStart> addedStates() {
    Map<String, StateStart> starts = new HashMap<>();
    for (Version version : versions) {
      version.summary().states().forEach(state -> starts.putIfAbsent(state, version.stateStart()));
    }
    version(1).ruleSet().states().forEach(state -> starts.remove(state.name()));
    return starts;
  }

  public Version inForceAt(long epoch) {
    int last = versions.size() - 1;
    while (versions.get(last).start() > epoch) {
      last--;
    }
    return versions.get(last);
  }

  /**
   * Checks that each rule which a change abandons has a form that the change no longer has.
   *
   * @param base the number of the version that it follows
   * @throws BadInput if one has none, since the operator would wait for room in vain
   */
  public void checkAbandoned(int base, Amendment change) {
    Set<String> unknown = new TreeSet<>(change.difference().abandoned());
    Map<String, Rule> next = change.next().rulesByName();
    for (int number = base; number >= 1 && !unknown.isEmpty(); number--) {
      for (Rule old : version(number).ruleSet().rules()) {
        Rule successor = next.get(old.name());
        if (successor == null || !successor.meansTheSameAs(old)) {
          unknown.remove(old.name());
        }
      }
    }
    if (!unknown.isEmpty()) {
      throw new BadInput(
          "only a rule that is changed or removed, now or earlier, can be abandoned, and these are not: "
              + String.join(", ", unknown));
    }
  }

  /** For the version after this book's last. The order is part of the verdict log's format. */
  private List<String> removedIn(RuleSetSummary next) {
    // Oldest first, so that a long history needs no deep recursion.
    versions.forEach(version -> version.removed().get());
    Version last = versions.getLast();
    Set<String> kept = Set.copyOf(next.rules());
    // A rule may have lost its event before it was removed.
    var everTriggered = new Deferred<>(this::namesOfRulesOfEvents);
    Set<String> global = Set.copyOf(last.summary().globalRules());
    return Stream.concat(
            last.removed().get().stream().filter(name -> !kept.contains(name)),
            last.summary().rules().stream()
                .filter(name -> !kept.contains(name))
                .filter(name -> !global.contains(name) || everTriggered.get().contains(name)))
        .toList();
  }

  private Set<String> namesOfRulesOfEvents() {
    return versions.stream()
        .flatMap(version -> version.summary().rulesOfEvents())
        .collect(Collectors.toSet());
  }

  /** The events that every version has. */
  public Schema firstSchema() {
    return versions.getFirst().ruleSet().schema();
  }
}
