/**
 * Old open instances, which an owner has in its state store and the log has on disk. Neither keeps
 * them in its pending set, so no lease and no snapshot carries them.
 */
package obligo.verdicts.shelf;
