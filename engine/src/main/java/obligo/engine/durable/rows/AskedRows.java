package obligo.engine.durable.rows;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import obligo.logic.NodeGaps;
import obligo.planner.Need;
import obligo.planner.Values;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Frontier;
import obligo.protocol.Gap;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import obligo.protocol.Question;
import org.jspecify.annotations.Nullable;

/** Ordinary obligations about one place, and all that has been answered for them. */
public final class AskedRows {
  private static final Matches NONE = new Matches();
  private static final int ROWS_OF_A_HOT_KEY = 32;

  private record Addressee(int participant, boolean takesTotals) {}

  private final DurableContext context;
  private final int[] nodes;
  private final Runnable whenChanged;
  private final Map<Addressee, Part> parts =
      new TreeMap<>(
          Comparator.comparingInt(Addressee::participant).thenComparing(Addressee::takesTotals));

  public AskedRows(DurableContext context, int[] nodes) {
    this(context, nodes, () -> {});
  }

  /** The action runs whenever answers have come, or have been taken back. */
  public AskedRows(DurableContext context, int[] nodes, Runnable whenChanged) {
    this.context = context;
    this.nodes = nodes;
    this.whenChanged = whenChanged;
  }

  /** It is an error to add one after {@link #ask}. */
  public Row add(
      Question question, long keyHigh, long keyLow, Values arguments, long from, long to) {
    return add(question, keyHigh, keyLow, 0, /* takesTotals= */ false, arguments, from, to);
  }

  /** The same for a key's prefix, or for totals, which only this very node may be asked. */
  public Row add(
      Question question,
      long keyHigh,
      long keyLow,
      int prefixBits,
      boolean takesTotals,
      Values arguments,
      long from,
      long to) {
    boolean isGroup = nodes.length > 1;
    int participant = isGroup ? context.peers().routerOf(keyHigh, context.layout()) : nodes[0];
    Part part = parts.computeIfAbsent(new Addressee(participant, takesTotals), _ -> new Part());
    if (takesTotals) {
      part.batch.setTakesTotals();
    }
    Question asked = question;
    if (isGroup && question.need() != Need.EVENTS) {
      // A hub would add up the counts of nodes, which have a cursor each.
      asked = new Question(question.query(), Need.NODES);
    } else if (prefixBits > 0 && question.need() == Need.ANY) {
      asked = new Question(question.query(), Need.EPOCHS); // The first match may be false.
    }
    int row = part.batch.add(part.batch.number(asked), keyHigh, keyLow, arguments, from, to);
    part.batch.setPrefixBits(row, prefixBits);
    part.rows.add(new Row(part, from, to));
    return part.rows.getLast();
  }

  /** Those that a verdict waits for are urgent. */
  public void ask(boolean isUrgent) {
    parts.forEach(
        (addressee, part) -> {
          if (isUrgent) {
            part.batch.setUrgent();
          } else if (hasAHotKey(part.batch)) {
            part.batch.setPatient();
          }
          if (part.dropped < part.rows.size()) {
            part.inquiry = context.peers().ask(addressee.participant(), part.batch, part);
          }
        });
  }

  /** Such rows cost their number times the key's events, and these cannot be declined. */
  private static boolean hasAHotKey(Obligations batch) {
    var rowsByKey = new Long2IntOpenHashMap();
    return IntStream.range(0, batch.size())
        .filter(row -> !batch.arguments(row).isEmpty())
        .anyMatch(row -> rowsByKey.addTo(batch.keyHigh(row), 1) >= ROWS_OF_A_HOT_KEY);
  }

  public void cancel() {
    parts.values().forEach(part -> part.inquiry.cancel());
  }

  /** Whether all who were asked have said something, and for some node all through an epoch. */
  public boolean areAnsweredByAny(long last) {
    return parts.values().stream()
        .allMatch(
            part -> part.through.most() >= 0 && part.needsNoneAfter(part.through.most(), last));
  }

