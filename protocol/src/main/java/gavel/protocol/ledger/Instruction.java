package gavel.protocol.ledger;

import gavel.crypto.sign.VerifyingKey;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.Names;
import gavel.protocol.Placement;
import gavel.protocol.Roster;
import gavel.protocol.bid.Amounts;
import gavel.protocol.market.Capacity;
import gavel.protocol.tally.RowsStored;
import gavel.wire.Added;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Tag;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What the exchange can order. Each takes effect whole or not at all, and giving it twice does no more than once. */
public sealed interface Instruction extends Order.Content {
    /** The most accounts in one order. */
    int MAX_ROWS = 50_000;

    Domain TOPIC = new Domain("order-topic");

    /** What it is about. A command's repeat has the same topic even if its close, deposits or order of rows differ. */
    default Digest topic() {
        return switch (this) {
            case Enrol enrol ->
                TOPIC.hash(
                        "accounts",
                        enrol.accounts().stream()
                                .map(Enrolment::account)
                                .sorted()
                                .collect(Collectors.joining(",")));
            case Credit credit -> TOPIC.hash("reference", credit.reference());
            case PayOut payOut -> TOPIC.hash("reference", payOut.reference());
            case PayOutV1 payOut -> TOPIC.hash("reference", payOut.reference());
            case ListAuction terms -> Drop.listings(terms.listing().name()).topic();
            case ListAuctionV1 terms -> terms.current().topic();
            case SuspendV1 suspend -> TOPIC.hash("suspension", suspend.account());
            case Suspend suspend -> TOPIC.hash("suspension", suspend.account());
            case ChangeKey change -> Drop.keys(change.account()).topic();
            case Revoke revoke -> Drop.keys(revoke.account()).topic();
            case Cancel cancel -> Drop.cancellations(cancel.auction()).topic();
            case WithdrawLots lots -> TOPIC.hash("lots", lots);
            case Amend amend -> TOPIC.hash("amendment", amend);
            case Curtail curtail -> TOPIC.hash("curtailment", curtail.auction());
            case GrantKey grant -> TOPIC.hash("grant", grant.name());
            case RevokeKey revoke -> TOPIC.hash("end of a grant", revoke.name());
            case SetRoot _ -> TOPIC.hash("root");
            case TwoSignatures _ -> TOPIC.hash("two signatures");
            case Allow _ -> TOPIC.hash("allowances");
            case Place _ -> TOPIC.hash("placement");
            case Drop drop -> drop.dropped();
            case DropV1 drop -> drop.topic();
            case HandOver _, HandOverV1 _ -> TOPIC.hash("handover");
            case Recall _, RecallV1 _ -> TOPIC.hash("recall");
            case Inherit inherit -> TOPIC.hash("inheritance", inherit.page());
            case InheritV1 inherit -> inherit.current().topic();
        };
    }

    /** A key with any of these may give it. The root may give every order. */
    default Set<Role> givenBy() {
        return switch (this) {
            case ListAuction _, Cancel _, OnOpenLots _, Curtail _, Recall _ -> Set.of(Role.MARKET);
            case Enrol _, Allow _, Suspend _, Revoke _, ChangeKey _ -> Set.of(Role.ACCOUNTS);
            case Credit _, PayOut _ -> Set.of(Role.MONEY);
            case Drop drop -> Set.of(drop.kind() == Drop.Kind.KEYS ? Role.ACCOUNTS : Role.MARKET);
            case DropV1 _ -> Set.of(Role.MARKET, Role.ACCOUNTS);
            case OnKeys _, Place _, HandOver _, Inherit _ -> Set.of();
            case ListAuctionV1 _, SuspendV1 _, PayOutV1 _, RecallV1 _, HandOverV1 _, InheritV1 _ -> Set.of();
        };
    }

    /** Whether it gives an account money, pays that out, or lets another key spend it. The root can ask for two signatures on those. */
    default boolean needsTwoKeys(Edition rules) {
        return this instanceof PayOut
                || this instanceof PayOutV1
                || this instanceof ChangeKey
                || this instanceof Revoke
                || (rules.has(Edition.V7) && (this instanceof Credit || this instanceof Curtail));
    }

    /** Whether it races an auction's cuts or a thief's orders, so that validators hold it and put it first. */
    default boolean isUrgent() {
        return this instanceof Cancel
                || this instanceof OnOpenLots
                || this instanceof Revoke
                || this instanceof RevokeKey
                || (this instanceof Suspend it && it.suspended());
    }

