package obligo.storage.trial;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.nio.ByteBuffer;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.model.Batch;
import obligo.model.Schema;
import obligo.storage.journal.Frontier;

/** One end of a stream of a journal's entries. Both ends must see the same entries in order. */
public interface CopyCodec {
  byte[] pack(byte[] entry);

  byte[] unpack(byte[] packed);

  /** The modes are model, zstd:LEVEL for each entry alone, and stream:LEVEL:WINDOW_BITS. */
  static CopyCodec of(String mode, Schema schema) {
    String[] parts = mode.split(":");
    return mode.equals("model")
        ? new Modelled(schema)
        : new Zstd(Integer.parseInt(parts[1]), parts.length > 2 ? Integer.parseInt(parts[2]) : 0);
  }

  /** The trial never frees its native memory. */
  final class Zstd implements CopyCodec {
    private final int level;
    private final int windowBits;
    private ZstdCompressCtx packer;
    private ZstdDecompressCtx unpacker;
    private ByteBuffer from = ByteBuffer.allocateDirect(0);
    private ByteBuffer to = from;

    Zstd(int level, int windowBits) {
      this.level = level;
      this.windowBits = windowBits;
    }

    private void load(byte[] bytes, int skipped, int room) {
      if (from.capacity() < room) {
        from = ByteBuffer.allocateDirect(2 * room);
        to = ByteBuffer.allocateDirect(2 * room);
      }
      from.clear().put(bytes, skipped, bytes.length - skipped).flip();
      to.clear();
    }

    @Override
    public byte[] pack(byte[] entry) {
      if (packer == null) {
        packer = new ZstdCompressCtx().setLevel(level);
        if (windowBits > 0) {
          packer.setWindowLog(windowBits).setHashLog(windowBits - 3);
          packer.setChainLog(Math.min(16, windowBits - 3));
        }
      }
      load(entry, 0, entry.length + entry.length / 64 + 256);
      var end = windowBits > 0 ? EndDirective.FLUSH : EndDirective.END;
      while (!packer.compressDirectByteBufferStream(to, from, end)) {}
      var out = new ByteWriter(to.position() + 4);
      out.writeVarint(entry.length);
      byte[] packed = new byte[to.position()];
      to.flip().get(packed);
      out.writeRaw(packed, 0, packed.length);
      return out.toByteArray();
    }

    @Override
    public byte[] unpack(byte[] packed) {
      unpacker = unpacker == null ? new ZstdDecompressCtx() : unpacker;
      var in = new ByteReader(packed);
      byte[] entry = new byte[in.readBelow(1 << 21)];
      load(packed, in.position(), Math.max(entry.length, packed.length) + 256);
      while (from.hasRemaining()) {
        unpacker.decompressDirectByteBufferStream(to, from);
      }
      to.flip().get(entry);
      return entry;
    }
  }

  /** Models an entry that is one whole command of batches, and leaves any other as it is. */
  final class Modelled implements CopyCodec {
    private final EventModel model;
    private final BatchBytes plain;

    Modelled(Schema schema) {
      model = new EventModel(schema);
      plain = BatchBytes.stored(schema);
    }

    /** The form is: bytes as they are, and then any number of times events and more such bytes. */
    @Override
    public byte[] pack(byte[] entry) {
      var out = new ByteWriter(entry.length + 16);
      var in = new ByteReader(entry);
      int done = 0;
      boolean hasBatches = skipToBatches(in);
      while (hasBatches && in.hasMore()) {
        var head = new ByteReader(entry);
        head.skip(in.position());
        Batch batch = plain.read(in);
        if (!batch.events().isEmpty()
            && batch.marks().equals(Batch.Marks.NONE)
            && batch.events().stream().allMatch(model::takes)) {
          for (int i = 0; i < 5; i++) {
            head.readVarint();
          }
          out.writeVarint(head.position() - done);
          out.writeRaw(entry, done, head.position() - done);
          model.write(batch.events(), out);
          done = in.position();
        }
      }
      out.writeVarint(entry.length - done);
      out.writeRaw(entry, done, entry.length - done);
      return out.toByteArray();
    }

    private static boolean skipToBatches(ByteReader in) {
      Format.RAFT_LOG.readHeader(in);
      if (in.readByte() != 3 || !in.hasMore()) {
        return false;
      }
      Format.JOURNAL.readHeader(in);
      in.readVarint();
      if (in.readVarint() != 0) {
        return false;
      }
      in.readVarint();
      Frontier.read(in);
      return true;
    }

    @Override
    public byte[] unpack(byte[] packed) {
      var in = new ByteReader(packed);
      var out = new ByteWriter(4 * packed.length);
      while (true) {
        byte[] same = in.readBytes();
        out.writeRaw(same, 0, same.length);
        if (!in.hasMore()) {
          return out.toByteArray();
        }
        model.read(in).forEach(event -> plain.writeEvent(event, out));
      }
    }
  }
}
