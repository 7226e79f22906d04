package gavel.protocol.tally;

import gavel.crypto.sign.VerifyingKey;
import gavel.crypto.tdh2.Ciphertext;
import gavel.protocol.Listing;
import gavel.protocol.lane.Rank;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Bidders;
import gavel.protocol.legacy.ChainStandings;
import gavel.protocol.market.Collateral;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * One shard's cut with every rule applied that needs no amount. A slot goes by its number in the {@link Register}.
 * Immutable once made. This class judges the signatures, and a subclass applies the rules that the auction was listed under.
 */
public abstract class Standings {
    private static final Domain PAGE_SALT = new Domain("page-salt");
    private static final int NOBODY = -1;

    protected final Register register;

    private final Digest auction;
    private final Listing listing;
    private final boolean hasCreditLimit;
    private final Bidders bidders;
    private final Ciphertext firstReserve;
    private final int shard;
    private final int[] accountsByKey;

    /** The slots that have been given a standing. Most have not, and this stays in the cache. */
    private final BitSet judged = new BitSet();

    /** For each of those, a {@link Standing}'s ordinal. */
    private final byte[] standings;

    /** Every slot that is well signed starts as {@link Standing#FUNDED}. */
    protected Standings(Register cut, Auction auction, int shard) {
        this.register = cut;
        this.auction = auction.id();
        this.listing = auction.listing();
        this.hasCreditLimit = listing.market().collateral() == Collateral.LIMIT;
        this.bidders = auction.bidders();
        this.firstReserve = auction.reserves().getFirst();
        this.shard = shard;
        this.accountsByKey = IntStream.range(0, cut.keyCount())
                .map(key -> ownerOf(cut.table().keyWithNumber(key)))
                .toArray();
        this.standings = new byte[cut.numbers()];
        cut.copies().settle(this::hasAccount);
        cut.copies().unverified().forEach(slot -> set(slot, Standing.BAD_SIGNATURE));
        for (int key = 0; key < accountsByKey.length; key++) {
            if (accountsByKey[key] == NOBODY) {
                for (int slot : cut.slotsOfKey(key)) {
                    set(slot, Standing.BAD_SIGNATURE);
                }
            }
        }
    }

    /**
     * Applies the rules.
     *
     * @param cut every batch in the shard's cut. From now on it belongs to the object that is returned.
     * @param auction from its close entry on, when nothing that is read here changes any more
     */
    public static Standings of(Register cut, Auction auction, int shard) {
        return auction.hasLines() ? new LineStandings(cut, auction, shard) : new ChainStandings(cut, auction, shard);
    }

    /** What the slot's row names as replaced. */
    protected abstract Optional<Digest> replaces(int slot);

    /** The slot whose rank a valid bid has in a tie. */
    protected abstract int tieSlot(int bid, IntToLongFunction amountCents);

    protected final Standing standing(int slot) {
        return judged.get(slot) ? Standing.numbered(standings[slot]) : Standing.FUNDED;
    }

    protected final void set(int slot, Standing standing) {
        judged.set(slot);
        standings[slot] = (byte) standing.ordinal();
    }

    protected final boolean isWellSigned(int slot) {
        return standing(slot) != Standing.BAD_SIGNATURE;
    }

    /** The numbers of the keys that belong to this shard's accounts. */
    protected final IntStream accountKeys() {
        return IntStream.range(0, accountsByKey.length).filter(this::hasAccount);
    }

    protected final boolean hasAccount(int key) {
        return accountsByKey[key] != NOBODY;
    }

    /** Of the account with one of the {@link #accountKeys}. */
    protected final long fundsCents(int key) {
        return bidders.fundsCents(accountsByKey[key]);
    }

    final Register register() {
        return register;
    }

    final Digest auction() {
        return auction;
    }

    final Listing listing() {
        return listing;
    }

    /**
     * A page's salt, if the auction is confidential. All validators and the audit must find the same, and no trader may. So it hashes a
     * sealed reserve, which is random and is only in the log.
     */
    final Optional<Digest> salt(int leaf) {
        return listing.isConfidential() ? Optional.of(PAGE_SALT.hash(firstReserve, shard, leaf)) : Optional.empty();
    }

    /** If so, deposits mean nothing, and {@link Credit} judges the funds once the amounts are known. */
    final boolean hasCreditLimit() {
        return hasCreditLimit;
    }

    /** The number of the account with one of the {@link #accountKeys}. */
    final int account(int key) {
        return accountsByKey[key];
    }

    final Rank rank(int slot) {
        Sets sets = register.sets();
        Rank rank = register.copies().rank(sets.ranksFrom(slot), shard);
        return sets.isInCompleteSet(slot) ? rank.ofMember(register.table().placeInSet(slot)) : rank;
    }

    /** The commit that the slot's row stands for too, if it is the first member of a complete set. */
    final Optional<Digest> commit(int slot) {
        Sets sets = register.sets();
        return sets.isInCompleteSet(slot) && register.table().placeInSet(slot) == 0
                ? Optional.of(register.slot(sets.commitOf(slot)))
                : Optional.empty();
    }

    final int shard() {
        return shard;
    }

    /** The name of the account with this key's number, or "" if there is none that may bid here. */
    final String name(int key) {
        return accountsByKey[key] == NOBODY ? "" : bidders.name(accountsByKey[key]);
    }

    private int ownerOf(VerifyingKey key) {
        int account = bidders.number(key);
        return account >= 0 && bidders.shard(account) == shard ? account : NOBODY;
    }
}
