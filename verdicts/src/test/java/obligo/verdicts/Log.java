package obligo.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import obligo.formats.ByteWriter;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.model.Evidence;
import obligo.model.Verdict;
import org.jspecify.annotations.Nullable;

/** A register that fails the test if it gives an instance a second verdict. */
final class Log {
  record Instance(int rule, int node, long epoch, int index) {}

  record Outcome(Verdict verdict, @Nullable Evidence evidence) {}

  final Map<Instance, Outcome> verdicts = new HashMap<>();
  final List<String> rejected = new ArrayList<>();
  Consumer<byte[]> onCommand = _ -> {};
  private final Rulebook rulebook;
  private Register register;

  Log(Rulebook rulebook) {
    this.rulebook = rulebook;
    register = new Register(Samples.LAYOUT, 0, rulebook);
  }

  Rulebook rulebook() {
    return register.rulebook();
  }

  byte[] apply(byte[] command) {
    onCommand.accept(command);
    return register.apply(
        command,
        (rule, node, epoch, index, verdict, evidence) -> {
          var instance = new Instance(rule, node, epoch, index);
          if (verdicts.put(instance, new Outcome(verdict, evidence)) != null) {
            throw new AssertionError("A second verdict for " + instance);
          }
        },
        rejected::add);
  }

  byte[] snapshot() {
    try {
      var out = new ByteArrayOutputStream();
      register.save(out);
      return out.toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void restartFromSnapshot() {
    byte[] snapshot = snapshot();
    register = new Register(Samples.LAYOUT, 0, rulebook);
    try {
      register.load(new ByteArrayInputStream(snapshot));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    assertThat(snapshot()).isEqualTo(snapshot);
  }

  /** Lets a reporter talk to a new registrar, with no faults, until it has nothing more to say. */
  Reporter serve(int owner, Reporter reporter) {
    return serve(owner, reporter, command -> command);
  }

  Reporter serve(int owner, Reporter reporter, UnaryOperator<byte[]> tamper) {
    List<byte[]> replies = new ArrayList<>();
    var listener =
        new Registrar.Listener() {
          @Override
          public void send(int to, int seat, byte[] message, boolean urgent) {
            assertThat(message.length).isLessThan(1 << 20);
            replies.add(message);
          }

          @Override
          public void sendToHub(int hub, byte[] message) {}

          @Override
          public void leased(int holder, int seat, int incarnation) {}
        };
    Partition partition = (command, onReply) -> onReply.accept(apply(tamper.apply(command)));
    var registrar = new Registrar(Samples.LAYOUT, 0, 100, partition, listener);
    reporter.resendNow();
    do {
      reporter.drain(0, message -> registrar.receive(owner, 0, message, 0));
      registrar.step(Long.MAX_VALUE);
      replies.forEach(reply -> reporter.receive(reply, 0));
      replies.clear();
    } while (reporter.retryAtMs() == 0);
    return reporter;
  }

  /** Adds a version, of which no owner hears. */
  void amend(long start, RuleSet next) {
    amend(start, Samples.change(register.rulebook(), next));
  }

  void amend(long start, byte[] amendment) {
    int version = register.rulebook().version();
    var enacted = new Message.Version(version + 1, start, start, amendment);
    apply(new Message.Prepare(version, version, 0));
    apply(new Message.Enact(version, enacted));
    assertThat(register.rulebook().version()).isEqualTo(version + 1);
  }

  void apply(Message.Motion motion) {
    var command = new ByteWriter();
    new Message.Envelope(Samples.HUB, 0, motion).write(command);
    apply(command.toByteArray());
  }

  Reporter lease(int owner, long term, long nonce) {
    return serve(owner, new Reporter(Samples.LAYOUT, owner, term, nonce, rulebook));
  }
}
