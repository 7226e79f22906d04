package gavel.core.message;

import gavel.protocol.close.Report;
import gavel.wire.Digest;
import java.util.Optional;

/** What one process tells another that has just started: all that the other may once have vouched for, in the log or in one auction. */
public record Memory(LogMemory log, Optional<OfAuction> auction) {
    /**
     * What a peer holds of one unsettled auction.
     *
     * @param yourReport signed by the one that asks, if it has been seen to seal. Nobody takes over another's seal.
     * @param lastOwner the lanes are those from the first owner that was asked for to this one
     */
    public record OfAuction(Digest auction, Optional<Report> yourReport, LaneMemory lanes, int lastOwner) {}
}
