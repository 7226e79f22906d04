package gavel.oracle.paper;

import gavel.client.clock.Times;
import gavel.oracle.time.Simulation;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * All that validators, and through them the exchange, can see of a trader: each request with its time, and each entry's header.
 * Bytes that look random are numbered as they first appear, so that only their repeats show.
 */
final class Traffic {
    private record Sent(Simulation.Program sender, boolean isNew) {}

    private final Simulation simulation;
    private final Map<Object, Integer> numbers = new HashMap<>();
    private final List<String> seen = new ArrayList<>();
    private final Set<Entries> entriesSeen = new HashSet<>();
    private final List<Sent> sent = new ArrayList<>();

    Traffic(Simulation simulation) {
        this.simulation = simulation;
    }

    void note(Simulation.Program sender, Asked asked) {
        Entries entries = asked.entries();
        for (int i = 0; i < entries.count(); i++) {
            boolean isNew = entriesSeen.add(entries.only(i));
            if (!entries.isMember(i) && !entries.isCommit(i)) {
                sent.add(new Sent(sender, isNew));
            }
            if (isNew) {
                seen.add(describe(asked.auction(), entries.only(i)));
            }
        }
    }

    /** How many it has sent that are no part of a book. */
    long entriesFrom(Simulation.Program sender, boolean onlyNew) {
        return sent.stream()
                .filter(it -> it.sender == sender && (it.isNew || !onlyNew))
                .count();
    }

    /** What was seen since the last call. */
    List<String> drain() {
        List<String> all = List.copyOf(seen);
        seen.clear();
        return all;
    }

    private String describe(Digest auction, Entries entry) {
        Line line = entry.line(0, entry.slot(auction, 0, 0));
        return "at %s: kind %d, lot %d, line %s, mark %s, %s, deposit %d, revision %d, %s%s"
                .formatted(
                        Times.instant(simulation.nowNs()),
                        entry.bytes()[Entries.KIND_AT],
                        entry.lot(0),
                        line.number().isPresent() ? line : opaque(line),
                        entry.mark(0) == Entries.NO_MARK ? "none" : opaque(entry.mark(0)),
                        entry.isMember(0) ? "member " + entry.memberIndex(0) + " of " + opaque(entry.tag(0)) : "alone",
                        entry.depositCents(0),
                        entry.revision(0),
                        entry.scope(0),
                        entry.hasLink(0) ? ", linked" : "");
    }

    private String opaque(Object value) {
        return "~" + numbers.computeIfAbsent(value, _ -> numbers.size());
    }
}
