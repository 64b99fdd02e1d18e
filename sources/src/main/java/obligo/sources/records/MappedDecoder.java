package obligo.sources.records;

import java.util.List;
import obligo.model.BadInput;
import obligo.sources.settings.Source;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;

/** Decodes the JSON objects of a source with "events", in one pass. */
final class MappedDecoder implements JsonRecords.Decoder {
  /** What all decoders of one source share. */
  record Plan(Source.Shape shape, RecordMapper mapper, JsonTree.Wanted wanted) {
    Plan(RecordMaker maker) {
      this(maker.shape(), new RecordMapper(maker), new JsonTree.Wanted());
      mapper.forEachPointer(wanted::add);
    }
  }

  private final Plan plan;
  private final JsonParser in;
  private final long nowMs;
  private @Nullable JsonTree last;

  MappedDecoder(Plan plan, JsonParser in, long nowMs) {
    this.plan = plan;
    this.in = in;
    this.nowMs = nowMs;
  }

  @Override
  public List<SourceRecord> decode() {
    last = null;
    last = plan.wanted.read(in);
    return plan.mapper.map(last, nowMs);
  }

  @Override
  public @Nullable String time() {
    return textAt(plan.shape.time());
  }

  @Override
  public @Nullable String node() {
    return textAt(plan.shape.node());
  }

  private @Nullable String textAt(@Nullable JsonPointer pointer) {
    try {
      return last == null || pointer == null ? null : RecordValues.textOf(last.at(pointer));
    } catch (BadInput _) {
      // It is given twice, so it is not known.
      return null;
    }
  }
}
