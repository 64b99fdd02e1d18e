package obligo.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import obligo.formats.BatchRequest;
import obligo.formats.NodeBatch;
import obligo.formats.NotDeclared;
import obligo.formats.SchemaJson;
import obligo.formats.Vocabulary;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.FieldType;
import obligo.model.Position;
import obligo.model.Schema;

/** The node {@code r0} as its leader serves it, in memory. */
final class StubJournal implements HttpHandler {
  static final Vocabulary VOCABULARY =
      SchemaJson.fromText(
          """
          {"nodes": ["s0", "r0"], "allows_undeclared": false,
           "events": [{"name": "paid", "fields": [{"name": "amount", "type": "int"}]}]}
          """);

  private List<Batch> saved = List.of();
  private final List<Integer> requestSizes = new ArrayList<>();
  private Vocabulary vocabulary = VOCABULARY;
  private int mostBatches = Integer.MAX_VALUE;
  private int mostEvents = Integer.MAX_VALUE;
  private int mostEventsARequest = Integer.MAX_VALUE;
  private boolean wasTooLarge;
  private boolean wasEpochFull;
  private int refusalOfDeclarations = 400;

  static Event paid(long amount) {
    return new Event(0, new long[] {amount}, Event.NO_TEXTS);
  }

  synchronized List<Batch> saved() {
    return saved;
  }

  /** How many batches each request held. */
  synchronized List<Integer> requestSizes() {
    return List.copyOf(requestSizes);
  }

  /** Gives a payment so many texts, in place of its amount. */
  synchronized Vocabulary takeTexts(int count) {
    var fields = new LinkedHashMap<String, FieldType>();
    IntStream.range(0, count).forEach(i -> fields.put("text" + i, FieldType.TEXT));
    var schema = new Schema(List.of(EventType.of(0, "paid", fields)));
    vocabulary = new Vocabulary(schema, VOCABULARY.topology());
    return vocabulary;
  }

  /** A request with more batches gets a 413. */
  synchronized void takeAtMost(int batches) {
    mostBatches = batches;
  }

  /** So does one with more events. */
  synchronized void takeEventsARequest(int events) {
    mostEventsARequest = events;
  }

  /** So does one that would give an epoch more events. */
  synchronized void takeEventsAnEpoch(int events) {
    mostEvents = events;
  }

  synchronized void loseDisk() {
    saved = List.of();
  }

  /** Goes back to a copy that was made when it had so many batches. */
  synchronized void restore(int batches) {
    saved = saved.subList(0, batches);
  }

  /** Declares these events after the first, in place of any that it had there. */
  synchronized void declare(String... names) {
    List<EventType> types = new ArrayList<>(VOCABULARY.schema().types());
    for (String name : names) {
      types.add(EventType.of(types.size(), name, new LinkedHashMap<>()));
    }
    vocabulary = new Vocabulary(new Schema(types), VOCABULARY.topology());
  }

  /** It then knows only the first events, and cannot ask about others. */
  synchronized void restartWithoutTheLog() {
    declare();
    refusalOfDeclarations = 503;
  }

  @Override
  public synchronized void handle(HttpExchange exchange) throws IOException {
    switch (exchange.getRequestURI().getPath()) {
      case "/v1/schema" -> StubProcess.answer(exchange, 200, SchemaJson.toText(vocabulary));
      case "/v1/nodes/r0/position" -> answer(exchange, 200);
      default -> {
        try {
          if (save(exchange)) {
            answer(exchange, 200);
          } else if (wasTooLarge) {
            StubProcess.answer(exchange, 413, "{\"detail\": \"send less at a time\"}");
          } else if (wasEpochFull) {
            answer(exchange, 413, "\"limit\": \"max_epoch_events\", ");
          } else {
            answer(exchange, 409);
          }
        } catch (NotDeclared _) {
          StubProcess.answer(
              exchange, refusalOfDeclarations, "{\"detail\": \"other declarations\"}");
        }
      }
    }
  }

  /** Saves all of a request's batches or none. */
  synchronized boolean save(HttpExchange exchange) throws IOException {
    var request = new BatchRequest(vocabulary).read(exchange.getRequestBody().readAllBytes());
    requestSizes.add(request.size());
    wasEpochFull =
        request.stream()
            .map(NodeBatch::batch)
            .anyMatch(batch -> batch.offset() + batch.events().size() > mostEvents);
    wasTooLarge =
        request.size() > mostBatches
            || request.stream().mapToInt(it -> it.batch().events().size()).sum()
                > mostEventsARequest;
    if (wasTooLarge || wasEpochFull) {
      return false;
    }
    List<Batch> after = new ArrayList<>(saved);
    for (NodeBatch named : request) {
      Batch batch = named.batch();
      if (named.node() == 1
          && position(after).equals(new Position(batch.epoch(), batch.offset()))) {
        // A mark with no events is sent again if the next batch goes in another request.
        if (saved.isEmpty() || after.size() > saved.size() || !saved.getLast().equals(batch)) {
          after.add(batch);
        }
      } else if (!after.contains(batch)) {
        return false;
      }
    }
    saved = List.copyOf(after);
    return true;
  }

  private void answer(HttpExchange exchange, int status) throws IOException {
    answer(exchange, status, "");
  }

  private void answer(HttpExchange exchange, int status, String fields) throws IOException {
    Position at = position(saved);
    StubProcess.answer(
        exchange,
        status,
        "{%s\"detail\": \"out of order\", \"epoch\": %d, \"offset\": %d}"
            .formatted(fields, at.epoch(), at.offset()));
  }

  private static Position position(List<Batch> batches) {
    return batches.isEmpty() ? Position.START : batches.getLast().next();
  }
}
