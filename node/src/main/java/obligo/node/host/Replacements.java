package obligo.node.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import obligo.control.LostProcess;
import obligo.formats.DurableFiles;
import obligo.formats.Folders;
import obligo.model.BadInput;
import obligo.node.deployment.Directory;
import obligo.node.deployment.ProcessSpec;
import obligo.node.link.Generations;
import obligo.node.security.Identity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the links whose machines have been replaced, and stops this process for good if its own
 * has. Being refused by its peers is not enough: a local journal acknowledges without them.
 */
public final class Replacements implements Generations, IngestLease.Predecessors {
  private static final Logger LOG = LoggerFactory.getLogger(Replacements.class);
  private static final String LOST = ".lost";

  private final String name;
  private final int own;
  private final Directory directory;
  private final Consumer<BadInput> stop;

  /**
   * Has an empty file for each generation of a process that is known to be over. The deployment
   * file may never say so, or an older one may be put back.
   */
  private final Path marks;

  private final Set<Path> noted = new HashSet<>();

  Replacements(Identity identity, Directory directory, Consumer<BadInput> stop) {
    this.name = identity.process();
    this.own = identity.generation();
    this.directory = directory;
    this.stop = stop;
    this.marks = marksOf(directory.process(name));
  }

  /** Whether a process on this machine has learnt that it must never run again. */
  public static boolean hasStoppedForGood(ProcessSpec process) {
    return Files.exists(marksOf(process).resolve(process.name() + "." + process.generation()));
  }

  /** The files by which a process remembers those that were lost with a site. */
  static List<Path> lostMarksOf(ProcessSpec process) throws IOException {
    return Folders.walk(marksOf(process)).stream()
        .filter(mark -> mark.toString().endsWith(LOST))
        .toList();
  }

  private static Path marksOf(ProcessSpec process) {
    return Path.of(process.data(), "replaced");
  }

  int ownGeneration() {
    return own;
  }

  @Override
  public int of(String process) {
    return directory.process(process).generation();
  }

  @Override
  public synchronized void replacedBy(int generation) {
    if (generation > own) {
      noteOver(name, own);
      stop.accept(replaced());
    }
  }

  /** Notes whom the deployment file has replaced, and stops this process if it is among them. */
  synchronized void review() {
    replacedBy(of(name));
    for (ProcessSpec process : directory.deployment().processes()) {
      for (int earlier = 0; earlier < process.generation(); earlier++) {
        noteOver(process.name(), earlier);
      }
    }
  }

  @Override
  public boolean mayStillAnswer() {
    return own > 0 && !Files.exists(outlastedMark());
  }

  @Override
  public synchronized void noteOutlasted() {
    note(outlastedMark());
  }

  @Override
  public boolean hasBeenReplaced(String witness) {
    return of(witness) > 0;
  }

  synchronized void noteLost(LostProcess process) {
    note(lostMark(process));
  }

  boolean isMarkedLost(LostProcess process) {
    return exists(lostMark(process), process.name());
  }

  synchronized void noteHandover(String node, int generations) {
    note(handoverMark(node, generations));
  }

  boolean isMarkedHandedOver(String node, int generations) {
    return exists(handoverMark(node, generations), node);
  }

  private Path handoverMark(String node, int generations) {
    return marks.resolve(node + "." + generations + ".handed-over");
  }

  private Path lostMark(LostProcess process) {
    return marks.resolve(process.name() + "." + process.generation() + LOST);
  }

  private Path outlastedMark() {
    return marks.resolve("outlasted-by-" + own);
  }

  private void noteOver(String process, int generation) {
    note(mark(process, generation));
  }

  private void note(Path mark) {
    try {
      // That the mark exists proves nothing, since the sync of its name may have failed.
      if (!noted.contains(mark)) {
        Files.createDirectories(marks);
        DurableFiles.sync(marks.resolve(".."));
        DurableFiles.replace(mark, "");
      }
      noted.add(mark);
    } catch (IOException e) {
      LOG.warn("Cannot note a replacement as {}: {}", mark, e.toString());
    }
  }

  private Path mark(String process, int generation) {
    return marks.resolve(process + "." + generation);
  }

  /** Throws {@link BadInput} unless this process may start. */
  void requireCurrent() {
    if (isMarked(name, own)) {
      throw replaced();
    } else if (of(name) != own) {
      throw new BadInput(
          ("the certificate of %s is of generation %d, and the deployment file says %d. Copy both as"
                  + " `obligo replace` left them. On the machine that was replaced, start nothing")
              .formatted(name, own, of(name)));
    }
    for (ProcessSpec process : directory.deployment().processes()) {
      if (isMarked(process.name(), process.generation())) {
        throw new BadInput(
            "the deployment file is from before the machine of "
                + process.name()
                + " was replaced. Copy the one that `obligo replace` left");
      }
    }
  }

  private boolean isMarked(String process, int generation) {
    return exists(mark(process, generation), process);
  }

  private static boolean exists(Path mark, String process) {
    try {
      return DurableFiles.exists(mark);
    } catch (IOException e) {
      throw new BadInput("cannot tell whether " + process + " has been replaced: " + e, e);
    }
  }

  private BadInput replaced() {
    return new BadInput(
        name
            + " stops for good: its machine has been replaced by another, or its site declared lost");
  }
}
