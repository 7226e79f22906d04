package gavel.client.former;

import gavel.client.Fate;
import gavel.client.former.Note.Checked;
import gavel.client.former.Note.Complete;
import gavel.client.former.Note.Excluded;
import gavel.client.former.Note.Found;
import gavel.client.former.Note.Given;
import gavel.client.former.Note.Held;
import gavel.client.former.Note.Received;
import gavel.client.former.Note.Refused;
import gavel.client.former.Note.Resent;
import gavel.client.former.Note.Revealed;
import gavel.client.former.Note.Skew;
import gavel.client.former.Note.TurnedAway;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.Receipt;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.tally.ProvedRow;
import gavel.protocol.tally.RevealedRow;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One account's entries in one auction, on the trader's disk. Each change is a new numbered file, written whole or not at
 * all and never touched again, so a crash leaves nothing to repair. Any number of threads and processes may share it.
 */
public final class BidStore {
    /** A file's content. Anything that changes {@link Change} needs a new version. Version 1 has notes up to {@link Resent}, and 2 up to {@link Found}. */
    public record Stored(int version, Digest checksum, byte[] change) {}

    /** Receipts from one batch share its certificate. */
    public record Change(List<Sealed> sealed, List<CertifiedHeader> certificates, List<Note> notes) {}

    /** An entry, with the wish behind it. A withdrawal or an affirmation has the wish of its bid. */
    public record Sealed(Digest slot, Entries entry, Wish wish) {
        boolean isWithdrawal() {
            return entry.isWithdrawal(0);
        }

        /** A slot is a hash of its entry, and far quicker to compare. */
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Sealed that && slot.equals(that.slot);
        }

        @Override
        public int hashCode() {
            return slot.hashCode();
        }

        /** The slot that it replaces or withdraws. */
        Optional<Digest> original() {
            return entry.replaces(0);
        }

        long revision() {
            return entry.revision(0);
        }

