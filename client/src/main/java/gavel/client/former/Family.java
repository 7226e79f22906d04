package gavel.client.former;

import gavel.client.former.BidStore.Sealed;
import gavel.client.former.OwnBid.State;
import gavel.protocol.Money;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Change;
import gavel.protocol.lane.Receipt;
import gavel.protocol.tally.Status;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bid with its replacements and withdrawals, as they stand before the result. Hold the store's lock.
 *
 * <p>A change overrides the entry that it names, and changes to that entry with a lower revision. This release names one
 * entry in all of a bid's changes. Older folders hold a chain, in which each change has revision 0 and names the one before.
 */
final class Family {
    /** @param overridden those that a change overrides, or will if it arrives */
    private record Judged(Map<Digest, State> states, Set<Digest> overridden) {}

    private final BidStore store;
    /** Once judged, in the order of precedence: of those in the cut, the last stands. */
    private final List<Sealed> members = new ArrayList<>(2);

    private @Nullable Judged judged;

    Family(BidStore store) {
        this.store = store;
    }

    void add(Sealed entry) {
        members.add(entry);
        forgetStates();
    }

    void forgetStates() {
        judged = null;
    }

    /** In the order of precedence. Do not change it. */
    List<Sealed> members() {
        var _ = judged();
        return members;
    }

    /** Goes backwards, so that each entry meets what the later ones do to it. */
    private Judged judged() {
        if (judged != null) {
            return judged;
        }
        members.sort(this::precedence);
        Judged now = new Judged(new HashMap<>(), new HashSet<>());
        judged = now;
        Sealed stray = stray().orElse(null);
        Map<Digest, State> named = new HashMap<>();
        State revised = null;
        // Of the later entries that were not refused.
        boolean nextWithdraws = false;
        boolean bidFollows = false;
        boolean endsWithdrawn = false;
        for (Sealed entry : members.reversed()) {
            State imposed = surer(named.get(entry.slot()), entry.equals(stray) ? null : revised);
            if (imposed != null) {
                now.overridden().add(entry.slot());
            }
            State own = ownState(entry);
            boolean staysRefused = own == State.REFUSED
                    && (entry.isWithdrawal() || !endsWithdrawn)
                    && (entry.original().isPresent() || !nextWithdraws);
            now.states().put(entry.slot(), imposed == null || staysRefused ? own : imposed);
            if (own != State.REFUSED && !(own == State.UNCONFIRMED && isIdle(entry))) {
                nextWithdraws = entry.isWithdrawal();
                bidFollows |= !entry.isWithdrawal() && !(own == State.UNCONFIRMED && imposed == State.WITHDRAWN);
                endsWithdrawn |= !bidFollows;
                State effect = own == State.UNCONFIRMED ? own : bidFollows ? State.REPLACED : State.WITHDRAWN;
                if (entry.revision() > 0) {
                    revised = surer(effect, revised);
                } else {
                    entry.original().ifPresent(slot -> named.merge(slot, effect, (old, next) -> surer(next, old)));
                }
            }
        }
        members.stream()
                .filter(entry -> store.isAffirmation(entry) && ownState(entry) != State.REFUSED)
                .filter(entry -> ownState(entry) != State.UNCONFIRMED || !isIdle(entry))
                .forEach(entry -> now.states().put(store.affirmed(entry).slot(), state(entry)));
        return now;
    }

    /** Whether it affirms a bid that nothing known had changed, and which therefore stands with or without it. */
    private boolean isIdle(Sealed entry) {
        Sealed bid = store.affirmed(entry);
        return !bid.equals(entry)
                && members.stream()
                        .dropWhile(other -> !other.equals(bid))
                        .takeWhile(other -> !other.equals(entry))
                        .allMatch(other -> store.affirmed(other).equals(bid));
    }

    private int precedence(Sealed a, Sealed b) {
        if (a.revision() != b.revision()
                && (a.revision() == 0 || b.revision() == 0 || a.original().equals(b.original()))) {
            return Long.compare(a.revision(), b.revision());
        }
        return Comparator.<Sealed>comparingInt(entry -> store.ancestry(entry).size())
                .thenComparingLong(Sealed::revision)
                .thenComparing(
                        entry -> store.receipt(entry)
                                .filter(_ -> entry.revision() > 0)
                                .map(Receipt::rank)
                                .orElse(null),
                        Comparator.nullsLast(Comparator.reverseOrder()))
                .compare(a, b);
    }

    /** The effect of the nearer of two changes, unless only the farther has a receipt. */
    private static @Nullable State surer(@Nullable State nearer, @Nullable State farther) {
        return nearer == null || (nearer == State.UNCONFIRMED && farther != null) ? farther : nearer;
    }

