package obligo.node.link;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.formats.UnreadableData;
import obligo.model.BadInput;
import obligo.node.link.Frames.Frame;

/**
 * The first frame that each end of a connection sends. It settles the versions of all that follows,
 * so no later frame carries one.
 *
 * <pre>
 * tag = the version of the link format      body = length digest manifest
 * </pre>
 */
final class Greeting {
  private static final Format.Scope[] SHARED = {
    Format.Scope.STORED, Format.Scope.BETWEEN_PROCESSES
  };

  private Greeting() {}

  static Frame of(byte[] clusterDigest) {
    ByteWriter body = new ByteWriter();
    body.writeBytes(clusterDigest);
    byte[] manifest = Format.manifest(SHARED).getBytes(ISO_8859_1);
    body.writeRaw(manifest, 0, manifest.length);
    return new Frame(Format.LINK.version(), body.toByteArray());
  }

  /** Throws {@link BadInput} unless the peer has this build's formats and this cluster's digest. */
  static void check(String peer, Frame greeting, byte[] clusterDigest) {
    byte[] digest;
    try {
      Format.LINK.require(greeting.tag());
      ByteReader in = new ByteReader(greeting.body());
      digest = in.readBytes();
      Format.requireManifest(new String(in.readRaw(in.remaining()), ISO_8859_1), SHARED);
    } catch (UnreadableData e) {
      throw new UnreadableData("what " + peer + " sends", e);
    }
    if (!Arrays.equals(digest, clusterDigest)) {
      throw new BadInput(peer + " was started with other rules, nodes or seats than this process");
    }
  }
}
