package gavel.client.audit;

import gavel.crypto.sign.SignatureBatch;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.Rank;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Names the entries in which a lane's file differs from what was certified. A batch's root shows only that something
 * differs. The signed rows say which slot belongs in each place, so the two are walked side by side.
 */
final class Tampering {
    /** What the file holds in one place. A malformed entry has no slot. */
    private record Held(Optional<Digest> slot, boolean wellSigned) {}

    private final Lane lane;
    private final List<Finding> found = new ArrayList<>();
    private final Set<Digest> published = new HashSet<>();

    /** By place in the lane. A place with no row held a spare copy of a slot that counts elsewhere. */
    private final Map<Integer, RevealedRow> due = new HashMap<>();

    private final List<Held> held;
    private final Map<Digest, Integer> lastHeldAt = new HashMap<>();

    /** The places that no row vouches for in every byte. */
    private final Map<Integer, Digest> unvouched = new TreeMap<>();

    private Tampering(Lane lane, byte[] entries, RowList rows) {
        this.lane = lane;
        rows.rows().forEach(row -> {
            Rank rank = row.rank();
            published.add(row.slot());
            if (rank.lane().equals(lane.id()) && rank.batch() >= 1 && rank.batch() <= lane.batches()) {
                due.put(lane.header(rank.batch()).first() + rank.index(), row);
            }
        });
        this.held =
                Runs.of(
                                IntStream.range(0, entries.length / Entries.sizeIn(entries))
                                        .boxed()
                                        .toList(),
                                _ -> 1)
                        .parallelStream()
                        .flatMap(run -> hold(entries, run))
                        .toList();
        for (int at = 0; at < held.size(); at++) {
            Optional<Digest> slot = held.get(at).slot();
            if (slot.isPresent()) {
                lastHeldAt.put(slot.get(), at);
            }
        }
    }

    /** {@code rows} are the shard's, and are signed. */
    static List<Finding> name(Lane lane, byte[] entries, RowList rows) {
        Tampering tampering = new Tampering(lane, entries, rows);
        tampering.walk();
        if (tampering.found.isEmpty()) {
            tampering.nameSuspects(entries);
        }
        return tampering.found;
    }

    private Stream<Held> hold(byte[] entries, List<Integer> places) {
        SignatureBatch signatures = new SignatureBatch();
        List<Function<BitSet, Held>> pending = new ArrayList<>();
        for (int at : places) {
            Optional<Entries> entry = Lane.slice(entries, at, at + 1);
            Optional<Digest> slot = entry.map(one -> one.slot(lane.day().id(), lane.shard(), 0));
            boolean admitted =
                    entry.isPresent() && lane.day().admits(entry.get().key(0), lane.shard());
            int position = admitted ? entry.orElseThrow().addSignature(signatures, slot.orElseThrow(), 0) : 0;
            pending.add(valid -> new Held(slot, admitted && valid.get(position)));
        }
        BitSet valid = signatures.verify();
        return pending.stream().map(one -> one.apply(valid));
    }

    private void walk() {
        int at = 0;
        for (int place = 0; place < lane.length(); place++) {
            RevealedRow row = due.get(place);
            at = row == null ? passSpareCopy(place, at) : passRow(place, row, at);
        }
        IntStream.range(at, held.size()).forEach(this::added);
    }

    /** Returns where the file goes on after this place. */
    private int passRow(int place, RevealedRow row, int from) {
        int at = from;
        // The slot may come again further on as a spare copy, which is no reason to doubt all that lies between.
        boolean inStep = belongsNext(place, at) || (belongsNext(place, at + 1) && !holds(at, row));
        if (lastHeldAt.getOrDefault(row.slot(), -1) >= at && !inStep) {
            while (!holds(at, row)) {
                added(at++);
            }
            if (held.get(at).wellSigned() == (row.status() == Status.BAD_SIGNATURE)) {
                report(Finding.Kind.CHANGED, row, "has another proof or signature at " + where(at));
            } else if (!held.get(at).wellSigned()) {
                unvouched.put(place, row.slot());
            }
            return at + 1;
        }
        if (at < held.size() && !isKnown(at)) {
            report(Finding.Kind.CHANGED, row, "was altered at " + where(at));
            return at + 1;
        }
        report(Finding.Kind.DROPPED, row, "is missing before " + where(at));
        return at;
    }

    private int passSpareCopy(int place, int at) {
        if (at == held.size() || (belongsNext(place, at) && !belongsNext(place, at + 1))) {
            found.add(Finding.of(Finding.Kind.DROPPED, "a spare copy of a bid is missing before " + where(at)));
            return at;
        }
        if (isKnown(at)) {
            unvouched.put(place, held.get(at).slot().orElseThrow());
        } else {
            found.add(Finding.of(Finding.Kind.CHANGED, "a spare copy of a bid was altered at " + where(at)));
        }
        return at + 1;
    }

    private void nameSuspects(byte[] entries) {
        for (int number = 1; number <= lane.batches(); number++) {
            BatchHeader header = lane.header(number);
            if (lane.stamped(entries, number).isEmpty()) {
                unvouched.forEach((place, slot) -> {
                    if (place >= header.first() && place < header.end()) {
                        found.add(Finding.about(
                                Finding.Kind.CHANGED,
                                slot,
                                "at " + where(place) + " is a spare or badly signed copy, and one of those in "
                                        + lane.name(header.number()) + " was altered"));
                    }
                });
            }
        }
    }

    private boolean holds(int at, RevealedRow row) {
        return at < held.size() && held.get(at).slot().equals(Optional.of(row.slot()));
    }

    private boolean belongsNext(int place, int at) {
        RevealedRow next = due.get(place + 1);
        return next != null && holds(at, next);
    }

    private boolean isKnown(int at) {
        return held.get(at).slot().filter(published::contains).isPresent();
    }

    private void added(int at) {
        found.add(
                new Finding(Finding.Kind.ADDED, held.get(at).slot(), "at " + where(at) + " was never certified there"));
    }

    private void report(Finding.Kind kind, RevealedRow row, String what) {
        found.add(Finding.about(kind, row.slot(), RowList.describe(row) + " " + what));
    }

    private String where(int at) {
        return "entry " + (at + 1) + " of " + Export.entries(lane.shard(), lane.id());
    }
}
