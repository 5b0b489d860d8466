package io.gemlog.controller.placement;

import io.gemlog.protocol.cluster.ArbiterId;
import io.gemlog.protocol.cluster.ServerLocation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Chooses the arbiters, so that the loss of one zone or host leaves a majority of them. */
public final class ArbiterPlacement {
  private static final int MIN_COUNT = 3;
  private static final int MAX_COUNT = 5;

  /**
   * A server whose identity as an arbiter is known.
   *
   * @param current whether it is an arbiter now
   */
  public record Candidate(
      ArbiterId id, ServerLocation location, boolean available, boolean current) {}

  private ArbiterPlacement() {}

  /** Returns five available candidates, or else the three best, or none if there are fewer. */
  public static List<ArbiterId> selectArbiters(List<Candidate> candidates) {
    if (candidates.size() < MIN_COUNT) {
      return List.of();
    }
    List<Candidate> selected = new ArrayList<>();
    Comparator<Candidate> preference =
        Comparator.<Candidate, Boolean>comparing(selected::contains)
            .thenComparing(candidate -> !candidate.available())
            .thenComparingLong(
                candidate -> countInDomain(selected, candidate, ServerLocation::zone))
            .thenComparingLong(
                candidate -> countInDomain(selected, candidate, ServerLocation::host))
            .thenComparing(candidate -> !candidate.current());
    while (selected.size() < Math.min(MAX_COUNT, candidates.size())) {
      selected.add(Collections.min(candidates, preference));
    }
    List<Candidate> fewest = selected.subList(0, MIN_COUNT);
    boolean usesAll =
        selected.size() == MAX_COUNT
            && selected.getLast().available()
            && Stream.<Function<ServerLocation, String>>of(
                    ServerLocation::zone, ServerLocation::host)
                .allMatch(domain -> isSpread(selected, domain) || !isSpread(fewest, domain));
    return (usesAll ? selected : fewest).stream().map(Candidate::id).toList();
  }

  /** Returns whether no failure domain has a majority of {@code arbiters}. */
  private static boolean isSpread(
      List<Candidate> arbiters, Function<ServerLocation, String> domain) {
    return arbiters.stream()
        .allMatch(arbiter -> 2 * countInDomain(arbiters, arbiter, domain) < arbiters.size());
  }

  private static long countInDomain(
      List<Candidate> arbiters, Candidate member, Function<ServerLocation, String> domain) {
    return arbiters.stream()
        .map(Candidate::location)
        .map(domain)
        .filter(domain.apply(member.location())::equals)
        .count();
  }
}
