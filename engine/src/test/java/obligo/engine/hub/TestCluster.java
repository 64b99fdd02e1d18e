package obligo.engine.hub;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import obligo.engine.settler.Settler;
import obligo.engine.settler.SettlerLimits;
import obligo.model.Layout;
import obligo.planner.Plan;
import obligo.protocol.Answerer;
import obligo.protocol.Answers;
import obligo.protocol.Feed;
import obligo.protocol.Frame;
import obligo.protocol.FrameCodec;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import obligo.state.MemoryScratch;
import org.jspecify.annotations.Nullable;

/** Settlers and the links to them, on which a test decides when each answer arrives. */
final class TestCluster implements Peers {
  static final long SECRET = 7;

  final List<Node> nodes = new ArrayList<>();
  long rowsAsked;
  long rowsAnswered;
  long answersSent;
  private final Plan plan;
  private final long pastEpochs;
  private final SettlerLimits limits;
  private final long diskBytes;
  private final FrameCodec writer;
  private final FrameCodec reader;

  TestCluster(Plan plan, List<TraceJournal> journals, long pastEpochs, long indexBytes) {
    this(plan, journals, pastEpochs, SettlerLimits.USUAL.withIndexBytes(indexBytes), 0);
  }

  TestCluster(
      Plan plan,
      List<TraceJournal> journals,
      long pastEpochs,
      SettlerLimits limits,
      long diskBytes) {
    this.plan = plan;
    this.pastEpochs = pastEpochs;
    this.limits = limits;
    this.diskBytes = diskBytes;
    var layout = new Layout(Collections.nCopies(journals.size(), 0), 1);
    writer = new FrameCodec(layout);
    reader = new FrameCodec(layout);
    journals.forEach(journal -> nodes.add(new Node(nodes.size(), journal)));
    nodes.forEach(Node::learnRules);
  }

  @Override
  public Inquiry ask(int participant, Obligations batch, Listener listener) {
    var asked = new Asked(nodes.get(participant), batch, listener);
    asked.node.open.add(asked);
    return () -> {
      asked.reply.cancel();
      asked.node.open.remove(asked);
    };
  }

  @Override
  public boolean hasCredit(int participant) {
    return true;
  }

  /**
   * Runs all until they say that nothing is left to do before a time, and returns the time then.
   */
  long settle(Router router, long startMs, long untilMs) {
    long nowMs = startMs;
    while (true) {
      long nextMs = router.step(nowMs, 100);
      boolean busy = false;
      for (Node node : nodes) {
        busy |= node.settler.step(100);
        busy |= node.deliver(Integer.MAX_VALUE);
      }
      if (!busy && nextMs > untilMs) {
        return nowMs;
      }
      nowMs = busy ? nowMs : Math.max(nowMs, nextMs);
    }
  }

  long openFeeds() {
    return nodes.stream()
        .flatMap(node -> node.open.stream())
        .filter(asked -> Feed.isFeed(asked.batch))
        .count();
  }

  boolean namesBusyKeys() {
    return nodes.stream()
        .flatMap(node -> node.open.stream())
        .anyMatch(
            asked -> Feed.isFeed(asked.batch) && Feed.of(asked.batch, List.of()).namesBusyKeys());
  }

  private Frame carried(Frame frame) {
    List<Frame> arrived = new ArrayList<>();
    writer.write(frame);
    reader.read(writer.takeMessage(), arrived::add);
    return arrived.getFirst();
  }

  final class Node {
    final TraceJournal journal;
    final List<Asked> open = new ArrayList<>();
    Settler settler;
    boolean hasCredit = true;
    private final int number;
    private final Deque<Runnable> inFlight = new ArrayDeque<>();
    private byte @Nullable [] checkpoint;
    private boolean hasLearntRules;

    Node(int number, TraceJournal journal) {
      this.number = number;
      this.journal = journal;
      settler =
          new Settler(
              number,
              journal,
              SECRET,
              pastEpochs,
              null,
              () -> limits,
              new MemoryScratch(diskBytes));
    }

    void learnRules() {
      settler.addPlan(plan);
      hasLearntRules = true;
    }

    /** Delivers up to so many answers. True if there were any. */
    boolean deliver(int most) {
      int count = Math.min(most, inFlight.size());
      for (int i = 0; i < count; i++) {
        inFlight.remove().run();
      }
      return count > 0;
    }

    void checkpointAndTrim(long keepFrom) {
      if (hasLearntRules) {
        checkpoint = settler.checkpoint(keepFrom);
        journal.releaseBefore(keepFrom);
      } else {
        assertThatIllegalStateException()
            .isThrownBy(() -> settler.checkpoint(keepFrom))
            .withMessageContaining("not yet declared");
      }
    }

    /** The successor has yet to learn the rules. */
    void restart() {
      inFlight.clear();
      hasLearntRules = false;
      settler =
          new Settler(
              number,
              journal,
              SECRET,
              pastEpochs,
              checkpoint,
              () -> limits,
              new MemoryScratch(diskBytes));
      open.forEach(asked -> asked.reply = asked.send());
    }
  }

  final class Asked {
    private final Node node;
    private final Obligations batch;
    private final Listener listener;
    private long through = -1;
    private TestReply reply;

    Asked(Node node, Obligations batch, Listener listener) {
      this.node = node;
      this.batch = batch;
      this.listener = listener;
      reply = send();
    }

    private TestReply send() {
      var fresh =
          new TestReply(answers -> node.inFlight.add(() -> arrive(answers))) {
            @Override
            public boolean hasCredit() {
              return node.hasCredit;
            }
          };
      var ask = (Frame.Ask) carried(new Frame.Ask(0, through, batch));
      rowsAsked += batch.size();
      node.settler.accept(ask.obligations(), through, fresh);
      return fresh;
    }

    private void arrive(Answers answers) {
      if (!reply.isCancelled()) {
        through = answers.coverage().through();
        answersSent++;
        rowsAnswered += answers.matches().size();
        if (answers.isLast()) {
          node.open.remove(this);
        }
        listener.answered(((Frame.Answer) carried(new Frame.Answer(0, answers))).answers());
      }
    }
  }

  static class TestReply implements Answerer.Reply {
    private final Consumer<Answers> receiver;
    private Runnable onCancel = () -> {};
    private boolean isCancelled;

    TestReply(Consumer<Answers> receiver) {
      this.receiver = receiver;
    }

    void cancel() {
      isCancelled = true;
      onCancel.run();
    }

    @Override
    public void send(Answers answers) {
      if (!isCancelled) {
        receiver.accept(answers);
      }
    }

    @Override
    public boolean hasCredit() {
      return true;
    }

    @Override
    public boolean isCancelled() {
      return isCancelled;
    }

    @Override
    public void onCancel(Runnable action) {
      onCancel = action;
    }
  }
}
