/** Decides whether a node takes its ledger's batches. It only reads what its monitor reports. */
package obligo.engine.gate;
