package gavel.rehearsal.workload;

import gavel.rehearsal.workload.BidRow.Flaw;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Makes the standard day from a recipe, in time order and in little memory. */
public final class StandardDay implements Workload.Bids {
    private static final String NOISY_ACCOUNT = "noisy";
    /** One account lives in one shard, so the busiest stays this size in days larger than the standard one. */
    private static final int BUSIEST_ACCOUNT_BIDS = 75_000;

    private static final int LATE_MS = 2_000;
    private static final double LATE_SHARE = 0.002;
    private static final double BURST_SHARE = 0.02;
    private static final int STANDARD_BURSTS = 10;
    /** The share of the rows for each way of being invalid: three flaws, over the deposit, and unfunded. */
    private static final double INVALID_SHARE = 0.002;

    private static final double RESENT_SHARE = 0.02;

    private final Recipe recipe;
    private final LongTail lots;
    private final LongTail accounts;
    private final long[] usualPrices;

    StandardDay(Recipe recipe) {
        this.recipe = recipe;
        lots = new LongTail(recipe.lots(), 0.10);
        accounts = new LongTail(recipe.accounts(), Math.min(0.05, (double) BUSIEST_ACCOUNT_BIDS / recipe.bids()));
        usualPrices = new SplittableRandom(~recipe.seed())
                .longs(recipe.lots(), 50, 500)
                .map(p -> p * 1000)
                .toArray();
    }

    public static Workload make(Recipe recipe, int validators, int threshold, Scenario scenario) {
        StandardDay bids = new StandardDay(recipe);
        Day day = new Day(
                Day.VERSION,
                validators,
                threshold,
                -recipe.biddingMs(),
                scenario.endsMs(),
                recipe,
                recipe.noisy() ? NOISY_ACCOUNT : null);
        SplittableRandom random = new SplittableRandom(recipe.seed() + 1);
        return new Workload(day, bids.lotRows(random), bids.accountRows(random), bids, scenario.faults(day));
    }

    @Override
    public void forEach(Consumer<BidRow> each) {
        new Pass(each).run();
    }

    private List<LotRow> lotRows(RandomGenerator random) {
        List<LotRow> rows = new ArrayList<>();
        for (long usual : usualPrices) {
            // One reserve in ten is near the top of what anyone offers, so that some lots go unsold.
            int percent = random.nextInt(10) == 0 ? random.nextInt(130, 180) : random.nextInt(50, 110);
            rows.add(new LotRow("lot-" + (rows.size() + 1), usual / 100 * percent));
        }
        return rows;
    }

    private List<AccountRow> accountRows(RandomGenerator random) {
        long[] deposits = new long[recipe.accounts() + (recipe.noisy() ? 1 : 0)];
        // A change needs no funds of its own, since it asks for the deposit of the row that opened its line.
        forEach(bid -> deposits[bid.account()] +=
                bid.line() == BidRow.OWN_LINE || bid.line() == bid.row() ? bid.deposit() : 0);
        List<AccountRow> rows = new ArrayList<>();
        for (int account = 0; account < deposits.length; account++) {
            boolean noisy = account == recipe.accounts();
            // The quieter half of the accounts sends about a sixth of the bids.
            boolean overdrawn = !noisy && account > deposits.length / 2 && random.nextDouble() < 12 * INVALID_SHARE;
            long funds = overdrawn ? deposits[account] / 2 : deposits[account] + 10_000L * random.nextInt(50);
            rows.add(new AccountRow(noisy ? NOISY_ACCOUNT : "account-" + (account + 1), funds));
        }
        return rows;
    }

    /**
     * The share of the timely bids, bursts aside, that is due by a moment. In the standard day's own seconds the rate
     * is level for the first 30, and then an exponential rush on top of a level rate makes the last second's 53,000.
     */
    private double dueBy(int atMs) {
        double elapsed = 1 + (double) atMs / recipe.biddingMs();
        return recipe.steady() ? elapsed : standardBidsBy(120 * elapsed) / standardBidsBy(120);
    }

    /** How many of the late bids are due by a moment. Those that a recipe asks for fall to a ninth with each second. */
    private long lateBy(int atMs, int late) {
        return recipe.latePercent() == null
                ? (long) late * atMs / LATE_MS
                : Math.round(late * (1 - StrictMath.pow(9, -atMs / 1e3)) / (1 - StrictMath.pow(9, -LATE_MS / 1e3)));
    }

    private static double standardBidsBy(double second) {
        return 10_000 * second + 47_200 * 6.2 * StrictMath.exp((second - 120) / 6.2);
    }

    private final class Pass {
        private final Consumer<BidRow> each;
        private final SplittableRandom random = new SplittableRandom(recipe.seed());
        private final @Nullable BidRow[] latestOfAccount = new BidRow[recipe.accounts() + 1];
        private int rows;

