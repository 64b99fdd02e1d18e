package obligo.node.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import obligo.formats.DurableFiles;
import obligo.model.BadInput;
import obligo.node.deployment.Directory;
import obligo.node.link.Generations;
import obligo.node.security.Identity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the links whose machines have been replaced, and stops this process for good if its own
 * has. Being refused by its peers is not enough: a local journal acknowledges without them.
 */
final class Replacements implements Generations {
  private static final Logger LOG = LoggerFactory.getLogger(Replacements.class);

  private final String name;
  private final int own;
  private final Directory directory;
  private final Consumer<BadInput> stop;

  /** Is there once this generation has been told, since its deployment file may never say so. */
  private final Path marker;

  Replacements(Identity identity, Directory directory, Consumer<BadInput> stop) {
    this.name = identity.process();
    this.own = identity.generation();
    this.directory = directory;
    this.stop = stop;
    this.marker = Path.of(directory.process(name).data(), "replaced-generation-" + own);
  }

  @Override
  public int of(String process) {
    return directory.process(process).generation();
  }

  @Override
  public synchronized void replacedBy(int generation) {
    if (generation > own) {
      try {
        DurableFiles.replace(marker, "");
      } catch (IOException e) {
        LOG.warn("Cannot note in {} that this process has been replaced: {}", marker, e.toString());
      }
      stop.accept(replaced());
    }
  }

  /** Stops the process if its own deployment file has come to name a successor. */
  void review() {
    replacedBy(of(name));
  }

  /** Throws {@link BadInput} unless this process may start. */
  void requireCurrent() {
    if (Files.exists(marker)) {
      throw replaced();
    } else if (of(name) != own) {
      throw new BadInput(
          ("the certificate of %s is of generation %d, and the deployment file says %d. Copy both as"
                  + " `obligo replace` left them. On the machine that was replaced, start nothing")
              .formatted(name, own, of(name)));
    }
  }

  private BadInput replaced() {
    return new BadInput(name + " stops for good: its machine has been replaced by another");
  }
}
