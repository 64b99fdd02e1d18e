package obligo.engine;

import obligo.engine.catchup.CatchUpLimits;
import obligo.engine.paths.PathMeter;
import obligo.engine.rules.PlanCache;
import obligo.engine.session.SessionMeter;
import obligo.language.Rulebook;
import obligo.model.Layout;
import obligo.transport.Address;
import obligo.verdicts.VerdictProducer;

/**
 * What a monitor is told when its replica takes the lead.
 *
 * @param term the replica's term of leadership, so that a deposed leader cannot take the lease back
 * @param nonce a fresh random number
 * @param rulebook the versions known so far; the log tells it of later ones
 * @param checkpointEpochs how many epochs pass between checkpoints
 * @param fingerprintBits the setting of {@link obligo.protocol.Fingerprints}
 * @param logsMetTriggers since a sink must know each event again after a restore
 */
public record MonitorContext(
    Layout layout,
    Address self,
    long term,
    long nonce,
    Rulebook rulebook,
    PlanCache planCache,
    Throttle throttle,
    int epochMs,
    long checkpointEpochs,
    int fingerprintBits,
    CatchUpLimits limits,
    SessionMeter meter,
    PathMeter paths,
    boolean logsMetTriggers) {

  VerdictProducer newProducer() {
    return new VerdictProducer(layout, self.participant(), term, nonce, rulebook);
  }
}
