package gavel.protocol.api;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Edition;
import gavel.protocol.Move;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.StoredBatch;
import gavel.protocol.ledger.Account;
import gavel.protocol.ledger.AuctionKeys;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.HandoverProof;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Payout;
import gavel.protocol.log.Block;
import gavel.protocol.log.Commit;
import gavel.protocol.tally.Page;
import gavel.protocol.tally.ProvedPage;
import gavel.protocol.tally.ProvedWins;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.SlotFate;
import gavel.wire.Added;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The replies that are lists. Where there is a {@code next}, the list goes on there. */
public final class Replies {
    private Replies() {}

    public record Auctions(List<AuctionInfo> auctions, Optional<Integer> next) {
        /**
         * Only an ended auction keeps its place, so the unsettled ones are all on the last page.
         *
         * @param all the ended ones in the order in which they ended, and then the others
         */
        public static Auctions page(List<AuctionInfo> all, int from) {
            int end = Math.min(all.size(), from + Limits.AUCTIONS_PER_PAGE);
            while (end < all.size() && !all.get(end - 1).hasEnded()) {
                end--;
            }
            return new Auctions(
                    all.subList(Math.min(from, end), end), Optional.of(end).filter(next -> next < all.size()));
        }
    }

    public record Moves(List<Move> moves) {}

    /** The id of the present placement, unless that is the roster's. */
    public record Placed(Optional<Digest> placement) {}

    /** The auctions in which a process has a part that it has not archived: how many, and the first few by name. */
    public record Unarchived(int count, List<String> names) {}

    /** A page of a shard's accounts, with the id of the placement that makes them so, unless that is the roster's. */
    public record Balances(@Added Optional<Digest> placement, List<Balance> balances, Optional<Integer> next) {}

    /** Where a page of the revealed set is: the query parameters that ask for it. */
    public record Place(int lot, int page) {
        /** The place after {@code page}, unless that is the last page of {@code lastLot}. */
        public static Optional<Place> after(Page page, int lastLot) {
            if (!page.endsLot()) {
                return Optional.of(new Place(page.lot(), page.number() + 1));
            }
            return page.lot() < lastLot ? Optional.of(new Place(page.lot() + 1, 0)) : Optional.empty();
        }
    }

    public record Pages(List<ProvedPage> pages, Optional<Place> next) {}

    /** It is empty if the validator does not have the signed winners, as it may not soon after the settlement. */
    public record Wins(Optional<ProvedWins> proved) {}

    /** One account's rows on a run of pages, with no proof. */
    public record AccountRows(List<RevealedRow> rows, Optional<Place> next) {
        public static AccountRows among(Pages run, Result result, String account) {
            return new AccountRows(
                    run.pages().stream()
                            .flatMap(page ->
                                    page.rows(result.lots().get(page.page().lot())).stream())
                            .filter(row -> row.account().equals(account))
                            .toList(),
                    run.next());
        }
    }

    /** One for each slot, in the order asked. */
    public record Fates(List<SlotFate> fates) {}

    /**
     * The answer to an {@link EntryQuestion}: the sums if it named no group, and otherwise entries.
     *
     * @param clockNs the validator's time as it answers
     * @param hasLines false if the auction was listed before 4.0.0, so that its entries follow the rules of that time
     * @param more whether to ask again, with these entries among the known
     */
    public record OwnEntries(
            long clockNs, boolean hasLines, AuctionKeys keys, byte[] sums, Entries entries, boolean more) {}

    /** A run of the log, lowest first. It may stop short of the height asked for. */
    public record Blocks(List<Block> blocks) {}

    /** A run of one lane, highest first. Each batch names the one below it. */
    public record Batches(List<StoredBatch> batches) {}

    /**
     * The cluster that this one has handed over to, if it has.
     *
     * @param proof the log's final checkpoint, which is certified a moment after the handover
     */
    public record Successor(Optional<Digest> cluster, Optional<CertifiedCheckpoint> proof) {}

    /** What a client needs to follow this cluster's handover, if it has made one. */
    public record Handover(Optional<HandoverProof> proof) {}

    /** The edition of the ledger's rules. */
    public record Rules(Edition edition) {}

    /** Whether the validator would vote for a handover to a cluster. */
    public record Acceptance(boolean accepted) {}

    /** Whether this cluster has yet to take over from the one before it. */
    public record Inheritance(boolean awaited) {}

    /** Whether a cluster before a handover had an auction of the name asked about. */
    public record InheritedName(boolean used) {}

    /**
     * What a cluster that has handed over must know of a key.
     *
     * @param barred whether the key asked about is revoked, or is a suspended account's
     * @param present whether it is an account's present key
     * @param first if an account has changed to this key, its first one, by which earlier clusters know it
     */
    public record BarredKey(boolean barred, boolean present, Optional<VerifyingKey> first) {
        public static BarredKey of(Ledger ledger, VerifyingKey key) {
            Optional<Account> owner = ledger.account(key);
            Optional<Account> user = owner.filter(account -> account.key().equals(key));
            return new BarredKey(
                    ledger.isRevoked(key) || owner.filter(Account::suspended).isPresent(),
                    user.isPresent(),
                    user.map(account -> account.keys().getFirst()).filter(first -> !first.equals(key)));
        }
    }

    /** How many blocks the log has, counting every one that was committed before the request. */
    public record Height(long height) {}

    /**
     * What the ledger remembers of one signed order.
     *
     * @param superseded whether a later order on its topic has taken effect
     */
    public record Standing(boolean decided, boolean superseded) {}

    /** The latest that a process knows of, with or without a quorum. The log has at least that many blocks. */
    public record LatestCommit(Optional<Commit> commit) {}

    /** Whether the validator has an urgent order on its disk, and has given no vote that could defeat it. */
    public record Holding(boolean holds) {}

    /** The digest of an unsettled auction's listing with its sealed reserves. */
    public record Terms(Digest digest) {}

    /** The dates of an account's last readmission, and of the suspension and the revocation that stand, if the ledger remembers them. */
    public record BarDates(Optional<Long> readmittedNs, Optional<Long> suspendedNs, Optional<Long> revokedNs) {}

    public record Payouts(List<Payout> payouts, Optional<Integer> next) {
        /** Whole payouts from the one with this number on, until they have as many rows as a page of accounts. */
        public static Payouts page(Ledger ledger, int from, Optional<String> reference) {
            List<Payout> all = ledger.payouts();
            List<Payout> page = new ArrayList<>();
            int rows = 0;
            for (int at = Math.max(0, from - ledger.firstPayout()); at < all.size(); at++) {
                Payout payout = all.get(at);
                if (reference.map(payout.reference()::equals).orElse(true)) {
                    if (rows >= Limits.ACCOUNTS_PER_PAGE) {
                        return new Payouts(page, Optional.of(ledger.firstPayout() + at));
                    }
                    page.add(payout);
                    rows += payout.rows().size();
                }
            }
            return new Payouts(page, Optional.empty());
        }
    }

    public record SnapshotPage(byte[] bytes) {}
}
