package gavel.client.trader;

import gavel.wire.Digest;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The slips that a trader means. No part implies another.
 *
 * @param kinds every slip of these kinds
 * @param ids single slips, as a preview showed them
 * @param shown the {@link Plan.Step#latest} of a preview's steps. The request then sends nothing if a line that it would set has changed
 * @param document the one that the request is made of. It then sends nothing if the account has set a later revision
 */
public record Consent(
        Set<Slip.Kind> kinds, Set<String> ids, Optional<Set<Digest>> shown, Optional<DocumentRevision> document) {
    public static final Consent NONE = of();

    public Consent {
        kinds = Set.copyOf(kinds);
        ids = Set.copyOf(ids);
        shown = shown.map(Set::copyOf);
    }

    public Consent(Set<Slip.Kind> kinds, Set<String> ids, Optional<Set<Digest>> shown) {
        this(kinds, ids, shown, Optional.empty());
    }

    public Consent(Set<Slip.Kind> kinds, Set<String> ids) {
        this(kinds, ids, Optional.empty());
    }

    /** @param anyAmount allows amounts outside their lots' ranges */
    public Consent(boolean anyAmount, boolean further) {
        this(
                Stream.of(Slip.Kind.RANGE, Slip.Kind.FURTHER)
                        .filter(kind -> kind == Slip.Kind.RANGE ? anyAmount : further)
                        .collect(Collectors.toSet()),
                Set.of());
    }

    public static Consent of(Slip.Kind... kinds) {
        return new Consent(Set.of(kinds), Set.of());
    }

    /** Covers what the plan showed, and nothing that has come about since. */
    public static Consent to(Plan plan) {
        return new Consent(
                Set.of(),
                plan.slips().stream().map(Slip::id).collect(Collectors.toSet()),
                Optional.of(plan.steps().stream()
                        .flatMap(step -> step.latest().stream())
                        .collect(Collectors.toSet())));
    }

    public Consent forDocument(DocumentRevision its) {
        return new Consent(kinds, ids, shown, Optional.of(its));
    }

    /** Whether the request can be checked only after a read. */
    boolean needsARead() {
        return shown.isPresent() || document.isPresent();
    }

    public boolean covers(Slip slip) {
        return kinds.contains(slip.kind()) || ids.contains(slip.id());
    }
}
