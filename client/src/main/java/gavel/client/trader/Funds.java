package gavel.client.trader;

import gavel.client.trader.Prospects.Prospect;
import gavel.protocol.Money;
import gavel.protocol.api.AccountInfo;
import gavel.wire.Digest;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * An account's deposits in all unsettled auctions, against what it has. An exposure under a credit limit counts as a deposit.
 * A charge in one auction comes out of the funds of the others, so the deposits together must fit the least funds that it has in any
 * of them.
 *
 * @param holdsMore whether bids with unknown amounts add to an exposure
 * @param listings those that draw on the funds
 */
record Funds(Money funds, BigInteger heldCents, boolean holdsMore, List<Words> listings) {
    /**
     * What an instruction asks of the funds.
     *
     * @param riseCents how much more of them it may need
     * @param lack why the account cannot put that down, if it cannot
     */
    record Claim(BigInteger riseCents, Optional<String> lack) {}

    /**
     * @param admissions of one answer about the account, so that an auction either holds its funds or has been charged to them
     * @param wanted the auction that more may be bid in
     * @param unseen what validators say is held, if some of the auctions cannot be read
     */
    static Funds of(
            List<AccountInfo.Admission> admissions,
            Function<Digest, Words> words,
            Optional<Digest> wanted,
            Money unseen) {
        BigInteger held = BigInteger.ZERO;
        BigInteger unseenDeposits = BigInteger.valueOf(unseen.cents());
        Money least = Money.MAX;
        boolean holdsMore = false;
        List<Words> listings = new ArrayList<>();
        for (AccountInfo.Admission admission : admissions) {
            Words listing = words.apply(admission.auction());
            listings.add(listing);
            BigInteger cents = listing.holdings().cents();
            holdsMore |= !listing.holdings().unknown().isEmpty();
            held = held.add(cents);
            if (!listing.hasLimit()) {
                unseenDeposits = unseenDeposits.subtract(cents);
            }
            if (cents.signum() > 0
                    || wanted.equals(Optional.of(admission.auction()))
                    || listing.sets().uncommitted().findAny().isPresent()) {
                least = Collections.min(List.of(least, admission.funds()));
            }
        }
        return new Funds(least, held.add(unseenDeposits.max(BigInteger.ZERO)), holdsMore, listings);
    }

    Funds holding(BigInteger moreCents) {
        return new Funds(funds, heldCents.add(moreCents), holdsMore, listings);
    }

    Optional<Money> excess() {
        BigInteger over = freeCents().negate();
        return Optional.of(over).filter(cents -> cents.signum() > 0).map(Funds::capped);
    }

    static Money capped(BigInteger cents) {
        return new Money(cents.min(BigInteger.valueOf(Money.MAX_CENTS)).longValue());
    }

    /** An instruction passes if the account's total fits or does not grow, whichever of the entries and books in doubt count. */
    Claim judge(Words listing, Request request, List<Draft> drafts) {
        if (drafts.stream().allMatch(draft -> draft.amount().isEmpty())) {
            return new Claim(BigInteger.ZERO, Optional.empty());
        }
        Holdings held = listing.holdings();
        List<Prospect> all = request instanceof Request.Book
                ? List.of(new Prospect(held.cents(), held.centsOf(drafts), false))
                : request.isABook() ? new Prospects(listing).ofAPart(drafts) : new Prospects(listing).ofSingles(drafts);
        return new Claim(
                all.stream().map(Prospect::riseCents).reduce(BigInteger.ZERO, BigInteger::max),
                all.stream()
                        .filter(it -> it.riseCents().signum() > 0)
                        .max(Comparator.comparing(Prospect::afterCents))
                        .flatMap(worst -> lack(listing, worst)));
    }

    private Optional<String> lack(Words listing, Prospect worst) {
        BigInteger free = freeCents();
        StringBuilder advice = new StringBuilder();
        for (Words each : listings) {
            boolean isOwn = each.equals(listing);
            BigInteger kept =
                    isOwn ? worst.beforeCents().subtract(each.holdings().cents()) : new Prospects(each).keptCents();
            free = free.subtract(kept);
            if (kept.signum() > 0) {
                advice.append(
                        ". Another %s is kept for a book in %s that is not known to be committed: set a book there to free it"
                                .formatted(
                                        capped(kept),
                                        each.terms().orElseThrow().listing().name()));
            } else if (isOwn && worst.restsOnABook()) {
                advice.append(". That reckons with a book that is not known to be committed");
            }
        }
        return worst.riseCents().compareTo(free) <= 0
                ? Optional.empty()
                : Optional.of("%s %s, and the account has %s free%s"
                        .formatted(
                                listing.hasLimit() ? "the exposure would rise by" : "the deposits come to",
                                new BigDecimal(worst.riseCents(), 2),
                                new BigDecimal(free.max(BigInteger.ZERO), 2),
                                advice));
    }

    private BigInteger freeCents() {
        return BigInteger.valueOf(funds.cents()).subtract(heldCents);
    }
}
