package gavel.client.former;

import gavel.client.former.BidStore.Sealed;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A store's entries, grouped by the bid that they go back to. The store tells it of each change, so that no question
 * costs more in a large store than in a small one. Hold the store's lock.
 */
final class Families {
    private final BidStore store;
    private final Map<Digest, Family> byFirstSlot = new LinkedHashMap<>();
    private final Map<Digest, Family> bySlot = new HashMap<>();
    private final Map<String, List<Sealed>> byLot = new HashMap<>();
    private final Map<String, List<Sealed>> byReference = new HashMap<>();
    private final NavigableMap<String, Sealed> bySlotDigits = new TreeMap<>();
    /** Few callers name a slot, so entries wait here until one does. */
    private final List<Sealed> notBySlotDigits = new ArrayList<>();

    /** Those that have changed, and are left out of {@link #countedCents}. */
    private final SequencedSet<Family> uncounted = new LinkedHashSet<>();

    private long countedCents;

    Families(BidStore store) {
        this.store = store;
        store.entries().forEach(this::add);
    }

    /** The store must hold the entries that this one goes back to, if it ever will. */
    void add(Sealed entry) {
        Family family = byFirstSlot.computeIfAbsent(store.ancestry(entry).getLast(), _ -> new Family(store));
        bySlot.put(entry.slot(), family);
        changing(entry.slot());
        family.add(entry);
        byLot.computeIfAbsent(entry.wish().lot(), _ -> new ArrayList<>()).add(entry);
        if (!entry.wish().reference().isEmpty()) {
            byReference
                    .computeIfAbsent(entry.wish().reference(), _ -> new ArrayList<>())
                    .add(entry);
        }
        notBySlotDigits.add(entry);
    }

    /** Call it before the store learns something of the slot. */
    void changing(Digest slot) {
        Family family = bySlot.get(slot);
        if (family != null) {
            if (uncounted.add(family)) {
                countedCents -= family.heldCents();
            }
            family.forgetStates();
        }
    }

    Collection<Family> all() {
        return byFirstSlot.values();
    }

    Family of(Sealed entry) {
        return Objects.requireNonNull(bySlot.get(entry.slot()));
    }

    boolean stands(Sealed bid) {
        return of(bid).stands(bid);
    }

    boolean isRefused(Sealed bid) {
        return of(bid).state(bid) == OwnBid.State.REFUSED;
    }

    /** In the order sealed or found. */
    List<Sealed> onLot(String lot) {
        return byLot.getOrDefault(lot, List.of());
    }

    /** This folder's bids that no validator is known to have, on the lots where these put another copy's beside them. */
    List<Sealed> unconfirmedBeside(List<Sealed> found) {
        return found.stream()
                .filter(entry -> !entry.isWithdrawal())
                .flatMap(entry -> onLot(entry.wish().lot()).stream()
                        .filter(bid -> stands(bid) && !store.isHeld(bid) && !stoodBefore(of(entry), bid)))
                .distinct()
                .filter(bid ->
                        of(bid).members().stream().allMatch(entry -> !store.isFound(entry) && store.isDoubtful(entry)))
                .toList();
    }

    /** Whether the folder knew that family, and not as withdrawn, when it sealed the bid. */
    private boolean stoodBefore(Family family, Sealed bid) {
        Set<Sealed> known = onLot(bid.wish().lot()).stream()
                .takeWhile(entry -> !of(entry).equals(of(bid)))
                .collect(Collectors.toSet());
        return family.members().reversed().stream()
                .filter(known::contains)
                .findFirst()
                .filter(last -> !last.isWithdrawal())
                .isPresent();
    }

    /** The one family that {@code which} names. */
    Family find(String which) {
        BidName name = BidName.of(which);
        return only(name, named(name));
    }

    /** Withdrawn bids count too, or else a repeat would take out the next bid. */
    List<Family> named(BidName name) {
        Stream<Sealed> candidates;
        if (!name.which().isEmpty()) {
            candidates = Stream.concat(
                    Stream.concat(onLot(name.which()).stream(), withReference(name.which()).stream()),
                    bySlot(name.which()));
        } else if (name.reference().isEmpty()
                || onLot(name.lot()).size() < withReference(name.reference()).size()) {
            candidates = onLot(name.lot()).stream();
        } else {
            candidates = withReference(name.reference()).stream();
        }
        return candidates
                .filter(entry -> fits(name.lot(), entry.wish().lot())
                        && fits(name.reference(), entry.wish().reference())
                        && of(entry).goesBy(entry))
                .map(this::of)
                .distinct()
                .toList();
    }

    static Family only(BidName name, List<Family> named) {
        if (named.size() != 1) {
            throw new IllegalArgumentException(
                    named.isEmpty()
                            ? "no bid has " + name.describe()
                            : "%d bids answer to %s: name one by its slot or a reference of its own"
                                    .formatted(named.size(), name.describe()));
        }
        return named.getFirst();
    }

    Stream<Sealed> bySlot(String start) {
        if (!BidName.SLOT_START.matcher(start).matches()) {
            return Stream.empty();
        }
        notBySlotDigits.forEach(entry -> bySlotDigits.put(entry.slot().toString(), entry));
        notBySlotDigits.clear();
        return List.copyOf(
                bySlotDigits.subMap(start, start + Character.MAX_VALUE).values())
                .stream();
    }

    /** The most that the standing bids may hold. */
    long heldCents() {
        while (!uncounted.isEmpty()) {
            countedCents += uncounted.removeFirst().heldCents();
        }
        return countedCents;
    }

    private List<Sealed> withReference(String reference) {
        return byReference.getOrDefault(reference, List.of());
    }

    private static boolean fits(String asked, String actual) {
        return asked.isEmpty() || asked.equals(actual);
    }
}
