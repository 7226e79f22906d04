package gavel.protocol.tally;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Money;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Bidders;
import gavel.wire.Digest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's cut with every rule applied that needs no amount. A slot goes by its number in the {@link Register}.
 * Immutable once made.
 *
 * <ul>
 *   <li>A slot counts once: at its earliest well-signed copy, or at its earliest copy if none is well signed.
 *   <li>Each well-signed bid takes its deposit from what its account has left, or is unfunded. One that a later
 *       change overrides may {@link LeastDeposits take less}, unless a release before 3.0.0 listed the auction.
 *   <li>Of an account's changes that name one slot, the highest revision stands, and of equal ones the first. The
 *       named bid may rank earlier or later, or be missing.
 *   <li>A replacement is judged with the deposit freed that it would take the place of. If it is unfunded, it has
 *       changed nothing.
 *   <li>An affirmation is judged as a replacement. If it stands, the bid that it affirms does so in its place.
 *       In a tie that bid ranks from when it last began to stand.
 * </ul>
 *
 * <p>An account has one key in an auction, and no rule looks beyond one account. If its funds cover every deposit under
 * that key, its bids are funded in any order, so only its changes are visited.
 */
public final class Standings {
    private static final int NOBODY = -1;
    private static final Standing[] STANDINGS = Standing.values();

    private final Register register;
    private final Bidders bidders;
    private final boolean takesLeast;
    private final int shard;
    private final int[] accountsByKey;

    /** For each slot, a {@link Standing}'s ordinal. */
    private final byte[] standings;

    /** For each bid that had been out, and its affirmations: the one that brought it back, plus one. Few cuts need it. */
    private int @Nullable [] comebacks;

    /**
     * Applies the rules.
     *
     * @param cut every batch in the shard's cut. From now on it belongs to this object.
     * @param auction from its close entry on, when nothing that is read here changes any more
     */
    public Standings(Register cut, Auction auction, int shard) {
        this.register = cut;
        this.bidders = auction.bidders();
        this.takesLeast = auction.listedSinceUpgrade();
        this.shard = shard;
        this.accountsByKey = IntStream.range(0, cut.keyCount())
                .map(key -> account(cut.keyWithNumber(key)))
                .toArray();
        this.standings = new byte[cut.numbers()];
        Arrays.fill(standings, (byte) Standing.FUNDED.ordinal());
        cut.copies().unverified().forEach(slot -> set(slot, Standing.BAD_SIGNATURE));
        Funds funds = new Funds();
        for (int key = 0; key < accountsByKey.length; key++) {
            funds.open(key);
        }
        funds.judge(funds.inRankOrder(cut.changes()
                .filter(slot -> !funds.judgedKeys.get(cut.key(slot)))
                .toArray()));
        funds.overrideEarlierRevisions();
        cut.affirmations().forEach(this::affirm);
    }

    Register register() {
        return register;
    }

    int shard() {
        return shard;
    }

    Standing standing(int slot) {
        return STANDINGS[standings[slot]];
    }

    /** The name of the account with this key's number, or "" if there is none that may bid here. */
    String name(int key) {
        return accountsByKey[key] == NOBODY ? "" : bidders.name(accountsByKey[key]);
    }

    Offer offer(int slot, long amountCents) {
        return new Offer(
                register.slot(slot),
                name(register.key(slot)),
                new Money(amountCents),
                register.copies().rank(tieSlot(slot), shard));
    }

    boolean winsTie(int slot, int other) {
        return register.copies().ranksBefore(tieSlot(slot), tieSlot(other));
    }

    private int tieSlot(int slot) {
        return comebacks == null || comebacks[slot] == 0 ? slot : comebacks[slot] - 1;
    }

    private void setTieSlot(int slot, int from) {
        if (comebacks == null) {
            comebacks = new int[standings.length];
        }
        comebacks[slot] = from + 1;
    }

    private int account(VerifyingKey key) {
        int account = bidders.number(key);
        return account >= 0 && bidders.shard(account) == shard ? account : NOBODY;
    }

    /** The walks in rank order that give well-signed slots their standings. */
    private final class Funds {
        /** By key. */
        private final long[] leftCents = new long[accountsByKey.length];

        private final BitSet judgedKeys = new BitSet();

        private final LatestChanges latest = new LatestChanges(register, register.changeCount());
        private final BitSet changes = new BitSet();
        private final BitSet withdrawn = new BitSet();

        /** What the slots of the key that is being judged take, if that can be less than their deposits. */
        private @Nullable LeastDeposits lowered;

        /** Judges all of a key's slots, unless it is that of an account whose funds cover them. */
        void open(int key) {
            if (accountsByKey[key] == NOBODY) {
                for (int slot : register.slotsOfKey(key)) {
                    register.copies().disregardSignatures(slot);
                    set(slot, Standing.BAD_SIGNATURE);
                }
                return;
            }
            leftCents[key] = bidders.fundsCents(accountsByKey[key]);
            if (register.totalDepositsCents(key) > leftCents[key]) {
                judgedKeys.set(key);
                int[] slots = inRankOrder(register.slotsOfKey(key));
                lowered = takesLeast ? new LeastDeposits(register, slots) : null;
                judge(slots);
                lowered = null;
            }
        }

