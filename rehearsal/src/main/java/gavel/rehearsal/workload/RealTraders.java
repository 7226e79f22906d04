package gavel.rehearsal.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Makes a real day of a bare one, by giving each account a kind of trader. */
public final class RealTraders {
    /** The share of a real day's rows that change or withdraw a bid. */
    public static final double AMEND_PERCENT = 20;

    private static final int ACCOUNTS_PER_DESK = 4;
    private static final int ACCOUNTS_PER_COMMAND = 20;
    private static final int ACCOUNTS_PER_PROCESS = 800;

    /** Whoever has more than a bid a second, or a burst, writes a program. */
    private static final int MOST_COMMANDS = 120;

    /** Each process takes a core from its load host for a second. */
    private static final int MOST_PROCESSES = 12;

    private RealTraders() {}

    public static Workload of(Workload bare, long seed) {
        List<AccountRow> accounts = new ArrayList<>(bare.accounts());
        int[] rows = new int[accounts.size()];
        bare.bids().forEach(bid -> rows[bid.account()]++);
        List<Integer> shuffled =
                new ArrayList<>(IntStream.range(0, rows.length).boxed().toList());
        Collections.shuffle(shuffled, new Random(seed));
        int processes = Math.ceilDiv(rows.length, ACCOUNTS_PER_PROCESS);
        int commands = Math.ceilDiv(rows.length, ACCOUNTS_PER_COMMAND) - processes;
        int desks = rows.length / ACCOUNTS_PER_DESK;
        for (int account : shuffled) {
            TraderKind kind;
            if (rows[account] <= MOST_PROCESSES && processes-- > 0) {
                kind = TraderKind.PROCESS;
            } else if (rows[account] <= MOST_COMMANDS && commands-- > 0) {
                kind = TraderKind.COMMAND;
            } else {
                kind = desks-- > 0 ? TraderKind.DESK : TraderKind.PROGRAM;
            }
            AccountRow old = accounts.get(account);
            accounts.set(account, new AccountRow(old.name(), old.funds(), 0, 0, kind));
        }
        return new Workload(bare.day(), bare.lots(), accounts, bare.bids(), bare.faults());
    }
}
