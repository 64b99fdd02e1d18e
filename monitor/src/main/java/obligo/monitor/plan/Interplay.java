package obligo.monitor.plan;

import java.util.HashSet;
import java.util.Set;
import obligo.language.Place;
import obligo.monitor.logic.Operands;
import obligo.monitor.logic.Term;

/**
 * Finds the claims in which a sighting at one node can suddenly make silence at another matter, as
 * in {@code not fail at a until done at b}. Wishing for the progress mark only then would cost a
 * second round trip. Claims that all sightings push the same way, such as chains, are not among
 * them.
 */
final class Interplay {
  private final Lowering atoms;
  private final Set<Place> places = new HashSet<>();
  private final Set<Boolean> directions = new HashSet<>();

  private Interplay(Lowering atoms) {
    this.atoms = atoms;
  }

  static boolean needsEveryMark(Term.Claim claim, Lowering atoms) {
    if (claim instanceof Term.Count || claim instanceof Term.Nodes) {
      return false;
    }
    Interplay found = new Interplay(atoms);
    found.visit(claim, true);
    boolean severalNodes =
        found.places.size() > 1
            || found.places.stream()
                .anyMatch(
                    place -> place instanceof Place.Named named && named.members().size() > 1);
    return severalNodes && found.directions.size() > 1;
  }

  private void visit(Term term, boolean positive) {
    switch (term) {
      case Term.Truth _ -> {}
      case Term.Count count -> visit(count.probe(), positive);
      case Term.Nodes nodes -> {
        // A state is known to stay as it is only through silence, so it pushes both ways.
        visit(nodes.probe(), positive);
        visit(nodes.probe(), positive != nodes.ofState());
      }
      case Term.Future future -> visit(future.operands(), positive);
      case Term.Since since -> visit(since.operands(), positive);
      case Term.Not(var claim) -> visit(claim, !positive);
      case Term.And(var terms) -> terms.forEach(each -> visit(each, positive));
      case Term.Or(var terms) -> terms.forEach(each -> visit(each, positive));
    }
  }

  private void visit(Operands operands, boolean positive) {
    visit(operands.hold(), positive);
    visit(operands.goal(), positive);
  }

  private void visit(int atom, boolean positive) {
    places.add(atoms.atom(atom).place());
    directions.add(positive);
  }
}
