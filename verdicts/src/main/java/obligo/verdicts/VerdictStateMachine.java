package obligo.verdicts;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import obligo.control.AcceptedLoss;
import obligo.control.ControlAnswer;
import obligo.control.RuleVersion;
import obligo.formats.ByteReader;
import obligo.formats.ByteRope;
import obligo.formats.Format;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.model.VerdictSink;
import obligo.verdicts.Message.Envelope;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.shelf.Cabinet;
import obligo.verdicts.shelf.HeapShelfFiles;
import obligo.verdicts.shelf.InstanceList;
import obligo.verdicts.shelf.LostVerdicts;
import obligo.verdicts.shelf.ShelfFile;
import obligo.verdicts.shelf.ShelfFiles;
import obligo.verdicts.shelf.ShelfKey;
import obligo.verdicts.shelf.ShelfManifest;
import obligo.verdicts.shelf.ShelfSizes;
import obligo.verdicts.triggers.RuleSetHash;
import obligo.verdicts.triggers.TriggerCache;

/**
 * The replicated state of one partition: the versions of the rules, and each owner's lease, pending
 * set and shelf. It accepts exactly one verdict for each instance. It is deterministic, except that
 * the room which a reply grants depends on what this replica has in memory.
 */
public final class VerdictStateMachine {

  private static final int LEVEL_ONE_FORMAT = 7;

  private final Layout layout;
  private final int partition;
  private final Rulebook first;
  private final long rulesHash;
  private final PendingRoom room;
  private Cabinet cabinet = new Cabinet(new HeapShelfFiles(), ShelfSizes.USUAL);
  private RuleVersionLog versionLog;
  private GrantedEpochs granted;
  private long leastToken;
  private SortedMap<Integer, OwnerState> ownerStates = new TreeMap<>();

  /** One whose owners may have any number of instances open. */
  public VerdictStateMachine(Layout layout, int partition, Rulebook first) {
    this(layout, partition, first, Long.MAX_VALUE);
  }

  /**
   * One that has so much of the heap for pending sets. That only changes what its replies allow the
   * owners, so replicas need not agree on it.
   */
  public VerdictStateMachine(Layout layout, int partition, Rulebook first, long roomBytes) {
    room = new PendingRoom(roomBytes, layout.nodesOf(layout.hub(partition)).length + 1);
    this.layout = layout;
    this.partition = partition;
    this.first = first;
    versionLog = new RuleVersionLog(first);
    granted = new GrantedEpochs(partition, layout.partitions(), versionLog);
    rulesHash = RuleSetHash.of(layout, first);
  }

  /** Puts the files of its shelves there, and not in the heap. It must still be empty. */
  public void keepShelvesIn(ShelfFiles files) {
    cabinet = new Cabinet(files, cabinet.sizes());
  }

  /** It must still be empty, and every replica must be given the same. */
  public VerdictStateMachine withShelfSizes(ShelfSizes sizes) {
    cabinet = new Cabinet(cabinet.files(), sizes);
    return this;
  }

  /**
   * Applies a committed command, gives its verdicts to the sink, and returns the reply. Only a
   * failure of the shelves' files is thrown: a malformed command does nothing, and a malformed
   * record costs its sender the lease.
   *
   * @param onRejected told of each thing that could not be read. Either its sender is at fault, or
   *     this build reads it otherwise than the build that first applied it. Only the caller can
   *     tell which, by comparing with what the leader made of the same command
   */
  public byte[] apply(byte[] command, VerdictSink sink, Consumer<String> onRejected) {
    var reply = new ByteRope();
    List<Envelope> envelopes = parse(command, onRejected);
    for (Envelope envelope : envelopes) {
      if (!granted.hasHalted() || isTakenWhileHalted(envelope.message())) {
        apply(envelope, sink, onRejected, answer -> reply.write(answer::write));
      }
    }
    if (granted.levelOne().isEmpty()) {
      if (!envelopes.stream().allMatch(VerdictStateMachine::isAskedWhileCold)) {
        granted.count();
      }
      reply.write(toTheHub(granted.standing(furthest()))::write);
    }
    return reply.toByteArray();
  }

