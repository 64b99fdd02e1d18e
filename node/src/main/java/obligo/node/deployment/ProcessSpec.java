package obligo.node.deployment;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.net.URI;
import java.util.List;

/**
 * One process of a deployment.
 *
 * @param host the address that it listens on, and that others reach it at
 * @param data its own folder on its machine
 * @param busy whether it deserves a large heap and the optimising compiler. With that compiler the
 *     engine took 335,000 events a second, against 238,000 (journal/cold-start.md). It is off
 *     because the compiler costs each process 1 to 2.5 s and 16 to 30 MiB just to start
 *     (journal/many-small-jvms.md). Turn it on from 10,000 events a second, as {@code place} does
 *     from its sample
 * @param generation how often its machine has been replaced. Only a certificate of this generation
 *     holds its seats
 */
public record ProcessSpec(
    String name,
    Deployment.Role role,
    String machine,
    String site,
    String host,
    Ports ports,
    String data,
    boolean busy,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int generation) {

  /** Every process keeps all the others', whose names repeat. */
  public ProcessSpec {
    name = name.intern();
    machine = machine.intern();
    site = site.intern();
    host = host.intern();
  }

  /** Each kind of traffic has its own port, so that the kernel can count and filter it. */
  public record Ports(int http, int monitoring, int copy) {
    List<Integer> all() {
      return List.of(http, monitoring, copy);
    }
  }

  public Port httpPort() {
    return new Port("HTTP", host, ports.http());
  }

  public Port monitoringPort() {
    return new Port("monitoring", host, ports.monitoring());
  }

  public Port copyPort() {
    return new Port("copy", host, ports.copy());
  }

  /** Where its HTTP API is, with no path. */
  public URI url(Settings settings) {
    String authority = (host.contains(":") ? "[" + host + "]" : host) + ":" + ports.http();
    return URI.create((settings.clientTls() ? "https://" : "http://") + authority);
  }

  public ProcessSpec on(String newMachine, String newHost) {
    return new ProcessSpec(name, role, newMachine, site, newHost, ports, data, busy, generation);
  }

  ProcessSpec inNextGeneration() {
    return new ProcessSpec(name, role, machine, site, host, ports, data, busy, generation + 1);
  }

  /** Its folder gets a new name, since that machine may still have one of an earlier generation. */
  ProcessSpec movedTo(Machine target, Ports newPorts) {
    int next = generation + 1;
    String folder = data.replaceFirst("(\\." + generation + ")?/*$", "." + next);
    return new ProcessSpec(
        name, role, target.name(), target.site(), target.host(), newPorts, folder, busy, next);
  }

  public ProcessSpec withPorts(Ports newPorts) {
    return new ProcessSpec(name, role, machine, site, host, newPorts, data, busy, generation);
  }

  public ProcessSpec withData(String newData) {
    return new ProcessSpec(name, role, machine, site, host, ports, newData, busy, generation);
  }
}
