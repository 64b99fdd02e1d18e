package obligo.verdicts;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.Abandonments;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;

/** A partition's copy of the versions of the rules after the first. */
final class RuleVersionLog {
  private final List<Message.Version> versions = new ArrayList<>();
  private final Abandonments abandonments;
  private Rulebook rulebook;

  RuleVersionLog(Rulebook first) {
    rulebook = first;
    abandonments = new Abandonments(first);
  }

  Rulebook rulebook() {
    return rulebook;
  }

  List<Message.Version> versions() {
    return versions;
  }

  /**
   * Replays the abandonments of earlier releases: see {@link
   * obligo.language.Circumstances#overrules}. Any other leaves an owner's verdicts as they are.
   */
  VerdictSink overruling(VerdictSink sink) {
    if (abandonments.newest() == 0
        || !rulebook.version(abandonments.newest()).circumstances().overrules()) {
      return sink;
    }
    return (rule, node, epoch, index, verdict, evidence) -> {
      if (verdict != Verdict.UNDECIDED
          && abandonments.isAbandoned(rulebook.inForceAt(epoch), rule)) {
        var why = new Evidence(evidence == null ? null : evidence.trigger(), Abandonments.REASON);
        sink.accept(rule, node, epoch, index, Verdict.UNDECIDED, why);
      } else {
        sink.accept(rule, node, epoch, index, verdict, evidence);
      }
    };
  }

  boolean has(Message.Known known) {
    return rulebook.has(known.version(), known.id());
  }

  void save(ByteWriter out) {
    out.writeVarint(versions.size());
    versions.forEach(version -> out.writeBytes(version.toBytes()));
  }

  /** Reads a snapshot into a log that is still empty. */
  void load(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      if (!(Message.parse(in.readBytes()) instanceof Message.Version version)) {
        throw in.bad("a version cannot be read");
      }
      append(version);
    }
  }

  /** Adds the next version. Returns false, and says why, if it is malformed or out of order. */
  boolean add(Message.Version version, Consumer<String> onRejected) {
    try {
      append(version);
      return true;
    } catch (BadInput e) {
      onRejected.accept("version " + version.number() + " of the rules: " + e.getMessage());
      return false;
    }
  }

  private void append(Message.Version version) {
    rulebook = version.addTo(rulebook);
    abandonments.follow(rulebook);
    versions.add(version);
  }
}
