package gavel.protocol.ledger;

import gavel.crypto.sign.VerifyingKey;
import gavel.wire.Digest;
import java.util.stream.LongStream;

/** Says which of an account's keys an auction takes, also once it has ended. */
public final class AuctionKeys {
    private AuctionKeys() {}

    /** The auction must be listed. */
    public static VerifyingKey of(Ledger ledger, Account account, Digest auction) {
        if (account.terms().size() == 1) {
            return account.key();
        }
        int number = ledger.auction(auction)
                .map(Auction::number)
                .orElseGet(() -> number(ledger, ledger.ended(auction).orElseThrow()));
        return account.termsIn(number).key();
    }

    /** A listing has a block to itself, so heights give the order listed. */
    private static int number(Ledger ledger, Ended auction) {
        return (int) LongStream.concat(
                        ledger.ended().stream().mapToLong(Ended::listedAt),
                        ledger.unsettled().stream().mapToLong(Auction::listedAt))
                .filter(height -> height < auction.listedAt())
                .count();
    }
}