    /** Whether it keeps its meaning in the blocks that have it, but may enter no new one. */
    default boolean isRetired() {
        return this instanceof ListAuctionV1
                || this instanceof SuspendV1
                || this instanceof RecallV1
                || this instanceof DropV1;
    }

    /**
     * One new account.
     *
     * @param deposit what the account's clients put down on a lot that lists no deposit
     */
    record Enrolment(String account, VerifyingKey key, Optional<Money> deposit) {
        public Enrolment {
            Names.check("account", account);
        }
    }

    record Transfer(String account, Money amount) {
        public Transfer {
            Names.check("account", account);
        }
    }

    /** Opens accounts. For one that already has or had this key, it only sets the flat deposit. */
    @Tag(1)
    record Enrol(List<Enrolment> accounts) implements Instruction {
        public Enrol {
            accounts = rows(accounts);
        }
    }

    /** How many bids an account may send in an auction. A change of price is one more, and a withdrawal is none. */
    record Allowance(String account, int bids) {
        public Allowance {
            Names.check("account", account);
            if (bids < 0) {
                throw new IllegalArgumentException("an allowance cannot be negative");
            }
        }
    }

    /** Takes the place of all earlier allowances, at once and in open auctions too. Every other account has the default. */
    @Tag(30)
    record Allow(List<Allowance> allowances) implements Instruction {
        public Allow {
            allowances = allowances.isEmpty() ? List.of() : rows(allowances);
            Set<String> named = new HashSet<>();
            for (Allowance row : allowances) {
                if (!named.add(row.account())) {
                    throw new IllegalArgumentException("account " + row.account() + " has two allowances");
                }
            }
        }
    }

    /**
     * Adds money to accounts.
     *
     * @param reference the exchange's name for this movement of money, which happens once under that name
     */
    @Tag(2)
    record Credit(String reference, List<Transfer> transfers) implements Instruction {
        public Credit {
            Names.check("reference", reference);
            transfers = rows(transfers);
        }
    }

    /**
     * Opens an auction for bidding.
     *
     * @param reserves one for each lot, in the listing's order
     */
    @Tag(16)
    record ListAuction(Listing listing, List<Ciphertext> reserves) implements Instruction {
        private static final Domain DIGEST = new Domain("terms");

        /** The year 2200. Sums of times and waits then stay far from overflow. */
        private static final long LAST_CLOSE_NS = 7_258_118_400_000_000_000L;

        public ListAuction {
            reserves = List.copyOf(reserves);
            if (reserves.size() != listing.lots().size()) {
                throw new IllegalArgumentException(
                        reserves.size() + " reserves for " + listing.lots().size() + " lots");
            }
            if (reserves.stream().anyMatch(reserve -> reserve.body().length != Amounts.SIZE)) {
                throw new IllegalArgumentException("a sealed reserve has a body of " + Amounts.SIZE + " bytes");
            }
            if (listing.closeNs() >= LAST_CLOSE_NS) {
                throw new IllegalArgumentException("the close must be before the year 2200");
            }
        }

        public Digest digest() {
            return DIGEST.hash(this);
        }
    }

    /** A {@link ListAuction} as logs up to 3.0.0 have it. The auction's bids are chains of changes, and not lines. */
    @Tag(3)
    record ListAuctionV1(Listing listing, List<Ciphertext> reserves) implements Instruction {
        public ListAuctionV1 {
            reserves = new ListAuction(listing, reserves).reserves();
        }

        public ListAuctionV1(ListAuction terms) {
            this(terms.listing(), terms.reserves());
        }

        public ListAuction current() {
            return new ListAuction(listing, reserves);
        }
    }

    /** A {@link Suspend} as logs up to 3.0.0 have it. It reaches no auction that is listed already. */
    @Tag(4)
    record SuspendV1(String account, boolean suspended) implements Instruction {
        public SuspendV1 {
            Names.check("account", account);
        }
    }

    /**
     * Bars an account from later auctions, and for good voids its entries in the open ones that it is in time for. With
     * {@code false} it admits the account again, to later auctions only.
     */
    @Tag(17)
    record Suspend(String account, boolean suspended) implements Instruction {
        public Suspend {
            Names.check("account", account);
        }
    }

    /**
     * Revokes every other key that the account has had. In the open auctions that it is in time for, their entries are void
     * and this key takes their place at once.
     *
     * @param replacement a new key, or the present one after a planned change
     */
    @Tag(18)
    record Revoke(String account, VerifyingKey replacement) implements Instruction {
        public Revoke {
            Names.check("account", account);
        }
    }

