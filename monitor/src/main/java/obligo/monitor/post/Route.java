package obligo.monitor.post;

/** Which way a peer's parcels are to go. */
enum Route {
  /** Straight there if the flow is heavy, and through hubs if it is thin. */
  USUAL,

  /** Through one hub that is thought to be alive, which delivers it itself. */
  DETOUR,

  /** Straight there, however thin. The last resort, as it may open a connection for one parcel. */
  DIRECT;

  /** What to try after this many acknowledgements in a row have failed to come. */
  static Route afterTimeouts(int timeouts) {
    if (timeouts % 8 == 0) {
      return DIRECT;
    }
    return timeouts % 2 == 1 ? DETOUR : USUAL;
  }
}
