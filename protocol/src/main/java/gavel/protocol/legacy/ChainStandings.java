package gavel.protocol.legacy;

import gavel.protocol.bid.SlotTable;
import gavel.protocol.ledger.Auction;
import gavel.protocol.tally.Register;
import gavel.protocol.tally.Standing;
import gavel.protocol.tally.Standings;
import gavel.wire.Digest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The standings of an auction that a release up to 3.0.0 listed, where a bid was a chain of changes.
 *
 * <ul>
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
public final class ChainStandings extends Standings {
    private final Changes all;
    private final boolean takesLeast;

    /** For each bid that had been out, and its affirmations: the one that brought it back, plus one. Few cuts need it. */
    private int @Nullable [] comebacks;

    public ChainStandings(Register cut, Auction auction, int shard) {
        super(cut, auction, shard);
        this.all = new Changes(cut);
        this.takesLeast = auction.listedSinceUpgrade();
        int[] changes = cut.slots().filter(all::isChange).toArray();
        Funds funds = new Funds(changes.length);
        accountKeys().forEach(funds::open);
        funds.judge(funds.inRankOrder(Arrays.stream(changes)
                .filter(slot -> !funds.judgedKeys.get(cut.key(slot)))
                .toArray()));
        funds.overrideEarlierRevisions();
        cut.retired().filter(all::isAffirmation).forEach(this::affirm);
    }

    @Override
    protected Optional<Digest> replaces(int slot) {
        return all.isChange(slot) ? Optional.of(all.original(slot)) : Optional.empty();
    }

    @Override
    protected int tieSlot(int bid, IntToLongFunction amountCents) {
        return tieSlot(bid);
    }

    private int tieSlot(int slot) {
        return comebacks == null || comebacks[slot] == 0 ? slot : comebacks[slot] - 1;
    }

    private void setTieSlot(int slot, int from) {
        if (comebacks == null) {
            comebacks = new int[register.numbers()];
        }
        comebacks[slot] = from + 1;
    }

    /** The walks in rank order that give well-signed slots their standings. */
    private final class Funds {
        /** By key. */
        private final long[] leftCents = new long[register.keyCount()];

        private final BitSet judgedKeys = new BitSet();

        private final LatestChanges latest;
        private final BitSet changes = new BitSet();
        private final BitSet withdrawn = new BitSet();

        /** What the slots of the key that is being judged take, if that can be less than their deposits. */
        private @Nullable LeastDeposits lowered;

        Funds(int changeCount) {
            this.latest = new LatestChanges(register, changeCount);
        }

        /** Judges all of an account's slots, unless its funds cover them. */
        void open(int key) {
            leftCents[key] = fundsCents(key);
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
            int[] slots = Arrays.stream(some).filter(slot -> isWellSigned(slot)).toArray();
            register.sortByRank(slots);
            return slots;
        }

        void judge(int[] slots) {
            // A slot holds no deposit until its turn.
            for (int slot : slots) {
                set(slot, Standing.VOID);
            }
            for (int slot : slots) {
                set(slot, all.isChange(slot) ? judgeChange(slot) : judgeBid(slot, 0));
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
            int original = register.find(all.original(slot));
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
                if (all.isAffirmation(slot)) {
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
            int bid = all.affirmed(slot);
            boolean follows = old != SlotTable.ABSENT && all.isAffirmation(old) && all.affirmed(old) == bid;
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
        int bid = all.affirmed(slot);
        if (standing(slot) == Standing.FUNDED && mayAffirm(slot, bid)) {
            set(bid, Standing.FUNDED);
            set(slot, Standing.APPLIED);
            if (comebacks != null && comebacks[slot] != 0 && register.ranksBefore(tieSlot(bid), tieSlot(slot))) {
                setTieSlot(bid, tieSlot(slot));
            }
        } else if (standing(slot) == Standing.FUNDED || standing(slot) == Standing.WITHDRAWN) {
            set(slot, Standing.VOID);
        }
    }

    private boolean mayAffirm(int slot, int bid) {
        Digest original = all.original(slot);
        return isBidOf(register.key(slot), bid)
                && !all.isAffirmation(bid)
                && register.depositCents(bid) <= register.depositCents(slot)
                && (register.slot(bid).equals(original)
                        || (all.isChange(bid) && all.original(bid).equals(original)));
    }

    private long revision(int slot) {
        return register.revision(slot);
    }

    private boolean isBidOf(int key, int slot) {
        return slot != SlotTable.ABSENT
                && register.key(slot) == key
                && isWellSigned(slot)
                && !register.isWithdrawal(slot);
    }
}
