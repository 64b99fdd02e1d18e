package obligo.storage.partition;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.Consumer;
import obligo.language.Rulebook;
import obligo.model.EpochOffset;
import obligo.model.VerdictSink;
import obligo.verdicts.Register;

/** What a partition needs of its {@link Register}, whose commands it does not look into. */
public interface Clerk {
  /** As {@link Register#apply}. */
  byte[] apply(byte[] command, VerdictSink sink, Consumer<String> onRejected);

  byte[] save() throws IOException;

  void load(byte[] state) throws IOException;

  /** Tells {@code onRulebook} the register's rulebook after each change of state. */
  static Clerk of(Register register, EpochOffset offset, Consumer<Rulebook> onRulebook) {
    return new Clerk() {
      @Override
      public byte[] apply(byte[] command, VerdictSink sink, Consumer<String> onRejected) {
        byte[] reply = register.apply(command, offset.feeding(sink), onRejected);
        onRulebook.accept(register.rulebook());
        return reply;
      }

      @Override
      public byte[] save() throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        register.save(out);
        return out.toByteArray();
      }

      @Override
      public void load(byte[] state) throws IOException {
        register.load(new ByteArrayInputStream(state));
        onRulebook.accept(register.rulebook());
      }
    };
  }
}