    /** A planned change. Auctions listed after this take the new key, and those listed before it still take the old one. */
    @Tag(5)
    record ChangeKey(String account, VerifyingKey key) implements Instruction {
        public ChangeKey {
            Names.check("account", account);
        }
    }

    /** Pays once the auctions listed before it have ended, as much as their charges leave. Later ones cannot use it. */
    @Tag(10)
    record PayOut(String reference, List<Transfer> transfers) implements Instruction {
        public PayOut {
            Names.check("reference", reference);
            transfers = rows(transfers);
        }
    }

    /** A {@link PayOut} as logs up to 1.2.0 have it. It leaves no {@link Payout}, which would change their checkpoints. */
    @Tag(6)
    record PayOutV1(String reference, List<Transfer> transfers) implements Instruction {
        public PayOutV1 {
            Names.check("reference", reference);
            transfers = rows(transfers);
        }
    }

    /**
     * Ends an auction without a result.
     *
     * @param newCloseNs for a postponement, until when validators keep the lots' room
     * @param reason public text, which whoever shows it must escape
     */
    @Tag(7)
    record Cancel(Digest auction, @Added Optional<Long> newCloseNs, String reason) implements Instruction {
        public static final int MAX_REASON_CHARS = 200;

        public Cancel {
            if (reason.isBlank()
                    || reason.length() > MAX_REASON_CHARS
                    || reason.chars().anyMatch(Character::isISOControl)) {
                throw new IllegalArgumentException("a reason is one line of 1 to " + MAX_REASON_CHARS + " characters");
            }
        }

        public Cancel(Digest auction, String reason) {
            this(auction, Optional.empty(), reason);
        }
    }

    /** It changes what one auction sells, and so must come before that one's close. */
    sealed interface OnOpenLots extends Instruction {
        Digest auction();
    }

    /**
     * Takes lots out of an open auction for good. Their bids count for nothing, and all others stand.
     *
     * @param lots positions in the listing
     */
    @Tag(20)
    record WithdrawLots(Digest auction, List<Integer> lots) implements OnOpenLots {
        public WithdrawLots {
            lots = rows(lots);
        }
    }

    /** Changes what divisible lots of an open auction offer. All bids stand. */
    @Tag(21)
    record Amend(Digest auction, List<Capacity.Level> lots) implements OnOpenLots {
        public Amend {
            lots = Capacity.Level.rising(rows(lots));
        }
    }

    /**
     * Cuts the awards of a settled auction's lots, by the rule of {@link gavel.protocol.market.Curtailment}. The result stays as it was signed.
     *
     * @param earlier how many curtailments the auction had when the refunds were worked out
     * @param refunds what this one adds to theirs
     * @param charged the settlement's proof of what each account was charged, which the ledger does not keep
     */
    @Tag(22)
    record Curtail(
            Digest auction, int earlier, List<Capacity.Level> lots, List<Transfer> refunds, List<RowsStored> charged)
            implements Instruction {
        public Curtail {
            lots = Capacity.Level.rising(rows(lots));
            refunds = refunds.isEmpty() ? List.of() : rows(refunds);
            charged = List.copyOf(charged);
        }
    }

    /** It changes the {@link ExchangeKeys}. */
    sealed interface OnKeys extends Instruction {}

    @Tag(23)
    record GrantKey(String name, VerifyingKey key, List<Role> roles) implements OnKeys {
        public GrantKey {
            Names.check("key", name);
            if (roles.isEmpty() || Set.copyOf(roles).size() < roles.size()) {
                throw new IllegalArgumentException("a key has at least one role, and each once");
            }
            roles = List.copyOf(roles);
        }
    }

    /** Ends a granted key's passes, and its orders that are not yet logged. The key itself may sign this, so that nobody has to fetch the root first. */
    @Tag(24)
    record RevokeKey(String name) implements OnKeys {
        public RevokeKey {
            Names.check("key", name);
        }
    }

    /** Replaces the root. Each key that is new to it must sign too. */
    @Tag(25)
    record SetRoot(ExchangeKeys.Root root) implements OnKeys {}

    /** Says whether an order that {@link #needsTwoKeys} gets no further with one. */
    @Tag(26)
    record TwoSignatures(boolean needed) implements OnKeys {}

    /** Changes the shards, or the accounts that are pinned to them, for the auctions that are listed after it. */
    @Tag(27)
    record Place(Placement placement) implements Instruction {}

