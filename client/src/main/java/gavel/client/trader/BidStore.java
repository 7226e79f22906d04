package gavel.client.trader;

import gavel.client.Fate;
import gavel.crypto.sign.VerifyingKey;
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
import gavel.wire.Domain;
import gavel.wire.MalformedException;
import gavel.wire.MerkleTree;
import gavel.wire.Tag;
import gavel.wire.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One account's entries in one auction, on the trader's disk. Each change is a new numbered file, written whole or not at
 * all and never touched again, so a crash leaves nothing to repair. Any number of threads and processes may share it.
 */
public final class BidStore {
    private static final int VERSION = 2;
    private static final String SUFFIX = ".bids";
    private static final Domain CHECKSUM = new Domain("bid-store");

    /** A file's content. Anything that changes {@link Change} needs a new version. Version 1 has no {@link Found}. */
    public record Stored(int version, Digest checksum, byte[] change) {}

    /** Receipts from one batch share its certificate. */
    public record Change(List<Sealed> sealed, List<CertifiedHeader> certificates, List<Note> notes) {}

    /** An entry, with the wish behind it. A withdrawal has the wish of the bid that it withdraws. */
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

        int revision() {
            return entry.revision(0);
        }

        Money deposit() {
            return new Money(entry.depositCents(0));
        }
    }

    /** Something learnt about a slot. */
    public sealed interface Note {
        Digest slot();
    }

    @Tag(1)
    public record Received(Digest slot, int certificate, MerkleTree.Path path) implements Note {}

    @Tag(2)
    public record Refused(Digest slot, Reason reason) implements Note {}

    /** The proof is kept only where it is the receipt. */
    @Tag(3)
    public record Revealed(Digest slot, RevealedRow row, Optional<ProvedRow> proof) implements Note {}

    @Tag(4)
    public record Excluded(Digest slot) implements Note {}

    /** It is being sent again, so its refusal no longer says anything. */
    @Tag(5)
    public record Resent(Digest slot) implements Note {}

    /** An entry of the account that the cluster has and that this folder did not seal. */
    @Tag(6)
    public record Found(Digest slot, Entries entry, String lot) implements Note {
        /** The amount is sealed, so the wish's is a blank that must never be shown or compared. */
        private Sealed asSealed() {
            Optional<Money> deposit = Optional.of(new Money(entry.depositCents(0)));
            return new Sealed(slot, entry, Wish.of(lot, Money.ZERO, deposit, ""));
        }
    }

    private final Path folder;
    private final FolderLock lock;
    private final Map<Digest, Sealed> sealed = new LinkedHashMap<>();
    private final Set<Digest> found = new HashSet<>();
    private final Map<Digest, Receipt> receipts = new HashMap<>();
    private final Map<Digest, Note> verdicts = new HashMap<>();
    private final Set<VerifyingKey> compared = new HashSet<>();
    private final Turns turns = new Turns(this::transact);
    private @Nullable Families families;
    private int files;
    private long changes;
    private boolean whole;
    private long caughtUpHold = -1;

    // What this transaction has changed. It becomes one file before any caller goes on.
    private final List<Sealed> unwrittenEntries = new ArrayList<>();
    private final List<CertifiedHeader> unwrittenCertificates = new ArrayList<>();
    private final Map<ReceiptHeader, Integer> certificatePositions = new HashMap<>();
    private final List<Note> unwrittenNotes = new ArrayList<>();

    BidStore(Path folder) {
        this.folder = folder;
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
                return files;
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
        compared.clear();
        families = null;
        files = 0;
        whole = false;
    }

    /** Refuses a store with a gap, as an unfinished copy leaves, and one that was put back under a running desk. */
    private void catchUp() {
        if (files > 0 && !Files.exists(file(files))) {
            throw missing(file(files));
        }
        List<Path> unread = IntStream.iterate(files + 1, number -> Files.exists(file(number)), number -> number + 1)
                .mapToObj(this::file)
                .toList();
        unread.parallelStream().map(BidStore::read).toList().forEach(this::apply);
        if (!whole) {
            if (NumberedFiles.in(folder, "", SUFFIX).size() > files) {
                throw missing(nextFile());
            }
            whole = true;
        }
    }

    private static MalformedException missing(Path file) {
        return new MalformedException(file + " is missing: without it, bids could be placed twice");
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

    boolean isFound(Sealed entry) {
        return found.contains(entry.slot());
    }

    int foundCount() {
        return found.size();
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

    Optional<Reason> refusal(Sealed entry) {
        return verdicts.get(entry.slot()) instanceof Refused refused ? Optional.of(refused.reason()) : Optional.empty();
    }

    /** This must come before their first sending. */
    void add(List<Sealed> entries) {
        unwrittenEntries.addAll(entries);
        entries.forEach(this::apply);
    }

    /** Takes what a quorum has beyond an earlier state of this store, and returns those entries that it still lacked. */
    List<Sealed> compared(VerifyingKey key, List<Found> entries) {
        List<Found> unknown = entries.stream()
                .filter(entry -> !sealed.containsKey(entry.slot()))
                .toList();
        unknown.forEach(this::add);
        compared.add(key);
        return unknown.stream().map(Found::asSealed).toList();
    }

    /** Whether {@link #compared} was called for this key since this store was opened. */
    boolean wasCompared(VerifyingKey key) {
        return compared.contains(key);
    }

    /** Returns those that have no receipt, and forgets their refusals: from now on they hold funds again. */
    List<Sealed> sending(List<Sealed> entries) {
        entries.stream().filter(entry -> refusal(entry).isPresent()).forEach(entry -> add(new Resent(entry.slot())));
        return entries.stream().filter(entry -> receipt(entry).isEmpty()).toList();
    }

    /** Stores each entry's fate. It takes the lock itself. */
    void note(List<Sealed> entries, List<Fate> fates) {
        var _ = locked(() -> {
            for (int i = 0; i < entries.size(); i++) {
                note(entries.get(i).slot(), fates.get(i));
            }
            return files;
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
            case Fate.Unknown _ -> {}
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
            byte[] bytes = Wire.encode(new Change(unwrittenEntries, unwrittenCertificates, unwrittenNotes));
            DurableFiles.createSecret(
                    nextFile(), Wire.encode(new Stored(VERSION, CHECKSUM.hashRaw(bytes, 0, bytes.length), bytes)));
            files++;
        }
    }

    private static Change read(Path file) {
        try {
            Stored stored = Wire.decode(Stored.class, Files.readAllBytes(file));
            if (stored.version() < 1 || stored.version() > VERSION) {
                throw new MalformedException(
                        "it has format version " + stored.version() + ", and this release reads up to " + VERSION);
            }
            if (!CHECKSUM.hashRaw(stored.change(), 0, stored.change().length).equals(stored.checksum())) {
                throw new MalformedException("it is damaged");
            }
            return Wire.decode(Change.class, stored.change());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (MalformedException e) {
            throw new MalformedException(
                    file + " cannot be read (" + e.getMessage() + "): without it, bids could be placed twice", e);
        }
    }

    private void apply(Change change) {
        files++;
        change.sealed().forEach(this::apply);
        change.notes().forEach(note -> apply(note, change.certificates()));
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
            }
            case Resent(Digest slot) -> forgetRefusal(slot);
            case Refused(Digest slot, Reason _) -> {
                if (!receipts.containsKey(slot)) {
                    forgetRefusal(slot);
                    verdicts.putIfAbsent(slot, note);
                }
            }
            case Found entry -> {
                if (sealed.putIfAbsent(entry.slot(), entry.asSealed()) == null) {
                    found.add(entry.slot());
                    // It may be the missing link between two families.
                    families = null;
                }
            }
            case Revealed _, Excluded _ -> verdicts.put(note.slot(), note);
        }
    }

    private void forgetRefusal(Digest slot) {
        verdicts.computeIfPresent(slot, (_, verdict) -> verdict instanceof Refused ? null : verdict);
    }

    private Path nextFile() {
        return file(files + 1);
    }

    private Path file(int number) {
        return folder.resolve(number + SUFFIX);
    }
}
