package obligo.monitor;

import java.util.ArrayList;
import java.util.List;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.ObligationHandler;
import obligo.monitor.plan.Plans;
import obligo.monitor.protocol.Session;
import obligo.monitor.protocol.Sessions;
import obligo.monitor.protocol.Shard;
import obligo.monitor.router.Router;
import obligo.monitor.time.FlushPolicy;

/**
 * The routers that a busy hub runs side by side, each for a part of its keys. They share nothing,
 * and the main thread waits for them in each step, so the outcome is the same on any number of
 * cores.
 */
final class RouterShards {
  /** So many bytes of messages bring a router about one unit of work. */
  private static final int BYTES_A_UNIT = 5;

  private final class Worker implements Sessions.Handlers, Runnable {
    final Plans plans = new Plans(mainPlans.rulebook(), context.planCache(), _ -> {});
    final FlushPolicy policy = main.policy().fork();
    final Shard shard;
    final Router router;
    long routerAtMs = Long.MIN_VALUE;

    Worker(int number) {
      Layout layout = context.layout();
      int perHub = Math.max(1, context.tuning().routerThreads());
      int partition = layout.partitionOf(context.self().participant());
      var gaps = new GapTable();
      shard = new Shard(number, main, plans, policy, gaps, this);
      router =
          new Router(
              layout,
              partition + (number - 1) % perHub * layout.partitions(),
              perHub * layout.partitions(),
              plans,
              context.tuning(),
              context.budget(),
              policy,
              gaps,
              shard::with,
              RouterShards::refuse);
    }

    @Override
    public void run() {
      shard.read();
      routerAtMs = router.step();
      shard.write();
    }

    @Override
    public ObligationHandler newHandler(Session session) {
      return router.handlerFor(session);
    }

    @Override
    public void noteLag(long epochs) {
      router.noteLag(epochs);
    }

    @Override
    public void restarted(Session session) {
      router.restarted(session.peer());
    }

    long dueMs() {
      return Math.min(routerAtMs, shard.dueMs());
    }

    long work() {
      return router.work() + shard.work();
    }
  }

  private final MonitorContext context;
  private final Sessions main;
  private final Plans mainPlans;
  private final List<Worker> workers = new ArrayList<>();
  private final List<Shard> shards = new ArrayList<>();
  private long work;

  RouterShards(MonitorContext context, Sessions main, Plans mainPlans) {
    this.context = context;
    this.main = main;
    this.mainPlans = mainPlans;
  }

  List<Shard> all() {
    return shards;
  }

  /** Their routers, and that of the main thread. */
  List<Router> routersWith(Router ofMain) {
    List<Router> routers = new ArrayList<>(List.of(ofMain));
    workers.forEach(each -> routers.add(each.router));
    return routers;
  }

  /** Any that a peer asks for is begun, so that peers need not agree on how many there are. */
  Shard get(int number) {
    while (workers.size() < number) {
      workers.add(new Worker(workers.size() + 1));
      shards.add(workers.getLast().shard);
    }
    return shards.get(number - 1);
  }

  /** Tells them the time and the versions of the rules, at the start of a step. */
  void follow() {
    for (Worker each : workers) {
      each.policy.follow(main.policy());
      each.plans.follow(mainPlans.rulebook());
    }
  }

  /** Lets them act on their messages and timers, and passes on what they write. */
  void step(boolean isBehind) {
    long nowMs = main.policy().nowMs();
    workers.forEach(each -> each.router.noteBacklog(isBehind));
    if (dueMs() > nowMs) {
      return;
    }
    long[] before = workers.stream().mapToLong(Worker::work).toArray();
    context.parallel().accept(List.copyOf(workers));
    long most = 0;
    for (int i = 0; i < before.length; i++) {
      most = Math.max(most, workers.get(i).work() - before[i]);
      shards.get(i).collect();
    }
    work += most;
  }

  /** When to {@link #step} again. It may be long past. */
  long dueMs() {
    long dueMs = Long.MAX_VALUE;
    for (Worker each : workers) {
      dueMs = Math.min(dueMs, each.dueMs());
    }
    return dueMs;
  }

  /** A running count of the work that the main thread has waited for. */
  long work() {
    return work;
  }

  /** About what the next step will add to that. */
  long postedWork() {
    long most = 0;
    for (Shard each : shards) {
      most = Math.max(most, each.postedBytes());
    }
    return most / BYTES_A_UNIT;
  }

  private static void refuse(IncomingObligation subformula) {
    throw new BadInput("In a message, a shard is asked to judge a subformula");
  }
}
