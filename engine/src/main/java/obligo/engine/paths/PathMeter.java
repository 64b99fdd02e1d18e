package obligo.engine.paths;

/**
 * Hears which paths a monitor's work takes. Several threads may call it at once. It is not told of
 * relays or the disk, which a monitor's host sees for itself.
 */
@FunctionalInterface
public interface PathMeter {
  PathMeter NONE = _ -> {};

  void took(WorkPath path);
}
