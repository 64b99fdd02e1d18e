package obligo.monitor;

import java.util.List;
import java.util.function.Consumer;
import obligo.engine.Throttle;
import obligo.engine.Tuning;
import obligo.language.Rulebook;
import obligo.model.Layout;
import obligo.monitor.metrics.TrafficListener;
import obligo.monitor.plan.PlanCache;
import obligo.transport.Address;

/**
 * What a monitor is told when its replica takes the lead.
 *
 * @param alone whether it is the only replica, so that what it saves may go with its disk
 * @param term the replica's term of leadership, so that a deposed leader cannot take the lease
 *     back; always 0 for a journal with one replica
 * @param nonce a fresh random number
 * @param rulebook the versions known so far; the log tells it of later ones
 * @param spare does, on another thread, long work that the monitor would otherwise have to
 * @param parallel runs tasks that share nothing, side by side if it can, and returns when all are
 *     done
 */
public record MonitorContext(
    Layout layout,
    Address self,
    boolean alone,
    long term,
    long nonce,
    Rulebook rulebook,
    PlanCache planCache,
    Tuning tuning,
    Budget budget,
    Consumer<Runnable> spare,
    Consumer<List<Runnable>> parallel,
    Throttle throttle,
    TrafficListener traffic) {}