  /** The versions that this partition knows. */
  public Rulebook rulebook() {
    return versionLog.rulebook();
  }

  /** Gives each owner that has had a lease, with the first epoch that it has not declared. */
  public void forEachNextEpoch(ObjLongConsumer<Integer> action) {
    ownerStates.forEach((owner, state) -> action.accept(owner, state.pending().next()));
  }

  /** An owner's pending set, if it has had a lease. It must be left as it is. */
  public Optional<PendingInstances> pendingOf(int owner) {
    return Optional.ofNullable(ownerStates.get(owner)).map(OwnerState::pending);
  }

  /** Some of an owner's shelved instances from a key on, with none left out between. */
  public InstanceList shelvedFrom(int owner, ShelfKey from) {
    OwnerState state = ownerStates.get(owner);
    return state == null ? new InstanceList() : state.shelf().page(from);
  }

  /** The cut of its last accepted loss, or 0. */
  public long cut() {
    return granted.cut();
  }

  /** Builds the trigger index of a version ahead of its start. Any thread may call it. */
  public static void prepareFor(Rulebook.Version version) {
    var _ = TriggerCache.of(version.ruleSet());
  }

  /** Writes a copy that stands alone: its {@link #snapshot}, and then the files of its shelves. */
  public void save(OutputStream out) throws IOException {
    snapshot().writeTo(out);
    for (ShelfFile file : shelfManifest().files()) {
      out.write(cabinet.files().read(file, 0, file.bytes()));
    }
  }

  /** The files that its snapshot names. */
  public ShelfManifest shelfManifest() {
    return new ShelfManifest(
        ownerStates.values().stream().flatMap(each -> each.shelf().files()).toList(),
        cabinet.next());
  }

  /** Its state. That shares the old epochs with the pending sets, and stays valid. */
  public ByteRope snapshot() {
    var rope = new ByteRope().add(bytesOf(Format.VERDICT_RECORDS.version()));
    rope.write(out -> out.writeLong(rulesHash));
    addPart(
        new ByteRope()
            .write(granted::save)
            .write(versionLog::save)
            .write(out -> out.writeVarint(leastToken)),
        rope);
    rope.add(bytesOf(ownerStates.size()));
    ownerStates.forEach(
        (owner, state) ->
            addPart(
                new ByteRope().write(out -> out.writeVarint(owner)).add(state.snapshot()), rope));
    return rope;
  }

  /**
   * Replaces this state machine's state with what {@link #save} wrote, or with a snapshot whose
   * files it has. Or it throws {@link BadInput}. All of the stream must be available at once.
   */
  public void load(InputStream snapshot) throws IOException {
    var in = new DataInputStream(snapshot);
    int format = Format.VERDICT_RECORDS.require(in.readInt());
    if (in.readLong() != rulesHash) {
      throw new BadInput(mismatch("this process"));
    }
    SortedMap<Integer, OwnerState> loaded = new TreeMap<>();
    var amended = new RuleVersionLog(first);
    var epochs = new GrantedEpochs(partition, layout.partitions(), amended);
    ByteReader common = readPart(in);
    epochs.load(common, format == LEVEL_ONE_FORMAT);
    amended.load(common);
    long least = common.readVarint();
    for (int left = in.readInt(); left > 0; left--) {
      ByteReader bytes = readPart(in);
      int owner = bytes.readBelow(layout.capacity());
      loaded.computeIfAbsent(owner, _ -> newOwnerState(owner, amended, epochs)).load(bytes);
      bytes.expectEnd();
    }

    versionLog = amended;
    granted = epochs;
    leastToken = least;
    ownerStates = loaded;
    for (ShelfFile file : in.available() > 0 ? shelfManifest().files() : List.<ShelfFile>of()) {
      byte[] content = in.readNBytes(file.bytes());
      if (!file.hasContent(content)) {
        throw new BadInput("A file of a shelf is damaged");
      }
      cabinet.files().write(file, content);
    }
  }