    /**
     * Changes nothing, but overtakes the orders on a topic that were signed before it and still wait somewhere. It needs their role.
     *
     * @param name an auction's, an account's, or for cancellations the auction's id
     */
    @Tag(32)
    record Drop(Kind kind, String name) implements Instruction {
        public enum Kind {
            LISTINGS,
            KEYS,
            CANCELLATIONS
        }

        public Drop {
            name = switch (kind) {
                case LISTINGS -> Names.check("auction", name);
                case KEYS -> Names.check("account", name);
                case CANCELLATIONS -> Digest.fromHex(name).toString();
            };
        }

        public static Drop listings(String name) {
            return new Drop(Kind.LISTINGS, name);
        }

        public static Drop keys(String account) {
            return new Drop(Kind.KEYS, account);
        }

        public static Drop cancellations(Digest auction) {
            return new Drop(Kind.CANCELLATIONS, auction.toString());
        }

        private Digest dropped() {
            return switch (kind) {
                case LISTINGS -> TOPIC.hash("listing", name);
                case KEYS -> TOPIC.hash("key", name);
                case CANCELLATIONS -> TOPIC.hash("cancellation", Digest.fromHex(name));
            };
        }
    }

    /** A {@link Drop} as logs up to 6.0.0 have it. Its topic shows no role. */
    @Tag(14)
    record DropV1(Digest topic) implements Instruction {}

    /** Ends this cluster's log for good, and names the one cluster that may take over its accounts, whose roster names this one. */
    @Tag(11)
    record HandOver(Roster roster, ThresholdKey key) implements Instruction {
        public static HandOver to(Cluster next) {
            return new HandOver(next.roster(), next.key());
        }
    }

    /** One page of the previous cluster's final state. Every epoch after the first starts with these, in order. */
    @Tag(12)
    record Inherit(Roster roster, ThresholdKey key, CertifiedCheckpoint last, int page, byte[] bytes)
            implements Instruction {
        public Inherit {
            requirePage(bytes);
        }

        public static List<Inherit> from(Cluster previous, CertifiedCheckpoint last, List<byte[]> pages) {
            return IntStream.range(0, pages.size())
                    .mapToObj(page -> new Inherit(previous.roster(), previous.key(), last, page, pages.get(page)))
                    .toList();
        }
    }

    /** A {@link Recall} as logs of 3.0.0 have it. It only gives names to a ledger that holds none. */
    @Tag(15)
    record RecallV1(List<String> auctions) implements Instruction {
        public RecallV1 {
            auctions = new Recall(auctions).auctions();
        }
    }

    /**
     * Gives the names of all earlier clusters' auctions, oldest first, to a ledger that may lack some, since a handover by a
     * release up to 2.0.0 passed on none. It adds to those that the ledger has.
     */
    @Tag(19)
    record Recall(List<String> auctions) implements Instruction {
        public Recall {
            if (auctions.size() > Ledger.MAX_AUCTIONS) {
                throw new IllegalArgumentException("a cluster has at most " + Ledger.MAX_AUCTIONS + " auctions");
            }
            auctions = List.copyOf(auctions);
            auctions.forEach(name -> Names.check("auction", name));
        }
    }

    /** A {@link Roster} as logs up to 1.2.0 have it, with no predecessor. */
    record RosterV1(
            String name, int epoch, int threshold, int shards, VerifyingKey exchange, List<Roster.Member> members) {
        public RosterV1 {
            members = new Roster(name, epoch, threshold, shards, exchange, members).members();
        }

        Roster roster() {
            return new Roster(
                    name,
                    epoch,
                    threshold,
                    shards,
                    exchange,
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty(),
                    members);
        }
    }

    @Tag(8)
    record HandOverV1(RosterV1 roster, ThresholdKey key) implements Instruction {}

    @Tag(9)
    record InheritV1(RosterV1 roster, ThresholdKey key, CertifiedCheckpoint last, int page, byte[] bytes)
            implements Instruction {
        public InheritV1 {
            requirePage(bytes);
        }

        public Inherit current() {
            return new Inherit(roster.roster(), key, last, page, bytes);
        }
    }

    private static void requirePage(byte[] bytes) {
        if (bytes.length > Snapshot.PAGE_BYTES) {
            throw new IllegalArgumentException("a page has at most " + Snapshot.PAGE_BYTES + " bytes");
        }
    }

    private static <T> List<T> rows(List<T> rows) {
        if (rows.isEmpty() || rows.size() > MAX_ROWS) {
            throw new IllegalArgumentException("an order has 1 to " + MAX_ROWS + " rows, not " + rows.size());
        }
        return List.copyOf(rows);
    }
}