    private State ownState(Sealed entry) {
        if (store.receipt(entry).isPresent()) {
            return store.isUnchecked(entry) ? State.UNCONFIRMED : State.ACKNOWLEDGED;
        }
        return store.refusal(entry).isPresent() ? State.REFUSED : State.UNCONFIRMED;
    }

    State state(Sealed entry) {
        return Objects.requireNonNull(judged().states().get(entry.slot()));
    }

    /** Whether the bid is, or may yet be, in the running. */
    boolean stands(Sealed bid) {
        return !bid.isWithdrawal()
                && !store.isAffirmation(bid)
                && (state(bid) == State.ACKNOWLEDGED || state(bid) == State.UNCONFIRMED);
    }

    boolean isOverridden(Sealed entry) {
        return judged().overridden().contains(entry.slot());
    }

    /** Whether every entry was refused. A validator that lied may still hold one, and deliver it. */
    boolean isRefused() {
        return last(entry -> state(entry) != State.REFUSED).isEmpty();
    }

    /** Whether the entry's reference and slot name this family. Those of a refused bid that another took over from do not. */
    boolean goesBy(Sealed entry) {
        return store.isFound(entry)
                || last(store::isOwnBid)
                        .map(bid -> bid.wish().reference().equals(entry.wish().reference()))
                        .orElse(true);
    }

    /** The trader's latest instruction, whatever came of it. */
    Sealed last() {
        return members().getLast();
    }

    /** Whether the change stands once it has a receipt, whatever another copy of the folder has sealed. */
    boolean prevails(Sealed change) {
        return overridesAll(change) && unseenDeposit(change).isEmpty();
    }

    boolean overridesAll(Sealed change) {
        return rivals(change).isEmpty() && stray().isEmpty() && !doubles(change);
    }

    /**
     * The smaller deposit that another copy had left the bid with, if this unconfirmed change was sealed without knowing. No
     * check of the funds has allowed for that rise, so it may be unfunded though it has a receipt.
     */
    Optional<Money> unseenDeposit(Sealed change) {
        if (store.foundCount() == 0 || !store.isUnchecked(change)) {
            return Optional.empty();
        }
        return members().reversed().stream()
                .dropWhile(entry -> !entry.equals(change))
                .filter(entry ->
                        store.isFound(entry) || (store.receipt(entry).isPresent() && !store.isUnchecked(entry)))
                .findFirst()
                .filter(before -> before.deposit().compareTo(change.deposit()) < 0
                        && isGivenBefore(before, store.given(change).orElseThrow())
                        && foundSince(change).contains(before))
                .map(Sealed::deposit);
    }

    private boolean isGivenBefore(Sealed other, Moment moment) {
        return moment.isAfterDateOf(other)
                || store.receipt(other)
                        .filter(receipt -> receipt.rank().stampNs() <= moment.clusterNs())
                        .isPresent();
    }

    /** Another copy's entries that override this one, and any that has the same revision, since only one of those counts. */
    List<Sealed> rivals(Sealed entry) {
        if (store.foundCount() == 0) {
            return List.of();
        }
        List<Sealed> rivals = new ArrayList<>();
        boolean later = false;
        for (Sealed other : members()) {
            if (other.equals(entry)) {
                later = true;
            } else if (((later && store.isFound(other)) || isTie(entry, other))
                    && !(isLastPossible(entry) && other.isWithdrawal())) {
                rivals.add(other);
            }
        }
        return rivals;
    }

    /** Whether it is a withdrawal that nothing can override. */
    static boolean isLastPossible(Sealed entry) {
        return entry.isWithdrawal() && entry.revision() == Change.MAX_REVISION;
    }

    /** Another copy's changes that this folder did not know of when it sealed the entry, in the order of precedence. */
    List<Sealed> foundSince(Sealed entry) {
        if (store.foundCount() == 0) {
            return List.of();
        }
        Set<Sealed> since = store.families().onLot(entry.wish().lot()).stream()
                .dropWhile(other -> !other.equals(entry))
                .collect(Collectors.toSet());
        return foundChanges().stream().filter(since::contains).toList();
    }

    /** In the order of precedence. */
    List<Sealed> foundChanges() {
        return members().stream()
                .filter(entry -> store.isFound(entry) && entry.original().isPresent())
                .toList();
    }

    /** Whether it is a replacement that was sealed without knowing that another copy's last word is a withdrawal. */
    private boolean revives(Sealed change) {
        List<Sealed> unseen = foundSince(change);
        return store.isOwnBid(change) && !unseen.isEmpty() && unseen.getLast().isWithdrawal();
    }

    /** The same if it is unconfirmed, and would bring the bid back beside another. */
    boolean doubles(Sealed change) {
        return store.isUnchecked(change) && revives(change) && hasNeighbour();
    }