  /** The versions of the rules in a {@link #snapshot}, of which it reads only the start. */
  public static List<RuleVersion> versionsIn(InputStream snapshot, Rulebook first)
      throws IOException {
    var in = new DataInputStream(snapshot);
    int format = Format.VERDICT_RECORDS.require(in.readInt());
    in.skipNBytes(Long.BYTES);
    ByteReader common = readPart(in);
    var log = new RuleVersionLog(first);
    new GrantedEpochs(0, 1, log).load(common, format == LEVEL_ONE_FORMAT);
    log.load(common);
    return log.versions().stream().map(Message.Version::content).toList();
  }

  /** Those that a command brings. The control log had committed them, even if this is not. */
  public static List<RuleVersion> versionsIn(byte[] command) {
    List<RuleVersion> versions = new ArrayList<>();
    for (Envelope envelope : parse(command, _ -> {})) {
      if (envelope.message() instanceof Message.FromControl(ControlAnswer.Terms terms)
          && terms.next() != null) {
        versions.add(terms.next());
      }
    }
    return versions;
  }

  private static void addPart(ByteRope part, ByteRope snapshot) {
    snapshot.add(bytesOf(part.size())).add(part);
  }

  private static byte[] bytesOf(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }

  private static ByteReader readPart(DataInputStream in) throws IOException {
    byte[] part = new byte[Math.clamp(in.readInt(), 0, in.available())];
    in.readFully(part);
    return new ByteReader(part);
  }

  private void apply(
      Envelope envelope, VerdictSink sink, Consumer<String> onRejected, Consumer<Envelope> reply) {
    int owner = envelope.owner();
    int replica = envelope.replica();
    switch (envelope.message()) {
      case Message.Begin _ -> {
        granted.begin(furthest());
        ownerStates.values().forEach(each -> reply.accept(each.holder()));
        resumeAfter(0, sink, onRejected, reply);
      }
      case Message.FromControl(ControlAnswer.Terms terms)
          when granted.lossIn(terms).isPresent() -> {
        int known = versionLog.versions().size();
        AcceptedLoss loss = granted.lossIn(terms).orElseThrow();
        if (granted.accept(loss, terms.next(), furthest(), onRejected)) {
          beginAtTheCut(loss, reply);
        }
        resumeAfter(known, sink, onRejected, reply);
      }
      case Message.FromControl(ControlAnswer.Terms terms) -> {
        int known = versionLog.versions().size();
        granted.follow(terms, furthest(), onRejected);
        resumeAfter(known, sink, onRejected, reply);
      }
      case Message.ExpectChange asked -> granted.expectChange(asked, furthest());
      case Message.OfLevelOne(LevelOneMessage old) when granted.levelOne().isPresent() ->
          replay(granted.levelOne().orElseThrow(), old, sink, onRejected, reply);
      case Message.Superseded notice -> {
        if (serves(owner)) {
          reply.accept(new Envelope(owner, replica, stateOf(owner).supersede(notice, onRejected)));
        }
      }
      case Message.LeaseCheck check -> {
        if (serves(owner)) {
          reply.accept(new Envelope(owner, replica, stateOf(owner).check(check, onRejected)));
        }
      }
      case Message.ShelfQuery query -> {
        if (serves(owner)) {
          reply.accept(new Envelope(owner, replica, stateOf(owner).answer(query)));
        }
      }
      case Message.Request request when request.rulesHash() != rulesHash || !serves(owner) -> {
        var refused = new Message.Refused(request.nonce(), mismatch("participant " + owner));
        reply.accept(new Envelope(owner, replica, refused));
      }
      case Message.Request request -> stateOf(owner).request(replica, request, leastToken, reply);
      case Message.Segment segment -> {
        if (serves(owner)) {
          reply.accept(
              new Envelope(owner, replica, stateOf(owner).append(segment, sink, onRejected)));
        }
      }
      default ->
          onRejected.accept(
              "a message that is not for the log: "
                  + envelope.message().getClass().getSimpleName());
    }
  }

  private boolean isTakenWhileHalted(Message message) {
    return message instanceof Message.Begin
        || (message instanceof Message.FromControl(ControlAnswer.Terms terms)
            && granted.lossIn(terms).isPresent());
  }

