package obligo.formats;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.model.Batch;
import obligo.model.Deferred;
import obligo.model.Event;
import obligo.model.Schema;

/**
 * The binary body of {@code POST /v1/batches}. An instance may be shared by threads.
 *
 * <pre>
 * body = header fingerprint (8 bytes) node (varint) batch+       each batch as in {@link BatchBytes}
 * </pre>
 *
 * Types, fields and nodes travel as numbers, so a sender with other declarations would be misread
 * without a sign. The fingerprint of its declarations gets it refused.
 */
public final class BatchRequest {
  public static final String CONTENT_TYPE = "application/x-obligo-batches";

  private final Vocabulary vocabulary;
  private final BatchBytes batches;
  private final long fingerprint;
  private final Map<Integer, Long> sentFingerprints = new ConcurrentHashMap<>();
  private final Deferred<Set<Long>> earlier = new Deferred<>(this::earlierFingerprints);

  public BatchRequest(Vocabulary vocabulary) {
    this.vocabulary = vocabulary;
    this.batches = new BatchBytes(vocabulary);
    this.fingerprint = fingerprint(vocabulary);
  }

  /** A digest of the declarations and the nodes. */
  public long fingerprint() {
    return fingerprint;
  }

  /** A body of one node's batches, each from {@link BatchBytes#encode}. */
  public byte[] write(int node, List<byte[]> encodedBatches) {
    return body(fingerprint, node, encodedBatches);
  }

  /**
   * The same for batches that have only the first so many types. Later ones then need not agree.
   */
  public byte[] write(int node, List<byte[]> encodedBatches, int types) {
    return body(
        sentFingerprints.computeIfAbsent(types, this::fingerprintOfFirst), node, encodedBatches);
  }

  private static byte[] body(long fingerprint, int node, List<byte[]> encodedBatches) {
    ByteWriter out = new ByteWriter(32 + encodedBatches.stream().mapToInt(b -> b.length).sum());
    Format.BATCH_REQUEST.writeHeader(out);
    out.writeLong(fingerprint);
    out.writeVarint(node);
    encodedBatches.forEach(batch -> out.writeRaw(batch, 0, batch.length));
    return out.toByteArray();
  }

  /** Every batch of a body: at least one, and all of the same node. */
  public List<NodeBatch> read(byte[] body) {
    return read(body, _ -> {});
  }

  /** The same, telling {@code memory} of the heap that it takes. See {@link DecodedSize}. */
  public List<NodeBatch> read(byte[] body, LongConsumer memory) {
    ByteReader in = new ByteReader(body);
    int node = readHeader(in);
    List<NodeBatch> read = new ArrayList<>();
    do {
      Batch batch = batches.read(in, memory);
      if (!vocabulary.allowsUndeclared() && batch.events().contains(Event.UNDECLARED)) {
        throw in.bad("a batch holds an event of an undeclared type");
      }
      read.add(new NodeBatch(node, batch));
    } while (in.hasMore());
    return read;
  }

  /** The node of a body, from its first few bytes alone. */
  public int nodeOf(byte[] prefix) {
    return readHeader(new ByteReader(prefix));
  }

  /** Returns the node. */
  private int readHeader(ByteReader in) {
    try {
      Format.BATCH_REQUEST.readHeader(in);
    } catch (UnreadableData e) {
      throw new UnreadableData("the body", e);
    }
    long theirs = in.readLong();
    if (theirs != fingerprint && !earlier.get().contains(theirs)) {
      throw new NotDeclared(
          "these batches were encoded for other declarations or nodes; see GET /v1/schema");
    }
    return in.readBelow(vocabulary.topology().nodes().size());
  }

  /** A sender that has not heard of the newest events numbers the others as we do. */
  private Set<Long> earlierFingerprints() {
    return IntStream.range(0, vocabulary.schema().types().size())
        .mapToObj(this::fingerprintOfFirst)
        .collect(Collectors.toSet());
  }

  private long fingerprintOfFirst(int types) {
    var schema = new Schema(vocabulary.schema().types().subList(0, types));
    return fingerprint(new Vocabulary(schema, vocabulary.topology()));
  }

  private static long fingerprint(Vocabulary vocabulary) {
    // The setting for undeclared types changes the meaning of no byte, so it is left out.
    String text = SchemaJson.toText(new Vocabulary(vocabulary.schema(), vocabulary.topology()));
    return new ByteReader(Sha256.of(text)).readLong();
  }
}