  /** Whether a node has answered all that the rows ask of it, through an epoch. */
  public boolean areAnsweredBy(int node, long last) {
    return parts.values().stream()
        .allMatch(part -> part.needsNoneAfter(part.through.at(node), last));
  }

  /** The {@link Weight} of all their matches. */
  public long found() {
    return parts.values().stream().mapToLong(part -> part.weight).sum();
  }

  public List<Gap> gaps() {
    return parts.values().stream().flatMap(part -> part.gaps.stream()).toList();
  }

  /** One obligation. */
  public static final class Row {
    private final Part part;
    private final long from;
    private final long to;
    private Matches matches = NONE;
    private Runnable whenAnswered = () -> {};

    private Row(Part part, long from, long to) {
      this.part = part;
      this.from = from;
      this.to = to;
    }

    /** Each names its node. Those of a group may lie beyond {@link #through}. */
    public Matches matches() {
      return matches;
    }

    public Frontier through() {
      return part.through;
    }

    public List<Gap> gaps() {
      return part.gaps;
    }

    /** Those two, for a judgement. All rows that were asked together share it. */
    public GroupFrontier frontier() {
      return part.frontier();
    }

    public void onAnswer(Runnable action) {
      whenAnswered = action;
    }

    /** No more answers are wanted. Call it once. */
    public void drop() {
      whenAnswered = () -> {};
      if (++part.dropped == part.rows.size()) {
        part.inquiry.cancel();
      }
    }
  }

  /** The rows that one participant is asked. */
  private final class Part implements Peers.Listener {
    private final Obligations batch = new Obligations(nodes);
    private final List<Row> rows = new ArrayList<>();
    private final List<Gap> gaps = new ArrayList<>();
    private Frontier through = Frontier.NOTHING;
    private Peers.Inquiry inquiry = () -> {};
    private int dropped;
    private long weight;
    private @Nullable GroupFrontier frontier;

    GroupFrontier frontier() {
      if (frontier == null) {
        frontier = new GroupFrontier(nodes, through, this::coveredGaps);
      }
      return frontier;
    }

    private List<NodeGaps> coveredGaps() {
      var all = new NodeGaps();
      GroupFrontier.covered(gaps, through)
          .forEach(gap -> all.add(gap.node(), gap.from(), gap.to()));
      return List.of(all);
    }

    boolean needsNoneAfter(long epoch, long last) {
      long next = epoch + 1;
      return next > last || rows.stream().noneMatch(row -> row.from <= last && next <= row.to);
    }

    @Override
    public void answered(Answers answers) {
      Matches found = answers.matches();
      for (int at = 0; at < found.size(); at++) {
        Row row = rows.get(found.obligation(at));
        row.matches = row.matches.size() == 0 ? new Matches() : row.matches;
        // A hub may date a state's first value before the window.
        long epoch = Math.max(row.from, found.epoch(at));
        row.matches.add(
            0,
            nodes.length == 1 ? nodes[0] : found.node(at),
            epoch,
            found.value(at),
            found.report(at));
        if (batch.prefixBits(found.obligation(at)) > 0) {
          if (found.witness(at) == Matches.NO_WITNESS) {
            throw new IllegalStateException("A match of a prefix has no witness");
          }
          row.matches.setWitness(row.matches.size() - 1, found.witness(at));
        }
      }
      weight += Weight.of(found);
      gaps.addAll(answers.gaps());
      long[] epochs = new long[nodes.length];
      Arrays.fill(epochs, answers.coverage().through());
      for (Coverage.Late late : answers.coverage().at(nodes).late()) {
        epochs[Arrays.binarySearch(nodes, late.node())] = late.through();
      }
      through = Frontier.of(nodes, epochs);
      frontier = null;
      whenChanged.run();
      rows.forEach(row -> row.whenAnswered.run());
    }

    @Override
    public void voided() {
      rows.forEach(row -> row.matches = NONE);
      weight = 0;
      gaps.clear();
      frontier = null;
      through = Frontier.NOTHING;
      whenChanged.run();
    }
  }
}