  private void beginAtTheCut(AcceptedLoss loss, Consumer<Envelope> reply) {
    ownerStates.values().forEach(each -> each.shelf().discard());
    int numbers = Math.max(layout.participants(), rulebook().newest().topology().nodes().size());
    // A node's process may have begun before the rules have the node.
    int end = Math.max(numbers, ownerStates.isEmpty() ? 0 : ownerStates.lastKey() + 1);
    for (int owner : IntStream.range(0, end).filter(this::serves).toArray()) {
      PendingInstances none = PendingInstances.from(loss.cut(), layout, owner, rulebook());
      var state = new OwnerState(owner, none, cabinet, versionLog, granted, this::windowFor);
      ownerStates.put(owner, state);
      // A hub's instances have no rows.
      LostVerdicts lost =
          loss.readThrough().isEmpty() || layout.isHub(owner)
              ? LostVerdicts.NONE
              : new LostVerdicts(loss.cut(), loss.readThrough().getAsLong());
      reply.accept(state.fenceThrough(loss.stamp(), lost));
      reply.accept(state.holder());
    }
  }

  private PendingRoom.Window windowFor(PendingInstances pending) {
    return room.windowFor(pending, ownerStates.values());
  }

  /** If these counted, a partition that is behind could seem to catch up before it is checked. */
  private static boolean isAskedWhileCold(Envelope envelope) {
    return envelope.message() instanceof Message.Begin
        || envelope.message() instanceof Message.LeaseCheck;
  }

  private OwnerState stateOf(int owner) {
    return ownerStates.computeIfAbsent(owner, _ -> newOwnerState(owner, versionLog, granted));
  }

  private long highestToken() {
    return ownerStates.values().stream()
        .mapToLong(OwnerState::fencingToken)
        .reduce(leastToken, Math::max);
  }

  /** The first epoch that no owner has declared. */
  private long furthest() {
    return ownerStates.values().stream().mapToLong(OwnerState::next).max().orElse(0);
  }

  /** Sends the log server the versions that it lacks, and tries the records that were held back. */
  private void resumeAfter(
      int known, VerdictSink sink, Consumer<String> onRejected, Consumer<Envelope> reply) {
    versionLog.versions().stream().skip(known).map(this::toTheHub).forEach(reply);
    ownerStates.values().forEach(each -> each.resume(sink, onRejected, reply));
  }

  private void replay(
      LevelOneReplay levelOne,
      LevelOneMessage message,
      VerdictSink sink,
      Consumer<String> onRejected,
      Consumer<Envelope> reply) {
    int known = versionLog.versions().size();
    if (message instanceof LevelOneMessage.SkipTokens(long nonce)) {
      leastToken = ownerStates.isEmpty() ? 0 : highestToken() + OwnerState.randomStep(nonce);
    } else if (levelOne.apply(message, versionLog, furthest(), onRejected)) {
      resumeAfter(known, sink, onRejected, reply);
      reply.accept(toTheHub(new Message.OfLevelOne(levelOne.status(rulebook()))));
    }
  }

  private Envelope toTheHub(Message message) {
    return new Envelope(layout.hub(partition), 0, message);
  }

  private boolean serves(int owner) {
    return owner < layout.capacity() && layout.partitionOf(owner) == partition;
  }

  private OwnerState newOwnerState(int owner, RuleVersionLog of, GrantedEpochs epochs) {
    return new OwnerState(
        owner,
        new PendingInstances(layout, owner, of.rulebook()),
        cabinet,
        of,
        epochs,
        this::windowFor);
  }

  private String mismatch(String who) {
    return ("The rules, topology or placement of %s differ from those of partition %d of the verdict"
            + " log. Start every process with the files that the cluster was first started with.")
        .formatted(who, partition);
  }

  private static List<Envelope> parse(byte[] command, Consumer<String> onRejected) {
    List<Envelope> envelopes = new ArrayList<>();
    try {
      for (var in = new ByteReader(command); in.hasMore(); ) {
        envelopes.add(Envelope.read(in));
      }
    } catch (BadInput e) {
      onRejected.accept("a command: " + e.getMessage());
      return List.of();
    }
    return envelopes;
  }
}
