package gavel.protocol.tally;

import gavel.protocol.bid.LineRules;
import gavel.protocol.ledger.Auction;
import gavel.wire.Digest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * The standings of an auction whose bids are lines. At most one key of an account is not barred, so each rule can go by
 * key, as the {@link Register} had to before the keys' accounts were final.
 */
final class LineStandings extends Standings {
    private final Lines lines;

    LineStandings(Register cut, Auction auction, int shard) {
        super(cut, auction, shard);
        this.lines = cut.lines();
        BitSet incomplete = cut.judgeLines(this::hasAccount);
        lines.overridden().forEach(slot -> setIfWellSigned(slot, Standing.WITHDRAWN));
        cut.withdrawals()
                .forEach(slot -> setIfWellSigned(slot, lines.isOverridden(slot) ? Standing.VOID : Standing.APPLIED));

        IntStream.range(0, cut.lots()).filter(auction::isWithdrawn).forEach(this::withdraw);
        incomplete.stream().forEach(slot -> setIfWellSigned(slot, Standing.INCOMPLETE));
        accountKeys().forEach(key -> {
            switch (auction.bidders().status(cut.table().keyWithNumber(key))) {
                case ADMITTED -> fund(key);
                case REVOKED -> bar(key, Standing.REVOKED);
                case SUSPENDED -> bar(key, Standing.SUSPENDED);
                case UNKNOWN -> throw new IllegalStateException("the key of " + name(key) + " has no status");
            }
        });
    }

    @Override
    protected Optional<Digest> replaces(int slot) {
        int below = lines.below(slot);
        return below == LineRules.NONE || !standing(slot).counts()
                ? Optional.empty()
                : Optional.of(register.slot(below));
    }

    @Override
    protected int tieSlot(int bid, IntToLongFunction amountCents) {
        return LineRules.tieEntry(lines, bid, amountCents);
    }

    /** Most accounts could pay for every entry that they ever sent, and their slots are not visited. */
    private void fund(int key) {
        if (!hasCreditLimit() && register.totalDepositsCents(key) > fundsCents(key)) {
            int[] standing = Arrays.stream(register.slotsOfKey(key))
                    .filter(slot -> standing(slot) == Standing.FUNDED)
                    .toArray();
            register.sortByRank(standing);
            LineRules.fund(lines, standing, fundsCents(key), slot -> set(slot, Standing.UNFUNDED));
        }
    }

    private void withdraw(int lot) {
        register.slots(lot).forEach(slot -> setIfWellSigned(slot, Standing.LOT_WITHDRAWN));
    }

    private void bar(int key, Standing standing) {
        for (int slot : register.slotsOfKey(key)) {
            setIfWellSigned(slot, standing);
        }
    }

    private void setIfWellSigned(int slot, Standing standing) {
        if (isWellSigned(slot)) {
            set(slot, standing);
        }
    }
}
