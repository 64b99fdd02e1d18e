package obligo.monitor.survey;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import obligo.monitor.time.Pace;

/**
 * A hub's part: copies its own nodes' diaries, and tells each owner what its rules read of them. It
 * keeps them back to the floor, so an owner that restarts need not trouble the nodes. But the floor
 * stands still while any node is away, so a long diary is cut short, and read from the node's
 * journal again if anybody wants what was cut.
 */
public final class Gatherer {
  private static final int LONG_DIARY_ENTRIES = 1 << 15;

  /** An owner that takes none of its news for so long is no reason to keep a long diary. */
  private static final int CUT_EVERY_MS = 5_000;

  private final int[] nodes;
  private final IntFunction<SurveyChannel> channelTo;
  private final Pace pace;
  private final Map<Integer, Diaries> byVersion = new TreeMap<>();
  private long ended = -1;
  private long cutAtMs = Long.MIN_VALUE;

  /** Takes the nodes of its partition, in ascending order. */
  public Gatherer(int[] nodes, IntFunction<SurveyChannel> channelTo, Pace pace) {
    this.nodes = nodes;
    this.channelTo = channelTo;
    this.pace = pace;
  }

  public void serve(StandingOrder order) {
    if (order.form().from().length == nodes.length && nodes.length > 0) {
      byVersion.computeIfAbsent(order.form().version(), Diaries::new).serve(order);
    }
  }

  /** The last epoch that any of its nodes is known to have ended. */
  public long ended() {
    return ended;
  }

  /** Has the owners told, in time, of what has come since the last call. */
  public void step() {
    byVersion.values().forEach(Diaries::passOn);
    if (pace.nowMs() >= cutAtMs) {
      cutAtMs = pace.nowMs() + CUT_EVERY_MS;
      byVersion.values().forEach(Diaries::cutLongOnes);
    }
  }

  public void restarted(int peer) {
    int index = Arrays.binarySearch(nodes, peer);
    if (index >= 0) {
      byVersion.values().forEach(diaries -> diaries.ask(index));
    }
  }

  /** No owner will ask about earlier epochs again. */
  public void forgetBefore(long floor) {
    byVersion.values().removeIf(Diaries::dropIfUnread);
    byVersion.values().forEach(diaries -> diaries.forgetBefore(floor));
  }

  int entries() {
    return byVersion.values().stream()
        .flatMap(each -> each.diaries.stream())
        .mapToInt(Diary::size)
        .sum();
  }

  /** One for each node, under one version of the rules. */
  private final class Diaries {
    private final int version;
    private final List<Diary> diaries = new ArrayList<>();
    private final List<Runnable> cancellers;
    private final List<StandingOrder> orders = new ArrayList<>();

    /**
     * The nodes that are not read for now, because an owner has yet to take what they have told.
     */
    private final BitSet paused = new BitSet();

    private long firstNews = FOREVER;

    Diaries(int version) {
      this.version = version;
      Arrays.stream(nodes).forEach(_ -> diaries.add(new Diary(FOREVER)));
      cancellers = new ArrayList<>(Collections.<Runnable>nCopies(nodes.length, () -> {}));
    }

    void serve(StandingOrder order) {
      goBackFor(order);
      order.serve(diaries, new IntOpenHashSet(order.form().probes())::contains);
      order.tellBy(pace.soonMs());
      orders.removeIf(StandingOrder::isCancelled);
      orders.add(order);
    }

    void ask(int index) {
      Diary diary = diaries.get(index);
      paused.clear(index);
      cancellers.get(index).run();
      if (diary.next() < FOREVER) {
        OrderForm form = new OrderForm(version, new long[] {diary.next()}, new int[0]);
        SurveyChannel channel = channelTo.apply(nodes[index]);
        cancellers.set(index, channel.order(form, told -> add(index, diary, told.getFirst())));
      }
    }

    void passOn() {
      for (int index : paused.isEmpty() ? new int[0] : paused.stream().toArray()) {
        if (cutAndCountUntold(index) <= LONG_DIARY_ENTRIES / 2) {
          ask(index);
        }
      }
      for (StandingOrder order : orders) {
        if (order.takeComplaint()) {
          goBackFor(order);
        }
      }
      if (firstNews < FOREVER) {
        long deadlineMs = pace.deadlineMs(Pace.Leg.ANSWER, firstNews);
        orders.forEach(order -> order.tellBy(deadlineMs));
        firstNews = FOREVER;
      }
    }

    boolean dropIfUnread() {
      orders.removeIf(StandingOrder::isCancelled);
      if (orders.isEmpty()) {
        cancellers.forEach(Runnable::run);
      }
      return orders.isEmpty();
    }

    void forgetBefore(long floor) {
      for (int index = 0; index < nodes.length; index++) {
        diaries.get(index).forgetBefore(Math.min(floor, firstWanted(index, orders)));
      }
    }

    void cutLongOnes() {
      List<StandingOrder> listening = orders.stream().filter(StandingOrder::isListening).toList();
      orders.forEach(StandingOrder::beginToDoubt);
      for (int index = 0; index < nodes.length; index++) {
        if (diaries.get(index).size() > LONG_DIARY_ENTRIES) {
          diaries.get(index).forgetBefore(firstWanted(index, listening));
        }
      }
    }

    private static long firstWanted(int index, List<StandingOrder> by) {
      return by.stream().mapToLong(order -> order.next(index)).min().orElse(FOREVER);
    }

    private void goBackFor(StandingOrder order) {
      for (int index = 0; index < nodes.length; index++) {
        if (order.next(index) < diaries.get(index).first()) {
          diaries.set(index, new Diary(order.next(index)));
          ask(index);
        }
      }
    }

    private int cutAndCountUntold(int index) {
      long wanted = firstWanted(index, orders.stream().filter(StandingOrder::isListening).toList());
      diaries.get(index).forgetBefore(wanted);
      return diaries.get(index).sizeFrom(wanted);
    }

    private void add(int index, Diary diary, Instalment instalment) {
      firstNews = Math.min(firstNews, diary.ended() + 1);
      ended = Math.max(ended, instalment.ended());
      diary.add(instalment);
      // Nodes that read their journals back can together tell far more than one owner takes.
      if (diary.size() > 2 * LONG_DIARY_ENTRIES && cutAndCountUntold(index) > LONG_DIARY_ENTRIES) {
        cancellers.get(index).run();
        paused.set(index);
      }
    }
  }
}
