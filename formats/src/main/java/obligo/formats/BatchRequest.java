package obligo.formats;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.model.Batch;
import obligo.model.Deferred;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Schema;
import obligo.model.Topology;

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

  /**
   * The header by which a sender says that it made its events from JSON and dropped the other
   * members, and how many added fields it knew then.
   */
  public static final String FIELDS_KEPT = "Obligo-Added-Fields";

  /** The header of a request that was sent before the one that it follows had been answered. */
  public static final String PIPELINED = "Obligo-Pipelined";

  private final Vocabulary vocabulary;
  private final BatchBytes batches;
  private final Topology firstNodes;

  /** For each count of the nodes that were added, from none to all: a digest of so many. */
  private final long[] addedNodes;

  private final long fingerprint;
  private final Map<Integer, Long> sentFingerprints = new ConcurrentHashMap<>();
  private final Deferred<Set<Long>> earlier = new Deferred<>(this::earlierFingerprints);

  public BatchRequest(Vocabulary vocabulary) {
    this.vocabulary = vocabulary;
    this.batches = new BatchBytes(vocabulary);
    List<String> names = vocabulary.topology().nodes();
    List<String> first = names.stream().takeWhile(name -> !name.equals(Topology.NO_NODE)).toList();
    firstNodes = new Topology(first, Map.of());
    addedNodes = new long[names.size() - first.size() + 1];
    for (int count = 1; count < addedNodes.length; count++) {
      addedNodes[count] = digest(addedNodes[count - 1] + " " + names.get(first.size() + count - 1));
    }
    this.fingerprint = withAllNodes(fingerprintOf(vocabulary.schema().types()));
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
   * The same for batches that have only the first so many types. Later ones then need not agree,
   * nor need added fields, since an event that has any names its form.
   */
  public byte[] write(int node, List<byte[]> encodedBatches, int types) {
    return body(
        sentFingerprints.computeIfAbsent(types, this::fingerprintWith), node, encodedBatches);
  }

  private static byte[] body(long fingerprint, int node, List<byte[]> encodedBatches) {
    ByteWriter out = new ByteWriter(32 + encodedBatches.stream().mapToInt(b -> b.length).sum());
    // A cluster of an earlier release reads only version 1.
    Format.BATCH_REQUEST.writeHeader(
        encodedBatches.stream().anyMatch(BatchBytes::saysWhatItKnows) ? 2 : 1, out);
    out.writeLong(fingerprint);
    out.writeVarint(node);
    encodedBatches.forEach(batch -> out.writeRaw(batch, 0, batch.length));
    return out.toByteArray();
  }

  /** Every batch of a body: at least one, and all of the same node. */
  public List<NodeBatch> read(byte[] body) {
    return read(body, unused -> {});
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
    if (theirs != fingerprint && !isEarlier(theirs)) {
      throw new NotDeclared(
          "these batches were encoded for other declarations or nodes; see GET /v1/schema");
    }
    return batches.readNode(in);
  }

  private boolean isEarlier(long theirs) {
    return LongStream.of(addedNodes).anyMatch(nodes -> earlier.get().contains(theirs ^ nodes));
  }

  /** A sender that has not heard of the newest events numbers the others as we do. */
  private Set<Long> earlierFingerprints() {
    return Stream.of(vocabulary.schema().types(), firstForms())
        .limit(vocabulary.schema().addedFields() == 0 ? 1 : 2)
        .flatMap(
            types ->
                IntStream.rangeClosed(0, types.size())
                    .mapToObj(count -> fingerprintOf(types.subList(0, count))))
        .collect(Collectors.toSet());
  }

  private long fingerprintWith(int types) {
    return withAllNodes(fingerprintOf(firstForms().subList(0, types)));
  }

  private List<EventType> firstForms() {
    return vocabulary.schema().types().stream().map(type -> type.form(0)).toList();
  }

  private long withAllNodes(long ofTypes) {
    return ofTypes ^ addedNodes[addedNodes.length - 1];
  }

  private long fingerprintOf(List<EventType> types) {
    var schema = new Schema(types);
    // The setting for undeclared types changes the meaning of no byte, so it is left out.
    return digest(SchemaJson.toText(new Vocabulary(schema, firstNodes)));
  }

  private static long digest(String text) {
    return new ByteReader(Sha256.of(text)).readLong();
  }
}
