package obligo.language;

import static obligo.language.FolderListing.hasEnding;
import static obligo.language.FolderListing.nameOf;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import obligo.model.BadInput;

/** Finds the files of rules, or of scenarios, in a workload folder. */
final class RuleFolder {
  /** Only a link to a folder above itself leads so deep. Linux follows 40 links in a path. */
  private static final int MOST_LEVELS = 32;

  private RuleFolder() {}

  /** {@code rules} with this ending, and then all files with it under {@code rules/}. */
  static List<Path> files(Path folder, String ending) {
    refuseStrays(folder, ending);
    Path single = FolderListing.entry(folder, "rules" + ending);
    List<Path> files = new ArrayList<>();
    FolderListing.entries(folder).stream().filter(single::equals).forEach(files::add);
    filesUnderRules(folder).stream().filter(file -> hasEnding(file, ending)).forEach(files::add);
    return files;
  }

  /** Were a file passed over in silence, its author would think that its rules are watched. */
  private static void refuseStrays(Path folder, String ending) {
    Pattern ours =
        Pattern.compile(
            "[^.].*" + Pattern.quote(ending) + "(\\.txt|\\.gz)?", Pattern.CASE_INSENSITIVE);
    for (Path file : FolderListing.entries(folder)) {
      String name = nameOf(file);
      if (ours.matcher(name).matches() && !name.equalsIgnoreCase("rules" + ending)) {
        throw isRead(file)
            ? new BadInput(file + " would not be read; move it into " + folder.resolve("rules"))
            : misnamed(file);
      }
    }
    for (Path file : filesUnderRules(folder)) {
      if (!isRead(file) && !nameOf(file).startsWith(".")) {
        throw misnamed(file);
      }
    }
  }

  private static boolean isRead(Path file) {
    return hasEnding(file, ".obl") || hasEnding(file, Scenario.EXTENSION);
  }

  private static BadInput misnamed(Path file) {
    return new BadInput(
        file + " would not be read; end its name in .obl or .test, or move it away");
  }

  private static List<Path> filesUnderRules(Path folder) {
    List<Path> files = new ArrayList<>();
    Path rules = FolderListing.entry(folder, "rules");
    if (!Files.isRegularFile(rules)) {
      collect(rules, 0, files);
    }
    return files.stream().sorted().toList();
  }

  private static void collect(Path folder, int level, List<Path> files) {
    if (level > MOST_LEVELS) {
      throw new BadInput(folder + " is too deep; remove the link that leads in a circle");
    }
    for (Path entry : FolderListing.entries(folder)) {
      if (Files.isDirectory(entry)) {
        collect(entry, level + 1, files);
      } else {
        files.add(entry);
      }
    }
  }
}