        Money deposit() {
            return new Money(entry.depositCents(0));
        }
    }

    private final StoreFiles files;
    private final FolderLock lock;
    private final Map<Digest, Sealed> sealed = new LinkedHashMap<>();
    private final Set<Digest> found = new HashSet<>();
    private final Map<Digest, Receipt> receipts = new HashMap<>();
    private final Map<Digest, Note> verdicts = new HashMap<>();
    private final Map<Digest, Reason> objections = new HashMap<>();
    private final Map<Digest, Moment> given = new HashMap<>();
    private final Set<Digest> unchecked = new HashSet<>();
    private final Map<Digest, Held> held = new LinkedHashMap<>();
    /** Those that have been held since they were stored. */
    private final Set<Digest> neverSent = new HashSet<>();

    private final Turns turns = new Turns(this::transact);
    private @Nullable Families families;
    private long changes;
    private long foundCents;
    private final AtomicLong finds = new AtomicLong();
    private boolean complete;
    private boolean metCancellation;
    private long caughtUpHold = -1;

    // What this transaction has changed. It becomes one file before any caller goes on.
    private final List<Sealed> unwrittenEntries = new ArrayList<>();
    private final List<CertifiedHeader> unwrittenCertificates = new ArrayList<>();
    private final Map<ReceiptHeader, Integer> certificatePositions = new HashMap<>();
    private final List<Note> unwrittenNotes = new ArrayList<>();

    BidStore(Path folder) {
        this.files = new StoreFiles(folder);
        this.lock = FolderLock.of(DurableFiles.parent(folder));
    }

    /**
     * Runs {@code work} alone, on all that any process has stored, and returns once its changes are on disk. Every other
     * method but {@link #note} is for use inside it. Work on one auction's store may read another's, but not change it.
     */
    <T> T locked(Supplier<T> work) {
        if (!lock.isHeldHere()) {
            return turns.take(work);
        }
        if (caughtUpHold != hold()) {
            catchUp();
            caughtUpHold = hold();
        }
        return work.get();
    }

    /** Says what the auction is called. This needs no lock. */
    void name(String auction) {
        files.name(auction);
    }

    /** While this stays the same, so does all that the store knows. */
    long changes() {
        return changes;
    }

    long hold() {
        return lock.holds();
    }

    private void transact(Runnable work) {
        var _ = lock.holding(() -> locked(() -> {
            boolean written = false;
            try {
                work.run();
                write();
                written = true;
                return changes;
            } finally {
                unwrittenEntries.clear();
                unwrittenCertificates.clear();
                certificatePositions.clear();
                unwrittenNotes.clear();
                if (!written) {
                    forgetAll();
                }
            }
        }));
    }

    /** Memory is ahead of the disk, so the next caller reads the files again. */
    private void forgetAll() {
        changes++;
        sealed.clear();
        found.clear();
        receipts.clear();
        verdicts.clear();
        objections.clear();
        given.clear();
        unchecked.clear();
        held.clear();
        neverSent.clear();
        foundCents = 0;
        complete = false;
        metCancellation = false;
        families = null;
        files.rewind();
    }

    private void catchUp() {
        files.unread().forEach(this::apply);
    }

    /** In the order sealed or found. */
    List<Sealed> entries() {
        return List.copyOf(sealed.values());
    }

    Families families() {
        if (families == null) {
            families = new Families(this);
        }
        return families;
    }

    /** The entry's slot, the slot that it names, the one that that names, and so on. */
    List<Digest> ancestry(Sealed entry) {
        List<Digest> slots = new ArrayList<>(List.of(entry.slot()));
        Optional<Digest> named = entry.original();
        while (named.isPresent()) {
            slots.add(named.get());
            named = named.map(sealed::get).flatMap(Sealed::original);
        }
        return slots;
    }

    /** The bid that the entry affirms, or else the entry. An affirmation ranks among changes, and is never shown. */
    Sealed affirmed(Sealed entry) {
        return entry.entry().affirms(0).map(sealed::get).orElse(entry);
    }

    boolean isAffirmation(Sealed entry) {
        return !affirmed(entry).equals(entry);
    }

    boolean isFound(Sealed entry) {
        return found.contains(entry.slot());
    }

    int foundCount() {
        return found.size();
    }

    /** It grows with each entry that is found. This needs no lock. */
    long finds() {
        return finds.get();
    }

    /** The deposits of all the found entries, whether or not they stand. */
    long foundCents() {
        return foundCents;
    }

    /** Whether it is a bid, not a withdrawal, and was sealed here. */
    boolean isOwnBid(Sealed entry) {
        return !entry.isWithdrawal() && !isFound(entry);
    }

    boolean isDoubtful(Sealed entry) {
        return receipt(entry).isEmpty() && verdict(entry).isEmpty();
    }

    Optional<Receipt> receipt(Sealed entry) {
        return Optional.ofNullable(receipts.get(entry.slot()));
    }

    /** Its latest refusal or, once the result is known, its row or exclusion. */
    Optional<Note> verdict(Sealed entry) {
        return Optional.ofNullable(verdicts.get(entry.slot()));
    }

    /** Whether it was refused, or is not in the revealed set. */
    boolean isLeftOut(Sealed entry) {
        return verdict(entry).filter(note -> !(note instanceof Revealed)).isPresent();
    }

    /** Why validators last turned it away, while it is in doubt. */
    Optional<Reason> objection(Sealed entry) {
        return Optional.ofNullable(objections.get(entry.slot())).filter(_ -> isDoubtful(entry));
    }

    Optional<Reason> refusal(Sealed entry) {
        return verdicts.get(entry.slot()) instanceof Refused refused ? Optional.of(refused.reason()) : Optional.empty();
    }

    /** Whether it is a change that may yet have to be sealed again, with a higher revision than another copy's. */
    boolean isUnchecked(Sealed entry) {
        return unchecked.contains(entry.slot());
    }

    /** When the trader last asked for this change. */
    Optional<Moment> given(Sealed change) {
        return Optional.ofNullable(given.get(change.slot()));
    }

    /** Whether it lacks its receipt, or the comparison that confirms a change. */
    boolean isUnconfirmed(Sealed entry) {
        return verdict(entry).isEmpty() && (receipt(entry).isEmpty() || isUnchecked(entry));
    }

    boolean isHeld(Sealed entry) {
        return held.containsKey(entry.slot());
    }

    boolean wasNeverSent(Sealed entry) {
        return neverSent.contains(entry.slot());
    }

    List<Sealed> held() {
        return held.keySet().stream().map(sealed::get).toList();
    }

    /** Whether it is held, and entries found since would have stopped it. */
    boolean mayDouble(Sealed bid) {
        Held hold = held.get(bid.slot());
        if (hold == null) {
            return false;
        }
        return hold.forced()
                ? families().onLot(bid.wish().lot()).stream()
                        .dropWhile(entry -> !entry.equals(bid))
                        .anyMatch(this::isFound)
                : !found.isEmpty();
    }

    boolean isComplete() {
        return complete;
    }

    /** Whether any entry was refused because the auction is cancelled. */
    boolean metCancellation() {
        return metCancellation;
    }

    /** This must come before their first sending. A replacement counts without its original, so it is held if that is. */
    void add(List<Sealed> entries) {
        for (Sealed entry : entries) {
            unwrittenEntries.add(entry);
            apply(entry);
            Held hold = entry.original().map(held::get).orElse(null);
            if (hold != null && !entry.isWithdrawal()) {
                add(new Held(entry.slot(), hold.forced()));
            }
        }
    }

    /** Notes when a change was asked for, since one that is still being checked may have been asked for earlier. */
    void given(Sealed change, Moment at) {
        add(new Given(change.slot(), at.localNs()));
        at.aheadNs().ifPresent(aheadNs -> add(new Skew(change.slot(), aheadNs)));
    }

    void hold(List<Sealed> bids, boolean forced) {
        bids.forEach(bid -> add(new Held(bid.slot(), forced)));
    }

    /** What a bid has replaced goes too, or else its later replacements would be held again. */
    void release(List<Sealed> bids) {
        bids.stream()
                .filter(this::isHeld)
                .flatMap(bid -> families().of(bid).members().stream())
                .distinct()
                .filter(this::isHeld)
                .toList()
                .forEach(bid -> add(new Resent(bid.slot())));
    }

    /** Confirms and returns those with a receipt that nothing is in the way of. A whole comparison must have followed them. */
    List<Sealed> check(List<Sealed> compared) {
        List<Sealed> confirmed = compared.stream()
                .filter(change -> isUnchecked(change)
                        && receipt(change).isPresent()
                        && families().of(change).prevails(change))
                .toList();
        confirmed.forEach(change -> add(new Checked(change.slot())));
        return confirmed;
    }

    /** For a change that must not be sealed again, as when the trader has since overridden it from another copy. */
    void giveUp(Sealed change) {
        add(new Checked(change.slot()));
    }

    /** Whether that was done before it had a receipt, and the trader has not asked for it again. */
    boolean isGivenUp(Sealed change) {
        return given(change).isPresent() && !isUnchecked(change) && isDoubtful(change);
    }

    /** Takes what validators have beyond an earlier state of this store, and returns those entries that it still lacked. */
    List<Sealed> found(List<Found> entries) {
        List<Found> unknown = entries.stream()
                .filter(entry -> !sealed.containsKey(entry.slot()))
                .toList();
        unknown.forEach(this::add);
        return unknown.stream().map(Found::asSealed).toList();
    }

    void complete() {
        add(new Complete(Digest.ZERO));
    }

    /** Returns those that have no receipt, and forgets their refusals: from now on they hold funds again. */
    List<Sealed> sending(List<Sealed> entries) {
        entries.stream().filter(entry -> refusal(entry).isPresent()).forEach(entry -> add(new Resent(entry.slot())));
        List<Sealed> due =
                entries.stream().filter(entry -> receipt(entry).isEmpty()).toList();
        due.stream()
                .filter(entry -> entry.original().isPresent() && given(entry).isEmpty())
                .forEach(change -> given(change, Moment.UNKNOWN));
        return due;
    }

    /** Stores each entry's fate. It takes the lock itself. */
    void note(List<Sealed> entries, List<Fate> fates) {
        var _ = locked(() -> {
            for (int i = 0; i < entries.size(); i++) {
                note(entries.get(i).slot(), fates.get(i));
            }
            return changes;
        });
    }

    private void note(Digest slot, Fate fate) {
        switch (fate) {
            case Fate.Acknowledged(Receipt receipt) ->
                add(new Received(slot, position(receipt.next()), receipt.path()));
            case Fate.Refused(Reason reason) -> add(new Refused(slot, reason));
            case Fate.Revealed(RevealedRow row, ProvedRow proof) ->
                add(new Revealed(slot, row, Optional.of(proof).filter(_ -> !receipts.containsKey(slot))));
            case Fate.Excluded _ -> add(new Excluded(slot));
            case Fate.Unknown(Optional<Reason> objection) ->
                objection
                        .filter(reason -> objections.get(slot) != reason)
                        .ifPresent(reason -> add(new TurnedAway(slot, reason)));
        }
    }

    private int position(CertifiedHeader certificate) {
        return certificatePositions.computeIfAbsent(certificate.header(), _ -> {
            unwrittenCertificates.add(certificate);
            return unwrittenCertificates.size() - 1;
        });
    }

    private void add(Note note) {
        unwrittenNotes.add(note);
        apply(note, unwrittenCertificates);
    }

    private void write() {
        if (!unwrittenEntries.isEmpty() || !unwrittenNotes.isEmpty()) {
            files.append(new Change(unwrittenEntries, unwrittenCertificates, unwrittenNotes));
            noteUnsent(unwrittenEntries);
        }
    }

    private void apply(Change change) {
        change.sealed().forEach(this::apply);
        change.notes().forEach(note -> apply(note, change.certificates()));
        noteUnsent(change.sealed());
    }

    private void noteUnsent(List<Sealed> stored) {
        stored.stream().filter(this::isHeld).forEach(entry -> neverSent.add(entry.slot()));
    }

    private void apply(Sealed entry) {
        changes++;
        if (sealed.put(entry.slot(), entry) != null) {
            families = null;
        } else if (families != null) {
            families.add(entry);
        }
        found.remove(entry.slot());
    }

    private void apply(Note note, List<CertifiedHeader> certificates) {
        changes++;
        if (families != null) {
            families.changing(note.slot());
        }
        switch (note) {
            case Received(Digest slot, int certificate, MerkleTree.Path path) -> {
                receipts.put(slot, new Receipt(certificates.get(certificate), path));
                forgetRefusal(slot);
                Sealed entry = sealed.get(slot);
                if (entry != null && isHeld(entry)) {
                    // The bid counts, so its replacements add none.
                    families().of(entry).members().forEach(member -> held.remove(member.slot()));
                }
            }
            case Resent(Digest slot) -> {
                held.remove(slot);
                neverSent.remove(slot);
                forgetRefusal(slot);
            }
            case Given(Digest slot, long atNs) -> {
                given.put(slot, new Moment(atNs, Optional.empty()));
                if (!receipts.containsKey(slot)) {
                    unchecked.add(slot);
                }
            }
            case Skew(Digest slot, long aheadNs) ->
                given.computeIfPresent(slot, (_, at) -> at.or(Optional.of(aheadNs)));
            case Checked(Digest slot) -> unchecked.remove(slot);
            case Held bid -> {
                held.put(bid.slot(), bid);
                forgetRefusal(bid.slot());
            }
            case Complete _ -> complete = true;
            case Refused(Digest slot, Reason reason) -> {
                metCancellation |= reason == Reason.CANCELLED;
                if (!receipts.containsKey(slot)) {
                    forgetRefusal(slot);
                    verdicts.putIfAbsent(slot, note);
                }
            }
            case TurnedAway(Digest slot, Reason reason) -> objections.put(slot, reason);
            case Found entry -> {
                if (sealed.putIfAbsent(entry.slot(), entry.asSealed()) == null) {
                    found.add(entry.slot());
                    finds.incrementAndGet();
                    foundCents += entry.asSealed().deposit().cents();
                    // It may be the missing link between two families.
                    families = null;
                }
            }
            case Revealed _ -> {
                verdicts.put(note.slot(), note);
                held.remove(note.slot());
            }
            case Excluded _ -> verdicts.put(note.slot(), note);
        }
    }

    private void forgetRefusal(Digest slot) {
        verdicts.computeIfPresent(slot, (_, verdict) -> verdict instanceof Refused ? null : verdict);
    }
}
