package gavel.client.legacy;

import gavel.protocol.Money;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Precedence;
import gavel.protocol.file.Presence;
import gavel.protocol.lane.Receipt;
import gavel.protocol.legacy.OldLayout;
import gavel.wire.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Reads the bids and receipts that a release before 4.0.0 kept for one auction. */
public final class OldBids {
    private static final String SUFFIX = ".bids";

    /** Changes of 1.2.0 have no revision, so their order in the folder fills these low bits. */
    private static final int POSITION_BITS = 22;

    private record Kept(Entries entry, String lot, Optional<Money> amount, String reference) {}

    private final Map<Digest, Kept> entries = new LinkedHashMap<>();
    private final Map<Digest, Receipt> receipts = new HashMap<>();
    private final Map<Digest, Reason> refusals = new HashMap<>();
    private final Map<Digest, OldBidFile.Revealed> rows = new HashMap<>();
    private final Set<Digest> excluded = new HashSet<>();
    private boolean complete;

    private OldBids() {}

    /** A folder that does not exist has none, and one with a file damaged or missing throws. */
    public static OldBids read(Path folder) {
        OldBids bids = new OldBids();
        long files = count(folder);
        for (int number = 1; number <= files; number++) {
            bids.add(OldBidFile.read(folder.resolve(number + SUFFIX)));
        }
        return bids;
    }

    private static long count(Path folder) {
        if (!Presence.isFolder(folder)) {
            return 0;
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> String.valueOf(file.getFileName()).matches("[1-9][0-9]*\\" + SUFFIX))
                    .count();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Of every entry that the folder has, affirmations too. */
    public Set<Digest> slots() {
        return entries.keySet();
    }

    /** Whether the folder was compared with a quorum after the auction's end, and so lacks nothing. */
    public boolean isComplete() {
        return complete;
    }

    private void add(OldBidFile.Content file) {
        for (OldBidFile.Sealed sealed : file.sealed()) {
            OldBidFile.Wish wish = sealed.wish();
            Optional<Money> amount =
                    Optional.of(wish.amount()).filter(_ -> sealed.entry().isSealed(0));
            entries.put(sealed.slot(), new Kept(sealed.entry(), wish.lot(), amount, wish.reference()));
        }
        for (OldBidFile.Note note : file.notes()) {
            switch (note) {
                case OldBidFile.Received it ->
                    receipts.put(it.slot(), new Receipt(file.certificates().get(it.certificate()), it.path()));
                case OldBidFile.Refused it -> refusals.put(it.slot(), it.reason());
                case OldBidFile.Resent it -> refusals.remove(it.slot());
                case OldBidFile.Revealed it -> rows.put(it.slot(), it);
                case OldBidFile.Excluded it -> excluded.add(it.slot());
                case OldBidFile.Found it ->
                    entries.putIfAbsent(it.slot(), new Kept(it.entry(), it.lot(), Optional.empty(), ""));
                case OldBidFile.Complete _ -> complete = true;
                default -> {}
            }
        }
    }

    /** An affirmation is not listed. Once it has a receipt, it lifts its bid above the changes before it. */
    public List<OldEntry> all() {
        Map<Digest, Long> revisions = new HashMap<>();
        entries.forEach((slot, kept) -> {
            Entries entry = kept.entry();
            long revision = named(entry).isEmpty() ? 0 : entry.revision(0) << POSITION_BITS | (revisions.size() + 1);
            boolean lifts = isAffirmation(entry) && receipts.containsKey(slot);
            revisions.merge(lifts ? OldLayout.affirms(entry, 0).orElseThrow() : slot, revision, Math::max);
        });
        return entries.entrySet().stream()
                .filter(it -> !isAffirmation(it.getValue().entry()))
                .map(it -> entry(it.getKey(), it.getValue(), revisions.getOrDefault(it.getKey(), 0L)))
                .toList();
    }

    private OldEntry entry(Digest slot, Kept kept, long revision) {
        Optional<OldBidFile.Revealed> row = Optional.ofNullable(rows.get(slot));
        return new OldEntry(
                kept.entry(),
                kept.lot(),
                Line.startOf(original(slot)),
                new Precedence(revision, !kept.entry().isSealed(0), slot),
                kept.amount().or(() -> row.flatMap(it -> it.row().amount())),
                kept.reference(),
                Optional.ofNullable(receipts.get(slot)),
                Optional.ofNullable(refusals.get(slot)),
                row.map(OldBidFile.Revealed::row),
                row.flatMap(OldBidFile.Revealed::proof),
                excluded.contains(slot));
    }

    /** In 1.2.0 a change named the one before it, and since then the bid's first entry. */
    private Digest original(Digest slot) {
        Optional<Digest> named = Optional.ofNullable(entries.get(slot)).flatMap(kept -> named(kept.entry()));
        return named.map(this::original).orElse(slot);
    }

    private static Optional<Digest> named(Entries entry) {
        return OldLayout.replaces(entry, 0);
    }

    private static boolean isAffirmation(Entries entry) {
        return OldLayout.affirms(entry, 0).isPresent();
    }
}
