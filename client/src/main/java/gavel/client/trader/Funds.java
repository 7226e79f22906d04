package gavel.client.trader;

import gavel.protocol.Money;
import gavel.protocol.api.AccountInfo;
import gavel.wire.Digest;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * An account's deposits in all unsettled auctions, against what it has. An exposure under a credit limit counts as a deposit.
 * A charge in one auction comes out of the funds of
 * the others, so the deposits together must fit the least funds that it has in any of them.
 *
 * @param holdsMore whether bids with unknown amounts add to an exposure
 * @param books of each unsettled auction
 */
record Funds(Money funds, BigInteger heldCents, boolean holdsMore, List<UncommittedBooks> books) {
    /**
     * @param admissions to the unsettled auctions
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
        for (AccountInfo.Admission admission : admissions) {
            Holdings holdings = words.apply(admission.auction()).holdings();
            BigInteger cents = holdings.cents();
            holdsMore |= !holdings.unknown().isEmpty();
            held = held.add(cents);
            if (!words.apply(admission.auction()).hasLimit()) {
                unseenDeposits = unseenDeposits.subtract(cents);
            }
            if (cents.signum() > 0 || wanted.equals(Optional.of(admission.auction()))) {
                least = Collections.min(List.of(least, admission.funds()));
            }
        }
        List<UncommittedBooks> books = admissions.stream()
                .map(admission -> new UncommittedBooks(words.apply(admission.auction()), _ -> false))
                .toList();
        return new Funds(least, held.add(unseenDeposits.max(BigInteger.ZERO)), holdsMore, books);
    }

    /** As a new book in this listing finds them, since it ends the earlier ones. */
    Funds forABookIn(Words listing) {
        return new Funds(
                funds,
                heldCents,
                holdsMore,
                books.stream().filter(it -> !it.listing().equals(listing)).toList());
    }

    /** The same for a book on these lots, which ends only the earlier ones that keep to them. */
    Funds forAPartOf(Words listing, Predicate<String> lots) {
        return new Funds(
                funds,
                heldCents,
                holdsMore,
                books.stream()
                        .map(it -> it.listing().equals(listing) ? new UncommittedBooks(listing, lots) : it)
                        .toList());
    }

    Funds holding(BigInteger moreCents) {
        return new Funds(funds, heldCents.add(moreCents), holdsMore, books);
    }

    Optional<Money> excess() {
        BigInteger over = freeCents().negate();
        return Optional.of(over).filter(cents -> cents.signum() > 0).map(Funds::capped);
    }

    static Money capped(BigInteger cents) {
        return new Money(cents.min(BigInteger.valueOf(Money.MAX_CENTS)).longValue());
    }

    /** Says why the account cannot put down so much more, if it cannot. */
    Optional<String> lack(BigInteger moreCents, boolean underLimit) {
        if (moreCents.signum() <= 0) {
            return Optional.empty();
        }
        BigInteger free = books.stream()
                .map(UncommittedBooks::cents)
                .reduce(freeCents(), BigInteger::subtract)
                .max(BigInteger.ZERO);
        return moreCents.compareTo(free) <= 0
                ? Optional.empty()
                : Optional.of("%s %s, and the account has %s free%s"
                        .formatted(
                                underLimit ? "the exposure would rise by" : "the deposits come to",
                                new BigDecimal(moreCents, 2),
                                new BigDecimal(free, 2),
                                books.stream()
                                        .filter(it -> it.cents().signum() > 0)
                                        .map(UncommittedBooks::advice)
                                        .collect(Collectors.joining())));
    }

    BigInteger freeCents() {
        return BigInteger.valueOf(funds.cents()).subtract(heldCents);
    }
}