        Pass(Consumer<BidRow> each) {
            this.each = each;
        }

        void run() {
            Double latePercent = recipe.latePercent();
            int late = (int) (recipe.bids() * (latePercent == null ? LATE_SHARE : latePercent / 100));
            int burstCount = recipe.steady() ? 0 : (int) (STANDARD_BURSTS * Math.max(1, recipe.scale()));
            int burstSize = burstCount == 0 ? 0 : (int) (recipe.bids() * BURST_SHARE / burstCount);
            int[] burstsAtMs = random.ints(burstCount, -recipe.biddingMs() * 3 / 4, -recipe.biddingMs() / 100)
                    .sorted()
                    .toArray();
            int timely = recipe.bids() - late - burstCount * burstSize;
            int nextBurst = 0;
            long sent = 0;
            for (int atMs = -recipe.biddingMs(); atMs < LATE_MS; atMs++) {
                long due = atMs < 0 ? Math.round(timely * dueBy(atMs + 1)) : timely + lateBy(atMs + 1, late);
                for (; sent < due; sent++) {
                    anyRow(atMs, accounts.draw(random));
                }
                for (; nextBurst < burstCount && burstsAtMs[nextBurst] == atMs; nextBurst++) {
                    int account = 1 + random.nextInt(recipe.accounts() / 2);
                    for (int i = 0; i < burstSize; i++) {
                        anyRow(atMs, account);
                    }
                }
                noise(atMs);
            }
        }

        private void noise(int atMs) {
            int good = atMs == Math.max(-5_000, -recipe.biddingMs()) ? recipe.burst() : 0;
            long forged = atMs < -10_000 || atMs >= 0
                    ? 0
                    : (atMs + 1L) * recipe.flood() / 1000 - (long) atMs * recipe.flood() / 1000;
            for (int i = 0; i < good + forged; i++) {
                bid(atMs, recipe.accounts(), lots.draw(random), i < good ? Flaw.NONE : Flaw.BAD_SIGNATURE);
            }
        }

        private void anyRow(int atMs, int account) {
            BidRow earlier = latestOfAccount[account];
            if (earlier == null || random.nextDouble(100) >= recipe.amendPercent()) {
                bid(atMs, account, lots.draw(random), flaw());
                return;
            }
            long amount = switch (random.nextInt(4)) {
                case 0 -> BidRow.WITHDRAWN;
                case 1 -> earlier.amount();
                default -> amount(earlier.lot());
            };
            add(atMs, account, earlier.lot(), amount, Flaw.NONE, earlier.line());
        }

        /** On a day with changes, a line has the number of the row that opens it. */
        private void bid(int atMs, int account, int lot, Flaw flaw) {
            add(atMs, account, lot, amount(lot), flaw, recipe.amendPercent() > 0 ? rows + 1 : BidRow.OWN_LINE);
        }

        private void add(int atMs, int account, int lot, long amount, Flaw flaw, long line) {
            long deposit = amount == BidRow.WITHDRAWN ? 0 : deposit(lot);
            BidRow bid = new BidRow(++rows, atMs, account, lot, amount, deposit, flaw, line);
            if (bid.ordinary()) {
                latestOfAccount[account] = bid;
            }
            each.accept(bid);
        }

        private long deposit(int lot) {
            return 2 * usualPrices[lot];
        }

        private long amount(int lot) {
            return random.nextDouble() < INVALID_SHARE ? deposit(lot) + random.nextInt(1, 10_000) : price(lot);
        }

        private long price(int lot) {
            long price = (long) (usualPrices[lot] * (0.5 + 0.5 * (random.nextDouble() + random.nextDouble())));
            long step = switch (random.nextInt(10)) {
                case 0 -> 1;
                case 1, 2 -> 100;
                case 3, 4, 5 -> 1_000;
                default -> 10_000;
            };
            return (price + step / 2) / step * step;
        }

        private Flaw flaw() {
            // A recipe that asks for none must not draw, or its seed would no longer give the day that it gave.
            if (rows > 0 && recipe.unopenablePercent() > 0 && random.nextDouble(100) < recipe.unopenablePercent()) {
                return Flaw.UNOPENABLE;
            }
            double draw = random.nextDouble();
            if (rows == 0 || draw >= 3 * INVALID_SHARE + RESENT_SHARE) {
                return Flaw.NONE;
            }
            return switch ((int) (draw / INVALID_SHARE)) {
                case 0 -> Flaw.BAD_SIGNATURE;
                case 1 -> Flaw.COPIED;
                case 2 -> Flaw.UNOPENABLE;
                default -> Flaw.RESEND;
            };
        }
    }
}
