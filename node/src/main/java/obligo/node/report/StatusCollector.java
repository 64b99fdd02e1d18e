package obligo.node.report;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import obligo.node.deployment.ProcessSpec;

/**
 * Gets a report from every process. In a large cluster, a proxy in each squad of one site asks the
 * others, so that no process needs a connection to all. Whoever a proxy does not bring is asked
 * directly: a proxy that is down makes nobody else seem so.
 */
public final class StatusCollector {
  public static final int SQUAD = 64;

  /** A proxy answers with what it has by then, so one silent process makes no others stale. */
  public static final int PROXY_MS = 700;

  /** If more of a squad are missing, a proxy gets a second try. */
  private static final int ASKED_DIRECTLY = 8;

  /** What a proxy answers. */
  public record Squad(List<ProcessReport> reports) {}

  /** How processes are reached. Both give nothing if the process does not answer in time. */
  public interface Caller {
    Optional<ProcessReport> report(String process);

    Optional<Squad> squad(String proxy, List<String> members);
  }

  private final Caller caller;

  public StatusCollector(Caller caller) {
    this.caller = caller;
  }

  /** The reports of those that answer, in no order. */
  public List<ProcessReport> of(List<ProcessSpec> processes) {
    if (processes.size() <= SQUAD) {
      return directly(namesOf(processes).stream());
    }
    return together(
        processes.stream().collect(groupingBy(ProcessSpec::site)).values().stream()
            .flatMap(site -> site.stream().gather(Gatherers.windowFixed(SQUAD)))
            .map(squad -> soon(() -> throughProxy(squad))));
  }

  /** A proxy's part. */
  public Squad asProxy(List<String> members) {
    return new Squad(
        together(
            members.stream()
                .map(this::ask)
                .map(each -> each.completeOnTimeout(List.of(), PROXY_MS, TimeUnit.MILLISECONDS))));
  }

  private List<ProcessReport> throughProxy(List<ProcessSpec> squad) {
    ProcessSpec proxy = quietestOf(squad);
    List<ProcessReport> reports = new ArrayList<>(broughtBy(proxy, squad));
    List<ProcessSpec> missing = missing(squad, reports);
    if (missing.size() > ASKED_DIRECTLY) {
      // A proxy that answered was still shaking hands, and has its connections by now.
      List<ProcessSpec> elsewhere =
          squad.stream().filter(it -> !it.machine().equals(proxy.machine())).toList();
      boolean isAnotherBetter = reports.isEmpty() && !elsewhere.isEmpty();
      reports.addAll(broughtBy(isAnotherBetter ? quietestOf(elsewhere) : proxy, missing));
    }
    reports.addAll(directly(namesOf(missing(squad, reports)).stream()));
    return reports;
  }

  private static ProcessSpec quietestOf(List<ProcessSpec> processes) {
    return Collections.min(processes.reversed(), comparing(ProcessSpec::busy));
  }

  private List<ProcessReport> broughtBy(ProcessSpec proxy, List<ProcessSpec> members) {
    return caller.squad(proxy.name(), namesOf(members)).map(Squad::reports).orElse(List.of());
  }

  private static List<ProcessSpec> missing(List<ProcessSpec> squad, List<ProcessReport> reports) {
    Set<String> present = reports.stream().map(ProcessReport::name).collect(toSet());
    return squad.stream().filter(it -> !present.contains(it.name())).toList();
  }

  private List<ProcessReport> directly(Stream<String> processes) {
    return together(processes.map(this::ask));
  }

  private CompletableFuture<List<ProcessReport>> ask(String process) {
    return soon(() -> caller.report(process).stream().toList());
  }

  private static <T> CompletableFuture<T> soon(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
  }

  /** Starts them all before it waits for any. */
  private static List<ProcessReport> together(
      Stream<CompletableFuture<List<ProcessReport>>> parts) {
    List<CompletableFuture<List<ProcessReport>>> started = parts.toList();
    return started.stream().flatMap(part -> part.join().stream()).toList();
  }

  private static List<String> namesOf(List<ProcessSpec> processes) {
    return processes.stream().map(ProcessSpec::name).toList();
  }
}
