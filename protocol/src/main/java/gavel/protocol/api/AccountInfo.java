package gavel.protocol.api;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Money;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.AuctionKeys;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Ledger;
import gavel.wire.Added;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** An account's balance, and the unsettled auctions that it may bid in. */
public record AccountInfo(Balance balance, List<Admission> admissions) {
    /**
     * The account's key and funds in one auction, which differ from its present ones after a key change or payout.
     *
     * @param withdrawnLots how many the exchange has taken out, if any. It tells a client when to read the auction again
     */
    public record Admission(
            Digest auction, VerifyingKey key, @Added Optional<Integer> withdrawnLots, Money funds) {}

    public static AccountInfo of(Ledger ledger, int number, Money held) {
        List<Admission> admissions = new ArrayList<>();
        for (Auction auction : ledger.unsettled()) {
            AuctionKeys keys = auction.bidders().keys(number);
            if (!keys.suspended()) {
                admissions.add(new Admission(
                        auction.id(),
                        keys.key(),
                        Ended.unlessEmpty(auction.withdrawnLots()).map(List::size),
                        new Money(auction.bidders().fundsCents(number))));
            }
        }
        return new AccountInfo(Balance.of(ledger.account(number), held), admissions);
    }

    public Optional<Admission> admission(Digest auction) {
        return admissions.stream()
                .filter(admission -> admission.auction().equals(auction))
                .findFirst();
    }
}
