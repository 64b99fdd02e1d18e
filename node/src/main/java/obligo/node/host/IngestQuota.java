package obligo.node.host;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import obligo.formats.EvidenceTexts;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Position;
import obligo.node.deployment.IngestLimits;
import obligo.node.deployment.IngestLimits.Limit;
import obligo.sources.batches.EpochLimits;
import obligo.storage.Outcome.OverLimit;
import obligo.storage.Quota;
import obligo.storage.journal.Admission;
import obligo.verdicts.triggers.Triggers;
import org.jspecify.annotations.Nullable;

/**
 * Holds one node's batches to the {@link IngestLimits}. A new leader measures the open epoch from
 * the journal, so a failover gives a ledger no more room. A batch without events is never too
 * large, so an epoch can always be ended.
 */
public final class IngestQuota implements Quota, EpochLimits {
  private static final int BYTES_OF_A_VALUE = 8;

  /** The log holds a failed instance's event in memory, so a large one counts several times. */
  private static final int EVIDENCE_BYTES_OF_AN_INSTANCE = 128;

  private final IngestLimits limits;
  private final LongSupplier presentEpoch;
  private final LongFunction<Triggers> triggersAt;
  private final BooleanSupplier knowsTheRules;

  /** Of the open epoch, once it has been measured. */
  private @Nullable Usage open;

  private boolean wasSure;

  /**
   * Makes the quota of one term of leadership.
   *
   * @param presentEpoch by the deployment's timetable
   * @param triggersAt the node's triggers in an epoch
   * @param knowsTheRules whether those are sure, so that what they gave may be remembered
   */
  public IngestQuota(
      IngestLimits limits,
      LongSupplier presentEpoch,
      LongFunction<Triggers> triggersAt,
      BooleanSupplier knowsTheRules) {
    this.limits = limits;
    this.presentEpoch = presentEpoch;
    this.triggersAt = triggersAt;
    this.knowsTheRules = knowsTheRules;
  }

  @Override
  public Optional<OverLimit> judge(List<Batch> fresh, Admission.Saved saved) throws IOException {
    Position at = fresh.getFirst().start();
    long present = presentEpoch.getAsLong();
    open = wasSure ? open : null;
    wasSure = knowsTheRules.getAsBoolean();
    Usage usage = usageBefore(at, saved);
    for (Batch batch : fresh) {
      if (batch.through() - present > limits.maxLeadEpochs() && !onlyCloses(batch)) {
        return Optional.of(tooFarAhead(fresh.getLast().through(), present, at));
      }
      usage = add(usage, batch);
      Optional<Limit> exceeded = batch.events().isEmpty() ? Optional.empty() : exceededBy(usage);
      if (exceeded.isPresent()) {
        return Optional.of(tooLarge(exceeded.get(), batch.epoch(), usage, at));
      }
      usage = batch.end() == Batch.End.MORE ? usage : Usage.NONE;
    }
    open = usage;
    return Optional.empty();
  }

  private Usage usageBefore(Position at, Admission.Saved saved) throws IOException {
    if (open == null) {
      Usage usage = Usage.NONE;
      boolean hasEvents = at.offset() > 0 && saved.keeps(at.epoch());
      for (Batch batch : hasEvents ? saved.batchesOf(at.epoch()) : List.<Batch>of()) {
        usage = add(usage, batch);
      }
      open = usage;
    }
    return open;
  }

  @Override
  public Usage measure(long epoch, List<Event> events) {
    return add(Usage.NONE, Batch.sealed(epoch, events));
  }

  private Usage add(Usage usage, Batch batch) {
    if (batch.events().isEmpty()) {
      return usage;
    }
    long bytes = usage.bytes();
    for (Event event : batch.events()) {
      bytes += bytesOf(event, Integer.MAX_VALUE);
    }
    long instances = usage.instances();
    Triggers triggers = triggersAt.apply(batch.epoch());
    List<Event> events = triggers.addedTypes().numbered(batch).events();
    int[] places = triggers.placesWithRules(events);
    int[] classIds = triggers.classIdsOf(events, places);
    for (int i = 0; i < places.length; i++) {
      Event event = events.get(places[i]);
      long evidenceBytes = bytesOf(event, EvidenceTexts.maxChars(event));
      instances +=
          triggers.find(event.type(), classIds, i * triggers.mostDimensions())
              * (1 + evidenceBytes / EVIDENCE_BYTES_OF_AN_INSTANCE);
    }
    return new Usage(usage.events() + events.size(), bytes, instances);
  }

  private static long bytesOf(Event event, int maxTextChars) {
    long bytes = (long) BYTES_OF_A_VALUE * (event.words().length + event.texts().length);
    for (String text : event.texts()) {
      bytes += Math.min(text.length(), maxTextChars);
    }
    return bytes;
  }

  private static boolean onlyCloses(Batch batch) {
    return batch.close() && batch.end() == Batch.End.MORE && batch.events().isEmpty();
  }

  @Override
  public Optional<String> excess(Usage usage) {
    return exceededBy(usage).map(limit -> describe(limit, usage));
  }

  private Optional<Limit> exceededBy(Usage usage) {
    if (usage.events() > limits.maxEpochEvents()) {
      return Optional.of(Limit.MAX_EPOCH_EVENTS);
    } else if (usage.bytes() > limits.maxEpochMib() << 20) {
      return Optional.of(Limit.MAX_EPOCH_MIB);
    } else if (usage.instances() > limits.maxEpochInstances()) {
      return Optional.of(Limit.MAX_EPOCH_INSTANCES);
    }
    return Optional.empty();
  }

  private String describe(Limit limit, Usage usage) {
    String excess =
        switch (limit) {
          case MAX_EPOCH_EVENTS -> "hold " + usage.events() + " events";
          case MAX_EPOCH_MIB ->
              "hold " + Math.ceilDiv(usage.bytes(), 1 << 20) + " MiB of declared fields";
          default -> "trigger " + usage.instances() + " instances";
        };
    return "would %s, and the limit %s is %d".formatted(excess, limit.setting(), limits.get(limit));
  }

  private OverLimit tooLarge(Limit limit, long epoch, Usage usage, Position at) {
    String reason =
        ("epoch %d %s. Nothing of this request is saved. Put the other"
                + " events in a later epoch; or end this one without them, with \"end\": \"gap\";"
                + " or raise the limit, and the processes' heaps with it")
            .formatted(epoch, describe(limit, usage));
    return new OverLimit(limit.setting(), reason, at);
  }

  private OverLimit tooFarAhead(long epoch, long present, Position at) {
    String limit = Limit.MAX_LEAD_EPOCHS.setting();
    String reason =
        ("epoch %d is too far ahead: by the deployment's timetable it is epoch %d now, and the limit"
                + " %s is %d. Nothing of this request is saved. Correct the ledger's clock, and go"
                + " on from %s; or, to send history faster than it happened, raise the limit")
            .formatted(epoch, present, limit, limits.maxLeadEpochs(), at);
    return new OverLimit(limit, reason, at);
  }
}
