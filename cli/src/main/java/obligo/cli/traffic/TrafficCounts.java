package obligo.cli.traffic;

import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import obligo.monitor.metrics.TrafficListener;
import obligo.monitor.plan.Join;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Template;

/** Counts what the old core's monitors send, too. It is for one thread at a time. */
final class TrafficCounts extends QueryTraffic implements TrafficListener {
  /**
   * What some obligations of one join ask, of how many nodes each, and whether they go to a hub.
   */
  record Request(Join join, Template template, int nodes, boolean toHub) {}

  /** What some bits were spent on, and whether a hub sent them. */
  record Charge(Content content, Object subject, boolean byHub) {}

  final Object2LongMap<Request> obligations = new Object2LongLinkedOpenHashMap<>();
  final Object2LongMap<Request> matches = new Object2LongLinkedOpenHashMap<>();
  final Object2LongMap<Charge> bits = new Object2LongLinkedOpenHashMap<>();

  private final boolean ofHub;

  TrafficCounts(boolean ofHub) {
    this.ofHub = ofHub;
  }

  @Override
  public void obligationSent(Join join, Template template, NodeSet nodes, boolean toHub) {
    obligations.mergeLong(new Request(join, template, nodes.size(), toHub), 1, Long::sum);
  }

  @Override
  public void matchesReceived(Join join, Template template, int count) {
    matches.mergeLong(new Request(join, template, 1, false), count, Long::sum);
  }

  @Override
  public void bitsSent(Content content, Object subject, long count) {
    bits.mergeLong(new Charge(content, subject, ofHub), count, Long::sum);
  }

  /** Adds its counts to others, and starts again from zero. */
  void moveTo(TrafficCounts sum) {
    move(obligations, sum.obligations);
    move(matches, sum.matches);
    move(bits, sum.bits);
    super.moveTo(sum);
  }

  private static <K> void move(Object2LongMap<K> from, Object2LongMap<K> to) {
    from.forEach((key, count) -> to.mergeLong(key, count, Long::sum));
    from.clear();
  }
}
