/**
 * The live path of a node's owner. It keeps the instances of new epochs as rows of arrays, and
 * decides most of them from forecasts that were worked out for earlier instances. It never reads
 * the journal and saves nothing. What it should not keep, it hands to catch-up.
 */
package obligo.engine.live;
