package obligo.storage.journal;

import java.nio.file.Path;
import java.util.*;
import obligo.formats.*;
import obligo.language.*;
import obligo.node.baseline.*;
import obligo.storage.copies.*;
import obligo.storage.disk.Pieces;
import obligo.storage.trial.CopyCodec;

/** Packs and unpacks every STEP-th node of a folder with each codec: STEP MODES FOLDER... */
public final class CompareCodecs {
  public static void main(String[] args) throws Exception {
    for (String path : Arrays.asList(args).subList(2, args.length)) {
      var folder = WorkloadFolder.load(Path.of(path));
      var rules = folder.ruleSet();
      var codec = BatchBytes.stored(rules.schema());
      List<List<byte[]>> nodes = new ArrayList<>();
      long events = 0, lean = 0, raw = 0, entries = 0;
      int number = 0;
      for (Path file : new TreeMap<>(TraceFolder.files(folder)).values()) {
        if (number++ % Integer.parseInt(args[0]) != 0) continue;
        List<byte[]> log = new ArrayList<>();
        var collector = new Collector(rules);
        var json = new BatchJson(new Vocabulary(rules.schema(), rules.topology(), true));
        try (var batches = json.open(java.nio.file.Files.newInputStream(file))) {
          for (var next = batches.next(); next.isPresent() && log.size() < 100; next = batches.next()) {
            var batch = next.get().batch();
            events += batch.events().size();
            batch.events().forEach(event -> collector.add(event, (_, _) -> {}));
            lean += collector.send(0, batch.epoch()).leanCentralBytes();
            for (var piece : Pieces.cut(JournalCommand.batches(0, List.of(batch), codec))) {
              log.add(piece.toByteArray());
              raw += piece.size();
              entries++;
            }
          }
        }
        nodes.add(log);
      }
      double n = events;
      System.out.printf("%s: %d events, %.0f an entry, raw %.1f, lean %.1f%n", path, events, n / entries, raw / n, lean / n);
      for (String mode : args[1].split(",")) {
        long bytes = 0, pack = Long.MAX_VALUE, unpack = Long.MAX_VALUE, heap = 0;
        for (int round = 0; round < 3; round++) {
          long packNs = 0, unpackNs = 0;
          bytes = 0;
          List<Object> ends = new ArrayList<>();
          long before = round == 2 ? used() : 0;
          for (var log : nodes) {
            boolean isBytes = mode.equals("bytes") || mode.equals("alone");
            var packer = new Packer(CommandOutline.layout(rules.schema()));
            var unpacker = new Unpacker();
            var writer = isBytes ? null : CopyCodec.of(mode, rules.schema());
            var reader = isBytes ? null : CopyCodec.of(mode, rules.schema());
            int index = 0;
            for (byte[] entry : log) {
              packer = mode.equals("alone") ? new Packer(CommandOutline.layout(rules.schema())) : packer;
              long start = System.nanoTime();
              byte[] packed = isBytes ? packer.pack(entry) : writer.pack(entry);
              long middle = System.nanoTime();
              byte[] back = isBytes ? unpacker.unpack(index++, packed) : reader.unpack(packed);
              unpackNs += System.nanoTime() - middle;
              packNs += middle - start;
              bytes += packed.length;
              if (!Arrays.equals(entry, back)) throw new AssertionError(mode);
            }
            ends.add(Arrays.asList(packer, unpacker, writer, reader));
          }
          heap = round == 2 ? (used() - before) / ends.size() : 0;
          java.lang.ref.Reference.reachabilityFence(ends);
          pack = Math.min(pack, packNs);
          unpack = Math.min(unpack, unpackNs);
        }
        System.out.printf("  %-12s %5.2f B (twice: %.2f of lean) pack %4.0f ns unpack %4.0f ns heap %d KiB%n", mode, bytes / n, 2.0 * bytes / lean, pack / n, unpack / n, heap >> 10);
      }
    }
  }

  private static long used() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
