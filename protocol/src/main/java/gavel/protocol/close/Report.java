package gavel.protocol.close;

import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import gavel.wire.Domain;

/** A process's word that it has sealed an auction, with its tips and its open claims. */
public record Report(Cut claims, Vote vote) {
    private static final Domain STATEMENT = new Domain("report-2");

    public static Digest statement(Digest auction, Cut claims) {
        return STATEMENT.hash(auction, claims);
    }
}
