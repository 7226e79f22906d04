package gavel.core.log;

import gavel.core.fetch.Fetcher;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.LogMessage;
import gavel.wire.Digest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Predicate;

/**
 * Fetches the large commands that peers offer, so that each crosses to this process about once although every peer has
 * its own copy.
 */
final class Offers {

    /** More than the cuts and settlements of all unsettled auctions. */
    private static final int REMEMBERED = 1024;

    private final Predicate<Digest> waiting;
    private final Fetcher<Digest> fetcher;

    /** A subject does not say whether the ledger wants it, and peers that are a block behind still offer these. */
    private final SequencedSet<Digest> logged = new LinkedHashSet<>();

    /** @param waiting whether the pool has a verified command of this subject */
    Offers(Self self, Predicate<Digest> waiting) {
        this.waiting = waiting;
        this.fetcher = new Fetcher<>(self, Timer.COMMAND_FETCH.duration(), List::of, LogMessage.FetchCommand::new);
    }

    void onOffer(Peer from, Digest subject) {
        if (!waiting.test(subject) && !logged.contains(subject)) {
            fetcher.offer(subject, from);
        }
    }

    /** The pool now has a verified command of this subject. */
    void onHeld(Digest subject) {
        fetcher.drop(subject);
    }

    /** The ledger no longer wants this subject. */
    void onLogged(Digest subject) {
        fetcher.drop(subject);
        if (logged.add(subject) && logged.size() > REMEMBERED) {
            logged.removeFirst();
        }
    }
}
