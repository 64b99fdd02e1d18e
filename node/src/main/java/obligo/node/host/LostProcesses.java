package obligo.node.host;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import obligo.control.LostProcess;
import obligo.node.deployment.Directory;
import obligo.node.deployment.ProcessSpec;
import obligo.node.link.Generations;
import obligo.storage.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The processes that were lost with their site, as the control log records them. Each process keeps
 * its own copy, since after a restart the control log itself may be waiting at the gate for one.
 * Any thread may call it.
 */
final class LostProcesses {
  private static final Logger LOG = LoggerFactory.getLogger(LostProcesses.class);

  private final Directory directory;
  private final Replacements marks;
  private final Set<LostProcess> lost = ConcurrentHashMap.newKeySet();
  private final Map<String, Boolean> handovers = new ConcurrentHashMap<>();
  private volatile boolean hasHeardTheControlLog;

  LostProcesses(Directory directory, Replacements marks) {
    this.directory = directory;
    this.marks = marks;
  }

  /** Reads what this process knew when it last ran. */
  void load() {
    for (ProcessSpec process : directory.deployment().processes()) {
      for (int generation = 0; generation <= process.generation(); generation++) {
        var each = new LostProcess(process.name(), generation);
        if (marks.isMarkedLost(each)) {
          lost.add(each);
        }
      }
    }
  }

  void add(Collection<LostProcess> more) {
    for (LostProcess process : more) {
      marks.noteLost(process);
      if (lost.add(process) && isLost(process.name())) {
        LOG.warn("{} is lost with its site, and nothing waits for it any more", process.name());
      }
    }
  }

  /** Takes all that a replica of the control log has. */
  void heard(Collection<LostProcess> recorded) {
    add(recorded);
    hasHeardTheControlLog = true;
  }

  /** Whether it is lost, and its machine has yet to be replaced. */
  boolean isLost(String process) {
    return !lost.isEmpty()
        && lost.contains(new LostProcess(process, directory.process(process).generation()));
  }

  /** Whether too few of these seats are left to elect a leader. */
  boolean haveLostTheirMajority(List<String> seats) {
    return !lost.isEmpty() && 2 * seats.stream().filter(this::isLost).count() > seats.size();
  }

  /** Whether it was lost, and now runs on a later machine, however often it was replaced. */
  boolean isSuccessor(String process) {
    return IntStream.range(0, directory.process(process).generation())
        .anyMatch(earlier -> lost.contains(new LostProcess(process, earlier)));
  }

  /** Whether {@link #isSuccessor} may deny it only because this process has just started. */
  boolean mayBeSuccessor(String process) {
    return !hasHeardTheControlLog && directory.process(process).generation() > 0;
  }

  boolean areKnownToBeNone() {
    return hasHeardTheControlLog && lost.isEmpty();
  }

  /** It rises with each loss of one of these processes. */
  int lossesAmong(List<String> seats) {
    return (int) lost.stream().filter(process -> seats.contains(process.name())).count();
  }

  /** It rises with each replacement of one of these processes. */
  int generationsOf(List<String> seats) {
    return seats.stream().mapToInt(marks::of).sum();
  }

  /** Nobody stands in any more for this node, whose seats are of these {@link #generationsOf}. */
  void noteHandover(String node, int generations) {
    marks.noteHandover(node, generations);
    handovers.put(node + "." + generations, true);
  }

  boolean wasHandedOver(String node, int generations) {
    return handovers.computeIfAbsent(
        node + "." + generations, _ -> marks.isMarkedHandedOver(node, generations));
  }

  /** Those that are lost, and whose machines have yet to be replaced. */
  List<LostProcess> unreplaced() {
    return names().stream()
        .map(it -> new LostProcess(it, marks.of(it)))
        .filter(lost::contains)
        .toList();
  }

  List<String> names() {
    return lost.stream().map(LostProcess::name).distinct().filter(this::isLost).sorted().toList();
  }

  /** To the links a lost process is one that has been replaced, so it stops if it ever wakes. */
  Generations generations() {
    return new Generations() {
      @Override
      public int of(String process) {
        return marks.of(process) + (isLost(process) ? 1 : 0);
      }

      @Override
      public void replacedBy(int generation) {
        marks.replacedBy(generation);
      }
    };
  }

  /** Calls to a lost process fail at once. A replica's chores would otherwise wait for each. */
  Transport sparing(Transport transport) {
    return (process, group, request) ->
        isLost(process)
            ? CompletableFuture.failedFuture(new IOException(process + " is lost with its site"))
            : transport.call(process, group, request);
  }
}
