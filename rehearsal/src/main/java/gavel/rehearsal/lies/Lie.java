package gavel.rehearsal.lies;

import java.util.Arrays;
import java.util.Locale;
import java.util.function.Function;

/** A way to be dishonest. */
public enum Lie {
    /** Sends wrong shares, combinations and proofs. */
    BAD_SHARES(BadShares::new),
    /** Proposes two batches or blocks for one place, and votes for everything. */
    EQUIVOCATE(Equivocation::new),
    /** Hides the bids that it holds: at the close, from peers that fetch, and from peers that recover. */
    OMIT(Omission::new),
    /** Takes bids, and votes for them, after the close. */
    LATE(_ -> new Deceit.Lateness()),
    /** As the log's leader, sends only heartbeats. */
    STALL(_ -> new Deceit.Stalling()),
    /** Publishes a blind that does not open to its key, and a different one to each peer. */
    BAD_BLIND(BadBlind::new),
    /** Changes fields of any message at random, its own and others'. */
    GARBLE(Garbling::new),
    /** Grows forks in a lane, and shows each batch, vote and certificate to some only. */
    FORK(Forking::new),
    /** Asks owners for needless records, and misleads peers that recover. */
    FALSE_CLAIMS(FalseClaims::new),
    /** Proposes cuts that leave out or backdate what they can, and attests any. */
    FALSE_CUTS(FalseCuts::new),
    /** Puts the badly signed bids that it is sent in a lane, and vouches for every signature in every lane. */
    FALSE_WORD(Smuggling::new),
    /** Fills its room with bids of its own making, and leaves their share work for after the close. */
    FILL_LANE(forger -> new Filling(forger, Filling.Stuffing.JUNK)),
    /** The same, with copies of traders' bids. */
    COPY_BIDS(forger -> new Filling(forger, Filling.Stuffing.COPIES)),
    /** Keeps early certificates of every batch, and floods its peers with them around the close. */
    HOARD(Hoarding::new);

    @SuppressWarnings("ImmutableEnumChecker") // Each is a constructor.
    private final Function<Forger, Deceit> deceit;

    Lie(Function<Forger, Deceit> deceit) {
        this.deceit = deceit;
    }

    public static Lie named(String name) {
        return Arrays.stream(values())
                .filter(lie -> lie.toString().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "no lie is called \"" + name + "\"; there are " + Arrays.toString(values())));
    }

    Deceit toldBy(Forger forger) {
        return deceit.apply(forger);
    }

    /** As a workload's faults.csv has it: bad_shares. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