        /** Those that are well signed. */
        int[] inRankOrder(int[] some) {
            int[] slots =
                    Arrays.stream(some).filter(Standings.this::isWellSigned).toArray();
            register.copies().sort(slots, 0, slots.length);
            return slots;
        }

        void judge(int[] slots) {
            // A slot holds no deposit until its turn.
            for (int slot : slots) {
                set(slot, Standing.VOID);
            }
            for (int slot : slots) {
                set(slot, register.isChange(slot) ? judgeChange(slot) : judgeBid(slot, 0));
            }
        }

        private Standing judgeBid(int slot, long freedCents) {
            int key = register.key(slot);
            if (withdrawn.get(slot)) {
                return Standing.WITHDRAWN;
            }
            if (takenCents(slot) > leftCents[key] + freedCents) {
                return Standing.UNFUNDED;
            }
            leftCents[key] -= takenCents(slot);
            return Standing.FUNDED;
        }

        private long takenCents(int slot) {
            return lowered == null ? register.depositCents(slot) : lowered.takenCents(slot);
        }

        private Standing judgeChange(int slot) {
            changes.set(slot);
            int key = register.key(slot);
            int rival = latest.beside(slot);
            if (rival != SlotTable.ABSENT && revision(rival) >= revision(slot)) {
                return withdrawn.get(slot) ? Standing.WITHDRAWN : Standing.VOID;
            }
            int original = register.find(register.change(slot).original());
            int old = rival != SlotTable.ABSENT ? rival : original;
            boolean ownBid = isBidOf(key, old);
            long freedCents = ownBid && standing(old) == Standing.FUNDED ? takenCents(old) : 0;
            Standing standing;
            if (register.isWithdrawal(slot)) {
                standing = isBidOf(key, original) ? Standing.APPLIED : Standing.VOID;
            } else {
                standing = judgeBid(slot, freedCents);
            }
            if (standing != Standing.UNFUNDED) {
                if (register.isAffirmation(slot)) {
                    noteSince(slot, ownBid && standing(old) == Standing.FUNDED ? old : SlotTable.ABSENT);
                }
                latest.put(slot);
                leftCents[key] += freedCents;
                if (ownBid) {
                    withdrawn.set(old);
                    set(old, Standing.WITHDRAWN);
                }
            }
            return standing;
        }

        /** @param old what stood until this affirmation, if anything did */
        private void noteSince(int slot, int old) {
            int bid = register.affirmed(slot);
            boolean follows = old != SlotTable.ABSENT && register.isAffirmation(old) && register.affirmed(old) == bid;
            if (follows && comebacks != null) {
                comebacks[slot] = comebacks[old];
            } else if (!follows && old != bid) {
                setTieSlot(slot, slot);
            }
        }

        /** No deposit moves here. It makes an overridden change read the same, whenever it arrived. */
        void overrideEarlierRevisions() {
            changes.stream().forEach(slot -> {
                int last = latest.beside(slot);
                if (last != SlotTable.ABSENT && revision(slot) < revision(last)) {
                    set(slot, register.isWithdrawal(slot) ? Standing.VOID : Standing.WITHDRAWN);
                    if (register.isWithdrawal(last) && !register.isWithdrawal(slot)) {
                        set(last, Standing.APPLIED);
                    }
                }
            });
        }
    }

    /** No deposit moves here, since the affirmation has taken at least its bid's. */
    private void affirm(int slot) {
        int bid = register.affirmed(slot);
        if (standing(slot) == Standing.FUNDED && mayAffirm(slot, bid)) {
            set(bid, Standing.FUNDED);
            set(slot, Standing.APPLIED);
            if (comebacks != null && comebacks[slot] != 0 && winsTie(bid, slot)) {
                setTieSlot(bid, tieSlot(slot));
            }
        } else if (standing(slot) == Standing.FUNDED || standing(slot) == Standing.WITHDRAWN) {
            set(slot, Standing.VOID);
        }
    }

    private boolean mayAffirm(int slot, int bid) {
        Digest original = register.change(slot).original();
        return isBidOf(register.key(slot), bid)
                && !register.isAffirmation(bid)
                && register.depositCents(bid) <= register.depositCents(slot)
                && (register.slot(bid).equals(original)
                        || (register.isChange(bid)
                                && register.change(bid).original().equals(original)));
    }

    private long revision(int slot) {
        return register.change(slot).revision();
    }

    private boolean isBidOf(int key, int slot) {
        return slot != SlotTable.ABSENT
                && register.key(slot) == key
                && isWellSigned(slot)
                && !register.isWithdrawal(slot);
    }

    private boolean isWellSigned(int slot) {
        return standing(slot) != Standing.BAD_SIGNATURE;
    }

    private void set(int slot, Standing standing) {
        standings[slot] = (byte) standing.ordinal();
    }
}