    /** Whether another of the account's bids on the lot stands. */
    boolean hasNeighbour() {
        Families families = store.families();
        return families.onLot(last().wish().lot()).stream()
                .anyMatch(other -> !families.of(other).equals(this) && families.stands(other));
    }

    /** This folder's latest instruction, if it must not count, and yet could undo another copy's withdrawal. */
    Optional<Sealed> unwanted() {
        return last(entry -> !store.isFound(entry))
                .filter(change ->
                        (doubles(change) || (store.isGivenUp(change) && revives(change))) && !isOutranked(change));
    }

    private static boolean isTie(Sealed a, Sealed b) {
        return a.revision() > 0 && a.revision() == b.revision() && a.original().equals(b.original());
    }

    /** The other bids and withdrawals that any copy has put in this slot's place. */
    Stream<Sealed> changesAfter(Digest slot) {
        List<Sealed> since = members().stream()
                .dropWhile(entry -> !entry.slot().equals(slot))
                .map(store::affirmed)
                .toList();
        return since.stream().filter(entry -> !entry.equals(since.getFirst()));
    }

    /** Whether this folder has sealed a later instruction. */
    boolean isFollowedHere(Sealed entry) {
        return last(other -> other.equals(entry) || !store.isFound(other))
                .filter(other -> !other.equals(entry))
                .isPresent();
    }

    /** This folder's latest instruction, if it is a change that may yet have to be sealed again. */
    Optional<Sealed> lastUnchecked() {
        return last(entry -> !store.isFound(entry)).filter(store::isUnchecked);
    }

    /** Whether it only says again what has a receipt. */
    boolean restates(Sealed entry) {
        return isIdle(entry)
                || earlierTries(entry).stream()
                        .anyMatch(other -> store.receipt(other).isPresent());
    }

    /** In place of a change that was sealed anew and cannot count, an earlier try that counts or may count. */
    Sealed bestTry(Sealed change) {
        if (!store.isLeftOut(change)) {
            return change;
        }
        List<Sealed> tries = earlierTries(change).stream()
                .filter(entry -> !store.isLeftOut(entry))
                .toList();
        return tries.stream()
                .filter(entry -> !store.isDoubtful(entry))
                .findFirst()
                .or(() -> tries.stream().findFirst())
                .orElse(change);
    }

    /** This folder's earlier tries of the same change, with nothing else in between, latest first. */
    List<Sealed> earlierTries(Sealed change) {
        return members().reversed().stream()
                .dropWhile(entry -> !entry.equals(change))
                .skip(1)
                .takeWhile(entry -> !store.isFound(entry)
                        && entry.original().isPresent()
                        && entry.isWithdrawal() == change.isWithdrawal()
                        && entry.deposit().equals(change.deposit())
                        && (entry.isWithdrawal()
                                || entry.wish().amount().equals(change.wish().amount())))
                .toList();
    }

    /** The latest change that was asked for from this folder. */
    Optional<Sealed> lastGiven() {
        return last(entry -> store.given(entry).isPresent());
    }

    /** Whether a withdrawal has a receipt, and no later instruction may stand. */
    boolean isWithdrawn() {
        return lastUnchecked().filter(store::isOwnBid).isEmpty()
                && members().reversed().stream()
                        .filter(entry -> ownState(entry) != State.REFUSED)
                        .takeWhile(Sealed::isWithdrawal)
                        .anyMatch(entry -> store.receipt(entry).isPresent());
    }

    /** Whether another copy's last change is a withdrawal, which nothing from this folder overrides. */
    boolean isWithdrawnElsewhere() {
        return last(entry -> store.isFound(entry) || (rivals(entry).isEmpty() && !doubles(entry)))
                .filter(entry -> store.isFound(entry) && entry.isWithdrawal())
                .isPresent();
    }

    Stream<Sealed> ownBids() {
        return members().stream().filter(store::isOwnBid);
    }

    /** The latest instruction that was not refused, unless it was given up. */
    Optional<Sealed> meant() {
        return last(entry -> store.refusal(entry).isEmpty()).filter(entry -> !store.isGivenUp(entry));
    }

    /** The latest instruction that counts or may count, or else the latest of all. An idle affirmation gives way to its bid. */
    Sealed decisive() {
        Sealed latest = last(entry -> store.verdict(entry).orElse(null) instanceof Note.Revealed revealed
                        ? revealed.row().status() != Status.UNFUNDED
                                && !(revealed.row().status() == Status.VOID
                                        && !rivals(entry).isEmpty())
                        : store.verdict(entry).isEmpty())
                .orElse(last());
        return isIdle(latest) ? store.affirmed(latest) : latest;
    }

    /** What a postponement carries over: the latest withdrawal or bid that was not turned down, or else the latest of all. */
    Sealed lastWord() {
        return last(entry -> entry.isWithdrawal() || !isTurnedDown(entry)).orElse(last());
    }

