package gavel.protocol.tally;

import gavel.protocol.bid.LineRules;
import gavel.protocol.ledger.Auction;
import gavel.protocol.market.RadixOrder;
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
        BitSet mayLackFunds = new BitSet();
        accountKeys().forEach(key -> {
            switch (auction.bidders().status(cut.table().keyWithNumber(key))) {
                case ADMITTED -> noteIfShort(key, mayLackFunds);
                case REVOKED -> bar(key, Standing.REVOKED);
                case SUSPENDED -> bar(key, Standing.SUSPENDED);
                case UNKNOWN -> throw new IllegalStateException("the key of " + name(key) + " has no status");
            }
        });
        fund(mayLackFunds);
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

    private void noteIfShort(int key, BitSet keys) {
        if (!hasCreditLimit() && register.totalDepositsCents(key) > fundsCents(key)) {
            keys.set(key);
        }
    }

    /** Most accounts could pay for every entry that they ever sent. The others' bids are found in the table's order, which is quickest to read. */
    private void fund(BitSet keys) {
        if (keys.isEmpty()) {
            return;
        }
        int[] tops = lines.tops()
                .filter(slot -> keys.get(register.key(slot)) && standing(slot) == Standing.FUNDED)
                .toArray();
        long[] leftCents = new long[keys.length()];
        keys.stream().forEach(key -> leftCents[key] = fundsCents(key));
        for (int slot : tops) {
            int key = register.key(slot);
            leftCents[key] = Math.max(-1, leftCents[key] - register.depositCents(slot));
        }
        // Most of these can pay for what still stands.
        int[] bids = Arrays.stream(tops)
                .filter(slot -> leftCents[register.key(slot)] < 0)
                .toArray();
        long[] owners = Arrays.stream(bids).mapToLong(register::key).toArray();
        int[] byOwner = RadixOrder.rising(owners);
        for (int from = 0, to = 0; from < bids.length; from = to) {
            int key = (int) owners[byOwner[from]];
            while (to < bids.length && owners[byOwner[to]] == key) {
                to++;
            }
            int[] own = Arrays.stream(byOwner, from, to).map(at -> bids[at]).toArray();
            register.sortByRank(own);
            LineRules.fund(lines, own, fundsCents(key), slot -> set(slot, Standing.UNFUNDED));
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