    /** Whether it was refused for a reason of its own. The end of a listing that is postponed refuses what was still meant. */
    boolean isTurnedDown(Sealed entry) {
        return store.refusal(entry)
                .filter(reason -> reason != Reason.CANCELLED && reason != Reason.CLOSED)
                .isPresent();
    }

    /** The latest bid that was not refused, turned away or given up, or else the latest of all: what a change starts from. */
    Sealed latestBid() {
        return last(entry -> !entry.isWithdrawal()
                        && state(entry) != State.REFUSED
                        && store.objection(entry).isEmpty()
                        && !store.isGivenUp(entry)
                        && (store.isFound(entry)
                                || store.receipt(entry).isPresent()
                                || rivals(entry).isEmpty()))
                .or(() -> last(entry -> !entry.isWithdrawal()))
                .map(store::affirmed)
                .orElse(members().getFirst());
    }

    /** The same among the bids that this folder sealed. */
    Optional<Sealed> latestOwnBid() {
        return last(entry -> store.isOwnBid(entry) && state(entry) != State.REFUSED)
                .or(() -> last(store::isOwnBid));
    }

    /** This folder's entries that nothing overrides. There is one at most, but for changes with revision 0. */
    Stream<Sealed> ends() {
        return members().stream().filter(entry -> !isOverridden(entry) && !store.isFound(entry));
    }

    /** What must get a receipt before the family's state is sure. */
    Stream<Sealed> unfinished() {
        return Stream.concat(
                        ends(), sidelines().stream().filter(entry -> entry.isWithdrawal() && !store.isFound(entry)))
                .filter(store::isUnconfirmed)
                .filter(entry -> !store.isGivenUp(entry) || isOutranked(entry));
    }

    /** Whether a rival has a receipt, so that sending this change can undo nothing. */
    boolean isOutranked(Sealed change) {
        return rivals(change).stream().anyMatch(rival -> store.receipt(rival).isPresent());
    }

    /** What the next change says: it outranks every one sealed so far, whichever of them arrive, but for {@link #sidelines}. */
    Change nextChange() {
        if (last().revision() > 0 && stray().isEmpty()) {
            return after(last());
        }
        // Naming a link that may never arrive would leave the one before it standing.
        Sealed end = chainEnd().orElse(members().getFirst());
        return Change.first(
                store.receipt(end).isPresent() ? end.slot() : end.original().orElse(end.slot()));
    }

    /** Only another withdrawal may be sealed level with one that nothing can override. */
    static Change after(Sealed change) {
        return new Change(change.original().orElseThrow(), change.revision() + (isLastPossible(change) ? 0 : 1));
    }

    /**
     * The latest change to each other link than the one that {@link #nextChange} names. An old copy of the folder makes
     * such changes before it learns of a chain, and each stands beside the rest until it is withdrawn.
     */
    List<Sealed> sidelines() {
        if (last(entry -> entry.revision() == 0 && entry.original().isPresent()).isEmpty()) {
            return List.of();
        }
        Map<Digest, Sealed> byLink = new LinkedHashMap<>();
        members().stream()
                .filter(entry -> entry.revision() > 0)
                .forEach(entry -> byLink.put(entry.original().orElseThrow(), entry));
        byLink.remove(nextChange().original());
        return List.copyOf(byLink.values());
    }

    /**
     * The most that the family may hold. Of a bid and its replacements in doubt, only one will. Of changes with one revision,
     * validators hold the largest deposit until the close.
     */
    long heldCents() {
        Sealed taken = store.foundCount() == 0
                ? null
                : last(entry -> store.receipt(entry).isPresent()).orElse(null);
        long most = 0;
        for (Sealed entry : members()) {
            boolean holds = stands(entry)
                    || (taken != null
                            && !entry.equals(taken)
                            && isTie(entry, taken)
                            && store.receipt(entry).isPresent());
            most = holds ? Math.max(most, entry.deposit().cents()) : most;
        }
        return most;
    }

    /** The last bid of the chain, which is the first bid if there is no chain. */
    private Optional<Sealed> chainEnd() {
        return last(entry -> entry.revision() == 0 && !entry.isWithdrawal() && ownState(entry) != State.REFUSED);
    }

    /** The chain's end, if the last change names a link too early to override it. */
    private Optional<Sealed> stray() {
        return members().isEmpty() || last().revision() == 0
                ? Optional.empty()
                : chainEnd()
                        .filter(end -> end.original().isPresent()
                                && store.ancestry(end).size()
                                        > store.ancestry(last()).size());
    }

    private Optional<Sealed> last(Predicate<Sealed> test) {
        for (Sealed entry : members().reversed()) {
            if (test.test(entry)) {
                return Optional.of(entry);
            }
        }
        return Optional.empty();
    }
}
